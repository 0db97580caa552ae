"""One run of a step: each slot's forward and backward pass, and the sums that they go into.

A run may be abandoned or repeated, so it changes nothing in the state. It returns a
`PendingUpdate`, which is applied once the step has committed.
"""

from collections.abc import Callable
from contextlib import ExitStack, nullcontext
from itertools import compress
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from samestep.core.errors import UsageError
from samestep.device import cuda
from samestep.state.state import State
from samestep.state.weak import Reference, weak
from samestep.torch import reductions, sums
from samestep.torch.buckets import Reentry, Sender, plan_buckets
from samestep.torch.buffers import Buffers, Changes, Values
from samestep.torch.extras import SlotExtras, StepExtras, exchange_extras
from samestep.torch.graphs import GraphCheck, Graphless, has_reentrant_checkpoint, nodes_of
from samestep.torch.groupless import SkippedCollectives, refusing_sync_batch_norm
from samestep.torch.in_vain import StepChanges
from samestep.torch.inventory import Inventory
from samestep.torch.means import Means
from samestep.torch.outcome import PendingUpdate
from samestep.torch.rebinding import homes_kept
from samestep.torch.sharded.optimizer import ShardedOptimizer
from samestep.torch.unshared import UnsharedLeaves
from samestep.worker.step import Part, Step, run_of

Sums = dict[str, Any]
LossFunction = Callable[
    [Part],
    Tensor | tuple[Tensor, float | Tensor | Sums] | tuple[Tensor, float | Tensor, Sums],
]

# These keys follow a prefix, which tells a step's second pass from its first.
_TOTALS = "tally"  # A slot's weight, and its loss times that weight.
_USED = "used"  # For each parameter of the model, 1 if the slot gave it a gradient.
_BUFFERS = "buffers"
# A slot that has extras (see `samestep.torch.extras`) adds this to its first flag of `_USED`. It is
# more than any number of slots, so the two sums can be told apart.
_HAS_EXTRAS = 1 << 32
# And this, if it has further sums or tensors. There is room only for the first slots to say so.
_HAS_SUMS, _SLOTS_THAT_TELL = 1 << 21, 2047


class Body:
    """The function that `job.steps` calls for each run of a step."""

    _calls_by_part = True  # The program's own function sees only a part, so audits may be default.

    def __init__(self, model: nn.Module, loss: LossFunction, state: State, steps: range) -> None:
        """`steps` are those that this worker is to run."""
        self.model, self.loss, self.state, self.memory = model, loss, state.values, state.memory
        self.graphs = GraphCheck(steps)
        self.unshared = UnsharedLeaves()
        self.shards: ShardedOptimizer | None = None
        self._last_listed: list[Reference] = []

    def begin(self, inventory: Inventory) -> None:
        """No gradient outlives its step, even if the loop has taken its tensor out of the state."""
        for reference in self._last_listed:
            if (tensor := reference()) is not None:
                tensor.grad = None
        self._last_listed = list(map(weak, inventory.names))

    def __call__(self, step: Step) -> PendingUpdate:
        first = _Pass(self, step, "torch.", None)
        first.contribute()
        initialized = first.initialized_buffers()
        if initialized is None:
            return first.collect()
        if self.shards:
            raise UsageError(
                "the model shapes a buffer in its first forward pass. With shard=True, run it once "
                "on a sample batch before join"
            )
        # In bare PyTorch the first micro-batch would have set these buffers up for all the others.
        second = _Pass(self, step, "torch.again.", initialized)
        second.contribute()
        return second.collect()


class _Pass:
    """One forward and backward pass over each of this rank's slots.

    If `initialized` is given, every slot but slot 0 begins with those buffers.
    """

    def __init__(self, body: Body, step: Step, prefix: str, initialized: Changes | None) -> None:
        self._body, self._step, self._prefix, self._initialized = body, step, prefix, initialized
        self._inventory = Inventory(body.model, body.state)
        self._buffers = Buffers(self._inventory)
        self._buffer_changes = StepChanges(self._buffers, step, prefix + "changed buffers")
        sharded = body.shards.names if body.shards else {}
        whole = {each: name for each, name in self._inventory.inside.items() if each not in sharded}
        self._buckets = plan_buckets(whole, prefix + "grad.")
        self._parameters = [each for bucket in self._buckets for each in bucket.offsets]
        self._parameters += sharded
        self._extras: dict[int, SlotExtras] = {}
        self._sums: dict[int, bytes] = {}
        self._tensors: dict[int, reductions.SlotTensors] = {}
        self._graphless = Graphless.NONE
        body.begin(self._inventory)
        self._without_gradients = [each for each in self._inventory.untrained if each.grad is None]

    def contribute(self) -> None:
        self._clear_gradients()
        shards = self._body.shards
        carrying = shards.carrying(run_of(self._step)) if shards else nullcontext()
        with homes_kept(self._inventory.names, self._body.memory), carrying:
            for part in self._step.parts:
                if shards:
                    shards.begin_slot()
                start = self._initialized if part.slot else None
                tensors = self._tensors[part.slot] = reductions.SlotTensors()
                with self._buffers.restored_afterwards(start), reductions.taking(tensors):
                    self._run_slot(part, tensors)
                    self._buffer_changes.after_slot(part)
                self._clear_gradients()

    def initialized_buffers(self) -> Changes | None:
        """Slot 0's buffers, if its forward pass has shaped a buffer that was only a placeholder."""
        if not np.isnan(self._result(_TOTALS)[0]):
            return None
        key = self._prefix + "initialized"
        for part in self._step.parts:
            part.broadcast(key, self._extras[part.slot].buffer_file, root=0)
        return self._changes(self._buffers.from_file(self._step.result(key)))

    def collect(self) -> PendingUpdate:
        step, buffers = self._step, self._buffers
        total_weight, total_loss = self._result(_TOTALS).tolist()
        mean_loss = total_loss / total_weight if total_weight else float("nan")
        for part in step.parts:
            part.broadcast(sums.LOSS, mean_loss, root=0)
        has_extras, flags = np.divmod(self._result(_USED), _HAS_EXTRAS)
        has_sums, counts = np.divmod(flags, _HAS_SUMS)
        wanted = has_sums[0] or (step.slots > _SLOTS_THAT_TELL and self._any_slot_has_sums())
        further, forms = (
            sums.add_up(step, self._prefix + "sums.", self._sums) if wanted else ({}, {})
        )
        reduced = reductions.exchange(step, self._prefix + "reduced.", forms, self._tensors)
        step.metrics = {sums.LOSS: mean_loss} | further
        means = Means(total_weight or 1.0)
        means.receive(step, self._buckets)
        extras = StepExtras()
        if has_extras[0]:
            prefix = self._prefix + "extra."
            extras = exchange_extras(step, prefix, self._inventory, self._extras, means)
        if extras.buffer_file is not None:
            new_buffers = buffers.from_file(extras.buffer_file)
        elif buffers.has_vector:
            new_buffers = buffers.from_vector(self._result(_BUFFERS))
        else:
            new_buffers = buffers.copy()
        used = extras.used.union(compress(self._parameters, counts))
        self._body.graphs.after_step(step.number, self._graphless, has_gradients=bool(used))
        outcome = PendingUpdate(
            loss=torch.tensor(mean_loss, dtype=torch.float64, device="cpu"),
            inventory=self._inventory,
            means=means,
            used=used,
            touched=extras.touched,
            buffers=buffers,
            new_buffers=self._changes(new_buffers),
            lost_changes=self._buffer_changes.lost(),
            reduced=reduced,
            unshared=self._body.unshared,
        )
        if self._body.shards:
            self._body.shards.end_body(step, outcome)
        return outcome

    def _run_slot(self, part: Part, tensors: reductions.SlotTensors) -> None:
        """Runs one slot, and contributes all but its extras."""
        graphs, collectives = self._body.graphs, SkippedCollectives(self._buffers)
        # Whatever mode the function sets must not reach the slots that this rank runs next.
        with torch.set_grad_enabled(has_grad := torch.is_grad_enabled()), ExitStack() as checks:
            if self._step.slots > 1 and len(part.ids):
                checks.enter_context(refusing_sync_batch_norm(self._inventory))
                checks.enter_context(collectives.around_loss())
            checks.enter_context(graphs.around_loss())
            mean, weight, further = _weighted_loss(self._body.loss, part)
        collectives.judge(mean)
        if not has_grad and mean is not None and not mean.requires_grad and self._parameters:
            raise UsageError(
                "the loss has no graph, because the program has left torch's grad mode off. Turn "
                "it off only for a block, by `with torch.no_grad():`, or inside the loss function"
            )
        self._graphless = max(self._graphless, graphs.judge(mean))
        loss = None if mean is None else cuda.read_later(mean.detach())
        self._body.unshared.find(nodes := nodes_of(mean), self._inventory.names)
        reentry = Reentry(is_expected=has_reentrant_checkpoint(nodes))
        sender = Sender(part, self._buckets, weight)
        shards, in_pieces = self._body.shards, set[Tensor]()
        with shards.sending(part, weight, in_pieces, reentry) if shards else nullcontext():
            sender.run_backward(mean, reentry)
        self._body.unshared.add(each for each in self._without_gradients if each.grad is not None)

        vector = file = None
        is_second_pass_due = False
        if part.slot == 0:
            values = self._buffers.copy()
            if values:
                part.note(self._prefix + _BUFFERS, self._buffers.sources())
            if self._buffers.fit_vector(values):
                vector = self._buffers.to_vector(values)
            else:
                vector, file = np.zeros(1, np.int64), self._buffers.to_file(values)
                is_first_pass = self._initialized is None
                is_second_pass_due = is_first_pass and self._buffers.were_initialized(values)
        if self._buffers.has_vector:
            part.broadcast(self._prefix + _BUFFERS, vector, root=0)

        totals = np.array([weight, 0.0 if loss is None else weight * loss()])
        if is_second_pass_due:
            totals[0] = np.nan  # No real weight is NaN, so all ranks can tell.
        part.contribute(self._prefix + _TOTALS, totals)
        extras = self._extras[part.slot] = SlotExtras.after_backward(self._inventory, sender, file)
        used = sender.used | in_pieces
        flags = np.array([each in used for each in self._parameters] or [False], np.int64)
        flags[0] += _HAS_EXTRAS if extras else 0
        has_sums = further is not None or tensors.forms
        flags[0] += _HAS_SUMS if has_sums and part.slot < _SLOTS_THAT_TELL else 0
        self._sums[part.slot], tensors.weight = sums.encoded(further or {}, tensors.forms), weight
        part.contribute(self._prefix + _USED, flags)

    def _any_slot_has_sums(self) -> bool:
        topic, none = self._prefix + "has sums", sums.encoded({}, {})
        for part in self._step.parts:
            part.note_from_all(topic, np.array([self._sums[part.slot] != none]))
        return bool(self._step.noted(topic).any())

    def _changes(self, values: Values) -> Changes:
        return Changes(values, self._step.noted(self._prefix + _BUFFERS).tolist() if values else [])

    def _result(self, key: str) -> Any:
        return self._step.result(self._prefix + key)

    def _clear_gradients(self) -> None:
        self._inventory.clear_gradients()
        self._body.unshared.clear_gradients()


def _weighted_loss(loss: LossFunction, part: Part) -> tuple[Tensor | None, float, Sums | None]:
    if not len(part.ids):
        return None, 0.0, None
    returned: Any = loss(part)
    further = None
    if isinstance(returned, tuple) and len(returned) > 1 and isinstance(returned[-1], dict):
        returned, further = returned[:-1] if len(returned) > 2 else returned[0], returned[-1]
    is_pair = isinstance(returned, tuple) and len(returned) == 2
    mean, count = returned if is_pair else (returned, len(part.ids))
    if not isinstance(mean, Tensor) or mean.numel() != 1:
        got = f"shape {list(mean.shape)}" if isinstance(mean, Tensor) else type(mean).__name__
        raise UsageError(
            "the loss function must return a one-element tensor, or (tensor, count), and may add "
            f"a dict of sums; got {got}"
        )
    weight = float(count)
    if not 0 <= weight < float("inf"):
        raise UsageError(f"the loss function returned a count of {weight}; it must be 0 or more")
    # A mean over nothing is NaN, and must not spread.
    return (mean if weight else None), weight, further

"""`clip_grad_norm_` and `optimizer.step()`, bit for bit, done once by a machine's workers together.

A shared parameter never gets a whole gradient. Each piece of its sum is divided, clipped and
applied while it is in the cache.
"""

from collections import defaultdict
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils._foreach_utils import _group_tensors_by_device_and_dtype

from samestep.state.tensors import parameters_of
from samestep.torch.means import Means
from samestep.torch.outcome import PendingUpdate
from samestep.torch.shared.entries import WEIGHT, Entry, list_entries
from samestep.torch.shared.one_copy import OneCopy
from samestep.torch.shared.pieces import cut_share, whole_share
from samestep.torch.shared.rules import STEP, Rule, State, is_elementwise
from samestep.torch.shared.sharing import Sharing

_PIECE = 1 << 18  # In elements. Smaller ones cost more in calls than they gain from the cache.


class Update:
    """The update of one step."""

    def __init__(
        self, sharing: Sharing, outcome: PendingUpdate, optimizer: Optimizer, clip: float | None
    ) -> None:
        self._sharing, self._outcome, self._optimizer = sharing, outcome, optimizer
        self._means: Means = outcome.means
        self._clip = clip
        self._parameters = outcome.inventory.model_parameters
        self._clipped = [x for x in self._parameters if x in outcome.used and clip is not None]
        self._factors: dict[Tensor, Tensor] = {}  # What clipping multiplies by, unless that is 1.

    def run(self, step: int) -> None:
        outcome, optimizer = self._outcome, self._optimizer
        if is_elementwise(optimizer) and not outcome.touched:
            outcome.set_gradients(leaving_out=self._update_shared(step))
            for parameter, factor in self._factors.items():
                if parameter.grad is not None:
                    parameter.grad.mul_(factor)
        else:
            with self._sharing.together(step, list_entries(self._parameters, [], {}), None, {}):
                # No update is shared. But frozen weights are, and the other workers wait for this
                # one.
                pass
            outcome.set_gradients()
            if self._clip is not None:
                nn.utils.clip_grad_norm_(self._parameters, self._clip)
        # Call it even if every update was shared, since a scheduler checks that it was called.
        optimizer.step()
        for parameter in parameters_of(optimizer):
            parameter.grad = None

    @torch.no_grad()
    def _update_shared(self, step: int) -> set[Tensor]:
        """Updates the parameters that the machine's workers can share, and returns them."""
        sharing, used, optimizer = self._sharing, self._outcome.used, self._optimizer
        rules = [Rule(optimizer, group) for group in optimizer.param_groups]
        entries = list_entries(self._parameters, rules, optimizer.state)
        due = {i: each for i, each in enumerate(entries) if each.rule and each.parameter in used}
        sizes = {index: each.numel() for index, each in enumerate(self._clipped)}
        norms = self._norms(whole_share(sizes, sharing.index, sharing.count))
        with sharing.together(step, entries, self._plan(due), norms) as agreement:
            # Some norms are missing if a worker has died, or if its plan for the update was
            # different.
            missing = [index for index in sizes if index not in agreement.norms]
            self._find_factor(agreement.norms | self._norms(missing))
            shared = {index: entry for index, entry in due.items() if index in agreement.shared}
            if sharing.copy is not None:
                self._write_share(sharing.copy, shared)
        # The state's digest depends on the order of the optimizer's entries, so create them in the
        # order that `optimizer.step` would.
        for rule in rules:
            for parameter in rule.parameters if rule.first_state else ():
                if parameter in used:
                    optimizer.state.setdefault(parameter, {})
        if sharing.copy is not None:
            self._note_update(sharing.copy, shared)
        return {entry.parameter for entry in shared.values()}

    def _plan(self, due: dict[int, Entry]) -> object:
        """Everything besides the tensors that workers must agree on to share an update."""
        names = self._outcome.inventory.trainable
        rules = {entry.rule: number for number, entry in enumerate(due.values())}
        each = [
            (index, names[x.parameter], rules[x.rule], len(x.state), float(x.state.get(STEP, 0)))
            for index, x in due.items()
        ]
        settings = [rule.settings for rule in rules if rule]
        clipped = [names[parameter] for parameter in self._clipped]
        return each, settings, self._clip, clipped, torch.get_num_threads()

    def _norms(self, indices: list[int]) -> dict[int, float]:
        """The norms of these gradients. Each is taken whole, as pieces would give other bits."""
        gradients = self._means.in_turn([self._clipped[index] for index in indices])
        norms = [torch.linalg.vector_norm(gradient).item() for gradient in gradients]
        return dict(zip(indices, norms, strict=True))

    def _find_factor(self, norms: dict[int, float]) -> None:
        if self._clip is None or not self._clipped:
            return
        clipped: Any = self._clipped
        groups = _group_tensors_by_device_and_dtype([clipped], with_indices=True)
        by_dtype = [
            torch.tensor([norms[index] for index in indices], dtype=dtype.to_real())
            for (_, dtype), (_, indices) in groups.items()
        ]
        total = torch.linalg.vector_norm(torch.cat(by_dtype))
        factor = torch.clamp(self._clip / (total + 1e-6), max=1.0)
        if factor != 1:
            self._factors = dict.fromkeys(self._clipped, factor)

    def _write_share(self, copy: OneCopy, shared: dict[int, Entry]) -> None:
        sizes = {index: entry.parameter.numel() for index, entry in shared.items()}
        place = self._sharing.index, self._sharing.count
        if torch.get_num_threads() == 1:
            pieces = list(cut_share(sizes, *place, _PIECE))
        else:
            # With several threads torch splits each tensor itself, and would split a piece at other
            # places than the whole. So tensors are not cut.
            pieces = [(index, slice(0, sizes[index])) for index in whole_share(sizes, *place)]
        small: defaultdict[tuple[Rule, bool], list[tuple[int, slice]]] = defaultdict(list)
        for index, part in pieces:
            rule = shared[index].rule
            assert rule is not None
            if part.stop - part.start < _PIECE // 32:
                small[rule, not shared[index].state].append((index, part))
            else:
                self._apply(copy, shared, rule, [(index, part)])
        for (rule, _), together in small.items():
            self._apply(copy, shared, rule, together)

    def _apply(
        self, copy: OneCopy, shared: dict[int, Entry], rule: Rule, pieces: list[tuple[int, slice]]
    ) -> None:
        states: dict[Tensor, State] = {}
        for index, part in pieces:
            (parameter, _, state), flat = shared[index], copy.shared[index]
            piece = flat[WEIGHT][part]
            piece.grad = gradient = self._means.piece(parameter, part)
            if parameter in self._factors:
                gradient.mul_(self._factors[parameter])
            states[piece] = {x: state[x].clone() if x == STEP else flat[x][part] for x in state}
        rule.apply(states)
        for (index, part), made in zip(pieces, states.values(), strict=True):
            for key in () if shared[index].state else rule.keys:
                copy.shared[index][key][part] = made[key]

    def _note_update(self, copy: OneCopy, shared: dict[int, Entry]) -> None:
        """Makes the changes to this worker's own objects that `optimizer.step` would have made.

        It raises the step counts and version counters, and adds the state after a first update.
        """
        steps = [entry.state[STEP] for entry in shared.values() if STEP in entry.state]
        if steps:
            torch._foreach_add_(steps, 1)
        for index, (parameter, rule, state) in shared.items():
            torch.autograd.graph.increment_version(parameter)
            if rule and not state:
                for key, first in rule.first_state.items():
                    made = first.clone() if key == STEP else copy.new_state(index, key)
                    self._optimizer.state[parameter][key] = made

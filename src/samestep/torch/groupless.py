"""Stops a loss that was written to work across ranks, and would work within each slot in silence.

Such code asks whether torch has a process group, and a job has none. Most code that asks is
harmless: it picks the rank that logs, or averages a number for the log. So the first time that a
place asks, the slot's loss is *tried* again under torch's fake group, with two different answers
from the other rank. It is refused only if the answer changes the loss or a buffer.

A library's code is only named in the log, since the program could not take the call out.
See journal/bugs/sync-batch-norm-is-local.md.
"""

import re
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from itertools import takewhile
from traceback import walk_stack
from types import CodeType
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch import distributed as dist
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from samestep.core.errors import UsageError
from samestep.state.digest import array_digest
from samestep.state.tensors import view_of
from samestep.state.tree import is_array
from samestep.system.own_code import is_own
from samestep.torch.inventory import Inventory
from samestep.worker.start.environment import own_files

_COLLECTIVE = re.compile("all_?reduce|all_?gather|all_?to_?all|reduce_scatter")
_HELPERS = 3  # At most so many calls lie between a function and the question that it asks.
_ADVICE = "But a job has no process group, and no slot can wait for another in its forward pass"


@contextmanager
def refusing_sync_batch_norm(inventory: Inventory) -> Iterator[None]:
    """Put it around a slot's loss. A frozen layer, or one that does not run, syncs nothing."""
    counts = {each: _batches(each) for each in inventory.modules if _is_synced(each)}
    yield
    for layer, before in counts.items():
        is_uncounted = before is None and layer.training and layer in inventory.model_modules
        if is_uncounted or _batches(layer) != before:
            raise UsageError(
                f"the layer {inventory.modules[layer]!r} is a {type(layer).__name__}, which is "
                f"meant to normalize over all ranks. {_ADVICE}, so it would see only one slot's "
                "records. Remove convert_sync_batchnorm, and give BatchNorm enough records in "
                "each slot. Or use GroupNorm, or slots=1"
            )


def _is_synced(layer: nn.Module) -> bool:
    """Other libraries' layers do not all derive from torch's."""
    return any("SyncBatchNorm" in each.__name__ for each in type(layer).__mro__)


def _batches(layer: nn.Module) -> int | None:
    count = getattr(layer, "num_batches_tracked", None)
    return None if count is None or not getattr(layer, "track_running_stats", True) else int(count)


class _Call(NamedTuple):
    """Of a collective, from outside torch."""

    name: str
    code: CodeType
    line: int

    def __str__(self) -> str:
        return f"{self.name} in {self.code.co_qualname}, at {self.code.co_filename}:{self.line}"


class CollectiveCheck:
    def __init__(self) -> None:
        self._asked: set[tuple[tuple[CodeType, int], ...]] = set()
        self._is_due = False

    @contextmanager
    def around_loss(self) -> Iterator[None]:
        """Hears who asks. Every way to do that reads one property, under whatever name."""
        if not dist.is_available() or dist.is_initialized():
            yield
            return
        world = type(dist.distributed_c10d._world)
        plain: Any = vars(world)["default_pg"]

        def read(owner: object) -> object:
            self._note_question()
            return plain.fget(owner)

        world.default_pg = plain.getter(read)  # type: ignore[method-assign]
        try:
            yield
        finally:
            world.default_pg = plain  # type: ignore[method-assign]

    def after_slot(self, try_loss: Callable[[], object], inventory: Inventory) -> None:
        """`try_loss` runs the loss again, leaves no trace, and returns what training would take."""
        if not self._is_due:
            return
        self._is_due, before = False, _fingerprint(inventory)
        with _fake_group():
            other = _OtherRank(differs=True)
            outcome = other.answer(try_loss)
            if other.call and outcome != _OtherRank(differs=False).answer(try_loss):
                raise UsageError(
                    f"under DDP, the loss or a buffer would depend on {other.call}. {_ADVICE}, so "
                    "that call is skipped. For a sum that the update needs, use "
                    "samestep.torch.reduce. To divide by all ranks' tokens, return (mean, tokens). "
                    "If one slot's records are enough, remove the call, or else pass slots=1"
                )
        if _fingerprint(inventory) != before:
            raise UsageError(
                "the loss function asks for torch's process group. It was tried with a fake one, "
                "and left the model changed. A job has no such group, so remove the code for it"
            )

    def _note_question(self) -> None:
        stack = tuple(_callers())
        if stack in self._asked:
            return
        self._asked.add(stack)
        # All files count, since a compiled function is not on the stack when the compiler asks.
        self._is_due |= _program_names_one()
        for code, line in stack[: 1 + _HELPERS]:
            if not is_own(code) and (found := _COLLECTIVE.search(" ".join(code.co_names))):
                _say_once(_Call(found[0], code, line))


def _fingerprint(inventory: Inventory) -> object:
    """What a loss may change for a while, and so what a trial that fails halfway may leave."""
    weights = [(x.requires_grad, is_array(x) and array_digest(view_of(x))) for x in inventory.names]
    return weights, [each.training for each in inventory.modules]


@cache
def _say_once(call: _Call) -> None:
    print(
        f"samestep: the loss finds no process group for {call}. Each slot computes that by "
        "itself, as one process with accumulation would",
        file=sys.stderr,
    )


class _OtherRank(TorchDispatchMode):
    """Answers the program's collectives as the fake group does, unless it `differs`."""

    def __init__(self, *, differs: bool) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.call: _Call | None = None  # The first that it has answered.
        self._differs = differs

    def answer(self, try_loss: Callable[[], object]) -> object:
        """A trial may fail in any way, since the program has never run under a fake group."""
        with suppress(Exception), self:
            return try_loss()
        return None

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **kwargs or {})
        found = "c10d" in func.namespace and _COLLECTIVE.search(func.name())
        if not found or not is_own((caller := next(_callers()))[0]):
            return result
        call = _Call(re.sub("^all_?", "all_", found[0]), *caller)
        self.call = self.call or call
        for each in tree_leaves(args[0] if func.namespace == "c10d" else result):
            # Gathered whole numbers are mostly sizes, which must stay true.
            if self._differs and (each.is_floating_point() or "reduce" in call.name):
                _disturb(each.data)
        return result


def _disturb(tensor: Tensor) -> None:
    """Each element grows by another amount, so that their order changes too."""
    if tensor.numel():
        noise = torch.rand(tensor.shape, generator=torch.Generator().manual_seed(0), device="cpu")
        tensor += ((1 + noise.to(tensor.device)) * (1 + tensor.abs().max())).to(tensor.dtype)


@contextmanager
def _fake_group() -> Iterator[None]:
    """This process is rank 0 of 2. Nothing is compiled meanwhile, since that would remember it."""
    from torch.testing._internal.distributed.fake_pg import FakeStore

    with ExitStack() as undo:
        if hasattr(torch.compiler, "set_stance"):
            undo.enter_context(torch.compiler.set_stance("force_eager"))
        undo.callback(setattr, sys, "excepthook", sys.excepthook)
        dist.init_process_group("fake", rank=0, world_size=2, store=FakeStore())
        undo.callback(dist.destroy_process_group)
        yield


def _callers() -> Iterator[tuple[CodeType, int]]:
    """The lines that are running outside torch and samestep, back to the loss function."""
    frames = (
        (x.f_globals.get("__name__", ""), x.f_code, n) for x, n in walk_stack(sys._getframe())
    )
    for module, code, line in takewhile(lambda x: x[0] != "samestep.torch.body", frames):
        if module.partition(".")[0] not in ("torch", "samestep"):
            yield code, line


@cache
def _program_names_one() -> bool:
    return any(_COLLECTIVE.search(x.decode(errors="replace")) for x in own_files().texts.values())

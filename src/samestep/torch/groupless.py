"""Stops a loss that was written to work across ranks, and would work within each slot in silence.

Such code asks whether torch has a process group, and a job has none. So the question is heard, and
the functions that ask it are searched for the name of a collective. The program's own is refused if
the loss or a buffer is computed after that. A library's is only named in the log, since the program
could not take it out. So is one that comes last, as when the loss is averaged for the log.

The program's code is never run for this. See journal/bugs/sync-batch-norm-is-local.md.
"""

import dis
import inspect
import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from itertools import islice
from traceback import walk_stack
from types import CodeType, FrameType, FunctionType
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch import distributed as dist

from samestep.core.errors import UsageError
from samestep.system.own_code import is_own
from samestep.torch.buffers import Buffers
from samestep.torch.inventory import Inventory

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

    def __str__(self) -> str:
        code = self.code
        return f"{self.name} in {code.co_qualname}, at {code.co_filename}:{code.co_firstlineno}"


class SkippedCollectives:
    """Those of one slot's loss."""

    def __init__(self, buffers: Buffers) -> None:
        self._buffers = buffers
        # The program's first, with autograd's count of operations and the buffers at that moment.
        self._first: tuple[_Call, int, list[int]] | None = None
        self._unfinished: list[object] = []  # What the askers could still replace in a variable.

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

    def judge(self, loss: Tensor | None) -> None:
        if self._first is None or loss is None:
            return
        call, operations, buffers = self._first
        was_ready = loss.grad_fn is not None and loss.grad_fn._sequence_nr() < operations
        is_unfinished = any(each is loss for each in self._unfinished)
        if not was_ready or is_unfinished or self._digests() != buffers:
            raise UsageError(
                f"under DDP, the loss or a buffer could depend on {call}. {_ADVICE}, so that call "
                "is skipped. For a sum that the update needs, use samestep.torch.reduce. To divide "
                "by all ranks' tokens, return (mean, tokens). If one slot's records are enough, or "
                "the call is only for the log, remove it. Or pass slots=1"
            )
        _say_once(call)

    def _note_question(self) -> None:
        call = _guarded_call(callers := list(islice(_callers(), 1 + _HELPERS)))
        if call and not is_own(call.code):
            _say_once(call)
        elif call and self._first is None:
            self._first = call, torch._C._autograd._get_sequence_nr(), self._digests()
            self._unfinished = [x for each in callers for x in _assigned_later(each)]

    def _digests(self) -> list[int]:
        return list(self._buffers.digests(self._buffers.places()).tolist())


@cache
def _say_once(call: _Call) -> None:
    print(
        f"samestep: the loss finds no process group for {call}. Each slot computes that by "
        "itself, as one process with accumulation would",
        file=sys.stderr,
    )


def _guarded_call(callers: list[FrameType]) -> _Call | None:
    """The collective that hangs on the question of the first of these."""
    names = set(callers[0].f_code.co_names) if callers else set()
    is_for_rank = "get_rank" in names and "get_world_size" not in names
    if names.isdisjoint({"is_initialized", "get_world_size"}):  # It is torch that wants to know.
        return None
    for frame in callers[: 1 if is_for_rank else None]:
        for each in frame.f_code, *_callees(frame.f_code, frame.f_globals):
            if found := _COLLECTIVE.search(" ".join(each.co_names)):
                return _Call(found[0], each)
    return None


def _callees(code: CodeType, scope: dict[str, Any]) -> Iterator[CodeType]:
    """The program's own functions, methods and autograd Functions that it names."""
    owner = scope.get(code.co_qualname.partition(".")[0])
    methods = vars(owner) if isinstance(owner, type) else {}
    for name in code.co_names if is_own(code) else ():
        value = scope.get(name, methods.get(name))
        if isinstance(value, type) and issubclass(value, torch.autograd.Function):
            value = value.forward
        if isinstance(value, FunctionType | staticmethod):
            inner = getattr(inspect.unwrap(value), "__code__", None)
            if inner and is_own(inner):
                yield inner


def _assigned_later(frame: FrameType) -> list[object]:
    """The values of the variables that the rest of this function assigns to, on any branch."""
    if not isinstance(frame, FrameType):
        return []
    later = [x for x in dis.get_instructions(frame.f_code) if x.offset > frame.f_lasti]
    stored = [x.argval for x in later if x.opname.startswith(("STORE_FAST", "STORE_DEREF"))]
    return [frame.f_locals.get(x[0] if isinstance(x, tuple) else x) for x in stored]


def _callers() -> Iterator[FrameType]:
    """Those outside torch and samestep that run or are being compiled, back to the loss."""
    for frame, _ in walk_stack(sys._getframe()):
        place: Any = frame
        module = frame.f_globals.get("__name__", "")
        if module == "samestep.torch.body":
            return
        if (module, frame.f_code.co_name) == ("torch._dynamo.symbolic_convert", "step"):
            place = frame.f_locals["self"]  # The compiler's stand-in for a frame.
        if place.f_globals.get("__name__", "").partition(".")[0] not in ("torch", "samestep"):
            yield place

"""Stops a pass that uses a buffer which other slots changed in vain, since slot 0's is kept.

That rule suits a running average, which the layer's own forward pass uses. It does not suit a tally
that the pass acts on. So a pass may run the layer, evaluate it, and copy or save all buffers alike.
It may not clear this one, nor fetch it by name from a layer in training mode. In eval mode, only a
layer's method may fetch one that counts.

Nothing here enters a digest or changes a value. See journal/bugs/expert-counts-from-one-slot.md.
"""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from enum import IntEnum
from traceback import walk_stack
from types import CodeType, FrameType
from typing import Any, ClassVar

import numpy as np
import torch
from torch import Tensor, nn

from samestep.core.errors import UsageError
from samestep.system.own_code import is_own
from samestep.torch.buffers import Buffers, Place
from samestep.worker.job import Job
from samestep.worker.step import Part, Step

# The buffers of these, and of their subclasses, are known to be estimates that any slot can give.
_ESTIMATORS = "torch.nn.modules.batchnorm", "torch.ao.", "torchao."
# Under these functions, a layer's buffers are used by the layer itself, or treated all alike.
_HARMLESS = {"forward", "_call_impl", "state_dict", "load_state_dict", "__repr__", "__deepcopy__"}


class Lost(IntEnum):
    """What the other slots left in a buffer."""

    ALIKE = 1  # What slot 0 did, as in spectral norm. Nothing is lost, unless it is a tally.
    OTHER = 2


class StepChanges:
    """Finds the buffers that a step's other slots change, in a note that goes with the sums."""

    def __init__(self, buffers: Buffers, step: Step, topic: str) -> None:
        self._buffers, self._step, self._topic = buffers, step, topic
        places = buffers.places() if step.slots > 1 else []
        self._places = [each for each in places if not _is_estimator(each.module)]

    def after_slot(self, part: Part) -> None:
        if self._places:  # A small maximum would be packed with other keys, and enter the digest.
            part.note_from_all(self._topic, self._buffers.digests(self._places))

    def lost(self) -> dict[Place, Lost]:
        """Call when the slots have run, and the buffers are as before the step again."""
        if not self._places:
            return {}
        by_slot = self._step.noted(self._topic)
        changed = by_slot[1:] != self._buffers.digests(self._places)
        differs = (changed & (by_slot[1:] != by_slot[0])).any(0)
        return {
            self._places[index]: Lost.OTHER if differs[index] else Lost.ALIKE
            for index in np.flatnonzero(changed.any(0)).tolist()
        }


class InVainCheck:
    def __init__(self) -> None:
        self._lost: dict[Place, Lost] = {}  # In any step so far. An epoch's last may have one slot.

    @contextmanager
    def around_pass(self, buffers: Buffers, lost: dict[Place, Lost]) -> Iterator[None]:
        if lost or self._lost:
            worst = {x: max(lost.get(x, 0), self._lost.get(x, 0)) for x in buffers.places()}
            self._lost = {place: Lost(each) for place, each in worst.items() if each}
        filled = [each for each in self._lost if not _is_clear(each.tensor())]
        watched = [x for x, kind in self._lost.items() if kind is Lost.OTHER or _counts(x.tensor())]
        with _watching(watched):
            yield
        for place in filled:
            if _is_clear(place.tensor()):
                raise _refusal(place, "clears")


class _Watch:
    places: ClassVar[dict[tuple[int, str], Place]] = {}
    getattr: Any = nn.Module.__getattr__  # What `_getattr` takes the place of.


@contextmanager
def _watching(places: list[Place]) -> Iterator[None]:
    """Tensors and layers stay as they are, so that the pass may copy, save or compile them."""
    if not places:
        yield
        return
    _Watch.places = {(id(each.module), each.name): each for each in places}
    _Watch.getattr = nn.Module.__getattr__
    nn.Module.__getattr__ = _getattr  # type: ignore[method-assign]
    try:
        yield
    finally:
        nn.Module.__getattr__ = _Watch.getattr  # type: ignore[method-assign]
        _Watch.places = {}


def _getattr(module: nn.Module, name: str) -> Any:
    if not torch.compiler.is_compiling() and (place := _Watch.places.get((id(module), name))):
        _judge(place, sys._getframe(1))
    return _Watch.getattr(module, name)


def _judge(place: Place, caller: FrameType) -> None:
    codes = [frame.f_code for frame, _ in walk_stack(caller)]
    if any(code.co_name in _HARMLESS or code is Job.evaluate.__code__ for code in codes):
        return
    if not place.module.training and (_is_in_a_layer(codes) or not _counts(place.tensor())):
        return
    code = next(each for each in codes if each is not nn.Module.get_buffer.__code__)
    layers_home = type(place.module).__module__
    is_layers = caller.f_globals.get("__name__") == layers_home and "torch.nn" not in layers_home
    if is_own(code) or is_layers:
        raise _refusal(place, "uses")


def _is_in_a_layer(codes: list[CodeType]) -> bool:
    """Whether a method of some layer is running, such as a `decode`."""
    kinds = [nn.Module]
    for kind in kinds:
        kinds += type.__subclasses__(kind)
    names = {f"{kind.__qualname__}." for kind in kinds[1:]}
    return any(code.co_qualname.startswith(tuple(names)) for code in codes)


def _is_estimator(module: nn.Module) -> bool:
    return any(kind.__module__.startswith(_ESTIMATORS) for kind in type(module).__mro__)


def _counts(buffer: Tensor | None) -> bool:
    """Whether it holds whole numbers, and is more than a flag."""
    if buffer is None or buffer.is_complex():
        return False
    return bool((buffer > 1).any() & (buffer.double().frac() == 0).all())


def _is_clear(buffer: Tensor | None) -> bool:
    """Whether it holds what a sum, a maximum or a minimum starts from."""
    if buffer is None or not buffer.numel():
        return False
    return bool(~buffer.any() | buffer.isinf().all())


def _refusal(place: Place, deed: str) -> UsageError:
    return UsageError(
        f"the loop {deed} the buffer {place.title!r}, which holds only what slot 0 did to it. The "
        "other slots changed it in vain. To count all slots, have the loss function call "
        "samestep.torch.reduce(name, buffer) and then clear the buffer, and use "
        "samestep.torch.reduced(name) in the loop. To read slot 0's value on purpose, take it "
        "from state_dict(). See docs/pytorch.md"
    )

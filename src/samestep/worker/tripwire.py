"""Tells, for a few microseconds a pass, that a pass has changed what the step function can reach.

A search is too slow to run on each side of every pass, and one that runs seldom can say neither who
made a change nor, in time, that there was one. This only calls for a search, which then decides.
See journal/watching-the-pass.md.
"""

import gc
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import compress, islice
from operator import call, is_, is_not
from types import CellType, FunctionType, ModuleType
from typing import Any

import numpy as np

from samestep.device.arrays import on_device
from samestep.state.outside.kinds import attributes_of, is_a, is_own_code, is_scratch
from samestep.state.outside.parts import is_ours
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.state.tensors import is_module, is_tensor
from samestep.worker.function_digests import globals_read_by, walk_from

Reader = Callable[[], Any]

_MOST_CONTENTS = 32  # Of the containers and arrays, only the nearest are read.
_MOST_ITEMS = 256
_CONTAINERS = dict, list, set, deque
_PLAIN = int, float, str, bytes


class _Items(tuple[Any, ...]):
    """A container's length, and then its first items themselves."""


class Tripwire:
    def __init__(self, function: object, values: dict[Any, Any]) -> None:
        self._function, self._values = function, values
        self._readers: list[Reader] | None = None
        self._before: list[Any] = []

    def renew(self) -> None:
        """The function may have come to reach other objects."""
        self._readers = None

    def begin_pass(self) -> None:
        if self._readers is None:
            self._readers = _readers(self._function, Sampler(Saved(self._values)))
        self._before = list(map(call, self._readers))

    def end_pass(self) -> bool:
        """Whether the pass has changed anything. A place tells once, since it may be a timer."""
        readers, before, self._before = self._readers or [], self._before, []
        now = list(map(call, readers))
        others = compress(range(len(now)), map(is_not, before, now))
        if changed := {at for at in others if not _is_same(before[at], now[at])}:
            self._readers = [each for at, each in enumerate(readers) if at not in changed]
        return bool(changed)


def _is_same(old: Any, new: Any) -> bool:
    if type(old) is not type(new):
        return False
    if type(old) is _Items:
        return old[0] == new[0] and all(map(is_, old[1:], new[1:]))
    return type(old) in _PLAIN and bool(old == new)


def _readers(function: object, sampler: Sampler) -> list[Reader]:
    walk, saved = walk_from(function), sampler.saved
    objects = [x for x in walk.objects.values() if not (is_ours(x) or is_scratch(x))]
    layers = {id(vars(x).get("_modules")) for x in objects if is_module(x)}
    places = (each for value in objects for each in _places(value, walk.spelled))
    outside = (x for x in objects if id(x) not in layers and not saved.holds(x))
    contents = filter(None, (_contents(each, sampler) for each in outside))

    def is_in_state(value: Any) -> bool:
        is_mutable = is_a(value, (np.ndarray, *_CONTAINERS)) or is_tensor(value)
        return is_mutable and saved.holds(value)

    return [*(x for x in places if not is_in_state(x())), *islice(contents, _MOST_CONTENTS)]


def _places(value: Any, names: set[str]) -> Iterator[Reader]:
    """Its variables or attributes that the function's code names."""
    if type(value) is FunctionType:
        yield from (partial(value.__globals__.get, x) for x in globals_read_by(value))
    elif type(value) is CellType:
        yield partial(_held_by, value)
    elif is_a(value, type | ModuleType):
        if is_own_code(value):
            yield from (partial(vars(value).get, x) for x in names & vars(value).keys())
    elif not (is_tensor(value) or type(value) in _CONTAINERS):
        held = attributes_of(value)
        is_live = held is attributes_of(value)  # Those of an object with slots are a copy.
        for name in names & held.keys():
            yield partial(held.get, name) if is_live else partial(_attribute, value, name)


def _held_by(cell: CellType) -> Any:
    return next(iter(gc.get_referents(cell)), None)


def _attribute(value: Any, name: str) -> Any:
    return attributes_of(value).get(name)


def _contents(value: Any, sampler: Sampler) -> Reader | None:
    if base := next((each for each in _CONTAINERS if is_a(value, each)), None):
        return partial(_items, base, value)
    if is_tensor(value):
        array = sampler.readable(value)
        is_small = array is not None and not on_device(array) and array.size <= _MOST_ITEMS
        return partial(_of_tensor, value, array if is_small else None)
    if is_a(value, np.ndarray) and sampler.readable(value) is not None:
        return partial(_elements, value)
    return None


def _items(base: Any, value: Any) -> _Items | None:
    with suppress(RuntimeError):  # Another thread is changing it.
        items = dict.values(value) if base is dict else base.__iter__(value)
        return _Items((base.__len__(value), *islice(items, _MOST_ITEMS)))
    return None


def _elements(value: Any) -> bytes:
    array = np.ndarray.view(value, np.ndarray)
    return bytes(array.flat[:: array.size // _MOST_ITEMS + 1].tobytes())


def _of_tensor(tensor: Any, array: Any) -> bytes:
    """A write through `.data` or NumPy does not move its version."""
    version = 0
    with suppress(ValueError):  # A lazy layer's parameter refuses every call.
        version = 0 if tensor.is_inference() else tensor._version
    return b"%d %b" % (version, b"" if array is None else _elements(array))

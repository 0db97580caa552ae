"""Enough of a value to tell that its data has changed, at a bounded cost.

Data is numbers, text, arrays and generators, and the containers and plain objects that hold them.
Any other object of a library, such as a thread, a file or a progress bar, is not data. Sampling
calls none of the program's properties, iterators or operators.
"""

import gc
import itertools
import random
import re
import sys
import threading
from argparse import Namespace
from array import ArrayType
from collections import UserDict, deque
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date, timedelta
from decimal import Decimal
from fractions import Fraction
from functools import lru_cache, partial
from io import BytesIO, IOBase
from itertools import count, cycle, islice, repeat
from logging import Handler
from mmap import mmap
from operator import length_hint
from pathlib import PurePath
from queue import LifoQueue, PriorityQueue, Queue, SimpleQueue
from types import FunctionType, GeneratorType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple, cast

import numpy as np

from samestep.state import generators
from samestep.state.outside.hooks import derived_by_hooks, hooks_on
from samestep.state.outside.kinds import (
    attributes_of,
    has_state_dict,
    is_a,
    is_own_code,
    is_scratch,
)
from samestep.state.outside.methods import library_words, saved_words
from samestep.state.outside.saved import Saved
from samestep.state.tensors import as_array, imported_torch, is_optimizer
from samestep.state.torch.modules import unsaved_attributes
from samestep.system.own_code import is_own

_PLAIN = int, float, complex, str, bytes, np.number, np.bool_, date, timedelta, Decimal, Fraction
_CONTAINERS = dict, list, tuple, deque, set, frozenset, bytearray, ArrayType
_POSITIONS: set[type] = {count, *map(type, map(iter, ([], (), range(1), np.empty(0))))}
_SHRINKING: set[type] = {  # Iterators that say how many items they have left.
    repeat,
    *map(type, map(iter, ("", "é", b"", set(), deque(), {}, {}.values(), {}.items()))),
    type(reversed([])),
}
_WRAPPERS = {map, filter, zip, enumerate} | {
    kind for kind in vars(itertools).values() if hasattr(kind, "__next__")
} - {count, cycle, repeat}
HOOKS = "(hooks)"
# What torch itself keeps on any optimizer, for its hooks and for its schedulers' warnings.
_OF_TORCH = re.compile("_opt_called|_step_count|_warned_.*|_optimizer_.*_hooks")
_NOTHING_SAVED = Saved({})
_END_ITEMS = 32  # From each end of a container.
_MOST_VALUES = 256  # Under one name.
_RUNS, _RUN_LENGTH = 16, 1024  # The elements of a large array that are read.


class Scope(NamedTuple):
    id: int
    prefix: str
    read: Callable[[], dict[str, Any]]
    temporary: frozenset[str] = frozenset()
    owner: Any = None  # The object whose attributes these are.


@dataclass
class Sample:
    """Hashes of the pieces of data in a value, each with its place."""

    outside: set[int]
    saved: set[int]  # Those that the state holds too. A piece may move between the two unchanged.

    def differs_from(self, old: "Sample") -> bool:
        gained = self.outside - old.outside - old.saved
        return bool(gained or (old.outside - self.outside and not self.saved))


class Sampler:
    """Samples values, and appends the scopes that it meets in them to `scopes`."""

    def __init__(self, saved: Saved, scopes: deque[Scope]) -> None:
        self.count = 0
        self._saved, self._scopes, self._limit = saved, scopes, 0
        self._variables = {name for scope in scopes for name in (*scope.read(), *scope.temporary)}

    def sample(self, value: Any, name: str) -> Sample:
        self._sample, self._limit = Sample(set(), set()), self.count + _MOST_VALUES
        self._root = name
        self._visit(value, name)
        return self._sample

    def _visit(self, value: Any, name: str) -> None:
        self.count += 1
        kind: Any = type(value)
        if self.count <= self._limit and (visit := _visitor(kind)):
            visit(self, value, name)

    def _note(self, name: str, piece: Any, *, saved: bool = False) -> None:
        pieces = self._sample.saved if saved else self._sample.outside
        pieces.add(hash((name.removeprefix(self._root), piece)))

    def plain(self, value: Any, name: str) -> None:
        kind: Any = type(value)
        base = kind if kind in _PLAIN else next(x for x in kind.__mro__ if not is_own_code(x))
        self._note(name, base.__hash__(value))

    def position(self, value: Any, name: str) -> None:
        self._note(name, repr(value) if type(value) is count else _place_of_iterator(value))

    def remainder(self, value: Any, name: str) -> None:
        self._note(name, length_hint(value))

    def wrapper(self, value: Any, name: str) -> None:
        """Where its sources are. `carried.py` judges one that is around the loop."""
        sources = _sources_of(value)
        if not any(map(_is_running, sources)):
            for each in sources:
                self._visit(each, name)

    def queue(self, value: Any, name: str) -> None:
        """Beside another thread, it may be a way to that thread, and chance decides its content."""
        others = set(threading.enumerate()) - {threading.current_thread()}
        if not all(each.name.startswith("samestep") for each in others):
            self._note(name, None, saved=True)
        elif type(value) is not SimpleQueue:
            self._visit(attributes_of(value).get("queue"), name)
        elif size := SimpleQueue.qsize(value):
            # Its list may begin with places that it has emptied.
            held = [x for x in gc.get_referents(value) if x is not SimpleQueue]
            self._visit((held[0] if sys.version_info < (3, 13) else held)[-size:], name)

    def buffer(self, value: Any, name: str) -> None:
        self.ndarray(np.frombuffer(value.getvalue(), np.uint8), name)

    def generator(self, value: Any, name: str) -> None:
        torch = imported_torch()
        seeded = vars(random)["_inst"], np.random.mtrand._rand, torch and torch.default_generator
        if self._saved.has(value):
            self._in_the_state(value, name)
        elif all(value is not each for each in seeded):
            self._visit(generators.get_state(value), name)

    def container(self, value: Any, name: str) -> None:
        if self._saved.has(value):
            self._in_the_state(value, name)
            return
        base: Any = next(kind for kind in _CONTAINERS if is_a(value, kind))
        items, length = dict.values(value) if base is dict else value, base.__len__(value)
        kind = type(items) if base is dict else base
        outside, saved = len(self._sample.outside), len(self._sample.saved)
        sampled = list(islice(kind.__iter__(items), _END_ITEMS))
        if hasattr(kind, "__reversed__"):
            sampled += islice(kind.__reversed__(items), min(length - len(sampled), _END_ITEMS))
        keys = dict(enumerate(islice(dict.keys(value), _END_ITEMS))) if base is dict else {}
        for place, item in enumerate(sampled):
            key = keys[place][:40] if type(keys.get(place)) is str else place
            self._visit(item, f"{name}[{key!r}]")
        # A list of threads is no more data than one thread.
        if len(self._sample.outside) > outside or len(self._sample.saved) > saved:
            self._note(name, length, saved=len(self._sample.outside) == outside)

    def _in_the_state(self, value: Any, name: str) -> None:
        """The state may take up a constant, such as a group's `betas`, or let go of it."""
        if not self._saved.would_be_left_alone(value):
            return
        as_if = Sampler(_NOTHING_SAVED, deque())
        as_if._sample, as_if._limit, as_if._root = Sample(set(), set()), _MOST_VALUES, self._root
        as_if._visit(value, name)
        self._sample.saved |= as_if._sample.outside

    def ndarray(self, value: Any, name: str) -> None:
        owner = array = np.ndarray.view(value, np.ndarray)
        while is_a(owner, np.ndarray):
            owner = np.ndarray.base.__get__(owner)
        # Reading a mapping may wait for a disk, or crash if the program has closed it.
        readable = not is_a(owner, (mmap, memoryview))
        self._note_array(name, array.ctypes.data, array if readable else None)

    def tensor(self, value: Any, name: str) -> None:
        if value.layout is imported_torch().strided:
            readable = value.is_cpu and value.untyped_storage().resizable()
            version = 0 if readable or value.is_inference() else value._version
            self._note_array(name, value.data_ptr(), as_array(value) if readable else None, version)

    def _note_array(self, name: str, address: int, array: Any, version: int = 0) -> None:
        self.count += 8
        if array is None:
            piece: Any = address, version
        elif array.size <= _RUNS * _RUN_LENGTH:
            piece = array.tobytes()
        else:
            flat = array.reshape(-1) if array.flags.c_contiguous else array.flat
            starts = ((array.size - _RUN_LENGTH) * run // (_RUNS - 1) for run in range(_RUNS))
            piece = b"".join(flat[start : start + _RUN_LENGTH].tobytes() for start in starts)
        self._note(name, piece, saved=self._saved.has_address(address))

    def holder(self, value: Any, name: str) -> None:
        """A method, a partial or a paused iterator. It has no names for what it holds."""
        paused = type(value) is not GeneratorType or not value.gi_running
        if paused and (type(value) is not GeneratorType or is_own(value.gi_code)):
            for item in gc.get_referents(value):
                self._visit(item, name)

    def code(self, value: Any, name: str) -> None:
        if not is_own_code(value):
            return
        if type(value) is not FunctionType:
            names = vars(value).copy if is_a(value, type) else attributes_of(value).copy
            key = value if is_a(value, type) else attributes_of(value)
            self._scopes.append(Scope(id(key), f"{name}.", names))
            return
        cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
        closed = {key: gc.get_referents(x) for key, x in cells if key not in self._variables}
        held = closed | vars(value) | {"(defaults)": value.__defaults__}
        module = f"{value.__module__}."
        self._scopes.append(Scope(id(value), f"{name}.", held.copy))
        self._scopes.append(Scope(id(value.__globals__), module, value.__globals__.copy))

    def instance(self, value: Any, name: str) -> None:
        if not is_scratch(value):
            self._note(name, id(value), saved=self._saved.has(value))
            self._enter(value, name)

    def _enter(self, value: Any, name: str) -> None:
        read = partial(self._attributes, value, name)
        self._scopes.append(Scope(id(value), f"{name}.", read, owner=value))

    def _attributes(self, value: Any, name: str) -> dict[str, Any]:
        """What the object holds, less what its `state_dict` saves. The guard watches that."""
        attributes, torch = attributes_of(value), imported_torch()
        kind: Any = type(value)
        own = list(filter(is_own_code, type(value).__mro__))
        for base in own:
            self.code(base, base.__name__)
        if torch and is_a(value, torch.nn.Module):
            inner, found = attributes["_modules"], unsaved_attributes(value)
            found = {k: x for k, x in found.items() if k not in derived_by_hooks(value)}
            if _saves_by_itself(type(value)):
                found = _unlisted(value, found)
            found[HOOKS] = hooks_on(value)
            for label, parameter in attributes["_parameters"].items():
                if parameter is not None:
                    found[f"{label}.{HOOKS}"] = hooks_on(parameter)
                added = attributes_of(parameter).items()
                found |= {f"{label}.{key}": x for key, x in added if not key.startswith("_")}
        elif has_state_dict(type(value)):
            inner, found = attributes, _unlisted(value, attributes)
            if is_optimizer(value):
                found = {k: x for k, x in found.items() if not _OF_TORCH.fullmatch(k)}
                found[HOOKS] = hooks_on(value)
        else:
            return attributes
        for key, item in inner.items():
            if has_state_dict(type(item)) and not is_scratch(item):
                self._enter(item, f"{name}.{key}")
        # What a library's object keeps to itself is not the program's data.
        theirs = library_words(kind) if own else found
        return {key: x for key, x in found.items() if key[:1] != "_" or key not in theirs}


def _sources_of(wrapper: Any) -> list[Any]:
    """The iterators behind it. It may also hold its last item, which carries nothing."""
    found = [wrapper]
    for each in islice(found, _END_ITEMS):
        for held in gc.get_referents(each) if type(each) in _WRAPPERS else ():
            items = held[:_END_ITEMS] if type(held) is tuple else [held]
            found += (x for x in items if any("__next__" in vars(y) for y in type(x).__mro__))
    return [each for each in found if type(each) not in _WRAPPERS]


def _is_running(iterator: Any) -> bool:
    is_ours = type(iterator).__module__.startswith("samestep.")
    return is_ours or (type(iterator) is GeneratorType and iterator.gi_running)


def _place_of_iterator(iterator: Any) -> Any:
    _, (source,), *index = iterator.__reduce__()
    return source if type(source) is range else None, *index


def _saves_by_itself(layer: Any) -> bool:
    plain, names = imported_torch().nn.Module, ("state_dict", "_save_to_state_dict")
    return any(getattr(layer, name) is not getattr(plain, name) for name in names)


def _unlisted(owner: Any, attributes: dict[str, Any]) -> dict[str, Any]:
    """The attributes that its `state_dict` neither lists nor copies, or their parts."""
    listed, kind = owner.state_dict(), cast(Any, type(owner))
    sections = (x for key, x in listed.items() if type(x) is dict and key not in attributes)
    pairs = [pair for each in (listed, *sections) for pair in each.items()]
    keys, ids = {key for key, _ in pairs}, {id(item) for _, item in pairs}
    found = {k: x for k, x in attributes.items() if k.strip("_") not in keys and id(x) not in ids}
    words = saved_words(kind)
    for name in words & found.keys():
        value = found.pop(name)
        is_plain = _visitor(cast(Any, type(value))) is Sampler.instance
        parts = value if type(value) is dict else attributes_of(value) if is_plain else {}
        if not has_state_dict(type(value)) and not words.isdisjoint(parts):
            found |= {f"{name}.{k}": x for k, x in parts.items() if k not in words | keys}
    return found


@lru_cache(4096)
def _visitor(kind: type) -> Callable[[Sampler, Any, str], None] | None:
    torch = imported_torch()
    randoms = random.Random, np.random.Generator, np.random.RandomState, torch and torch.Generator
    is_plain_object = (
        issubclass(kind, SimpleNamespace | Namespace | UserDict)
        or any(map(is_own_code, kind.__mro__))
    ) and not issubclass(kind, threading.Thread | Handler | IOBase)
    choices = [
        (kind.__module__.startswith("samestep."), None),
        (issubclass(kind, (*_PLAIN, PurePath)), Sampler.plain),
        (issubclass(kind, _CONTAINERS), Sampler.container),
        (issubclass(kind, np.ndarray), Sampler.ndarray),
        (torch and kind in (torch.Tensor, torch.nn.Parameter), Sampler.tensor),
        (kind in randoms, Sampler.generator),
        (kind in _POSITIONS, Sampler.position),
        (kind is BytesIO, Sampler.buffer),
        (kind in (MethodType, partial, cycle, GeneratorType), Sampler.holder),
        (kind in _SHRINKING, Sampler.remainder),
        (kind in _WRAPPERS, Sampler.wrapper),
        (kind in (SimpleQueue, Queue, LifoQueue, PriorityQueue), Sampler.queue),
        (issubclass(kind, type | ModuleType | FunctionType), Sampler.code),
        (is_plain_object or has_state_dict(kind), Sampler.instance),
    ]
    return next((visit for fits, visit in choices if fits), None)

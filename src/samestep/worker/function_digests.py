"""Two digests of a function, by which ranks compare theirs without calling them.

Neither runs any of the program's code. Equal digests do not prove that functions are equal, nor do
unequal ones prove that their results differ. See journal/named-evaluations.md.
"""

import ctypes
import dis
import inspect
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache, partial
from itertools import chain, islice
from pathlib import PosixPath
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import msgspec
import numpy as np
import xxhash
from numpy.lib.array_utils import byte_bounds

from samestep.core.entries import digest_of
from samestep.core.errors import UsageError
from samestep.device.arrays import on_device
from samestep.state.outside.census import has_identity, patiently
from samestep.state.outside.changes import Reads
from samestep.state.outside.kinds import attributes_of, is_a, is_own_code
from samestep.state.outside.parts.base import BASES, Elements, Items
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.state.tensors import imported_torch, is_tensor, view_of
from samestep.system.own_code import is_own

_MOST_ITEMS, _MOST_VALUES, _MOST_DEPTH, _MOST_CHARACTERS = 256, 20_000, 12, 4096
_FEW_ITEMS = 8  # Those that a whole walk follows, once it has met `_MOST_VALUES`.
_RANK_NAMES = {"rank", "RANK", "LOCAL_RANK"}


def code_digest(function: Any) -> int:
    """Of the code that a call enters first. It says nothing of what that code reads or calls."""
    while isinstance(function, partial) or inspect.ismethod(function):
        function = function.func if isinstance(function, partial) else function.__func__
    entry = (
        function
        if inspect.isfunction(function)
        else inspect.getattr_static(type(function), "__call__", None)
    )
    return digest_of(_described(entry.__code__)) if inspect.isfunction(entry) else 0


def reads_digest(function: Any, rank: int) -> int:
    """Of the program's code and the plain values that a call can reach, and the rank if named."""
    walk = _WholeWalk()
    walk.visit(function, 0)
    return digest_of((walk.found, rank if walk.names & _RANK_NAMES else None))


def sampled_digest(value: Any) -> int:
    """Like `reads_digest`, but of the first items only, so it is cheap enough for every step."""
    walk = _Walk()
    walk.visit(value, 0)
    return digest_of(walk.found)


def reached_by(function: Any) -> Reads:
    walk = walk_from(function)
    return Reads(set(walk.objects), walk.spelled, walk.variables)


def globals_read_by(function: FunctionType) -> frozenset[str]:
    return _names(function.__code__)[1] if is_own(function.__code__) else frozenset()


def walk_from(function: Any) -> "Reach":
    walk = Reach()
    walk.names |= {"loss", "model", "_modules"}  # Those of `samestep.torch`, and of any layer.
    for _ in range(2):  # An object may be met before the code that names its attributes.
        walk.objects, walk.functions, todo = {}, set(), [function]
        for value in islice(todo, _MOST_VALUES):
            todo += walk.enter(value)
    return walk


class _Walk:
    """Of an object it follows only the attributes that the code so far has named."""

    most_items = _MOST_ITEMS

    def __init__(self) -> None:
        self.found: list[object] = []
        self.names = {"__call__", "forward"}
        self.spelled: set[str] = set()  # Those of `names` that the code has.
        self.variables: set[str] = set()
        self.functions: set[int] = set()

    def visit(self, value: Any, depth: int) -> None:
        if len(self.found) > _MOST_VALUES:
            return
        self.found.append(_plain(value))
        if depth < _MOST_DEPTH:
            for each in self._inside(value):
                self.visit(each, depth + 1)

    def _inside(self, value: Any) -> Iterator[Any]:
        kind = type(value)
        if kind is FunctionType:
            yield from self._read_by(value)
        elif kind is partial:
            yield from (value.func, value.args, value.keywords)
        elif kind is MethodType:
            yield from (value.__func__, value.__self__)
        elif kind is property:
            yield value.fget
        elif issubclass(kind, dict):
            yield from chain(*islice(dict.items(value), self.most_items))
        elif issubclass(kind, tuple):
            yield from islice(tuple.__iter__(value), self.most_items)
        elif kind is list:
            yield from value[: self.most_items]
        elif _plain(value) is None and _may_enter(value):
            for held in *map(vars, filter(is_own_code, kind.__mro__)), attributes_of(value):
                yield from (held[name] for name in sorted(self.names & held.keys()))

    def _read_by(self, function: FunctionType) -> Iterator[Any]:
        if id(function) in self.functions:
            return
        self.functions.add(id(function))
        if is_own(code := function.__code__):
            names, of_globals = _names(code)
            self.names |= names
            self.spelled |= names
            self.variables |= {*of_globals, *code.co_freevars}
            self.found.append(digest_of(_described(code)))
            yield from (function.__defaults__, function.__kwdefaults__)
            yield from map(function.__globals__.get, sorted(of_globals))
        for cell in function.__closure__ or ():  # A library's decorator keeps the function here.
            with suppress(ValueError):
                yield cell.cell_contents


class _WholeWalk(_Walk):
    """It also digests the plain data that lies beyond the items which it follows."""

    def __init__(self) -> None:
        super().__init__()
        self._sampler = Sampler(Saved({}))
        self._entered: dict[tuple[int, int], Any] = {}  # It holds them, so that no id is reused.

    def visit(self, value: Any, depth: int) -> None:
        self.found.append(plain := _plain(value))
        if len(self.found) > _MOST_VALUES and plain is None:
            self.most_items, key = _FEW_ITEMS, (id(value), len(self.names))
            if key in self._entered and not is_a(value, tuple):  # Equal tuples may be one or two.
                return
            self._entered[key] = value
        if (rest := self._rest(value)) is not None:
            self.found.append(rest)
        for each in self._inside(value) if depth < _MOST_DEPTH else ():
            self.visit(each, depth + 1)

    def _rest(self, value: Any) -> int | None:
        if type(value) in (str, bytes) and len(value) > _MOST_CHARACTERS:
            return self._of_items([value])
        if is_a(value, BASES):
            followed = self.most_items * (is_a(value, dict | tuple) or type(value) is list)
            if (size := Items(value).size) <= followed:
                return None
            items = patiently(Items(value).all)
            return self._of_items(items[followed:size] + items[size + followed :])
        if is_a(value, np.ndarray) or is_tensor(value):
            array = self._sampler.readable(value)
            if array is None or array.dtype.hasobject:
                return None
            if array.size > _MOST_ITEMS or _plain(value) is None:
                return _of_overlapping(array) or self._sampler.digest(Elements(value))
        return None

    def _packable(self, value: Any) -> object:
        return Items(value).all() if is_a(value, BASES) else self._rest(value) or _plain(value)

    def _of_items(self, items: list[Any]) -> int:
        total = xxhash.xxh3_64()
        encoder = msgspec.msgpack.Encoder(enc_hook=self._packable)
        for start in range(0, len(items), _MOST_ITEMS):
            batch = items[start : start + _MOST_ITEMS]
            try:
                total.update(encoder.encode(batch))
            except Exception:  # Such as a cycle, or a number of more than 64 bits.
                total.update(encoder.encode(list(map(_plain, batch))))
        return total.intdigest()


class Reach(_Walk):
    objects: dict[int, Any]  # It holds them, so that no id is reused.

    def enter(self, value: Any) -> list[Any]:
        if id(value) in self.objects:
            return []
        cells = value.__closure__ or () if type(value) is FunctionType else ()
        self.objects |= {id(each): each for each in (value, *cells, *type(value).__mro__)}
        return [each for each in patiently(lambda: [*self._inside(value)]) if has_identity(each)]


def _of_overlapping(array: Any) -> int | None:
    """A broadcast or a sliding window has far more elements than memory, so this reads that."""
    if not on_device(array):
        low, high = byte_bounds(array)
        if array.nbytes > high - low:
            memory = (ctypes.c_char * (high - low)).from_address(low)
            return xxhash.xxh3_64_intdigest(memoryview(memory), array.size)
    return None


def _may_enter(value: Any) -> bool:
    if issubclass(type(value), ModuleType):
        return is_own_code(value)
    return type(inspect.getattr_static(value, "__dict__", None)) is not property


def _plain(value: Any) -> str | bytes | None:
    kind = type(value)
    if kind is int or kind is bool:
        return hex(value)
    if kind is str or kind is bytes:
        return ascii(value[:_MOST_CHARACTERS])
    if kind is float or kind is PosixPath:
        return ascii(value)
    if (kind is np.ndarray or issubclass(kind, np.number)) and value.dtype.kind in "biuf":
        return bytes(value.flat[:_MOST_ITEMS].tobytes())
    if (torch := imported_torch()) and kind is torch.Tensor:
        with suppress(UsageError, RuntimeError):  # It has no plain memory.
            array = view_of(value)
            return None if on_device(array) else bytes(array.flat[:_MOST_ITEMS].tobytes())
    return None


@lru_cache(1024)
def _names(code: CodeType) -> tuple[frozenset[str], frozenset[str]]:
    """The names and strings in this code, and which of them are global variables that it reads."""
    names = {*code.co_names, *(each for each in code.co_consts if type(each) is str)}
    of_globals = {x.argval for x in dis.get_instructions(code) if x.opname == "LOAD_GLOBAL"}
    for inner, inner_globals in (_names(x) for x in code.co_consts if type(x) is CodeType):
        names |= inner
        of_globals |= inner_globals
    return frozenset(names), frozenset(of_globals)


def _described(constant: object) -> object:
    """A piece of compiled code, in a form that is the same in every process."""
    if isinstance(constant, CodeType):
        names = constant.co_names, constant.co_freevars
        return constant.co_code, names, [_described(each) for each in constant.co_consts]
    return sorted(map(ascii, constant)) if isinstance(constant, frozenset) else ascii(constant)

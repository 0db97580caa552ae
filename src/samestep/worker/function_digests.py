"""Two digests of a function, by which ranks compare theirs without calling them.

Neither runs any of the program's code. Equal digests do not prove that functions are equal, nor do
unequal ones prove that their results differ. See journal/named-evaluations.md.
"""

import dis
import gc
import inspect
import re
from argparse import Namespace
from array import ArrayType
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property, lru_cache, partial
from itertools import chain, islice
from mmap import mmap
from pathlib import PosixPath
from types import BuiltinMethodType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import msgspec
import numpy as np
import xxhash

from samestep.core.entries import digest_of
from samestep.core.errors import UsageError
from samestep.device.arrays import on_device
from samestep.state.jax import values as jax
from samestep.state.outside.census import has_identity, patiently
from samestep.state.outside.changes import Reads
from samestep.state.outside.exempt import is_sink
from samestep.state.outside.kinds import attributes_of, is_a, is_own_code
from samestep.state.outside.parts import is_ours
from samestep.state.outside.parts.base import BASES, Items
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.state.tensors import imported_torch, is_module, is_tensor, view_of
from samestep.state.tree import is_array
from samestep.system.own_code import is_own
from samestep.worker.array_reads import described

_MOST_ITEMS, _MOST_VALUES, _MOST_DEPTH, _MOST_CHARACTERS = 256, 20_000, 12, 4096
_MOST_FOLLOWED = 250_000  # By a whole walk, besides plain data in long containers.
_PACKED_DEPTH = 4
_SCALARS = {type(None), bool, int, float, str, bytes}
_SETTINGS = {*_SCALARS, tuple, list, dict}
_BUFFERS = np.ndarray, bytearray, ArrayType, memoryview, mmap
_WRAPPERS: dict[type, str] = dict.fromkeys((staticmethod, classmethod), "__func__")
_WRAPPERS |= {BuiltinMethodType: "__self__", cached_property: "func"}
_ANY_ATTRIBUTE = {"getattr", "vars", "__dict__", "asdict", "astuple", "attrgetter"}
_HOOKS = "_forward_pre_hooks", "_forward_hooks"
_OF_TORCH = re.compile(r"_\w*_hooks\w*|_is_full_backward_hook|_compiled_call_impl")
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
    """Of the program's code and the plain values that a call can reach, and the rank if named.

    If any of that is left unread, it is the rank's own, so that the rank shares no part.
    """
    walk = _WholeWalk()
    walk.run(function)
    return digest_of((walk.found, rank if walk.names & _RANK_NAMES or not walk.is_whole else None))


def sampled_digest(value: Any) -> int:
    """Like `reads_digest`, but of the first items only, so it is cheap enough for every step."""
    walk = Walk()
    walk.visit(value, 0)
    return digest_of(walk.found)


def reached_by(function: Any) -> Reads:
    walk = walk_from(function)
    codes = (each.__code__ for each in walk.objects.values() if type(each) is FunctionType)
    return Reads(set(walk.objects), walk.spelled, walk.variables, list(filter(is_own, codes)))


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


class Walk:
    """Of an object it follows only the attributes that the code so far has named."""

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
            yield from chain(*islice(dict.items(value), _MOST_ITEMS))
        elif issubclass(kind, tuple):
            yield from islice(tuple.__iter__(value), _MOST_ITEMS)
        elif kind is list:
            yield from value[:_MOST_ITEMS]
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


class _WholeWalk(Walk):
    """It follows every item to any depth, or else says that it has not."""

    def __init__(self) -> None:
        super().__init__()
        self.names |= {"__getitem__", "__getattr__", "__iter__", "__next__", "__len__"}
        self.names |= {"__wrapped__", "_mask", "_name_"}  # Of decorators, masked arrays and enums.
        self.is_whole = True
        self._sampler, self._todo = Sampler(Saved({})), list[Any]()  # It holds all that is met.
        self._numbers: dict[int, int] = {}
        self._owners: list[tuple[Any, set[str]]] = []  # Each with the names that were followed.
        self._last_round = 0, 0  # How many names and owners there were.

    def run(self, function: Any) -> None:
        self._todo.append(function)
        for count, value in enumerate(self._todo, 1):
            self._take(value)
            if count == len(self._todo):  # An object may be met before the code that reads it.
                self._follow_attributes()
            self.is_whole &= len(self._todo) <= _MOST_FOLLOWED
            if not self.is_whole:
                return

    def _take(self, value: Any) -> None:
        if (node := plain_node(value)) is not NOT_PLAIN:
            self.found.append(digest_of(node))
            return
        if not is_a(value, tuple):  # Equal tuples may be one or two.
            if id(value) in self._numbers:
                self.found.append(self._numbers[id(value)])
                return
            self._numbers[id(value)] = len(self._numbers)
        self.found.append(_name_of(value))
        if is_a(value, BASES):
            self._take_items(patiently(Items(value).all))
        elif is_a(value, np.ndarray) and value.dtype.hasobject:
            self._take_items([value.shape, *np.asarray(value).ravel().tolist()])
        elif is_a(value, _BUFFERS) or is_tensor(value) or jax.is_array(value):
            self.found.append(content := described(value, self._sampler))
            self.is_whole &= content is not None
        elif base := next((each for each in (int, float, str, bytes) if is_a(value, each)), None):
            self._todo += base.__getnewargs__(value)
        elif type(value) in (FunctionType, partial, MethodType, property):
            self._todo += self._inside(value)
        elif hasattr(type(value), "__array__") or hasattr(type(value), "toarray"):
            self.is_whole = False  # A library's table, such as a DataFrame or a sparse matrix.
        elif type(value) is re.Pattern:
            self._todo += value.pattern, value.flags
        elif type(value) is slice:
            self._todo += value.start, value.stop, value.step
        elif inner := _WRAPPERS.get(type(value)):
            self._todo.append(getattr(value, inner))
        if type(value) not in (*BASES, np.ndarray) and _may_enter(value):
            self._owners.append((value, set()))
            if is_module(value):  # The keys of hooks come from a count, in which ranks may differ.
                self._todo += ([*attributes_of(value).get(each, {}).values()] for each in _HOOKS)

    def _take_items(self, items: list[Any]) -> None:
        """Long runs of plain data are read at the speed of C."""
        self.found.append(len(items))
        self._todo += items[:_MOST_ITEMS]
        for start in range(_MOST_ITEMS, len(items), _MOST_ITEMS):
            batch = items[start : start + _MOST_ITEMS]
            try:
                self.found.append(xxhash.xxh3_64_intdigest(_packed(batch)))
            except (TypeError, OverflowError, UnicodeError, RuntimeError):
                self._todo += batch

    def _follow_attributes(self) -> None:
        names, first = self._last_round
        first = first if names == len(self.names) else 0
        self._last_round = len(self.names), len(self._owners)
        for at, (owner, followed) in enumerate(self._owners[first:], first):
            classes = (owner if is_a(owner, type) else type(owner)).__mro__
            tables: list[Any] = [*map(vars, filter(is_own_code, classes))]
            tables += [] if is_a(owner, type) else [attributes_of(owner)]
            wanted = self.names.intersection(chain(*map(list, tables)))
            is_plain = is_a(owner, SimpleNamespace | Namespace) or is_own_code(type(owner))
            if is_plain and self.names & _ANY_ATTRIBUTE:
                wanted |= {x for x in attributes_of(owner) if type(x) is str and x[:1] != "_"}
            wanted |= _settings_of(owner)
            for name in sorted(wanted - followed):
                followed.add(name)
                self.found.append((at, ascii(name)))
                self._todo += (each.get(name) for each in tables if name in each)


class Reach(Walk):
    objects: dict[int, Any]  # It holds them, so that no id is reused.

    def enter(self, value: Any) -> list[Any]:
        if id(value) in self.objects:
            return []
        cells = value.__closure__ or () if type(value) is FunctionType else ()
        self.objects |= {id(each): each for each in (value, *cells, *type(value).__mro__)}
        return [each for each in patiently(lambda: [*self._inside(value)]) if has_identity(each)]


def _settings_of(owner: Any) -> set[str]:
    """The attributes that a library's code may read, though the program never names them."""
    if is_a(owner, type | ModuleType | FunctionType):
        return set()
    named = {k: x for k, x in attributes_of(owner).items() if type(k) is str}
    held = {k: x for k, x in named.items() if k[:1] != "_"}
    if is_module(owner):
        classes = set(type(owner).__mro__).difference(imported_torch().nn.Module.__mro__)
        if not all(map(is_own_code, classes)):
            return {k for k in named if not _OF_TORCH.fullmatch(k)}
        plain = {k for k, x in held.items() if type(x) in _SETTINGS or callable(x)}
        return plain | {"_modules", "_parameters", "_buffers", "config"}
    if is_own_code(type(owner)):
        return set()
    is_namespace = is_a(owner, SimpleNamespace | Namespace)  # It has no code that could read it.
    found = {k for k, x in held.items() if is_array(x) or callable(owner)}
    if is_namespace or is_ours(owner) or is_sink(owner, bool):  # A bar's numbers differ by rank.
        return found
    if type(named.get("_fingerprint")) is str:  # Hugging Face's digest of a table and its format.
        return found | {k for k, x in named.items() if type(x) in _SETTINGS}
    return set(named)


def _packed(items: list[Any]) -> bytes:
    """Raises `TypeError` unless all is plain data. msgspec would read just a dataclass's fields."""
    level = items
    for _ in range(_PACKED_DEPTH):
        if (kinds := set(map(type, level))) <= _SCALARS:
            return msgspec.msgpack.encode(items)
        if not kinds <= _SCALARS | {list, tuple, dict} or len(level) > _MOST_ITEMS**2:
            break
        level = gc.get_referents(*level)
    raise TypeError


def _name_of(value: Any) -> str:
    """It tells one of a library's functions or classes from another."""
    is_code = is_a(value, type | FunctionType | BuiltinMethodType | np.ufunc | type(np.sum))
    if is_a(value, ModuleType):
        return ascii(attributes_of(value).get("__name__"))
    return ascii((value if is_code else type(value)).__name__)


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

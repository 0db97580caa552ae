"""What the program has and a library holds: objects, dicts and descriptors.

An object counts if a variable leads to it, and it was all data when the loop began. One that the
code names with a method is filed under that name, as stored checkpoints have it.
A progress bar, a figure or a client holds more than data, and belongs to its process.
See journal/bugs/unseen-data-lost-at-resume.md.
"""

import fcntl
import linecache
import os
import re
import stat
import sys
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator, MutableMapping
from contextlib import suppress
from enum import Enum
from functools import cached_property, lru_cache, partial
from inspect import getattr_static, isroutine
from itertools import islice, pairwise
from re import Pattern
from types import (
    BuiltinFunctionType,
    FunctionType,
    MethodDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any, cast

import msgspec
import numpy as np

from samestep.state.outside.effects.libraries import is_unknown
from samestep.state.outside.encoding import is_resource, native_base
from samestep.state.outside.interpreter import ABSENT
from samestep.state.outside.kinds import attributes_of, is_a, is_of, is_scratch
from samestep.state.outside.library_code import advances, globals_set_by
from samestep.state.outside.parts import containers, is_ours, kind_of
from samestep.state.outside.parts.base import BASES, FIXED, MOST_ITEMS, PLACE, Items, Kind, Parts
from samestep.state.outside.parts.objects import named, set_attribute
from samestep.state.outside.parts.process import Dotted, Stack, codes_in, dotted_names
from samestep.state.outside.parts.reached import IN_MODULES, Use, Walk, inside
from samestep.state.outside.parts.running import Gone, variables
from samestep.state.outside.parts.tables import is_table
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.saved import Saved
from samestep.state.tensors import is_tensor

_HELD = "held "  # The keys of these roots begin so,
_REACHED = f"{_HELD}by reach "  # and these are of the objects that no source names.
NATIVE = "(native)"
_MOST_VALUES = 2000
_FILLED_BY_READS = "_flags_cache"  # OmegaConf computes it again from its other attributes.
_CONSTANTS = type, Enum, Pattern, FunctionType, BuiltinFunctionType
_SET_BY_EACH_CALL, _FIELDS = ("truncation", "padding"), msgspec.json.Decoder(dict[str, msgspec.Raw])
_WRITE = r"(\[.*\])*( *[-+*/|]?=(?!=)|\.(add|append|extend|pop|remove|update|[a-z]+_)\()"
_WRITE_IN_PLACE = r"(\[.*\] *[-+*/|]?| *[-+*/|])=(?!=)"
_OF_TRANSFORMERS = (
    *("PreTrainedTokenizerBase", "ProcessorMixin"),
    *("PreTrainedConfig", "PretrainedConfig", "GenerationConfig"),
)
_CHANGES = re.compile(r"(add|enable|no|set)_|train|update")  # The methods that change one of those.
_PAINTING = "alpha_composite", "paste", "putalpha", "putdata", "putpixel"
_PALETTE = "(palette)"
_DATA = *BASES, int, float, complex, str, bytes, bytearray, np.ndarray, np.generic
_BEGAN_AS_DATA: dict[type, bool] = {}
_MOVES = {("os", "read"), ("os", "readv"), ("os", "lseek")}


class Named(Kind):
    """It looks its name up each time, so it keeps nothing alive."""

    def __init__(self, depth: int, name: Dotted, first: Any) -> None:
        self.name, self._depth, self._identity = name, depth, _identity(first)
        self._first: Callable[[], Any] | None = None  # A new object may get its address.
        with suppress(TypeError):
            self._first = weakref.ref(first)

    def find(self, stack: Stack) -> Any:
        """`ABSENT` once the name stands for something else."""
        found = self._now(stack)
        is_alive = self._first is None or self._first() is not None
        return found if is_alive and _identity(found) == self._identity else ABSENT

    def _now(self, stack: Stack) -> Any:
        if self._depth == IN_MODULES:
            return _along(sys.modules, self.name)[-1]
        for frame in stack.frames[self._depth : self._depth + 1]:
            return _along(frame.f_globals | variables(frame), self.name)[-1]
        return ABSENT

    def is_advanced_by(self, words: Collection[str]) -> bool:
        """Whether code that has these words may add to what it holds."""
        return False


class Setter(Named):
    """A function whose calls leave nothing but plain values in its module's globals."""

    def __init__(self, depth: int, name: Dotted, first: Any) -> None:
        super().__init__(depth, name, first)
        self._scope, self._keys = first.__globals__, sorted(globals_set_by(first) or ())

    def read(self, value: Stack, saved: Saved) -> Parts:
        return Parts({key: self._scope.get(key) for key in self._keys})

    def put(self, value: Stack, key: str, item: Any) -> None:
        if key not in self._keys:
            raise Gone
        self._scope[key] = item

    def is_advanced_by(self, words: Collection[str]) -> bool:
        return self.name[-1] in words


class Table(Named):
    """A dict of a library's module, such as `matplotlib.rcParams`."""

    def read(self, value: Stack, saved: Saved) -> Parts:
        return Parts(passages={"(table)": self.find(value)})


class Written(Named):
    """A container of a library's object. `process.py` answers for one that is replaced."""

    def read(self, value: Stack, saved: Saved) -> Parts:
        return Parts({FIXED: self.find(value)}, quiet=[FIXED], private=[FIXED])


class Descriptor(Named):
    """One that can be written to is not moved, since the new process may have emptied its file."""

    def read(self, value: Stack, saved: Saved) -> Parts:
        number = self.find(value)
        return Parts({PLACE: os.lseek(number, 0, os.SEEK_CUR)} if _is_read(number) else {})

    def put(self, value: Stack, key: str, item: Any) -> None:
        os.lseek(self.find(value), item, os.SEEK_SET)


class Picture(Named):
    """An image of PIL's that the code paints on, or a pen that it has for one."""

    def read(self, value: Stack, saved: Saved) -> Parts:
        if (image := self._image(value)) is ABSENT:
            return Parts()
        found: dict[str, Any] = {"(pixels)": (image.mode, image.size, image.tobytes())}
        if image.palette:
            found[_PALETTE] = image.palette.mode, bytes(image.palette.palette)
        return Parts(found)

    def put(self, value: Stack, key: str, item: Any) -> None:
        image = self._image(value)
        if key == _PALETTE:  # In place, since a pen has it too.
            image.palette.mode, image.palette.palette = item
            image.palette.dirty = 1
            image.load()
        elif item[:2] == (image.mode, image.size):
            image.paste(sys.modules["PIL.Image"].frombytes(*item))
        else:
            raise Gone

    def _image(self, stack: Stack) -> Any:
        found = self.find(stack)
        return found._image if is_of(found, "PIL", "ImageDraw") else found


class Bar(Named):
    """One that the program advances itself, and whose count it reads. Each epoch may have one."""

    def find(self, stack: Stack) -> Any:
        return self._now(stack)

    def read(self, value: Stack, saved: Saved) -> Parts:
        return Parts({"n": bar.n} if _is_advanced_by_hand(bar := self.find(value)) else {})

    def put(self, value: Stack, key: str, item: Any) -> None:
        bar = self.find(value)
        bar.n = bar.last_print_n = bar.initial = item


def _is_advanced_by_hand(value: Any) -> bool:
    return is_of(value, "tqdm", "tqdm") and attributes_of(value).get("iterable", ()) is None


class Object(Named):
    """Its parts are its attributes, and those of the objects that it began with."""

    def __init__(
        self, depth: int, name: Dotted, first: Any, skips: Callable[[Any], bool] = lambda _: False
    ) -> None:
        super().__init__(depth, name, first)
        todo, seen = [("", first)], {id(first)}
        for prefix, owner in todo:
            for key, item in _members(owner):
                if _is_object(item) and id(item) not in seen and not skips(item):
                    seen.add(id(item))
                    todo.append((f"{prefix}{key}.", item))
        self._inner = {prefix: _identity(owner) for prefix, owner in todo}

    def find(self, stack: Stack) -> Any:
        """It goes on counting wherever the program moves it."""
        if self._first is None:
            return super().find(stack)
        return ABSENT if (found := self._first()) is None else found

    def addresses(self) -> set[int]:
        return {address for _, address in self._inner.values()}

    def read(self, value: Stack, saved: Saved) -> Parts:
        found, caches = {}, []
        for prefix, owner in self.owners(value).items():
            for name, item in _contents(owner).items():
                if self._inner.get(f"{prefix}{name}.") != _identity(item):
                    found[prefix + name] = item
                    caches += [prefix + name] * _is_filled_by_reads(cast(Any, type(owner)), name)
        return Parts(found, quiet=caches, private=caches, is_librarys=True)

    def put(self, value: Stack, key: str, item: Any) -> None:
        name = key.rpartition(".")[2]
        if (owner := self.owners(value).get(key.removesuffix(name))) is None:
            raise Gone
        owner.__setstate__(item) if name == NATIVE else set_attribute(owner, name, item)

    def is_advanced_by(self, words: Collection[str]) -> bool:
        return self.name[-1] in words and advances(self._identity[0], ["__call__", *words])

    def owners(self, stack: Stack) -> dict[str, Any]:
        todo = [] if (top := self.find(stack)) is ABSENT else [("", top)]
        for prefix, owner in todo:
            inner = ((f"{prefix}{name}.", x) for name, x in _members(owner))
            todo += [(key, item) for key, item in inner if self._inner.get(key) == _identity(item)]
        return dict(todo)


class Unnamed(Object):
    """No name leads to it, so it is kept alive if it can have no weak reference."""

    def __init__(self, name: Dotted, first: Any, skips: Callable[[Any], bool]) -> None:
        super().__init__(0, name, first, skips)
        self._first = self._first or (lambda: first)


def find_reached(
    values: list[tuple[Any, tuple[str | int, ...]]], held: Iterable[Named], saved: Saved
) -> dict[str, Named]:
    """Of these values, each with its path, the library's objects for which nothing else answers.

    An adapter does for what it holds, as the Trainer does for its state and its callbacks.
    """
    adapters = (Object(0, (), x) for x, _ in values if _is_an_adapter(cast(Any, type(x))))
    taken = set[int]().union(*(x.addresses() for x in (*held, *adapters) if isinstance(x, Object)))

    def skips(value: Any) -> bool:
        return id(value) in taken or saved.has(value) or _is_set_by_any_call(value)

    objects = ((x, path) for x, path in values if _is_object(x) and not skips(x))
    chosen = [(x, path) for x, path in objects if _is_all_data(x, skips)]
    taken.update(id(value) for value, _ in chosen)  # Each may outlive another that holds it.
    found: dict[str, Named] = {}
    for value, path in chosen:
        name = tuple(x for x in map(str, path[1:]) if x.isidentifier())
        kind = Unnamed(name or (type(value).__name__,), value, skips)
        found[f"{_REACHED}{type(value).__name__} {path!a}"] = kind
        taken.update(kind.addresses())
    return found


@lru_cache(4096)
def _is_an_adapter(kind: type) -> bool:
    return any(str(each.__module__).startswith("samestep.") for each in kind.__mro__)


@lru_cache(4096)
def _is_filled_by_reads(kind: type, name: str) -> bool:
    is_cached = is_a(getattr_static(kind, name, None), cached_property)
    return is_cached or name.endswith(_FILLED_BY_READS)


def find_held(
    stack: Stack, counts_from_first_step: Callable[[str], bool | None], saved: Saved
) -> dict[str, Named]:
    """By keys that are the same in each process. Call it when the loop begins."""
    found: dict[str, Named] = {}
    seen, walk = set[int](), Walk(saved)
    for depth, frame in enumerate(stack.frames):
        names = [name for code in codes_in(frame.f_code) for name in dotted_names(code)]
        scope = frame.f_globals | variables(frame)
        source = "".join(linecache.getlines(frame.f_code.co_filename))
        for kind, name, value in (*_candidates(scope, names), *_written(scope, names, source)):
            if id(value) not in seen and (kind is Picture or _is_all_data(value)):
                key = f"{_HELD}{'.'.join(name)} in {frame.f_code.co_qualname}"
                found[key] = kind(depth, name, value)
            seen.add(id(value))
        walk.follow(depth, (), {x[0]: scope.get(x[0]) for x in sorted(names)})
        read = set(re.findall(r"\b(\w+)\.n\b", source))
        for name in sorted({x[: x.index(word) + 1] for word in read for x in names if word in x}):
            bar = _along(scope, name)[-1]
            if _is_advanced_by_hand(bar) and not counts_from_first_step(name[-1]):
                found[f"{_HELD}{'.'.join(name)}.n"] = Bar(depth, name, bar)
    for use in walk.uses():
        for kind, name, value in _used(use):
            if id(value) not in seen and (kind is Picture or _is_all_data(value)):
                key = f"{_HELD}{'.'.join(name)} behind {use.depth}"
                found[key] = kind(use.depth, name, value)
            seen.add(id(value))
    return found


def _used(use: Use) -> Iterator[tuple[type[Named], Dotted, Any]]:
    """The objects that a function of the program's names, by the way from the running code."""
    names = [x for x in use.names if plain_node(use.scope.get(x[0])) is NOT_PLAIN]
    source = "".join(linecache.getlines(use.file)) if names else ""
    for kind, name, value in (*_candidates(use.scope, names), *_written(use.scope, names, source)):
        is_idle = _is_set_by_any_call(value) and not any(_CHANGES.match(x[-1]) for x in names)
        if kind in (Object, Written, Picture) and not is_idle:
            yield kind, (*use.way, *name), value


def _is_set_by_any_call(value: Any) -> bool:
    """Encoding gives a tokenizer its settings, and saving a model adds to its configuration."""
    return is_of(value, "transformers", *_OF_TRANSFORMERS) or is_of(
        value, "tokenizers", "Tokenizer"
    )


def is_held(path: tuple[str | int, ...]) -> bool:
    return str(path[0]).startswith(_HELD)


def is_reached(path: tuple[str | int, ...]) -> bool:
    return str(path[0]).startswith(_REACHED)


def without_settings(state: Any) -> Any:
    """Of a native state. Each call gives a tokenizer these anew, so ranks may differ in them."""
    with suppress(ValueError, TypeError):
        if {"model", *_SET_BY_EACH_CALL} <= (fields := _FIELDS.decode(state)).keys():
            return msgspec.json.encode(fields | dict.fromkeys(_SET_BY_EACH_CALL))
    return state


def _candidates(
    scope: dict[str, Any], names: list[Dotted]
) -> Iterator[tuple[type[Named], Dotted, Any]]:
    for function, name in pairwise(names):
        if function in _MOVES and _is_read(number := _along(scope, name)[-1]):
            yield Descriptor, name, number
        elif function[-1] == "Draw" and is_of(image := _along(scope, name)[-1], "PIL", "Image"):
            yield Picture, name, image
    for name in sorted(set(names)):
        for at, (owner, item) in enumerate(pairwise(_along(scope, name)), 1):
            if is_a(owner, ModuleType) and not kind_of(owner):
                if is_a(item, dict):
                    yield Table, name[: at + 1], item
            elif is_of(owner, "PIL", "ImageDraw", *["Image"] * (name[at] in _PAINTING)):
                yield Picture, name[:at], owner
            elif _is_object(owner) and isroutine(getattr_static(type(owner), name[at], None)):
                yield Object, name[:at], owner
        if is_a(last := _along(scope, name)[-1], MutableMapping) and _is_object(last):
            yield Object, name, last  # Setting an item names no method.
        elif type(last) is FunctionType and is_unknown(str(last.__module__)):
            yield from [(Setter, name, last)] if globals_set_by(last) else ()
        elif callable(last) and _is_object(last) and advances(type(last), ["__call__"]):
            yield Object, name, last


def _written(
    scope: dict[str, Any], names: list[Dotted], source: str
) -> Iterator[tuple[type[Named], Dotted, Any]]:
    """What the source writes into, as in `sampler.weights[i] = x` or `config.optim.lr *= x`."""
    for name in sorted(set(names)):
        values = _along(scope, name)
        owners = [at for at, x in enumerate(values) if _is_object(x) and not is_ours(x)]
        spelled = rf"\b{re.escape('.'.join(name))}"
        if owners and re.search(spelled + _WRITE, source):
            if containers.is_container(kind_of(values[-1])):
                yield Written, name, values[-1]
            elif is_a(values[owners[-1]], MutableMapping):
                yield Object, name[: owners[-1] + 1], values[owners[-1]]
            elif owners[-1] == len(name) - 1 and re.search(spelled + _WRITE_IN_PLACE, source):
                yield Object, name, values[-1]


def _along(scope: dict[str, Any], name: Dotted) -> list[Any]:
    """The values of `a`, `a.b` and `a.b.c`. It runs no property."""
    values = [scope.get(name[0], ABSENT)]
    for each in name[1:]:
        values.append(inside(values[-1]).get(each, ABSENT))
    return values


def _identity(value: Any) -> tuple[type, int]:
    return type(value), id(value)


def _members(owner: Any) -> Iterator[tuple[str, Any]]:
    """Its attributes, and the items of those that are small containers."""
    for name, item in named(attributes_of(owner)).items():
        yield name, item
        if is_a(item, BASES) and Items(item).size <= MOST_ITEMS:
            yield from ((f"{name}[{at}]", each) for at, each in enumerate(Items(item).all()))


def _is_read(number: Any) -> bool:
    return _mode_of(number) == os.O_RDONLY


def is_also_written(number: Any) -> bool:
    return _mode_of(number) == os.O_RDWR


def _mode_of(number: Any) -> int | None:
    """Of a descriptor of a file."""
    with suppress(OSError, OverflowError):
        if type(number) is int and stat.S_ISREG(os.fstat(number).st_mode):
            return fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE
    return None


def _has_native_state(value: Any) -> bool:
    methods = (vars(type(value)).get(name) for name in ("__getstate__", "__setstate__"))
    return all(type(each) is MethodDescriptorType for each in methods)


def _contents(value: Any) -> dict[str, Any]:
    """A native state counts only as bytes. Any other is made anew, and so seems changed."""
    state = value.__getstate__() if _has_native_state(value) else None
    return named(attributes_of(value)) | ({NATIVE: state} if type(state) is bytes else {})


def _is_object(value: Any) -> bool:
    """Whether it is a library's, and its attributes or its native state are all that it is."""
    if plain_node(value) is not NOT_PLAIN or kind_of(value) or is_a(value, _CONSTANTS):
        return False
    if is_resource(value) or is_scratch(value) or type(value) is type(os.environ):
        return False
    if type(value).__module__ == "weakref":  # It is a cache, which may forget at any time.
        return False
    return native_base(type(value)) is object or _has_native_state(value)


def begins_as_data(value: Any) -> bool:
    """Whether it is a library's, and the first of its class that was met held only data."""
    if (kind := type(value)) not in _BEGAN_AS_DATA:
        is_theirs = not (_is_an_adapter(cast(Any, kind)) or _is_set_by_any_call(value))
        _BEGAN_AS_DATA[kind] = is_theirs and _is_object(value) and _is_all_data(value)
    return _BEGAN_AS_DATA[kind]


def data_in(values: Iterable[Any]) -> Iterator[Any]:
    """Their attributes, less what a read may fill in: a handle, a cache or a private flag."""
    for value in values:
        for name, item in named(attributes_of(value)).items():
            is_flag = name[:1] == "_" and type(item) is bool
            # None counts for nothing, so a handle may take its place unseen.
            if item is not None and not (is_flag or _is_lazy(cast(Any, type(value)), name)):
                yield from [item] * (is_a(item, _DATA) or is_tensor(item) or begins_as_data(item))


@lru_cache(4096)
def _is_lazy(kind: type, name: str) -> bool:
    found = type(getattr_static(kind, name, None))
    return hasattr(found, "__get__") and not hasattr(found, "__set__")


def _is_all_data(value: Any, skips: Callable[[Any], bool] = lambda _: False) -> bool:
    """It judges a container by its ends."""
    todo, seen = [value], set[int]()
    for each in islice(todo, _MOST_VALUES):
        if id(each) in seen or plain_node(each) is not NOT_PLAIN or is_a(each, _CONSTANTS):
            continue
        seen.add(id(each))
        if _is_object(each) and skips(each):
            continue
        if is_a(each, BASES):
            todo += Items(each).ends()
        elif type(each) is partial:
            todo += each.func, each.args, each.keywords
        elif type(each) is MethodType:
            todo.append(each.__self__)
        elif _is_object(each) or type(each) is SimpleNamespace:
            try:
                todo += _contents(each).values()
            except Exception:  # A tokenizer with a part that is written in Python has no state.
                return False
        elif not (containers.is_container(kind_of(each)) or is_table(type(each))):
            return False
    return len(todo) <= _MOST_VALUES

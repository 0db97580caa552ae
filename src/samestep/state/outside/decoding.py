"""Builds the values that `encoding.py` wrote.

It imports and calls nothing that a node names, but for the few `recipes.py`: an object is
allocated, and given its attributes.
Only a key of a dict or a set has its own `__hash__` and `__eq__` called.
"""

import io
from array import ArrayType
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from types import CellType, MethodType
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.lib.stride_tricks import as_strided

from samestep.device import arrays
from samestep.device.arrays import copy_of, memory_at, view_in
from samestep.state import generators
from samestep.state.jax import values as jax
from samestep.state.outside import functions
from samestep.state.outside.census import Path
from samestep.state.outside.encoding import FUNCTION_FIELDS, NATIVE_BASES, loaded, native_base
from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.parts import QUEUES, iterators, kind_of
from samestep.state.outside.parts.base import PLACE, Elements, Items, Members
from samestep.state.outside.parts.objects import set_attribute
from samestep.state.outside.parts.running import Gone
from samestep.state.outside.plain import Node, plain_value, raw_dtype
from samestep.state.outside.recipes import MAKERS
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.state.tensors import (
    imported_torch,
    new_tensor,
    tensor_copy,
    tensor_on_storage,
    view_of,
)

_BLANKS: dict[str, Any] = {kind.__name__: kind for kind in (*QUEUES, io.BytesIO, io.StringIO)}


class Decoder:
    """`find` gives what this process has at a path. Call `finish` once all parts have been set."""

    def __init__(self, saved: Saved, find: Callable[[Path], Any]) -> None:
        self._saved, self._find, self._label = saved, find, ""
        self._built: dict[tuple[str, int], Any] = {}
        self._memories: dict[tuple[str, bool], Any] = {}
        self._moves: list[Callable[[], None]] = []

    def decode(self, node: Node, label: str) -> Any:
        self._label = label
        return self._value(node)

    def finish(self) -> None:
        """Moves the new iterators, whose sources had yet to be filled, and fills the new cells."""
        for move in self._moves:
            move()

    def _value(self, node: Node) -> Any:
        if type(node) is not list:
            return node
        match node:
            case ["new", number, *rest]:
                key = self._label, number
                self._built[key] = self._new(rest, key)
                return self._built[key]
            case ["items", items]:
                return list(map(self._value, items))
            case ["items", items, layout]:
                members = Members(map(self._value, items))
                members.layout = layout
                return members
            case ["tuple" | "frozenset" as tag, *rest]:
                return _frozen(
                    tuple if tag == "tuple" else frozenset, self._value(["items", *rest])
                )
            case ["slice", numbers]:
                return slice(*self._value(numbers))
            case ["elements", dtype, shape, pieces]:
                return np.ndarray(shape, raw_dtype(dtype), b"".join(pieces))
            case ["objects", shape, items]:
                return np.fromiter(map(self._value, items), object, len(items)).reshape(shape)
            case ["same", label, number]:
                return self._built[label, number]
            case ["first", path]:
                return self._find(tuple(path))
            case ["address", inner]:
                return id(self._value(inner))
            case ["state", name]:
                return self._saved.by_name[name]
            case ["memory", name]:
                return self._saved.arrays[name]
            case ["named", module, name]:
                return loaded(module, name)
            case ["member", kind, name]:
                return vars(self._value(kind))["_member_map_"][name]
        return plain_value(node)

    def _new(self, node: Node, key: tuple[str, int]) -> Any:
        match node:
            case ["object", kind, option, items, attributes, *layout]:
                self._built[key] = value = _allocate(self._value(kind), self._value(option))
                if items is not None:
                    Items(value).fill(self._value(["items", items, *layout]))
                if attributes is None:
                    object.__setattr__(value, "__dict__", value)
                return self._with(value, attributes or {})
            case ["made", name, arguments]:
                return MAKERS[name](*self._value(arguments))
            case ["shared", path, *rest]:
                return self._original_of(self._new(rest, key), tuple(path))
            case ["record", kind, *rest]:
                return _frozen(self._value(kind), self._value(["items", *rest]))
            case ["array", content, ["within", _, *place]]:
                return self._within(self._value(content), place, np.zeros)
            case ["tensor", content, ["within", _, *place], flags, grad, attributes]:
                view = self._within(
                    self._value(content), place, arrays.empty if flags[0] else _storage
                )
                return self._tensor(tensor_on_storage(view), flags, grad, attributes)
            case ["array", content, axes]:
                return _in_order(self._value(content), axes, lambda each: each.copy())
            case ["tensor", content, axes, flags, grad, attributes]:
                value = _in_order(self._value(content), axes, partial(tensor_copy, device=flags[0]))
                return self._tensor(value, flags, grad, attributes)
            case ["tensor_view", ["view", *_] as view, *rest]:
                return self._tensor(self._new(view, key), *rest)
            case ["object_view", base, shape, first, steps]:
                return _view_of_objects(self._value(base), shape, first, steps)
            case ["view", base, is_tensor, dtype, shape, offset, strides]:
                view = _view(self._value(base), raw_dtype(dtype), shape, offset, strides)
                return tensor_on_storage(view) if is_tensor else view
            case ["copy_or_view", copy, view]:
                return self._view_if_equal(self._new(copy, key), view, key)
            case ["jax", content, detail]:
                return jax.array_from(self._value(content), detail)
            case ["mapped", place]:
                name, dtype, _, *rest = self._value(place)
                return np.memmap(name, dtype, "r", *rest)
            case ["buffer", code, content]:
                raw = self._value(content).tobytes()
                return ArrayType(code, raw) if code else bytearray(raw)
            case ["random", kind, state]:
                return generators.with_state(kind, self._value(state), None)
            case ["token", fields]:
                return loaded("tokenizers", "AddedToken")(**self._value(fields))
            case ["cell", name]:
                return CellType() if name is None else functions.running_cells()[name]
            case ["function", module, digest, cells, *rest]:
                self._built[key] = functions.function_from(module, digest, map(self._value, cells))
                return self._function(self._built[key], *rest)
            case ["method", parts]:
                return MethodType(*self._value(parts))
            case ["partial", parts]:
                function, arguments, keywords = self._value(parts)
                return partial(function, *arguments, **keywords)
            case ["iter" | "reversed" as tag, source, index]:
                if type(source := self._value(source)) not in iterators.sequences():
                    raise CannotSave
                iterator: Any = iter(source) if tag == "iter" else reversed(source)
                self._moves += [] if index is None else [partial(iterator.__setstate__, index)]
                return iterator
            case ["blank", name, option, parts]:
                return self._filled(_blank(name, self._value(option), list(parts)), parts)
        raise CannotSave

    def _within(self, elements: Any, place: list[Any], make: Callable[..., Any]) -> Any:
        """A copy, in a memory that others share. See `views.Memory`."""
        (name, size, offset, strides), of_objects = place, elements.dtype == object
        unit = np.dtype(object if of_objects else np.uint8)
        if (key := (name, of_objects)) not in self._memories:
            self._memories[key] = (np.zeros if of_objects else make)((size // unit.itemsize,), unit)
        if of_objects:
            first, *steps = (each // unit.itemsize for each in (offset, *strides))
            view = _view_of_objects(self._memories[key], elements.shape, first, steps)
        else:
            view = view_in(self._memories[key], elements.shape, elements.dtype, offset, strides)
        arrays.copy(view, elements)
        return view

    def _tensor(self, elements: Any, flags: list[bool], grad: Node, attributes: Any) -> Any:
        value, (_, is_parameter, is_trained) = elements.detach(), flags
        value = imported_torch().nn.Parameter(value, False) if is_parameter else value
        value.requires_grad_(is_trained).grad = self._value(grad)
        return self._with(value, attributes)

    def _view_if_equal(self, copy: Any, node: Node, key: tuple[str, int]) -> Any:
        """This process may have another array there, as after an edit."""
        sampler = Sampler(self._saved)

        def digest(value: Any) -> int:
            array = sampler.readable(value)
            in_order = array.copy() if array.dtype == object else copy_of(array, device=False)
            return sampler.digest(Elements(in_order))

        with suppress(Exception):  # Or no array at all.
            if digest(view := self._new(node, key)) == digest(copy):
                return view
        return copy

    def _original_of(self, copy: Any, path: Path) -> Any:
        """This process may have other items there, as another rank's share of a data set has."""
        digest = Sampler(self._saved).digest
        with suppress(Gone):
            if digest(found := self._find(path)) == digest(copy):
                return found
        return copy

    def _function(self, value: Any, held: Any, fields: Node, attributes: Any) -> Any:
        cells = dict(zip(value.__code__.co_freevars, value.__closure__ or (), strict=True))
        for name, item in zip(held, map(self._value, held.values()), strict=True):
            if name in cells:
                self._moves.append(partial(setattr, cells[name], "cell_contents", item))
            else:
                self._moves.append(partial(value.__globals__.__setitem__, name, item))
        for name, item in zip(FUNCTION_FIELDS, self._value(fields), strict=True):
            setattr(value, name, item)
        return self._with(value, attributes)

    def _with(self, value: Any, attributes: dict[str, Node]) -> Any:
        for name, node in attributes.items():
            set_attribute(value, name, self._value(node))
        return value

    def _filled(self, value: Any, parts: dict[str, Node]) -> Any:
        kind = kind_of(value)
        assert kind is not None
        for key, node in parts.items():
            put = partial(kind.put, value, key, self._value(node))
            self._moves.append(put) if key == PLACE else put()
        return value


def _frozen(kind: type, items: list[Any]) -> Any:
    base: Any = tuple if issubclass(kind, tuple) else frozenset
    Items(value := base.__new__(kind, items)).arrange(items)
    return value


def _allocate(kind: type, option: Any) -> Any:
    if (base := native_base(kind)) not in NATIVE_BASES:
        raise CannotSave
    value = base.__new__(kind)
    if base is defaultdict:
        defaultdict.__init__(value, option)
    elif base is deque:
        deque.__init__(value, (), option)
    return value


def _blank(name: str, option: Any, keys: list[str]) -> Any:
    if name == "file":
        path, mode, *rest = option
        return open(path, {"r": "r", "rb": "rb"}[mode], *rest[:4])
    if name in _BLANKS:
        return _BLANKS[name](*[option] * (option is not None))
    return iterators.blank_wrapper(name, keys)


def _in_order(source: Any, axes: list[int], copy: Callable[[Any], Any]) -> Any:
    """A copy whose axes lie in memory in this order, since that can change a kernel's bits."""
    if axes == sorted(axes):
        return copy(source)
    made, back = copy(source.transpose(axes)), np.argsort(axes).tolist()
    return made.transpose(back) if isinstance(made, np.ndarray) else made.permute(back)


def _view(base: Any, dtype: Any, shape: list[int], offset: int, strides: list[int]) -> Any:
    whole = base if isinstance(base, np.ndarray) else view_of(base)
    low, high = byte_bounds(whole)
    if whole.dtype.hasobject:
        raise CannotSave
    # Where it can, it keeps the base as its own, so that the next checkpoint knows it for a view.
    is_one_piece = whole.flags.forc
    memory = whole.ravel("K").view(np.uint8) if is_one_piece else memory_at(low, high - low, whole)
    return view_in(memory, shape, dtype, offset, strides)


def _storage(shape: tuple[int, ...], dtype: Any) -> Any:
    return view_of(new_tensor(shape, dtype).zero_())


def _view_of_objects(base: Any, shape: list[int], first: int, steps: list[int]) -> Any:
    """It counts in items, so no file can make it begin within one."""
    if not (isinstance(base, np.ndarray) and base.dtype == object and base.flags.forc):
        raise CannotSave
    view_in(np.empty(base.size, np.uint8), shape, np.dtype(np.uint8), first, steps)  # The bounds.
    items = np.ndarray.view(base, np.ndarray).ravel("K")[first:]
    return as_strided(items, shape, [each * base.itemsize for each in steps])

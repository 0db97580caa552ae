"""The parts of containers, arrays and random generators. All are filled in place."""

import random
from array import ArrayType
from collections import defaultdict, deque
from typing import Any

import numpy as np

from samestep.device import arrays
from samestep.state import generators
from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts.base import (
    CONTENT,
    FIXED,
    KEYS,
    MOST_ITEMS,
    Elements,
    Items,
    Kind,
    Parts,
)
from samestep.state.outside.parts.objects import set_attribute
from samestep.state.outside.saved import Saved
from samestep.state.tensors import imported_torch, view_of


class Container(Kind):
    """A small dict with texts for keys has a part for each, so a resume keeps its new settings."""

    def __init__(self, *, by_key: bool) -> None:
        self._by_key = by_key

    def read(self, value: Any, saved: Saved) -> Parts:
        items, attributes = Items(value), attributes_of(value)
        found = {} if attributes is value else dict(attributes)
        if self._by_key and is_a(value, dict) and items.size <= MOST_ITEMS:
            both = items.all()
            keys, values = both[: len(both) // 2], both[len(both) // 2 :]
            if all(type(key) is str and key.isascii() for key in keys):
                found |= {f"[{key}": item for key, item in zip(keys, values, strict=True)}
                return Parts(found | {KEYS: tuple(keys)})
        return Parts(found | {CONTENT: items})

    def put(self, value: Any, key: str, item: Any) -> None:
        items = Items(value)
        if key == CONTENT:
            items.fill(item)
        elif key == KEYS:
            keys = [each for each in item if dict.__contains__(value, each)]
            items.fill([*keys, *(dict.__getitem__(value, each) for each in keys)])
        elif key.startswith("["):
            items.base.__setitem__(value, key[1:], item)
        else:
            set_attribute(value, key, item)

    def form(self, value: Any) -> Any:
        if is_a(value, defaultdict):
            return id(value.default_factory)
        return value.maxlen if is_a(value, deque) else None


class Buffer(Kind):
    """A `bytearray` or an `array.array`."""

    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({CONTENT: Elements(np.frombuffer(value, np.uint8))})

    def put(self, value: Any, key: str, item: Any) -> None:
        raw = item.tobytes()
        value[:] = ArrayType(value.typecode, raw) if is_a(value, ArrayType) else raw

    def form(self, value: Any) -> Any:
        return value.typecode if is_a(value, ArrayType) else None


class Array(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        """A view that cannot be written to changes only with its base."""
        array = np.ndarray.view(value, np.ndarray)
        if not array.flags.writeable:
            return Parts({"(base)": value.base} if is_a(value.base, np.ndarray) else {})
        mask = attributes_of(value).get("_mask")
        return Parts({CONTENT: Elements(array)} | ({} if mask is None else {FIXED: mask}))

    def put(self, value: Any, key: str, item: Any) -> None:
        _fill(np.ndarray.view(value, np.ndarray), item)

    def form(self, value: Any) -> Any:
        array = np.ndarray.view(value, np.ndarray)
        return array.dtype, array.shape, array.strides, array.ctypes.data, array.flags.writeable


class Tensor(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        is_trained = value.requires_grad and value.is_leaf
        return Parts({CONTENT: Elements(value), "(grad)": value.grad if is_trained else None})

    def put(self, value: Any, key: str, item: Any) -> None:
        if key == CONTENT:
            _fill(view_of(value), item)
        else:
            value.grad = item

    def form(self, value: Any) -> Any:
        is_dense = value.layout is imported_torch().strided and not value.is_nested
        layout = is_dense and (value.shape, value.stride(), value.storage_offset())
        return value._cdata, value.dtype, value.device, layout


class Random(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        torch = imported_torch()
        seeded = vars(random)["_inst"], np.random.mtrand._rand, torch and torch.default_generator
        if any(value is each for each in seeded):
            return Parts()
        return Parts({CONTENT: Drawn(generators.get_state(value))})

    def put(self, value: Any, key: str, item: Any) -> None:
        if (kind := generators.kind_of(value)) is None:
            raise CannotSave
        generators.with_state(kind, item, value)

    def form(self, value: Any) -> Any:
        return generators.kind_of(value)


class Drawn:
    """The state of a random generator. It is made anew at each reading, and has no identity."""

    def __init__(self, state: Any) -> None:
        self.state = state


def is_container(kind: Kind | None) -> bool:
    return type(kind) in (Container, Buffer, Array, Tensor, Random)


def _fill(target: Any, source: Any) -> None:
    """A table with a row for each step is longer in a job that has been given more steps."""
    if target.ndim and source.ndim:
        target = target[: len(source)]
    if (target.shape, target.dtype) != (source.shape, source.dtype):
        raise CannotSave
    arrays.copy(target, source)

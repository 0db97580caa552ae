"""Digests of numbers, texts and lists of them, for data that is digested at every step."""

import ctypes
from collections import deque
from typing import Any

import numpy as np
from msgspec.msgpack import Encoder, Ext
from numpy.typing import NDArray
from xxhash import xxh3_64, xxh3_64_intdigest

_PLAIN = frozenset({type(None), bool, int, float, str, bytes})
_SCALARS = _PLAIN | {np.bool_, np.int32, np.int64, np.float32, np.float64}
_FEW = 256  # So few items take less time to encode again than to compare.
_WORD = ctypes.sizeof(ctypes.c_void_p)
_encode = Encoder(enc_hook=lambda x: Ext(0, x.dtype.str.encode() + x.tobytes())).encode
_memcmp = ctypes.PyDLL(None).memcmp
_memcmp.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t


def digest_of_scalar(value: Any) -> int:
    """Zero for anything else."""
    data = _encoded([value])
    return xxh3_64_intdigest(data) if data else 0


class GrowingList:
    """Digests a list again and again, and encodes only what has been appended since.

    It keeps the items, which cannot change. So an item at the same address has the same value.
    """

    def __init__(self) -> None:
        self._items: list[Any] = []
        self._hash = xxh3_64(seed=1)

    def digest(self, container: list[Any] | deque[Any]) -> int:
        """It depends on the items alone. Zero unless all are scalars, or tuples of them."""
        items = [*container]  # No other thread can move this one.
        if len(self._items) < _FEW or not _begins_with(items, self._items):
            self._items = []
            self._hash.reset()
        if (more := _encoded(items[len(self._items) :])) is None:
            return 0
        self._items = items
        self._hash.update(more)
        return self._hash.intdigest()


def _encoded(items: list[Any]) -> bytes | None:
    """The items one after another, without their count."""
    if not _SCALARS.issuperset(map(type, items)):
        inner = (x for item in items for x in (item if type(item) is tuple else [item]))
        if not _SCALARS.issuperset(map(type, inner)):
            return None
    try:
        return _encode(items)[1 if len(items) < 1 << 4 else 3 if len(items) < 1 << 16 else 5 :]
    except (OverflowError, UnicodeError):
        return None


def _begins_with(items: list[Any], start: list[Any]) -> bool:
    """By the items' addresses. `==` would take 1 for 1.0, and `is` in a loop is 50 times slower."""
    if len(items) < len(start):
        return False
    return not _memcmp(_items_of(items), _items_of(start), len(start) * _WORD)


def addresses_of(items: list[Any]) -> NDArray[np.uintp]:
    """The list must be the caller's own, so that no other thread moves it."""
    return np.frombuffer(ctypes.string_at(_items_of(items), len(items) * _WORD), np.uintp)


def _items_of(items: list[Any]) -> ctypes.c_void_p:
    """A list has its header, its length, and then the address of its items."""
    return ctypes.c_void_p.from_address(id(items) + object.__basicsize__ + _WORD)

"""Where the members of a set lie in CPython's table.

That decides the set's order and its next `pop`, now and after any later change. It depends on the
set's history, so no call can rebuild it. See journal/bugs/carried-set-changes-order.md.
"""

import ctypes
from operator import attrgetter
from typing import Any

import numpy as np
import xxhash

from samestep.state.outside.interpreter import IS_KNOWN, CannotSave, field

Layout = list[Any]  # Where `pop` looks first, and a byte for each slot.

_FILL, _USED, _MASK, _TABLE, _HASH, _FINGER, _SMALL_TABLE = range(7)  # Fields of a `PySetObject`.
_SMALL_SLOTS, _SLOT_BYTES = 8, 16  # A slot has a member's address, and its hash.
_EMPTY, _MEMBER, _VACATED = range(3)
_allocate = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_size_t)(("PyMem_Malloc", ctypes.pythonapi))
_free = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyMem_Free", ctypes.pythonapi))


def mark_of_table(members: Any) -> int:
    """It changes with the layout, and is quicker to take."""
    if not IS_KNOWN:
        return 0
    hashes = memoryview(_table(members)).cast("q")[1::2].tobytes()
    return xxhash.xxh3_64_intdigest(hashes, field(members, _FINGER).number) >> 1


def layout_of(members: Any) -> Layout:
    finger = field(members, _FINGER).number
    addresses, hashes = _slots(members).T
    kinds = np.where(addresses == 0, _EMPTY, np.where(hashes == -1, _VACATED, _MEMBER))
    return [finger, kinds.astype(np.uint8).tobytes()]


def lay_out(members: Any, ordered: list[Any], layout: Layout) -> None:
    """Moves the members, which are those of `ordered`, to the slots that they had.

    Nothing moves if a member has another hash than it had, as one that is hashed by its address
    does. Two unbroken runs would then differ in the order too.
    """
    finger, kinds = layout[0], np.frombuffer(layout[1], np.uint8)
    size, is_member = len(kinds), kinds == _MEMBER
    if size < _SMALL_SLOTS or size & (size - 1) or kinds.all() or finger < 0:
        raise CannotSave
    hashes = {address: each for address, each in _slots(members).tolist() if address and each != -1}
    addresses = list(map(id, ordered))
    if not (is_member.sum() == len(addresses) == len(hashes) and hashes.keys() == {*addresses}):
        return  # Another thread has changed it, or members that were apart are now equal.
    slots = np.zeros((size, 2), np.int64)
    slots[is_member, 0], slots[is_member, 1] = addresses, [hashes[each] for each in addresses]
    slots[kinds > _MEMBER] = _vacated_slot()
    before = _slots(members)
    _replace_table(members, slots, finger)
    base: Any = set if issubclass(type(members), set) else frozenset
    if not all(base.__contains__(members, each) for each in ordered):
        _replace_table(members, before, 0)


def _address(members: Any, index: int) -> int:
    return id(members) + object.__basicsize__ + index * ctypes.sizeof(ctypes.c_ssize_t)


def _table(members: Any) -> bytes:
    """It is read in one call that runs no Python code, so no other thread can resize it."""
    mask = map(attrgetter("value"), [ctypes.c_ssize_t.from_address(_address(members, _MASK))])
    table: Any = ctypes.POINTER(ctypes.c_char).from_address(_address(members, _TABLE))
    size = map(_SLOT_BYTES.__mul__, map((1).__add__, mask))
    found: bytes = next(map(table.__getitem__, map(slice, size)))
    return found


def _slots(members: Any) -> Any:
    return np.frombuffer(_table(members), np.int64).reshape(-1, 2)


def _vacated_slot() -> Any:
    probe = {0}
    probe.remove(0)
    return _slots(probe)[0]


def _replace_table(members: Any, slots: Any, finger: int) -> None:
    """The new table has the same members, so no count of references changes."""
    fields = (ctypes.c_ssize_t * (_SMALL_TABLE + 2 * _SMALL_SLOTS)).from_address(
        _address(members, 0)
    )
    new, table = list(fields), (small := _address(members, _SMALL_TABLE))
    old = new[_TABLE]
    if len(slots) == _SMALL_SLOTS:
        new[_SMALL_TABLE:] = slots.ravel().tolist()
    elif table := _allocate(slots.nbytes):
        ctypes.memmove(table, slots.ctypes.data, slots.nbytes)
    else:
        raise MemoryError
    new[_FILL], new[_MASK] = int(np.count_nonzero(slots[:, 0])), len(slots) - 1
    new[_TABLE], new[_FINGER] = table, finger
    fields[:] = new
    if old != small:
        _free(old)

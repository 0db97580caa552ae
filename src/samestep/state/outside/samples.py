"""Two ways to tell that a large value has changed: a sample of bounded cost, and a whole digest."""

from bisect import bisect_right
from collections.abc import Callable, Iterator
from functools import cached_property
from importlib import import_module
from itertools import chain, compress, filterfalse, islice, repeat
from mmap import mmap
from operator import is_
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import xxhash
from numpy.lib.array_utils import byte_bounds

from samestep.core.errors import UsageError
from samestep.device.arrays import on_device
from samestep.state.digest import array_digest
from samestep.state.jax import values as jax
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts import containers, foreign, kind_of, native, objects
from samestep.state.outside.parts.base import BASES, Elements, Items
from samestep.state.outside.parts.tables import Cells, is_table
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.saved import Saved
from samestep.state.outside.set_tables import mark_of_table
from samestep.state.tensors import view_of

_MOST_VALUES = 256
_RUNS, _RUN_LENGTH = 16, 1024  # The elements of a large array that are sampled.
_BATCH = 10_000  # The items that are digested at once, which bounds the memory that it takes.
_BATCH_BYTES = 1 << 24
_NO_FILE = b"[", b"/memfd:", b"/dev/zero"
_SCALARS = type(None), bool, int, float, str, bytes
_address = object.__hash__  # `id` would call the audit hooks, which are Python code.
_CODE = objects.Class, objects.Function, objects.Module, objects.Globals
# Stored samples lack what lies in these.
_CLOSED = foreign.ThreadLocal, foreign.ContextVariable


def _packed(scalars: list[Any]) -> bytes:
    try:
        return msgspec.msgpack.encode(scalars)
    except (OverflowError, UnicodeError):
        return msgspec.msgpack.encode(list(map(plain_node, scalars)))


def _unseen(values: list[Any], seen: dict[int, Any]) -> list[Any]:
    """They are then seen."""
    fresh = dict(zip(map(_address, values), values, strict=True))
    values = list(map(fresh.get, filterfalse(seen.__contains__, fresh)))
    seen |= fresh
    return values


class Sampler:
    """It serves one search, during which the program does not run."""

    def __init__(self, saved: Saved) -> None:
        self.saved = saved

    def readable(self, value: Any) -> Any:
        """An array or a tensor as an array. None if it lies in a file, or has no plain memory.

        Reading a mapping may wait for a disk, or crash if the program has closed it.
        """
        if is_a(value, np.ndarray):
            owner = array = np.ndarray.view(value, np.ndarray)
            while is_a(owner, np.ndarray):
                owner = np.ndarray.base.__get__(owner)
            may_be_mapped = is_a(owner, (mmap, memoryview))
        else:
            try:
                array = view_of(value)
            except (UsageError, RuntimeError):
                return None
            may_be_mapped = value.is_cpu and not value.untyped_storage().resizable()
        if may_be_mapped and array.size:
            low, high = byte_bounds(array)
            at = bisect_right(self._memory, low)
            return array if at % 2 and high <= self._memory[at] else None
        return array

    @cached_property
    def _memory(self) -> list[int]:
        """Where readable memory with no file behind it begins and ends, in turns."""
        ends: list[int] = []
        for line in Path("/proc/self/maps").read_bytes().splitlines():
            span, rights, _, _, _, *name = line.split()
            if rights[:1] == b"r" and (not name or name[0].startswith(_NO_FILE)):
                low, high = (int(each, 16) for each in span.split(b"-"))
                ends[-1:] = [high] if ends[-1:] == [low] else [*ends[-1:], low, high]
        return ends

    def sample(self, value: Any) -> int:
        return xxhash.xxh3_64_intdigest(ascii(list(self._pieces(value))).encode())

    def _pieces(self, value: Any) -> Iterator[tuple[bool, Any]]:
        """Checkpoints hold samples of the preamble, so the form of these pairs must stay."""
        todo = [value]
        for each in islice(todo, _MOST_VALUES):
            if type(each) in (str, bytes):
                yield True, (len(each), each[:_RUN_LENGTH], each[-_RUN_LENGTH:])
            elif (node := plain_node(each)) is not NOT_PLAIN:
                yield each is not None, node
            elif type(each) is Elements:
                yield True, self._of_array(each.array, whole=False)
            elif type(each) is Cells:
                yield True, each.table.shape
            elif is_table(type(each)) or isinstance(kind_of(each), native.Native):
                yield False, None
            elif type(each) is containers.Drawn:
                yield True, self.sample(each.state)
            elif type(each) is Items or is_a(each, BASES):
                items = each if type(each) is Items else Items(each)
                todo += items.ends()
                yield False, items.shape()
            elif (inner := self._inside(each)) is not None:
                todo += inner.values()
                yield type(kind_of(each)) is objects.Instance, None
            else:
                yield is_a(each, int | float | str | bytes) or jax.is_array(each), None

    def _inside(self, value: Any) -> dict[str, Any] | None:
        kind = kind_of(value)
        if kind is None or type(kind) in _CODE + _CLOSED or self.saved.holds(value):
            return None
        if type(kind) is objects.Instance and not hasattr(type(value), "state_dict"):
            return attributes_of(value)
        return kind.read(value, self.saved).values

    def digest(
        self,
        value: Any,
        known: Callable[[Any], Any] = lambda _: None,
        met: dict[int, Any] | None = None,
    ) -> int:
        """Of all that it holds. An object is left at what `known` gives for it, if anything.

        `met` gets each object, by its address.
        """
        if type(value) is Elements:
            return self._of_array(value.array, whole=True)
        total, todo = xxhash.xxh3_64(), [iter([value])]
        seen = {} if met is None else met  # It holds the values, so that no address is reused.
        seen.clear()
        opened: dict[int, Any] = {}  # The libraries' objects among them.
        held = import_module("samestep.state.outside.parts.held")  # It imports this module.

        def inside(each: Any) -> Any:
            if type(each) is Elements:
                return self._of_array(each.array, whole=True)
            if type(each) is Cells:
                return each.for_digest()
            if type(each) in (Items, containers.Drawn):
                return (each.shape(), each.all()) if type(each) is Items else each.state
            if is_a(each, tuple | frozenset):
                return Items(each).all()
            if (node := plain_node(each)) is not NOT_PLAIN:
                return ascii(node)
            if _address(each) in seen:
                return None
            seen[_address(each)] = each
            return known(each) or self._inside(each) or _address(each)

        # Values of one type are taken together, so a corpus in lists is read at the speed of C.
        while todo:
            if not (batch := list(islice(todo[-1], _BATCH))):
                todo.pop()
                continue
            kinds = list(map(type, batch))
            distinct = dict.fromkeys(kinds)
            total.update(_packed(list(map(_address, kinds if len(distinct) > 1 else distinct))))
            for kind in distinct:
                group = list(compress(batch, map(is_, kinds, repeat(kind))))
                if kind in _SCALARS:
                    total.update(_packed(group))
                elif kind in (tuple, list, dict, set):
                    total.update(_packed(list(map(len, group))))
                    if kind is set:
                        total.update(_packed(list(map(mark_of_table, group))))
                    if kind is not tuple:
                        group = _unseen(group, seen)
                    todo.append(chain(*group, *(map(dict.values, group) if kind is dict else ())))
                elif type(kind_of(group[0])) is native.Element:
                    todo.append(native.inside_elements(_unseen(group, seen)))
                else:
                    todo.append(map(inside, group))
                    if held.begins_as_data(group[0]):
                        todo.append(held.data_in(filterfalse(known, _unseen(group, opened))))
        return total.intdigest()

    def _of_array(self, value: Any, *, whole: bool) -> int:
        array = self.readable(value)
        if array is None or (on_device(array) and not whole):
            return 0 if is_a(value, np.ndarray) or value.is_inference() else int(value._version)
        if on_device(array):
            return array_digest(array)
        array = array.T if array.flags.f_contiguous else array
        if array.dtype.hasobject:
            items = Items(array.ravel().tolist() if whole else array.flat[:_MOST_VALUES].tolist())
            return self.digest(items) if whole else self.sample(items)
        total = xxhash.xxh3_64(seed=array.size)
        flat = array.reshape(-1) if array.flags.c_contiguous else array.flat
        if whole or array.size <= _RUNS * _RUN_LENGTH:
            length = _BATCH_BYTES // max(array.itemsize, 1) + 1
            starts = list(range(0, array.size, length))
        else:
            length = _RUN_LENGTH
            starts = [(array.size - length) * run // (_RUNS - 1) for run in range(_RUNS)]
        for start in starts:
            total.update(flat[start : start + length].view(np.uint8))
        return total.intdigest()

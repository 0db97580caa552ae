"""Measures and expands Arrow arrays of any type.

Dictionaries, runs and views let many rows share one value, so the size of an array's buffers says
little about the size of its rows. It also differs between versions of pyarrow, whereas the sizes
here follow from the values alone. Every array must have passed `validate(full=True)`.
"""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from samestep.data.formats.values import LISTS, is_transparent

Numbers = NDArray[np.int64]

OFFSET_BYTES = 4
"""The bytes that a string or a list is counted as, on top of its content."""
_VIEWS = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}


def row_bytes(array: pa.Array) -> Numbers:
    """The size of each row when nothing is shared. It is found without expanding the rows."""
    kind, rows = array.type, len(array)
    if not rows or _width(kind):
        return np.full(rows, _width(kind), np.int64)
    if isinstance(kind, pa.BaseExtensionType):
        return row_bytes(array.storage)
    if pa.types.is_dictionary(kind):
        sizes = np.append(row_bytes(array.dictionary), OFFSET_BYTES)  # The last is for nulls.
        return sizes[_numbers(array.indices.cast(pa.int64()).fill_null(-1))]
    if pa.types.is_run_end_encoded(kind):
        values, runs = _runs(array)
        return row_bytes(values)[runs]
    if pa.types.is_struct(kind) or pa.types.is_union(kind):
        return _member_bytes(array)
    if not isinstance(kind, LISTS):
        return OFFSET_BYTES + _string_lengths(array)
    items, starts, lengths = _items(array)
    if width := _width(items.type):
        return OFFSET_BYTES + lengths * width
    before = np.append(0, row_bytes(items).cumsum())
    content: Numbers = before[starts + lengths] - before[starts]
    return OFFSET_BYTES + content


def expanded(array: pa.Array) -> pa.Array:
    """The same records, in a type whose slices are written without the values of other rows."""
    kind = array.type
    if is_transparent(kind):
        return expanded(array.storage)
    if pa.types.is_dictionary(kind):
        return expanded(array.dictionary).take(array.indices)
    if pa.types.is_run_end_encoded(kind):
        values, runs = _runs(array)
        return expanded(values).take(runs)
    if pa.types.is_struct(kind) and kind.num_fields:
        members = [expanded(member) for member in array.flatten()]
        names = [field.name for field in kind]
        return pa.StructArray.from_arrays(members, names, mask=array.is_null())
    if isinstance(kind, LISTS):
        return _expanded_lists(array)
    return array.cast(_VIEWS[kind]) if kind in _VIEWS else array


def _expanded_lists(array: pa.Array) -> pa.Array:
    items, starts, lengths = _items(array)
    items, offsets = expanded(items), np.append(0, lengths.cumsum())
    if (starts != offsets[:-1])[lengths > 0].any():
        items = items.take(np.repeat(starts - offsets[:-1], lengths) + np.arange(offsets[-1]))
    if pa.types.is_map(array.type):
        return pa.MapArray.from_arrays(offsets, *items.flatten(), mask=array.is_null())
    return pa.LargeListArray.from_arrays(offsets, items, mask=array.is_null())


def _width(kind: pa.DataType) -> int:
    """The size of every value of a type, or 0 if that varies."""
    if pa.types.is_decimal(kind):
        # This is fixed, since versions of pyarrow read a Parquet decimal into different widths.
        return 16
    if pa.types.is_primitive(kind) or pa.types.is_fixed_size_binary(kind):
        return max(int(kind.bit_width) // 8, 1)
    return 1 if pa.types.is_null(kind) else 0


def _string_lengths(array: pa.Array) -> Numbers:
    if array.type in _VIEWS:  # A view is four numbers, and the first is the length.
        lengths = _buffer(array, 1, "i4", 4 * len(array), 4)[::4]
    else:
        large = array.type in _VIEWS.values()
        lengths = np.diff(_buffer(array, 1, "i8" if large else "i4", len(array) + 1))
    return _valid_only(array, lengths)


def _items(array: pa.Array) -> tuple[pa.Array, Numbers, Numbers]:
    """The stretch of items that the lists use, and each list's start and length in it."""
    if pa.types.is_fixed_size_list(array.type):
        lengths = np.full(len(array), array.type.list_size, np.int64)
        starts = (array.offset + np.arange(len(array))) * lengths
    elif not len(array):
        starts = lengths = np.empty(0, np.int64)
    elif isinstance(array.type, (pa.ListViewType, pa.LargeListViewType)):
        starts, lengths = _numbers(array.offsets), _valid_only(array, _numbers(array.sizes))
    else:
        offsets = _numbers(array.offsets)
        starts, lengths = offsets[:-1], _valid_only(array, np.diff(offsets))
    used = lengths > 0
    first, stop = (starts[used].min(), (starts + lengths).max()) if used.any() else (0, 0)
    return array.values.slice(first, stop - first), np.where(used, starts - first, 0), lengths


def _runs(array: pa.Array) -> tuple[pa.Array, Numbers]:
    """The values of the runs that the rows lie in, and each row's place among them."""
    values = array.values.slice(first := array.find_physical_offset(), array.find_physical_length())
    ends = _numbers(array.run_ends.slice(first, len(values)))
    return values, ends.searchsorted(array.offset + np.arange(len(array)), side="right")


def _member_bytes(array: pa.Array) -> Numbers:
    kind, sizes = array.type, np.ones(len(array), np.int64)
    for number in range(kind.num_fields):
        member = row_bytes(array.field(number))
        if isinstance(kind, pa.DenseUnionType):
            chosen = _buffer(array, 1, "i1", len(array)) == kind.type_codes[number]
            sizes[chosen] += member[_buffer(array, 2, "i4", len(array))[chosen]]
        else:
            sizes += member
    return sizes


def _buffer(array: pa.Array, number: int, dtype: str, count: int, per_row: int = 1) -> Numbers:
    """`count` numbers of one of an array's buffers, from its first row on."""
    start = array.offset * per_row * np.dtype(dtype).itemsize
    return np.frombuffer(array.buffers()[number], dtype, count, start).astype(np.int64)


def _valid_only(array: pa.Array, lengths: Numbers) -> Numbers:
    return lengths * _numbers(array.is_valid()) if array.null_count else lengths


def _numbers(array: pa.Array) -> Numbers:
    return np.asarray(array.to_numpy(zero_copy_only=False), np.int64)

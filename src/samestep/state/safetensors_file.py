"""The safetensors layout, written straight into a buffer and read as views of one.

The library can do neither: it returns a new bytes object, which costs a second copy of the
state, and it writes metadata in no fixed order, so equal states would give different files.
"""

import json
from collections.abc import Callable, Collection, Mapping
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from samestep.core.blocks import cuts
from samestep.core.errors import DataError, UsageError
from samestep.core.listing import ALL, share_of
from samestep.state.bulk import copy_all

DTYPE_NAMES: dict[np.dtype[Any], str] = {
    np.dtype(np.bool_): "BOOL",
    np.dtype(ml_dtypes.bfloat16): "BF16",
    np.dtype(ml_dtypes.float8_e4m3fn): "F8_E4M3",
    np.dtype(ml_dtypes.float8_e4m3fnuz): "F8_E4M3FNUZ",
    np.dtype(ml_dtypes.float8_e5m2): "F8_E5M2",
    np.dtype(ml_dtypes.float8_e5m2fnuz): "F8_E5M2FNUZ",
    np.dtype(ml_dtypes.float8_e8m0fnu): "F8_E8M0",
    np.dtype(np.complex64): "C64",
    **{np.dtype(f"u{size}"): f"U{8 * size}" for size in (1, 2, 4, 8)},
    **{np.dtype(f"i{size}"): f"I{8 * size}" for size in (1, 2, 4, 8)},
    **{np.dtype(f"f{size}"): f"F{8 * size}" for size in (2, 4, 8)},
}
_DTYPES = {name: dtype for dtype, name in DTYPE_NAMES.items()}
METADATA = "__metadata__"
CARRIED = "samestep.carried"  # See `checkpoint_file`.
# These two keys of the metadata tell of the rank that wrote it. All else is the same on every rank.
MODES, LINKS = "samestep.modes", "samestep.links"
_LENGTH_BYTES = 8
_MAX_HEADER_BYTES = 100_000_000  # The safetensors library opens nothing larger.

Pairs = list[tuple[NDArray[Any], NDArray[Any]]]  # Each is a target and its source.


def write(
    arrays: Mapping[str, NDArray[Any]],
    metadata: Mapping[str, str],
    allocate: Callable[[int], NDArray[np.uint8]],
    copy: Callable[[Pairs], None] = copy_all,
    share: tuple[int, int] = ALL,
    carried: bytes = b"",
) -> NDArray[np.uint8]:
    """Writes the file into the buffer from one call of `allocate`, and sets all of its bytes.

    With `share`, only that share's blocks follow the header. `carried` bytes come last.
    """
    arrays, metadata = with_carried(arrays, metadata, carried)
    entries = entries_of(arrays, metadata)
    names = list(entries)[1:]
    prefix = head_of(entries)
    spans, own = share_of([arrays[name].nbytes for name in names], share)
    low, high = (spans[own[0]].start, spans[own[-1]].stop) if own else (0, 0)
    buffer = allocate(len(prefix) + high - low)
    buffer[: len(prefix)] = np.frombuffer(prefix, np.uint8)
    data, pairs = buffer[len(prefix) :], []
    for name in names:
        array, (start, end) = arrays[name], entries[name]["data_offsets"]
        if (first := max(start, low)) < (last := min(end, high)):
            target = data[first - low : last - low].view(array.dtype)
            pairs += run_of(array, (first - start) // array.itemsize, target)
    copy(pairs)
    return buffer


def with_carried(
    arrays: Mapping[str, NDArray[Any]], metadata: Mapping[str, str], carried: bytes
) -> tuple[Mapping[str, NDArray[Any]], Mapping[str, str]]:
    if not carried:
        return arrays, metadata
    name = carried_prefix(arrays) + "0"
    arrays = {**arrays, name: np.frombuffer(carried, np.uint8)}
    return arrays, {**metadata, CARRIED: json.dumps([name])}


def entries_of(arrays: Mapping[str, NDArray[Any]], metadata: Mapping[str, str]) -> dict[str, Any]:
    """The header: the metadata, and then the arrays in the file's order."""
    # The format allows no gaps, so only widest-first keeps every array aligned.
    names = sorted(arrays, key=lambda name: -arrays[name].itemsize)
    entries: dict[str, Any] = {METADATA: dict(metadata)}
    end = 0
    for name in names:
        array = arrays[name]
        start, end = end, end + array.nbytes
        entries[name] = {
            "dtype": DTYPE_NAMES[array.dtype],
            "shape": array.shape,
            "data_offsets": (start, end),
        }
    return entries


def run_of(source: NDArray[Any], first: int, target: NDArray[Any]) -> Pairs:
    """What copies elements from `first` on, in C order, to a flat target, whatever the strides."""
    if target.size == source.size:
        return [(target.reshape(source.shape), source)]
    if not target.size:
        return []
    width = source.size // len(source)
    row, column = divmod(first, width)
    if column or target.size < width:
        size = min(width - column, target.size)
        pairs = run_of(source[row], column, target[:size])
    else:
        size = target.size // width * width
        pairs = run_of(source[row : row + size // width], 0, target[:size])
    return pairs + run_of(source, first + size, target[size:])


def sizes_in(entries: Mapping[str, Any]) -> list[int]:
    """The bytes of each tensor of a header, in the file's order."""
    offsets = sorted(each["data_offsets"] for name, each in entries.items() if name != METADATA)
    return [end - start for start, end in offsets]


def block_sizes(file: NDArray[np.uint8]) -> tuple[int, ...]:
    entries, data = split(file)
    return tuple(map(len, cuts(len(file) - len(data), sizes_in(entries))))


def head_of(entries: Mapping[str, Any]) -> bytes:
    """All of a file that comes before its arrays."""
    header = json.dumps(entries, separators=(",", ":")).encode()
    header += b" " * (-(_LENGTH_BYTES + len(header)) % 64)
    if len(header) > _MAX_HEADER_BYTES:
        raise UsageError(
            f"the state's plain values and names take {len(header):,} bytes, and the limit is "
            f"{_MAX_HEADER_BYTES:,}; keep long lists of numbers in arrays"
        )
    return len(header).to_bytes(_LENGTH_BYTES, "little") + header


def read(buffer: Any) -> tuple[dict[str, NDArray[Any]], dict[str, str]]:
    """Return the arrays, as views of `buffer`, and the metadata. Carried bytes are left out."""
    try:
        entries, data = split(buffer)
        take_carried(entries)
        metadata = entries.pop(METADATA, {})
        return {name: _view(data, entry) for name, entry in entries.items()}, metadata
    except (ValueError, KeyError, TypeError, AttributeError) as error:
        raise DataError(f"the snapshot is not a whole safetensors file: {error}") from error


def split(buffer: Any) -> tuple[dict[str, Any], NDArray[np.uint8]]:
    """The header's entries, and the bytes to which their offsets refer."""
    raw = np.frombuffer(buffer, np.uint8)
    start = _LENGTH_BYTES + int.from_bytes(raw[:_LENGTH_BYTES].tobytes(), "little")
    return json.loads(raw[_LENGTH_BYTES:start].tobytes()), raw[start:]


def carried_prefix(names: Collection[str]) -> str:
    """How the names of the carried bytes begin. A state's keys may be any text."""
    prefix = f"{CARRIED}."
    while any(name.startswith(prefix) for name in names):
        prefix += "_"
    return prefix


def take_carried(entries: dict[str, Any]) -> list[Any]:
    """Removes the carried bytes from a header. Returns each rank's entry, or None."""
    names = json.loads(entries.get(METADATA, {}).pop(CARRIED, "[]"))
    taken = {name: entries.pop(name) for name in set(names) - {None}}
    return [taken.get(name) for name in names]


def _view(data: NDArray[np.uint8], entry: Mapping[str, Any]) -> NDArray[Any]:
    start, end = entry["data_offsets"]
    view: NDArray[Any] = data[start:end].view(_DTYPES[entry["dtype"]]).reshape(entry["shape"])
    return view

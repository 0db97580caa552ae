"""Digests of the arrays that a function can reach, which are equal only if the arrays are."""

import ctypes
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import xxhash
from numpy.lib.array_utils import byte_bounds

from samestep.core.errors import UsageError
from samestep.device.arrays import on_device
from samestep.state.jax import values as jax
from samestep.state.outside.kinds import is_a
from samestep.state.outside.parts.base import Elements
from samestep.state.outside.samples import Sampler
from samestep.state.tensors import is_tensor, view_of

_LARGEST_MAPPING = 256 << 20  # Reading more of a file could take longer than the evaluation.
_PIECE_BYTES = 4 << 20


def described(value: Any, sampler: Sampler) -> object:
    """Of an array with no objects, a tensor or a buffer. None if it cannot be read."""
    with suppress(UsageError, RuntimeError, ValueError, TypeError, OSError):
        if jax.is_array(value):
            value = jax.elements_of(value, "")[0]
        elif is_tensor(value) and value.is_sparse:
            parts = [described(each, sampler) for each in (value._indices(), value._values())]
            return (tuple(value.shape), parts) if all(parts) else None
        elif not is_tensor(value):
            value = np.asarray(value if is_a(value, np.ndarray) else memoryview(value))
        if (array := sampler.readable(value)) is None:
            array = view_of(value) if is_tensor(value) else value
            content: object = array.strides, _of_mapping(*byte_bounds(array))
        else:
            content = _of_overlapping(array) or sampler.digest(Elements(value))
        return str(array.dtype), array.shape, content
    return None


def _of_overlapping(array: Any) -> object:
    """A broadcast or a sliding window has far more elements than memory, so this reads that."""
    if not on_device(array):
        low, high = byte_bounds(array)
        if array.nbytes > high - low or array.flags.fnc:  # `Sampler` would transpose the latter.
            memory = (ctypes.c_char * (high - low)).from_address(low)
            return array.strides, xxhash.xxh3_64_intdigest(memoryview(memory))
    return None


def _of_mapping(low: int, high: int) -> object:
    """Raises `OSError` where a plain read would crash, as after the file has been cut short."""
    if high - low > _LARGEST_MAPPING:
        return _place_in_file(low, high)
    total = xxhash.xxh3_64()
    with open("/proc/self/mem", "rb", buffering=0) as memory:
        memory.seek(low)
        while piece := memory.read(min(high - memory.tell(), _PIECE_BYTES)):
            total.update(piece)
    return total.intdigest()


def _place_in_file(low: int, high: int) -> object:
    """Shared mappings of one file on one machine are the same memory. Raises `ValueError`."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, rights, offset, device, inode, *_ = line.split()
        start, end = (int(each, 16) for each in span.split(b"-"))
        if start <= low and high <= end and rights.endswith(b"s"):
            machine = Path("/proc/sys/kernel/random/boot_id").read_bytes()
            return machine, device, inode, int(offset, 16) + low - start
    raise ValueError("the process may have pages of its own there")

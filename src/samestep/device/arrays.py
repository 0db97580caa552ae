"""NumPy arrays whose elements may lie on a device.

A device's addresses differ from all of the host's. So such an array tells truly where its elements
lie, in what order, and which other arrays share them, and the code that follows layouts needs no
second version. But NumPy must never touch its elements, which would be a segmentation fault: they
are read and written only through this module and `scan`.
"""

import sys
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from samestep.core.errors import DataError
from samestep.device import cuda

Array = NDArray[Any]

# Copies are made in these types, which keep every bit and which both libraries have.
_BITS = {1: "uint8", 2: "int16", 4: "int32", 8: "int64"}


class _Memory:
    def __init__(self, address: int, size: int, owner: object) -> None:
        self.owner, data = owner, (address, False)
        self.__array_interface__ = {"version": 3, "data": data, "shape": (size,), "typestr": "|u1"}


def view_in(
    memory: NDArray[Any], shape: Sequence[int], dtype: Any, offset: int, strides: Sequence[int]
) -> NDArray[Any]:
    """For a layout that comes from a file. NumPy's own check of the bounds can overflow."""
    reach = [(size - 1) * stride for size, stride in zip(shape, strides, strict=True)]
    low, high = offset + sum(min(x, 0) for x in reach), offset + sum(max(x, 0) for x in reach)
    if all(shape) and not 0 <= low <= high <= memory.nbytes - dtype.itemsize:
        raise DataError("a saved view lies outside its array")
    return np.ndarray(shape, dtype, memory, offset, strides)


def memory_at(address: int, nbytes: int, owner: object) -> NDArray[np.uint8]:
    """A view of memory that belongs to `owner`, an array or a storage, which it keeps alive."""
    return np.asarray(_Memory(address, nbytes, owner))


def on_device(array: Array) -> bool:
    return cuda.is_present() and _device_storage(array) is not None


def as_tensor(array: Array) -> Any:
    """A tensor on an array's memory. It can be written to even if the array is read-only."""
    torch, size = sys.modules["torch"], array.itemsize
    dtype = getattr(torch, array.dtype.name)
    if (storage := _device_storage(array)) is not None:
        offset = (array.ctypes.data - storage.data_ptr()) // size
        empty = torch.empty(0, dtype=dtype, device=storage.device)
        return empty.set_(storage, offset, array.shape, [each // size for each in array.strides])
    low, high = byte_bounds(array)
    memory, offset = memory_at(low, high - low, array), array.ctypes.data - low
    bits = np.ndarray(array.shape, _BITS[size], memory, offset, array.strides)
    return torch.from_numpy(bits).view(dtype)


def as_bits(array: Array) -> Any:
    if array.itemsize == 16:  # torch needs these aligned, and a snapshot aligns only to 8 bytes.
        return as_tensor(array[..., np.newaxis].view(np.int64))
    return as_tensor(array.view(_BITS[array.itemsize]))


def empty(shape: tuple[int, ...], dtype: np.dtype[Any]) -> Array:
    """An uninitialised array on this worker's device."""
    nbytes = int(np.prod(shape)) * dtype.itemsize
    torch = sys.modules["torch"]
    storage = torch.empty(nbytes or 1, dtype=torch.uint8, device=cuda.PLACE).untyped_storage()
    return np.ndarray(shape, dtype, memory_at(storage.data_ptr(), storage.nbytes(), storage))


def copy(target: Array, source: Array) -> None:
    """Copies between two arrays of one shape and dtype, wherever they lie."""
    if not (on_device(target) or on_device(source)):
        np.copyto(target, source)
    elif target.size:
        # torch refuses to write to an axis along which one element is repeated.
        once = (*(slice(None if stride else 1) for stride in target.strides), ...)
        as_bits(target[once]).copy_(as_bits(source[once]))


def copy_of(array: Array, *, device: bool) -> Array:
    """A copy in C order, on the device or on the host."""
    target = (empty if device else np.empty)(array.shape, array.dtype)
    copy(target, array)
    return target


def _device_storage(array: Array) -> Any:
    owner: Any = array
    while isinstance(owner, np.ndarray):
        owner = owner.base
        if type(owner) is _Memory:
            owner = owner.owner
            if hasattr(owner, "is_cuda"):
                return owner if cuda.holds(owner) else None
    return None

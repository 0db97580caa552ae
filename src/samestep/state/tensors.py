"""Tensors as arrays and back, sharing memory. torch is used only if the program imported it."""

import math
import sys
import weakref
from collections import deque
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.reduce.spec import TensorKind
from samestep.device import arrays, cuda
from samestep.device.arrays import memory_at as memory_at
from samestep.state.safetensors_file import DTYPE_NAMES

# bfloat16 and the 8-bit floats. NumPy has them from ml_dtypes, and torch does not convert them.
_ADDED_DTYPES = {x.name: x for x in DTYPE_NAMES if x.type.__module__ == "ml_dtypes"}
ALIGNMENT = 64  # As in torch's own tensors. Alignment can change a BLAS kernel's bits.
_MIN_POOLED_BYTES = 1 << 20


# Large blocks that no tensor refers to any more. Reusing one saves a page fault per page.
_idle_blocks: deque[NDArray[np.uint8]] = deque()


def imported_torch() -> Any:
    """The torch module if the program has imported it, and otherwise None. It never imports it."""
    return sys.modules.get("torch")


def is_tensor(value: object) -> bool:
    torch = imported_torch()
    return torch is not None and isinstance(value, torch.Tensor)


def is_module(value: object) -> bool:
    torch = imported_torch()
    return torch is not None and isinstance(value, torch.nn.Module)


def is_optimizer(value: object) -> bool:
    """Whether it is a torch optimizer. A subclass that skips torch's constructor is not."""
    torch = imported_torch()
    if torch is None or not isinstance(value, torch.optim.Optimizer):
        return False
    return "_optimizer_load_state_dict_pre_hooks" in vars(value)


def parameters_of(optimizer: Any) -> list[Any]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def is_trainable(value: Any) -> bool:
    if not is_tensor(value):
        return False
    is_parameter = isinstance(value, imported_torch().nn.Parameter)
    return is_parameter or bool(value.requires_grad and value.is_leaf)


def is_sparse(value: Any) -> bool:
    return is_tensor(value) and value.layout is imported_torch().sparse_coo


def is_size(value: object) -> bool:
    torch = imported_torch()
    return torch is not None and type(value) is torch.Size


def is_torch_dtype(dtype: object) -> bool:
    torch = imported_torch()
    return torch is not None and isinstance(dtype, torch.dtype)


def tensor_kind(value: object) -> TensorKind:
    return is_tensor(value) and ("cuda" if cuda.holds(value) else True)


def is_masked(value: Any) -> bool:
    """Whether it is one of NumPy's masked arrays, and hides an element."""
    return (
        type(value) is not np.ndarray and isinstance(value, np.ndarray) and np.ma.is_masked(value)
    )


def as_array(value: Any) -> NDArray[Any]:
    """Like `view_of`, but NumPy can always read it: of a tensor on a device, it is a copy."""
    array = view_of(value)
    return arrays.copy_of(array, device=False) if arrays.on_device(array) else array


def view_of(value: Any) -> NDArray[Any]:
    """View an array, a tensor or a number as an array, which may not be contiguous.

    It may lie on a device, so read it only as `samestep.device.arrays` says.
    """
    if type(value) is np.ndarray:
        array = value
    elif is_tensor(value):
        return _tensor_as_array(value)
    elif is_masked(value):
        array = np.asarray(value.filled(0))  # So they add nothing to a sum.
    else:
        try:
            array = np.asarray(value)
        except (ValueError, TypeError, RuntimeError) as error:
            raise UsageError(f"this {type(value).__name__} is not one array: {error}") from error
    if array.dtype.kind not in "biufc" and array.dtype not in DTYPE_NAMES:
        raise UsageError(
            "expected an array, a tensor or a number of at most 64 bits, "
            f"but got a {type(value).__name__} whose dtype is {array.dtype}"
        )
    return array


def as_dtype(dtype: Any) -> np.dtype[Any]:
    """The NumPy dtype for a NumPy or torch one."""
    try:
        # ml_dtypes has taught NumPy the name "bfloat16".
        found: np.dtype[Any] = np.dtype(
            str(dtype).removeprefix("torch.") if is_torch_dtype(dtype) else dtype
        )
    except (TypeError, ValueError) as error:
        raise UsageError(f"{dtype!r} is not a dtype that NumPy can hold") from error
    return found


def tensor_view(array: NDArray[Any]) -> Any:
    """A tensor on the memory of a writable array, which it keeps alive."""
    torch = imported_torch()
    if arrays.on_device(array):
        return arrays.as_tensor(array)
    if array.dtype.isbuiltin == 2:  # One of the added dtypes.
        bits = torch.from_numpy(array.view(f"i{array.itemsize}"))
        return bits.view(getattr(torch, array.dtype.name))
    return torch.from_numpy(array)


def tensor_on_storage(array: NDArray[Any]) -> Any:
    """Like `tensor_view`. But if the array views a tensor, the result has that tensor's storage."""
    if not arrays.on_device(array) and (owner := storage_of(array)) is not None:
        places = [array.ctypes.data - owner.data_ptr(), *array.strides]
        if not any(each % array.itemsize or each < 0 for each in places):
            offset, *strides = (each // array.itemsize for each in places)
            return new_tensor((0,), array.dtype).set_(owner, offset, array.shape, strides)
    return tensor_view(array)


def skew_of(array: NDArray[Any]) -> int:
    """How many bytes a tensor lies past an aligned place in its storage."""
    storage = storage_of(array) if array.size else None
    alignment = cuda.ALIGNMENT if arrays.on_device(array) else ALIGNMENT
    return 0 if storage is None else int(array.ctypes.data - storage.data_ptr()) % alignment


def storage_of(array: NDArray[Any]) -> Any:
    """That of the tensor which the array views, or None."""
    if (torch := imported_torch()) is None:
        return None
    owner: Any = array
    while isinstance(owner, np.ndarray):
        owner = getattr(owner.base, "owner", owner.base)
    return owner if isinstance(owner, torch.UntypedStorage) else None


def empty_like(array: NDArray[Any]) -> Any:
    """An uninitialised tensor of the array's shape and dtype, on its memory if that is aligned."""
    aligned = array.ctypes.data % ALIGNMENT == 0
    return tensor_view(array) if aligned else empty_tensor(array.shape, array.dtype)


def tensor_copy(array: NDArray[Any], *, device: bool = False) -> Any:
    """A private, writable tensor, on the CPU or on this worker's device."""
    if device:
        return arrays.as_tensor(arrays.copy_of(array, device=True))
    tensor = empty_tensor(array.shape, array.dtype)
    arrays.copy(_tensor_as_array(tensor), array)
    return tensor


def aligned_empty(shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
    """It is aligned alike in every process, so that it gives the same bits in each."""
    block = np.empty(math.prod(shape) * dtype.itemsize + ALIGNMENT, np.uint8)
    return np.ndarray(shape, dtype, block, -block.ctypes.data % ALIGNMENT)


def read_only_copy(array: NDArray[Any]) -> NDArray[Any]:
    copy = aligned_empty(array.shape, array.dtype)
    copy[...] = array
    assert copy.base is not None
    copy.flags.writeable = copy.base.flags.writeable = False
    return copy


def empty_tensor(shape: tuple[int, ...], dtype: np.dtype[Any]) -> Any:
    """Like `torch.empty`, but a large tensor reuses the memory of one that has been dropped."""
    nbytes = math.prod(shape) * dtype.itemsize
    if nbytes < _MIN_POOLED_BYTES:
        return new_tensor(shape, dtype)
    block = _take_block(nbytes + ALIGNMENT)
    # The tensor's storage is the only holder of this array, and outlives every view of it.
    bits = f"i{dtype.itemsize}" if dtype.isbuiltin == 2 else dtype
    array = np.ndarray(shape, bits, block, -block.ctypes.data % ALIGNMENT)
    weakref.finalize(array, _idle_blocks.append, block)
    tensor = tensor_view(array)
    return tensor if bits is dtype else tensor.view(getattr(imported_torch(), dtype.name))


def new_tensor(shape: tuple[int, ...], dtype: np.dtype[Any]) -> Any:
    """An uninitialised tensor whose memory torch owns."""
    torch = imported_torch()
    return torch.empty(shape, dtype=getattr(torch, dtype.name), device="cpu")


def _take_block(nbytes: int) -> NDArray[np.uint8]:
    for _ in range(len(_idle_blocks)):
        block = _idle_blocks.popleft()
        if block.nbytes == nbytes:
            return block
        _idle_blocks.append(block)
    _idle_blocks.clear()  # Sizes have changed. This keeps the pool within the program's own peak.
    return np.empty(nbytes, np.uint8)


def _tensor_as_array(tensor: Any) -> NDArray[Any]:
    torch = imported_torch()
    if isinstance(tensor, torch.nn.parameter.UninitializedTensorMixin):
        raise UsageError(
            "this tensor belongs to a lazy layer, and is still uninitialized; "
            "run the model once on a sample batch before join"
        )
    if not (tensor.is_cpu or cuda.holds(tensor)):
        raise UsageError(f"this tensor is on {tensor.device}, not in CUDA or CPU memory")
    if tensor.layout is not torch.strided:
        raise UsageError(f"this tensor is {tensor.layout}; call .to_dense() on it first")
    if tensor.is_conj() or tensor.is_neg():
        tensor = tensor.detach().resolve_conj().resolve_neg()
    try:
        dtype = _numpy_dtype(tensor.dtype)
        if not tensor.numel():
            return np.empty(tuple(tensor.shape), dtype)
        if not tensor.data_ptr():
            raise TypeError(
                f"this {type(tensor).__name__} has no memory of its own. Use a plain tensor. The "
                "state also takes a subclass with __tensor_flatten__ and __tensor_unflatten__"
            )
        # `Tensor.numpy` would forbid resizing the tensor for good, and some modules need that.
        storage, size = tensor.untyped_storage(), dtype.itemsize
        memory = memory_at(storage.data_ptr(), storage.nbytes(), storage)
        strides = [stride * size for stride in tensor.stride()]
        return np.ndarray(tensor.shape, dtype, memory, tensor.storage_offset() * size, strides)
    except (TypeError, ValueError, RuntimeError) as error:
        raise UsageError(f"this {tensor.dtype} tensor cannot be read: {error}") from error


@cache
def _numpy_dtype(dtype: Any) -> Any:
    torch = imported_torch()
    if (name := str(dtype).removeprefix("torch.")) in _ADDED_DTYPES:
        return _ADDED_DTYPES[name]
    return torch.empty(0, dtype=dtype, device="cpu").numpy().dtype

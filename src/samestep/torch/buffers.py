"""The buffers that belong to a state_dict, such as BatchNorm's statistics.

Every slot starts from the same ones, and those that slot 0 leaves replace them after the commit.
"""

import io
import math
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from samestep.device import arrays, cuda
from samestep.state import safetensors_file
from samestep.state.tensors import as_array, tensor_copy, view_of
from samestep.torch.inventory import Inventory

Value = NDArray[Any] | Tensor | None
"""A copy of a buffer: an array, or a tensor if it lies on a device. None if the buffer is None."""

Values = list[Value]


class Buffers:
    def __init__(self, inventory: Inventory) -> None:
        self._places: list[tuple[nn.Module, str, Tensor | None]] = [
            (module, name, buffer)
            for module in inventory.modules
            for name, buffer in module._buffers.items()
            if name not in module._non_persistent_buffers_set
        ]
        self._in_model = sum(module in inventory.model_modules for module, _, _ in self._places)
        self._old = self.copy()
        self.has_vector = any(_size(each) for each in self._old[: self._in_model])

    def copy(self) -> Values:
        # The forward pass may have assigned new tensors.
        buffers = [module._buffers[name] for module, name, _ in self._places]
        return list(map(_copy, buffers))

    @contextmanager
    def restored_afterwards(self, start: Values | None) -> Iterator[None]:
        """Undoes a slot's changes, for the next slot, a retry, or a copy of the state.

        If `start` is given, the slot begins with those buffers.
        """
        tensors = [(buffer, buffer.data) for _, _, buffer in self._places if buffer is not None]
        try:
            if start is not None:
                self.load(start)
            yield
        finally:
            for buffer, data in tensors:
                buffer.data = data  # The forward pass may have resized it.
            self.load(self._old)

    def load(self, values: Values) -> None:
        for (module, name, buffer), value in zip(self._places, values, strict=True):
            if value is None or buffer is None:
                buffer = None if value is None else _new_tensor(value)
            elif not _overwrite(buffer, value):
                buffer.data = _new_tensor(value)
            module._buffers[name] = buffer

    def were_initialized(self, values: Values) -> bool:
        """Whether a buffer that was None, empty or a single value has got another shape."""
        pairs = zip(self._old, values, strict=True)
        return any(_size(old) <= 1 and _layout(old) != _layout(new) for old, new in pairs)

    def fit_vector(self, values: Values) -> bool:
        """Whether only the model's buffers have changed, and have kept their shapes and dtypes."""
        others = slice(self._in_model, None)
        same_layout = list(map(_layout, values)) == list(map(_layout, self._old))
        return same_layout and _bits(values[others]) == _bits(self._old[others])

    def to_vector(self, values: Values) -> NDArray[np.int64]:
        """The bits of the model's buffers, end to end."""
        data = b"".join(_bits(values[: self._in_model]))
        return np.frombuffer(data + bytes(-len(data) % 8), np.int64)

    def from_vector(self, vector: NDArray[np.int64]) -> Values:
        values, offset = list(self._old), 0
        has_device = any(isinstance(each, Tensor) for each in values)
        on_device = tensor_copy(vector.view(np.uint8), device=True) if has_device else None
        for index, old in enumerate(values[: self._in_model]):
            if isinstance(old, Tensor):
                assert on_device is not None
                aligned = on_device[offset : offset + old.nbytes].clone()
                values[index] = aligned.view(old.dtype).view(old.shape)
            elif old is not None:
                values[index] = np.ndarray(old.shape, old.dtype, vector, offset).copy()
            offset += 0 if old is None else old.nbytes
        return values

    def to_file(self, values: Values) -> NDArray[np.uint8]:
        """All the buffers with their shapes and dtypes, for when they do not fit the vector."""
        named = {str(index): value for index, value in enumerate(values) if value is not None}
        places = {name: "cuda" for name, value in named.items() if isinstance(value, Tensor)}
        copies = {name: as_array(value) for name, value in named.items()}
        return safetensors_file.write(copies, places, lambda nbytes: np.empty(nbytes, np.uint8))

    def from_file(self, file: NDArray[np.uint8]) -> Values:
        named, places = safetensors_file.read(file.copy())
        named |= {name: tensor_copy(named[name], device=True) for name in places}
        return [named.get(str(index)) for index in range(len(self._places))]


def _copy(buffer: Tensor | None) -> Value:
    if buffer is not None and cuda.holds(buffer):
        return buffer.detach().clone(memory_format=torch.contiguous_format)
    return None if buffer is None else as_array(buffer).copy()


def _new_tensor(value: NDArray[Any] | Tensor) -> Any:
    return value.clone() if isinstance(value, Tensor) else tensor_copy(value)


def _overwrite(buffer: Tensor, value: NDArray[Any] | Tensor) -> bool:
    """Gives the buffer these values in place, unless it has another shape, dtype or device."""
    target = buffer if cuda.holds(buffer) else as_array(buffer)
    if _layout(target) != _layout(value):
        return False
    if isinstance(target, np.ndarray):
        target[...] = value
    elif target.is_contiguous():
        target.data.copy_(cast(Tensor, value))
    else:  # This is slower, but also takes a tensor that repeats its elements.
        arrays.copy(view_of(target), view_of(value))
    return True


def _size(value: Value) -> int:
    return 0 if value is None else math.prod(value.shape)


def _layout(value: Value) -> object:
    return None if value is None else (isinstance(value, Tensor), value.shape, value.dtype)


def _bits(values: Values) -> list[bytes]:
    """The bytes of each value that is not None. Those on a device are read in one copy."""
    held = [x.view(-1).view(torch.uint8).to(cuda.PLACE) for x in values if isinstance(x, Tensor)]
    read = io.BytesIO(as_array(torch.cat(held)).tobytes() if held else b"")
    present = (each for each in values if each is not None)
    return [read.read(x.nbytes) if isinstance(x, Tensor) else x.tobytes() for x in present]

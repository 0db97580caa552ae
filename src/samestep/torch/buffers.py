"""The buffers that belong to a state_dict, such as BatchNorm's statistics.

Every slot starts from the same ones, and those that slot 0 leaves replace them after the commit.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import NDArray
from torch import Tensor, nn

from samestep.state import safetensors_file
from samestep.state.tensors import as_array, tensor_copy
from samestep.torch.inventory import Inventory

Values = list[NDArray[Any] | None]
"""A copy of each buffer, or None for a buffer that is None."""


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
        return [None if buffer is None else as_array(buffer).copy() for buffer in buffers]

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
                buffer = None if value is None else tensor_copy(value)
            elif _layout(target := as_array(buffer)) == _layout(value):
                target[...] = value
            else:
                buffer.data = tensor_copy(value)
            module._buffers[name] = buffer

    def were_initialized(self, values: Values) -> bool:
        """Whether a buffer that was None, empty or a single value has got another shape."""
        pairs = zip(self._old, values, strict=True)
        return any(_size(old) <= 1 and _layout(old) != _layout(new) for old, new in pairs)

    def fit_vector(self, values: Values) -> bool:
        """Whether only the model's buffers have changed, and have kept their shapes and dtypes."""
        others = zip(values[self._in_model :], self._old[self._in_model :], strict=True)
        same_layout = list(map(_layout, values)) == list(map(_layout, self._old))
        return same_layout and all(_bits(new) == _bits(old) for new, old in others)

    def to_vector(self, values: Values) -> NDArray[np.int64]:
        """The bits of the model's buffers, end to end."""
        data = b"".join(map(_bits, values[: self._in_model]))
        return np.frombuffer(data + bytes(-len(data) % 8), np.int64)

    def from_vector(self, vector: NDArray[np.int64]) -> Values:
        values, offset = list(self._old), 0
        for index, old in enumerate(values[: self._in_model]):
            if old is not None:
                values[index] = np.ndarray(old.shape, old.dtype, vector, offset).copy()
                offset += old.nbytes
        return values

    def to_file(self, values: Values) -> NDArray[np.uint8]:
        """All the buffers with their shapes and dtypes, for when they do not fit the vector."""
        arrays = {str(index): value for index, value in enumerate(values) if value is not None}
        return safetensors_file.write(arrays, {}, lambda nbytes: np.empty(nbytes, np.uint8))

    def from_file(self, file: NDArray[np.uint8]) -> Values:
        arrays, _ = safetensors_file.read(file.copy())
        return [arrays.get(str(index)) for index in range(len(self._places))]


def _size(value: NDArray[Any] | None) -> int:
    return 0 if value is None else value.size


def _layout(value: NDArray[Any] | None) -> object:
    return None if value is None else (value.shape, value.dtype)


def _bits(value: NDArray[Any] | None) -> bytes:
    return b"" if value is None else value.tobytes()

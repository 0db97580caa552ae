"""The buffers that belong to a state_dict, such as BatchNorm's statistics.

Every slot starts from the same ones, and those that slot 0 leaves replace them after the commit.
What slot 0 wrote in place is written in place, and what it assigned is assigned, since the two
differ for anything else that refers to the old tensor.
"""

import io
import math
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from xxhash import xxh3_64_intdigest

from samestep.core.errors import UsageError
from samestep.device import arrays, cuda
from samestep.state import safetensors_file
from samestep.state.tensors import as_array, tensor_copy, view_of
from samestep.torch.inventory import Inventory

Value = NDArray[Any] | Tensor | None
"""A copy of a buffer: an array, or a tensor if it lies on a device. None if the buffer is None."""

Values = list[Value]


class Changes(NamedTuple):
    """The buffers after a slot."""

    values: Values
    sources: list[list[int]]  # See `Buffers.sources`.


class Place(NamedTuple):
    module: nn.Module
    name: str
    title: str  # As in the state_dict.

    def tensor(self) -> Tensor | None:
        """What the layer has there now. TorchScript's `_buffers` has no `get`."""
        return self.module._buffers[self.name] if self.name in self.module._buffers else None


class Buffers:
    def __init__(self, inventory: Inventory) -> None:
        found = [
            (module, name, buffer)
            for module in inventory.modules
            for name, buffer in module._buffers.items()
            if name not in module._non_persistent_buffers_set
        ]
        self._names = inventory.modules
        self._sparse = [
            (m, name, x, x._version) for m, name, x in found if x is not None and x.is_sparse
        ]
        self._places = [(m, name, x) for m, name, x in found if x is None or not x.is_sparse]
        # A tensor can be given other memory, so each one's memory is held apart from it.
        self._memory = [None if x is None else x.data for _, _, x in self._places]
        self._in_model = sum(module in inventory.model_modules for module, _, _ in self._places)
        self._old = self.copy()
        self.has_vector = any(_size(each) for each in self._old[: self._in_model])

    def copy(self) -> Values:
        return list(map(_copy, self._current()))

    def places(self) -> list[Place]:
        return [Place(m, x, f"{self._names[m]}.{x}".lstrip(".")) for m, x, _ in self._places]

    def digests(self, places: list[Place]) -> NDArray[np.int64]:
        """A number of 63 bits for each of these buffers, as it is now."""
        tensors = [each.tensor() for each in places]
        values = [x if x is None else _copy(x) if cuda.holds(x) else as_array(x) for x in tensors]
        read = iter(_bits([each for each in values if isinstance(each, Tensor)]))
        digests = [0] * len(values)
        for index, each in enumerate(values):
            if each is not None:  # A copy of a large constant, such as a mask, would cost far more.
                bits = next(read) if isinstance(each, Tensor) else each.ravel().view(np.uint8).data
                digests[index] = xxh3_64_intdigest(bits) >> 1
        return np.array(digests, np.int64)

    def sources(self) -> NDArray[np.int64]:
        """Two numbers for each buffer: which buffer had its tensor before, and which its memory.

        The first is -1 for a new tensor. For new memory the second is negative, and equal for
        buffers that share it.
        """
        tensors = {id(buffer): index for index, (_, _, buffer) in enumerate(self._places)}
        known = {_address(each): index for index, each in enumerate(self._memory)}
        return np.array(
            [
                (tensors.get(id(buffer), -1), known.setdefault(_address(buffer), ~index))
                for index, buffer in enumerate(self._current())
            ],
            np.int64,
        )

    @contextmanager
    def restored_afterwards(self, start: Changes | None) -> Iterator[None]:
        """Undoes a slot's changes, for the next slot, a retry, or a copy of the state.

        If `start` is given, the slot begins with those buffers.
        """
        try:
            if start is not None:
                self.load(start)
            yield
        finally:
            self.load(Changes(self._old, [[index, index] for index in range(len(self._old))]))
        for module, name, buffer, version in self._sparse:
            if module._buffers[name] is not buffer or buffer._version != version:
                raise UsageError(
                    f"the loss function changed the sparse buffer {name!r} of "
                    f"{self._names[module] or 'the model'}. Make it dense, or change it in the loop"
                )

    def load(self, changes: Changes) -> None:
        new: dict[int, Tensor] = {}
        for place, value, (holder, source) in zip(self._places, *changes, strict=True):
            module, name, old = place
            if value is None:
                module._buffers[name] = None
                continue
            memory = self._memory[source] if source >= 0 else new.get(source)
            if memory is None:
                memory = new[source] = _new_tensor(value, like=old)
            else:
                _overwrite(memory, value)
            buffer = self._places[holder][2] if holder >= 0 else None
            if buffer is None:
                buffer = memory if source < 0 else memory.data
            else:
                buffer.data = memory
            module._buffers[name] = buffer

    def _current(self) -> list[Tensor | None]:
        return [module._buffers[name] for module, name, _ in self._places]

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


def _address(buffer: Tensor | None) -> object:
    """Equal for buffers that have the very same elements."""
    if buffer is None:
        return None
    storage = buffer.untyped_storage()._cdata  # Not its address, which all empty ones share.
    return storage, buffer.storage_offset(), buffer.dtype, buffer.shape, buffer.stride()


def _new_tensor(value: NDArray[Any] | Tensor, like: Tensor | None) -> Tensor:
    """Its axes have the order of those of `like`, as after elementwise arithmetic on that."""
    tensor: Tensor = value.clone() if isinstance(value, Tensor) else tensor_copy(value)
    if like is None or like.shape != tensor.shape or like.is_contiguous():
        return tensor
    return torch.empty_like(like, dtype=tensor.dtype, device=tensor.device).copy_(tensor)


def _overwrite(buffer: Tensor, value: NDArray[Any] | Tensor) -> None:
    if not cuda.holds(buffer):
        target = as_array(buffer)
        if _bits([target]) != _bits([value]):  # A constant may lie in read-only memory.
            target[...] = value
    elif buffer.is_contiguous():
        buffer.copy_(cast(Tensor, value))
    else:  # This is slower, but also takes a tensor that repeats its elements.
        arrays.copy(view_of(buffer), view_of(value))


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

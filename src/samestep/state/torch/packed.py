"""Any optimizer's state for one parameter, as the arrays of a piece.

Its tensors lie under their own names. `FORM` has the rest as text: containers, plain numbers,
strides, and the class of a wrapper such as torchao's 8-bit moments. So it is read back without the
optimizer.
"""

import json
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.device.arrays import copy
from samestep.state.tensors import imported_torch, is_tensor, tensor_view
from samestep.state.tree import Builder, Flattener

FORM = "samestep.form"
# In a piece of torch's own optimizers, whether its state counts. torch makes it in a first update.
STARTED = "started"
MASTER = "master"  # The float32 weights of a bfloat16 parameter.


class _AsItWas(Builder):
    def __init__(self, arrays: dict[str, NDArray[Any]], strides: dict[str, list[int]]) -> None:
        super().__init__(arrays)
        self._strides = strides

    def build_array(self, stored: str, source: NDArray[Any], tensor: bool) -> Any:
        """A product gives other bits for a transposed matrix, such as those that `eigh` returns."""
        built = super().build_array(stored, source, tensor)
        if is_tensor(built) and stored in self._strides:
            return built.new_empty_strided(built.shape, self._strides[stored]).copy_(built)
        return built

    def view(self, stored: str, dtype: str, shape: list[int]) -> NDArray[Any]:
        """`piece_file.joined` gives a parameter's shape to whatever has its size."""
        return super().view(stored, dtype, shape).reshape(shape)


class Packed(NamedTuple):
    form: bytes
    arrays: dict[str, NDArray[Any]]

    @classmethod
    def of(cls, entry: dict[str, Any]) -> "Packed":
        """Its arrays view the entry's tensors."""
        flat = Flattener()
        tree = flat.flatten(entry, "")
        tensors = ((name, x) for name, x in flat.sources.items() if is_tensor(x))
        strides = {name: x.stride() for name, x in tensors if not x.is_contiguous()}
        strides = {name: each for name, each in strides.items() if all(each)}
        return cls(json.dumps([tree, strides]).encode(), flat.arrays)

    @classmethod
    def in_piece(cls, arrays: Mapping[str, NDArray[Any]]) -> "Packed":
        return cls(arrays[FORM].tobytes().rstrip(b"\0"), dict(arrays))

    def entry(self) -> dict[str, Any]:
        """A copy, on the CPU."""
        tree, strides = json.loads(self.form)
        built: dict[str, Any] = _AsItWas(self.arrays, strides).build(tree)
        return built

    def blank(self) -> "Packed":
        """The same with zeros, which take no memory."""
        zeros = {x: np.broadcast_to(np.zeros((), y.dtype), y.shape) for x, y in self.arrays.items()}
        return Packed(self.form, zeros)

    def room(self) -> dict[str, NDArray[Any]]:
        """Arrays for a piece, into which it fits even when its numbers have grown longer."""
        arrays = {key: np.zeros(each.shape, each.dtype) for key, each in self.arrays.items()}
        return arrays | {FORM: np.zeros(1 << (4 * len(self.form) + 512).bit_length(), np.uint8)}

    def misfit(self, room: Mapping[str, NDArray[Any]]) -> str | None:
        """What it has that `room` cannot take."""
        for key, each in self.arrays.items():
            if key not in room or (room[key].dtype, room[key].shape) != (each.dtype, each.shape):
                return f"{key!r} as {each.dtype}{list(each.shape)}"
        return "ever more plain values" if len(self.form) > len(room[FORM]) else None

    def write(self, room: Mapping[str, NDArray[Any]]) -> None:
        for key, each in self.arrays.items():
            copy(room[key], each)
        room[FORM][:] = np.frombuffer(self.form.ljust(len(room[FORM]), b"\0"), np.uint8)


def entry_of(held: Mapping[str, Any]) -> dict[str, Any]:
    """A parameter's entry in a `state_dict`, from what `piece_file.joined` gives for it."""
    # What has no element for each weight is the same in all of a tensor's pieces.
    arrays = {key: each[0] if isinstance(each, list) else each for key, each in held.items()}
    if FORM in arrays:
        entry = Packed.in_piece(arrays).entry()
        arrays = {key: arrays[key] for key in {MASTER} & arrays.keys() - entry.keys() if entry}
    else:
        entry, arrays = {}, arrays if arrays.pop(STARTED, False) else {}
    return entry | {key: tensor_view(x) if imported_torch() else x for key, x in arrays.items()}

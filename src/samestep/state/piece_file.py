"""One piece of sharded state as a safetensors file, which is its form in memory and on disk.

A piece has a few *stretches*, each of one tensor. Array `key` of stretch `i` is named "i.key".
"""

import json
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.shards.cut import Segment, Tensor
from samestep.state import safetensors_file

_STRETCHES = "samestep.stretches"


class Stretch(NamedTuple):
    name: str
    shape: list[int]  # The tensor's.
    start: int
    stop: int
    arrays: dict[str, NDArray[Any]]


def write(
    made: Sequence[tuple[Tensor, Segment, Mapping[str, Any]]],
    allocate: Callable[[int], NDArray[np.uint8]],
) -> NDArray[np.uint8]:
    """`made` has what the program's `first` returned for each stretch."""
    arrays: dict[str, NDArray[Any]] = {}
    for index, (tensor, _, values) in enumerate(made):
        if not isinstance(values, Mapping) or not all(map(_is_storable, values.items())):
            raise UsageError(
                f"for {tensor.name!r}, the function given to `Sharded` must return a dict of "
                f"NumPy arrays of numbers, by their names, and not {values!r:.200}"
            )
        arrays |= {f"{index}.{key}": np.asarray(value) for key, value in values.items()}
    places = [(tensor.name, tensor.shape, each.start, each.stop) for tensor, each, _ in made]
    return safetensors_file.write(arrays, {_STRETCHES: json.dumps(places)}, allocate)


def read(buffer: NDArray[np.uint8]) -> list[Stretch]:
    """The arrays are views of `buffer`."""
    arrays, metadata = safetensors_file.read(buffer)
    stretches = [Stretch._make((*place, {})) for place in json.loads(metadata[_STRETCHES])]
    for name, array in arrays.items():
        index, _, key = name.partition(".")
        stretches[int(index)].arrays[key] = array
    return stretches


def joined(
    pieces: Iterable[NDArray[np.uint8]],
    names: Collection[str] | None,
    axes: Mapping[str, list[int]],
) -> dict[str, dict[str, Any]]:
    """The state of these tensors, or of all, by tensor and key. See `State.sharded_axes`."""
    stretches = defaultdict[str, list[Stretch]](list)
    for stretch in (each for piece in pieces for each in read(piece)):
        if names is None or stretch.name in names:
            stretches[stretch.name].append(stretch)
    return {name: _of_tensor(stretches.pop(name), axes.get(name)) for name in list(stretches)}


def _of_tensor(stretches: list[Stretch], axes: list[int] | None) -> dict[str, Any]:
    stretches.sort(key=lambda each: each.start)
    shape, state = tuple(stretches[0].shape), dict[str, Any]()
    flat = [(each.stop - each.start,) for each in stretches]
    for key in dict.fromkeys(key for each in stretches for key in each.arrays):
        arrays = [each.arrays[key] for each in stretches if key in each.arrays]
        is_elementwise = [array.shape for array in arrays] in (flat, [shape])
        state[key] = arrays
        if is_elementwise:
            whole = np.concatenate(arrays, axis=None).reshape(shape)
            state[key] = whole if axes is None else whole.transpose(np.argsort(axes)).copy()
    return state


def _is_storable(item: tuple[Any, Any]) -> bool:
    key, value = item
    is_array = isinstance(value, np.ndarray | np.generic)
    return isinstance(key, str) and is_array and value.dtype in safetensors_file.DTYPE_NAMES

"""Finds, by their values, the arrays that were copied from the state between `join` and the loop.

No source shows what `load_state_dict` or a library's constructor writes into. But a copy has the
shape and the elements of one of the state's arrays, perhaps in fewer bits, and is new since `join`.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import numpy as np

from samestep.device import arrays
from samestep.state.outside.census import Census, Known, Path, Reached
from samestep.state.outside.parts import containers, objects
from samestep.state.outside.roots import find_roots
from samestep.state.outside.samples import Sampler
from samestep.state.tensors import is_module, view_of

_KINDS = containers.Array, containers.Tensor, objects.Weight
_PROBES = 32


class Copies:
    """Make it in `join`. A copy from before that is made again by every process."""

    def __init__(self, sampler: Sampler) -> None:
        roots, covered = find_roots({})
        first = [(root.value, Known((key,), root.kind)) for key, root in roots.items()]
        reached, _ = Census().walk(first, sampler.saved, covered)
        self._at_join = {id(x): probe.tobytes() for x, _, _, probe in _probes(reached, sampler)}

    def find(self, reached: Reached, sampler: Sampler) -> tuple[Reached, Reached]:
        """The copies, and those of them that have too much in them to be equal by chance."""
        originals, theirs = defaultdict(list), dict[Any, set[bytes]]()
        for array in sampler.saved.arrays.values():
            originals[array.shape].append(array)
        equal, written, sure, variables = [], set(), [], _variables(reached)
        for value, known, shape, probe in _probes(reached, sampler):
            if (form := (shape, probe.dtype)) not in theirs:
                like = (x for x in originals[shape] if _may_become(x.dtype, probe.dtype))
                with np.errstate(all="ignore"):
                    theirs[form] = {_probe(x).astype(probe.dtype).tobytes() for x in like}
            if probe.tobytes() in theirs[form]:
                equal.append((value, known))
                if probe.tobytes() != self._at_join.get(id(value)) and probe.any():
                    written.add(variables[id(value)])
                    sure += [(value, known)] if probe.size > 1 and (probe != 1).any() else []
        # A model's zeros, and whatever else was the same already, were copied with the rest of it.
        return [each for each in equal if variables[id(each[0])] in written], sure


def _variables(reached: Reached) -> dict[int, Path]:
    """The variable that leads to each object. A tensor goes with its layer, even if it has one."""
    found = {id(value): known.path[:2] for value, known in reached}
    for layer, known in reached:
        for table in ("_parameters", "_buffers") if is_module(layer) else ():
            found |= dict.fromkeys(map(id, vars(layer).get(table, {}).values()), known.path[:2])
    return found


def _probes(reached: Reached, sampler: Sampler) -> Iterator[tuple[Any, Known, Any, Any]]:
    """Each array outside the state with the shape of one in it, that shape, and a few elements."""
    shapes = {array.shape for array in sampler.saved.arrays.values() if array.size}
    for value, known in reached:
        if type(known.kind) in _KINDS and not known.was_held:
            array = sampler.readable(value)
            if array is not None and array.shape in shapes and not array.dtype.hasobject:
                yield value, known, array.shape, _probe(array)


def _probe(array: Any) -> Any:
    array = array[None]
    places = np.linspace(0, array.size - 1, min(array.size, _PROBES)).astype(int)
    indices = np.unravel_index(places, array.shape)
    if not arrays.on_device(array):
        return array[indices]
    picked = arrays.as_tensor(array)[tuple(each.tolist() for each in indices)]
    return arrays.copy_of(view_of(picked), device=False)


def _may_become(dtype: Any, other: Any) -> bool:
    return bool(dtype == other) or ("float" in dtype.name and "float" in other.name)

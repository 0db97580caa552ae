"""Which containers and generators had two names in a snapshot that does not say, as in 0.3.0.

That release recorded it for containers outside objects, and for arrays. Any others that the program
has under two names at `join` still are one, if their saved values are equal and no array tells them
apart.
"""

from collections.abc import Container
from typing import Any

from numpy.typing import NDArray

from samestep.state import generators
from samestep.state.aliasing import Arrays
from samestep.state.digest import array_digest
from samestep.state.restore import is_mutable
from samestep.state.tree import Builder, Flattener, Node, unique_name


def still_shared(
    twins: dict[str, str], tree: Node, arrays: Arrays, in_objects: Container[str]
) -> dict[str, str]:
    """`twins` and the result map each later place to the first one that holds the same."""
    (saved := _Places(arrays)).build(tree)
    firsts, same = set(twins.values()), {}
    seen: dict[tuple[Any, ...], str] = {}
    for place, value in saved.values.items():
        is_generator = generators.kind_of(value) is not None
        is_open = is_generator or place in in_objects or twins.get(place) in in_objects
        if place in firsts or (place in twins and is_open):
            flat = Flattener()
            outline = repr(flat.flatten(value, ""))
            # An array that had two names is stored once.
            content = (
                outline,
                *(
                    array_digest(array)
                    if name in flat.opaque or not array.size
                    else array.ctypes.data
                    for name, array in flat.arrays.items()
                ),
            )
            same[place] = seen.setdefault((twins.get(place, place), content), place)
    return {place: first for place, first in same.items() if place != first}


class _Places(Builder):
    """Collects the saved value at each place of a container or a generator, and copies no array."""

    def __init__(self, arrays: Arrays) -> None:
        super().__init__(arrays)
        self.values: dict[str, Any] = {}

    def build(self, node: Node, current: Any = None, name: str = "") -> Any:
        if not is_mutable(node):
            return super().build(node, current, name)
        self.values[place := unique_name(name, self.values)] = None  # Before those inside it.
        self.values[place] = super().build(node, current, name)
        return self.values[place]

    def build_array(self, stored: str, source: NDArray[Any], tensor: bool) -> Any:
        return source

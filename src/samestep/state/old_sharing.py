"""Which containers and generators had two names in a snapshot that does not say, as in 0.3.0.

Those that the program has under two names at `join` still are one, if their saved values are equal.
"""

from typing import Any

from numpy.typing import NDArray

from samestep.state.aliasing import Arrays
from samestep.state.digest import array_digest
from samestep.state.restore import is_mutable
from samestep.state.tree import Builder, Flattener, Node, unique_name


def still_shared(twins: dict[str, str], tree: Node, arrays: Arrays) -> dict[str, str]:
    """`twins` and the result map each later place to the first one that holds the same."""
    (saved := _Places(arrays)).build(tree)
    firsts, same = set(twins.values()), {}
    seen: dict[tuple[Any, ...], str] = {}
    for place, value in saved.values.items():
        if place in twins or place in firsts:
            flat = Flattener()
            content = repr(flat.flatten(value, "")), *map(array_digest, flat.arrays.values())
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

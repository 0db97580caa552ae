"""The layers' versions in a `state_dict()`, without which some layers load it as an older torch's.

Only `load_state` reads them. In a restore, each module has its own.
"""

from collections import OrderedDict
from typing import Any

from numpy.typing import NDArray

from samestep.state.settings import plain_node
from samestep.state.tree import Builder, Flattener, Node

_FIRST = plain_node({"version": 1})  # A layer that is told no version assumes this one.


def versions_in(flat: Flattener) -> dict[str, Node]:
    """By the place of each dict that needs them."""
    dicts = {place: x for place, x in flat.mutable.items() if type(x) is OrderedDict}
    found = {place: vars(each).get("_metadata") for place, each in dicts.items()}
    return {
        place: plain_node(layers)
        for place, layers in found.items()
        if isinstance(layers, dict) and any(plain_node(x) != _FIRST for x in layers.values())
    }


class VersionedBuilder(Builder):
    def __init__(self, arrays: dict[str, NDArray[Any]], versions: dict[str, Node]) -> None:
        super().__init__(arrays)
        self._versions = versions

    def build_container(
        self, tag: str, items: list[Node], option: list[Any], current: Any, name: str
    ) -> Any:
        built = super().build_container(tag, items, option, current, name)
        if type(built) is OrderedDict and (node := self._versions.get(name)):
            vars(built)["_metadata"] = Builder({}).build(node)
        return built

"""The attributes of the state's dicts, such as the layers' versions in a kept `state_dict()`.

The record has, by place, those that differ from what the dict at that place had at `join`.
"""

from collections import Counter, OrderedDict
from typing import Any

from samestep.core.errors import UsageError
from samestep.state.settings import plain_node
from samestep.state.tensors import is_module
from samestep.state.tree import Builder, Flattener, Node

_NONE = plain_node({})


class Attributes:
    def __init__(self, flat: Flattener) -> None:
        self._first = {place: node for place, node in _nodes(flat).items() if node != _NONE}

    def describe(self, flat: Flattener) -> dict[str, Node]:
        """Raises `UsageError` if one has changed that is no plain value."""
        changed = {x: node for x, node in _nodes(flat).items() if node != self._first.get(x, _NONE)}
        for place, node in changed.items():
            if node is None:
                raise UsageError(
                    f"state {place!r} is a dict with an attribute that cannot be saved; keep that "
                    "under a key"
                )
        return changed

    def wanted(self, record: dict[str, Node]) -> dict[str, dict[str, Any]]:
        nodes = self._first | record
        return {place: Builder({}).build(node) for place, node in nodes.items() if node}


def give(mapping: Any, attributes: dict[str, Any] | None) -> None:
    if attributes is not None and type(mapping) in (OrderedDict, Counter):
        vars(mapping).clear()
        vars(mapping).update(attributes)


def _nodes(flat: Flattener) -> dict[str, Node]:
    """A module makes its own `state_dict()` afresh, so that is left out."""
    return {
        place: plain_node(vars(each))
        for place, each in flat.mutable.items()
        if type(each) in (OrderedDict, Counter) and not is_module(flat.code.get(place))
    }

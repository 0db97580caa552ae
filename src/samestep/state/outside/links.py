"""Variables that move with the state, as `w` does in `state["w"] = w = w - update`.

Such a *link* named a value of the state when the loop began, and names another of them now. It has
no data of its own. So a worker that copies a live state is given the links too, and the user is not
told of them.
"""

import json
from collections.abc import Iterable
from typing import Any

import msgspec

from samestep.state.outside.census import Census, Opened, Reached, leaves_of
from samestep.state.outside.changes import Change
from samestep.state.outside.parts import containers
from samestep.state.outside.parts.running import Gone
from samestep.state.outside.plain import Node
from samestep.state.outside.restoring import Finder, Restore
from samestep.state.outside.roots import Root
from samestep.state.outside.saved import Saved
from samestep.state.weak import reference


class Links:
    def __init__(self, census: Census, reached: Reached, values: Iterable[Any]) -> None:
        """`values` are those that the state had at `join`, or has now."""
        ids = set(map(id, values))
        held = {known: reference(value) for value, known in reached if id(value) in ids}
        self._census, self._began = census, {}
        for _, owner in reached:
            is_in_state = owner.was_held and containers.is_container(owner.kind)
            for key, mark in () if is_in_state else owner.marks.items():
                leaves = [x for x in mark if type(x) is not Opened] if type(mark) is list else []
                if leaves and all(type(x) is type(owner) and x in held for x in leaves):
                    self._began[owner.path, key] = held.get(owner), [held[x] for x in leaves]

    def find(self, roots: dict[str, Root], saved: Saved) -> list[Change]:
        finder, found = Finder(self._census, roots, saved), []
        for (path, key), (owner, began) in self._began.items():
            try:
                if owner and owner() is not finder.value_at(path):
                    continue  # In a new worker, the path may lead to one that has left the state.
                node = _node(value := finder.value_at((*path, key)), saved)
            except (Gone, KeyError):
                continue
            now = [id(each) for _, each in leaves_of(value) or () if type(each) is not Opened]
            if now != [id(each()) for each in began]:
                found.append(Change(key, path, key, node, is_quiet=True))
        return found

    def apply(self, text: str, roots: dict[str, Root], saved: Saved) -> None:
        """Takes another rank's links, for the variables that named the state's values here too."""
        given = msgspec.convert(json.loads(text or "[]"), list[Change])
        restore = Restore(self._census, roots, saved)
        restore.prepare(list(filter(self.is_link, given)))
        restore.apply()

    def is_link(self, change: Change) -> bool:
        return (change.path, change.key) in self._began and _is_of_state(change.node)


def as_text(links: list[Change]) -> str:
    return json.dumps(msgspec.to_builtins(links), separators=(",", ":")) if links else ""


def _is_of_state(node: Node) -> bool:
    """Whether `_node` could have made it. A snapshot's links bear no seal."""
    match node:
        case ["tuple", [*items]]:
            return all(map(_is_of_state, items))
        case ["state", str()]:
            return True
    return False


def _node(value: Any, saved: Saved) -> Node:
    """Raises `KeyError` if any of it is not in the state."""
    if type(value) is tuple:
        return ["tuple", [_node(each, saved) for each in value]]
    return ["state", saved.names[id(value)]]

"""Finds the data on which ranks agree, though they have written it in different ways.

An object is written out where a search first meets it. So if one rank alone has another name for an
item of a list, its list has a reference where the others' have the item.
"""

from collections.abc import Collection, Iterator
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from samestep.state.outside.changes import Change
from samestep.state.outside.plain import Node

_Place = tuple[str, int]  # A change's label, and the number of an object in it.


def alike_but_for_aliases(
    ranks: list[list[Change]], agreed: Collection[str]
) -> tuple[list[Change], list[str]]:
    """Of each such name beside the `agreed`, one rank's changes, which refer to no other name's.

    It also returns the names of which no rank has such changes. A cache is not among them.
    """
    links = [_links(changes) for changes in ranks]
    # Ranks number the objects in these differently, so a reference to one could miss.
    needed = {inner for outer, inner in links[0] if outer in agreed}
    referring = [{outer for outer, _ in each} for each in links]
    names, bound = set().union(*referring).difference(agreed), set.intersection(*referring) | needed
    objects = [_objects(changes) for changes in ranks] if names else []
    found: list[Change] = []
    withheld: list[str] = []
    for name in sorted(names):
        parts = [[x for x in changes if x.name == name] for changes in ranks]
        with suppress(RecursionError):  # A chain of references may be longer than any one node.
            if len(set(map(_written_out, parts, objects))) > 1:
                continue
            if name not in bound:
                found += parts[[name in each for each in referring].index(False)]
            elif not all(each.is_bodys or each.is_quiet for each in parts[0]):
                withheld.append(name)
    return found, withheld


def unplaced(node: Node) -> Node:
    """Without the places of arrays in a `views.Memory`, which a rank's own arrays may decide."""
    match node:
        case ["within", list(axes), str(), int(), int(), list()] if set(map(type, axes)) <= {int}:
            return axes
        case list():
            return [*map(unplaced, node)]
        case dict():
            return {key: unplaced(item) for key, item in node.items()}
    return node


def _lists_in(node: Node) -> Iterator[list[Any]]:
    todo = [node]
    for each in todo:
        if type(each) is list:
            yield each
        if type(each) in (list, dict):
            inner = each if type(each) is list else each.values()
            todo += (x for x in inner if type(x) in (list, dict))


def _links(changes: list[Change]) -> set[tuple[str, str]]:
    """Each name that refers to an object in another's changes, with that other name."""
    names, found = {each.label: each.name for each in changes}, set()
    for change in changes:
        for node in _lists_in(change.node):
            match node:
                case ["same", str(label), int()] if names.get(label) != change.name:
                    found.add((change.name, names.get(label, "")))
    return found


def _objects(changes: list[Change]) -> dict[_Place, Node]:
    found = {}
    for change in changes:
        for node in _lists_in(change.node):
            match node:
                case ["new", int(number), str(), _, *_]:
                    found[change.label, number] = node[2:]
    return found


def _written_out(changes: list[Change], objects: dict[_Place, Node]) -> bytes:
    """As if the search had met no other changes before these."""
    met: dict[_Place, int] = {}

    def whole(node: Node, label: str) -> Node:
        match node:
            case dict():
                return {key: whole(item, label) for key, item in node.items()}
            case ["new", int(number), str(), _, *_]:
                place = label, number
            case ["same", str(other), int(number)] if (other, number) in objects:
                place = other, number
            case list():
                return [whole(each, label) for each in node]
            case _:
                return node
        if place in met:
            return ["same", met[place]]
        met[place] = len(met)
        return ["new", whole(objects[place], place[0])]

    plain = [replace(each, node=whole(each.node, each.label), base=None) for each in changes]
    return msgspec.msgpack.encode(plain)

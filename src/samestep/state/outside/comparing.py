"""Compares what two runs of a program have saved of its carried data, at one step.

Equal values may be written in two ways, as a path in one run and in full in the other. So only what
both have written in the same way is compared.
"""

from samestep.state.outside.parts.base import CONTENT
from samestep.state.outside.plain import Node
from samestep.state.outside.restoring import read_load

_OTHER_WAYS = "first", "same", "state", "named", "shared", "view", "made"


def unlike_names(one: bytes | None, other: bytes | None) -> set[str]:
    """Those that differ, and those of the first that the other has not changed at all.

    Without what the step function changes, since a cache may be fuller in one.
    """
    ours, theirs = (
        {x.label: x for x in read_load(each or b"").changes if not (x.is_quiet or x.is_bodys)}
        for each in (one, other)
    )
    made = (x for x in ours.values() if not (x.first_reading or x.name.startswith("the ")))
    lacking = {x.name for x in made if x.key == CONTENT or not x.key.startswith("(")} - names_in(
        other
    )
    return lacking - {x.name for key, x in ours.items() if key in theirs} | {
        x.name for key, x in ours.items() if key in theirs and _differ(x.node, theirs[key].node)
    }


def names_in(load: bytes | None) -> set[str]:
    return {each.name for each in read_load(load or b"").changes}


def _differ(one: Node, other: Node) -> bool:
    match one, other:
        case ["new", int(), *ours], ["new", int(), *theirs]:
            return _differ(ours, theirs)
        case [ours, *_], [theirs, *_] if _is_another_way(ours, theirs):
            return False
        case list(), list():
            return len(one) != len(other) or any(map(_differ, one, other))
        case dict(), dict():
            return one.keys() != other.keys() or any(_differ(one[x], other[x]) for x in one)
    return bool(one != other and (one == one or other == other))


def _is_another_way(one: Node, other: Node) -> bool:
    return (one in _OTHER_WAYS or other in _OTHER_WAYS) and not one == other == "made"

"""Snapshots of versions 1 and 2, which releases up to 0.4.0 wrote.

Their record says what had left the state, and only if the program still referred to it:

    moved        place at `join` -> where that container lies now. None if it has left the state.
                 False if no variable referred to it any more: any had moved on with the state.
    unheld       Those of the last kind to which the writer had no variable at `join` either.
    memory.left  name -> whether a variable still referred to the memory that the array has left.
"""

import sys
from typing import Any

from samestep.core.past import FirstFile
from samestep.state import generators
from samestep.state.addresses import overlapping, place_of
from samestep.state.aliasing import Arrays, views_of
from samestep.state.bulk import copy_changed
from samestep.state.identities import later_places
from samestep.state.tensors import is_tensor
from samestep.state.tree import CONTAINERS, Flattener, is_array, items_of

Record = dict[str, Any]


def as_current(old: Record, places: list[str], saved: Arrays) -> Record:
    """The record in today's form. `places` are those of the saved containers and generators."""
    same, fates, memory = old.get("containers", {}), old.get("moved", {}), old.get("memory", {})
    labels = {place: place for place in places if place not in same and place not in fates}
    dead = [x for x, fate in fates.items() if fate is False and x not in old.get("unheld", ())]
    labels |= {same.get(was, was): was for was in dead if was in places}
    labels |= {place: was for was, place in fates.items() if isinstance(place, str)}
    left, views = memory.get("left", {}), memory.get("views", {})
    at_home = [x for x in saved if saved[x].size and not left.get(x) and x not in views]
    return old | {
        "first": [place for place, was in labels.items() if place == was],
        "moved": {place: was for place, was in labels.items() if place != was},
        "memory": memory | {"first": at_home},
    }


def left_behind(old: Record, first: dict[str, Any]) -> set[int]:
    """The ids of the arrays that the record omits, in the containers that had left the state.

    Those releases recorded only the arrays that had a second reference, so this must count too.
    """
    gone = [x for x, fate in old.get("moved", {}).items() if fate is None] + old.get("unheld", [])
    return {
        id(holder[key])
        for holder in map(first.get, gone)
        if holder is not None and type(holder) in CONTAINERS
        for key in [key for key, item in items_of(holder) if is_array(item)]
        if sys.getrefcount(holder[key]) == 2  # The holder, and that call.
        if getattr(holder[key], "base", None) is None or sys.getrefcount(holder[key].base) == 2
    }


def not_reusable(memory: Record, flat: Flattener, saved: Arrays, behind: set[int]) -> set[str]:
    """The arrays that a restore must not put back in the state, though `as_current` lists them.

    It also gives the saved values to the variables that had moved on with an array.
    """
    now = views_of(flat.sources)
    dead = {name for name, is_held in memory.get("left", {}).items() if not is_held}
    for name in sorted(dead & memory.get("views", {}).keys() & now.keys()):
        if (now[name].shape, now[name].dtype) == (saved[name].shape, saved[name].dtype):
            copy_changed([(now[name], saved[name])])
    parted = {name for group in overlapping(now) for name in group[1:] if name in dead}
    return parted | {name for name, each in flat.sources.items() if id(each) in behind}


def first_record(kind: FirstFile, record: Record, flat: Flattener, again: Flattener) -> Record:
    """The record of step 0 as the release that began the job wrote it, to the byte.

    A job that has lost every checkpoint compares its program's first snapshot with that file.
    """
    same, memory = record.get("containers"), dict(record.get("memory", {}))
    memory.pop("first", None)
    now, later = views_of(flat.sources), views_of(again.sources)
    followed = {name for group in overlapping(now) if len(group) > 1 for name in group}
    if kind is FirstFile.OF_0_4:
        followed |= {name for name in flat.owners if is_tensor(flat.sources[name])}
    else:
        bare = {x: each for x, each in flat.mutable.items() if x not in flat.mutable_owners}
        same = later_places({x: each for x, each in bare.items() if _is_container(each)})
    fresh = [x for x in now if now[x].size and place_of(now[x]) != place_of(later[x])]
    memory["left"] = {name: False for name in fresh if name in followed}
    keys = "same", "views", "left", *(["strides"] if kind is FirstFile.OF_0_4 else [])
    memory = {key: memory[key] for key in keys if memory.get(key)}
    return {"containers": same, "memory": memory, "device": record.get("device")}


def _is_container(value: Any) -> bool:
    return type(value) is not bytearray and generators.kind_of(value) is None

"""Two places that share a container or a generator at `join`, in a snapshot of 0.3.0 or before.

Those releases recorded sharing only for arrays, and for containers outside objects. Any other two
have parted if their saved values differ. If they are equal, the file cannot tell, and it makes no
difference until one is changed in place. So they are restored as one, and stay *in doubt*. A change
in a step whose state the ledger has is checked by the replay. Any other stops the job, unless the
user has said which it is. Later snapshots pass the doubts on, under the key `doubts`.
"""

import os
from typing import Any

from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.state import generators
from samestep.state.aliasing import Arrays
from samestep.state.digest import array_digest
from samestep.state.identities import later_places
from samestep.state.restore import is_mutable
from samestep.state.tree import Builder, Flattener, Node, unique_name

Record = dict[str, Any]

SHARED, _APART = "SAMESTEP_SHARED", "SAMESTEP_APART"


def saved_places(tree: Node, arrays: Arrays) -> dict[str, Any]:
    """The saved value at each place of a container or a generator."""
    (builder := _Places(arrays)).build(tree)
    return builder.values


def in_doubt(old: Record, saved: dict[str, Any], flat: Flattener) -> dict[str, str]:
    """Each place that the record leaves open, with the first one that may hold the same."""
    same, inside = old.get("containers", {}), flat.mutable_owners
    twins = later_places(flat.mutable) if "parted" not in old else {}  # 0.4.0 wrote that key.
    twins = {x: y for x, y in twins.items() if same.get(x, x) != same.get(y, y)}
    firsts, found = set(twins.values()), {}
    seen: dict[tuple[Any, ...], str] = {}
    for place, value in saved.items():
        is_open = generators.kind_of(value) or place in inside or twins.get(place) in inside
        if place in firsts or (place in twins and is_open):
            found[place] = seen.setdefault((twins.get(place, place), _content(value)), place)
    return {place: first for place, first in found.items() if place != first}


def as_stated(record: Record) -> Record:
    """The record with what the user has said of its doubts."""
    shared, apart = (os.environ.get(name, "").split(",") for name in (SHARED, _APART))
    doubts = record.get("doubts", {})
    same = doubts | record.get("containers", {})
    return record | {
        "containers": {x: y for x, y in same.items() if not (x in doubts and x in apart)},
        "doubts": {x: y for x, y in doubts.items() if x not in shared and x not in apart},
    }


class Doubts:
    def __init__(self, places: dict[str, str], flat: Flattener) -> None:
        self.places = places
        self._watched = {x: (flat.mutable[x], _content(flat.mutable[x])) for x in places}

    def review(self, flat: Flattener, *, is_compared: bool) -> None:
        """Call after a pass. `is_compared` says that the ledger has its state, or a later one."""
        changed = [x for x in self.places if _content(self._watched[x][0]) != self._watched[x][1]]
        if changed and not is_compared:
            place, names = changed[0], ",".join(changed)
            raise UsageError(
                f"state {place!r} and {self.places[place]!r} are one object at join, and the "
                "release that saved this job did not record whether they still are. Run the same "
                f"command with {SHARED}={names!r}, or with {_APART}={names!r} if training had "
                "given one of them a copy"
            )
        self.places = {
            place: first
            for place, first in self.places.items()
            if place not in changed
            and flat.mutable.get(place) is flat.mutable.get(first) is self._watched[place][0]
        }


def _content(value: Any) -> tuple[Any, ...]:
    """Its arrays count by their addresses, since one that had two names is stored once."""
    outline = repr((flat := Flattener()).flatten(value, ""))
    return outline, *(
        array_digest(array) if name in flat.opaque or not array.size else array.ctypes.data
        for name, array in flat.arrays.items()
    )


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

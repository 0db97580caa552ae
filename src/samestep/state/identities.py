"""Which list, dict, set or generator lies at each place of the state.

Each one that the state had at `join` is known by the place that it had then, since the program's
variables may refer to it. The record is empty while nothing has moved, and has these keys:

    containers  place -> an earlier place that holds the very same one.
    moved       place at `join` -> where that one lies now. None if only the program still refers to
                it, so that a restore must leave it alone. False if nothing does. A variable that
                referred to it has then moved on with the state, and so must get the saved values.
    unheld      Those of the last kind to which no variable referred at `join` either. A rank that
                does have such a variable has kept it for itself, and a restore leaves it alone.
    parted      True if two places that shared at `join` no longer do. A snapshot that has neither
                this nor such a place in `containers` is from before all were recorded.
"""

import sys
from contextlib import suppress
from typing import Any

from samestep.core.errors import UsageError
from samestep.state import generators
from samestep.state.contents import holders_of
from samestep.state.tree import CONTAINERS, Flattener, is_array, items_of

Record = dict[str, Any]


class Identities:
    def __init__(self, values: dict[Any, Any]) -> None:
        self._first, inside, self._twins = _lasting(values)
        self._unheld = {x for x in self._first if _references(self._first, x) <= 1}
        self._gone: set[str] = set()
        # An object's `load_state_dict` usually makes new containers, which is fine if it has the
        # only reference.
        for place in inside:
            if place in self._unheld:
                del self._first[place]

    def describe(self, flat: Flattener) -> Record:
        self._forget_the_dead()
        places, same = _first_places(flat.mutable), _later_places(flat.mutable)
        moved: Record = {label: places.get(id(each)) for label, each in self._first.items()}
        moved |= dict.fromkeys(self._gone, False)
        return {
            "containers": same,
            "moved": {label: place for label, place in sorted(moved.items()) if place != label},
            "unheld": sorted(self._gone & self._unheld),
            "parted": any(same.get(x, x) != same.get(y, y) for x, y in self._twins.items()),
        }

    def undescribed(self, record: Record) -> dict[str, str]:
        """The places that shared at `join`, each with the first, if the record leaves them open."""
        same = record.get("containers", {})
        apart = {x: y for x, y in self._twins.items() if same.get(x, x) != same.get(y, y)}
        return {} if "parted" in record else apart

    def as_seen_here(self, record: Record) -> Record:
        """The record as a rank with this one's variables would have written it."""
        unheld = record.get("unheld", [])
        kept = tuple(f"{x}." for x in unheld if x in self._first and x not in self._unheld)
        left = {label: None for label in unheld if f"{label}.".startswith(kept)}
        return record | {"moved": record.get("moved", {}) | left}

    def claims(self, record: Record) -> dict[str, Any]:
        """What a restore must fill and put at each place, if that is the first of its places."""
        moved, same = record.get("moved", {}), record.get("containers", {})
        found = {same.get(x, x): each for x, each in self._first.items() if moved.get(x) is False}
        places = {label: moved.get(label, label) for label in self._first}
        return found | {x: self._first[label] for label, x in places.items() if isinstance(x, str)}

    def spared_arrays(self, record: Record) -> set[int]:
        """The ids of the arrays in the containers that a restore must leave alone."""
        moved = record.get("moved", {})
        left = [each for label, each in self._first.items() if moved.get(label, label) is None]
        holders = (each for each in left if type(each) in CONTAINERS)
        return {id(item) for each in holders for _, item in items_of(each) if is_array(item)}

    def followed(self) -> set[int]:
        """The ids of those that a restore may fill only as `claims` says."""
        return set(map(id, self._first.values()))

    def rejoin(self, record: Record, loaded: Flattener, made: dict[str, Any]) -> None:
        """Puts the intended container where a `load_state_dict` has put a copy.

        `made` has what the restore itself has filled, by its first place.
        """
        same, claims, chosen = record.get("containers", {}), self.claims(record), dict(made)
        for place, owner in loaded.mutable_owners.items():
            now, first = loaded.mutable[place], same.get(place, place)
            if first not in chosen:
                claim = claims.get(first)
                chosen[first] = refill(claim, now) if fits(claim, now) else now
            if chosen[first] is not now:
                for holder, key in holders_of(loaded.code[owner], now):
                    with suppress(TypeError):  # It is in a tuple. `restored` then says so.
                        holder[key] = chosen[first]

    def restored(self, record: Record, flat: Flattener) -> None:
        """Call after a restore. Raises `UsageError` if two places no longer hold the same."""
        for place, first in record.get("containers", {}).items():
            if flat.mutable.get(place) is not flat.mutable.get(first):
                raise UsageError(
                    f"state {place!r} was the same object as {first!r} when it was saved, and is "
                    "not after a restore; let load_state_dict keep it in an attribute"
                )
        moved = record.get("moved", {})
        # After an earlier snapshot, what lies at a place stands for the one that has died since.
        self._first |= {x: flat.mutable[x] for x in self._gone - moved.keys() if x in flat.mutable}
        self._gone = {label for label, place in moved.items() if place is False}
        self._first = {x: each for x, each in self._first.items() if x not in self._gone}

    def _forget_the_dead(self) -> None:
        """Lists and dicts have no weak references. One that dies may free others."""
        while dead := [label for label in self._first if not _references(self._first, label)]:
            self._gone.update(dead)
            self._first = {x: each for x, each in self._first.items() if x not in self._gone}


def fits(target: Any, value: Any) -> bool:
    """Whether `refill` can make `target` equal to `value`."""
    if type(target) is not type(value):
        return False
    if type(target) is tuple:
        return list(map(id, target)) == list(map(id, value))
    options = "maxlen", "default_factory"
    same_options = all(getattr(target, x, None) == getattr(value, x, None) for x in options)
    return same_options and generators.kind_of(target) == generators.kind_of(value)


def refill(target: Any, value: Any) -> Any:
    if target is value or type(target) is tuple:
        return target
    if (kind := generators.kind_of(value)) is not None:
        return generators.with_state(kind, generators.get_state(value), target)
    target.clear()
    (target.update if isinstance(target, dict | set) else target.extend)(value)
    return target


def _lasting(values: dict[Any, Any]) -> tuple[dict[str, Any], list[str], dict[str, str]]:
    """By first place, all that no `state_dict` made afresh.

    Also those of their places that are in objects, and all `_later_places`.
    """
    flat, again = Flattener(), Flattener()
    flat.flatten(values, "")
    again.flatten(values, "")
    kept = set(map(id, again.mutable.values()))
    places = _first_places(flat.mutable)
    lasting = {place: flat.mutable[place] for key, place in places.items() if key in kept}
    inside = [place for place in lasting if place in flat.mutable_owners]
    return lasting, inside, _later_places(flat.mutable)


def _later_places(mutable: dict[str, Any]) -> dict[str, str]:
    """Each place that holds the very same as an earlier one, with the first of those."""
    places = _first_places(mutable)
    same = {x: places[id(each)] for x, each in mutable.items() if type(each) is not tuple}
    return {place: first for place, first in same.items() if place != first}


def _first_places(mutable: dict[str, Any]) -> dict[int, str]:
    return {id(each): place for place, each in reversed(mutable.items())}


def _references(things: dict[str, Any], label: str) -> int:
    """How many there are besides that from `things`."""
    alone = {label: object()}
    return sys.getrefcount(things[label]) - sys.getrefcount(alone[label])

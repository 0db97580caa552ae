"""Which list, dict, set or generator lies at each place of the state.

The program's variables may refer to those that the state had at `join`. A restore fills such a one
in place if it is still in the state, and otherwise leaves it alone. The record has these keys:

    first       The places that hold the very one that they held at `join`.
    moved       place -> the place at `join` of the one that lies there now.
    containers  place -> an earlier place that holds the very same one.
    bits        place of a later generator of NumPy's -> whose bit generator it shares: a place at
                `join`, or "+" and the first place that has it now.
"""

import sys
from collections import Counter
from typing import Any

from samestep.core.errors import UsageError
from samestep.state import generators
from samestep.state.holders import exchange
from samestep.state.tree import Flattener

Record = dict[str, Any]


class Identities:
    def __init__(self, flat: Flattener, again: Flattener, *, ignored: set[int]) -> None:
        """It takes two walks of the state, to leave out what a `state_dict` makes afresh."""
        lasting = set(map(id, again.mutable.values())) - ignored
        places = _first_places(flat.mutable)
        self.first = {x: flat.mutable[x] for key, x in places.items() if key in lasting}
        self.first_bits = _bits_in(self.first)

    def release(self) -> None:
        """Frees those that nothing else refers to, since they cannot come back into the state."""
        for was in reversed(list(self.first)):  # The outer ones first.
            if sys.getrefcount(self.first[was]) == 2:  # The table's reference, and the call's.
                del self.first[was]

    def describe(self, flat: Flattener) -> Record:
        places = _first_places(flat.mutable)
        labels = sorted((places[id(x)], was) for was, x in self.first.items() if id(x) in places)
        return {
            "first": [place for place, was in labels if place == was],
            "moved": {place: was for place, was in labels if place != was},
            "containers": later_places(flat.mutable),
            "bits": self._shared_bits(flat, set(places.values()) - dict(labels).keys()),
        }

    def _shared_bits(self, flat: Flattener, later: set[str]) -> dict[str, str]:
        labels = {id(bits): was for was, bits in sorted(self.first_bits.items())}
        held = _bits_in({place: each for place, each in flat.mutable.items() if place in later})
        found = {x: labels.setdefault(id(bits), f"+{x}") for x, bits in held.items()}
        counts = Counter([*found.values(), *self.first_bits])
        return {place: label for place, label in found.items() if counts[label] > 1}

    def claims(self, record: Record) -> dict[str, Any]:
        """What a restore must fill and put at each place."""
        return {x: self.first[was] for x, was in _labels(record).items() if was in self.first}

    def rejoin(self, record: Record, loaded: Flattener, made: dict[str, Any]) -> None:
        """Puts the intended container where a `load_state_dict` has put a copy.

        `made` has what the restore itself has filled, by its first place.
        """
        same, claims, chosen = record.get("containers", {}), self.claims(record), dict(made)
        intended, owners = {}, {}
        for place, owner in loaded.mutable_owners.items():
            now, first = loaded.mutable[place], same.get(place, place)
            if first not in chosen:
                claim = claims.get(first)
                chosen[first] = refill(claim, now) if fits(claim, now) else now
            if chosen[first] is not now:
                intended[id(now)], owners[owner] = chosen[first], loaded.code[owner]
        exchange(owners.values(), lambda item: intended.get(id(item), item))

    def restored(self, record: Record, flat: Flattener) -> None:
        """Call after a restore. Raises `UsageError` if two places no longer hold the same."""
        for place, first in record.get("containers", {}).items():
            if flat.mutable.get(place) is not flat.mutable.get(first):
                raise UsageError(
                    f"state {place!r} was the same object as {first!r} when it was saved, and is "
                    "not after a restore; let load_state_dict keep it in an attribute"
                )
        # Where this worker had no such one, or an object has kept a copy, that stands for it.
        present = set(map(id, flat.mutable.values()))
        self.first = {was: each for was, each in self.first.items() if id(each) not in present}
        self.first |= {was: flat.mutable[place] for place, was in _labels(record).items()}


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


def later_places(mutable: dict[str, Any]) -> dict[str, str]:
    """Each place that holds the very same as an earlier one, with the first of those."""
    places = _first_places(mutable)
    same = {x: places[id(each)] for x, each in mutable.items() if type(each) is not tuple}
    return {place: first for place, first in same.items() if place != first}


def _bits_in(values: dict[str, Any]) -> dict[str, Any]:
    return {x: bits for x, each in values.items() if (bits := generators.bits_of(each))}


def _labels(record: Record) -> dict[str, str]:
    return {**{place: place for place in record.get("first", ())}, **record.get("moved", {})}


def _first_places(mutable: dict[str, Any]) -> dict[int, str]:
    return {id(each): place for place, each in reversed(mutable.items())}

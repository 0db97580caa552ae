"""Keeps a `load_state_dict` that writes in place away from what has left the state.

A new worker's objects still hold all that they held at `join`. So wherever the saved state has
something else, they are given a copy to load into. If one turns out not to be what the object
lists, as with an attribute that keeps the first weights as a baseline, the original goes back.
"""

import copy
from typing import Any

from samestep.core.errors import UsageError
from samestep.state import generators
from samestep.state.addresses import MemoryPlace, overlapping, place_of
from samestep.state.aliasing import Arrays, readable, views_of
from samestep.state.digest import array_digest, digests
from samestep.state.holders import Spot, exchange, spots
from samestep.state.tensors import is_tensor, is_trainable
from samestep.state.tree import CONTAINERS, Flattener, items_of


class Departed:
    def __init__(self, flat: Flattener, claims: dict[str, Any], same: dict[str, str]) -> None:
        """Takes the containers and generators out of reach. See `Identities.claims`."""
        places = [
            place
            for place in flat.mutable_owners
            if claims.get(same.get(place, place)) is not flat.mutable[place]
        ]
        ids, claimed = {id(flat.mutable[x]) for x in places}, set(map(id, claims.values()))
        owners = {flat.mutable_owners[place] for place in places}
        self._changes = exchange(
            (flat.code[name] for name in sorted(owners)), lambda x: _copy(x) if id(x) in ids else x
        )
        gone = {x: flat.mutable[x] for x in places if id(flat.mutable[x]) not in claimed}
        self._watched = [(name, each, _content(each)) for name, each in gone.items()]
        self._parameters: list[tuple[Any, Any]] = []

    def spare_arrays(self, flat: Flattener, targets: Arrays) -> None:
        """Takes the arrays out of reach. `targets` are where the saved ones are to lie."""
        now = views_of({name: flat.sources[name] for name in flat.owners})
        moved = {
            name: array
            for name, array in now.items()
            if array.size and (name not in targets or place_of(targets[name]) != place_of(array))
        }
        used = _meeting(moved, targets)
        gone = {name: array for name, array in moved.items() if name not in used}
        self._watched += [(name, each, _content(each)) for name, each in gone.items()]
        owners = [flat.code[name] for name in sorted({flat.owners[name] for name in moved})]
        held = list(spots(owners))
        views = {n: view for n, (_, x) in enumerate(held) if (view := readable(x)) is not None}
        places: set[MemoryPlace] = set(map(place_of, moved.values()))
        numbers = _meeting(views, gone) | {n for n, x in views.items() if place_of(x) in places}
        listed = set(map(id, flat.sources.values()))
        for spot, old in (held[number] for number in sorted(numbers)):
            self._lend_copy(spot, old, is_listed=id(old) in listed)

    def _lend_copy(self, spot: Spot, old: Any, *, is_listed: bool) -> None:
        if is_trainable(old) and not is_listed:  # A layer's, to which optimizers refer.
            self._parameters.append((old, old.data))
            old.data = old.data.clone()
        else:
            spot.put(new := _copy(old))
            self._changes.append((spot, old, new))

    def finish(self, flat: Flattener) -> None:
        """Call after loading. Raises `UsageError` if an object has reached one all the same."""
        lent = [each for _, _, each in self._changes] + [each for each, _ in self._parameters]
        views = {id(each): view for each in lent if (view := readable(each)) is not None}
        in_state = _meeting(views, views_of(flat.sources)) | set(map(id, flat.mutable.values()))
        for spot, old, new in reversed(self._changes):
            if id(new) not in in_state and spot.get() is new and _content(new) == _content(old):
                spot.put(old)
        for parameter, data in reversed(self._parameters):
            if id(parameter) not in in_state:
                parameter.data = data
        for name, each, content in self._watched:
            if _content(each) != content:
                raise UsageError(
                    f"state {name!r} was replaced during training, but load_state_dict writes into "
                    "the first one; let it assign what it is given, or keep that in an attribute"
                )


def _meeting(arrays: dict[Any, Any], others: Arrays) -> set[Any]:
    """The keys of the arrays whose memory overlaps that of any of the `others`."""
    both = {(True, k): x for k, x in others.items()} | {(False, k): x for k, x in arrays.items()}
    return {key for group in overlapping(both) if group[0][0] for other, key in group if not other}


def _copy(value: Any) -> Any:
    if is_trainable(value) or generators.kind_of(value):
        return copy.deepcopy(value)
    return value.detach().clone() if is_tensor(value) else copy.copy(value)


def _content(value: Any) -> object:
    """It changes if the value is written into, and not if one of its items is."""
    if (array := readable(value)) is not None:
        return array_digest(array)
    if type(value) in CONTAINERS:
        return [(key, id(item)) for key, item in items_of(value)]
    return digests({"": value})

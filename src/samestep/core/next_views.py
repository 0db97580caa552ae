"""A view is stored and sent as its difference from the last, so its size is that of the change."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from samestep.core.entries import Entry, NextView, View
from samestep.core.errors import DataError

_INHERITED = {"policy": None, "shared": "", "launch": None}


def shortened(last: View | None, view: View) -> View | NextView:
    """A view stays whole if it keeps no machine, as a run's first does, or has other options."""
    if last is None or any(getattr(last, x) != getattr(view, x) for x in _INHERITED):
        return view
    places = {machine: place for place, machine in enumerate(last.machines)}
    kept, joined = [-1], []
    for place, machine in enumerate(view.machines):
        if places.get(machine, -1) > kept[-1]:
            kept.append(places[machine])
        else:  # One that has moved leaves, and joins again.
            joined.append((place, machine))
    if len(joined) == len(view.machines) or view.number != last.number + 1:
        return view
    left = sorted({*range(len(last.machines))}.difference(kept))
    return NextView(replace(view, machines=(), **_INHERITED), tuple(left), tuple(joined))


def whole(last: View | None, change: NextView) -> View:
    if last is None or not change.follows(last):
        raise DataError(f"the ledger lacks the view before view {change.view.number}")
    left = set(change.left)
    machines = [each for place, each in enumerate(last.machines) if place not in left]
    for place, machine in change.joined:
        machines.insert(place, machine)
    inherited = {name: getattr(last, name) for name in _INHERITED}
    return replace(change.view, machines=tuple(machines), **inherited)


def with_whole_views(entries: Iterable[Entry]) -> Iterator[Entry]:
    """If these are not a ledger's first, the views before their first whole one stay short."""
    last = None
    for each in entries:
        entry = whole(last, each) if last and isinstance(each, NextView) else each
        last = entry if isinstance(entry, View) else last
        yield entry

"""Which machines hold each piece. No result depends on it.

The machines that hold a piece are its *copyset*. With few copysets, machines that go at once seldom
make up a whole one. So at first they sit in *circles* of `copies`, and the last circle also takes
those that are left over. When the machines change, the copysets are mended where they lie. See
journal/placement.md.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from heapq import heapreplace

from samestep.core.entries import Machine, Placement, View
from samestep.core.shards.mending import FULLEST, Copyset, mended


def holders_of(placement: Placement, piece: int) -> tuple[int, ...]:
    """The places that hold the piece. The first is its owner."""
    return placement.copysets[placement.owners[piece]]


def holders(placement: Placement) -> list[tuple[int, ...]]:
    return [placement.copysets[each] for each in placement.owners]


def copies_within(view: View) -> Counter[int]:
    """For each piece that must move, how many of the view's machines at work have it."""
    stock = view.shards.stock if view.shards else ()
    at_work = {each for each in view.machines if each.id not in view.behind}
    return Counter(piece for each in stock if each.machine in at_work for piece in each.pieces)


def place(
    machines: Mapping[int, Machine],
    copies: int,
    lengths: Sequence[int],
    before: tuple[Placement, Sequence[Machine]] | None = None,
    stock: Mapping[Machine, Collection[int]] | None = None,
    fullest: float = FULLEST,
) -> Placement:
    """Places pieces of these lengths on `machines`, which are given by their places.

    `before` is the last placement, and the machines at its places. `stock` has each machine's
    pieces now. If none has any, as after the loss of a piece, there is nothing to mend.
    """
    zones = {place: machine.zone for place, machine in machines.items()}
    places = {machine: place for place, machine in machines.items()}
    was = {at: places[x] for at, x in enumerate(before[1] if before else ()) if x in places}
    is_empty = stock is not None and not any(stock.values())
    if before is None or is_empty or not (before[0].copysets and was):
        sets = _in_circles(zones, copies, lengths)
    else:
        sets = [frozenset(was[at] for at in each if at in was) for each in holders(before[0])]
        if copies != before[0].copies or [*map(was.get, before[0].seats)] != [*machines]:
            spare = {places[x]: has for x, has in (stock or {}).items() if x in places}
            sets = mended(sets, spare, zones, copies, lengths, fullest)
    return _placement(copies, (*machines,), sets, _owners(sets, lengths, {}))


def owned_by_speed(
    placement: Placement, lengths: Sequence[int], speeds: Mapping[int, float]
) -> Placement:
    """The same holders, with owners whose loads follow `speeds`. A place that has none has 1."""
    sets = list(map(frozenset, holders(placement)))
    return _placement(placement.copies, placement.seats, sets, _owners(sets, lengths, speeds))


def _placement(
    copies: int, seats: tuple[int, ...], sets: Sequence[Copyset], owners: Sequence[int]
) -> Placement:
    ordered = [(owner, *sorted(each - {owner})) for owner, each in zip(owners, sets, strict=True)]
    table = {each: number for number, each in enumerate(sorted(set(ordered)))}
    return Placement(copies, seats, tuple(table[each] for each in ordered), (*table,))


def _in_circles(zones: Mapping[int, str], copies: int, lengths: Sequence[int]) -> list[Copyset]:
    """Each zone's machines are spaced evenly, since only neighbours share a piece."""
    sizes, seen, turns = Counter(zones.values()), Counter[str](), {}
    for place, zone in zones.items():
        turns[place] = (seen[zone] + 0.5) / sizes[zone], zone
        seen[zone] += 1
    seats, last = sorted(zones, key=turns.__getitem__), max(len(zones) // copies - 1, 0) * copies
    loads, sets = [(0, seat) for seat in range(len(seats))], dict[int, Copyset]()
    for piece in _longest_first(lengths):
        load, seat = loads[0]
        heapreplace(loads, (load + lengths[piece], seat))
        first = min(seat - seat % copies, last)
        circle = seats[first:] if first == last else seats[first : first + copies]
        sets[piece] = frozenset(circle[(seat - first + x) % len(circle)] for x in range(copies))
    return [sets[piece] for piece in range(len(lengths))]


def _owners(
    sets: Sequence[Copyset], lengths: Sequence[int], speeds: Mapping[int, float]
) -> list[int]:
    """Every machine sends an owner its gradients, so the owners' loads must be even too."""
    owners, loads = dict[int, int](), Counter[int]()
    pieces, has_changed = _longest_first(lengths), True
    while has_changed:
        has_changed = False
        for piece in pieces:
            if (old := owners.get(piece)) is not None:
                loads[old] -= lengths[piece]
            ends = {x: (loads[x] + lengths[piece]) / speeds.get(x, 1) for x in sets[piece]}
            _, _, owners[piece] = min((end, x != old, x) for x, end in ends.items())
            loads[owners[piece]] += lengths[piece]
            has_changed |= owners[piece] != old
    return [owners[piece] for piece in range(len(lengths))]


def _longest_first(lengths: Sequence[int]) -> list[int]:
    return sorted(range(len(lengths)), key=lambda piece: -lengths[piece])

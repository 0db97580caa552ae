"""The first design of the placement, kept for comparison. No result depends on it.

Machines sit in *circles* of `copies`, and the last circle also takes those that are left over. A
piece is held by its owner and the next machines of that circle, its *copyset*. So there are few
copysets, and machines that go at once seldom make up a whole one. See journal/placement.md.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import combinations

from samestep.core.entries import Machine, Placement

Circle = list[Machine]


def circle_of(seat: int, seats: int, copies: int) -> range:
    last = max(seats // copies - 1, 0) * copies
    first = min(seat - seat % copies, last)
    return range(first, seats if first == last else first + copies)


def copyset(seat: int, seats: int, copies: int) -> list[int]:
    """The seats that hold the pieces which this one owns. It is the first of them."""
    circle = circle_of(seat, seats, copies)
    return [circle[(seat - circle[0] + turn) % len(circle)] for turn in range(min(copies, seats))]


def holders_of(placement: Placement, piece: int) -> tuple[int, ...]:
    """The places that hold the piece. The first is its owner."""
    seats = placement.seats
    return tuple(seats[x] for x in copyset(placement.owners[piece], len(seats), placement.copies))


def holders(placement: Placement) -> list[tuple[int, ...]]:
    return [holders_of(placement, piece) for piece in range(len(placement.owners))]


def place(
    machines: Mapping[int, Machine],
    copies: int,
    lengths: Sequence[int],
    before: tuple[Placement, Sequence[Machine]] | None = None,
    stock: Mapping[Machine, Collection[int]] | None = None,
) -> Placement:
    """Places pieces of these lengths evenly on `machines`, which are given by their places.

    `before` is the last placement and its view's machines. `stock` has each machine's pieces now.
    """
    seated = [before[1][place] for place in before[0].seats] if before else []
    seats = _seat(list(machines.values()), copies, seated)
    places = {machine: place for place, machine in machines.items()}
    all_stay = all(old == new or old not in places for old, new in zip(seated, seats, strict=False))
    if before and all_stay and (len(seats), copies) == (len(seated), before[0].copies):
        owners = before[0].owners
    else:
        owners = _owners(copies, lengths, [(stock or {}).get(machine, ()) for machine in seats])
    return Placement(copies, tuple(places[machine] for machine in seats), owners)


def _seat(machines: list[Machine], copies: int, seated: list[Machine]) -> list[Machine]:
    """Keeps the fullest circles together, and fills their gaps with the machines of the others."""
    here, sizes = set(machines), [len(each) for each in _circles(len(machines), copies)]
    old = [[seated[seat] for seat in each] for each in _circles(len(seated), copies)]
    if len(seated) != len(machines):
        old = sorted([[]] * len(sizes) + old, key=lambda each: len(here.intersection(each)))
        old = [[machine for machine in each if machine in here] for each in old[-len(sizes) :]]
    kept = [each[:size] for each, size in zip(old, sizes, strict=True)]
    circles = [[machine for machine in each if machine in here] for each in kept]
    free, taken = defaultdict[str, list[Machine]](list), set().union(*circles)
    for machine in machines:
        if machine not in taken:
            free[machine.zone].append(machine)
    for circle, was, size in zip(circles, kept, sizes, strict=True):
        for seat in (x for x in range(size) if x >= len(was) or was[x] not in here):
            zones = Counter(machine.zone for machine in circle)
            zone = min((x for x in free if free[x]), key=lambda x: (zones[x], -len(free[x])))
            circle.insert(seat, free[zone].pop(0))
    while _trade(circles):
        pass
    if len(circles[-1]) > copies:
        circles[-1] = _zones_in_turn(circles[-1])
    return [machine for circle in circles for machine in circle]


def _circles(seats: int, copies: int) -> Iterable[range]:
    return dict.fromkeys(circle_of(seat, seats, copies) for seat in range(seats))


def _trade(circles: list[Circle]) -> bool:
    """Exchanges two machines, if that spreads their circles over more zones."""
    kinds = {tuple(sorted(machine.zone for machine in each)): each for each in circles}
    for (ours, one), (theirs, other) in combinations(kinds.items(), 2):
        lead = Counter(ours)
        lead.subtract(theirs)
        given = max(range(len(one)), key=lambda seat: lead[one[seat].zone])
        taken = min(range(len(other)), key=lambda seat: lead[other[seat].zone])
        if lead[one[given].zone] - lead[other[taken].zone] > 2:
            one[given], other[taken] = other[taken], one[given]
            return True
    return False


def _zones_in_turn(circle: Circle) -> Circle:
    """Spaces each zone's machines evenly, since only neighbours share a piece in this circle."""
    sizes, seen, turns = Counter(machine.zone for machine in circle), Counter[str](), {}
    for machine in circle:
        turns[machine] = (seen[machine.zone] + 0.5) / sizes[machine.zone], machine.zone
        seen[machine.zone] += 1
    return sorted(circle, key=turns.__getitem__)


def _owners(copies: int, lengths: Sequence[int], stock: list[Collection[int]]) -> tuple[int, ...]:
    """Gives each piece to the copyset that has the most copies of it, among those with room."""
    seats, owners = range(len(stock)), dict[int, int]()
    overlaps = [Counter[int]() for _ in lengths]
    for owner in seats:
        for piece in (x for seat in copyset(owner, len(seats), copies) for x in stock[seat]):
            overlaps[piece][owner] += 1
    rooms = [sum(lengths) / len(seats)] * len(seats)
    longest_first = sorted(range(len(lengths)), key=lambda piece: -lengths[piece])
    usual = lengths[longest_first[len(lengths) // 2]]
    # One that is far longer than the rest chooses first, or it would find no room.
    rounds = [(0, [piece for piece in longest_first if lengths[piece] > 2 * usual])]
    rounds += ((least, longest_first) for least in range(min(copies, len(seats)), -1, -1))
    for least, pieces in rounds:
        for piece in (each for each in pieces if each not in owners):
            overlap, length = overlaps[piece], lengths[piece]
            near = [x for x in overlap if overlap[x] >= least and rooms[x] >= length / 2]
            if near or not least:
                best = max(near, key=lambda x: (overlap[x], rooms[x]), default=None)
                owners[piece] = max(seats, key=rooms.__getitem__) if best is None else best
                rooms[owners[piece]] -= length
    return tuple(owners[piece] for piece in range(len(lengths)))

"""Fits the copysets to other machines, and moves little more than it must.

Even loads, few copysets and little movement cannot all be had, so the first two get some slack.
journal/placement.md has what other values cost.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

Copyset = frozenset[int]

FULLEST, EMPTIEST = 1.2, 0.7  # What a machine may hold, in even shares.
COPYSETS_A_MACHINE = 0.9


def mended(
    sets: Sequence[Copyset],
    stock: Mapping[int, Collection[int]],
    zones: Mapping[int, str],
    copies: int,
    lengths: Sequence[int],
) -> list[Copyset]:
    """`sets` has each piece's holders that are left. `zones` has every place, and `stock` some."""
    mending = _Mending(zones, min(copies, len(zones)), lengths)
    for piece, each in enumerate(sets):
        mending.put(piece, each)
    mending.shed_copies()
    mending.add_copies(stock)
    mending.found_copysets()
    mending.spread_over_zones()
    mending.level()
    mending.dissolve()
    return [mending.sets[piece] for piece in range(len(sets))]


class _Mending:
    def __init__(self, zones: Mapping[int, str], copies: int, lengths: Sequence[int]) -> None:
        self.sets: dict[int, Copyset] = {}
        self._zones, self._copies, self._lengths = zones, copies, lengths
        self._groups: defaultdict[Copyset, dict[int, None]] = defaultdict(dict)  # Their pieces.
        self._loads = dict.fromkeys(zones, 0)
        self._share = share = sum(lengths) * copies / len(zones)
        self._most, self._least = FULLEST * share, EMPTIEST * share

    def put(self, piece: int, new: Copyset) -> None:
        if (old := self.sets.get(piece)) is not None:
            del self._groups[old][piece]
            if not self._groups[old]:
                del self._groups[old]
            for place in old:
                self._loads[place] -= self._lengths[piece]
        self.sets[piece], self._groups[new][piece] = new, None
        for place in new:
            self._loads[place] += self._lengths[piece]

    def shed_copies(self) -> None:
        for piece in self.sets:
            while len(old := self.sets[piece]) > self._copies:
                _, _, giver = max((self._spread(old - {x}), self._loads[x], x) for x in old)
                self.put(piece, old - {giver})

    def add_copies(self, stock: Mapping[int, Collection[int]]) -> None:
        """One machine takes all that it has room for, since each further one makes a copyset."""
        while short := [each for each in self._groups if len(each) < self._copies]:
            old = max(short, key=self._size)
            first = next(iter(self._groups[old]))
            *_, taker = min(
                (
                    not self._fits(first, x),
                    -self._spread(old | {x}) * self._fits(first, x),
                    first not in stock.get(x, ()),
                    self._loads[x] >= self._least,
                    old | {x} not in self._groups,
                    self._loads[x],
                    x,
                )
                for x in self._zones
                if x not in old
            )
            self.put(first, old | {taker})
            self._give(old, None, taker)

    def found_copysets(self) -> None:
        """Machines that come together hold the same pieces, which they take from the fullest."""
        loads, spread = self._loads, min(len(set(self._zones.values())), self._copies)
        empty = [place for place, load in loads.items() if not load]
        while len(empty) >= self._copies:
            new: Copyset = frozenset()
            for _ in range(self._copies):
                _, at = min((-self._spread(new | {x}), at) for at, x in enumerate(empty))
                new |= {empty.pop(at)}
            while self._spread(new) == spread:
                old = max(self._groups, key=lambda each: sum(map(loads.__getitem__, each)))
                piece = next(reversed(self._groups[old]))
                if loads[min(new)] + self._lengths[piece] > self._share or old == new:
                    break
                self.put(piece, new)

    def spread_over_zones(self) -> None:
        for _ in range(self._copies - 1):
            for old in sorted(self._groups, key=self._spread):
                zones = Counter(self._zones[x] for x in old)
                crowded = [x for x in old if zones[self._zones[x]] > 1]
                takers = [x for x in self._zones if self._zones[x] not in zones] if crowded else []
                for taker in sorted(takers, key=self._loads.__getitem__):
                    self._give(old, max(crowded, key=self._loads.__getitem__), taker)

    def level(self) -> None:
        """Each move narrows the gap between two machines, so it comes to an end."""
        loads = self._loads
        while True:
            order = sorted(loads, key=loads.__getitem__)
            pairs = [
                (giver, taker)
                for taker in order
                for giver in reversed(order)
                if loads[taker] < self._least or loads[giver] > self._most
                if loads[giver] > loads[taker]
            ]
            if any(self._relieve(*pair) for pair in pairs):
                continue
            # A machine's memory counts for more than the zones.
            overfull = (pair for pair in pairs if loads[pair[0]] > self._most)
            if not any(self._relieve(*pair, keeps_zones=False) for pair in overfull):
                return

    def dissolve(self) -> None:
        """Gives the pieces of the smallest copysets to those that are most like them."""
        for old in sorted(self._groups, key=self._size):
            if len(self._groups) <= COPYSETS_A_MACHINE * len(self._zones) or len(old) == 1:
                return
            others = [x for x in self._groups if x != old and self._spread(x) >= self._spread(old)]
            others = [each for each in others if len(each - old) == 1]
            others.sort(key=self._size, reverse=True)
            pieces = [*self._groups.get(old, ())]
            for piece in pieces:
                fitting = (x for x in others if all(self._fits(piece, at) for at in x - old))
                self.put(piece, next(fitting, old))
            for piece in pieces if old in self._groups else ():  # No part of it is worth moving.
                self.put(piece, old)

    def _relieve(self, giver: int, taker: int, *, keeps_zones: bool = True) -> bool:
        """Prefers a copyset that goes whole, or into one that is there. Returns whether one did."""
        gap = self._loads[giver] - self._loads[taker]
        most = min(self._most - self._loads[taker], self._loads[giver] - self._least, gap - 1)
        choices = [
            (new not in self._groups, self._size(old) > most, -self._size(old), [*old], old)
            for old in self._groups
            if giver in old and taker not in old
            if self._spread(new := old - {giver} | {taker}) >= self._spread(old) * keeps_zones
        ]
        return any(self._give(old, giver, taker, most) for *_, old in sorted(choices))

    def _give(self, old: Copyset, giver: int | None, taker: int, most: float = 1e30) -> bool:
        """Moves up to `most` elements of a copyset, as far as the taker has room."""
        given = 0
        for piece in [*self._groups.get(old, ())]:
            if self._fits(piece, taker) and given + self._lengths[piece] <= most:
                self.put(piece, frozenset(x for x in (*old, taker) if x != giver))
                given += self._lengths[piece]
        return given > 0

    def _fits(self, piece: int, place: int) -> bool:
        load = self._loads[place]
        return not load or load + self._lengths[piece] <= self._most

    def _size(self, copyset: Copyset) -> int:
        return sum(self._lengths[piece] for piece in self._groups[copyset])

    def _spread(self, copyset: Copyset) -> int:
        return len({self._zones[place] for place in copyset})

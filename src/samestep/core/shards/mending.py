"""Fits the copysets to other machines, and moves little more than it must.

Even loads, few copysets and little movement cannot all be had, so the first two get some slack.
journal/placement.md has what other values cost.

This runs on the leader's event loop, so no choice may look at every machine or every copyset. It
looks at a few of the emptiest machines, and at the copysets of the machines that it concerns.
"""

from bisect import bisect_left, insort
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from heapq import heapify, heappop, heappush
from itertools import chain, zip_longest

Copyset = frozenset[int]

FULLEST, EMPTIEST = 1.2, 0.7  # What a machine may hold, in even shares.
COPYSETS_A_MACHINE = 0.9
_TAKERS, _ZONES = 32, 8  # A choice looks at so many of the emptiest, and at so many zones' own.
_MISFITS = 128  # A move gives up after so many pieces that do not fit.


def mended(
    sets: Sequence[Copyset],
    stock: Mapping[int, Collection[int]],
    zones: Mapping[int, str],
    copies: int,
    lengths: Sequence[int],
    fullest: float = FULLEST,
) -> list[Copyset]:
    """`sets` has each piece's holders that are left. `zones` has every place, and `stock` some."""
    mending = _Mending(zones, min(copies, len(zones)), lengths, fullest)
    for piece, each in enumerate(sets):
        mending.put(piece, each)
    mending.shed_copies()
    mending.add_copies(stock)
    mending.found_copysets()
    mending.spread_over_zones()
    mending.level()
    mending.dissolve()
    return [mending.sets[piece] for piece in range(len(sets))]


class _Loads(dict[int, int]):
    """The elements that each place holds, kept in order too."""

    def __init__(self, zones: Mapping[int, str]) -> None:
        super().__init__(dict.fromkeys(zones, 0))
        self._zones, self._order = zones, sorted((0, place) for place in zones)
        self._by_zone: defaultdict[str, list[tuple[int, int]]] = defaultdict(list)
        for _, place in self._order:
            self._by_zone[zones[place]].append((0, place))
        self._largest = sorted(self._by_zone.values(), key=len)[-_ZONES:]

    def add(self, place: int, elements: int) -> None:
        old = self[place]
        self[place] = old + elements
        for order in self._order, self._by_zone[self._zones[place]]:
            del order[bisect_left(order, (old, place))]
            insort(order, (old + elements, place))

    def fullest(self) -> int:
        return self._order[-1][1]

    def emptiest(self, of_each_zone: int) -> list[int]:
        """In order. They may all be of one zone, so the largest zones add their own."""
        own = (order[:of_each_zone] for order in self._largest)
        return [place for _, place in sorted({*chain(self._order[:_TAKERS], *own)})]


class _Mending:
    def __init__(
        self, zones: Mapping[int, str], copies: int, lengths: Sequence[int], fullest: float
    ) -> None:
        self.sets: dict[int, Copyset] = {}
        self._zones, self._copies, self._lengths = zones, copies, lengths
        self._groups: dict[Copyset, dict[int, None]] = {}  # Their pieces,
        self._sizes = Counter[Copyset]()  # and those pieces' elements.
        self._groups_at: dict[int, dict[Copyset, None]] = {place: {} for place in zones}
        self._loads = _Loads(zones)
        self._had: dict[int, Copyset] = {}  # Each piece's holders at first.
        self._given = Counter[int]()  # By place, the elements that it had and is to give up.
        self._share = share = sum(lengths) * copies / len(zones)
        self._most, self._least = fullest * share, EMPTIEST * share

    def put(self, piece: int, new: Copyset) -> None:
        length, old = self._lengths[piece], self.sets.get(piece, frozenset())
        had = self._had.setdefault(piece, new)
        if piece in self.sets:
            for place in (old ^ new) & had:
                self._given[place] += -length if place in new else length
            self._sizes[old] -= length
            del self._groups[old][piece]
            if not self._groups[old]:
                del self._groups[old]
                for place in old:
                    del self._groups_at[place][old]
        if new not in self._groups:
            self._groups[new] = {}
            for place in new:
                self._groups_at[place][new] = None
        self.sets[piece], self._groups[new][piece] = new, None
        self._sizes[new] += length
        for place in old ^ new:
            self._loads.add(place, length if place in new else -length)

    def shed_copies(self) -> None:
        for piece in self.sets:
            while len(old := self.sets[piece]) > self._copies:
                _, _, giver = max((self._spread(old - {x}), self._loads[x], x) for x in old)
                self.put(piece, old - {giver})

    def add_copies(self, stock: Mapping[int, Collection[int]]) -> None:
        """One machine takes all that it has room for, since each further one makes a copyset."""
        stockists = defaultdict[int, list[int]](list)
        for place, pieces in stock.items():
            for piece in pieces:
                stockists[piece].append(place)
        short = [(-self._sizes[x], sorted(x)) for x in self._groups if len(x) < self._copies]
        heapify(short)
        while short:
            size, places = heappop(short)
            if (old := frozenset(places)) not in self._groups or self._sizes[old] != -size:
                continue  # It has changed since, and has another entry.
            first = next(iter(self._groups[old]))
            new = old | {taker := self._taker(old, first, stockists[first])}
            self.put(first, new)
            self._give(old, None, taker)
            for each in old, new:
                if len(each) < self._copies:
                    heappush(short, (-self._sizes[each], sorted(each)))

    def found_copysets(self) -> None:
        """Machines that come together hold the same pieces, which they take from the fullest."""
        loads, spread = self._loads, min(len(set(self._zones.values())), self._copies)
        by_zone = defaultdict[str, list[int]](list)
        for place in (place for place, load in loads.items() if not load):
            by_zone[self._zones[place]].append(place)
        empty = [x for row in zip_longest(*by_zone.values()) for x in row if x is not None]
        for end in range(self._copies, len(empty) + 1, self._copies):
            new = frozenset(empty[end - self._copies : end])
            while self._spread(new) == spread and (olds := self._groups_at[loads.fullest()]):
                old = max(olds, key=lambda each: sum(map(loads.__getitem__, each)))
                piece = next(reversed(self._groups[old]))
                if loads[min(new)] + self._lengths[piece] > self._share or old == new:
                    break
                self.put(piece, new)

    def spread_over_zones(self) -> None:
        most = min(len(set(self._zones.values())), self._copies)
        for _ in range(self._copies - 1):
            for old in sorted(self._groups, key=self._spread):
                zones = Counter(self._zones[x] for x in old)
                crowded = [x for x in old if zones[self._zones[x]] > 1]
                while len(zones) < most and old in self._groups:
                    giver = max(crowded, key=self._loads.__getitem__)
                    takers = (x for x in self._takers() if self._zones[x] not in zones)
                    if not any(self._give(old, giver, taker) for taker in takers):
                        break

    def level(self) -> None:
        """The fullest machine gives first. One that finds no taker is not asked again."""
        loads = self._loads
        for keeps_zones in True, False:  # A machine's memory counts for more than the zones.
            givers = sorted((-load, place) for place, load in loads.items() if load)
            while givers:
                _, giver = heappop(givers)
                is_overfull = loads[giver] > self._most
                if (keeps_zones or is_overfull) and any(
                    self._relieve(giver, taker, keeps_zones=keeps_zones)
                    for taker in self._takers_from(giver)
                    if is_overfull or loads[taker] < self._least
                ):
                    heappush(givers, (-loads[giver], giver))

    def dissolve(self) -> None:
        """Gives the pieces of the smallest copysets to those that are most like them."""
        for old in sorted(self._groups, key=self._size):
            if len(self._groups) <= COPYSETS_A_MACHINE * len(self._zones) or len(old) == 1:
                return
            near = dict.fromkeys(x for at in sorted(old) for x in self._groups_at[at])
            others = [x for x in near if len(x - old) == 1 and self._spread(x) >= self._spread(old)]
            others.sort(key=self._size, reverse=True)
            pieces = [*self._groups.get(old, ())]
            for piece in pieces:
                fitting = (x for x in others if all(self._has_room(piece, at) for at in x - old))
                self.put(piece, next(fitting, old))
            for piece in pieces if old in self._groups else ():  # No part of it is worth moving.
                self.put(piece, old)

    def _takers(self) -> list[int]:
        return self._loads.emptiest(self._copies)

    def _taker(self, old: Copyset, piece: int, stockists: Collection[int]) -> int:
        """The best place for a further copy: an empty one, one that has it, or a partner."""
        partners = (each for at in sorted(old)[:1] for each in self._groups_at[at] if each > old)
        *_, taker = min(
            (
                not self._fits(piece, x),
                -self._spread(old | {x}) * self._fits(piece, x),
                x not in stockists,
                self._loads[x] >= self._least,
                old | {x} not in self._groups,
                self._loads[x],
                x,
            )
            for x in {*chain(self._takers(), stockists, *partners)} - old
        )
        return taker

    def _takers_from(self, giver: int) -> list[int]:
        """Those that could take the giver's shortest piece. Any that has given comes later."""
        pieces = chain.from_iterable(self._groups[each] for each in self._groups_at[giver])
        shortest = min(map(self._lengths.__getitem__, pieces), default=0)
        takers = (x for x in self._takers() if self._movable(giver, x) >= shortest)
        return sorted(takers, key=lambda x: self._loads[x] + self._given[x])

    def _movable(self, giver: int, taker: int) -> float:
        """Each move narrows the gap between two machines, so the moves come to an end."""
        gives, takes = self._loads[giver], self._loads[taker]
        return min(self._most - takes, gives - self._least, gives - takes - 1)

    def _relieve(self, giver: int, taker: int, *, keeps_zones: bool) -> bool:
        """Prefers a copyset that goes whole, or into one that is there. Returns whether one did."""
        most = self._movable(giver, taker)
        choices = [
            (new not in self._groups, self._size(old) > most, -self._size(old), [*old], old)
            for old in self._groups_at[giver]
            if taker not in old
            if self._spread(new := old - {giver} | {taker}) >= self._spread(old) * keeps_zones
        ]
        return any(self._give(old, giver, taker, most) for *_, old in sorted(choices))

    def _give(self, old: Copyset, giver: int | None, taker: int, most: float = 1e30) -> bool:
        """Moves up to `most` elements of a copyset, as far as the taker has room."""
        given, misfits, new = 0, 0, frozenset(x for x in (*old, taker) if x != giver)
        for piece in [*self._groups.get(old, ())]:
            if self._fits(piece, taker) and given + self._lengths[piece] <= most:
                self.put(piece, new)
                given += self._lengths[piece]
            elif (misfits := misfits + 1) == _MISFITS:
                break
        return given > 0

    def _fits(self, piece: int, place: int) -> bool:
        load = self._loads[place]
        return not load or load + self._lengths[piece] <= self._most

    def _has_room(self, piece: int, place: int) -> bool:
        """A machine keeps what it gives up until the step has ended, so that takes room too."""
        kept = 0 if place in self._had[piece] else self._given[place]
        return self._loads[place] + kept + self._lengths[piece] <= self._most

    def _size(self, copyset: Copyset) -> int:
        return self._sizes[copyset]

    def _spread(self, copyset: Copyset) -> int:
        return len({self._zones[place] for place in copyset})

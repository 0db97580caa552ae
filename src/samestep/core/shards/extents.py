"""Which stretches of some slabs are free. It knows only numbers. See journal/arena.md."""

from bisect import bisect_left, insort
from typing import NamedTuple


class Extent(NamedTuple):
    """The fields are in the order in which gaps are preferred."""

    size: int
    slab: int
    start: int


class Extents:
    """A request gets the smallest gap that holds it, and neighbouring gaps are always joined."""

    def __init__(self) -> None:
        self.total = 0  # The bytes of all slabs.
        self._slabs: dict[int, int] = {}  # Their sizes.
        self._gaps: list[Extent] = []  # Sorted.
        self._starts: dict[tuple[int, int], Extent] = {}  # By slab and offset.
        self._stops: dict[tuple[int, int], Extent] = {}

    def add_slab(self, slab: int, size: int) -> None:
        assert slab not in self._slabs
        self._slabs[slab] = size
        self.total += size
        self._note(Extent(size, slab, 0))

    def drop_idle_slab(self) -> int | None:
        """Removes the smallest that is all free, if there is one, and returns its number."""
        gap = next((each for each in self._gaps if each.size == self._slabs[each.slab]), None)
        if gap is None:
            return None
        self._forget(gap)
        self.total -= self._slabs.pop(gap.slab)
        return gap.slab

    def take(self, size: int) -> Extent | None:
        assert size > 0
        at = bisect_left(self._gaps, (size,))
        if at == len(self._gaps):
            return None
        self._forget(gap := self._gaps[at])
        if gap.size > size:
            self._note(Extent(gap.size - size, gap.slab, gap.start + size))
        return gap._replace(size=size)

    def give_back(self, extent: Extent) -> None:
        slab, start, stop = extent.slab, extent.start, extent.start + extent.size
        assert (slab, start) not in self._starts and stop <= self._slabs[slab]
        if before := self._stops.get((slab, start)):
            self._forget(before)
            start = before.start
        if after := self._starts.get((slab, stop)):
            self._forget(after)
            stop += after.size
        self._note(Extent(stop - start, slab, start))

    def _note(self, gap: Extent) -> None:
        insort(self._gaps, gap)
        self._starts[gap.slab, gap.start] = self._stops[gap.slab, gap.start + gap.size] = gap

    def _forget(self, gap: Extent) -> None:
        del self._gaps[bisect_left(self._gaps, gap)]
        del self._starts[gap.slab, gap.start], self._stops[gap.slab, gap.start + gap.size]

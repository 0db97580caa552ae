"""Gives each slot its own stream of the global generators, in whatever order the parts are used.

Taking a part begins its stream. Reading its data goes back to that stream, where it was left.
"""

from collections.abc import Callable
from weakref import WeakValueDictionary

from samestep.worker.seeding import SavedGenerators, seed_generators

BEFORE_PARTS, AFTER_PARTS = -1, -2
"""Used in place of a slot, to seed the code before and after the parts alike on every rank."""


class Stream:
    """A slot's parts hold this, so nothing is kept for a slot that the program is done with."""

    def __init__(self) -> None:
        self.was_read = False
        self.saved: SavedGenerators | None = None


class Streams:
    def __init__(self, seed_of: Callable[[int], int]) -> None:
        self.slot = BEFORE_PARTS  # The one whose stream the generators are in.
        self._seed_of = seed_of
        self._streams: WeakValueDictionary[int, Stream] = WeakValueDictionary()
        self._closed = False

    def begin(self, slot: int) -> Stream:
        stream = self._streams.setdefault(slot, Stream())
        stream.was_read, stream.saved = False, None
        self._enter(slot, None)
        return stream

    def resume(self, slot: int) -> None:
        stream = self._streams[slot]
        if slot != self.slot:
            self._enter(slot, stream.saved)
        stream.was_read = True

    def close(self) -> None:
        """Call when the body has ended. From then on, using a part leaves the generators alone."""
        self._closed = True

    def _enter(self, slot: int, saved: SavedGenerators | None) -> None:
        if self._closed:
            return
        if (left := self._streams.get(self.slot)) and left.was_read:
            left.saved = SavedGenerators()
        self.slot = slot
        if saved is None:
            seed_generators(self._seed_of(slot))
        else:
            saved.restore()

"""How far the arena is to grow before an attempt asks for the room. No result depends on it.

Fresh pages may come slower than gradients do. But a program may leave most tensors without any, so
the arena stays within a few times what has been seen. See journal/the-real-tail.md.
"""

from collections.abc import Iterable

from samestep.core.entries import Budget, Sharding
from samestep.core.shards.budget import Sizes
from samestep.protocol.layout import MachineLayout
from samestep.protocol.ports import Arena

_LEAD = 4


class ArenaAhead:
    def __init__(
        self, arena: Arena, sharding: Sharding, layout: MachineLayout, budget: Budget
    ) -> None:
        self._arena, self._sharding, self._room = arena, sharding, budget.sending
        sizes, workers = Sizes.of(sharding), len(layout.ranks)
        # A newcomer that has no slots yet is soon to have its share.
        slots = min(layout.slots // len(layout.view.machines), budget.width)
        self._stacks = min(workers, slots) * sizes.stack(max(slots // workers, 1))
        self._weights, lengths = sizes.leaf, sharding.lengths
        self._longest = Sizes.of(sharding, [lengths.index(max(lengths))]).node
        self._used: set[int] = set()
        self._used_bytes = self._seen = self._expected = 0

    def note_gradients(self, pieces: Iterable[int]) -> None:
        new = set(pieces) - self._used
        self._used |= new
        self._used_bytes += Sizes.of(self._sharding, new).leaf

    def review(self, holds: int, *, has_copy: bool) -> None:
        """The workers have so many bytes of it. `has_copy` is as in `Gate.review`."""
        self._seen = max(self._seen, self._used_bytes, holds)
        expected = min(_LEAD * self._seen, self._stacks, self._room - self._weights * has_copy)
        if expected != self._expected:
            self._expected = expected
            self._arena.prepare(expected, self._longest)

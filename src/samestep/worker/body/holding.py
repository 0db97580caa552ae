"""The slots that one run of the body computes. With `balance` it claims them as it goes."""

from collections.abc import Sequence

from samestep.core.messages.workers import Go, Slots
from samestep.core.reduce import tree
from samestep.core.reduce.tree import Spans


class Holding:
    def __init__(self, go: Go) -> None:
        assignment = go.assignment
        self._all_work = assignment.all_work
        self._slots = assignment.slots
        self._last_rank: range | None = None
        self.slots: Sequence[int] = []  # In the order in which they are computed.
        self.spans: Spans = ()
        self.subtrees: Spans = ()  # Those that it adds up.
        self.complete, self.lingers = True, False
        if go.first is None:
            self.slots = self.likely = tree.cut(
                assignment.slots, assignment.world_size, assignment.rank
            )
            self.spans = tree.joined([(self.likely.start, self.likely.stop)])
            self.subtrees = tree.cover_all(self.spans, self._slots)
            self._last_rank = tree.cut(
                assignment.slots, assignment.world_size, assignment.world_size - 1
            )
        else:
            self.likely = range(*go.likely)
            self.add(go.first)

    def add(self, more: Slots) -> None:
        self.slots = [*self.slots, *(slot for span in more.spans for slot in range(*span))]
        self.spans, self.complete = tree.joined((*self.spans, *more.spans)), more.last
        self.subtrees += tree.cover_all(more.spans, self._slots)
        self.lingers = more.lingers

    def all_ranks_in(self, slots: range) -> bool:
        """Whether every rank holds one of `slots`, which must begin at 0. All ranks agree on it."""
        if self._last_rank is None:
            return self._all_work and len(slots) == self._slots
        return self._last_rank.start in slots

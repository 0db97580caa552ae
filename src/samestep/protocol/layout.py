"""What a view means for one machine: its ranks, its slots, and its place in each tree."""

from itertools import accumulate

from samestep.core import tree
from samestep.core.entries import Machine, View
from samestep.core.tree import Spans

VOTE_FAN_IN = 32
CHECKPOINT_COPIES = 3


def vote_team(place: int, machines: int) -> range:
    """The places whose votes merge with this one's. The first of them tells the leader."""
    size = VOTE_FAN_IN if machines > VOTE_FAN_IN else 1
    first = place - place % size
    return range(first, min(first + size, machines))


def vote_heads(view: View) -> tuple[Machine, ...]:
    return view.machines[:: len(vote_team(0, len(view.machines)))]


def checkpoint_writers(view: View) -> tuple[Machine, ...]:
    return view.machines[:CHECKPOINT_COPIES]


def ranks_by_place(view: View) -> list[range]:
    ends = accumulate(machine.workers for machine in view.machines)
    return [range(end - each.workers, end) for each, end in zip(view.machines, ends, strict=True)]


def slots_by_rank(slots: int, world_size: int, ranks: range) -> Spans:
    """The slots of these neighbouring ranks, in a job that does not balance."""
    first, last = (tree.cut(slots, world_size, rank) for rank in (ranks[0], ranks[-1]))
    return tree.joined([(first.start, last.stop)])


class Layout:
    def __init__(self, view: View, place: int, slots: int) -> None:
        self.view, self.place, self.slots = view, place, slots
        self.world_size = view.world_size
        ranks = ranks_by_place(view)
        self.ranks = ranks[place]
        self.slots_by_place = [slots_by_rank(slots, self.world_size, run) for run in ranks]
        self.own_slots = self.slots_by_place[place]
        self.slots_by_seat = [
            slots_by_rank(slots, self.world_size, range(rank, rank + 1)) for rank in self.ranks
        ]

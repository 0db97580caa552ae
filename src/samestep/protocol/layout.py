"""What a view means for one machine: its ranks, its slots, and with whom it merges votes.

A machine's place is its index in the view. The machines that follow take no part in an attempt, so
there it is the index among the others, the *contributors*.
"""

from collections.abc import Collection, Sequence
from itertools import accumulate

from msgspec.structs import replace

from samestep.core.entries import Machine, View
from samestep.core.reduce import tree
from samestep.core.reduce.spec import runs
from samestep.core.reduce.tree import Span, Spans

VOTE_FAN_IN = 32
CHECKPOINT_COPIES = 3


def contributors(view: View, following: Collection[int]) -> tuple[Machine, ...]:
    if not following:
        return view.machines
    return tuple(machine for machine in view.machines if machine.id not in following)


def among_contributors(view: View, following: Collection[int]) -> View:
    """The view as an attempt sees it. Only the whole view says which ranks a machine has."""
    return replace(view, machines=contributors(view, following)) if following else view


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


def even_counts(slots: int, machines: Sequence[Machine]) -> tuple[int, ...]:
    """Slots for each machine in proportion to its workers.

    Those left over go one each to the first machines.
    """
    world_size = sum(machine.workers for machine in machines)
    counts = [slots * machine.workers // world_size for machine in machines]
    over = slots - sum(counts)
    return tuple(count + (place < over) for place, count in enumerate(counts))


def aligned_slots(counts: Sequence[int]) -> list[Spans]:
    """That many slots for each machine, in one whole subtree for each binary digit of its count.

    A machine sends a vector for each of its subtrees, and no choice of slots could make fewer.
    """
    found: list[list[Span]] = [[] for _ in counts]
    start = 0
    for power in reversed(range(max(counts).bit_length())):
        for spans, count in zip(found, counts, strict=True):
            if size := count & 1 << power:
                spans.append((start, start + size))
                start += size
    return [tree.joined(spans) for spans in found]


def covered_slots(held: Sequence[Spans], view: View, following: Collection[int]) -> list[Spans]:
    """Each contributor's slots: those that it holds anyway, and a share of the followers'."""
    pairs = list(zip(view.machines, held, strict=True))
    own = [spans for machine, spans in pairs if machine.id not in following]
    freed = tree.joined(span for each, spans in pairs if each.id in following for span in spans)
    # Large subtrees go first, so that each share is made of as few as its size allows.
    subtrees = sorted(tree.cover_all(freed, sum(map(tree.size, held))), key=lambda x: x[0] - x[1])
    free = [slot for span in subtrees for slot in range(*span)]
    shares = aligned_slots(even_counts(len(free), contributors(view, following)))
    return [
        tree.joined((*spans, *runs(slot for start, stop in share for slot in free[start:stop])))
        for spans, share in zip(own, shares, strict=True)
    ]


class MachineLayout:
    """One machine's ranks and slots in a view, and the slots of every other machine.

    `counts` comes from the directive, and is None unless the job balances. If it does, a machine's
    slots are not fixed to its ranks, and its workers claim them as they go.
    """

    def __init__(
        self,
        view: View,
        place: int,
        slots: int,
        counts: tuple[int, ...] | None = None,
        following: tuple[int, ...] = (),
    ) -> None:
        self.slots, self.counts, self.following = slots, counts, following
        self.view = among_contributors(view, following)
        self.place = self.view.machines.index(view.machines[place])
        self.world_size = view.world_size
        ranks = ranks_by_place(view)
        self.ranks = ranks[place]
        if counts is None:
            self.slots_by_place = [slots_by_rank(slots, self.world_size, run) for run in ranks]
        else:
            self.slots_by_place = aligned_slots(counts or even_counts(slots, view.machines))
        if following:
            self.slots_by_place = covered_slots(self.slots_by_place, view, following)
        self.own_slots = self.slots_by_place[self.place]
        sizes = zip(self.slots_by_place, self.view.machines, strict=True)
        # On a machine that is short of cores, the dealer may let some workers rest.
        self.all_work = all(tree.size(held) >= x.workers and not x.cores for held, x in sizes)
        # The slots that each worker may come to hold, and so whose groups' results it gets.
        self.slots_by_local_rank = [
            self.own_slots
            if counts is not None
            else slots_by_rank(slots, self.world_size, range(rank, rank + 1))
            for rank in self.ranks
        ]

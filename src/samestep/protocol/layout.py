"""What a view means for one machine: its ranks, its slots, and with whom it merges votes.

A machine's place is its index in the view. The machines that follow take no part in an attempt, so
there it is the index among the others, the *contributors*.
"""

from collections.abc import Collection, Iterable
from functools import cached_property, lru_cache
from itertools import accumulate, chain, islice, zip_longest

from msgspec.structs import replace

from samestep.core.entries import Machine, Placement, Policy, Sharding, View
from samestep.core.reduce import tree
from samestep.core.reduce.teams import FEW_HOPS, Schedule
from samestep.core.reduce.tree import Spans
from samestep.core.shards.placement import place
from samestep.core.shards.turns import in_turns
from samestep.protocol.shared_slots import shared_slots

VOTE_FAN_IN = 32
CHECKPOINT_COPIES = 3
MOST_SHARES = 64  # Each further machine is one more that can spoil the checkpoint.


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


def checkpoint_writers(view: View, skipped: int) -> tuple[Machine, ...]:
    """See `SavePlan.skipped`."""
    sharers = checkpoint_sharers(view)
    first = skipped % len(sharers) if len(sharers) > CHECKPOINT_COPIES else 0
    return (sharers[first:] + sharers[:first])[:CHECKPOINT_COPIES]


def checkpoint_sharers(view: View) -> tuple[Machine, ...]:
    """The first machine of each zone, then the second of each, and so on."""
    zones: dict[str, list[Machine]] = {}
    for machine in view.machines:
        zones.setdefault(machine.zone, []).append(machine)
    return tuple(islice(filter(None, chain(*zip_longest(*zones.values()))), MOST_SHARES))


def may_leave_one(view: View) -> bool:
    """Whether the loss of one worker or machine can leave a state with none to be compared with."""
    sizes = [machine.workers for machine in view.machines]
    return sum(sizes) - 1 in (1, max(sizes))


def ranks_by_place(view: View) -> list[range]:
    ends = accumulate(machine.workers for machine in view.machines)
    return [range(end - each.workers, end) for each, end in zip(view.machines, ends, strict=True)]


def seats_of(machines: Iterable[Machine]) -> list[tuple[int, int]]:
    """By rank, the machine's id and the local rank."""
    return [(each.id, local_rank) for each in machines for local_rank in range(each.workers)]


def possible_holders(view: View) -> dict[int, Machine]:
    """The machines that may hold pieces, by their places among those that are not `behind`.

    A survivor that waits can update none.
    """
    pairs = zip(view.machines, ranks_by_place(view), strict=True)
    found = enumerate(pair for pair in pairs if pair[0].id not in view.behind)
    return {place: machine for place, (machine, ranks) in found if [*ranks] != [view.survivor]}


def placement_of(view: View, sharding: Sharding) -> Placement:
    """A view of step 0 has none, since the leader did not know how the program cuts its state."""
    if view.shards is not None:
        return view.shards.placement
    return _first_placement((*possible_holders(view).items(),), sharding.copies, sharding.lengths)


@lru_cache(maxsize=2)
def _first_placement(
    seats: tuple[tuple[int, Machine], ...], copies: int, lengths: tuple[int, ...]
) -> Placement:
    return place(dict(seats), copies, lengths)


def slots_by_rank(slots: int, world_size: int, ranks: range, without: int | None = None) -> Spans:
    """The slots of these neighbouring ranks, of which each holds its even share.

    That of rank `without` goes to the rank before it, or from rank 0 to rank 1.
    """
    if without is not None:
        moved = {without: without + 1} if without else {1: 0}
        start, stop = (moved.get(each, each) for each in (ranks.start, ranks.stop))
        return slots_by_rank(slots, world_size, range(start, stop)) if start < stop else ()
    first, last = (tree.cut(slots, world_size, rank) for rank in (ranks[0], ranks[-1]))
    return tree.joined([(first.start, last.stop)])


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
        schedule: Schedule = FEW_HOPS,
        loads: bytes = b"",
        survivor: int | None = None,
        width: int = 0,
        dealing: int = 0,
        waves: tuple[tuple[int, ...], ...] = (),
        grain: int = 1,
    ) -> None:
        dealt = dealing, waves, grain
        self.given = slots, counts, following, schedule, loads, survivor, width, *dealt
        self.dealing = dealing
        self.width = width  # If the job balances and is sharded, see `core.shards.budget`.
        self.survivor = survivor  # As in `View`, while that rank waits.
        self.slots, self.counts, self.following = slots, counts, following
        self.view = among_contributors(view, following)
        # These two are about the whole view: each place's zone, and the places that contribute.
        self.zones = tuple(machine.zone for machine in view.machines)
        self.seats = [at for at, each in enumerate(view.machines) if each.id not in following]
        self.place = self.seats.index(place)
        self.world_size = view.world_size
        ranks = ranks_by_place(view)
        self.ranks = ranks[place]

        def of_ranks(run: range) -> Spans:
            if turns:
                return tree.joined(sorted(span for rank in run for span in turns[rank]))
            return slots_by_rank(slots, self.world_size, run, survivor)

        turns: list[Spans] = []
        if counts is None and width:  # While a survivor waits nobody claims, so ranks take turns.
            shares = [tree.size(of_ranks(range(x, x + 1))) for x in range(self.world_size)]
            own_width = max(width // max(each.workers for each in view.machines), 1)
            turns = in_turns(shares, 1 << own_width.bit_length() - 1)
        if counts is None:
            self.slots_by_place = [of_ranks(run) for run in ranks]
        else:
            self.slots_by_place = shared_slots(
                slots, view.machines, counts, following, schedule, loads, waves, width, grain
            )
        self.own_slots = self.slots_by_place[self.place]
        sizes = zip(self.slots_by_place, self.view.machines, strict=True)
        if counts is not None and waves:  # The runs that go on were told what held at first.
            first = frozenset(following).difference(*waves)
            table = shared_slots(slots, view.machines, counts, first, schedule, loads, grain=grain)
            sizes = zip(table, contributors(view, first), strict=True)
        # On a machine that is short of cores, the dealer may let some workers rest.
        self.all_work = all(tree.size(held) >= x.workers and not x.cores for held, x in sizes)
        # The slots that each worker may come to hold, and so whose groups' results it gets.
        self.slots_by_local_rank = [
            self.own_slots if counts is not None else of_ranks(range(rank, rank + 1))
            for rank in self.ranks
        ]

    def place_of(self, slot: int) -> int:
        return self._places[slot]

    @cached_property
    def _places(self) -> dict[int, int]:
        held = enumerate(self.slots_by_place)
        return {slot: place for place, spans in held for span in spans for slot in range(*span)}


def keeps_start(policy: Policy | None, started_as: int, rank: int) -> bool:
    """Whether a worker that has no state yet may take this rank without being started again.

    The code before `join` may have read RANK. But a pool's ranks change more often than a program
    can start, so there it only matters who is rank 0. See journal/churn.md.
    """
    return started_as == rank or (bool(policy and policy.pool) and keeps_role(started_as, rank))


def keeps_role(read: int, rank: int) -> bool:
    """Whether a program that has read one rank still knows, at another, if it is rank 0."""
    return (read == 0) == (rank == 0)

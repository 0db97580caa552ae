"""One run of the program's body on one worker, as the agent sees it.

A run can outlive the attempt in which it began. The agent keeps what the run contributed, so that
another attempt at the same step can use it without running the body again. But a sharded
gradient is as large as the model. Beyond `Budget.keeping` it is freed as it leaves, and the run is
then *spent*.
"""

from collections.abc import Collection
from copy import deepcopy
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from samestep.core.messages.shards import RoomWanted
from samestep.core.messages.workers import Assignment, Contribution, Done, Slots, Waiting
from samestep.core.reduce import packing
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import Name, Spec
from samestep.core.reduce.tree import Spans, joined
from samestep.core.reduce.work import Work


@dataclass
class WorkerRun:
    number: int
    assignment: Assignment
    slots: Spans  # With `balance`, these are the slots that it has claimed so far.
    follows: bool = False  # Whether it has no slot because its machine follows.
    stands_in: bool = False  # Whether it shares the slots of a survivor that waits ahead.
    checks: bool = False  # Whether it was told to digest the state.
    claiming: bool = False  # Whether it will ask for more slots.
    lingering: bool = False  # It has asked, and gets its answer when `waiting` is delivered.
    contributions: list[tuple[Contribution, Bytes | None]] = field(default_factory=list)
    keeps_all: bool = False  # Whether the body may not run again.
    is_spent: bool = False
    leaves_given: int = 0  # To all the pieces,
    bytes_given: int = 0  # and their size.
    asks: RoomWanted | None = None  # Set while it waits for room.
    holds: int = 0  # The bytes that it will have with that,
    needs: int = 0  # and the most that it may need, as of its last grant.
    delivered: set[Name] = field(default_factory=set)  # The results that it has been sent.
    waiting: Name | None = None  # The result that it is waiting for.
    threaded: bool = False  # See `Waiting`.
    contributes_until: float = -inf  # Until when its other threads may yet contribute,
    worked_at: float = -inf  # and when they were last seen at work.
    done: Done | None = None
    witnesses: bool = False
    parcel_from: int | None = None  # For a follower, the agent whose results it has been sent.
    _unspent: list[int] = field(default_factory=list)  # Places in `contributions`.
    _freed: Work = field(default_factory=Work)  # For a witness, of the contributions that are gone.

    @property
    def computes(self) -> bool:
        """Whether it has any slots to compute, either its own or those of a proof."""
        return bool(self.slots) or self.assignment.proof is not None

    def note(self, message: Contribution | Waiting | Done, data: Bytes) -> bool:
        """Returns False if the message is from an abandoned run, or awaits a delivered result."""
        if message.run != self.number:
            return False
        match message:
            case Contribution(spec=spec):
                if spec.piece is not None:
                    self.leaves_given += message.span[1] - message.span[0]
                    self.bytes_given += len(data)
                    self.holds -= len(data)
                if spec.piece is not None and data.size and not self.keeps_all:
                    self._unspent.append(len(self.contributions))
                self.contributions.append((message, data))
            case Done():
                self.done, self.waiting, self.asks = message, None, None
                if self.witnesses:
                    self.be_witness()
            case Waiting() if message.name in self.delivered:
                return False
            case Waiting():
                self.waiting, self.threaded = message.name, message.threaded
        return True

    def want_room(self, wanted: RoomWanted) -> None:
        earlier = self.asks.sizes if self.asks else ()
        self.asks, self.holds = replace(wanted, sizes=earlier + wanted.sizes), wanted.holds

    def kept(self) -> list[tuple[Contribution, Bytes]]:
        return [(each, data) for each, data in self.contributions if data is not None]

    def add_to(self, first: "WorkerRun") -> None:
        """It computes further slots of a run whose body has returned."""
        self.slots, self.contributions = first.slots, [*first.contributions]
        self.leaves_given, self.bytes_given = first.leaves_given, first.bytes_given
        self._unspent = [*first._unspent]

    def spend(self) -> None:
        """Frees its contributions to the pieces."""
        places, self._unspent = self._unspent, []
        for place in places:
            each, data = self.contributions[place]
            self.contributions[place], self.is_spent = (each, None), True
            assert data is not None
            if self.witnesses:
                self._freed.add_sent(each.spec, each.listing, each.span, data)
            else:
                self._freed.fail(self.assignment.rank)

    def be_witness(self) -> None:
        """Adds digests of its contributions to its findings, now or when the body has returned."""
        self.witnesses = True
        if self.done is not None:
            work = deepcopy(self._freed)
            for each, data in self.kept():
                work.add_sent(each.spec, each.listing, each.span, data)
            self.done = replace(self.done, findings=self.done.findings.with_work(work.digests))

    def add_slots(self, slots: Spans, *, last: bool) -> None:
        self.slots, self.claiming = joined((*self.slots, *slots)), not last

    def linger(self) -> None:
        """The result of its last contribution will show that no machine has slots to cover."""
        self.lingering = True
        last = next(each for each, _ in reversed(self.contributions) if each.spec.piece is None)
        names = packing.described(last.listing).places if last.listing else (last.spec.name,)
        self.waiting = next(iter(names))

    @property
    def may_linger(self) -> bool:
        """Whether it has contributed to any result that will come to it."""
        return any(each.spec.piece is None for each, _ in reversed(self.contributions))

    def stop_lingering(self) -> None:
        self.lingering, self.waiting = False, None

    def close(self) -> Slots:
        """Returns the answer that ends its claims."""
        self.stop_lingering()
        self.claiming = False
        return Slots(self.number, (), last=True)

    @property
    def takes_slots(self) -> bool:
        return self.lingering or (self.claiming and not (self.waiting or self.done))

    def note_delivery(self, names: set[Name]) -> None:
        self.delivered |= names

    def end_wait_if_delivered(self) -> None:
        if self.waiting in self.delivered:
            self.waiting = None


def specs_of(contribution: Contribution) -> Collection[Spec]:
    """The results that it is for. A piece's sum is none, since it goes only to its holders."""
    if contribution.spec.piece is not None:
        return ()
    listing = contribution.listing
    return packing.described(listing).specs if listing else (contribution.spec,)

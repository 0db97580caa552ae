"""One run of the program's body on one worker, as the agent sees it.

A run can outlive the attempt in which it began. The agent keeps what the run contributed, so that
another attempt at the same step can use it without running the body again.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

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
    contributions: list[tuple[Contribution, Bytes]] = field(default_factory=list)
    delivered: set[Name] = field(default_factory=set)  # The results that it has been sent.
    waiting: Name | None = None  # The result that it is waiting for.
    threaded: bool = False  # See `Waiting`.
    contributes_until: float = -inf  # Until when its other threads may yet contribute.
    done: Done | None = None
    witnesses: bool = False
    parcel_from: int | None = None  # For a follower, the agent whose results it has been sent.

    @property
    def computes(self) -> bool:
        """Whether it has any slots to compute, either its own or those of a proof."""
        return bool(self.slots) or self.assignment.proof is not None

    def note(self, message: Contribution | Waiting | Done, data: Bytes) -> bool:
        """Returns False if the message is from an abandoned run, or awaits a delivered result."""
        if message.run != self.number:
            return False
        match message:
            case Contribution():
                self.contributions.append((message, data))
            case Done():
                self.done, self.waiting = message, None
                if self.witnesses:
                    self.be_witness()
            case Waiting() if message.name in self.delivered:
                return False
            case Waiting():
                self.waiting, self.threaded = message.name, message.threaded
        return True

    def be_witness(self) -> None:
        """Adds digests of its contributions to its findings, now or when the body has returned."""
        self.witnesses = True
        if self.done is not None:
            work = Work()
            for each, data in self.contributions:
                work.add_sent(each.spec, each.listing, each.span, data)
            self.done = replace(self.done, findings=self.done.findings.with_work(work.digests))

    def add_slots(self, slots: Spans, *, last: bool) -> None:
        self.slots, self.claiming = joined((*self.slots, *slots)), not last

    def linger(self) -> None:
        """The result of its last contribution will show that no machine has slots to cover."""
        self.lingering = True
        last, _ = self.contributions[-1]
        names = packing.described(last.listing).places if last.listing else (last.spec.name,)
        self.waiting = next(iter(names))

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

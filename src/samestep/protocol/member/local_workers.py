"""One machine's workers, as their agent knows them.

A worker gets a state once, when it is admitted at the end of `join`, and from then on only moves
forward by commits. One that falls out of step is replaced, never rewound.
"""

from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from samestep.core.entries import Start, StateSource, View
from samestep.core.errors import Exit, with_traceback
from samestep.core.messages.agents import Action, Directive
from samestep.core.messages.evaluation import Ask
from samestep.core.messages.meeting import Meet
from samestep.core.messages.workers import (
    Assignment,
    Contribution,
    Crashing,
    Done,
    Go,
    Leaving,
    SlotClaim,
    Slots,
    Waiting,
)
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import Name
from samestep.core.reduce.tree import Spans, joined
from samestep.protocol.agreement import require_same
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import Layout
from samestep.protocol.member.dealer import Dealer
from samestep.protocol.ports import Workers

MAX_CRASHES = 3  # Of one rank at one step,
MAX_KILLS = 20  # or this many if it was killed from outside, which says little about the step.
PROVING_STEPS = 2  # One proves a restored worker's compute, and the next its update.


@dataclass
class WorkerRun:
    """One run of the body. What it contributed outlives any attempt, so a retry reuses it."""

    number: int
    assignment: Assignment
    slots: Spans  # With `balance`, those that it has claimed so far.
    claiming: bool = False  # Whether it will ask for more.
    contributions: list[tuple[Contribution, Bytes]] = field(default_factory=list)
    delivered: set[Name] = field(default_factory=set)
    waiting: Name | None = None
    done: Done | None = None

    def note(self, message: Contribution | Waiting | Done, data: Bytes) -> bool:
        """Returns False for a message of an abandoned run, or a wait that is over already."""
        if message.run != self.number:
            return False
        match message:
            case Contribution():
                self.contributions.append((message, data))
            case Done():
                self.done, self.waiting = message, None
            case Waiting() if message.name in self.delivered:
                return False
            case Waiting():
                self.waiting = message.name
        return True


@dataclass
class Worker:
    """One worker process."""

    index: int
    rank: int
    first: bool = False  # Whether it is one of the first that this agent started.
    start: Start | None = None  # Set when it calls `join`.
    step: int | None = None  # Whose state it has. Set when it is admitted.
    run: WorkerRun | None = None
    proofs_due: int = PROVING_STEPS
    passed: bool = False  # It has begun the loop's pass after the step before,
    in_pass: bool = False  # and as far as the agent knows has not ended it.
    meeting: Meet | None = None  # While it waits for the machine's other workers.
    writing: bool = False  # To the memory that they share.
    leaving: Leaving | None = None
    left: bool = False
    donating: bool = False
    unhurried: bool = False
    ask: Ask | None = None  # While it takes part in an evaluation.
    exited: bool = False
    last_words: Crashing | None = None

    @property
    def finished(self) -> bool:
        return self.run is not None and self.run.assignment.task is Action.FINISH

    @property
    def can_donate(self) -> bool:
        kept = self.leaving is None or self.leaving.can_donate
        return self.step is not None and kept and not self.finished and not self.exited

    @property
    def proven(self) -> bool:
        """Whether its state may stand for the job's."""
        return self.step is not None and not self.proofs_due and not self.exited

    @property
    def needs_witness(self) -> bool:
        return self.proofs_due == PROVING_STEPS

    @property
    def has_computed(self) -> bool:
        """Whether its run has had slots, its own or a witness's."""
        run = self.run
        return run is not None and (bool(run.slots) or run.assignment.proof is not None)

    @property
    def unhurried_work(self) -> bool:
        """Whether it is at work that no deadline applies to, such as the code after a `break`."""
        after_loop = self.leaving is not None and not self.left
        return not self.exited and (self.unhurried or self.ask is not None or after_loop)

    @property
    def blocked(self) -> bool:
        """Whether it sits in the library, waiting for others."""
        if self.meeting is not None:
            return True
        if self.start is None or self.donating or self.exited:
            return False
        if self.left and not self.finished and not (self.run and self.run.assignment.last):
            return True
        if self.run is None:
            return self.step is None
        return self.run.waiting is not None or self.run.done is not None

    @property
    def busy(self) -> bool:
        """Whether others may blame it for a wait."""
        return not (self.blocked or self.unhurried_work or self.exited or self.finished)


class LocalWorkers:
    def __init__(self, workers: Workers) -> None:
        self.seats: list[Worker] = []
        self.cut_short: set[int] = set()  # Ranks that were replaced in a pass, since the last view.
        self.rewind = False  # The program failed in a pass, so all workers must go back before it.
        self._workers = workers
        self._started = False
        self._dealer = Dealer(0)
        self._world_size = self._runs = 0
        self._deaths: Counter[tuple[int | None, int, bool]] = Counter()

    @property
    def start(self) -> Start | None:
        """What the workers passed to `join`, once any has."""
        return next((seat.start for seat in self.seats if seat.start is not None), None)

    @property
    def holds(self) -> int | None:
        return next((seat.step for seat in self.seats if seat.can_donate and seat.proven), None)

    def arrange(self, view: View, ranks: range, *, continuous: bool) -> None:
        """Gives each rank a process that has the view's first state, or can be admitted with it.

        `continuous` if this machine was in the view before, so that its state can be trusted.
        """
        self._world_size = view.world_size
        self.rewind &= view.source is StateSource.LIVE
        if not self.seats or not ranks:
            self.dismiss()
            self.seats = [self._spawn(index, rank) for index, rank in enumerate(ranks)]
            self._started, self._dealer = True, Dealer(len(ranks))
            return
        trusted = continuous and view.source is not StateSource.FRESH
        for index, rank in enumerate(ranks):
            seat = self.seats[index]
            if seat.step is None:
                fits = seat.rank == rank and not seat.exited  # It has read RANK already.
            else:
                # One that has left the loop runs the rest of the program under its old rank.
                usable = seat.rank == rank if seat.finished else not seat.exited
                fits = trusted and seat.step == view.start and usable
            seat.rank = rank
            if not fits:
                self.replace(seat)
        self.cut_short.clear()

    def can_prove(self, directive: Directive, *, witness: bool) -> bool:
        """Whether the standing lets each restored worker prove itself. If not, none may run."""
        if directive.task is not Action.RUN or directive.vouched:
            return True
        if directive.proof is None:
            return not any(seat.needs_witness for seat in self.seats)
        return not witness or any(seat.proven for seat in self.seats)

    def assign(
        self,
        step: int,
        directive: Directive,
        layout: Layout,
        now: float,
        *,
        thorough: bool,
        saves_soon: bool,
        witness: bool,
        fresh: bool,
    ) -> list[Worker]:
        """Starts the body on each worker that is at this step, unless its last run still serves.

        With `witness`, one proven worker of this machine takes part in the standing's proof.
        `fresh` if the attempt is only now beginning.
        """
        chosen = next((seat for seat in self.seats if seat.proven), None) if witness else None
        donors = [seat for seat in self.seats if seat.proven][-1:] if saves_soon else []
        claims = layout.counts is not None and directive.task is Action.RUN
        due: list[tuple[Worker, Assignment]] = []
        for seat in self.seats:
            if seat.step != step or seat.exited or seat.finished:
                continue
            assignment = Assignment(
                step,
                directive.task,
                directive.slots,
                seat.rank,
                self._world_size,
                directive.replayed,
                directive.pass_done,
                directive.last,
                directive.proof if seat.needs_witness or seat is chosen else None,
                layout.own_slots if claims else None,
                claims and layout.all_work,
            )
            if seat.run is None or not _serves(seat.run.assignment, assignment):
                fresh |= seat.run is not None
                seat.run = None
                due.append((seat, assignment))
        if claims and fresh:
            runs = {seat.index: seat.run for seat in self.seats if seat.run is not None}
            closed = [index for index, run in runs.items() if not run.claiming]
            self._dealer.deal(layout.own_slots, {at: run.slots for at, run in runs.items()}, closed)
        for seat, assignment in due:
            self._runs += 1
            seat.run = WorkerRun(
                self._runs, assignment, () if claims else layout.slots_by_seat[seat.index]
            )
            go = Go(self._runs, assignment, directive.check, thorough, save=directive.save)
            if donors and seat is donors[0]:
                go = replace(go, saves_soon=True)
            if claims:
                likely = self._dealer.likely(seat.index)
                go = replace(go, first=self._grant(seat, now, settle=False), likely=likely)
            self._workers.send(seat.index, go)
        return [seat for seat, _ in due]

    def claim(self, seat: Worker, claim: SlotClaim, now: float) -> None:
        if seat.run is not None and seat.run.number == claim.run:
            self._workers.send(seat.index, self._grant(seat, now, settle=claim.settle))

    def slots_of(self, seat: Worker) -> Spans:
        """All that it has claimed, or will if no other worker does."""
        if seat.run is None or seat.run.assignment.shared is None:
            return seat.run.slots if seat.run else ()
        return joined((*seat.run.slots, *self._dealer.share(seat.index)))

    def _grant(self, seat: Worker, now: float, *, settle: bool) -> Slots:
        assert seat.run is not None
        spans, last = self._dealer.claim(seat.index, now, settle=settle)
        seat.run.slots, seat.run.claiming = joined((*seat.run.slots, *spans)), not last
        return Slots(seat.run.number, spans, last)

    def dismiss(self) -> None:
        for seat in self.seats:
            self._workers.kill(seat.index)
        self.seats = []
        self.cut_short.clear()
        self.rewind = False

    def replace(self, seat: Worker, *, show_stack: bool = False) -> None:
        """If it was writing to the state that the machine's workers share, all of them go."""
        if self.seats[seat.index] is not seat:
            return  # It has just gone with another.
        torn = seat.writing and seat.meeting is None
        for each in list(self.seats) if torn else [seat]:
            if each.in_pass:
                self.cut_short.add(each.rank)
            self._workers.kill(each.index, show_stack=show_stack and each is seat)
            self.seats[each.index] = self._spawn(each.index, each.rank)

    def joined(self, seat: Worker, start: Start) -> None:
        other = next((each for each in self.seats if each.start is not None), None)
        if other and other.start:
            require_same(other.start, f"rank {other.rank}", start, f"rank {seat.rank}")
        seat.start = start

    def died(self, seat: Worker, how: str, *, killed: bool) -> str:
        """Replaces a worker and says what happened, or raises `MustHalt` if that cannot help."""
        where = "before its first step" if seat.step is None else f"at step {seat.step}"
        story = f"rank {seat.rank} {how} {where}"
        words = seat.last_words or Crashing("")
        seat.exited = True
        if words.code is not None:
            raise MustHalt(words.code, f"rank {seat.rank}, {where}: {words.detail}")
        self._deaths[seat.step, seat.index, killed] += 1
        count = self._deaths[seat.step, seat.index, killed]
        if count >= (MAX_KILLS if killed else MAX_CRASHES):
            hint = "The machine may have too little memory." if killed else words.detail
            reason = f"{story}, {count} times.\n{hint}".strip()
            raise MustHalt(Exit.FAILED, with_traceback(reason, words.traceback))
        # A replacement would skip the code that failed, and the job would seem to succeed.
        self.rewind |= seat.in_pass and not killed
        self.replace(seat)
        return story

    def progressed(self) -> None:
        """A new step is committed, so whatever killed a worker did not stop the job."""
        self._deaths.clear()

    def _spawn(self, index: int, rank: int) -> Worker:
        self._workers.start(index, rank, self._world_size)
        return Worker(index, rank, first=not self._started)


def _serves(old: Assignment, new: Assignment) -> bool:
    """A proof that is no longer asked for is no reason to run a body again."""
    return new in (old, replace(old, proof=None))

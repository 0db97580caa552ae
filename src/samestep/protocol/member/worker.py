"""What an agent knows of one worker process, and the life cycle that the worker goes through.

A worker is given the job's state once, when it is admitted at the end of `join`. From then on it
only moves forward, by one step at each commit. It is never rewound. If it falls out of step, its
process is replaced, and a new `Worker` begins at `Phase.STARTING`.

A *pass* is the code in the program's `for` loop, which runs once for each committed step. A process
can exit in any phase. It then keeps that phase, because the leader needs to know how far it got.
"""

from collections import deque
from collections.abc import Callable, Mapping
from enum import Enum, auto
from typing import NamedTuple

from samestep.core.entries import SourceFile, Start
from samestep.core.messages.agents import Action, Findings, Trust
from samestep.core.messages.evaluation import Ask
from samestep.core.messages.gathering import BlobId
from samestep.core.messages.meeting import Meet
from samestep.core.messages.shards import PieceDone
from samestep.core.messages.workers import CarriedBytes, Crashing
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.work import has_failed
from samestep.protocol.leader.integrity.proofs import TRUST, Evidence, evidence_of
from samestep.protocol.member.following.parcels import Item
from samestep.protocol.member.worker_run import WorkerRun
from samestep.protocol.tally import compare_passes

Answered = Callable[[PieceDone, Bytes], None]


class Phase(Enum):
    STARTING = auto()  # It runs the code before `join`.
    JOINING = auto()  # It waits in `join` for the job's state.
    READY = auto()  # It has the state, and has run no pass for the step before the current one.
    IN_PASS = auto()  # It runs the pass for the step that was committed last.
    PASS_ENDED = auto()  # It has ended that pass, and works on the current step.
    LEFT = auto()  # It has left the loop without failing, and waits for the job to end.


class Event(Enum):
    JOINED = auto()  # The worker has called `join`.
    ADMITTED = auto()  # The agent has sent it the state.
    STEP_COMMITTED = auto()  # The ledger has the step that the worker computed.
    STEP_SKIPPED = auto()  # The ledger has the step, but it is empty and so has no pass.
    PASS_ENDED = auto()  # The worker has asked the loop for the next step.
    LOOP_LEFT = auto()  # The worker's program has left its loop on purpose.


TRANSITIONS: dict[Phase, dict[Event, Phase]] = {
    Phase.STARTING: {Event.JOINED: Phase.JOINING},
    Phase.JOINING: {Event.ADMITTED: Phase.READY},
    Phase.READY: {
        Event.STEP_COMMITTED: Phase.IN_PASS,
        Event.STEP_SKIPPED: Phase.READY,
        Event.LOOP_LEFT: Phase.LEFT,  # The body called `sys.exit(0)`.
    },
    Phase.IN_PASS: {
        Event.PASS_ENDED: Phase.PASS_ENDED,
        Event.LOOP_LEFT: Phase.LEFT,
    },
    Phase.PASS_ENDED: {
        Event.STEP_COMMITTED: Phase.IN_PASS,
        Event.STEP_SKIPPED: Phase.READY,
        Event.LOOP_LEFT: Phase.LEFT,
    },
    Phase.LEFT: {
        # A signal handler can make the program leave while it waits for a commit.
        Event.STEP_COMMITTED: Phase.LEFT,
        Event.STEP_SKIPPED: Phase.LEFT,
        Event.PASS_ENDED: Phase.LEFT,  # It used the loop's iterator after its `with` block.
    },
}


class IllegalTransition(RuntimeError):
    """An event came in a phase that does not allow it."""


class Owed(NamedTuple):
    """A committed step that a worker has yet to apply. See `following.alone`."""

    results: list[Item]
    voted: Findings  # Its `work` has the digests of slot 0, if they were taken.


class Worker:
    """Other classes read these fields, but change them only through the methods."""

    def __init__(self, local_rank: int, rank: int, *, first: bool = False) -> None:
        self.local_rank, self.rank = local_rank, rank
        self.started_as = rank  # Its program may have kept this, by any means.
        self.first = first  # Whether it is among the first workers that this agent started.
        self.phase = Phase.STARTING
        self.exited = False
        self.start: Start | None = None  # What it passed to `join`.
        self.edition: tuple[SourceFile, ...] = ()  # Its files, until the job has accepted them.
        self.stamps: dict[str, int] = {}  # See `Joined`.
        self.step: int | None = None  # The step whose state it has, once it is admitted.
        self.since: int | None = None  # The step at which it was admitted.
        self.ranked_since: int | None = None  # That, or the step at which its rank last changed.
        self.absent = False  # It is new, and the current step does not wait for it.
        self.run: WorkerRun | None = None
        self.ahead = 0  # By how many steps. See `leader.survivor`.
        self._parked: WorkerRun | None = None  # Its run, while it is.
        self._has_waited = False  # Whether it has been ahead at this step.
        # When its last pass began, and when it last got further on its own.
        self._began_at = self._worked_until = 0.0
        self.ran: int | None = None  # The last step whose body it has begun.
        self.backlog: deque[Owed] = deque()  # The steps by which it is behind its own machine,
        self.late_run: WorkerRun | None = None  # and its run of the first of them.
        self.alone = False  # Whether its last pass was for such a step.
        self.meeting: Meet | None = None  # Set while it waits for the machine's other workers.
        self.writing = False  # Whether it is writing to the memory that those workers share.
        self.errands: deque[Answered] = deque()  # One for each piece that it has yet to answer for.
        self.ask: Ask | None = None  # Set while it takes part in an evaluation.
        # The last step at which it evaluated outside the loop, and the view in which it began to.
        self.evaluates_since: tuple[int, int] | None = None
        self.delivering: int | None = None  # The first step of the rows that it has yet to take.
        self.last_words: Crashing | None = None
        self.failed = False  # Whether an exception has ended its pass.
        self.trust = Trust.NO_STATE
        self.carried: tuple[BlobId, Bytes] | None = None  # What it has given for `step`.
        self.modes = ""  # They came with `carried`.
        self._owes_carried, self._owed_shares = False, 0
        self.has_other_bits = False  # For a committed slot, which it repeated as it followed.
        self._needs_witness = False  # It cannot finish a proof while it follows.
        self._owed_state: int | None = None  # The latest step whose state it has yet to send.
        self._first_runs_s: list[float] = []  # How long it was busy in the first two that computed.
        self._unhurried = 0  # How many blocks of `job.unhurried()` it is in, on all its threads.

    # The life cycle.

    def join(self, start: Start) -> None:
        self._move(Event.JOINED)
        self.start = start

    def admit(self, step: int, evidence: Evidence) -> None:
        self._move(Event.ADMITTED)
        self.step = self.since = self.ranked_since = step
        self.weigh(evidence)

    def commit(self, step: int, *, voted: bool) -> None:
        """Moves on from `step`. A follower has not `voted`, so its state was not compared."""
        assert self.run is not None
        ran = self.run.assignment.action is Action.RUN
        self._move(Event.STEP_COMMITTED if ran else Event.STEP_SKIPPED)
        if ran and self.run.computes and (done := self.run.done) and len(self._first_runs_s) < 2:
            self._first_runs_s.append(done.compute_us / 1e6)
        if ran and voted:
            self.weigh(Evidence.MATCHED if self.run.computes else Evidence.IDLED)
        self.step, self.run, self.alone = step + 1, None, False
        self.carried, self._owes_carried = None, False

    def set_ahead(self, steps: int) -> None:
        """Its machine is this many steps behind it. Its run goes on, unless that claims slots."""
        own, self.ahead = self.own_run, steps
        if steps and own and own.assignment.shared is not None:
            own = None
        self.run, self._parked = (None, own) if steps else (own, None)
        self._has_waited |= steps > 0

    def begin_timing(self, now: float) -> None:
        self._began_at = self._worked_until = now
        self._has_waited = False

    def note_message(self, now: float) -> None:
        if self.ahead or self.in_pass or not self._has_waited:
            self._worked_until = now

    def pass_alone(self) -> None:
        self.alone = True

    def owe(self, step: Owed) -> None:
        self.backlog.append(step)

    def commit_alone(self) -> None:
        """Moves on from the first step of its backlog."""
        assert self.step is not None
        self.run, self.late_run = self.late_run, None
        self.weigh_proof(self.backlog.popleft().voted.work)
        self.commit(self.step, voted=False)
        self.alone = True

    def end_pass(self) -> None:
        self._move(Event.PASS_ENDED)

    def leave_loop(self) -> None:
        self._move(Event.LOOP_LEFT)
        self.drop_errands()

    def exit(self) -> None:
        self.exited = True
        self.drop_errands()
        if not self.finished:
            self.trust = Trust.NO_STATE

    def weigh(self, evidence: Evidence) -> None:
        if not self.exited:
            self.trust = TRUST[self.trust].get(evidence, self.trust)

    def compare_pass(self, run: WorkerRun | None, voted: Findings) -> None:
        """Call when it has ended a run as a follower, which has no vote. Raises `MustHalt`."""
        assert run is not None and run.done is not None
        own, step = run.done.findings, run.assignment.step
        compare_passes(own, voted, step, lambda _: f"between rank {self.rank} and other ranks")

    def weigh_proof(self, committed: Mapping[str, int]) -> None:
        """Call when it has ended a run as a follower, with slot 0's committed digests."""
        assert self.run is not None and self.run.done is not None
        if self.run.assignment.proof is None:
            return
        if evidence := evidence_of(work := self.run.done.findings.work, committed):
            self.weigh(evidence)
            self.has_other_bits = evidence is Evidence.DIFFERED and not has_failed(work, committed)
        else:  # The slot needs the result of a group, which no follower gets.
            self._needs_witness = True

    def _move(self, event: Event) -> None:
        phase = TRANSITIONS[self.phase].get(event)
        if phase is None:
            raise IllegalTransition(
                f"rank {self.rank}: {event.name} cannot happen in the phase {self.phase.name}"
            )
        self.phase = phase

    # What may change within a phase.

    def take_rank(self, rank: int) -> None:
        if rank != self.rank:
            self.rank, self.ranked_since = rank, self.step

    def set_absent(self, absent: bool) -> None:
        self.absent = absent

    def set_run(self, run: WorkerRun | None) -> None:
        self.run = run
        if run is not None and run.assignment.action is Action.RUN:
            self.ran = run.assignment.step

    def set_late_run(self, run: WorkerRun) -> None:
        self.late_run = run

    def begin_donation(self, step: int) -> None:
        self._owed_state = step

    def end_donation(self, step: int) -> None:
        """A slow worker may answer an older request after it has been asked for a later state."""
        if step == self._owed_state:
            self._owed_state = None

    def owe_shares(self, more: int) -> None:
        self._owed_shares += more

    def ask_for_carried(self) -> bool:
        """Returns False if it has been asked at this step already."""
        was_asked, self._owes_carried = self._owes_carried, True
        return not was_asked

    def take_carried(self, message: CarriedBytes, data: Bytes) -> None:
        if message.step == self.step:  # The step may have passed in a view that did not save it.
            self.carried, self._owes_carried = (message.blob, data), False
            self.modes = message.modes

    def set_unhurried(self, unhurried: bool) -> None:
        self._unhurried += 1 if unhurried else -1

    def set_delivering(self, step: int | None) -> None:
        self.delivering = step

    def set_ask(self, ask: Ask | None) -> None:
        self.ask = ask

    def evaluate_outside_loop(self, step: int, view: int) -> int:
        """Returns the view of its first such call at this step."""
        if self.evaluates_since is None or self.evaluates_since[0] != step:
            self.evaluates_since = step, view
        return self.evaluates_since[1]

    def begin_meeting(self, meet: Meet) -> None:
        self.meeting = meet

    def end_meeting(self, *, writing: bool) -> None:
        self.meeting, self.writing = None, writing

    def begin_errand(self, answered: Answered) -> None:
        self.errands.append(answered)

    def end_errand(self, done: PieceDone, data: Bytes) -> None:
        self.errands.popleft()(done, data)

    def drop_errands(self) -> None:
        self.errands.clear()

    def fail_pass(self) -> None:
        self.failed = True

    def note_crash(self, last_words: Crashing) -> None:
        self.last_words = last_words

    # What follows from all of that.

    @property
    def own_run(self) -> WorkerRun | None:
        return self._parked if self.ahead else self.run

    @property
    def head_start_s(self) -> float:
        """For a survivor, how long it took over what the others have yet to do at its step."""
        return (self._worked_until - self._began_at) * self._has_waited

    @property
    def joining(self) -> bool:
        return self.phase is Phase.JOINING and not self.exited

    @property
    def in_pass(self) -> bool:
        """Whether it has begun a pass that, as far as the agent knows, may yet fail."""
        return self.phase is Phase.IN_PASS

    @property
    def in_callback(self) -> bool:
        """Whether it runs the callback of `job.on_metrics`."""
        return self.delivering is not None and not self.in_pass

    @property
    def looping(self) -> bool:
        """Whether it began the last committed step's pass, or will, and has not left the loop."""
        return self.in_pass or self.phase is Phase.PASS_ENDED or bool(self.backlog)

    @property
    def owes_passes(self) -> bool:
        """Whether the steps go on without it, and it has yet to end a pass that others have."""
        return self.absent and (self.in_pass or bool(self.backlog))

    @property
    def left(self) -> bool:
        return self.phase is Phase.LEFT

    @property
    def left_here(self) -> bool:
        """Whether it left the loop at its machine's current step, or before."""
        return self.left and not self.ahead

    @property
    def finished(self) -> bool:
        """Whether it has been told that the job is over, so that it may run on to its exit."""
        return self.run is not None and self.run.assignment.action is Action.FINISH

    @property
    def can_donate(self) -> bool:
        return self.step is not None and not self.finished and not self.exited

    @property
    def takes_errands(self) -> bool:
        """Whether its body has returned, and it waits for the commit."""
        return bool(self.run and self.run.done) and not (self.left or self.exited)

    @property
    def donating(self) -> bool:
        return self._owed_state is not None

    @property
    def trusted(self) -> bool:
        """Whether its state is known to be the job's, so that others may be compared with it."""
        return self.trust is Trust.TRUSTED

    @property
    def untested(self) -> bool:
        """Whether it has yet to show that it computes the same bits as a trusted worker."""
        return self.trust <= Trust.COMPUTE_UNTESTED and not self.exited

    @property
    def warm_up_s(self) -> float:
        return self._first_runs_s[0] - min(self._first_runs_s) if self._first_runs_s else 0.0

    @property
    def owes_proof(self) -> bool:
        """Whether it is to repeat committed work before its machine stops following."""
        return self.untested and not self._needs_witness

    @property
    def exempt(self) -> bool:
        """Whether none of the leader's deadlines applies to it."""
        return (self._unhurried > 0 or self.failed) and not self.exited

    @property
    def blocks_after_failure(self) -> bool:
        return self.failed and not self._unhurried and not self.exited

    @property
    def evaluating(self) -> bool:
        """Whether it computes parts of an evaluation."""
        return self.ask is not None and not self.ask.free and not self.exited

    @property
    def unhurried(self) -> bool:
        """Whether it is at work in which it may lag the others, such as an evaluation."""
        return self.exempt or (self.ask is not None and not self.exited)

    @property
    def blocked(self) -> bool:
        """Whether it is waiting inside the library for other processes."""
        if self.meeting is not None or self.ahead:
            return True
        if self.phase is Phase.STARTING or self.donating or self._owes_carried or self.exited:
            return False
        if self.delivering is not None or self.errands or self._owed_shares:
            return False
        if self.left and not self.finished and not (self.run and self.run.assignment.last):
            return True
        if self.run is None:
            return self.phase is Phase.JOINING
        return any(each is not None for each in (self.run.waiting, self.run.done, self.run.asks))

    @property
    def busy(self) -> bool:
        """Whether it is the one to blame if other workers have to wait."""
        return not (self.blocked or self.unhurried or self.exited or self.finished)

"""An agent's part in the job: it follows the leader's standing, and reports in heartbeats.

Everything that belongs to an attempt is fenced by (view, step): older messages are dropped, and
newer ones wait until the standing gets there. Workers pass a step only when the leader has moved
on from an attempt in which this machine voted.
"""

import numpy as np

from samestep.core.combine import Bytes
from samestep.core.entries import Machine, Policy, Source, View
from samestep.core.errors import Exit
from samestep.core.evaluation import Answer, Evaluated, Grant, Wanted
from samestep.core.meeting import Meet
from samestep.core.messages import (
    Beat,
    Briefing,
    Evict,
    Farewell,
    Fetch,
    FromLeader,
    Outcome,
    Packed,
    Saved,
    Standing,
    Task,
    Vote,
)
from samestep.core.peer_messages import Chunk, OfAttempt, Piece, Started
from samestep.core.spec import Name
from samestep.core.worker_messages import (
    Began,
    Claim,
    Committed,
    Contribution,
    Crashing,
    Donation,
    Done,
    FromWorker,
    Joined,
    Leaving,
    Left,
    Unhurried,
    Waiting,
)
from samestep.protocol.attempt import Attempt
from samestep.protocol.crew import Crew, Seat
from samestep.protocol.farm import Errands
from samestep.protocol.healer import Healer
from samestep.protocol.layout import Layout, checkpoint_writers, ranks_by_place, vote_team
from samestep.protocol.meeting import Meetings
from samestep.protocol.plans import Plans
from samestep.protocol.ports import MemberPort
from samestep.protocol.reduction import Garbled
from samestep.protocol.tally import Verdict

IDLE_S = 0.5
FULLY_CHECKED_STEPS = 3  # After each view's start, since a restore may have missed something.
SAVES_SOON_S = 20.0  # So long before a checkpoint is due, its donor gets the memory ready.
NOTHING: Bytes = np.empty(0, np.uint8)


class Member:
    def __init__(self, port: MemberPort, me: Machine, policy: Policy) -> None:
        self.crew = Crew(port.workers)
        self.view: View | None = None
        self.place: int | None = None  # None for a spare.
        self.standing = Standing(0, 0, 0, 0, Task.WAIT)
        self.step = 0
        self.policy = policy  # Its own, until a view brings the job's.
        self._port, self._me, self._own_policy = port, me, policy
        self._meetings = Meetings(port, self.crew)
        self._errands = Errands(port, self.crew, me.id)
        self._plans: Plans | None = None
        self._attempt: Attempt | None = None
        self._healer: Healer | None = None
        self._earlier: dict[Name, Outcome] = {}
        self._early: list[tuple[OfAttempt, Bytes]] = []
        self._beats = 0
        self._trouble = ""
        self._unreachable: set[int] = set()
        self._failure: Farewell | None = None
        self._saving: tuple[int, int] | None = None
        self._saved: Saved | None = None
        self._stop = self._was_idle = self._enlisted = False
        self._slow_disk = False  # It stays set, so that slow disks cannot take turns for ever.
        self._moved_at = self._beat_at = self._saved_at = port.now()

    # What the agent itself notices.

    def tick(self) -> None:
        """Call at least twice per heartbeat."""
        if self._healer is not None and self._healer.reading_s > self.policy.deadline_s:
            self._slow_disk = True
        due = self._port.now() - self._beat_at >= min(self.policy.beat_s, self._own_policy.beat_s)
        if due or (self._idle() and not self._was_idle):
            self.beat()

    def beat(self) -> None:
        self._beat_at, self._was_idle = self._port.now(), self._idle()
        self._port.network.to_leader(self.report())
        self._errands.repeat()

    def report(self) -> Beat:
        self._beats += 1
        seats, attempt, idle = self.crew.seats, self._attempt, self._idle()
        waited_s = self._waited_s() if any(seat.blocked for seat in seats) else 0.0
        starting = [seat for seat in seats if seat.start is None]
        return Beat(
            self._me,
            self._own_policy,
            self._beats,
            heard=(self.standing.term, self.standing.serial),
            view=self.view.number if self.view else 0,
            holds=self.crew.holds,
            files=tuple(self._port.disk.files()),
            start=self.crew.start,
            trouble=self._trouble,
            unreachable=tuple(self._unreachable),
            failure=self._failure,
            busy=tuple(seat.rank for seat in seats if seat.busy),
            starting=bool(starting),
            waited_s=waited_s,
            idle=idle,
            stall=attempt.stall() if attempt and idle and self.standing.inquire else None,
            vote=attempt.vote if attempt and idle else None,
            saved=self._saved,
            exited=bool(seats) and not self._failure and all(seat.exited for seat in seats),
            stop=self._stop,
            unhurried=any(seat.unhurried_work for seat in seats),
            slow_disk=self._slow_disk,
            job=self._port.disk.job,
            enlisted=self._enlisted,
            preparing=bool(starting) and all(seat.first for seat in starting),
            holders=sum(seat.proven for seat in seats),
            witness=next((seat.index for seat in seats if seat.proven), 0),
            unproven=any(seat.needs_witness or seat.exited for seat in seats),
            cut_short=tuple(self.crew.cut_short),
            rewind=self.crew.rewind,
            left=any(seat.left for seat in seats),
            all_left_at=self.step if seats and all(seat.left for seat in seats) else None,
            looping=any(seat.passed and not seat.left for seat in seats),
        )

    def request_stop(self) -> None:
        self._stop = True
        if self.place is None:
            self._port.leave(Farewell(Exit.STOPPED, "stopped on request"))
        else:
            self.beat()

    def unreachable(self, machine: Machine, reason: str) -> None:
        if self.crew.seats and all(seat.finished for seat in self.crew.seats):
            return  # Ranks that have left the loop need nobody, and nobody should be waited for.
        needed = self.view.machines + self.view.donors if self.view else ()
        if machine in needed and self._me in needed:  # A new spare's old links may still fail.
            self._unreachable.add(machine.id)
            self._abort(f"{self._me.address} cannot reach {machine.address}: {reason}")

    def damaged(self, view: int, step: int) -> None:
        if view >= self.standing.view:
            self._abort(f"a chunk of a reduction of step {step} was damaged on its way")

    def fail(self, verdict: Verdict) -> None:
        if self._failure is None:
            self._failure = verdict.farewell
            self.beat()

    # What the leader says.

    def from_leader(self, message: FromLeader) -> None:
        match message:
            case Standing():
                self._hear(message, None, relay=True)
            case Briefing():
                self._hear(message.standing, message.view, relay=False)
                if message.discard and message.standing == self.standing:
                    self._port.disk.discard(message.discard)
            case Evict() if self.view and message.view == self.view.number:
                for seat in [each for each in self.crew.seats if each.rank in message.ranks]:
                    self.crew.replace(seat, show_stack=True)
                    self._abort(f"rank {seat.rank} stayed late and was replaced")
            case Grant() | Answer():
                self._errands.hear(message)
            case Farewell():
                self._port.leave(message)

    def _hear(self, standing: Standing, view: View | None, *, relay: bool) -> None:
        old = self.standing
        if (standing.term, standing.serial) <= (old.term, old.serial):
            return
        if standing.view != old.view:
            if view is None or view.number != standing.view:
                self.beat()  # The reply brings the view.
                return
            self._enter(view)
        self.standing = standing
        self._enlisted |= standing.view == old.view and standing.step > old.step
        for seat in self.crew.seats:
            if seat.rank == standing.restart and seat.step is not None:
                self.crew.replace(seat)
        if relay:
            self._relay(standing)
        attempt = self._attempt
        if attempt is not None and attempt.vote is not None and standing.step == self.step + 1:
            self._commit(attempt, replayed=old.replayed)
        self._advance()
        self._meetings.review()  # A new view or the self-test may have replaced a worker.
        awaited = standing.view != old.view and self.crew.start is not None  # See `Agreement`.
        if standing.task is Task.WAIT or standing.inquire or awaited:
            self.beat()

    def _relay(self, standing: Standing) -> None:
        if self.view is not None and self.place is not None:
            team = vote_team(self.place, len(self.view.machines))
            if self.place == team[0]:
                for place in team[1:]:
                    self._port.network.to_peer(self.view.machines[place], standing)

    def _enter(self, view: View) -> None:
        last = self.view.number if self.view and self.place is not None else None
        continuous = last == view.number - 1
        if not continuous or view.start != self.step or view.source is Source.FRESH:
            self._earlier = {}
        self.view, self._plans, self.policy = view, None, view.policy or self.policy
        self.place = view.machines.index(self._me) if self._me in view.machines else None
        self._trouble, self._unreachable = "", set()
        self._port.network.enter(view)
        self._begin(view.start)
        if self.place is None:
            self.crew.dismiss()
            self._failure = None
        elif self._failure is None:
            self._port.disk.claim(view.job)
            self.crew.arrange(view, ranks_by_place(view)[self.place], continuous=continuous)

    def _commit(self, attempt: Attempt, *, replayed: bool) -> None:
        passed = [seat for seat in self.crew.seats if seat.run and seat.run.done]
        live = self.view is not None and self.view.source is Source.LIVE
        for seat in passed:
            attempt.deliver(seat)
            ran = seat.run is not None and seat.run.assignment.task is Task.RUN
            seat.passed = seat.in_pass = ran
            # After a resume, the ranks that had slots have shown that the restore is sound.
            shown = not live or not seat.needs_witness or seat.has_computed
            seat.proofs_due = max(seat.proofs_due - (ran and shown), 0)
            seat.step, seat.run = self.step + 1, None
        self._earlier = {}
        self._begin(self.step + 1)  # First, so that the workers get their buffers back.
        for seat in passed:
            self._port.workers.send(seat.index, Committed())
        if not replayed:
            self.crew.progressed()

    def _begin(self, step: int) -> None:
        if self._attempt is not None:
            self._attempt.exchange.close()
        self.step, self._attempt, self._healer = step, None, None
        self._port.data.move_to(self.view.number if self.view else 0, step)
        self._port.step_began()
        self._moved_at = self._port.now()

    # Doing whatever the standing allows.

    def _advance(self) -> None:
        view, standing = self.view, self.standing
        if view is None or standing.task is Task.WAIT or self._trouble or self._failure:
            return
        if self.place is None and self.step != standing.step:
            self._begin(standing.step)
        if self._healer is None:
            self._healer = self._make_healer(view)
        if standing.save and self._saving != (view.number, self.step):
            self._saving, self._saved_at = (view.number, self.step), self._port.now()
            if self._me in checkpoint_writers(view):
                self._save(self._healer, view.number, self.step)
        try:
            self._healer.advance(admit=standing.admit)
        except Verdict as verdict:
            self.fail(verdict)
            return
        if self.place is not None and standing.slots:
            self._run(view, self.place)
        early, self._early = self._early, []
        for message, payload in early:
            self.from_peer(message, payload)

    def _make_healer(self, view: View) -> Healer:
        def changed(trouble: str) -> None:
            if self._healer is None or (self.standing.view, self.step) != attempt:
                return
            self._moved_at = self._port.now()
            self._abort(trouble) if trouble else self._advance()

        attempt = view.number, self.step
        return Healer(self._port, self.crew, self._me, view, self.step, changed)

    def _save(self, healer: Healer, view: int, step: int) -> None:
        def written(digest: int, error: str) -> None:
            if self._saving == (view, step):  # An older save may be the last to end.
                self._saved = Saved(view, step, digest, error)
                self.beat()

        healer.give(lambda state: self._port.disk.save(step, state, written))

    def _run(self, view: View, place: int) -> None:
        standing, witness = self.standing, self._me == view.donors[0]
        if standing.admit and not self.crew.can_prove(standing, witness=witness):
            self._abort("a restored worker has no witness")
            return
        wanted = standing.slots, standing.counts
        if self._plans is None or (self._plans.layout.slots, self._plans.layout.counts) != wanted:
            self._plans = Plans(Layout(view, place, *wanted))
        plans, attempt = self._plans, self._attempt
        if attempt is None:
            plans.share_out(standing.shares)
            attempt = Attempt(self._port, self.crew, plans, self.step, self._earlier, self.fail)
        due_in_s = self._saved_at + self.policy.checkpoint_every_s - self._port.now()
        for seat in self.crew.assign(
            self.step,
            standing,
            plans.layout,
            self._port.now(),
            thorough=self.step - view.start < FULLY_CHECKED_STEPS,
            saves_soon=due_in_s < SAVES_SOON_S and self._me in checkpoint_writers(view),
            witness=witness,
            fresh=self._attempt is None,
        ):
            attempt.began(seat)
        if self._attempt is None:
            self._attempt = attempt
            attempt.resume(reduces=standing.task is Task.RUN)

    def _abort(self, trouble: str) -> None:
        self._meetings.review()  # The trouble may be that a worker has gone.
        if not self._trouble:
            self._trouble = trouble
            self.beat()

    def _waited_s(self) -> float:
        if self._port.data.has_moved() or (self._healer and self._healer.loading):
            self._moved_at = self._port.now()
        return self._port.now() - self._moved_at

    def _idle(self) -> bool:
        seats = self.crew.seats
        if not seats or self._waited_s() < IDLE_S:
            return False
        return all(seat.blocked or seat.exited for seat in seats)

    # What other agents say.

    def from_peer(self, message: OfAttempt, payload: Bytes = NOTHING) -> None:
        theirs, ours = (message.view, message.step), (self.standing.view, self.step)
        if theirs < ours:
            return
        attempt, healer = self._attempt, self._healer
        current = theirs == ours
        try:
            match message:
                case Chunk() | Started() if current and attempt:
                    attempt.exchange.receive(message, payload)
                case Packed() if current and attempt:
                    attempt.packs.hear(message)
                case Vote() if current and attempt:
                    attempt.collect(message)
                case Piece() if current and healer:
                    healer.receive(message, payload)
                case Fetch() if current and healer:
                    healer.serve(message)
                    self._advance()
                case _:
                    self._early.append((message, payload))
                    return
        except Garbled:
            self.damaged(*theirs)
        except Verdict as verdict:
            self.fail(verdict)
        self._moved_at = self._port.now()

    # What the workers say.

    def from_worker(self, index: int, message: FromWorker, data: Bytes = NOTHING) -> None:
        seat = self.crew.seats[index]
        self._moved_at = self._port.now()
        match message:
            case Contribution() | Waiting() | Done():
                if seat.run is not None and seat.run.note(message, data) and self._attempt:
                    self._attempt.from_body(seat, message, data)
            case Claim():
                self.crew.claim(seat, message, self._port.now())
            case Meet():
                self._meetings.arrive(seat, message, data)
            case Began():
                seat.in_pass = False
                self._meetings.review()
            case Leaving():
                seat.leaving = message
                if seat.donating and not message.can_donate:
                    seat.donating = False
                    self._ask_another_donor()
            case Left():
                seat.left, seat.in_pass = True, False
                if all(each.left or not each.passed for each in self.crew.seats):
                    self.beat()
            case Joined():
                self._joined(seat, message)
            case Donation():
                seat.donating = False
                if self._healer is not None and message.step == self.step:
                    self._healer.obtained(data)
            case Unhurried():
                seat.unhurried = message.on
            case Wanted():
                self._errands.want(seat, message)
            case Evaluated():
                seat.ask = None
            case Crashing():
                seat.last_words = message

    def _ask_another_donor(self) -> None:
        if self._healer is not None:
            self._healer.ask_again()
            self._advance()

    def _joined(self, seat: Seat, message: Joined) -> None:
        first = self.crew.start is None
        try:
            self.crew.joined(seat, message.start)
        except Verdict as verdict:
            self.fail(verdict)
        self._advance()
        if first:
            self.beat()

    def worker_exited(self, index: int, how: str | None, *, killed: bool = False) -> None:
        """`how` is None if it exited 0. `killed` if the signal was SIGKILL."""
        seat = self.crew.seats[index]
        self._moved_at = self._port.now()
        if how is None and seat.passed and not seat.finished:
            how = "exited in its loop without a word, as `os._exit(0)` does,"
        if how is not None:
            try:
                self._abort(self.crew.died(seat, how, killed=killed))
            except Verdict as verdict:
                self.fail(verdict)
            return
        seat.exited = True
        if seat.donating:
            self._abort(f"rank {seat.rank} left the loop before it gave its state")
        elif all(each.exited for each in self.crew.seats):
            self.beat()

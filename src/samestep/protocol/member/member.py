"""An agent's part in the job: it follows the leader's standing, and reports in heartbeats.

Everything that belongs to an attempt is fenced by (view, step): older messages are dropped, and
newer ones wait until the standing gets there. Workers pass a step only when the leader has moved
on from an attempt in which this machine voted.
"""

import numpy as np

from samestep.core.entries import Machine, Policy, StateSource, View
from samestep.core.errors import Exit
from samestep.core.messages.agents import (
    Action,
    Directive,
    Evict,
    ExitOrder,
    FromLeader,
    Heartbeat,
    HeartbeatReply,
    Packed,
    ResultDigest,
    Saved,
    StateRequest,
    Vote,
)
from samestep.core.messages.evaluation import Answer, Evaluated, Grant, Wanted
from samestep.core.messages.meeting import Meet
from samestep.core.messages.peers import Chunk, OfAttempt, Started, StatePiece
from samestep.core.messages.workers import (
    Began,
    Committed,
    Contribution,
    Crashing,
    Donation,
    Done,
    FromWorker,
    Joined,
    Leaving,
    Left,
    SlotClaim,
    Unhurried,
    Waiting,
)
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import Name
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import Layout, checkpoint_writers, ranks_by_place, vote_team
from samestep.protocol.member.attempt import Attempt
from samestep.protocol.member.evaluations import EvaluationRelay
from samestep.protocol.member.local_workers import LocalWorkers, Worker
from samestep.protocol.member.meeting import Meetings
from samestep.protocol.member.plans import Plans
from samestep.protocol.member.reduction import Garbled
from samestep.protocol.member.state_transfer import StateTransfer
from samestep.protocol.ports import MemberPort

IDLE_S = 0.5
FULLY_CHECKED_STEPS = 3  # After each view's start, since a restore may have missed something.
SAVES_SOON_S = 20.0  # So long before a checkpoint is due, its donor gets the memory ready.
NOTHING: Bytes = np.empty(0, np.uint8)


class Member:
    def __init__(self, port: MemberPort, me: Machine, policy: Policy) -> None:
        self.local_workers = LocalWorkers(port.workers)
        self.view: View | None = None
        self.place: int | None = None  # None for a spare.
        self.directive = Directive(0, 0, 0, 0, Action.WAIT)
        self.step = 0
        self.policy = policy  # Its own, until a view brings the job's.
        self._port, self._me, self._own_policy = port, me, policy
        self._meetings = Meetings(port, self.local_workers)
        self._evaluations = EvaluationRelay(port, self.local_workers, me.id)
        self._plans: Plans | None = None
        self._attempt: Attempt | None = None
        self._transfer: StateTransfer | None = None
        self._earlier: dict[Name, ResultDigest] = {}
        self._early: list[tuple[OfAttempt, Bytes]] = []
        self._heartbeats = 0
        self._trouble = ""
        self._unreachable: set[int] = set()
        self._failure: ExitOrder | None = None
        self._saving: tuple[int, int] | None = None
        self._saved: Saved | None = None
        self._stop = self._was_idle = self._enlisted = False
        self._slow_disk = False  # It stays set, so that slow disks cannot take turns for ever.
        self._moved_at = self._heartbeat_at = self._saved_at = port.now()

    # What the agent itself notices.

    def tick(self) -> None:
        """Call at least twice per heartbeat."""
        if self._transfer is not None and self._transfer.reading_s > self.policy.deadline_s:
            self._slow_disk = True
        due = self._port.now() - self._heartbeat_at >= min(
            self.policy.heartbeat_s, self._own_policy.heartbeat_s
        )
        if due or (self._idle() and not self._was_idle):
            self.heartbeat()

    def heartbeat(self) -> None:
        self._heartbeat_at, self._was_idle = self._port.now(), self._idle()
        self._port.network.to_leader(self.report())
        self._evaluations.repeat()

    def report(self) -> Heartbeat:
        self._heartbeats += 1
        seats, attempt, idle = self.local_workers.seats, self._attempt, self._idle()
        waited_s = self._waited_s() if any(seat.blocked for seat in seats) else 0.0
        starting = [seat for seat in seats if seat.start is None]
        return Heartbeat(
            self._me,
            self._own_policy,
            self._heartbeats,
            heard=(self.directive.term, self.directive.serial),
            view=self.view.number if self.view else 0,
            holds=self.local_workers.holds,
            files=tuple(self._port.disk.files()),
            start=self.local_workers.start,
            trouble=self._trouble,
            unreachable=tuple(self._unreachable),
            failure=self._failure,
            busy=tuple(seat.rank for seat in seats if seat.busy),
            starting=bool(starting),
            waited_s=waited_s,
            idle=idle,
            stall=attempt.stall() if attempt and idle and self.directive.inquire else None,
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
            cut_short=tuple(self.local_workers.cut_short),
            rewind=self.local_workers.rewind,
            left=any(seat.left for seat in seats),
            all_left_at=self.step if seats and all(seat.left for seat in seats) else None,
            looping=any(seat.passed and not seat.left for seat in seats),
        )

    def request_stop(self) -> None:
        self._stop = True
        if self.place is None:
            self._port.leave(ExitOrder(Exit.STOPPED, "stopped on request"))
        else:
            self.heartbeat()

    def unreachable(self, machine: Machine, reason: str) -> None:
        if self.local_workers.seats and all(seat.finished for seat in self.local_workers.seats):
            return  # Ranks that have left the loop need nobody, and nobody should be waited for.
        needed = self.view.machines + self.view.donors if self.view else ()
        if machine in needed and self._me in needed:  # A new spare's old links may still fail.
            self._unreachable.add(machine.id)
            self._abort(f"{self._me.address} cannot reach {machine.address}: {reason}")

    def damaged(self, view: int, step: int) -> None:
        if view >= self.directive.view:
            self._abort(f"a chunk of a reduction of step {step} was damaged on its way")

    def fail(self, halt: MustHalt) -> None:
        if self._failure is None:
            self._failure = halt.exit_order
            self.heartbeat()

    # What the leader says.

    def from_leader(self, message: FromLeader) -> None:
        match message:
            case Directive():
                self._hear(message, None, relay=True)
            case HeartbeatReply():
                self._hear(message.directive, message.view, relay=False)
                if message.discard and message.directive == self.directive:
                    self._port.disk.discard(message.discard)
            case Evict() if self.view and message.view == self.view.number:
                for seat in [
                    each for each in self.local_workers.seats if each.rank in message.ranks
                ]:
                    self.local_workers.replace(seat, show_stack=True)
                    self._abort(f"rank {seat.rank} stayed late and was replaced")
            case Grant() | Answer():
                self._evaluations.hear(message)
            case ExitOrder():
                self._port.leave(message)

    def _hear(self, directive: Directive, view: View | None, *, relay: bool) -> None:
        old = self.directive
        if (directive.term, directive.serial) <= (old.term, old.serial):
            return
        if directive.view != old.view:
            if view is None or view.number != directive.view:
                self.heartbeat()  # The reply brings the view.
                return
            self._enter(view)
        self.directive = directive
        self._enlisted |= directive.view == old.view and directive.step > old.step
        for seat in self.local_workers.seats:
            if seat.rank == directive.restart and seat.step is not None:
                self.local_workers.replace(seat)
        if relay:
            self._relay(directive)
        attempt = self._attempt
        if attempt is not None and attempt.vote is not None and directive.step == self.step + 1:
            self._commit(attempt, replayed=old.replayed)
        self._advance()
        self._meetings.review()  # A new view or the self-test may have replaced a worker.
        awaited = (
            directive.view != old.view and self.local_workers.start is not None
        )  # See `Agreement`.
        if directive.task is Action.WAIT or directive.inquire or awaited:
            self.heartbeat()

    def _relay(self, directive: Directive) -> None:
        if self.view is not None and self.place is not None:
            team = vote_team(self.place, len(self.view.machines))
            if self.place == team[0]:
                for place in team[1:]:
                    self._port.network.to_peer(self.view.machines[place], directive)

    def _enter(self, view: View) -> None:
        last = self.view.number if self.view and self.place is not None else None
        continuous = last == view.number - 1
        if not continuous or view.start != self.step or view.source is StateSource.FRESH:
            self._earlier = {}
        self.view, self._plans, self.policy = view, None, view.policy or self.policy
        self.place = view.machines.index(self._me) if self._me in view.machines else None
        self._trouble, self._unreachable = "", set()
        self._port.network.enter(view)
        self._begin(view.start)
        if self.place is None:
            self.local_workers.dismiss()
            self._failure = None
        elif self._failure is None:
            self._port.disk.claim(view.job)
            self.local_workers.arrange(
                view, ranks_by_place(view)[self.place], continuous=continuous
            )

    def _commit(self, attempt: Attempt, *, replayed: bool) -> None:
        passed = [seat for seat in self.local_workers.seats if seat.run and seat.run.done]
        live = self.view is not None and self.view.source is StateSource.LIVE
        for seat in passed:
            attempt.deliver(seat)
            ran = seat.run is not None and seat.run.assignment.task is Action.RUN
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
            self.local_workers.progressed()

    def _begin(self, step: int) -> None:
        if self._attempt is not None:
            self._attempt.exchange.close()
        self.step, self._attempt, self._transfer = step, None, None
        self._port.data.move_to(self.view.number if self.view else 0, step)
        self._port.step_began()
        self._moved_at = self._port.now()

    # Doing whatever the standing allows.

    def _advance(self) -> None:
        view, directive = self.view, self.directive
        if view is None or directive.task is Action.WAIT or self._trouble or self._failure:
            return
        if self.place is None and self.step != directive.step:
            self._begin(directive.step)
        if self._transfer is None:
            self._transfer = self._make_transfer(view)
        if directive.save and self._saving != (view.number, self.step):
            self._saving, self._saved_at = (view.number, self.step), self._port.now()
            if self._me in checkpoint_writers(view):
                self._save(self._transfer, view.number, self.step)
        try:
            self._transfer.advance(admit=directive.admit)
        except MustHalt as halt:
            self.fail(halt)
            return
        if self.place is not None and directive.slots:
            self._run(view, self.place)
        early, self._early = self._early, []
        for message, payload in early:
            self.from_peer(message, payload)

    def _make_transfer(self, view: View) -> StateTransfer:
        def changed(trouble: str) -> None:
            if self._transfer is None or (self.directive.view, self.step) != attempt:
                return
            self._moved_at = self._port.now()
            self._abort(trouble) if trouble else self._advance()

        attempt = view.number, self.step
        return StateTransfer(self._port, self.local_workers, self._me, view, self.step, changed)

    def _save(self, transfer: StateTransfer, view: int, step: int) -> None:
        def written(digest: int, error: str) -> None:
            if self._saving == (view, step):  # An older save may be the last to end.
                self._saved = Saved(view, step, digest, error)
                self.heartbeat()

        transfer.give(lambda state: self._port.disk.save(step, state, written))

    def _run(self, view: View, place: int) -> None:
        directive, witness = self.directive, self._me == view.donors[0]
        if directive.admit and not self.local_workers.can_prove(directive, witness=witness):
            self._abort("a restored worker has no witness")
            return
        wanted = directive.slots, directive.counts
        if self._plans is None or (self._plans.layout.slots, self._plans.layout.counts) != wanted:
            self._plans = Plans(Layout(view, place, *wanted))
        plans, attempt = self._plans, self._attempt
        if attempt is None:
            plans.share_out(directive.shares)
            attempt = Attempt(
                self._port, self.local_workers, plans, self.step, self._earlier, self.fail
            )
        due_in_s = self._saved_at + self.policy.checkpoint_every_s - self._port.now()
        for seat in self.local_workers.assign(
            self.step,
            directive,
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
            attempt.resume(reduces=directive.task is Action.RUN)

    def _abort(self, trouble: str) -> None:
        self._meetings.review()  # The trouble may be that a worker has gone.
        if not self._trouble:
            self._trouble = trouble
            self.heartbeat()

    def _waited_s(self) -> float:
        if self._port.data.has_moved() or (self._transfer and self._transfer.loading):
            self._moved_at = self._port.now()
        return self._port.now() - self._moved_at

    def _idle(self) -> bool:
        seats = self.local_workers.seats
        if not seats or self._waited_s() < IDLE_S:
            return False
        return all(seat.blocked or seat.exited for seat in seats)

    # What other agents say.

    def from_peer(self, message: OfAttempt, payload: Bytes = NOTHING) -> None:
        theirs, ours = (message.view, message.step), (self.directive.view, self.step)
        if theirs < ours:
            return
        attempt, transfer = self._attempt, self._transfer
        current = theirs == ours
        try:
            match message:
                case Chunk() | Started() if current and attempt:
                    attempt.exchange.receive(message, payload)
                case Packed() if current and attempt:
                    attempt.packs.hear(message)
                case Vote() if current and attempt:
                    attempt.collect(message)
                case StatePiece() if current and transfer:
                    transfer.receive(message, payload)
                case StateRequest() if current and transfer:
                    transfer.serve(message)
                    self._advance()
                case _:
                    self._early.append((message, payload))
                    return
        except Garbled:
            self.damaged(*theirs)
        except MustHalt as halt:
            self.fail(halt)
        self._moved_at = self._port.now()

    # What the workers say.

    def from_worker(self, index: int, message: FromWorker, data: Bytes = NOTHING) -> None:
        seat = self.local_workers.seats[index]
        self._moved_at = self._port.now()
        match message:
            case Contribution() | Waiting() | Done():
                if seat.run is not None and seat.run.note(message, data) and self._attempt:
                    self._attempt.from_body(seat, message, data)
            case SlotClaim():
                self.local_workers.claim(seat, message, self._port.now())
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
                if all(each.left or not each.passed for each in self.local_workers.seats):
                    self.heartbeat()
            case Joined():
                self._joined(seat, message)
            case Donation():
                seat.donating = False
                if self._transfer is not None and message.step == self.step:
                    self._transfer.obtained(data)
            case Unhurried():
                seat.unhurried = message.on
            case Wanted():
                self._evaluations.want(seat, message)
            case Evaluated():
                seat.ask = None
            case Crashing():
                seat.last_words = message

    def _ask_another_donor(self) -> None:
        if self._transfer is not None:
            self._transfer.ask_again()
            self._advance()

    def _joined(self, seat: Worker, message: Joined) -> None:
        first = self.local_workers.start is None
        try:
            self.local_workers.joined(seat, message.start)
        except MustHalt as halt:
            self.fail(halt)
        self._advance()
        if first:
            self.heartbeat()

    def worker_exited(self, index: int, how: str | None, *, killed: bool = False) -> None:
        """`how` is None if it exited 0. `killed` if the signal was SIGKILL."""
        seat = self.local_workers.seats[index]
        self._moved_at = self._port.now()
        if how is None and seat.passed and not seat.finished:
            how = "exited in its loop without a word, as `os._exit(0)` does,"
        if how is not None:
            try:
                self._abort(self.local_workers.died(seat, how, killed=killed))
            except MustHalt as halt:
                self.fail(halt)
            return
        seat.exited = True
        if seat.donating:
            self._abort(f"rank {seat.rank} left the loop before it gave its state")
        elif all(each.exited for each in self.local_workers.seats):
            self.heartbeat()

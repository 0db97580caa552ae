"""Hands each message from a worker to the part of the member that it is for, and handles exits."""

from collections import Counter

from samestep.core.errors import Exit
from samestep.core.messages.barriers import Reached
from samestep.core.messages.evaluation import Evaluated, Wanted
from samestep.core.messages.meeting import Meet
from samestep.core.messages.metrics import RowsTaken
from samestep.core.messages.shards import Declared, PieceDone, RoomWanted
from samestep.core.messages.workers import (
    Began,
    CarriedBytes,
    Contribution,
    Crashing,
    Donation,
    Done,
    Filled,
    FirstWanted,
    FromWorker,
    Joined,
    Left,
    Lent,
    PassFailed,
    ShareGiven,
    SlotClaim,
    Unhurried,
    Waiting,
)
from samestep.core.reduce.combine import Bytes
from samestep.protocol.agreement import require_unaltered
from samestep.protocol.halt import MustHalt
from samestep.protocol.leader.recovery.carried import copy_will_do
from samestep.protocol.leader.steps.deadlines import LATE_DEADLINES, Wait
from samestep.protocol.member.blocks.loan import Loan
from samestep.protocol.member.context import Context
from samestep.protocol.member.first_state import FirstStates
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.local_workers import MAX_CRASHES, MAX_KILLS
from samestep.protocol.member.shards.gate import grant
from samestep.protocol.member.steps import Steps
from samestep.protocol.member.worker import IllegalTransition, Worker


class WorkerRouter:
    def __init__(
        self, context: Context, heartbeats: Heartbeats, steps: Steps, first_states: FirstStates
    ) -> None:
        self._context, self._local_workers = context, context.local_workers
        self._heartbeats, self._steps, self._first_states = heartbeats, steps, first_states
        self._failed: dict[Worker, Wait] = {}
        self._paused_at: dict[Worker, float] = {}
        self._paused_ticks: dict[Worker, tuple[float, float]] = {}  # For how long, and as of when.
        self._blocked_handlers = 0
        # Steps go on while a newcomer follows, so no two of its deaths need be at one step.
        self._early_deaths: Counter[bool] = Counter()

    def tick(self) -> None:
        """Limits the waits to which none of the leader's deadlines applies."""
        self._end_blocked_handlers()
        self._replace_paused()
        self._report_paused()
        self._end_vain_waits()

    def _end_vain_waits(self) -> None:
        for worker in filter(self._context.barriers.waits_in_vain, self._local_workers.all):
            self._local_workers.rewind = True
            self._local_workers.replace(worker)
            self._heartbeats.abort(f"rank {worker.rank} waits at a barrier for a lost worker")

    def _replace_paused(self) -> None:
        """In `job.unhurried()` and after the loop a worker has any time, but only while it runs."""
        context, before = self._context, self._paused_at
        now, allowed_s = context.port.now(), LATE_DEADLINES * context.policy.deadline_s
        free = (x for x in self._local_workers.all if (x.exempt or x.finished) and not x.exited)
        paused = (x for x in free if context.port.workers.is_paused(x.local_rank))
        self._paused_at = {x: before.get(x, now) for x in paused}
        for worker in [x for x, at in self._paused_at.items() if now - at > allowed_s]:
            if worker in self._local_workers.all:
                self._local_workers.rewind |= worker.in_pass  # No other rank does this work.
                self._died(worker, f"was paused for {allowed_s:g} s", killed=True)

    def _report_paused(self) -> None:
        """Time in which the agent was paused too does not count. Nor does a throttled worker's."""
        context, before, self._paused_ticks = self._context, self._paused_ticks, {}
        now, policy, processes = context.port.now(), context.policy, context.port.workers
        for worker in self._local_workers.present:
            is_suspect = worker in before or now - context.progress_at > policy.heartbeat_s
            if worker.busy and is_suspect and processes.is_paused(worker.local_rank):
                paused_s, at = before.get(worker, (0.0, now))
                self._paused_ticks[worker] = paused_s + min(now - at, policy.heartbeat_s), now
        long = (x for x, (each, _) in self._paused_ticks.items() if each > policy.machine_timeout_s)
        self._heartbeats.paused = tuple(
            x.rank for x in long if not processes.is_at_work(x.local_rank)
        )

    def _end_blocked_handlers(self) -> None:
        """A worker whose pass has failed counts as crashed if its handlers do not let it exit."""
        context, workers = self._context, self._local_workers.all
        now, before = context.port.now(), self._failed
        self._failed = {x: before.get(x) or Wait(now) for x in workers if x.blocks_after_failure}
        for worker, wait in self._failed.items():
            if context.port.workers.is_at_work(worker.local_rank):
                wait.worked_at = now
        allowed_s = LATE_DEADLINES * context.policy.deadline_s * 2**self._blocked_handlers
        stuck = [x for x, wait in self._failed.items() if wait.is_over(now, allowed_s)]
        self._blocked_handlers += bool(stuck)
        for worker in stuck:
            how = f"did not exit within {allowed_s:g} s of an exception"
            self._died(worker, how, killed=False, show_stack=True)

    def receive(self, local_rank: int, message: FromWorker, data: Bytes) -> None:
        try:
            self._route(self._local_workers.all[local_rank], message, data)
        except IllegalTransition as error:
            hint = "Does a forked child call `join`, or is a loop used after it has failed?"
            self._heartbeats.fail(MustHalt(Exit.USAGE, f"{error}. {hint}"))

    def _route(self, worker: Worker, message: FromWorker, data: Bytes) -> None:
        context = self._context
        context.note_progress()
        worker.note_message(context.progress_at)
        match message:
            case Contribution() | Waiting() | Done():
                self._from_body(worker, message, data)
            case SlotClaim():
                context.assignments.claim(worker, message)
                if context.attempt is not None:
                    context.attempt.deliver_if_awaited(worker)
            case Declared() | PieceDone() | RoomWanted():
                self._from_holder(worker, message, data)
            case Meet():
                context.meetings.arrive(worker, message, data)
            case Began():
                worker.end_pass()
                context.meetings.review()
                if worker.absent and context.attempt is not None:
                    context.attempt.try_vote()
                is_asked = context.directive.asks(context.me.id)
                if is_asked and not any(each.in_pass for each in self._local_workers.all):
                    self._heartbeats.send()  # A swap waits for this.
            case Left():
                worker.leave_loop()
                self._steps.advance()
                if not any(each.looping for each in self._local_workers.all):
                    self._heartbeats.send()
            case Joined():
                self._joined(worker, message)
            case FirstWanted():
                self._first_states.want(worker)
            case Donation():
                self._donated(worker, message, data)
            case Filled():
                worker.owe_shares(-1)
                context.swarm.filled(message.blocks)
            case ShareGiven():
                worker.owe_shares(-1)
                self._steps.checkpoints.given(message, self._given(worker, message.lent, data))
            case CarriedBytes():
                worker.take_carried(message, data)
                self._steps.advance()
            case Unhurried():
                worker.set_unhurried(message.on)
            case RowsTaken():
                if context.rows.taken(worker, message):
                    self._heartbeats.send()
            case PassFailed():
                worker.fail_pass()
            case Reached():
                context.barriers.arrive(worker, message)
                self._heartbeats.send()
            case Wanted():
                context.evaluations.want(worker, message, context.directive.view)
            case Evaluated():
                worker.set_ask(None)
            case Crashing():
                worker.note_crash(message)

    def _donated(self, worker: Worker, donation: Donation, state: Bytes) -> None:
        context = self._context
        worker.end_donation(donation.step)
        is_enough = donation.is_enough or copy_will_do(context.policy)
        given = self._given(worker, donation.lent, state)
        if not is_enough and self._steps.supplier.owes_state:
            self._heartbeats.abort(self._local_workers.go_back_for_data())
        elif is_enough and not donation.lent:  # No follower of a sharded job asks for the state.
            self._steps.supplier.donated(donation, state)
        if context.transfer is not None and donation.step == context.step:
            context.transfer.donated(given, donation.sizes, is_enough=is_enough)
        elif isinstance(given, Loan):
            given.close()

    def _given(self, worker: Worker, lent: Lent | None, copy: Bytes) -> Bytes | Loan:
        if lent is None:
            return copy
        port = self._context.port
        return Loan(port, port.workers.lender(worker.local_rank), lent, self._context.note_progress)

    def _from_body(
        self, worker: Worker, message: Contribution | Waiting | Done, data: Bytes
    ) -> None:
        run = worker.own_run or worker.late_run
        if run is None or not run.note(message, data):
            return
        now, patience_s = self._context.port.now(), LATE_DEADLINES * self._context.policy.deadline_s
        if message.may_contribute if isinstance(message, Waiting) else run.contributes_until > now:
            run.contributes_until = now + patience_s
        if worker.run and not worker.ahead and (attempt := self._context.attempt):
            attempt.from_body(worker, message, data)
        elif worker.late_run or self._context.follows:
            self._steps.advance()

    def _from_holder(
        self, worker: Worker, message: Declared | PieceDone | RoomWanted, data: Bytes
    ) -> None:
        try:
            if isinstance(message, Declared):
                self._context.barriers.begin_loop(worker)
                self._context.pieces.declare(message)
                self._steps.advance()
            elif isinstance(message, RoomWanted):
                if (run := worker.own_run) and run.number == message.run:
                    run.want_room(message)
                    if message.slot is None:
                        grant(self._context.port, self._local_workers, worker, run)
            else:
                worker.end_errand(message, data)
        except MustHalt as halt:
            self._heartbeats.fail(halt)
        self._steps.advance_pieces()

    def exited(self, local_rank: int, how: str | None, *, killed: bool) -> None:
        worker = self._local_workers.all[local_rank]
        self._context.note_progress()
        if how is None and (worker.looping or worker.left) and not worker.finished:
            how = "exited in its loop without a word, as `os._exit(0)` does,"
        if how is not None:
            self._died(worker, how, killed=killed)
            return
        worker.exit()
        self._steps.advance()
        if worker.donating:
            self._heartbeats.abort(f"rank {worker.rank} left the loop before it gave its state")
        elif all(each.exited for each in self._local_workers.all):
            self._heartbeats.send()

    def _died(self, worker: Worker, how: str, *, killed: bool, show_stack: bool = False) -> None:
        try:
            story = self._local_workers.died(worker, how, killed=killed, show_stack=show_stack)
            if self._heartbeats.is_newcomer and self._context.follows:
                self._early_deaths[killed] += 1
                if (count := self._early_deaths[killed]) >= (MAX_KILLS if killed else MAX_CRASHES):
                    raise MustHalt(Exit.FAILED, f"{story}. Its workers have died {count} times")
            self._heartbeats.abort(story)
        except MustHalt as halt:
            self._heartbeats.fail(halt)

    def _joined(self, worker: Worker, message: Joined) -> None:
        first, start, context = self._local_workers.start is None, message.start, self._context
        worker.edition = message.edition
        worker.stamps.update(message.stamps)
        try:
            self._local_workers.joined(worker, start)
            require_unaltered(start, start.altered, context.directive.written, context.me)
        except MustHalt as halt:
            self._heartbeats.fail(halt)
        self._steps.advance()
        if first or self._local_workers.joining:
            self._heartbeats.send()

"""All that a member tells the leader about itself, and when it does so.

Each heartbeat repeats the member's whole condition, so losing one costs only time. They are sent at
a steady rate, and also at once when something happens that the leader should act on.
"""

from samestep.core.entries import Machine, Policy
from samestep.core.errors import DEPARTURE, Cause, Exit
from samestep.core.messages.agents import (
    Action,
    Activity,
    Directive,
    Enrolled,
    ExitOrder,
    Following,
    Heartbeat,
    LoopProgress,
    Trust,
)
from samestep.core.messages.saving import Copy, Saved
from samestep.core.messages.shards import Misfit
from samestep.core.reduce.teams import Learned
from samestep.protocol import borders
from samestep.protocol.halt import MustHalt, OtherWeights
from samestep.protocol.member.context import Context
from samestep.protocol.member.worker import Phase

IDLE_S = 0.5  # A machine is idle once all of its workers have waited this long with no progress.
_TELLERS = 32
_UNANSWERED = 3  # A spare with notice goes unbidden after so many heartbeats without a reply.


class Heartbeats:
    def __init__(self, context: Context, own_policy: Policy, run: int) -> None:
        self.run = Enrolled(run)
        self.own_policy = own_policy  # The options that this agent was started with.
        self.trouble = ""  # Why this view cannot go on.
        self._is_cut_off = False  # Whether its only trouble is a link that has failed.
        self.failure: ExitOrder | None = None  # Why the job cannot go on.
        self._misfit: Misfit | None = None
        self.followed = False
        self.paused: tuple[int, ...] = ()  # See `Activity`.
        self.commits = 0  # Those that this machine has voted for.
        self.enlisted = False  # Whether this agent has seen the job commit a step.
        self.uncopied: tuple[Copy, str] | None = None
        self.learned: Learned | None = None
        self.dealt: Directive | None = None
        self._context, self._port = context, context.port
        self._unreachable: set[int] = set()
        self._saved: Saved | None = None
        self.is_drained = self._was_idle = False
        self._gone_at: float | None = None  # When its notice runs out.
        self._slow_disk = (
            False  # It stays set, or the leader could try slow disks in turn for ever.
        )
        self._number, self._sent_at = 0, self._port.now()
        self._awake_since = self._worked_at = self._seen_at_work = self.answered_at = self._sent_at

    @property
    def is_newcomer(self) -> bool:
        return self.commits < 2

    def tick(self) -> None:
        """Sends a heartbeat if one is due, or if the machine has just become idle."""
        policy, transfer = self._context.policy, self._context.transfer
        if transfer is not None and transfer.reading_s > policy.deadline_s:
            self._slow_disk = True
        period_s = min(policy.heartbeat_s, self.own_policy.heartbeat_s)
        if self._port.now() - self._sent_at >= period_s or (self._idle() and not self._was_idle):
            self.send()
        if self._gone_at is not None and self._context.place is None:
            patience_s = _UNANSWERED * period_s
            if self._context.pieces.stock:  # A new leader may need them.
                patience_s = policy.machine_timeout_s
            if self._port.now() - self.answered_at > patience_s:
                self._port.leave(ExitOrder(Exit.STOPPED, DEPARTURE, Cause.DEPARTURE))

    def send(self) -> None:
        now, policy = self._port.now(), self._context.policy
        if (paused_s := now - self._sent_at - policy.heartbeat_s) > policy.deadline_s:
            # Its workers may have been paused too, so that time is no part of their silence.
            began_at = max(self._awake_since, now - self._waited_s())
            self._awake_since = min(began_at + paused_s, now)
        self._sent_at, self._was_idle = now, self._idle()
        self._port.network.to_leader(self.build())
        self._context.evaluations.repeat()

    # News for the leader.

    def abort(self, trouble: str, *, is_cut_off: bool = False) -> None:
        """Asks for a new view. Only the first trouble in each view is reported."""
        self._context.meetings.review()  # The trouble may be that a worker has gone.
        if not self.trouble or (self._is_cut_off and not is_cut_off):
            self.trouble, self._is_cut_off = self.trouble or trouble, is_cut_off
            self.send()

    def fail(self, halt: MustHalt) -> None:
        """Asks the leader to halt the job."""
        if self.failure is None:
            self.failure = halt.exit_order
            self._misfit = halt.misfit if isinstance(halt, OtherWeights) else None
            self.send()

    def unreachable(self, machine: Machine, reason: str) -> None:
        trouble = f"{self._context.me.address} cannot reach {machine.address}: {reason}"
        self._link_failed(machine, trouble, is_cut_off=True)

    def damaged(self, sender: int) -> None:
        view, me = self._context.view, self._context.me
        for machine in view.machines + view.donors + view.piece_sources if view else ():
            if machine.id == sender:
                way = f"from {machine.address} to {me.address}"
                self._link_failed(machine, f"data was damaged on its way {way}")

    def _link_failed(self, machine: Machine, trouble: str, *, is_cut_off: bool = False) -> None:
        view, me, workers = self._context.view, self._context.me, self._context.local_workers.all
        following = self._context.directive.following
        needed = view.machines + view.donors * (self._context.step <= view.start) if view else ()
        needed = tuple(each for each in needed if each.id not in following)
        if view and (moves := self._context.moves):  # A source may leave once it has given all.
            needed += (*moves.asked.values(), *{me}.intersection(view.piece_sources))
        if machine in needed and me in needed:  # A link that is left from an old view may fail.
            self._unreachable.add(machine.id)
            # Finished workers need no peer any more, and their peers may well have exited.
            if not (workers and all(worker.finished for worker in workers)):
                self.abort(trouble, is_cut_off=is_cut_off)

    def report_saved(self, saved: Saved) -> None:
        self._saved = saved
        self.send()

    def take_notice(self, within_s: float) -> None:
        """The machine will be gone by then. See `protocol.leader.membership.departures`."""
        gone_at = self._port.now() + within_s
        if self._gone_at is None or gone_at < self._gone_at:
            self._gone_at = gone_at
            self.send()

    def drain(self, within_s: float) -> None:
        """A notice after which nobody should start the agent again."""
        self.is_drained = True
        self.take_notice(within_s)

    def forget_links_to(self, following: tuple[int, ...]) -> None:
        """No attempt needs these machines now."""
        if self._cover_would_do and self._unreachable.issubset(following):
            self.trouble, self._is_cut_off, self._unreachable = "", False, set()

    @property
    def _cover_would_do(self) -> bool:
        """In a sharded job, a follower may still have pieces to give."""
        view = self._context.view
        return self._is_cut_off and view is not None and not view.shards

    def forget_trouble(self, *, is_change: bool) -> None:
        """Call on entering a new view.

        A change has not heard of it. But a link fails as a leaver exits, and a bad one fails again.
        """
        if is_change and self.trouble and not self._is_cut_off:
            return
        self.trouble, self._is_cut_off, self._unreachable = "", False, set()
        # If the leader has not voided the step's earlier results, the next try meets them again.
        if self.failure and self.failure.cause is Cause.OTHER_RETRY:
            self.failure = None

    def forget_misfit(self) -> None:
        """Call on entering a view that runs that step again."""
        if self._misfit is not None:
            self.failure = self._misfit = None

    # The message itself.

    def build(self) -> Heartbeat:
        self._number += 1
        context, local_workers = self._context, self._context.local_workers
        workers, attempt, idle = local_workers.all, context.attempt, self._idle()
        start, view = local_workers.start, context.view.number if context.view else 0
        is_recorded = context.directive.admit and context.directive.view == view
        return Heartbeat(
            context.me,
            self.own_policy,
            self._number,
            heard=(context.directive.term, context.directive.serial),
            view=view,
            holds=local_workers.holds,
            files=tuple(self._port.disk.files()),
            start=start.program if start and is_recorded else start,
            loose=tuple(self._port.disk.loose()),
            trouble=self.trouble,
            unreachable=tuple(self._unreachable),
            is_cut_off=self._cover_would_do,
            failure=self.failure,
            misfit=self._misfit if self.failure else None,
            vote=attempt.vote if attempt and idle else None,
            saved=self._saved,
            uncopied=self.uncopied,
            rank_zero=context.barriers.rank_zero,
            learned=self.learned,
            dealt=self._dealt_for_new_leader(),
            delays=borders.coded(self._port.data.delays(), context.view),
            notice_s=None if self._gone_at is None else self._gone_at - self._port.now(),
            slow_disk=self._slow_disk,
            job=self._port.disk.job,
            was_spare=self._port.disk.spare,
            enlisted=self.enlisted,
            is_newcomer=self.is_newcomer,
            trust=tuple(worker.trust for worker in workers),
            step=context.step,
            delivered=local_workers.delivered,
            collects=local_workers.collects,
            run=self.run,
            pieces=tuple(sorted(context.pieces.stock)),
            activity=self._activity(idle=idle),
            loop=self._loop_progress(),
            follower=Following(
                local_workers.needs_parts,
                self.followed,
                context.caught_up,
                any(x.has_other_bits and x.trust is Trust.DOUBTED for x in workers),
                bool(local_workers.late_metrics),
                max((each.warm_up_s for each in workers), default=0.0),
            ),
        )

    def _dealt_for_new_leader(self) -> Directive | None:
        """It lists every machine's slots, so only a few machines send it."""
        directive, place = self._context.directive, self._context.place
        is_new = directive.action is Action.WAIT and not directive.dealing
        return self.dealt if is_new and place is not None and place < _TELLERS else None

    def _activity(self, *, idle: bool) -> Activity:
        context, local_workers = self._context, self._context.local_workers
        workers, attempt = local_workers.all, context.attempt
        present = local_workers.present
        quiet_s = self._waited_s()
        starting = [worker for worker in workers if worker.start is None]
        now = self._port.now()
        silent_s = min(quiet_s, now - self._awake_since)
        is_overdue = silent_s > context.policy.deadline_s
        may_hang = context.pieces.specs and silent_s > context.policy.machine_timeout_s / 2
        if (is_overdue or may_hang) and any(
            self._port.workers.is_at_work(x.local_rank) for x in workers if x.busy or x.evaluating
        ):
            self._seen_at_work, self._worked_at = now, now if is_overdue else self._worked_at
        # The others lag a survivor only once they have had as long as it took.
        is_met = context.view is not None and context.view.ahead == context.step
        lag_s = max(quiet_s - is_met * max((x.head_start_s for x in workers), default=0.0), 0.0)
        asked = idle and context.directive.inquire
        about, deadline_s = context.directive.about, context.policy.deadline_s
        return Activity(
            busy=tuple(worker.rank for worker in present if worker.busy),
            starting=bool(starting),
            preparing=bool(starting) and all(worker.first for worker in starting),
            joining=local_workers.joining,
            passing=any(x.busy and (x.in_pass or x.phase is Phase.READY) for x in present),
            unhurried=self._catching_up() or any(worker.unhurried for worker in workers),
            waited_s=lag_s if any(worker.blocked for worker in present) else 0.0,
            idle=idle,
            stall=attempt.stall(about, deadline_s) if attempt and asked else None,
            quiet_s=silent_s,
            evaluating=tuple(each.rank for each in workers if each.evaluating and not each.exempt),
            exempt=tuple(worker.rank for worker in workers if worker.exempt),
            paused=self.paused,
            worked_s=max(self._worked_at - (now - silent_s), 0.0),
            idle_s=min(silent_s, now - self._seen_at_work),
        )

    def _loop_progress(self) -> LoopProgress:
        context, local_workers = self._context, self._context.local_workers
        workers = local_workers.all
        lagging = context.follows and local_workers.have_state
        is_roll_call = context.directive.action is Action.WAIT
        return LoopProgress(
            cut_short=tuple(local_workers.cut_short),
            rewind=local_workers.rewind,
            looping=lagging or any(worker.looping for worker in workers),
            left=any(x.left_here or (x.left and is_roll_call) for x in workers),
            all_left_at=context.step if workers and all(x.left_here for x in workers) else None,
            exited=bool(workers) and not self.failure and all(each.exited for each in workers),
            passing=tuple(each.rank for each in workers if each.in_pass and not each.exited),
            owing=any(each.backlog for each in workers),
            since=min((x.since for x in workers if x.trust and x.since is not None), default=None),
            admitted_at=local_workers.admitted_at,
            needs_own_slots=local_workers.needs_own_slots,
            has_crashed=local_workers.has_crashed,
            began_first=any(each.started_as == 0 for each in workers[:1]),
        )

    def _catching_up(self) -> bool:
        context = self._context
        recently = self._port.now() - context.following_at < 2 * context.policy.heartbeat_s
        return recently and context.follows

    def _waited_s(self) -> float:
        context = self._context
        is_reading = context.moves and context.moves.reading
        if (
            self._port.data.has_moved()
            or is_reading
            or (context.transfer and context.transfer.loading)
        ):
            context.note_progress()
        return self._port.now() - context.progress_at

    def _idle(self) -> bool:
        workers = self._context.local_workers.present
        if not workers or self._waited_s() < IDLE_S:
            return False
        return all(worker.blocked or worker.exited for worker in workers)

"""The job's leader for one term. It decides the ledger's next entry, one at a time.

A commit and a new view compete for that entry, so a step is either saved or retried, never both.
Agents hear of an entry only once a majority has it. All of a ledger but its last entry is therefore
committed, which `consensus.lineage` relies on. The leader is always in one of two phases:

    From        On                                      To
    (elected)                                           RollCall
    RollCall    a View                                  Running, at the view's first step
    Running     a Commit                                Running, at the next step
    Running     a Start, Checkpoint or Finish           Running, at the same step
    Running     a Break, Trial, Doubt, Finding or Tie   RollCall
    Running     a fault                                 RollCall
    Running     other machines, as a step passes        Change, a RollCall that asks only a few
    either      a Halt                                  RollCall, with nobody until the next Run

So every recovery is the same: each member says which state it holds, and a new view follows.
"""

from msgspec.structs import replace

from samestep.core.entries import (
    Break,
    Checkpoint,
    Commit,
    Compared,
    Doubt,
    Entry,
    Evaluation,
    Finding,
    Finish,
    Halt,
    Resize,
    Run,
    Start,
    Stop,
    Tie,
    Trial,
    View,
)
from samestep.core.errors import Cause, Exit
from samestep.core.messages.agents import (
    Drain,
    ExitOrder,
    Heartbeat,
    HeartbeatReply,
    ResultList,
    Vote,
)
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.leader.integrity import proofs, suspects
from samestep.protocol.leader.membership import departures
from samestep.protocol.leader.membership.arrivals import Arrivals
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.membership.newcomers import Newcomers
from samestep.protocol.leader.membership.shortage import Shortage
from samestep.protocol.leader.notices import Notices
from samestep.protocol.leader.recovery.change import Change
from samestep.protocol.leader.recovery.roll_call import EndOfView, RollCall
from samestep.protocol.leader.steps.running import Running
from samestep.protocol.leader.term import Term
from samestep.protocol.ports import LeaderPort


class Leader:
    def __init__(
        self,
        port: LeaderPort,
        history: History,
        term: int,
        *,
        needs_token: bool = False,
        is_heir: bool = False,
    ) -> None:
        """With `needs_token`, the open run gets a new entry before its next view.

        It `is_heir` if the last leader has given its seat away, which is no fault.
        """
        self.term = Term(port, history, term)
        self._port, self._history = port, history
        self._arrivals = Arrivals(self.term, needs_token=needs_token)
        self.newcomers = Newcomers(self.term)
        self._cover = Cover(history, self.term.roster)
        reason = "a new leader took over" if self.term.members else ""
        end = EndOfView(reason, planned=is_heir, is_takeover=True)
        self._phase: RollCall | Running = RollCall(self.term, self._cover, end)
        self._appended_at: float | None = None  # Set while an entry is on its way to a majority.
        self._queued: list[Resize | Evaluation] = []
        self._must_halt: ExitOrder | None = None
        self._notices = Notices(history)
        self._asked: Run | None = None
        self.stops_by_command = self.term.stop_requested = history.runs.is_stopping

    @property
    def waiting_for(self) -> str:
        return str(self._awaited)  # A `Shortage` cannot be sent.

    @property
    def _awaited(self) -> str:
        is_roll_call = isinstance(self._phase, RollCall)
        return (is_roll_call and self._arrivals.waiting_for) or self._phase.waiting_for

    @property
    def shortage(self) -> Cause | None:
        """Why the job waits for more machines, if that is what it waits for."""
        what = self._awaited
        return what.cause if isinstance(what, Shortage) else None

    @property
    def is_between_views(self) -> bool:
        return isinstance(self._phase, RollCall) or self._phase.is_parting

    @property
    def lacks_machines(self) -> bool:
        """Whether an agent that this leader does not hear might let the job go on."""
        waits = isinstance(self._phase, RollCall) and self._phase.lacks_machines
        return waits or self.term.roster.links.unavoidable

    # Events.

    def heartbeat(self, heartbeat: Heartbeat) -> None:
        term, agent = self.term, heartbeat.machine.id
        try:
            if not (self._arrivals.admits(heartbeat) and self.newcomers.admits(heartbeat)):
                return
        except MustHalt as halt:
            return self.request_halt(halt.exit_order)
        heartbeat = self.newcomers.excused(heartbeat)
        view = self._history.view if heartbeat.view != term.directive.view else None
        if term.roster.is_deaf(heartbeat, (term.directive.term, term.directive.serial)):
            return self._port.send(agent, HeartbeatReply(term.directive, view))
        is_new = agent not in term.roster.heartbeats
        if not term.roster.hear(heartbeat, self._port.now()):
            return
        if is_new:
            self._must_halt = self._arrivals.reason_to_halt(heartbeat) or self._must_halt
            self._phase.welcome(heartbeat)
        term.reply(heartbeat, view)
        if agent in term.members:
            # A program that is shut down with its machine may exit with any code.
            departs = term.roster.policy.pool and heartbeat.notice_s is not None
            departs = departs and heartbeat.start is None
            # The view in which a retry has differed decides on that.
            is_retry = heartbeat.failure and heartbeat.failure.cause is Cause.OTHER_RETRY
            if not (departs or is_retry or (heartbeat.misfit and self._reviews_misfit(heartbeat))):
                self._must_halt = self._must_halt or heartbeat.failure
            term.delivery.hear(heartbeat)
        if agent in term.copies.orders:
            term.order_copies()
        self._hear(heartbeat)

    def vote(self, vote: Vote | ResultList) -> None:
        self._hear(vote)

    def tick(self) -> None:
        """Call every few tens of milliseconds. All work that grows with the job is done here."""
        term, now = self.term, self._port.now()
        term.roster.expire(now)
        # A signal lapses with the last agent, since it was not meant for the next launch.
        term.stop_requested &= self.stops_by_command or bool(
            term.roster.heartbeats or self._arrivals.waiting_for
        )
        term.invitations.expire(term.members, term.roster.policy, now)
        term.order_copies()
        self._decide(review=True)

    def request_run(self, run: Run) -> bool:
        """Returns whether the ledger has it. So any number of requests open one run."""
        if self._arrivals.is_news(run):
            self._asked = run
            self._decide()
            return False
        return run.number <= self._history.runs.number

    def request_stop(self, *, by_command: bool = False, if_short: bool = False) -> None:
        """Stops the open run, if there is one. With `if_short`, only if it waits in vain."""
        if if_short and (self.term.roster.policy.pool or not self._is_short):
            return
        self.term.saves_for_notice = False
        self.term.stop_requested = self._history.runs.is_open
        self.stops_by_command |= by_command and self.term.stop_requested

    def pass_on(self, drain: Drain) -> None:
        for agent, heartbeat in self.term.roster.heartbeats.items():
            if drain.names(heartbeat.machine.address):
                self._port.send(agent, drain)

    def request_halt(self, why: ExitOrder) -> None:
        self._must_halt = self._must_halt or why

    def halt_instead(self, why: ExitOrder) -> None:
        """The entry that this leader last gave to its port was not appended."""
        self._appended_at, self._must_halt = None, why
        self._decide()

    def request_resize(self, machines: int) -> None:
        self._queued.append(Resize(machines, self.term.roster.policy.machines))

    def record(self, entry: Evaluation) -> None:
        """Appends the entry before the next commit, unless this leader is deposed first."""
        self._queued.append(entry)
        self._decide()

    def learned(self, entry: Entry) -> None:
        """A majority has the entry, and the history has applied it."""
        term, now = self.term, self._port.now()
        term.commit_us = round((now - (self._appended_at or now)) * 1e6)
        self._appended_at = None
        for text in self._notices.about(entry):
            self._port.warn(text)
        term.checkpoint_schedule.learned(entry)
        term.delivery.learned(entry)
        if isinstance(entry, Checkpoint | Compared):
            term.saved_entries = self._history.length
        match entry, self._phase:
            case View() as view, _:
                term.take_members()
                term.send_away(term.history.leaving)
                departures.release(term, view.start)  # Before the view ends their workers.
                self._phase = Running(term, self._cover, view)
            case Commit(), Running() as running:
                term.send_away(term.history.leaving)
                self._end_view(running.pass_step())
            case Start() | Checkpoint() | Finish(), Running() as running:
                running.refresh()
            case Break(), _:
                self._end_view(EndOfView("the program left its loop", planned=True))
            case Doubt() as doubt, _:
                reason = f"to compute step {doubt.step} again, since {doubt.cause}"
                self._end_view(EndOfView(reason, planned=True))
            case Trial(), Running() as running:
                self._end_view(running.reason_for_trial())
            case Finding() | Tie() as finding, _:
                self._port.warn(f"{suspects.story(finding)}. The job checks its work by a replay")
                self.newcomers.keep_out()
                self._end_view(EndOfView(suspects.story(finding)))
            case Halt() as halt, _:
                term.take_members()
                term.send_away(halt.agents)
                for late in [*term.roster.heartbeats]:  # They came while the halt was on its way.
                    term.roster.forget(late)
                self._must_halt, term.stop_requested, self.stops_by_command = None, False, False
                self._queued = [each for each in self._queued if not isinstance(each, Resize)]
                self._end_view(EndOfView(""))
        self._decide()

    # Decisions. Each appends one entry at most, and nothing is decided until that is learned.

    def _hear(self, message: Heartbeat | Vote | ResultList) -> None:
        vote = message.vote if isinstance(message, Heartbeat) else message
        if isinstance(vote, Vote) and not self.newcomers.counts(vote):
            return
        try:
            can_decide = self._phase.hear(message)
        except MustHalt as halt:
            can_decide, self._must_halt = True, self._must_halt or halt.exit_order
        if can_decide or self._must_halt:
            self._decide()

    def _decide(self, *, review: bool = False) -> None:
        if self._appended_at is not None:
            return
        try:
            decision = self._next(review)
        except MustHalt as halt:
            is_stop = halt.exit_order.code is Exit.STOPPED
            if is_stop and departures.outlives_save(self.term):
                decision = EndOfView("machines left with notice, after a save", planned=True)
            elif is_stop and departures.delays_halt(self.term):
                decision = None
            else:
                acquits = isinstance(halt, suspects.Acquittal)
                decision = replace(self._halt(halt.exit_order), acquits=acquits)
        if decision is None or isinstance(decision, EndOfView):
            self._end_view(decision)
            if decision and decision.is_change:  # It may have nobody to wait for.
                self._decide()
        else:
            self._appended_at = self._port.now()
            self._port.append(decision)

    def _next(self, review: bool) -> Entry | EndOfView | None:
        if self._must_halt is not None:
            return self._halt(self._must_halt)
        runs, asked, self._asked = self._history.runs, self._asked, None
        if asked and self._arrivals.is_news(asked):
            return asked
        if self.stops_by_command and not runs.is_stopping:
            return Stop(runs.number)
        if runs.is_stopping and self._has_nobody:
            raise MustHalt(Exit.STOPPED, "stopped while waiting for agents")
        if review:
            departures.release(self.term, self.term.directive.step, is_short=self._is_short)
        decision = self._queued.pop(0) if self._queued else self._phase.decide(review=review)
        if isinstance(decision, Trial) and (finding := self.newcomers.relapse()):
            return finding
        # To turn newcomers away would put off for ever the trial that a retry has called for.
        may_blame = isinstance(decision, Trial) and not self._history.audits.retried
        if may_blame and self.newcomers.settle():
            return EndOfView(self.newcomers.story)
        if isinstance(decision, View) and (why := self._history.objection_to_size(decision)):
            raise MustHalt(Exit.USAGE, why)
        return self._arrivals.before(decision) if isinstance(decision, View) else decision

    def _reviews_misfit(self, heartbeat: Heartbeat) -> bool:
        is_running = isinstance(self._phase, Running)
        return is_running or self._history.suspects.predates_review(heartbeat.view)

    @property
    def _is_short(self) -> bool:
        return isinstance(self._phase, RollCall) and self._phase.is_short

    @property
    def _has_nobody(self) -> bool:
        roster = self.term.roster
        return not roster.heartbeats and all(map(roster.lost, self.term.members.values()))

    def _halt(self, why: ExitOrder) -> Halt:
        term, history = self.term, self._history
        for agent in term.roster.notices:
            term.copies.see_off(agent, others_may_come=False)
        # The halt names silent spares too, so that any coordinator can tell one that wakes.
        silent = term.roster.known - history.exit_orders.keys()
        agents = tuple(term.members.keys() | term.roster.heartbeats.keys() | silent)
        reason = proofs.explained(why, history)
        return Halt(
            why.code, reason, agents, self._port.date(), self.stops_by_command, cause=why.cause
        )

    def _end_view(self, end: EndOfView | None) -> None:
        if end is not None:
            if story := self.newcomers.story:
                end = end._replace(reason=story, planned=False, is_change=False)
            if self.newcomers.has_spoilt:
                self.term.directive = replace(self.term.directive, void=True)
            phase = Change if end.is_change and not self.newcomers.has_spoilt else RollCall
            self._phase = phase(self.term, self._cover, end)

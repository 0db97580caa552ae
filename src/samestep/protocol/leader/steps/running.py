"""The leader's phase while a view runs: it opens each step, gathers the votes, and closes it."""

from msgspec.structs import replace

from samestep.core.entries import (
    Commit,
    Entry,
    Matched,
    Recover,
    StateSource,
    Timing,
    View,
)
from samestep.core.errors import Cause
from samestep.core.messages.agents import (
    Action,
    Directive,
    ExitOrder,
    Heartbeat,
    KnownWork,
    ListAgain,
    ResultList,
    Trust,
    Vote,
)
from samestep.protocol.layout import among_contributors, may_leave_one, vote_heads
from samestep.protocol.leader.checkpoints.overdue import clear_the_way
from samestep.protocol.leader.checkpoints.pauses import Pauses
from samestep.protocol.leader.integrity import odd_states, proofs, retries, suspects
from samestep.protocol.leader.integrity.audits import Audits
from samestep.protocol.leader.membership import departures, entering, first_rank
from samestep.protocol.leader.membership.changes import Changes
from samestep.protocol.leader.membership.cover import Cover, Relief
from samestep.protocol.leader.membership.cover_review import CoverReview
from samestep.protocol.leader.recovery import begun_step, carried, donors, shards, survivor
from samestep.protocol.leader.recovery.plan import reason_to_go_back
from samestep.protocol.leader.recovery.roll_call import EndOfView
from samestep.protocol.leader.steps.closing import REPLAYED, close_step, must_save_first
from samestep.protocol.leader.steps.commits import state_check
from samestep.protocol.leader.steps.monitor import Monitor
from samestep.protocol.leader.steps.stopping import Stopping, may_save
from samestep.protocol.leader.term import Term
from samestep.protocol.shared_slots import next_waves
from samestep.protocol.tally import Tally


class Running:
    def __init__(self, term: Term, cover: Cover, view: View) -> None:
        self._term, self._cover, self._view = term, cover, view
        # To wait for a new rank 0 costs less than to match one survivor's passes by a replay.
        waits = view.planned and first_rank.leaves_one(term.member_heartbeats, view.machines)
        if not view.stands_for:
            term.roster.heartbeats |= first_rank.as_seated(term.roster.heartbeats, view.machines)
        self._monitor = Monitor(term, view)
        self._audits = Audits(term, view)
        self._stopping = Stopping(term, view)
        self._nears_stop = False
        self._dealt = begun_step.deal_to_keep(term, cover, view)
        term.next_dealing()
        self._tally = self._last_tally = Tally(term.dealing, view.start)
        self._misfit: Heartbeat | None = None  # The first that has one.
        self._other_retry: ExitOrder | None = None  # Likewise.
        self._witness: int | None = None
        self._opened_at = 0.0
        self._hashes = self._marks = False
        # A machine that may be left alone needs a checkpoint, from which its passes can be matched.
        self._may_leave_one = may_leave_one(view)
        self._lacks_copy = self._may_leave_one and term.history.cursor > 0 and term.has_state
        self._lacks_copy &= not all(each.files for each in term.member_heartbeats)
        self._untested = bool(view.needy) or (
            proofs.least_trust(term.member_heartbeats) <= Trust.COMPUTE_UNTESTED
        )
        self._self_test_step = proofs.self_test_step(
            term.history, view, term.roster.policy, term.member_heartbeats
        )
        self._changes, self._pauses = Changes(term, cover, view), Pauses(term, cover, view)
        if shards.is_at_risk(term.history, view):
            term.checkpoint_schedule.hasten()
        term.routing_choice.enter_view(view)
        if any(each.follower.needs_parts for each in term.member_heartbeats):
            term.pace.keep_parts()
        term.pace.fit_counts(term.history.slots, term.routing_choice.sides)
        departures.review(term)
        self._has_lost_keeper = False
        self._cover.enter_view(view, needs_all=waits or self._needs_all(view.start))
        self._agreement = term.agreement
        self._agreement.enter_view(view, later=self._cover.following)
        self._admitting = bool(view.committed) and self._agreement.complete
        # Under churn each step may be the first of its view.
        is_new = view.start in (term.unbegun, term.checkpoint_schedule.pauses_at)
        is_new &= view.start == term.history.cursor > view.ahead
        if view.source is StateSource.LIVE and is_new:
            schedule, date = term.checkpoint_schedule, term.port.date()
            due = schedule.due(term.roster.policy, date)
            self._pauses.review(view.start, is_due=due)
            if due and not self._cover.owes_passes:
                schedule.begin(view.start, date, essential=False)
        term.tell_all(self._open(view.start), view)

    @property
    def waiting_for(self) -> str:
        term = self._term
        if links := term.roster.failing_links():
            return links
        if term.checkpoint_schedule.step is not None and self._all_voted:
            checkpoint = f"the checkpoint of step {term.checkpoint_schedule.step}"
            return ", and ".join(filter(None, (checkpoint, term.deadlines.waiting_for)))
        return term.deadlines.waiting_for or "the ranks to compare their states" * self.is_parting

    @property
    def is_parting(self) -> bool:
        return self._changes.parting is not None or self._pauses.is_on

    def welcome(self, heartbeat: Heartbeat) -> None:
        if heartbeat.policy != self._term.roster.policy and not heartbeat.enlisted:
            self._term.port.warn(
                f"the agent at {heartbeat.machine.home} was started with other options than the "
                "running job, whose own stay in force. To change them, stop the job and resume it"
            )

    def hear(self, message: Heartbeat | Vote | ResultList) -> bool:
        """Returns whether there is something to decide. Raises `MustHalt`."""
        if isinstance(message, ResultList):
            self._tally.add_list(message)
            return self._all_voted
        vote = message if isinstance(message, Vote) else message.vote
        # A heartbeat of an older view may be a dead agent's, from before the program was changed.
        if isinstance(message, Heartbeat) and message.view == self._view.number:
            is_open = not (self._all_voted or self._tally.difference)
            self._monitor.hear(self._review.excused(message, is_open=is_open))
            if message.misfit and message.machine.id in self._term.members:
                self._misfit = self._misfit or message
            if message.failure and message.failure.cause is Cause.OTHER_RETRY:
                self._other_retry = self._other_retry or message.failure
            self._has_lost_keeper |= self._loses_keeper(message)
            if self._cover.hear(message):
                self._term.tell_all(
                    replace(self._term.directive, entering=self._cover.roles.entering)
                )
            if message.start is not None:
                self._agreement.hear(message.machine, message.start)
        if vote is not None:
            if vote.findings.lost and vote.dealing == self._term.dealing:
                policy = self._term.roster.policy
                lost = carried.check_restore(self._term.history, policy, vote.findings)
                self._term.lacks.update(lost if policy.replay_from is not None else ())
            self._tally.add(vote)
            if isinstance(message, Heartbeat) and self._tally.unlisted.intersection(vote.listers):
                self._term.port.send(message.machine.id, ListAgain(vote.dealing, self._tally.step))
        is_urgent = self._may_admit or bool(self._monitor.fault) or self._has_lost_keeper
        is_urgent |= self._misfit is not None or self._other_retry is not None
        return (vote is not None and self._all_voted) or is_urgent

    def _loses_keeper(self, heartbeat: Heartbeat) -> bool:
        term, view = self._term, self._view
        if not (term.balances and self._admitting and term.directive.action is Action.RUN):
            return False
        had_state = view.source is StateSource.LIVE or heartbeat.step > view.start
        had_state &= heartbeat.step > term.history.origin
        return had_state and carried.has_lost_keeper(term.history, term.roster.policy, heartbeat)

    def decide(self, *, review: bool) -> Entry | EndOfView | None:
        """With `review`, it also looks for faults. Raises `MustHalt`."""
        term, monitor = self._term, self._monitor
        if self._misfit:
            return odd_states.judge_misfit(term, self._view, self._misfit, self._last_tally.since)
        if self._other_retry:
            return retries.settle(term, self._view, self._tally, self._other_retry)
        if self._tally.difference:  # Nothing else may end the view, or that would be forgotten.
            return self._count_votes(review=review)
        if self._view.shards and self._view.behind and not self._cover.is_on(term.directive.step):
            return EndOfView("the step needs every rank", planned=True)
        if self._has_lost_keeper and not monitor.fault:
            return EndOfView("a worker that collects data outside `state` was lost")
        if self._may_admit and not monitor.fault:
            return self._admit()
        if review:
            if term.stop_requested and self._view.ahead - term.directive.step > survivor.STOP_STEPS:
                return EndOfView("the job stops before its replay has ended", planned=True)
            if not monitor.fault and (end := self._review.follower_needed()):
                return end
            elapsed_s, voted = term.port.now() - self._opened_at, self._all_voted
            if not (monitor.fault or voted) and self._pauses.is_too_long(elapsed_s):
                return self._end_pause()
            is_free = not (monitor.fault or self._pauses.is_on)
            if is_free and (due := self._changes.review_notices(elapsed_s, voted=voted)):
                return self._deal_again(due) if isinstance(due, Relief) else due
            if term.stop_requested and not (term.directive.check or self._all_voted):
                self._nears_stop = True  # If every rank hears in time, the stop saves this step.
                term.tell_all(replace(term.directive, check=True))
            if term.stop_requested and term.saves_for_notice:
                self._save_for_notice()
            self._changes.review_size()
            if entry := monitor.review(self._opened_serial, self._tally, all_voted=self._all_voted):
                return entry
        if self._all_voted and self._agreement.has_heard(self._cover.contributors):
            if self._cover.following:
                self._tally.lack_a_rank()
            if reason := donors.doubt(self._tally, term.history, term.roster.policy):
                return EndOfView(reason, spoils_workers=True)
            if self._pauses.is_on:
                if must_save_first(term, self._view, self._tally, self._stopping):
                    return EndOfView(monitor.fault) if monitor.fault else None
                return self._pauses.to_record(self._tally) or self._end_pause()
            if self.is_parting:
                return self._changes.part(self._tally)
            slots = term.directive.slots
            if term.directive.action is Action.RUN and not self._tally.holds_each_once(slots):
                return EndOfView(f"a slot of step {self._tally.step} was not computed exactly once")
            self._tally.dispute = self._tally.dispute or retries.dispute(term.history)
            if objection := self._audits.judge(self._tally):
                return objection
            if self._marks and survivor.moves_mark(term, self._tally):
                return Matched(self._tally.step, state_check(self._tally, term.history))
            self._tally.checked &= not self._cover.owes_passes
            testing = term.directive.step == self._self_test_step and not term.stop_requested
            testing = testing and proofs.restart_is_harmless(term.history, self._tally, slots)
            term.delivery.voted(self._tally, self._cover.owing_metrics)
            closed = close_step(
                term,
                self._view,
                self._tally,
                self._stopping,
                resizing=self._changes.resizing,
                self_test=testing,
            )
            if isinstance(closed, Commit):
                closed = self._audits.stamped(closed, self._tally)
                closed = replace(closed, paused=self._pauses.last_at == closed.step)
            if isinstance(closed, Commit) and (written := self._tally.findings.written):
                new = (name for name in written if name not in term.history.written)
                closed = replace(closed, written=tuple(new))
            if decision := self.pass_step() if closed is REPLAYED else closed:
                return decision
        if monitor.fault:
            monitor.stop_if_ending()
            return EndOfView(monitor.fault)
        if not (review and term.balances) or self._all_voted:
            return None
        if term.directive.lingers and self._review.all_idle():
            self._cover.stop_lingering(term.directive.step)
            self.refresh()
        due = self._review.contributor_late()
        return self._deal_again(due) if isinstance(due, Relief) else due

    def _end_pause(self, covered: tuple[int, ...] = ()) -> EndOfView | None:
        """Opens the step itself, without the machines that are `covered`."""
        term, step, opened_at = self._term, self._term.directive.step, self._opened_at
        self._pauses.end()
        if self._monitor.fault:
            return EndOfView(self._monitor.fault)
        self._cover_for(covered)
        self._tally = self._last_tally
        term.tell_all(self._open(step))
        self._opened_at = opened_at
        return None

    def _cover_for(self, agents: tuple[int, ...]) -> None:
        """Begins a new dealing. A save that needs these machines' votes moves to a later step."""
        term = self._term
        for agent in agents:
            self._cover.roles.cover(agent)
        self._agreement.put_off(agents)
        if agents and term.checkpoint_schedule.saves(term.directive.step):
            term.checkpoint_schedule.call_off()
        term.next_dealing()

    def _deal_again(self, relief: Relief) -> EndOfView | None:
        """A stop needs every rank, and so does a checkpoint that cannot wait. Those take a view."""
        term, agents, step = self._term, relief.agents, self._term.directive.step
        addresses = ", ".join(term.members[agent].address for agent in agents[:3])
        reason = f"the others cover for {addresses}{' and others' * (len(agents) > 3)}"
        if self._pauses.is_overdue:
            for agent in agents:
                term.roster.forget(agent)
            return EndOfView(f"the machine at {term.members[agents[0]].address} went silent")
        self._cover.end_recall()
        is_essential = term.directive.save and term.checkpoint_schedule.essential
        runs = term.directive.action is Action.RUN or self._pauses.is_on
        if not runs or is_essential or term.stop_requested:
            return EndOfView(reason, planned=True)
        if term.directive.audit and term.directive.audit.is_whole:  # Its duties follow the slots.
            return EndOfView(reason, planned=True)
        term.port.note(f"step {step}: {reason}, after {relief.cause}")
        if self._pauses.is_on:
            return self._end_pause(agents)
        self._cover_for(agents)
        term.tell_all(self._deal(step))
        return None

    def _count_votes(self, *, review: bool) -> Entry | None:
        monitor, tally = self._monitor, self._tally
        if self._all_voted or monitor.fault:
            return odd_states.judge(self._term, self._view, tally)
        return monitor.review(self._opened_serial, tally, all_voted=False) if review else None

    def pass_step(self) -> EndOfView | None:
        """The step is committed, or its replay matched.

        Opens the next step, or ends the view if its machines are to change.
        """
        term, cover, step = self._term, self._cover, self._term.directive.step + 1
        term.committed = self._tally.dealing
        self._learn_from_step()
        cover.roles.step_passed(is_sharded=term.history.sharding is not None)
        term.unbegun = step if step > self._view.ahead else None
        if work := self._tally.findings.work:
            for agent in self._unproven_followers():
                term.port.send(agent, KnownWork(step - 1, work))
        tests = self._self_test_step is not None
        followers, policy, date = cover.following, term.roster.policy, term.port.date()
        is_new = step == term.history.cursor
        is_new &= step > self._view.ahead  # A survivor's state is compared before it is saved.
        sooner = self._may_leave_one and term.has_state
        sooner |= carried.has_keepers(term.history, policy)
        sooner &= not (followers or term.history.matching.owed)
        if is_new and sooner and self._lacks_copy:
            self._lacks_copy = False
            term.checkpoint_schedule.hasten()
        due = is_new and term.checkpoint_schedule.due(policy, date, sooner=sooner)
        recall = is_new and cover.covers_late and clear_the_way(term, cover, step, is_due=due)
        end = self._changes.before(step, needs_all=self._needs_all(step), tests=tests)
        if term.balances:
            size = sum(each.common_size for each in self._tally.lists.values())
            recall |= cover.has_held_up(date, due=self._changes.resize_is_due)
            cover.watch_followers(step, term.port.now())
            cover.plan_step(step, size, needs_all=self._needs_all(step), recall=recall)
        if end:
            term.announce(replace(term.directive, step=step))
            return end
        if term.balances:
            cover.next_step(step)
        due &= not self.is_parting
        if term.balances and not self.is_parting:
            self._pauses.review(step, is_due=due)
        if (due or self._saves_replay(step, date)) and not cover.owes_passes:
            term.checkpoint_schedule.begin(step, date, essential=False)
        term.announce(self._open(step))
        heads = vote_heads(among_contributors(self._view, cover.following))
        for agent in {*(machine.id for machine in heads), *followers, *cover.following}:
            term.port.send(agent, term.directive)
        return None

    def refresh(self) -> None:
        """The ledger has an entry that may change what the agents are to do at this step."""
        self._term.tell_all(self._directive_for(self._term.directive.step))

    def reason_for_trial(self) -> EndOfView:
        if not self._tally.dispute:
            return EndOfView("for the self-test", planned=True)
        reason = f"a restored worker is in doubt, since {self._tally.dispute}"
        self._term.port.warn(f"{reason}. The job replays from a checkpoint to settle it")
        return EndOfView(reason)

    @property
    def _all_voted(self) -> bool:
        voters = len(self._view.machines) - len(self._cover.following)
        return len(self._tally.machines) == voters and not self._tally.unlisted

    def _save_for_notice(self) -> None:
        """A notice may not outlast the rest of a sharded step and then its checkpoint."""
        term, step, schedule = self._term, self._term.directive.step, self._term.checkpoint_schedule
        is_new = self._view.ahead < step == term.history.cursor and not self._tally.machines
        is_free = schedule.step is None and not (term.directive.save or schedule.has_tried(step))
        if term.history.sharding and term.directive.action is Action.RUN and is_new and is_free:
            schedule.begin(step, term.port.date(), essential=False)
            term.tell_all(replace(term.directive, save=True, plan=schedule.plan))

    def _saves_replay(self, step: int, date: float) -> bool:
        """Whether a long replay is due for a checkpoint, from which a resume could go on."""
        term, policy = self._term, self._term.roster.policy
        is_usable = step <= term.history.checks.provable and policy.recover is not Recover.ORIGIN
        is_usable &= step > self._view.ahead  # None can be made without the survivor.
        is_free = policy.until is None and not term.stop_requested
        is_long = abs(date - self._view.time) >= term.checkpoint_schedule.period.seconds(policy)
        is_due = is_usable and is_free and is_long and term.checkpoint_schedule.due(policy, date)
        return is_due and may_save(term, step)

    @property
    def _may_admit(self) -> bool:
        return self._agreement.complete and not self._admitting

    def _admit(self) -> Entry | EndOfView | None:
        """Lets the workers get the state, now that the members agree on their program.

        If the ledger does not have that program yet, this first returns the entry that records it.
        """
        term, view = self._term, self._view
        if start := self._agreement.to_record():
            return start
        if reason := reason_to_go_back(
            term.history, view, term.roster.policy, term.member_heartbeats
        ):
            return EndOfView(reason, planned=True)
        self._admitting = True
        term.tell_all(replace(term.directive, admit=True))
        return None

    def _unproven_followers(self) -> list[int]:
        heartbeats = map(self._term.roster.heartbeats.get, self._cover.following)
        return [
            each.machine.id
            for each in heartbeats
            if each and proofs.least_trust([each]) <= Trust.COMPUTE_UNTESTED
        ]

    def _needs_all(self, step: int) -> bool:
        """Whether the step cannot pass while a rank is behind."""
        term, history, policy = self._term, self._term.history, self._term.roster.policy
        ends = term.stop_requested or (policy.until is not None and step + 1 >= policy.until)
        is_plain = step != history.limit and step != self._self_test_step
        is_plain &= not (history.audits.is_disputed and step == history.cursor)
        is_plain &= not (history.suspects.compares_states or suspects.reviews_slots(history, step))
        return ends or not is_plain or history.skips(step) or policy.keeps(step)

    def _open(self, step: int) -> Directive:
        """Begins the step, and returns the directive that must be announced next."""
        term, until = self._term, self._term.roster.policy.until
        self._stopping.open(step, checked=self._tally.checked)
        if step == self._self_test_step and term.history.checks.saved:
            self._save_for_self_test(step)
        self._nears_stop = term.stop_requested or step + 1 == until
        self._last_tally, self._opened_at = self._tally, term.port.now()
        self._marks = not self._view.shards and survivor.has_unmarked(term, self._cover.following)
        if self._dealt is not None and self._dealt.step == step:
            self._marks &= self._dealt.check
        self._counts = entering.counts(term, self._cover, self._view, step)
        if self._cover.entrants.shares:
            slots = recorded.slots if (recorded := term.recorded(step)) else term.history.slots
            usual, sides = self._counts or term.pace.counts, term.routing_choice.sides
            self._counts = self._cover.entrants.counts(slots, usual, sides) or self._counts
        return self._deal(step)

    def _deal(self, step: int) -> Directive:
        """Begins an attempt, and returns the directive that must be announced next."""
        term = self._term
        self._tally, self._opened_serial = Tally(term.dealing, step), term.directive.serial + 1
        last = begun_step.last_deal(term, self._cover)
        keeps_work = last is not None and last.step == step
        self._waves = next_waves(last, self._cover.following) if last and keeps_work else ()
        self._review, self._witness = CoverReview(term, self._cover), None
        if self._cover.must_prove(step) if term.balances else self._untested:
            working = [
                x for x in term.member_heartbeats if x.machine.id not in self._cover.following
            ]
            best = self._counts and entering.best_witness(term, self._view, self._counts)
            working.sort(key=lambda each: each.machine.id != best)
            self._witness = proofs.witness(self._view, working)
        # A witness that has not begun the step can hash slot 0 alone, which makes the proof short.
        is_short = not term.balances and self._witness == 0 and term.unbegun == step
        self._hashes, term.unbegun = is_short or bool(self._unproven_followers()), None
        if self._pauses.is_on:
            term.unbegun = step
        if last and keeps_work:  # A new follower can wait a step, and the others keep their runs.
            self._hashes = last.hashes
        return self._directive_for(step)

    def _save_for_self_test(self, step: int) -> None:
        """The restarted worker needs its data back. An edit saves none before its first commit."""
        term = self._term
        if self._stopping.closes or step == term.history.limit:
            self._self_test_step = None
        elif term.history.is_unproven:
            self._self_test_step = step + 1
        else:
            term.checkpoint_schedule.begin(step, term.port.date(), essential=True)

    def _directive_for(self, step: int) -> Directive:
        term, history, policy = self._term, self._term.history, self._term.roster.policy
        if self.is_parting:
            action = Action.CLOSE
        elif step == history.limit:
            action = Action.FINISH if history.finished else Action.CLOSE
        elif self._stopping.closes:
            action = Action.CLOSE
        else:
            action = Action.SKIP if history.skips(step) else Action.RUN
        ends_here = action in (Action.CLOSE, Action.FINISH) and self._stopping.saved is None
        ends_here &= not self.is_parting
        self._stopping.is_brief = ends_here and departures.needs_one_checkpoint(term, step)
        if (ends_here and not self._stopping.is_brief) or not history.begun:
            term.checkpoint_schedule.insist(step, term.roster.heartbeats, term.port.date())
        recorded, witnessed = term.recorded(step), proofs.needs_witness(history, self._view, step)
        # A replay lets the program skip parts of a pass that has run before. It must not if that
        # pass evaluated or left the loop, since later steps may depend on what it decided.
        decisive = step + 1 in history.evaluations or step + 1 == history.left_at
        # That pass's metrics reach the ledger only with the next commit.
        decisive |= step + 1 == history.compared_at == history.cursor
        # But in `samestep replay` no pass is the job's own, and none may write over its files.
        rerun = policy.replay_from is not None
        ahead, matched = self._view.ahead, history.matching.upto
        ended = min(history.checks.step, matched)  # All have ended the passes below.
        if not (history.matching.owed or term.balances):
            ended = max(ended, ahead - 1)
        if history.suspects.compares_states:  # The program is to do all that it did then.
            ended = min(ended, history.suspects.sound_at or 0)
        cover, routing = (
            self._cover,
            term.pace.links.spared(term.routing_choice.routing, self._view),
        )
        slots = recorded.slots if recorded else history.slots
        term.pace.fit_slots(slots, term.routing_choice.sides)
        is_busy = bool(self._counts) or self._witness is not None
        directive = Directive(
            term.directive.term,
            0,
            self._view.number,
            step,
            action,
            slots=slots,
            replayed=step < history.cursor,
            admit=self._admitting,
            save=term.checkpoint_schedule.saves(step) and step >= ahead,
            plan=replace(
                term.checkpoint_schedule.plan,
                is_pause=self._pauses.is_on,
                every_s=term.checkpoint_schedule.period.seconds(policy),
            ),
            routing=replace(routing, trial=None) if cover.following else routing,
            check=policy.keeps(step)
            or self._nears_stop
            or self._marks
            or history.suspects.compares_states
            or step in history.marked
            or action is Action.CLOSE
            or step == self._pauses.last_at
            or matched < ahead <= step
            or (step == self._self_test_step and (not term.balances or may_leave_one(self._view)))
            or term.recorded_state(step) is not None
            or (term.checkpoint_schedule.needs_check(step) and not cover.owes_passes)
            or (term.balances and cover.must_check(step)),
            pass_done=rerun or (step < ended and not decisive),
            last=step == history.limit,
            needs_witness=witnessed,
            witness=self._witness if witnessed else None,
            counts=(self._counts or term.pace.counts) if term.balances and step >= ahead else None,
            following=cover.following,
            waves=self._waves,
            loads=term.pace.loads if cover.following else b"",
            grain=term.pace.grain.of(slots, self._view.machines),
            covers=cover.is_on(step) and self._view.source is StateSource.LIVE,
            lingers=cover.lingers(step),
            keep_from=cover.keep_from,
            all_keep_from=cover.all_keep_from,
            hashes=self._hashes,
            self_test=step == self._self_test_step,
            budget=shards.budget(history, self._view, step, slots),
            past=replace(
                history.past,
                ends_on_older=carried.ends_on_older(history, policy),
                common=donors.names_to_give(history, policy),
            ),
            step_s=history.step_s,
            gaps=history.suspects.gaps if step == history.cursor else (),
            piece_gaps=history.suspects.piece_gaps if step == history.cursor else (),
            all_try=history.suspects.doubts_holder,
            written=history.written,
            reading=history.reading,
            entering=cover.roles.entering,
            donors=cover.entrants.donors,
            voids=history.audits.voids,
            audit=self._audits.order(step, is_busy=is_busy) if action is Action.RUN else None,
            may_save=policy.keeps(step)
            or step in history.retention.kept
            or step == history.old_end,
        )
        return begun_step.as_dealt(directive, self._dealt)

    def _learn_from_step(self) -> None:
        term, tally, now = self._term, self._tally, self._term.port.now()
        term.checkpoint_schedule.period.step_s = now - self._opened_at
        term.deadlines.passed(term.directive.step, now - self._opened_at, term.roster.policy)
        term.roster.step_passed(self._cover.contributors, replay=term.directive.replayed)
        if term.directive.action is Action.RUN and term.directive.step >= self._view.ahead:
            self._untested = False
            if term.directive.witness is not None or term.directive.check:
                self._cover.proved((term.directive.term, term.directive.serial + 1))
            links = term.pace.links
            links.learn(term.history, self._view, term.directive, tally, now - self._opened_at)
            term.pace.learn(
                {} if self._counts else tally.busy_s,
                now - self._opened_at,
                _exchange_s(tally),
                now,
                slots=term.directive.slots,
                balance=term.balances,
                sides=term.routing_choice.sides,
            )
            if term.balances and not (term.history.sharding or term.directive.waves):
                term.pace.grain.learn(
                    tally.busy_s.values(), _exchange_s(tally), term.directive.slots
                )
            if not term.directive.following:
                term.routing_choice.learn(tally, now - self._opened_at)


def _exchange_s(tally: Tally) -> float:
    """How long the reductions took on the last machine to begin them, compute or no compute."""
    spans = [max(times.values()) - times[place] for place, times in tally.arrivals.items()]
    return max(min(spans, default=0.0), (tally.timing or Timing()).reduce_us / 1e6)

"""Watches a running view for a reason to change its machines, which is done between two steps."""

from samestep.core.entries import Compared, Matched, View
from samestep.core.messages.agents import Action
from samestep.protocol.leader.membership import departures, entering
from samestep.protocol.leader.membership.cover import Cover, Relief
from samestep.protocol.leader.recovery import carried, shards
from samestep.protocol.leader.recovery.plan import ends_unmatched
from samestep.protocol.leader.recovery.roll_call import EndOfView
from samestep.protocol.leader.steps.commits import state_check
from samestep.protocol.leader.term import Term
from samestep.protocol.tally import Tally

_PAUSE = 0.1  # The part of a step that the ranks are given to compare their states.


class Changes:
    def __init__(self, term: Term, cover: Cover, view: View) -> None:
        self._term, self._cover, self._view = term, cover, view
        self.resizing = False  # The step that runs is the last at this size.
        self.resize_is_due = False  # It would be, but for passes that followers owe.
        self.parting: EndOfView | None = None  # It waits until the ranks have compared states.
        self._has_recorded_parting = False
        self._heirs_are_ready = False  # Those that take the places of machines with notice.
        self._told_at: int | None = None  # The first step that began after it knew of those.
        self._heard_at: int | None = None  # The step in which it first heard of a member's notice.

    def review_size(self) -> None:
        term = self._term
        self.resizing = term.roster.should_resize(self._view.machines, term.wanted_machines)
        self.resizing &= not term.roster.going
        self.resizing = self.resizing and term.prepare_next_view(resize=True)
        self.resizing &= term.copies.may_dismiss(self._surplus())
        owing = self._cover.owes_passes or any(x.loop.owing for x in term.member_heartbeats)
        self.resize_is_due = self.resizing
        self.resizing &= not owing  # Those passes are run under the old ranks.

    def before(self, step: int, *, needs_all: bool, tests: bool) -> EndOfView | None:
        """Call between two steps. With `tests`, the self-test is planned in this view."""
        end = self._due(step, needs_all=needs_all, tests=tests)
        if end and (self._leaves_one(end) or self._moves_data(end) or self._proves(end, step)):
            self.parting = end
            self._term.roster.keep_slow()  # A fault in the meantime calls a swap off.
            return None
        return end and end._replace(is_change=True)

    def _due(self, step: int, *, needs_all: bool, tests: bool) -> EndOfView | None:
        """Between two steps, a new view loses no work."""
        term = self._term
        if ends_unmatched(term.history):
            return None  # A copy could not match the last pass, so all would be replayed again.
        if self._has_leavers(step):
            is_calm = term.checkpoint_schedule.step is None and not self._cover.owes_passes
            is_calm |= term.roster.going.issubset(self._cover.following)
            self._told_at, step_s = self._told_at or step, self._cover.lateness.usual_s
            works_on = step_s > 0 and departures.works_on(term, step - self._told_at)
            if is_calm and self._heirs_are_ready and not works_on:
                return self._departure()
            is_safe = works_on and is_calm and self._cover.covers_late
            steps = departures.WORKING_STEPS if is_safe else departures.WAITING_STEPS
            if not departures.can_wait(term, step_s, steps):
                return self._departure()
        if self.resizing and (step == term.history.cursor or (self._grows_in_replay and not tests)):
            reason = f"resizing to {term.wanted_machines} machines"
            return EndOfView(reason, resize=True, surplus=tuple(self._surplus()))
        is_new = step == term.history.cursor
        if is_new and shards.should_move(term.history, self._view, self._cover.roles):
            return EndOfView("to place the sharded state anew", planned=True)
        if is_new and term.pace.links.moves_owners and shards.may_move(term.history, self._view):
            return EndOfView("to choose the pieces' owners for their links' speeds", planned=True)
        if self._view.shards and self._view.behind and needs_all:
            self._cover.need_all(step)
            return EndOfView("the step needs every rank", planned=True)
        if reason := entering.review(term, self._cover, self._view, step):
            return EndOfView(reason, planned=True)
        for follower in map(term.members.__getitem__, self._cover.following):
            if term.roster.lost(follower):
                return EndOfView(f"the machine at {follower.address} went silent")
        is_free = step == term.history.cursor and not needs_all
        return self._swap() if is_free else None

    def review_notices(self, elapsed_s: float, *, voted: bool) -> EndOfView | Relief | None:
        """Ends the view within a step if its leavers have no state, or would not see its end."""
        term, cover, step = self._term, self._cover, self._term.directive.step
        has_notice = not term.roster.notices.keys().isdisjoint(term.members)
        self._heard_at = (self._heard_at or step) if has_notice else None
        timing = cover.lateness.usual_s, elapsed_s, step - (self._heard_at or step)
        departures.review(term, works_s=departures.next_step_s(term, *timing))
        going = term.roster.going
        is_overdue = voted and elapsed_s > term.roster.policy.deadline_s
        if is_overdue and departures.calls_off_save(term):
            return EndOfView("enough machines came before a save for a notice ended", planned=True)
        if not self._has_leavers(step):
            return None
        self._heirs_are_ready = term.prepare_next_view(resize=False)
        if going <= term.saved_for:
            return self._departure()
        is_late = departures.outlasts_notice(term, cover.lateness.usual_s, elapsed_s)
        if voted or not is_late:
            return None
        at_work = sorted(going.difference(cover.following))
        is_essential = term.directive.save and term.checkpoint_schedule.essential
        is_plain = term.directive.action is Action.RUN and not is_essential
        if is_plain and cover.may_relieve(at_work, step):
            return Relief(tuple(at_work), "a short notice")
        return self._departure()

    def part(self, tally: Tally) -> Matched | Compared | EndOfView:
        """Call when the ranks have compared their states, without running the step."""
        term, step, machines = self._term, tally.step, self._view.machines
        end = self.parting
        assert end is not None
        is_matched = term.history.is_matched(step, tally.admitted_at.values())
        if is_matched and term.history.matching.upto < step:
            return Matched(step, state_check(tally, term.history))
        state = state_check(tally, term.history)
        is_wanted = self._moves_data(end) or self._lacks_proof(step)
        if state and is_wanted and not self._has_recorded_parting:
            self._has_recorded_parting = True
            return Compared(step, state)
        if not end.has_notice:
            term.roster.replace_slow([x for x in machines if x.id in end.leaving], machines)
        term.unbegun, self._cover.entrants.is_dealt = step, False
        return end

    @property
    def _grows_in_replay(self) -> bool:
        """A replay has no followers, so it takes in only those that would not hold it up."""
        term, view, policy = self._term, self._view, self._term.roster.policy
        is_plain = not (view.ahead or term.history.matching.owed)
        goes_on = policy.until is None and not term.stop_requested and self._cover.is_allowed
        grows = policy.pool and term.wanted_machines > len(view.machines)
        is_quick = view.shards is not None or self._cover.entrants.is_quick
        return is_quick and is_plain and goes_on and grows

    def _has_leavers(self, step: int) -> bool:
        term = self._term
        ends = term.stop_requested or step in (term.history.limit, term.roster.policy.until)
        return bool(term.roster.going) and not ends and self.parting is None

    def _departure(self) -> EndOfView:
        going = tuple(sorted(self._term.roster.going))
        addresses = ", ".join(self._term.members[agent].address for agent in going[:3])
        reason = f"{addresses}{' and others' * (len(going) > 3)} left with notice"
        return EndOfView(reason, planned=True, leaving=going, has_notice=True)

    def _swap(self) -> EndOfView | None:
        """Ends the view if spares should take the places of machines that stay slow."""
        term = self._term
        slow = term.pace.to_swap(term.port.now() - term.roster.policy.machine_timeout_s)
        if not slow or term.roster.going or self._cover.following:  # A follower may owe passes.
            return None
        leaving = term.roster.replace_slow(slow, self._view.machines)
        is_sure = leaving and term.pace.are_proven_slow(leaving)
        if not (is_sure and term.prepare_next_view(resize=False)):
            term.roster.keep_slow()
            return None
        term.pace.swapped(leaving)
        addresses = ", ".join(machine.address for machine in leaving)
        reason = f"a spare took over from {addresses}, which stayed slow"
        return EndOfView(reason, leaving=tuple(machine.id for machine in leaving))

    def _surplus(self) -> set[int]:
        """The members that the coming resize leaves out."""
        term, members = self._term, self._view.machines
        if not self.resizing or term.wanted_machines >= len(members):
            return set()
        staying = term.roster.choose_machines(members, term.wanted_machines, resize=True)
        return set() if isinstance(staying, str) else {x.id for x in {*members} - {*staying}}

    def _leaves_one(self, end: EndOfView) -> bool:
        """Whether a resize or a swap may leave one worker, whose last passes none could match."""
        leaving = {*end.leaving, *end.surplus}
        sizes = [each.workers for each in self._cover.contributors if each.id not in leaving]
        restarts = self._view.machines[0].id in leaving  # Another worker becomes rank 0.
        is_one = 0 < sum(sizes) <= 1 + restarts
        if end.has_notice:
            is_level = self._term.directive.step + 1 == self._term.history.cursor
            return self._term.has_state and is_one and is_level
        narrows = end.resize and self._term.wanted_machines == 1
        narrows &= any(each.workers == 1 for each in self._view.machines)
        return self._term.has_state and (narrows or (bool(leaving) and is_one))

    def _proves(self, end: EndOfView, step: int) -> bool:
        """Whether the ranks compare now, since a step in which pieces move begins with no pause."""
        term, cover = self._term, self._cover
        is_plain = cover.is_on(step) and not (cover.owes_passes or term.stop_requested)
        has_time = not end.has_notice or departures.can_wait(term, cover.lateness.usual_s, _PAUSE)
        return bool(term.history.sharding) and is_plain and has_time and self._lacks_proof(step)

    def _lacks_proof(self, step: int) -> bool:
        """Whether a resume could use the newest checkpoint, if only this state were recorded."""
        term, history = self._term, self._term.history
        may_record = term.balances and not (history.is_unproven or history.suspects.in_review)
        return may_record and term.checkpoint_schedule.needs_check(step)

    def _moves_data(self, end: EndOfView) -> bool:
        """Whether ranks come or go while all are alive, so their data can be compared first."""
        term = self._term
        is_level = term.directive.step + 1 >= term.history.cursor and not self._cover.following
        keepers = carried.keepers(term.history, term.roster.policy, term.history.checks.common)
        return (end.resize or bool(end.leaving)) and is_level and bool(keepers)

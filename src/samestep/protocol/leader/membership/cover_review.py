"""With `balance`, watches one attempt for a reason to change who follows before the step ends.

A contributor comes under suspicion if it has missed its heartbeats, if a peer cannot reach it, or
if the step is overdue. All agents are then asked to report at once, so that machines which have
gone together are covered together.
"""

from typing import NamedTuple

from msgspec.structs import replace

from samestep.core.messages.agents import Action, Evict, Heartbeat
from samestep.core.reduce.spec import spell
from samestep.protocol.leader.integrity.audits import extra_work
from samestep.protocol.leader.membership.cover import Cover, Relief
from samestep.protocol.leader.recovery.carried import moves_keeper
from samestep.protocol.leader.recovery.roll_call import EndOfView
from samestep.protocol.leader.recovery.shards import are_whole
from samestep.protocol.leader.term import Term

_CHECKPOINT_STEPS = 3  # Copying the state for a checkpoint may take as long as this many steps.
_POLLS = 8  # While a step stays overdue, the agents are asked again after this fraction of its age.


class _Poll(NamedTuple):
    serial: int
    at: float


class CoverReview:
    """Make it just before the directive that opens the attempt is announced."""

    def __init__(self, term: Term, cover: Cover) -> None:
        self._term, self._cover = term, cover
        self._opened, self._opened_at = term.directive.serial + 1, term.port.now()
        self._poll: _Poll | None = None  # The last call for reports.
        self._idle_from: int | None = None  # See `all_idle`.
        self._blamed: dict[int, str] = {}  # Those that a peer cannot reach, with its words.

    def excused(self, heartbeat: Heartbeat, *, is_open: bool) -> Heartbeat:
        """Takes a failed link out of it, unless the machine at the other end cannot be covered.

        Nobody is once the step's outcome no longer `is_open`.
        """
        cover, step = self._cover, self._term.directive.step
        if not heartbeat.is_cut_off:
            return heartbeat
        blamed = set(heartbeat.unreachable).difference(cover.following)
        is_at_work = heartbeat.machine.id in self._term.members
        is_at_work &= heartbeat.machine.id not in cover.following
        if blamed and not (is_open and is_at_work and cover.may_relieve(blamed, step)):
            return heartbeat
        if not blamed <= self._blamed.keys():
            self._poll = None  # An earlier answer proves nothing.
        self._blamed = dict.fromkeys(blamed, heartbeat.trouble) | self._blamed
        return replace(heartbeat, trouble="")

    def follower_needed(self) -> EndOfView | None:
        """Ends the view if the program has left its loop, or a checkpoint would pass a rank by."""
        cover, term = self._cover, self._term
        lost = [x for x in map(term.members.__getitem__, cover.following) if term.roster.lost(x)]
        if lost and any(each.activity.exempt for each in self._since(self._opened)):
            # They may wait for it at a barrier, and then this step would never end.
            return EndOfView(f"the machine at {lost[0].address} went silent")
        if not cover.following or not (self._left or (self._saves and cover.owes_passes)):
            return None
        cover.need_all(self._term.directive.step)
        return EndOfView("the step needs every rank", planned=True)

    def all_idle(self) -> bool:
        """Each must say so twice, since one that has gone since it did would explain the wait."""
        heard = self._since(self._idle_from or self._opened)
        if sum(each.activity.idle for each in heard) < len(self._cover.contributors):
            return False
        if self._idle_from is None:
            self._idle_from = self._ask()
            return False
        return True

    def contributor_late(self) -> Relief | EndOfView | None:
        """Asks for reports while a contributor is under suspicion, and then judges by them."""
        term, cover, lateness = self._term, self._cover, self._cover.lateness
        step, now = term.directive.step, term.port.now()
        if not cover.covers_late:
            return self._link_fault() or self._hung_holder()
        if cover.waits_in_vain(step) and not self._left:
            return EndOfView("the others cover for workers that have yet to join", planned=True)
        agents = [machine.id for machine in cover.contributors]
        if len(agents) < 2 or not cover.is_on(step) or self._left:
            return self._link_fault()
        is_due = cover.entrants.are_overdue(now - self._opened_at)
        stateless = [x for x in cover.without_state() if x not in cover.following] if is_due else []
        if relief := self._of_late(stateless):
            return relief
        overdue_s = self._overdue_s * (not cover.recalls(step))
        suspects = self._blamed.keys() | self._silent(agents)
        if not (overdue_s or suspects):
            self._poll = None
            return None
        if self._poll is not None:
            answers, asked_s = self._since(self._poll.serial), now - self._poll.at
            unheard = set(agents).difference(each.machine.id for each in answers)
            if asked_s >= self._last_call_s and (relief := self._of_gone(unheard, suspects)):
                return relief
            if unheard and asked_s < lateness.answer_s:
                return None
            late = lateness.late(agents, answers, step, overdue_s) if overdue_s else []
            if relief := self._of_late(late):
                return relief
            if fault := self._link_fault():
                return fault
            if asked_s < (now - self._opened_at) / _POLLS:
                return None
        self._poll = _Poll(self._ask(), now)
        return None

    @property
    def _overdue_s(self) -> float:
        term, cover = self._term, self._cover
        work = cover.work(term.directive.step) + extra_work(term)
        work += _CHECKPOINT_STEPS * self._saves
        return cover.lateness.overdue_s(term.port.now() - self._opened_at, work=work)

    def _hung_holder(self) -> EndOfView | None:
        term, cover, step = self._term, self._cover, self._term.directive.step
        runs = term.directive.action is Action.RUN and cover.is_on(step)
        if not (runs and term.history.sharding and (overdue_s := self._overdue_s)):
            return None
        heard, policy = self._since(self._opened), term.roster.policy
        late_steps = overdue_s / cover.lateness.usual_s
        hung = cover.hung_holders.among(heard, step, late_steps, policy.machine_timeout_s)
        agents = {each.machine.id for each in hung}
        rest = {each.machine.id: each for each in heard if each.machine.id not in agents}
        is_safe = len(heard) == len(cover.contributors) and len(rest) > 1
        is_safe &= next(iter(term.members)) not in agents  # It has rank 0.
        if not (
            hung and is_safe and cover.may_lose(agents) and are_whole(term.history, step, rest)
        ):
            return None
        if moves_keeper(term.history, policy, agents):
            return None
        cover.hung_holders.replaced(agents, step)
        for each in hung:
            term.port.send(each.machine.id, Evict(term.directive.view, each.activity.busy))
        ranks = spell(rank for each in hung for rank in each.activity.busy)
        reason = f"ranks {ranks} hung for {min(x.activity.idle_s for x in hung):.0f} s"
        term.port.warn(f"{reason} in step {step}, so they are replaced. See --machine-timeout")
        return EndOfView(reason)

    def _ask(self) -> int:
        """Calls for reports, and returns that directive's serial."""
        self._term.tell_all(replace(self._term.directive, inquire=True))
        return self._term.directive.serial

    @property
    def _last_call_s(self) -> float:
        """How long a suspect has to answer. However long steps are, the time-out is not."""
        return min(self._cover.lateness.answer_s, self._term.roster.policy.heartbeat_s)

    def _silent(self, agents: list[int]) -> set[int]:
        """Until the others near the end of their own slots, they lose nothing by waiting."""
        term, lateness = self._term, self._cover.lateness
        if not lateness.usual_s:
            return set()
        left_s = lateness.usual_s - (term.port.now() - self._opened_at)
        # But the time-out ends the view, which loses their work, so the poll must be over by then.
        left_s = min(left_s, term.roster.policy.machine_timeout_s - 2 * self._last_call_s)
        is_early = term.directive.action is Action.RUN and not term.directive.waves
        least_s = lateness.missed_heartbeats * term.roster.policy.heartbeat_s
        return self._quiet(agents, max(least_s, left_s) if is_early else least_s)

    def _quiet(self, agents: list[int], least_s: float) -> set[int]:
        roster = self._term.roster
        return {x for x in agents if x not in roster.heartbeats or roster.silence_s(x) > least_s}

    def _of_gone(self, unheard: set[int], suspects: set[int]) -> Relief | None:
        """With a suspect go the others that have neither answered, nor sent their heartbeat."""
        cover, step = self._cover, self._term.directive.step
        if not (gone := unheard & suspects):
            return None
        with_others = gone | self._quiet([*unheard], self._term.roster.policy.heartbeat_s)
        for agents in with_others, gone:
            if cover.may_relieve(agents, step):
                cover.found_silent(agents)
                return Relief(tuple(sorted(agents)), "silence")
        return None

    def _of_late(self, late: list[int]) -> Relief | None:
        cover, step = self._cover, self._term.directive.step
        if not late or any(map(cover.is_awaited, late)) or not cover.may_relieve(late, step):
            return None
        cover.found_late(late, step)
        return Relief(tuple(late), "lateness")

    def _link_fault(self) -> EndOfView | None:
        """Only a view deals with a bad link between two machines that both answer."""
        return EndOfView(next(iter(self._blamed.values()))) if self._blamed else None

    @property
    def _saves(self) -> bool:
        return self._term.directive.save

    @property
    def _left(self) -> bool:
        return any(each.loop.left for each in self._since(self._opened))

    def _since(self, serial: int) -> list[Heartbeat]:
        """The heartbeats that contributors have sent since they heard that directive."""
        heard, following = (self._term.directive.term, serial), self._cover.following
        heartbeats = self._term.member_heartbeats
        return [x for x in heartbeats if x.heard >= heard and x.machine.id not in following]

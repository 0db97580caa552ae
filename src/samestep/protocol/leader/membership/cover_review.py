"""With `balance`, watches one attempt for a reason to change who follows before the step ends."""

from msgspec.structs import replace

from samestep.core.messages.agents import Heartbeat
from samestep.protocol.leader.integrity.audits import extra_work
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.recovery.roll_call import EndOfView
from samestep.protocol.leader.term import Term

_CHECKPOINT_STEPS = 3  # Copying the state for a checkpoint may take as long as this many steps.
_POLLS = 8  # While a step stays overdue, the agents are asked again after this fraction of its age.


class CoverReview:
    """Make it just before the directive that opens the attempt is announced."""

    def __init__(self, term: Term, cover: Cover) -> None:
        self._term, self._cover = term, cover
        self._opened, self._opened_at = term.directive.serial + 1, term.port.now()
        self._poll: tuple[int, float] | None = None  # The last call for reports: serial and time.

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

    @property
    def all_idle(self) -> bool:
        return sum(each.activity.idle for each in self._since(self._opened)) == len(
            self._cover.contributors
        )

    def contributor_late(self) -> EndOfView | None:
        """Once the step is overdue, asks who is waiting, and ends the view to cover the rest."""
        term, cover, lateness = self._term, self._cover, self._cover.lateness
        step, now = term.directive.step, term.port.now()
        if not cover.covers_late:
            return None
        if cover.waits_in_vain(step) and not self._left:
            return EndOfView("the others cover for workers that have yet to join", planned=True)
        agents = [machine.id for machine in cover.contributors]
        if len(agents) < 2 or not cover.is_on(step) or cover.recalls(step) or self._left:
            return None
        is_due = cover.entrants.are_overdue(now - self._opened_at)
        if is_due and (late := cover.without_state()) and (end := self._cover_for(late)):
            return end
        work = cover.work(step) + _CHECKPOINT_STEPS * (term.checkpoint_schedule.step is not None)
        work += extra_work(term)
        if not (overdue_s := lateness.overdue_s(now - self._opened_at, work=work)):
            return None
        if self._poll is not None:
            answers, asked_s = self._since(self._poll[0]), now - self._poll[1]
            if len(answers) < len(agents) and asked_s < lateness.answer_s:
                return None
            if end := self._cover_for(lateness.late(agents, answers, step, overdue_s)):
                return end
            if asked_s < (now - self._opened_at) / _POLLS:
                return None
        term.tell_all(replace(term.directive, inquire=True))
        self._poll = term.directive.serial, now
        return None

    def _cover_for(self, late: list[int]) -> EndOfView | None:
        term, cover = self._term, self._cover
        is_vain = cover.has_tried(late) or any(map(cover.is_awaited, late))
        if not late or is_vain or not cover.may_lose(late):
            return None
        cover.found_late(late, term.directive.step)
        addresses = ", ".join(term.members[agent].address for agent in late[:3])
        return EndOfView(f"the others cover for {addresses}", planned=True, late=(*late,))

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

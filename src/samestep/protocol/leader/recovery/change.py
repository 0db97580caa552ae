"""A change of machines between two steps, for which the roll is not called.

A machine whose vote has just been committed has the next step's state, and does nothing with it
until it is told to. That is what an answer would say, so its vote stands for one. Only the others
are asked: those that leave, which must end their passes, those that follow, and those that are new.

A worker may die after its machine's vote, as it may after an answer. A machine therefore keeps its
trouble across a change, and the roll call that it asks for then comes after all.

A change goes on from the live state, with the same rank 0 and with every machine that was not
asked. Anything else is left to a roll call.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from samestep.core.entries import StateSource, View
from samestep.core.messages.agents import Directive, Heartbeat, Trust
from samestep.core.shards.placement import holders
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import among_contributors, contributors, placement_of, vote_heads
from samestep.protocol.leader.recovery.roll_call import EndOfView, RollCall

_MOST_NAMED = 32  # If more machines are asked, all answer, so that the directive stays short.


class Change(RollCall):
    """Make it as a step passes, with `EndOfView.is_change`."""

    def _call(self, waiting: Directive) -> None:
        term, view = self._term, self._history.view
        assert view is not None
        left_out = {*waiting.following, *self._end.leaving, *self._end.surplus, *term.roster.going}
        heard = (each for each in term.member_heartbeats if each.machine.id not in left_out)
        self._last = view
        self._voters = {each.machine.id for each in heard if _is_settled(each, view)}
        self._unanswered -= self._voters
        asked = self._members.keys() - self._voters
        term.announce(replace(waiting, asked=(*asked,) if len(asked) <= _MOST_NAMED else None))
        heads = vote_heads(among_contributors(view, waiting.following))
        for agent in asked.union(machine.id for machine in heads):
            term.port.send(agent, term.directive)

    def decide(self, *, review: bool) -> View | EndOfView | None:
        """An `EndOfView` asks for a roll call."""
        if not (review or self._unanswered <= self._excused):
            return None
        if self._is_calm:
            try:
                with self._votes_as_answers():
                    view = super().decide(review=review)
            except MustHalt:
                return self._end._replace(is_change=False)
            if view is None and not self.lacks_machines:
                return None
            if isinstance(view, View) and self._goes_on(view):
                return replace(view, committed=self._term.committed)
        return self._end._replace(is_change=False)

    @property
    def _is_calm(self) -> bool:
        heard = self._term.member_heartbeats
        has_trouble = any(each.trouble or each.loop.rewind or each.loop.left for each in heard)
        voters = (each for each in heard if each.machine.id in self._voters)
        is_settled = all(_is_settled(each, self._last) for each in voters)
        return is_settled and not (has_trouble or self._term.stop_requested)

    def _goes_on(self, view: View) -> bool:
        step, ids = self._directive.step, {machine.id for machine in view.machines}
        is_live = view.source is StateSource.LIVE and view.start == step > self._last.ahead
        stay = self._voters & self._roster.heartbeats.keys() <= ids
        stay &= view.machines[0] == self._last.machines[0]
        return is_live and stay and not (view.ahead or view.stands_for)

    @contextmanager
    def _votes_as_answers(self) -> Iterator[None]:
        """The true heartbeats come back, since one that wakes late needs the step's results."""
        heartbeats, directive, pieces = self._roster.heartbeats, self._directive, self._pieces()
        owing = (heartbeats[agent] for agent in self._voters & heartbeats.keys())
        true = {each.machine.id: each for each in owing if not self._is_answer(each)}
        for agent, each in true.items():
            heartbeats[agent] = replace(
                each,
                heard=(directive.term, directive.serial),
                holds=directive.step,
                step=directive.step,
                pieces=tuple(pieces.get(agent, ())),
            )
        try:
            yield
        finally:
            heartbeats |= true

    def _pieces(self) -> dict[int, list[int]]:
        """By agent. At a commit, each keeps just those that are placed on it."""
        view, found = self._last, dict[int, list[int]]()
        if self._history.sharding is None:
            return found
        machines = contributors(view, view.behind)
        for piece, places in enumerate(holders(placement_of(view, self._history.sharding))):
            for place in places:
                found.setdefault(machines[place].id, []).append(piece)
        return found


def _is_settled(heartbeat: Heartbeat, view: View) -> bool:
    """Whether a step changes nothing in this heartbeat that a view depends on, but its step."""
    loop, is_trusted = heartbeat.loop, {*heartbeat.trust} == {Trust.TRUSTED}
    is_level = heartbeat.view == view.number and not (loop.owing or loop.cut_short)
    return is_trusted and is_level and heartbeat.holds is not None

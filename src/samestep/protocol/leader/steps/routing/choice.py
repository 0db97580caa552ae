"""Turns each step's times into the next step's `Routing`: a schedule, shares, and maybe a trial.

What was learned needs no ledger entry. The agents' heartbeats repeat it for the next leader.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise

from msgspec.structs import replace

from samestep.core.entries import Machine, View
from samestep.core.messages.agents import Heartbeat
from samestep.core.reduce import teams
from samestep.core.reduce.teams import Routing
from samestep.protocol import borders
from samestep.protocol.leader.steps.routing.search import Search, Times
from samestep.protocol.leader.steps.routing.slice_shares import SliceShares
from samestep.protocol.tally import Tally

_FADING = 0.98  # How much of the heaviest step is remembered after one more.
_FEW = 1 / 4  # Of the machines. If no more go or come back, the rivals are not tried again.
_LONGEST_PAUSE_STEPS = 256  # Between two looks for borders. The pause doubles in each view.


class RoutingChoice:
    def __init__(self, heartbeats: Mapping[int, Heartbeat]) -> None:
        self._heartbeats = heartbeats
        self._search, self._shares = Search(), SliceShares()
        self._machines: Sequence[Machine] = ()
        self._heaviest = 0.0
        self._zone_of: dict[str, int] = {}  # By home, how many borders lay before its last place.

    @property
    def routing(self) -> Routing:
        return Routing(self._search.best, self._shares.shares, self._search.trial)

    @property
    def sides(self) -> list[Sequence[int]]:
        return teams.form(self._search.best, self._zones).sides

    def enter_view(self, view: View) -> None:
        machines, heartbeats = view.machines, self._heartbeats
        self._view_number, self._zones = view.number, tuple(each.zone for each in machines)
        self._steps, self._look_at = 0, 2
        heard = (heartbeats[each.id] for each in machines if each.id in heartbeats)
        learned = {each.machine.id: each.learned for each in heard if each.learned}
        schedules = Counter(each.schedule for each in learned.values())
        self._move_borders(machines)
        few = abs(len(machines) - len(self._machines)) <= _FEW * len(machines)
        self._search.enter_view(
            self._zones,
            max(schedules, key=schedules.__getitem__, default=None),
            same_machines=few and all(each.home in self._zone_of for each in machines),
        )
        shares = {agent: each.share for agent, each in learned.items() if each.share}
        self._shares.enter_view(machines, shares)
        self._machines = machines

    def learn(self, tally: Tally, step_s: float) -> None:
        """Call only between steps, since all machines must route an attempt's vectors alike."""
        if len(self._machines) <= 2:
            return  # They move the same bytes in any case.
        busy = [each_s / (step_s or 1) for _, each_s in sorted(tally.busy_s.items())]
        self._shares.learn(tally.arrivals, busy)
        # A step that adds up much less than others do would make any trial look good.
        size = sum(each.size for each in tally.lists.values())
        self._heaviest = max(self._heaviest * _FADING, size)
        if size >= max(self._heaviest / 2, teams.TINY_BYTES) and step_s > 0:
            busy_s = max(tally.busy_s.values(), default=0.0)
            self._look_for_borders()
            self._search.learn(Times(step_s, step_s - busy_s))

    def _move_borders(self, machines: Sequence[Machine]) -> None:
        """Places shift when the job shrinks or grows, and the borders must stay where they are."""
        old = self._search.best.borders
        self._zone_of |= {x.home: bisect_right(old, at) for at, x in enumerate(self._machines)}
        if old and len(machines) != len(self._machines):
            zones = accumulate((self._zone_of.get(each.home, 0) for each in machines), max)
            moved = tuple(at for at, (a, b) in enumerate(pairwise(zones), 1) if a != b)
            self._search.best = replace(self._search.best, borders=moved)

    def _look_for_borders(self) -> None:
        self._steps += 1
        if self._steps < self._look_at or any(self._zones):
            return
        self._look_at += min(self._steps, _LONGEST_PAUSE_STEPS)
        heard = (self._heartbeats.get(machine.id) for machine in self._machines)
        rows = [each.delays if each and each.view == self._view_number else b"" for each in heard]
        self._search.borders = borders.find(rows) or self._search.borders

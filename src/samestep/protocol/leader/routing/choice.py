"""Turns each step's times into the next step's `Routing`: a schedule, shares, and maybe a trial.

What was learned needs no ledger entry. The agents' heartbeats repeat it for the next leader.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

from samestep.core.entries import Machine
from samestep.core.messages.agents import Heartbeat
from samestep.core.reduce import teams
from samestep.core.reduce.teams import Routing
from samestep.protocol.leader.routing.search import Search, Times
from samestep.protocol.leader.routing.slice_shares import SliceShares
from samestep.protocol.tally import Tally

_FADING = 0.98  # How much of the heaviest step is remembered after one more.


class RoutingChoice:
    def __init__(self) -> None:
        self._search, self._shares = Search(), SliceShares()
        self._machines: Sequence[Machine] = ()
        self._heaviest = 0.0

    @property
    def routing(self) -> Routing:
        return Routing(self._search.best, self._shares.shares, self._search.trial)

    def enter_view(self, machines: Sequence[Machine], heartbeats: Mapping[int, Heartbeat]) -> None:
        heard = (heartbeats[each.id] for each in machines if each.id in heartbeats)
        learned = {each.machine.id: each.learned for each in heard if each.learned}
        schedules = Counter(each.schedule for each in learned.values())
        self._search.enter_view(
            tuple(machine.zone for machine in machines),
            max(schedules, key=schedules.__getitem__, default=None),
            same_machines=machines == self._machines,
        )
        shares = {agent: each.share for agent, each in learned.items() if each.share}
        self._shares.enter_view(machines, shares)
        self._machines = machines

    def learn(self, tally: Tally, step_s: float) -> None:
        """Call only between steps, since all machines must route an attempt's vectors alike."""
        if len(self._machines) <= 2:
            return  # They move the same bytes in any case.
        self._shares.learn(tally.arrivals)
        # A step that adds up much less than others do would make any trial look good.
        size = sum(spec.result_bytes for spec in tally.outcomes)
        self._heaviest = max(self._heaviest * _FADING, size)
        if size >= max(self._heaviest / 2, teams.TINY_BYTES) and step_s > 0:
            busy_s = max(tally.busy_s.values(), default=0.0)
            self._search.learn(Times(step_s, step_s - busy_s))

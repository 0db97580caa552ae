"""How much of each vector a machine adds up, beside the others of its team.

A machine with an equal share sends and receives about two vectors, and one with none a single
vector, whatever the teams are. So a machine whose transfers end later than its team's is given
less. The timings cannot show that a machine has time to spare, so the shares also drift back
towards equal.

The step waits for the machine that computes longest, whose traffic takes time from its cores. So
a few slow ones get the least share, and the others take that on alike. See journal/last-machine.md.
"""

from collections import deque
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import Machine

_STEPS = 4  # Between two changes. Their median ignores one unusual step.
_DRIFT = 0.03
_WORTH_PLANNING = 0.03  # The least change in some machine's bytes for which the agents plan again.
_EQUAL, _LEAST, _MOST = 64, 4, 128
_SLOW = 0.15  # A slow machine computes for this much more of a step than the median one.
_ONE_SPARED_IN = 8  # With more, the others' links would be what the step waits for.

ArrivalTimes = Mapping[int, Mapping[int, float]]
"""For each machine, the seconds into the attempt at which it had each team-mate's results.

Machines are known by their places in the view. A machine's entry for itself is when it had its own
contributions.
"""


class SliceShares:
    def __init__(self) -> None:
        self.shares = b""  # By place. Empty means equal.
        self._machines: Sequence[Machine] = ()
        self._by_agent: dict[int, float] = {}
        self._busy: deque[Sequence[float]] = deque(maxlen=_STEPS)
        self._spared: set[int] = set()  # Agents' ids.
        self._lateness: list[NDArray[np.float64]] = []

    def enter_view(self, machines: Sequence[Machine], remembered: Mapping[int, int]) -> None:
        """A machine keeps its share. `remembered` has those that an earlier leader gave agents."""
        self._machines, self._lateness = machines, []
        in_use = self.shares or [_EQUAL] * len(self._by_agent)
        known = {**remembered, **dict(zip(self._by_agent, in_use, strict=True))}
        self._by_agent = {each.id: known.get(each.id, _EQUAL) for each in machines}
        self._announce(np.array(list(self._by_agent.values())))

    def learn(self, arrivals: ArrivalTimes, busy: Sequence[float] = ()) -> None:
        """`busy` has the fraction of the step for which each place computed."""
        if not arrivals:
            return
        count = len(self._machines)
        teams = [list(team) for team in {tuple(row) for row in arrivals.values()}]
        self._lateness.append(np.zeros(count))
        self._busy.append(busy or [0.0] * count)
        for team in teams:
            if all(place in arrivals for place in team):
                times = np.array([list(arrivals[place].values()) for place in team])
                self._lateness[-1][team] = _lateness(times)
        if len(self._lateness) < _STEPS:
            return
        lateness, self._lateness = np.median(self._lateness, axis=0), []
        shares = np.array(list(self._by_agent.values()))
        unowned = _EQUAL * count / (count - 2)  # What a machine moves even with no share.
        shares = np.clip((unowned + shares) / (1 + lateness) - unowned, _LEAST, _MOST)
        shares[[each.id in self._spared for each in self._machines]] = _EQUAL
        self._spared, slow = set(), _slow(np.median(self._busy, axis=0))
        for team in teams:
            spared = [place for place in slow if place in team][: len(team) // _ONE_SPARED_IN]
            mean = shares[[place for place in team if place not in spared]].mean()
            shares[team] = (shares[team] + _DRIFT * (mean - shares[team])) * _EQUAL / mean
            shares[spared] = _LEAST
            self._spared.update(self._machines[place].id for place in spared)
        shares = np.clip(shares, _LEAST, _MOST)
        self._by_agent = dict(zip(self._by_agent, shares.tolist(), strict=True))
        for known in np.full(count, _EQUAL), np.array(list(self.shares) or [_EQUAL]):
            if np.all(abs(shares - known) < _WORTH_PLANNING * (unowned + known)):
                return self._announce(known)
        return self._announce(shares)

    def _announce(self, shares: NDArray[np.float64]) -> None:
        rounded = bytes(map(round, shares.tolist()))
        self.shares = rounded if len(set(rounded)) > 1 else b""


def _slow(busy: NDArray[np.float64]) -> list[int]:
    """Their places, the slowest first."""
    usual = np.median(busy)
    return [int(place) for place in np.argsort(-busy) if busy[place] > usual + _SLOW]


def _lateness(times: NDArray[np.float64]) -> NDArray[np.float64]:
    """How much later than the median each machine ends, as a fraction of the exchange's time.

    A machine ends when both its receiving and its sending have.
    """
    ends = np.maximum(np.median(times, axis=1), np.median(times, axis=0))
    usual = np.median(ends)
    took = max(usual - np.median(times.diagonal()), 1e-3)
    return np.asarray(np.clip((ends - usual) / took, -0.5, 1))

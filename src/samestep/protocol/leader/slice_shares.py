"""The leader's choice of how much of each vector a machine owns. It cannot change a bit.

A machine that owns a fraction f of the vector moves it 1 + (M - 2) f times each way: twice with an
equal share, and once with none. So one whose transfers end late is given less. A machine with time
to spare only waits, which looks like work, so shares also drift back towards equal.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import Machine

_STEPS = 4  # Between changes. Their median ignores one odd step, and new shares need new plans.
_DRIFT = 0.03
_EQUAL, _LEAST, _MOST = 64, 4, 128

Arrivals = Mapping[int, Sequence[float]]
"""For each place, how far into the attempt it had each owner's results.

A machine's entry for itself is when it had its own contributions.
"""


class SliceShares:
    def __init__(self) -> None:
        self.shares = b""  # By place. Empty means equal.
        self._machines: Sequence[Machine] = ()
        self._by_agent: dict[int, float] = {}
        self._lateness: list[NDArray[np.float64]] = []

    def seat(self, machines: Sequence[Machine]) -> None:
        """A machine keeps its share from one view to the next."""
        self._machines, self._lateness = machines, []
        self._set([self._by_agent.get(machine.id, _EQUAL) for machine in machines])

    def learn(self, arrivals: Arrivals) -> None:
        """Call only between steps, since all machines must cut an attempt's vectors alike."""
        count = len(self._machines)
        if len(arrivals) < count:
            return
        self._lateness.append(_lateness(np.array([arrivals[place] for place in range(count)])))
        if len(self._lateness) < _STEPS:
            return
        lateness, self._lateness = np.median(self._lateness, axis=0), []
        shares = np.array(list(self._by_agent.values()))
        unowned = _EQUAL * count / (count - 2)  # What a machine moves even with no share.
        shares = np.clip((unowned + shares) / (1 + lateness) - unowned, _LEAST, _MOST)
        shares += _DRIFT * (shares.mean() - shares)
        self._set(np.clip(shares * _EQUAL / shares.mean(), _LEAST, _MOST).tolist())

    def _set(self, shares: list[float]) -> None:
        self._by_agent = {
            each.id: share for each, share in zip(self._machines, shares, strict=True)
        }
        rounded = bytes(map(round, shares))
        self.shares = rounded if len(set(rounded)) > 1 else b""


def _lateness(times: NDArray[np.float64]) -> NDArray[np.float64]:
    """By what part of the exchange each machine ends its receiving or its sending after most."""
    ends = np.maximum(np.median(times, axis=1), np.median(times, axis=0))
    usual = np.median(ends)
    took = max(usual - np.median(times.diagonal()), 1e-3)
    return np.asarray(np.clip((ends - usual) / took, -0.5, 1))

"""What is left of a source after some phases, so that the next phase repeats and skips nothing.

A source's draws are numbered 0, 1, 2, ... through all its passes. A phase that reads in sequence
takes the first ones. A phase that reads by lanes takes a run of them for each lane, and leaves
holes. Either way the next phase numbers the remaining draws from 0, in their order.
"""

from dataclasses import dataclass, field

import numpy as np

from samestep.core.order.shuffle import Ids, translate


@dataclass(frozen=True)
class Unread:
    """Runs of draws that no phase has taken. The last run has no end."""

    _draws: Ids = field(default_factory=lambda: np.zeros(1, np.int64))
    """Each run's first draw."""
    _numbers: Ids = field(default_factory=lambda: np.zeros(1, np.int64))
    """How many unread draws come before each run."""

    @property
    def taken(self) -> int:
        return int(self._draws[-1] - self._numbers[-1])

    def draws(self, numbers: Ids) -> Ids:
        if len(self._draws) == 1:  # The usual case needs no search.
            return numbers + int(self._draws[0])
        return translate(numbers, self._numbers, self._draws)

    def numbers(self, draws: Ids) -> Ids:
        """The inverse of `draws`. It leaves out the draws that an earlier phase has taken."""
        draws = draws[draws >= self._draws[0]]
        numbers = translate(draws, self._draws, self._numbers)
        found: Ids = numbers[self.draws(numbers) == draws]
        return found

    def without(self, starts: Ids, stops: Ids) -> "Unread":
        """What is left once these rising runs of numbers are taken too."""
        edges = np.sort(np.concatenate([self._numbers, starts, stops]), kind="stable")
        lengths = np.diff(edges, append=edges[-1] + 1)
        outside = starts.searchsorted(edges, "right") == stops.searchsorted(edges, "right")
        left = outside & (lengths > 0)
        return Unread(self.draws(edges[left]), np.cumsum(lengths[left]) - lengths[left])

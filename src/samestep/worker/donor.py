"""A worker's part in the copying of equal carried data: it shows its own, gives it, and takes it.

See journal/donors.md.
"""

import time
from collections import deque
from collections.abc import Collection, Sequence

from samestep.core.carried import READ
from samestep.core.common import DONATED, Shown
from samestep.state.outside.carried import Carried
from samestep.worker.first_changes import FirstChanges

_SHARE_OF_A_STEP = 0.01  # For the digests, and as much for the searches that the watch calls for.
_SHARE_OF_WATCH = 0.02  # A small Llama's takes 1%, and a loss must not cost it a replay by chance.
_TIMINGS = 4
_MOST_CREDIT_S = 1.0
_SELDOM_S = 0.1  # What a watch may take at a step that has had a search.


class Donor:
    def __init__(self, carried: Carried, first_changes: FirstChanges) -> None:
        self._carried, self._first_changes = carried, first_changes
        self._credit_s = _MOST_CREDIT_S  # For the searches that first changes call for.
        self._digests_s: deque[float] = deque(maxlen=_TIMINGS)
        self._watches_s: deque[float] = deque(maxlen=_TIMINGS)
        self._steps_s: deque[float] = deque(maxlen=_TIMINGS)
        self._shown: Collection[str] = ()  # The names that this rank kept at its last vote,
        self._told: Collection[str] = ()  # and at the last that was committed.
        # The digests before this step's function first ran. Zero stands for one that was not taken.
        self._before: dict[str, int] = {}

    def step_took(self, seconds: float) -> None:
        self._steps_s.append(seconds)
        self._credit_s = min(self._credit_s + _SHARE_OF_A_STEP * seconds, _MOST_CREDIT_S)

    def begin_pass(self) -> None:
        self._told, self._before = self._shown, {}

    def begin_body(self, *, surely: bool) -> None:
        """Call before the step function first runs for a step."""
        self._before = dict.fromkeys(self._carried.givable, 0)
        if READ in self._carried.names and (surely or self._is_cheap()):
            self._before |= self._digests()

    def show(self, *, surely: bool, runs_apart: bool, has_searched: bool = False) -> Shown:
        """Unless `surely`, it shows nothing if that would slow the job. The rank is then a keeper.

        It leaves out what the step function may both read and have changed. After a fault all
        ranks have run that twice, so they could be equal and wrong.
        """
        carried = self._carried
        # Searches are seldom, so the costs are then measured again.
        is_due = surely or (has_searched and min(self._watches_s, default=0) < _SELDOM_S)
        shows = carried.givable and (is_due or self._is_cheap()) and self._vouches(surely=surely)
        digests, self._shown = self._digests() if shows else {}, carried.needed
        if READ in carried.names:
            digests = {x: now for x, now in digests.items() if self._before.get(x, now) == now}
        return Shown(digests, len(carried.needed) + runs_apart) if digests else Shown()

    def _is_cheap(self) -> bool:
        """Costs are timed by the thread's own clock, which other work on the host does not move."""
        digests_s = min(self._digests_s, default=0) * (1 + (READ in self._carried.names))
        watch_s, step_s = min(self._watches_s, default=0), max(self._steps_s, default=0)
        return digests_s <= _SHARE_OF_A_STEP * step_s and watch_s <= _SHARE_OF_WATCH * step_s

    def _vouches(self, *, surely: bool) -> bool:
        """Has any data named that has begun to change. False if searches have taken too long."""
        began = time.thread_time()
        if not self._first_changes.may_be_any():
            self._watches_s.append(time.thread_time() - began)
            return True
        if searches := surely or self._credit_s > 0:
            self._watches_s.append(self._first_changes.search())
        self._credit_s -= (time.thread_time() - began) * searches
        return searches

    def _digests(self) -> dict[str, int]:
        began = time.thread_time()
        digests = self._carried.digests()
        self._digests_s.append(time.thread_time() - began)
        return digests

    def give(self, common: Collection[str]) -> bytes | None:
        """None if a copy would lack data, as when the last pass has begun to carry some more."""
        carried = self._carried
        data = carried.save(only=common)
        is_enough = {*common} <= {*carried.givable} and carried.needed <= {*self._told, *common}
        return DONATED + data if is_enough else None


def is_donated(saved: Sequence[bytes | None]) -> bool:
    return any(each and each.startswith(DONATED) for each in saved[:1])


def as_own(saved: Sequence[bytes | None], rank: int) -> list[bytes | None]:
    """A donor's bytes, as a checkpoint would have them if this rank had saved them."""
    (data,) = saved
    assert data is not None
    return [*[None] * rank, data.removeprefix(DONATED)]

"""A worker's part in the copying of equal carried data: it shows its own, gives it, and takes it.

See journal/donors.md.
"""

import time
from collections import deque
from collections.abc import Callable, Collection, Sequence

from samestep.core.carried import READ
from samestep.core.common import DONATED, Shown
from samestep.state.outside.carried import Carried

_SHARE_OF_A_STEP = 0.01
_TIMINGS = 4


class Donor:
    def __init__(self, carried: Carried) -> None:
        self._carried = carried
        self._costs_s: deque[float] = deque(maxlen=_TIMINGS)
        self._steps_s: deque[float] = deque(maxlen=_TIMINGS)
        self._shown: Collection[str] = ()  # The names that this rank kept at its last vote,
        self._told: Collection[str] = ()  # and at the last that was committed.
        # The digests before this step's function first ran. Zero stands for one that was not taken.
        self._before: dict[str, int] = {}

    def step_took(self, seconds: float) -> None:
        self._steps_s.append(seconds)

    def begin_pass(self) -> None:
        self._told, self._before = self._shown, {}

    def begin_body(self, *, surely: bool) -> None:
        """Call before the step function first runs for a step."""
        self._before = dict.fromkeys(self._carried.givable, 0)
        if READ in self._carried.names:
            self._before |= self._digests(surely=surely)

    def show(self, *, surely: bool, runs_apart: bool, watch: Callable[[], float] = float) -> Shown:
        """Unless `surely`, it shows nothing if that would slow the job. The rank is then a keeper.

        It leaves out what the step function may both read and have changed. After a fault all
        ranks have run that twice, so they could be equal and wrong.

        `watch` has any data named that has begun to change, and says what each call of it costs.
        """
        carried = self._carried
        digests = self._digests(surely=surely, watch=watch)
        self._shown = carried.needed
        if READ in carried.names:
            digests = {x: now for x, now in digests.items() if self._before.get(x, now) == now}
        return Shown(digests, len(carried.needed) + runs_apart) if digests else Shown()

    def _digests(self, *, surely: bool, watch: Callable[[], float] = float) -> dict[str, int]:
        """They are timed by the thread's own clock, which other work on the host does not move."""
        carried = self._carried
        allowed_s = _SHARE_OF_A_STEP * max(self._steps_s, default=0) / (1 + (READ in carried.names))
        if not carried.givable or not (surely or min(self._costs_s, default=0) <= allowed_s):
            return {}
        watch_s = watch()
        began = time.thread_time()
        digests = carried.digests()
        self._costs_s.append(watch_s + time.thread_time() - began)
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

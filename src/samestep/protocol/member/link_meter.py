"""How fast this machine's link has carried an attempt's partial sums. See journal/slow-links.md.

A machine exchanges them with all its peers at once. If its own link is what holds them up, every
one of those flows is busy all the time. If a peer's link is, only that flow is. So the rate is what
all flows carry in the *median* flow's busy time. On a link that is never full the flows take turns,
and the rate comes out too high, which does no harm.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from statistics import median_low

LEAST_BYTES = 256 << 10  # For each peer. With less, the time is latency and not bandwidth.


class LinkMeter:
    """One direction. Bytes count as they are before any coding."""

    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._open, self._bytes = Counter[int](), Counter[int]()  # By peer, as are the next two.
        self._since: dict[int, float] = {}
        self._busy_s = defaultdict[int, float](float)

    def begin(self, peer: int) -> None:
        self._since.setdefault(peer, self._now())
        self._open[peer] += 1

    def end(self, peer: int, size: int) -> None:
        self._bytes[peer] += size
        self._open[peer] -= 1
        if not self._open[peer]:
            self._busy_s[peer] += self._now() - self._since.pop(peer)

    @property
    def rate(self) -> float:
        """In bytes a second, or 0 if too little has passed to say. One peer may be the slow one."""
        busy_s = self._busy_s
        if len(busy_s) < 2 or self._bytes.total() < LEAST_BYTES * len(busy_s):
            return 0.0
        usual_s = max(median_low(busy_s.values()), 1e-6)
        return sum(self._bytes[peer] / max(each_s, usual_s) for peer, each_s in busy_s.items())

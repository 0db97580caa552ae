"""How many slots are dealt at a time, when they do not divide evenly. No result depends on it.

Single slots spread the compute best. But each lot that a machine takes beside its share is a
subtree, and so one more vector to send. See journal/grain.md.
"""

from collections import deque
from collections.abc import Collection, Sequence
from statistics import median_low

from samestep.core.entries import Machine

_STEPS = 5
_OF_EXCHANGE = 1 / 4  # A lot may take this much longer than a slot. That is half a vector's time.


class Grain:
    def __init__(self) -> None:
        self._affordable: deque[float] = deque(maxlen=_STEPS)  # In slots, by recent step.
        self.is_single = False  # Every worker must have a slot, which lots would not ensure.

    def learn(self, busy_s: Collection[float], exchange_s: float, slots: int) -> None:
        """It takes a machine's workers to share one processor, which is the dearer case."""
        if len(busy_s) > 1 and (slot_s := sum(busy_s) / slots):
            self._affordable.append(1 + _OF_EXCHANGE * exchange_s / slot_s)

    def of(self, slots: int, machines: Sequence[Machine]) -> int:
        """A power of two, and at most half of the least machine's share."""
        if self.is_single or not self._affordable:
            return 1
        workers = [machine.workers for machine in machines]
        most = int(min(median_low(self._affordable), slots * min(workers) / sum(workers) / 2))
        return 1 << max(most.bit_length() - 1, 0)

"""With `balance`, deals one machine's slots out to its workers as they become free.

Each worker has an equal share, which it works through from the front, so that it can read ahead.
One that runs out takes from the back of the longest share. Slots go out as whole subtrees of the
sum, so that a worker can add them up by itself. The less slots' times vary, the larger those
subtrees are at first. They shrink to single slots, so that all workers end at about the same time.
Here a worker is just its local rank.

In a sharded job, each claim instead gets the lowest slots that are left, so that few partial sums
wait for a neighbour.

If workers outnumber cores, some may sit a step out, so that every round fills the cores. Ten slots
on eight workers and four cores take the time of twelve, but on five workers they take that of ten.
"""

from collections import deque
from collections.abc import Collection, Mapping
from itertools import cycle

from samestep.core.reduce import tree
from samestep.core.reduce.spec import runs
from samestep.core.reduce.tree import Span, Spans

_MEMORY = 0.8  # The weight of a worker's past speed, against that of its latest slots.
# Of the slots that a worker can still expect, a claim leaves this many deviations, or at most half.
_DEVIATIONS, _MOST_LEFT = 2, 0.5
_SLOW = 1.5  # A worker whose slots take this many times the usual may be told to stop early.


class Dealer:
    def __init__(self, workers: int) -> None:
        self._costs: dict[int, float] = {}  # How many seconds a slot takes each worker.
        self._deviation = 1.0  # By what fraction those times have lately been wrong.
        self._shares: list[deque[int]] = [deque() for _ in range(workers)]
        self._open: set[int] = set()  # Workers that will ask again.
        self._resting: set[int] = set()  # Workers that get no slot in this step.
        self._unserved: set[int] = set()  # Workers that are owed a first slot.
        self._latest: dict[int, tuple[float, int]] = {}  # When a worker got slots, and how many.
        self._width = 0  # In a sharded job, the most slots in one claim.

    def deal(
        self,
        slots: Spans,
        taken: Mapping[int, Spans],
        closed: Collection[int],
        cores: int = 0,
        width: int = 0,
    ) -> None:
        """Shares out the slots that are not `taken`. The `closed` workers will take no more.

        `cores` is as in `Machine`, and `width` as in `MachineLayout`.
        """
        gone = {slot for spans in taken.values() for span in spans for slot in range(*span)}
        free = [slot for span in slots for slot in range(*span) if slot not in gone]
        workers = range(len(self._shares))
        ready = sorted(
            set(workers).difference(closed), key=lambda x: (x not in taken, self._cost(x))
        )
        rounds = -(-tree.size(slots) // len(workers))
        at_work = max(-(-tree.size(slots) // max(rounds, 1)), cores or len(workers))
        self._open, self._resting = set(ready[:at_work]), set(ready[at_work:])
        self._unserved, self._latest = self._open - taken.keys(), {}
        self._shares = [deque() for _ in workers]
        order = sorted(self._open, key=lambda worker: (worker in taken, worker))
        each = max(min(width, len(free)) // max(len(order), 1), 1)
        self._width = width and 1 << each.bit_length() - 1
        if width:
            blocks = tree.cover_all(runs(free), tree.ENDLESS, self._width)
            for worker, block in zip(cycle(order), blocks):
                self._shares[worker].extend(range(*block))
            return
        for turn, worker in enumerate(order):
            self._shares[worker].extend(free[at] for at in tree.cut(len(free), len(order), turn))

    def share(self, worker: int) -> Spans:
        """The slots that are left of the worker's share."""
        return runs(self._shares[worker])

    @property
    def unclaimed(self) -> Spans:
        return runs(slot for share in self._shares for slot in share)

    def likely(self, worker: int) -> Span:
        """The slots that are most worth reading ahead: the longest stretch of its share."""
        return max(self.share(worker), key=lambda span: span[1] - span[0], default=(0, 0))

    def claim(self, worker: int, now: float, *, settle: bool = False) -> tuple[Spans, bool]:
        """The worker's next slots, and whether they are its last.

        With `settle`, it takes the rest of its own share and of the closed workers' at once.
        """
        if worker in self._resting:
            return (), True
        if not settle:
            self._note_speed(worker, now)
        first = worker in self._unserved
        self._unserved.discard(worker)
        if settle:
            sources = [
                at for at in range(len(self._shares)) if at == worker or at not in self._open
            ]
            slots = [slot for at in sources for slot in self._take_all(at)]
        elif not first and self._would_end_last(worker):
            slots = []
        else:
            slots = self._take_block(worker, now)
        # After several slots it asks again in any case, since only that shows its speed.
        is_over = len(slots) == 1 and not any(map(self._spare, range(len(self._shares))))
        last = settle or not slots or is_over
        if last:
            self._open.discard(worker)
        self._latest[worker] = now, len(slots)
        return runs(slots), last

    def _note_speed(self, worker: int, now: float) -> None:
        since, count = self._latest.get(worker, (now, 0))
        if count:
            cost = max(now - since, 1e-6) / count
            usual = self._costs.get(worker, cost)
            self._costs[worker] = _MEMORY * usual + (1 - _MEMORY) * cost
            weight = (1 - _MEMORY) / len(self._shares)
            self._deviation += weight * (min(abs(cost / usual - 1), 1) - self._deviation)

    def _cost(self, worker: int) -> float:
        return self._costs.get(worker) or min(self._costs.values(), default=1.0)

    def _spare(self, worker: int) -> int:
        """How many of a worker's slots another may take."""
        return max(len(self._shares[worker]) - (worker in self._unserved), 0)

    def _would_end_last(self, worker: int) -> bool:
        """Whether the others would finish all the slots before this worker finished one."""
        rates = [1 / self._cost(other) for other in self._open - {worker}]
        if not rates:
            return False
        left, usual_s = sum(map(len, self._shares)), len(rates) / sum(rates)
        return self._cost(worker) > max(_SLOW * usual_s, left / sum(rates) + usual_s)

    def _most(self, worker: int, now: float) -> int:
        """How many slots the worker may take at once."""
        others, left = self._open - {worker}, float(sum(map(len, self._shares)))
        for other in others & self._latest.keys():
            since, count = self._latest[other]
            left += max(count - (now - since) / self._cost(other), 0)
        expected = left / (1 + sum(self._cost(worker) / self._cost(other) for other in others))
        doubt = min(_DEVIATIONS * self._deviation, _MOST_LEFT) if others else 0
        return max(round(expected * (1 - doubt)), 1)

    def _take_block(self, worker: int, now: float) -> list[int]:
        """Takes a subtree from its own share, or else from the share that would take longest."""
        most, own = self._most(worker, now), self._shares[worker]
        if self._width:
            left = {at: self._spare(at) for at in range(len(self._shares)) if self._spare(at)}
            lowest = min(left, key=lambda at: self._shares[at][0], default=worker)
            most, own = min(most, self._width, left.get(lowest, 0)), self._shares[lowest]
        if own:
            size = 1
            while 2 * size <= min(most, len(own)) and _is_subtree(
                own[0], own[2 * size - 1], 2 * size
            ):
                size *= 2
            return [own.popleft() for _ in range(size)]
        victim = max(range(len(self._shares)), key=lambda at: self._spare(at) * self._cost(at))
        share, most = self._shares[victim], min(most, self._spare(victim))
        size = min(most, 1)
        while 0 < 2 * size <= most and _is_subtree(share[-2 * size], share[-1], 2 * size):
            size *= 2
        return [share.pop() for _ in range(size)]

    def _take_all(self, worker: int) -> deque[int]:
        taken, self._shares[worker] = self._shares[worker], deque()
        return taken


def _is_subtree(first: int, last: int, size: int) -> bool:
    return first % size == 0 and last == first + size - 1

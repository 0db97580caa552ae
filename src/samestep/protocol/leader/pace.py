"""Which machines hold the job up, and what the leader does about them. No result depends on it.

A machine that stays slow changes places with a spare. With `balance`, it first gives slots to the
others. A step ends when its slowest machine does, and on shared hardware a different machine is the
slowest each time. So a change is made only if it would have shortened most of the recent steps. New
counts of slots are then tried, and kept only if the steps do get shorter.

A machine's place is its index in the view. A round is the time in which each of a machine's workers
computes one slot. Decisions are made once in each window of a few steps.
"""

from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import Machine, View
from samestep.core.reduce import tree
from samestep.protocol.layout import even_counts, ranks_by_place

Times = NDArray[np.float64]
Counts = NDArray[np.int64]

_WINDOW_STEPS = 5  # A window's median ignores one unusual step, such as one with a checkpoint.
_RECENT_WINDOWS = 4
_SLOW = 1.25  # A slow machine takes this many times as long as the median one for the same work.
# A slow machine also loses at least this fraction of a step, and this many seconds.
_LEAST_COST = 0.1
_LEAST_COST_S = 0.01
_SLOW_WINDOWS = 3
# The most swaps in a row for one place. If its new machines are slow too, the cause is its ranks'
# work.
_MOST_SWAPS = 2
_LEAST_GAIN = 0.05  # The fraction of a step that a swap, or new counts of slots, must save.
_LONGEST_REST = 64  # The most windows to wait after new counts have failed to help.
_MOST_CHOICES = 1 << 18


class Slow(NamedTuple):
    machine: Machine
    cost_s: float  # How much longer it works in each step than it would at the usual speed.
    since: float
    windows: int


class Pace:
    def __init__(self) -> None:
        # How many slots each place has. Empty means an even split.
        self.counts: tuple[int, ...] = ()
        self.slow: dict[int, Slow] = {}  # By place.
        self._view: View | None = None
        self._busy: list[list[float]] = []
        # The seconds of each step, and of its exchange.
        self._steps: list[tuple[float, float]] = []
        # For each recent step and each place, the time of one slot on every worker.
        self._round_s: deque[Times] = deque(maxlen=_RECENT_WINDOWS * _WINDOW_STEPS)
        self._worth_swapping: list[Slow] = []
        # While new counts are being tried, the old counts and the time that a step took with them.
        self._before: tuple[tuple[int, ...], float] | None = None
        self._rest, self._next_rest = 0, 2
        self._swaps: Counter[int] = Counter()
        self._well: Counter[int] = Counter()  # The windows since each swapped place was last slow.

    def enter_view(self, view: View | None) -> None:
        if not (view and self._view and view.machines == self._view.machines):
            self.counts, self.slow, self._before = (), {}, None
            self._rest, self._next_rest = 0, 2
            self._round_s.clear()
            self._worth_swapping = []
        self._view, self._busy, self._steps = view, [], []

    def learn(
        self,
        busy_s: Mapping[int, float],
        step_s: float,
        exchange_s: float,
        now: float,
        *,
        slots: int,
        balance: bool,
    ) -> None:
        """Call only between steps, since all machines must use the same counts in an attempt."""
        view = self._view
        if view is None or not 1 < len(view.machines) == len(busy_s):
            return
        self._busy.append([busy_s[place] for place in range(len(busy_s))])
        self._steps.append((step_s, exchange_s))
        if len(self._busy) < _WINDOW_STEPS:
            return
        busy, (step_s, exchange_s) = np.median(self._busy, axis=0), np.median(self._steps, axis=0)
        counts = self.counts or even_counts(slots, view.machines)
        workers = np.array([machine.workers for machine in view.machines])
        if balance:
            rounds = _rounds(np.array(counts), workers)
        else:
            firsts = (ranks[0] for ranks in ranks_by_place(view))
            rounds = np.array([len(tree.cut(slots, view.world_size, rank)) for rank in firsts])
        self._round_s.extend(np.array(self._busy) / np.where(rounds, rounds, 1))
        self._busy, self._steps = [], []
        self._note_slow(view.machines, busy, rounds, step_s, now)
        self._worth_swapping = self._choose_swaps(rounds, step_s)
        if balance and min(counts):
            self._rebalance(np.array(counts), workers, step_s, exchange_s / 2)

    def to_swap(self, since: float) -> list[Machine]:
        """The machines that have been slow ever since the time `since`, the slowest first."""
        return [slow.machine for slow in self._worth_swapping if slow.since <= since]

    def swapped(self, machines: Sequence[Machine]) -> None:
        places = [place for place, slow in self.slow.items() if slow.machine in machines]
        self._swaps.update(places)
        self._worth_swapping = []
        self.slow = {place: slow for place, slow in self.slow.items() if place not in places}

    def _note_slow(
        self, machines: Sequence[Machine], busy: Times, rounds: Times, step_s: float, now: float
    ) -> None:
        working = rounds > 0
        usual = rounds * np.quantile(busy[working] / rounds[working], 0.5, method="lower")
        costs, least = busy - usual, max(_LEAST_COST * step_s, _LEAST_COST_S)
        old, self.slow = self.slow, {}
        for place in np.flatnonzero(working & (busy > _SLOW * usual) & (costs > least)).tolist():
            since, windows = (old[place].since, old[place].windows) if place in old else (now, 0)
            self.slow[place] = Slow(machines[place], float(costs[place]), since, windows + 1)
        self._well = Counter({at: self._well[at] + 1 for at in self._swaps if at not in self.slow})
        for place in [place for place, windows in self._well.items() if windows > _SLOW_WINDOWS]:
            del self._swaps[place]

    def _choose_swaps(self, rounds: Times, step_s: float) -> list[Slow]:
        """The machines that stay slow, unless the steps would end about as late without them."""
        stayed = [
            place
            for place, slow in self.slow.items()
            if slow.windows >= _SLOW_WINDOWS and self._swaps[place] < _MOST_SWAPS
        ]
        recent = np.array(self._round_s)
        without = recent.copy()
        without[:, stayed] = np.quantile(recent, 0.5, axis=1, method="lower", keepdims=True)
        if _gain_s(recent * rounds, without * rounds) <= _LEAST_GAIN * step_s:
            return []
        return sorted((self.slow[place] for place in stayed), key=lambda slow: -slow.cost_s)

    def _rebalance(self, counts: Counts, workers: Counts, step_s: float, send_s: float) -> None:
        before, self._before = self._before, None
        if before is not None and step_s > (1 - _LEAST_GAIN) * before[1]:
            self.counts, self._rest = before[0], self._next_rest
            self._next_rest = min(2 * self._next_rest, _LONGEST_REST)
        elif self._rest:
            self._rest -= 1
        elif len(self._round_s) > 1:
            # Counts always look good on the steps to which they were fitted. So they are fitted to
            # the earlier steps, and judged on the later ones.
            earlier, later = np.array_split(np.array(self._round_s), 2)
            best = best_counts(_steady_costs(earlier), workers, send_s, int(counts.sum()))
            if best is not None:
                now, then = (_times(later, workers, send_s, each) for each in (counts, best))
                if _gain_s(now, then) > _LEAST_GAIN * step_s:
                    self._before, self.counts = (self.counts, step_s), tuple(best.tolist())


def best_counts(round_s: Times, workers: Counts, send_s: float, slots: int) -> Counts | None:
    """The slots for each machine, at least one, with which the step would end soonest.

    Returns None if there are too many choices to weigh between two steps.
    """
    machines = len(round_s)
    unit = min(slots & -slots, 1 << max((slots // machines // 16).bit_length() - 1, 0))
    choices = np.arange(unit, min(slots, 4 * -(-slots // machines)) + 1, unit)
    if len(choices) * machines > _MOST_CHOICES:
        return None
    times = _times(round_s[:, None], workers[:, None], send_s, choices[None, :])

    def most_within(limit_s: float) -> Counts:
        return np.asarray(np.where(times <= limit_s, choices, unit).max(axis=1))

    limits = np.unique(times)
    enough = bisect_left(limits, slots, key=lambda limit_s: int(most_within(limit_s).sum()))
    limit_s = limits[min(enough, len(limits) - 1)]
    counts = most_within(limit_s)
    while (over := counts.sum() - slots) > 0:
        # Take slots back from the busiest machine that can give some and stay within the limit.
        cuts = counts[:, None] - choices
        fits = (cuts > 0) & (cuts <= over)
        allowed = fits & (times <= max(limit_s, times[fits].min()))
        busy = _times(round_s, workers, send_s, counts)
        place = np.argmax(np.where(allowed.any(axis=1), busy, -1))
        counts[place] = choices[allowed[place]][-1]
    return counts if counts.sum() == slots else None


def _steady_costs(samples: Times) -> Times:
    """Each machine's seconds for a round. A difference that may be chance counts as none."""
    means = np.median(samples, axis=0)
    usual = np.quantile(means, 0.5, method="lower")
    chance = 3 * np.median(samples.std(axis=0)) / np.sqrt(len(samples))
    return np.maximum(np.where(abs(means - usual) > chance, means, usual), 1e-9)


def _gain_s(now: Times, then: Times) -> float:
    """How much sooner the last machine would be done in the usual step. Each row is a step."""
    return float(np.median(now.max(axis=1) - then.max(axis=1)))


def _rounds(counts: Counts, workers: Counts) -> Times:
    """How many slots a machine's busiest worker gets.

    With fewer slots than workers it is a fraction, in the hope that idle workers leave their cores
    to the others. The trial of new counts shows whether they do.
    """
    return np.where(counts < workers, counts / workers, np.ceil(counts / workers))


def _times(round_s: Times, workers: Counts, send_s: float, counts: Counts) -> Times:
    """Each machine's expected seconds for a step, with these counts of slots.

    A machine's slots make up one subtree for each binary digit of its count that is 1, and each
    subtree after the first is one more vector to send.
    """
    extra_vectors = np.bitwise_count(counts) - 1.0
    return np.asarray(round_s * _rounds(counts, workers) + send_s * extra_vectors)

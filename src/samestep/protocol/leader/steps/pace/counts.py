"""With `balance`, the number of slots for each machine with which a step should end soonest.

A step ends when its last machine does, and by chance that is not always the slowest. So what is
made least is a soft maximum of the machines' times, to which all that are nearly last add.

A machine's slots make up one subtree for each binary digit of its count that is 1. Each subtree
after the first is one more vector for it to send, and for all machines together to receive. The
same goes for a *side*, one of the teams between which the schedule may be sparing a narrow link.
A sharded job's subtrees leave while later ones are computed, each machine's at its link's own rate.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from samestep.core.entries import Machine
from samestep.protocol.leader.steps.pace.speeds import Floats
from samestep.protocol.shared_slots import even_counts

Counts = NDArray[np.int64]

_GROUP = 64  # More machines than this trade slots in groups, which bounds the leader's work.
_MOST_SHARES = 3  # No machine gets more than this many even shares.
_UNHIDDEN = 0.25  # Of the time that an owner takes to receive a subtree, the rest passes in slots.


def rounds(counts: Counts, machines: Sequence[Machine]) -> Floats:
    """How many slots each machine must compute one after another. The last axis is by place."""
    workers = np.array([machine.workers for machine in machines])
    cores = np.array([machine.cores or machine.workers for machine in machines])
    return np.asarray(np.maximum(np.ceil(counts / workers), counts / cores))


def with_parts(counts: Counts, machines: Sequence[Machine]) -> Counts:
    """The same slots with one for each worker, as far as they go. Those with most give."""
    workers = np.array([machine.workers for machine in machines])
    spare = counts - workers
    while spare.min() < 0 < spare.max():
        spare[[spare.argmin(), spare.argmax()]] += 1, -1
    return np.asarray(spare + workers)


class Sending(NamedTuple):
    """How a sharded job's subtrees leave: the small ones first, each as soon as it is computed."""

    width: int
    subtree_s: Floats  # By place.

    def subtrees(self, counts: Counts) -> Counts:
        return np.asarray(counts // self.width + np.bitwise_count(counts % self.width))


class Forecast(NamedTuple):
    machines: Sequence[Machine]
    round_s: Floats  # By place.
    send_s: float  # For one more vector.
    chance_s: float  # How much a machine's time varies from step to step.
    sides: Sequence[Sequence[int]] = ()  # The places of each.
    sending: Sending | None = None  # In a sharded job. Then `send_s` is 0.

    def step_s(self, counts: Counts) -> float:
        """When the last machine is likely to have sent its part."""
        totals = np.array([counts[list(side)].sum() for side in self.sides], np.int64)
        crossing_s = self.send_s * _extra_vectors(totals).max(initial=0)
        sending_s = float(self._receiving_s(counts).sum() + crossing_s)
        return self._soft_max(self._times(counts)) + sending_s

    def best_counts(self, slots: int) -> Counts:
        ways = filter(None, [self.sides, [range(len(self.machines))]])
        return min((self._traded_within(sides, slots) for sides in ways), key=self.step_s)

    def _traded_within(self, sides: Sequence[Sequence[int]], slots: int) -> Counts:
        machines = len(self.machines)
        unit = min(slots & -slots, 1 << max((slots // machines // 16).bit_length() - 1, 0))
        even = np.array(even_counts(slots // unit, self.machines, sides))
        choices = unit * np.arange(_MOST_SHARES * even.max() + 1)[:, None]
        times = self._times(choices)
        groups = []
        for side in sides:  # Each group gets slow machines and fast ones.
            by_speed, count = sorted(side, key=self.round_s.__getitem__), -(-len(side) // _GROUP)
            groups += [by_speed[first::count] for first in range(count)]

        def cheapest(costs: Floats, combine: np.ufunc) -> Counts:
            counts = even.copy()
            for group in groups:
                counts[group] = _cheapest(costs[:, group], int(even[group].sum()), combine)
            return np.asarray(unit * counts)

        # Near the counts with the least maximum, the soft maximum is a sum over the machines.
        near_s = self._soft_max(self._times(cheapest(times, np.maximum)))
        lateness = np.exp(np.minimum((times - near_s) / self._softness_s, 50))
        return cheapest(self._softness_s * lateness + self._receiving_s(choices), np.add)

    @property
    def _softness_s(self) -> float:
        return self.chance_s / 2

    def _soft_max(self, times: Floats) -> float:
        return self._softness_s * float(np.logaddexp.reduce(times / self._softness_s))

    def _times(self, counts: Counts) -> Floats:
        if (sending := self.sending) is None:
            return self._computing_s(counts) + self.send_s * _extra_vectors(counts)
        # From the end of any subtree's slots, it and all later ones must yet pass the link.
        small = counts % sending.width
        firsts = [small % (2 << power) for power in range(sending.width.bit_length() - 1)]
        ends = np.stack([*firsts, np.minimum(small + sending.width, counts), counts])
        left = (sending.subtrees(counts) - sending.subtrees(ends) + 1) * (ends > 0)
        times = [
            self._computing_s(x) + sending.subtree_s * y for x, y in zip(ends, left, strict=True)
        ]
        return np.asarray(np.max(times, axis=0))

    def _computing_s(self, counts: Counts) -> Floats:
        return self.round_s * rounds(counts, self.machines)

    def _receiving_s(self, counts: Counts) -> Floats:
        if (sending := self.sending) is not None:
            each_s = _UNHIDDEN * float(np.median(sending.subtree_s)) / len(self.machines)
            return np.asarray(each_s * sending.subtrees(counts))
        return self.send_s / len(self.machines) * _extra_vectors(counts)


def _extra_vectors(counts: Counts) -> Floats:
    return np.maximum(np.bitwise_count(counts) - 1.0, 0.0)


def _cheapest(costs: Floats, total: int, combine: np.ufunc) -> list[int]:
    """A row of `costs` for each column, so that the rows' numbers add up to `total`."""
    least = np.full(total + 1, np.inf)  # For the columns so far, by the sum of their rows.
    least[0], picks = 0.0, []
    for column in costs.T:
        padded = np.concatenate([np.full(len(column) - 1, np.inf), least])
        table = combine(sliding_window_view(padded, len(column))[:, ::-1], column)
        picks.append(table.argmin(axis=1))
        least = table.min(axis=1)
    rows = []
    for pick in reversed(picks):
        rows.append(int(pick[total]))
        total -= rows[-1]
    return rows[::-1]

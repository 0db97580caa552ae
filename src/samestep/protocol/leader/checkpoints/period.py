"""How often a pool saves, unless its user has said. See journal/checkpoint-period.md.

A job that saves every T seconds, at a cost of C, and goes back once in M, loses C / T + T / 2M of
its time. That is least where T is the root of 2CM.
"""

from collections import deque
from math import sqrt

from samestep.core.entries import Policy
from samestep.protocol.history import History

_FIRST_GUESS_S = 1800.0  # Of M. It counts as much as one loss that the job has had.
_LEAST_COST_S = 0.25  # A store's requests cost money, however little time they take.
_WRITING_COST = 0.2  # Of the time for which a save shares links and cores with its step.
_PAUSE_COST = 0.5  # The rest is the last step's update, which the next must wait for anyway.
_MEASURED_SAVES = 3  # A fault or a cold machine only ever adds to a cost, so the least counts.


class Period:
    def __init__(self, history: History) -> None:
        self.step_s = 0.0  # How long the last step took.
        self.save_s = 0.0  # And the last save, until it was durable.
        self._history = history
        self._costs_s: deque[float] = deque(maxlen=_MEASURED_SAVES)

    def seconds(self, policy: Policy) -> float:
        """From one save's start until the next is due, which then waits for a step's end."""
        if not policy.chooses_period:
            return policy.checkpoint_every_s
        history = self._history
        between_s = (_FIRST_GUESS_S + history.run_s) / (1 + len(history.resumed_from))
        cost_s = max(min(self._costs_s, default=0.0), _LEAST_COST_S)
        best_s = sqrt(2 * cost_s * between_s) - self.step_s / 2
        return min(max(best_s, 0.0), policy.checkpoint_every_s)

    def note_save(self, pause_s: float, held_s: float, took_s: float) -> float:
        """Returns what it has cost. See `Saved` for `held_s`."""
        stall_s = _PAUSE_COST * pause_s + max(held_s - self.step_s, 0.0)
        self._costs_s.append(stall_s + _WRITING_COST * min(took_s, self.step_s))
        self.save_s = took_s
        return self._costs_s[-1]

"""Decides that a machine is later than recent steps make likely, long before any time-out would.

A wrong guess changes no bit, and costs up to a step. Each one doubles the patience, which then
wears off so slowly that wrong guesses take under a hundredth of the job's time.

An agent seldom falls silent for a moment, but a worker often pauses, to read or to log. So a
machine that answers is waited for about as long as covering it would take.

A machine that has missed two heartbeats is not waited for at all. Each one that is heard again
within that step adds a heartbeat, which wears off in about a hundred steps.
"""

from collections.abc import Sequence
from itertools import pairwise

from samestep.core.entries import Commit
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.history import History

_LEAST_STEPS = 3  # With fewer, nothing is known to be likely.
_LEAST_MARGIN_S = 0.1
_MARGIN = 0.25  # A step may take this much longer than the ninth longest of ten.
_ANSWER_S = 0.05  # An agent that is alive answers within this time, or a tenth of a step.
_COVER_STEPS = 0.75  # What it costs to cover a machine, and to take it back.
_WEAR, _SILENCE_WEAR = 0.998, 0.99  # At each step.
_MISSED_HEARTBEATS = 2.0


class Lateness:
    def __init__(self, history: History) -> None:
        self._history = history
        self._patience = 1.0
        self.missed_heartbeats = _MISSED_HEARTBEATS  # After so many, a machine counts as silent.
        self._measured_at = -1
        self._usual_s = self._long_s = 0.0

    @property
    def usual_s(self) -> float:
        """The median step, or 0. It is read from the ledger, so a new leader knows it too."""
        commits = self._history.recent_commits
        if self._measured_at != self._history.cursor and len(commits) > _LEAST_STEPS:
            self._measured_at = self._history.cursor
            plain = [(a, b) for a, b in pairwise(commits) if _is_plain(a, b)]
            steps = plain if len(plain) >= _LEAST_STEPS else pairwise(commits)
            took = sorted(abs(b.time - a.time) for a, b in steps)
            self._usual_s, self._long_s = took[len(took) // 2], took[(len(took) - 1) * 9 // 10]
        return self._usual_s

    @property
    def margin_s(self) -> float:
        """How much longer than usual a step may take."""
        usual_s = self.usual_s
        return self._patience * max((1 + _MARGIN) * self._long_s - usual_s, _LEAST_MARGIN_S)

    @property
    def answer_s(self) -> float:
        return self._patience * max(_ANSWER_S, self.usual_s / 10)

    def roll_call_s(self, silent: int, answered: int) -> float:
        """How long to wait for one more answer. Few machines would take long to cover for many."""
        return self.answer_s + self.usual_s * max(silent / max(answered, 1) - 1, 0)

    def overdue_s(self, elapsed_s: float, *, work: float) -> float:
        """How late the step is, or 0 within the margin. It may be worth `work` usual steps."""
        over_s = elapsed_s - work * self.usual_s
        return over_s if self.usual_s and over_s > self.margin_s else 0.0

    def late(
        self, agents: Sequence[int], answers: Sequence[Heartbeat], step: int, overdue_s: float
    ) -> list[int]:
        """Those of the agents that are silent or at work, if at least half wait for them."""
        ready = [
            x for x in answers if x.step == step and not (x.activity.busy or x.activity.unhurried)
        ]
        if 2 * sum(each.activity.waited_s >= self.margin_s / 2 for each in ready) < len(agents):
            return []
        has_waited = overdue_s >= self._patience * _COVER_STEPS * self.usual_s
        blameless = {each.machine.id for each in (ready if has_waited else answers)}
        return [agent for agent in agents if agent not in blameless]

    def step_passed(self, *, guessed_wrong: bool, heard_again: bool) -> None:
        self._patience = max(self._patience * (2 if guessed_wrong else _WEAR), 1.0)
        missed = self.missed_heartbeats * _SILENCE_WEAR + heard_again
        self.missed_heartbeats = max(missed, _MISSED_HEARTBEATS)


def _is_plain(before: Commit, commit: Commit) -> bool:
    """Or else each fault would lengthen the wait for the next."""
    has_one_dealing = commit.dealing == before.dealing + commit.paused
    return has_one_dealing and not (commit.audited and commit.audited.passed)

"""Merging votes. A tally is a set, so neither order nor repeats can change what it says."""

from msgspec.structs import replace

from samestep.core.entries import Timing
from samestep.core.errors import Exit
from samestep.core.messages import Farewell, Outcome, Vote
from samestep.core.spec import Spec, label


class Verdict(Exception):
    """The job must stop."""

    def __init__(self, code: Exit, reason: str) -> None:
        super().__init__(reason)
        self.farewell = Farewell(code, reason)


class Tally:
    def __init__(self, view: int, step: int) -> None:
        self.view, self.step = view, step
        self.machines: set[int] = set()
        self.outcomes: dict[Spec, Outcome] = {}
        self.state_sample = 0
        self.timing: Timing | None = None
        self.arrivals: dict[int, list[float]] = {}
        self._state: dict[str, tuple[int, int]] = {}

    def add(self, vote: Vote) -> None:
        """Ignores a vote from another attempt. Raises `Verdict` if it contradicts the others."""
        if (vote.view, vote.step) != (self.view, self.step):
            return
        for key, (digest, rank) in vote.state.items():
            known, witness = self._state.setdefault(key, (digest, rank))
            if known != digest:
                raise Verdict(
                    Exit.NOT_REPRODUCIBLE,
                    f"step {self.step}: the state's key {key!r} differs between rank "
                    f"{min(rank, witness)} and rank {max(rank, witness)}. The state must be the "
                    "same on all ranks and change only in the loop, after a commit. Is something "
                    "that the update depends on, such as an optimizer, missing from `state`?",
                )
        for outcome in vote.outcomes:
            if self.outcomes.setdefault(outcome.spec, outcome).checksum != outcome.checksum:
                raise Verdict(
                    Exit.NOT_REPRODUCIBLE,
                    f"step {self.step}: two machines hold different results for "
                    f"{label(outcome.spec.name)!r}. Suspect their memory.",
                )
        self.machines.update(vote.machines)
        self.arrivals.update(vote.arrivals)
        self.state_sample = vote.state_sample
        self.timing = _slower(self.timing, vote.timing) if self.timing else vote.timing

    def vote(self) -> Vote:
        return Vote(
            self.view,
            self.step,
            tuple(self.machines),
            tuple(self.outcomes.values()),
            self._state,
            self.state_sample,
            self.timing or Timing(),
            self.arrivals,
        )


def _slower(a: Timing, b: Timing) -> Timing:
    busy_a, busy_b = a.read_us + a.compute_us, b.read_us + b.compute_us
    fastest = min(busy_a - a.wait_us, busy_b - b.wait_us)
    return replace(
        a if busy_a >= busy_b else b,
        wait_us=max(busy_a, busy_b) - fastest,
        reduce_us=min(a.reduce_us, b.reduce_us),
    )

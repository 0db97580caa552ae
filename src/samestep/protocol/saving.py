"""When to checkpoint, and when a checkpoint counts.

One counts once a machine has synced it and the ranks' votes have shown that they all had that
state. The initial one is rank 0's by definition, so it needs no votes.
"""

from collections.abc import Mapping

from samestep.core.entries import Checkpoint, Policy, View
from samestep.core.errors import Exit
from samestep.core.messages import Beat
from samestep.protocol.history import History
from samestep.protocol.layout import checkpoint_writers
from samestep.protocol.tally import Verdict


class Saving:
    def __init__(self, history: History) -> None:
        self.step: int | None = None  # The checkpoint that is being written.
        self._history = history
        self._essential = self._agreed = False
        self._tried_at = 0.0
        self._synced_at: float | None = None  # When the first copy was.

    def due(self, policy: Policy, date: float) -> bool:
        newest = self._history.checkpoints.get(max(self._history.checkpoints, default=0))
        last = self._tried_at or (newest.time if newest else 0.0)
        return self.step is None and abs(date - last) >= policy.checkpoint_every_s

    def begin(self, step: int, date: float, *, essential: bool) -> None:
        """`essential` if the job cannot go on, or end, without it."""
        self.step, self._essential, self._tried_at = step, essential, date
        self._agreed, self._synced_at = step == 0, None

    def insist(self, step: int, beats: Mapping[int, Beat], date: float) -> None:
        """Begins an essential checkpoint, unless the ledger names one and a machine has it."""
        known = self._history.checkpoints.get(step)
        if known is None or not any((step, known.digest) in each.files for each in beats.values()):
            self.begin(step, date, essential=True)

    def cancel(self) -> None:
        """The view has ended. An unfinished checkpoint is due again at once."""
        if self.step is not None:
            self.step, self._tried_at = None, 0.0

    def agreed(self, step: int) -> None:
        self._agreed |= step == self.step

    def unwanted(self, beat: Beat, step: int, policy: Policy) -> tuple[tuple[int, int], ...]:
        oldest = min(sorted(self._history.checkpoints)[-policy.keep_checkpoints :], default=0)
        kept = 0, self._history.origin
        return tuple(f for f in beat.files if f[0] < min(step, oldest) and f[0] not in kept)

    def review(self, view: View, beats: Mapping[int, Beat], date: float) -> Checkpoint | None:
        """The entry to append, once each writer has answered or is late. Raises `Verdict`."""
        if self.step is None or not self._agreed:
            return None
        writers = checkpoint_writers(view)
        reports = [beats[each.id].saved for each in writers if each.id in beats]
        answers = [r for r in reports if r and (r.view, r.step) == (view.number, self.step)]
        digests = {answer.digest for answer in answers if not answer.error}
        if len(answers) < len(writers):
            if not digests:
                return None
            self._synced_at = date if self._synced_at is None else self._synced_at
            if abs(date - self._synced_at) < next(iter(beats.values())).policy.deadline_s:
                return None  # After that, a disk that hangs must not hold up the job.
        step, self.step = self.step, None
        if len(digests) > 1:
            raise Verdict(
                Exit.NOT_REPRODUCIBLE,
                f"step {step}: the ranks that saved a checkpoint had different states",
            )
        known = self._history.checkpoints.get(step)
        if known and digests - {known.digest}:
            raise Verdict(
                Exit.NOT_REPRODUCIBLE,
                f"step {step}: the state is not what it was when this step was last checkpointed",
            )
        if not digests and self._essential:
            raise Verdict(
                Exit.FAILED,
                f"no machine could save the checkpoint of step {step}: {answers[0].error}. "
                "Every commit is safe. Make room, and run the same command again.",
            )
        return Checkpoint(step, digests.pop(), date) if digests else None

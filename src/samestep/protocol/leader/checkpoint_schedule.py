"""When to checkpoint, when a checkpoint counts, and which ones may be deleted.

A checkpoint counts once a machine has synced it, and the ranks' votes have shown that they all had
that state. The state of step 0 is rank 0's by definition, so its checkpoint needs no votes.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Mapping

from samestep.core.entries import Checkpoint, Commit, Entry, LateMetrics, Policy, StateCheck, View
from samestep.core.errors import Exit
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.layout import checkpoint_writers


class CheckpointSchedule:
    def __init__(self, history: History) -> None:
        self.step: int | None = None  # The checkpoint that is being written.
        self.essential = False  # The job cannot go on, or end, without it.
        self._history = history
        self._agreed = self._lasting = False
        self._state: StateCheck | None = None
        self._names: tuple[str, ...] = ()
        self._metrics: tuple[dict[str, float], LateMetrics] = {}, {}
        self._tried_at = 0.0
        self._synced_at: float | None = None  # When the first copy was synced.
        self._kept: set[int] | None = None
        self._provable_then = 0

    def due(self, policy: Policy, date: float) -> bool:
        newest = self._history.checkpoints.get(max(self._history.checkpoints, default=0))
        last = self._tried_at or (newest.time if newest else 0.0)
        return self.step is None and abs(date - last) >= policy.checkpoint_every_s

    def begin(self, step: int, date: float, *, essential: bool) -> None:
        self.step, self.essential, self._tried_at = step, essential, date
        self._agreed, self._synced_at = step == 0, None
        self._state, self._names, self._metrics, self._lasting = None, (), ({}, {}), False

    def insist(
        self,
        step: int,
        heartbeats: Mapping[int, Heartbeat],
        date: float,
        names: tuple[str, ...] = (),
    ) -> None:
        """Makes sure that the job does not pass this step without a checkpoint of it.

        No new one is written if the ledger has one with these names, and a live machine has its
        file.
        """
        known = self._history.checkpoints.get(step)
        if self.step == step:
            self.essential = True
        elif (
            known is None
            or not set(names) <= set(known.names)
            or not any((step, known.digest) in each.files for each in heartbeats.values())
        ):
            self.begin(step, date, essential=True)

    def cancel(self) -> None:
        """The view has ended. An unfinished checkpoint is due again at once."""
        if self.step is not None:
            self.step, self._tried_at = None, 0.0

    def agreed(
        self,
        step: int,
        state: StateCheck | None,
        names: tuple[str, ...],
        metrics: tuple[dict[str, float], LateMetrics],
        *,
        lasting: bool,
    ) -> None:
        """Call when every rank has voted on this step, which lets its checkpoint count."""
        if step == self.step:
            self._agreed, self._state, self._names, self._lasting = True, state, names, lasting
            self._metrics = metrics

    def reconsider(self, entry: Entry) -> None:
        """Call with each new entry, since it may change which checkpoints are kept."""
        usable_already = max(self._kept or (), default=0) <= self._provable_then
        if not (isinstance(entry, Commit) and usable_already):
            self._kept = None

    def unwanted(
        self, heartbeat: Heartbeat, step: int, policy: Policy
    ) -> tuple[tuple[int, int], ...]:
        """The checkpoint files that an agent may delete, now that the job has come to `step`."""
        known = self._history.checkpoints
        if self._kept is None:
            self._kept = kept_steps(self._history, policy)
            self._provable_then = self._history.checks.provable
        return tuple(
            (at, digest)
            for at, digest in heartbeat.files
            if 0 < at < step
            and at != self.step
            and (at not in self._kept or known[at].digest != digest)
        )

    def review(
        self, view: View, heartbeats: Mapping[int, Heartbeat], policy: Policy, date: float
    ) -> Checkpoint | None:
        """The entry to append, once each writer has answered or is late. Raises `MustHalt`."""
        if self.step is None or not self._agreed:
            return None
        writers = checkpoint_writers(view)
        reports = [heartbeats[each.id].saved for each in writers if each.id in heartbeats]
        answers = [r for r in reports if r and (r.view, r.step) == (view.number, self.step)]
        digests = Counter(answer.digest for answer in answers if not answer.error)
        if len(answers) < len(writers):
            if not digests:
                return None
            self._synced_at = date if self._synced_at is None else self._synced_at
            if abs(date - self._synced_at) < policy.deadline_s:
                # The other writers get one deadline more, so that a disk that hangs cannot hold up
                # the job.
                return None
        step, self.step = self.step, None
        if not digests and self.essential:
            raise MustHalt(
                Exit.FAILED,
                f"no machine could save the checkpoint of step {step}: {answers[0].error}. "
                "Every commit is safe. Make room, and run the same command again.",
            )
        if not digests:
            return None
        old = self._history.checkpoints.get(step) or Checkpoint(step, 0, date)
        names, lasting = self._names or old.names, self._lasting or old.lasting
        # The files can still differ in a reference to an array that only some ranks keep.
        digest = digests.most_common(1)[0][0]
        return Checkpoint(
            step, digest, date, self._state or old.state, names, lasting, *self._metrics
        )


def kept_steps(history: History, policy: Policy) -> set[int]:
    """The steps of the checkpoints that must not be deleted."""
    steps = sorted(history.checkpoints)

    def newest_up_to(bound: int) -> list[int]:
        return [step for step in steps if step <= bound][-1:]

    # A resume must replay a step to prove itself, so it cannot use the very latest checkpoints yet.
    # Those are kept, but do not count towards `keep_checkpoints`.
    usable = history.cursor if history.cursor == history.limit else history.checks.provable
    first_unusable = bisect_right(steps, usable)
    kept = {history.origin, *history.named.values()}
    kept.update(steps[max(first_unusable - policy.keep_checkpoints, 0) :])
    kept.update(step for step in steps if history.checkpoints[step].lasting)
    kept.update(step for nan in history.checks.nans for step in newest_up_to(nan.sound))
    return kept.union(newest_up_to(history.checks.provable)).intersection(steps)

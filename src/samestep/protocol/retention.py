"""Which checkpoints the ledger still needs, and which entry released each of the others.

It is a part of the `History`, and so follows from committed entries alone. A checkpoint that has
been released stays so, until an entry records it again. So a copy of the history that ends at any
entry needs just the files that no entry up to there has released.
"""

from bisect import bisect_right
from collections.abc import Iterable

from samestep.core.entries import Checkpoint

File = tuple[int, int]
"""A checkpoint's step and digest."""
HOUR_S = 3600


class Retention:
    def __init__(self) -> None:
        self.kept: dict[int, Checkpoint] = {}  # By step.
        # By kept step, the files that held it before it was saved again, with the latest first.
        # They have its state, but their carried data may be of another size or program.
        self.former: dict[int, list[File]] = {}
        self.settled = True  # Whether a commit can release none of them.
        self._released_by: dict[File, int] = {}  # The index of the entry that did.
        self._last_written = 0  # A replay's checkpoint is older than others, and as much wanted.
        self._began_at = 0.0

    @property
    def newest(self) -> tuple[File, ...]:
        """The files of the checkpoint that was written last."""
        known = self.kept.get(self._last_written)
        return tuple(known.files) if known else ()

    def needs(self, file: File, *, entries: int) -> bool:
        """Whether the ledger, or a copy that has at least so many of its entries, needs it."""
        known = self.kept.get(file[0])
        return bool(known and file in known.files) or self._released_by.get(file, -1) >= entries

    def needed(self, *, entries: int) -> set[File]:
        """All that it `needs`."""
        released = {file for file, index in self._released_by.items() if index >= entries}
        return released.union(*(each.files for each in self.kept.values()))

    def add(self, index: int, checkpoint: Checkpoint) -> None:
        self._began_at = self._began_at or checkpoint.time
        if old := self.kept.get(checkpoint.step):
            files = *old.files, *self.former.get(old.step, ())
            self._release(index, old.step)
            self.former[old.step] = [each for each in files if each not in checkpoint.files]
        self.kept[checkpoint.step], self._last_written = checkpoint, checkpoint.step

    def older(self, ages: int) -> set[int]:
        """The first checkpoints of the last two hours that have any, then of 4 hours, and so on.

        Only periods in which the job ran count, so a pause of a week releases nothing.
        """
        steps: set[int] = set()
        for age in range(ages):
            firsts: dict[float, int] = {}
            for step in sorted(self.kept):
                firsts.setdefault(
                    (self.kept[step].time - self._began_at) // (HOUR_S * 4**age), step
                )
            steps.update(list(firsts.values())[-2:])
        return steps

    def next_after(self, mark: int) -> list[int]:
        """The checkpoint that a mark which trails the job comes to next, if there is one."""
        return sorted(step for step in self.kept if step > mark)[:1]

    def review(
        self, index: int, *, latest: int, usable: int, pinned: Iterable[int], reach: Iterable[int]
    ) -> None:
        """Lets entry `index` release what the job does not keep.

        It keeps the `latest` checkpoints up to step `usable` and all after it, those of the steps
        in `pinned`, and the newest from which a replay gets to each step in `reach`.
        """
        steps = sorted(self.kept)
        first_unusable = bisect_right(steps, usable)
        wanted = {self._last_written, *pinned, *steps[max(first_unusable - latest, 0) :]}
        wanted.update(steps[count - 1] for step in reach if (count := bisect_right(steps, step)))
        for step in steps:
            if step not in wanted and not self.kept[step].lasting:
                self._release(index, step)
        self.settled = first_unusable == len(steps)

    def _release(self, index: int, step: int) -> None:
        self.former.pop(step, None)
        self._released_by |= dict.fromkeys(self.kept.pop(step).files, index)

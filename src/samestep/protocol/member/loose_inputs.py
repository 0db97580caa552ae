"""Keeps workers that have read different versions of a library's file out of one job.

Such a file may hold settings, so its readers must not mix. But it may be a credential, which is
meant to change, so the job must not stop. All workers therefore begin again, as in a resume.
See journal/bugs/small-input-edited-unseen.md.
"""

from collections.abc import Iterable

from samestep.core.entries import StateSource, View
from samestep.protocol.member.worker import Worker


class LooseInputs:
    """One machine's. For the stamps, see `Joined`."""

    def __init__(self) -> None:
        # The stamps of the workers that last began together. Each is filled as its worker joins.
        self._founders: list[dict[str, int]] = []

    def enter(self, view: View, workers: Iterable[Worker]) -> None:
        if view.source is not StateSource.LIVE and not view.ahead and view.tested_rank is None:
            self._founders = [worker.stamps for worker in workers]

    def changed(self, workers: Iterable[Worker]) -> str:
        """A file that a worker with no state yet has found otherwise than the founders did."""
        for worker in workers:
            if worker.step is None and worker.stamps not in self._founders:
                for name, stamp in worker.stamps.items():
                    known = {each[name] for each in self._founders if name in each}
                    if stamp not in (known or {0}):
                        return name
        return ""

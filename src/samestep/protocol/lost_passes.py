"""The passes that some ranks may not have ended, and that no replay has made up for since.

It is a part of the `History`. On those ranks alone, a replay does not call such a pass replayed.
"""

from samestep.core.entries import StateSource, View


class LostPasses:
    def __init__(self) -> None:
        self._ranks: dict[int, tuple[int, ...]] = {}  # By step.
        self._in_replay: set[int] = set()  # The steps whose passes come before the next commit.

    def ranks(self, step: int) -> tuple[int, ...]:
        return self._ranks.get(step, ())

    def note_view(self, view: View, ended: int, *, balances: bool) -> None:
        """All ranks have ended the passes below `ended`. A follower may have owed any other."""
        if view.source is not StateSource.LIVE:
            self._in_replay = {step for step in self._ranks if step >= view.start}
        if view.cut_short:
            last = view.start - 1
            for step in range(ended if balances else max(ended, last), view.start):
                self._ranks[step] = tuple(sorted({*self.ranks(step), *view.cut_short}))
                self._in_replay.discard(step)
            self._in_replay.discard(last)

    def note_commit(self) -> None:
        while self._in_replay:
            del self._ranks[self._in_replay.pop()]

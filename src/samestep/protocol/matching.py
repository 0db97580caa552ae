"""Which passes a second process has matched. It is a part of the `History`.

    No job finishes until every pass is matched.

The passes before step `upto` are. That mark moves on to a later step when the state of that step
has been digested by workers that have themselves run every pass since the mark. A copy of a state
shows nothing about the passes before it. It takes:

    In a job of                            These must agree
    several workers                        two such workers
    one, which faults have left            one such worker, and a record from before it was restored
    one by plan, or one from the start     nothing, from the step at which it was last compared

A job goes on from a state that falls short of this, and the ledger records it as `unmatched`. The
job then owes a replay. It keeps the newest checkpoint up to the mark, and restores no later one.
`leader.survivor` says when the replay is made.
"""

from collections.abc import Collection

from samestep.core.entries import StateCheck, StateSource, View


class Matching:
    def __init__(self) -> None:
        self.upto = 0
        self._recorded = 0  # The last step whose state the ledger has,
        self._recorded_before_restore = 0  # and the last that it had when no worker was left.
        self._has_one_worker = True
        self._single_from: int | None = 0  # The step since which it is meant to have only one.

    @property
    def owed(self) -> range:
        """The steps whose passes the ledger shows to be unmatched."""
        return range(self.upto, self._recorded)

    def is_matched(self, step: int, admitted_at: Collection[int]) -> bool:
        """Whether it is enough that workers which got their states at these steps agree here."""
        if step <= self.upto or self._is_exempt:
            return True
        is_rerun = self._has_one_worker and step <= self._recorded_before_restore
        return sum(each <= self.upto for each in admitted_at) >= (1 if is_rerun else 2)

    def note_match(self, step: int) -> None:
        self.upto = max(self.upto, step)

    def note_state(self, step: int, state: StateCheck) -> None:
        self._recorded = max(self._recorded, step)
        if not state.unmatched:
            self.note_match(step)
        if not (state.alone or self._has_one_worker):
            self._single_from = None

    def note_commit(self, step: int) -> None:
        if self._is_exempt:
            self.note_match(step + 1)

    def note_view(self, view: View, wanted_machines: int) -> None:
        if view.source is not StateSource.LIVE and not view.ahead:
            self._recorded_before_restore = self._recorded
        self._has_one_worker = sum(each.workers for each in view.job_machines) == 1
        if self._has_one_worker:
            self.note_plan(view.start, wanted_machines)
        elif not view.behind:  # With `balance`, a job of one has grown once a new worker has voted.
            self._single_from = None

    def note_plan(self, step: int, wanted_machines: int) -> None:
        if self._single_from is not None:
            self._single_from = min(self._single_from, step)
        elif self._has_one_worker and wanted_machines == 1:
            self._single_from = step

    @property
    def _is_exempt(self) -> bool:
        return self._single_from is not None and self._single_from <= self.upto

"""Lets a lone survivor's state be compared, though the other ranks have died.

Where one fault can leave one worker, its agent keeps the last state that all ranks compared, and
the worker's runs of the body since then. The view after that fault starts from that state. New
workers replay the steps, and the survivor waits *ahead*, while its recorded runs contribute and
vote for it. So it runs nothing twice and keeps its variables, and the states meet where it stands.
"""

from msgspec.structs import replace

from samestep.core.entries import Policy, Recover, Start, View
from samestep.core.reduce.combine import Bytes
from samestep.protocol.layout import may_leave_one
from samestep.protocol.member.worker import Worker

_STATE_BYTES_A_STEP = 1 << 20  # A recording may have one step for each so many,
_MOST_BYTES = 4 << 20  # and ends with the step that takes its contributions past this.


def is_wanted(view: View, workers: int, start: Start | None, policy: Policy) -> bool:
    """Whether a machine of so many workers records. With `balance`, a survivor never waits."""
    if start is None or start.balance or start.settings.stateless:
        return False
    is_small = workers == 1 or len(view.machines) == 1
    return is_small and may_leave_one(view) and policy.recover is not Recover.ORIGIN


class Recording:
    """The state of step `start`. The runs since then are in each worker's `past`."""

    def __init__(self, start: int, state: Bytes) -> None:
        self.start, self.state = start, state
        self._steps = self._bytes = 0

    @property
    def is_full(self) -> bool:
        """Whether the states should be compared at the next step, which begins a new recording."""
        return self._steps * _STATE_BYTES_A_STEP >= len(self.state) or self._bytes >= _MOST_BYTES

    def add(self, workers: list[Worker]) -> None:
        """Call when the step of their runs is committed."""
        self._steps += 1
        for worker in workers:
            run = worker.record_run()
            self._bytes += sum(len(data) for _, data in run.contributions)
            if run.done:  # The ledger has its names, and a replay may skip `job.checkpoint`.
                run.done = replace(run.done, findings=replace(run.done.findings, names=None))

    def covers(self, worker: Worker) -> bool:
        """Whether the worker has gone on from this state, and all its runs since are recorded."""
        return bool(worker.past) and worker.past[0].assignment.step == self.start

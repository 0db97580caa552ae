"""The referee's account of `job.on_metrics`: the ledger's rows, in order, with no gap."""

from samestep.core import entries
from samestep.postmortem.series import rows_of

from .world import require


class Deliveries:
    def __init__(self, job):
        self.rows = []  # What the callback last got for each step.
        self._job = job
        self._last = {}  # By worker.

    def took(self, worker, step, row):
        history, events = self._job.referee.history, self._job.world.events
        require(step < history.cursor, f"step {step} was delivered before its commit")
        require(step <= len(self.rows), f"the delivery skipped step {len(self.rows)}")
        require(step > self._last.get(worker, -1), f"{worker.address} got step {step} out of order")
        events["metrics delivered again" if step < len(self.rows) else "metrics delivered"] += 1
        self.rows[step : step + 1], self._last[worker] = [row], step

    def recorded(self, delivered):
        require(delivered <= len(self.rows), "the ledger's cursor passed the callback")

    def require_all(self):
        """Call when the job has finished."""
        if not self._job.habits.has_callback:
            return
        ledger = list(map(entries.decode, self._job.ledger.reported))
        require(len(self.rows) == self._job.end, "the job ended before its metrics were delivered")
        for step, row in rows_of(ledger).items():
            got = self.rows[step]
            require(got == row, f"step {step} was delivered as {got}, and the ledger has {row}")
            require(got.get("step") == step, f"step {step} lacks the metric that every rank sets")

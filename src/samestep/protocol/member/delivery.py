"""An agent's part in `job.on_metrics`: it holds the leader's rows until rank 0 may take them.

A worker calls its callback as soon as it reads the rows. So they are sent only when no step
function can run: between a commit and the next `Go`, or after the vote that closes a run.
"""

from samestep.core.messages.agents import Action
from samestep.core.messages.metrics import MetricRows, RowsTaken
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Worker
from samestep.protocol.ports import MemberPort


class RowRelay:
    def __init__(self, port: MemberPort, local_workers: LocalWorkers) -> None:
        self._port, self._local_workers = port, local_workers
        self._held: MetricRows | None = None

    def hear(self, rows: MetricRows, view: int) -> None:
        self._held = rows
        self.offer(view)

    def offer(self, view: int) -> None:
        """Passes on those of the rows that this machine has not delivered yet."""
        held, workers = self._held, self._local_workers.all
        if held is None or held.view != view or not (workers and _may_take(workers[0])):
            return
        self._held, first = None, max(held.first, self._local_workers.delivered)
        if rows := held.rows[first - held.first :]:
            workers[0].set_delivering(first)
            self._port.workers.send(0, MetricRows(view, first, rows))

    def taken(self, worker: Worker, taken: RowsTaken) -> bool:
        """Returns whether the leader waits for this news, since no vote will bring it."""
        self._local_workers.delivered = taken.step
        self._local_workers.collects |= taken.collects
        worker.set_delivering(taken.step if taken.failed else None)
        return _has_closed(worker)


def _may_take(worker: Worker) -> bool:
    is_free = worker.rank == 0 and worker.can_donate and worker.delivering is None
    is_between_runs = worker.run is None and worker.late_run is None
    return is_free and (is_between_runs or _has_closed(worker))


def _has_closed(worker: Worker) -> bool:
    run = worker.run
    return run is not None and run.assignment.action is Action.CLOSE and run.done is not None

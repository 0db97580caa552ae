"""The leader's part in `job.on_metrics`: it reads rows from the ledger, and sends them to rank 0.

A step is *settled* once every rank that ran its pass, and is still there, has reported on it. It is
*taken* once some callback has returned for it. Each commit records how far that has come, and rows
are only ever sent from there. So a fault can repeat rows, but cannot skip one.
Where a machine can be outvoted, a step is settled only once the states after its pass have been
compared. Until then a review may replace its metrics.
If the callback changes carried data, a restore takes that count back to its checkpoint's.

Nothing is sent in a view until its machines have voted once. That shows that the program has a
callback, and that the worker which was rank 0 before is through with its rows.
"""

from collections.abc import Collection

from samestep.core.entries import Commit, Delivered, Entry, Halt, Relogged, View
from samestep.core.messages.agents import Heartbeat
from samestep.core.messages.metrics import MetricRows
from samestep.protocol.history import History
from samestep.protocol.ports import LeaderPort
from samestep.protocol.suspect_record import LEAST_MACHINES
from samestep.protocol.tally import Tally

BATCH_ROWS = 256
STOP_S = 5.0  # A stop waits this long for the callback, once its checkpoint is saved.


class Delivery:
    def __init__(self, port: LeaderPort, history: History) -> None:
        self._port, self._history = port, history
        self._stopping_since: float | None = None
        self.collects = False  # See `Delivered`.
        self._begin_view()

    def _begin_view(self) -> None:
        self.taken = self._settled = self._history.delivered
        self._owing: Collection[int] | None = None  # None until votes have shown a callback.
        # The passes below this step are in the ledger, but for those of the agents in `_behind`.
        self._reported = self.taken
        self._behind: dict[int, int] = {}
        self._sent_from: int | None = None

    @property
    def is_pending(self) -> bool:
        return self.taken < self._settled

    @property
    def is_complete(self) -> bool:
        return self._owing is None or self.taken == self._history.cursor

    def hear(self, heartbeat: Heartbeat) -> None:
        """Takes a member's heartbeat. One from rank 0's machine makes up for lost rows."""
        view = self._history.view
        is_first = view is not None and heartbeat.machine.id == view.machines[0].id
        has_voted = view is not None and heartbeat.view == view.number and self._owing is not None
        # Any other count may be that of a worker which has died with what it had collected.
        if (is_first and has_voted) or not (heartbeat.collects or self._history.collects):
            self.taken = max(self.taken, heartbeat.delivered)
            self.collects |= heartbeat.collects
        if is_first:
            self._send()

    def voted(self, tally: Tally, owing: Collection[int]) -> None:
        """Call when a step has all its votes. The agents in `owing` follow, and run passes."""
        view = self._history.view
        assert view is not None
        is_rerun = view.policy is not None and view.policy.replay_from is not None
        if tally.findings.has_callback and not is_rerun and tally.step == self._history.cursor:
            self.taken = max(self.taken, tally.delivered)
            self.collects |= tally.findings.collects
            self._owing = (view.machines[0].id,) if tally.lagging else owing

    def relogged(self, tally: Tally) -> Relogged | None:
        """The entry for the pass before these votes, if its first run's metrics are in doubt."""
        view, first = self._history.view, self._history.relog_from
        assert view is not None
        has_run = tally.step > view.ahead and tally.findings.names is not None
        if first is None or tally.step <= first or not has_run:
            return None
        return Relogged(tally.step - 1, tally.findings.metrics)

    def learned(self, entry: Entry) -> None:
        """Call before the agents hear of a commit, so that its rows are there when they do."""
        if isinstance(entry, Commit | Halt):
            self._stopping_since = None
        if isinstance(entry, View | Halt):
            self._begin_view()
        elif isinstance(entry, Commit) and self._owing is not None:
            history = self._history
            may_review = history.view is not None and len(history.view.machines) >= LEAST_MACHINES
            compared = max(history.checks.step, history.origin)
            self._settle(entry.step, self._owing, compared if may_review else history.cursor)
        elif isinstance(entry, Delivered) and self.is_pending and (view := self._history.view):
            for machine in view.machines:
                self._port.send(machine.id, MetricRows(view.number, entry.step, ()))

    def close(self, *, stops: bool) -> Delivered | None:
        """Call at the run's last step, once that is saved, and for as long as `is_pending`."""
        history, now = self._history, self._port.now()
        if stops and self._stopping_since is None:
            self._stopping_since = now
        if self._stopping_since is not None and now - self._stopping_since > STOP_S:
            self._settled = self.taken
        elif self._owing is not None:
            self._settle(history.cursor, (), history.cursor)
        return Delivered(self.taken, self.collects) if self.taken > history.delivered else None

    def _settle(self, step: int, owing: Collection[int], final: int) -> None:
        """The ledger has the votes on `step`, which tell of the passes before it.

        No review can replace a row below `final`.
        """
        self._behind = {agent: self._behind.get(agent, self._reported) for agent in owing}
        self._reported, self._settled = step, min([step, final, *self._behind.values()])
        if self.taken != self._sent_from:
            self._send()

    def _send(self) -> None:
        if self.is_pending and (view := self._history.view):
            steps = range(self.taken, self._settled)[:BATCH_ROWS]
            rows = self._history.rows.rows(steps, self._port.read)
            self._port.send(view.machines[0].id, MetricRows(view.number, steps.start, rows))
            self._sent_from = self.taken

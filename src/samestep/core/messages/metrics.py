"""The messages that take committed metrics from the ledger to the program's callback."""

from samestep.core.entries import Record

Row = dict[str, int | float]
"""One step's scalar results and metrics, by name."""


class MetricRows(Record, frozen=True, tag=True):
    """The rows of consecutive steps. They go from the leader to rank 0, by way of its agent.

    With no rows, it tells a machine that waits at the run's end that rank 0 has not hung.
    """

    view: int
    first: int
    rows: tuple[Row, ...]


class RowsTaken(Record, frozen=True, tag=True):
    """A worker's answer to `MetricRows`: its callback has returned for the steps below `step`."""

    step: int
    failed: bool = False  # It raised for `step`, so the worker is about to crash.
    collects: bool = False  # See `Delivered`.

"""Each step's scalar results and metrics, for a whole ledger."""

from collections import defaultdict
from collections.abc import Iterable

from samestep.core.entries import Entry
from samestep.protocol.metric_rows import RowBuilder, Rows


def rows_of(ledger: Iterable[Entry]) -> Rows:
    """Under the program's own names, so a metric hides the result of its name."""
    return _built(ledger).rows


def table_of(ledger: Iterable[Entry]) -> Rows:
    """A result that has ever differed from the metric of its name is numbered in every row."""
    return _built(ledger).table


def _built(ledger: Iterable[Entry]) -> RowBuilder:
    builder = RowBuilder()
    for entry in ledger:
        builder.add(entry)
    return builder


def means_of(rows: Rows, steps: int) -> Rows:
    """The mean of each name over each run of this many steps, by the run's last step."""
    runs: defaultdict[int, Rows] = defaultdict(dict)
    for step, row in rows.items():
        runs[step // steps][step] = row
    means: Rows = {}
    for run in runs.values():
        values = defaultdict(list)
        for row in run.values():
            for name, value in row.items():
                values[name].append(value)
        means[max(run)] = {name: sum(each) / len(each) for name, each in values.items()}
    return means

"""Each step's scalar results and metrics, as the ledger has them."""

from collections import defaultdict
from collections.abc import Iterable

from samestep.core.entries import Checkpoint, Commit, Entry, Fork, Trial
from samestep.protocol.commit_index import distinct
from samestep.protocol.tally import largest

Rows = dict[int, dict[str, int | float]]
"""By step, then by name."""


def rows_of(ledger: Iterable[Entry]) -> Rows:
    rows: Rows = {}
    keys: tuple[str, ...] = ()
    for each in ledger:
        # The pass before a trial counts as done, so a replay may leave its metrics out.
        entry = each.commit if isinstance(each, Trial) else each
        if isinstance(each, Commit):
            keys = keys if each.keys is None else distinct(each.keys)
            rows[each.step] = {keys[place]: value for place, value in each.scalars.items()}
        if isinstance(entry, Commit | Checkpoint) and entry.step - 1 in rows:
            rows[entry.step - 1] |= entry.metrics
            for step in entry.late_metrics.keys() & rows.keys():
                rows[step] |= largest(rows[step], entry.late_metrics[step])
        if isinstance(entry, Fork):
            for step, metrics in entry.metrics.items():
                rows[step] |= metrics
    return rows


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

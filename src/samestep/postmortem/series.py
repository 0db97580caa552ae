"""Each step's scalar results and metrics, as the ledger has them."""

from collections import defaultdict
from collections.abc import Iterable

from samestep.core.entries import Checkpoint, Commit, Entry, Fork, StateSource, Trial, View
from samestep.protocol.commit_index import distinct
from samestep.protocol.tally import largest

Rows = dict[int, dict[str, int | float]]
"""By step, then by name."""


def rows_of(ledger: Iterable[Entry]) -> Rows:
    """A pass that is replayed only adds the metrics that its first run had not recorded."""
    rows: Rows = {}
    metrics: Rows = {}
    keys: tuple[str, ...] = ()
    replayed = 0  # The passes before this step have run again since.
    for each in ledger:
        # The pass before a trial counts as done, so a replay may leave its metrics out.
        entry = each.commit if isinstance(each, Trial) else each
        if isinstance(each, Commit):
            keys = keys if each.keys is None else distinct(each.keys)
            rows[each.step] = {keys[place]: value for place, value in each.scalars.items()}
        if isinstance(entry, View) and entry.source is not StateSource.LIVE:
            replayed = len(rows)
        if isinstance(entry, Commit | Checkpoint):
            for step, new in (entry.step - 1, entry.metrics), *entry.late_metrics.items():
                if new and step in rows:
                    old = metrics.get(step, {})
                    metrics[step] = largest(old, new) | (old if step < replayed else {})
        if isinstance(entry, Fork):
            for step, new in entry.metrics.items():
                metrics[step] = metrics.get(step, {}) | new
    for step, recorded in metrics.items():
        rows[step] |= recorded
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

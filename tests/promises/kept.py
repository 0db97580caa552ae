"""Records the checkpoints and the metrics that a finished job must have kept."""

import csv
import subprocess

import samestep

from .observer import SAMESTEP
from .records import Listed, Loaded, Recorder, fingerprint
from .workload import Spec


def table(run):
    """The rows of `samestep steps`, by step."""
    text = subprocess.check_output([*SAMESTEP, "steps", "--csv", "--dir", run], text=True)
    return {int(row["step"]): row for row in csv.DictReader(text.splitlines())}


def record_metrics(records, run, steps):
    recorder, rows = Recorder(records, "metrics"), table(run)
    for step in range(steps):
        cell = rows.get(step, {}).get("metric")
        recorder(Listed(step, float(cell) if cell else None))


def record(records, run, steps, keep_every, name_every):
    spec, recorder = Spec(0, None, 0, name_every=name_every), Recorder(records, "kept")
    wanted = {None: steps} | {step: step for step in range(keep_every, steps, keep_every)}
    wanted |= {name: step + 1 for step in range(steps) if (name := spec.name_after(step))}
    for which, step in wanted.items():
        try:
            recorder(
                Loaded(f"load_state({which!r})", step, fingerprint(samestep.load_state(run, which)))
            )
        except samestep.DataError as error:
            recorder(Loaded(f"load_state({which!r}), which said {error}", step, None))

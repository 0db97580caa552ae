"""Records the checkpoints and the metrics that a finished job must have kept."""

import csv
import json
import re
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory

import samestep
from samestep.core.entries import Checkpoint, decode
from samestep.storage.run_files import RunFiles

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


def latest_recorded(run):
    """The steps of the last two checkpoints in the ledger, which the default options keep."""
    with TemporaryDirectory() as folder:
        trace = Path(folder, "trace.json")
        subprocess.check_output([*SAMESTEP, "timeline", "--dir", run, "-o", trace])
        names = [event["name"] for event in json.loads(trace.read_text())["traceEvents"]]
    marks = (re.match(r"checkpoint of step (\d+)", name) for name in names)
    return sorted({int(mark[1]) for mark in marks if mark} - {0})[-2:]


def record(records, run, steps, keep_every, name_every):
    spec, recorder = Spec(0, None, 0, name_every=name_every), Recorder(records, "kept")
    wanted = {None: steps} | {step: step for step in range(keep_every, steps, keep_every)}
    wanted |= {name: step + 1 for step in range(steps) if (name := spec.name_after(step))}
    wanted |= {step: step for step in latest_recorded(run)}
    entries = [x for x in map(decode, RunFiles(run).payloads()) if isinstance(x, Checkpoint)]
    for which, step in wanted.items():
        label, state = f"load_state({which!r})", None
        try:
            state = fingerprint(samestep.load_state(run, which))
        except samestep.DataError as error:
            label += f", which said {error}"
        recorder(Loaded(label, step, state, tuple(x.digest for x in entries if x.step == step)))

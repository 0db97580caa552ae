"""`load_state`: a job's checkpoint as plain values, for any program, with no cluster."""

import os
from pathlib import Path
from typing import Any

import numpy as np

from samestep.core.errors import DataError
from samestep.core.order_steps import whole_number
from samestep.core.spec import spell
from samestep.storage.run_files import RunFiles
from samestep.worker.state import decode


def load_state(run: str | os.PathLike[str], step: int | None = None) -> dict[Any, Any]:
    """The state as of entering `step`, or else the newest that the ledger names.

    `run` is a job's `--dir` or `--checkpoint-dir`. Each object's `state_dict()` stands in its
    place. Tensors come back as tensors if torch has been imported, and as arrays otherwise.
    """
    files = RunFiles(Path(run))
    named, store = files.history().checkpoints, files.checkpoints()
    if not named:
        raise DataError(f"{files.path} has no checkpoint yet")
    step = max(named) if step is None else whole_number("step", step, 0)
    kept = {at for at, digest in store.paths() if at in named and named[at].digest == digest}
    if step not in kept:  # An older model is never passed off as the newest.
        raise DataError(
            f"{files.path} holds no checkpoint of step {step}. Its checkpoints are of steps "
            f"[{spell(kept)}]; `samestep fork RUN --at {step} --dir NEW` rebuilds a committed step"
        )
    return decode(store.load(step, named[step].digest, lambda size: np.empty(size, np.uint8)))

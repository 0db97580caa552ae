"""Which of a machine's GPUs each worker sees. It is settled before the worker runs any program."""

import os
import shutil
import subprocess
from functools import cache

VARIABLE = "CUDA_VISIBLE_DEVICES"
DEFAULTS = {"CUBLAS_WORKSPACE_CONFIG": ":4096:8"}
"""Without this, cuBLAS may give other bits when several streams are in use."""


def variables_for(local_rank: int, workers: int) -> dict[str, str]:
    """Gives a worker its own GPUs, so that `"cuda"` means another one in each.

    Workers that outnumber the GPUs take them in turn.
    """
    gpus = machine_gpus()
    if len(gpus) < 2:
        return {}
    each = max(len(gpus) // workers, 1)
    first = local_rank * each % len(gpus)
    return {VARIABLE: ",".join(gpus[first : first + each])}


@cache
def machine_gpus() -> list[str]:
    if VARIABLE in os.environ:
        return os.environ[VARIABLE].split(",")
    if shutil.which("nvidia-smi") is None:
        return []
    query = ["nvidia-smi", "--query-gpu=uuid", "--format=csv,noheader"]
    listed = subprocess.run(query, capture_output=True, text=True)
    return [] if listed.returncode else listed.stdout.split()  # It fails if there is no driver.

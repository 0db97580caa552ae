"""Rank 1 dies during nine saves, and first notes how many files and states the disk holds."""

import os
import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

import samestep

FOLDER, COUNTS = Path("run/agent-0/checkpoints"), Path("counts")


def die_during_a_save():
    before, size = set(FOLDER.rglob("*.draft")), 0
    while not set(FOLDER.rglob("*.draft")) - before:
        time.sleep(0.002)
    for path in FOLDER.rglob("*.*"):
        with suppress(FileNotFoundError):
            size += path.stat().st_size
    files = {each.name for each in FOLDER.iterdir()} - {"blocks", "programs"}
    with COUNTS.open("a") as counts:
        print(len(files), size / state["w"].nbytes, file=counts)
    os.kill(os.getpid(), signal.SIGKILL)


state = {"w": np.arange(3 << 20, dtype=float)}
data = samestep.Manifest.from_counts([10**8])
with samestep.join(data, seed=1, global_batch=16, state=state) as job:
    for _, total in job.map_reduce(lambda part: {"g": 1.0}):
        state["w"][:: 1 << 18] += total["g"]  # No two checkpoints share a block of it.
        time.sleep(0.04)
        # A variable would not do, since a restore brings it back.
        is_watching = any(each.name == "watcher" for each in threading.enumerate())
        if job.rank == 1 and not is_watching and COUNTS.read_text().count("\n") < 9:
            threading.Thread(target=die_during_a_save, name="watcher", daemon=True).start()

"""The program for `losses.py`. Its slots sleep, and it checks that each sum has each slot once."""

import argparse
import os
import time
from pathlib import Path

import numpy as np

import samestep

parser = argparse.ArgumentParser()
parser.add_argument("folder", type=Path)
for option in "slots", "slot_s", "kib", "start_s":
    parser.add_argument(option, type=float)
given = parser.parse_args()
slots, length = int(given.slots), int(given.kib * 256)
machine, slowness = os.environ["MACHINE"], float(os.environ["SLOWNESS"])
state = {"weights": np.zeros(256)}


def note(name: str, *words: object) -> None:
    with open(given.folder / name, "a") as file:
        file.write(" ".join(map(str, words)) + "\n")


def leaf(step: int, slot: int) -> int:
    return 1 + (step + 31 * slot) % 1009  # Any sum of these is exact.


def body(step: samestep.Step) -> np.ndarray:
    for part in step.parts:
        time.sleep(given.slot_s * slowness)
        part.contribute("grad", np.full(length, leaf(step.number, part.slot), np.float32))
        note("slots", machine, step.number, part.slot)
    return step.result("grad")


time.sleep(given.start_s * (given.folder / "steps").exists())
data = samestep.Manifest.from_counts([1 << 31])
options = {"seed": 1, "global_batch": slots, "slots": slots, "balance": True}
with samestep.join(data, state=state, **options) as job:
    for step, total in job.steps(body):
        is_right = (total == sum(leaf(step.number, slot) for slot in range(slots))).all()
        state["weights"] += total[:256]
        note("steps", step.number, time.time(), int(is_right))

"""The program of the whole-epoch check: it marks every id that it is given in a shared map.

Marking is idempotent and takes a byte an id, so neither a retry nor a race can spoil it.
"""

import argparse
import os
import time
import uuid
from pathlib import Path

import numpy as np
import xxhash

import samestep

SEEN = Path("/dev/shm/seen")
SLOTS = 8
PART = np.dtype(
    [("step", "i8"), ("slot", "i8"), ("count", "i8"), ("digest", "u8"), ("time", "f8")],
)


def file_counts(ids, files):
    """Sizes from a few records to over a hundred times the mean."""
    weights = np.random.default_rng(0).lognormal(sigma=1.5, size=files)
    counts = (weights / weights.sum() * (ids - files)).astype(np.int64) + 1
    counts[0] += ids - counts.sum()
    return counts.tolist()


def summary(ids):
    """A small vector that depends on every id and on their order."""
    return np.array([len(ids), ids.sum(), xxhash.xxh3_64_intdigest(ids) >> 24])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=Path, required=True)
    for name in ("--ids", "--files", "--batch", "--steps"):
        parser.add_argument(name, type=int, required=True)
    args = parser.parse_args()
    name = uuid.uuid4().hex
    log = os.open(args.records / f"{name}.parts", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    seen = np.memmap(SEEN, np.uint8, "r+").view(np.ndarray)
    state = {"totals": np.zeros(3, np.int64), "weights": np.zeros(1024, np.float32)}

    def body(step):
        for part in step.parts:
            ids = np.ascontiguousarray(part.ids)
            totals = summary(ids)
            row = np.array((step.number, part.slot, len(ids), totals[2], time.time()), PART)
            os.write(log, row.tobytes())
            seen[ids] = 1
            part.contribute("totals", totals)
            part.contribute("grad", gradient(state["weights"], totals[2]))
        return step.result("totals"), step.result("grad")

    manifest = samestep.Manifest.from_counts(file_counts(args.ids, args.files))
    with samestep.join(manifest, seed=7, global_batch=args.batch, state=state, slots=SLOTS) as job:
        for _, (totals, grad) in job.steps(body):
            state["totals"] += totals
            state["weights"] -= np.float32(0.01) * grad
        np.savez(args.records / f"{name}.npz", **state)


_RAMP = np.linspace(-1, 1, 1024, dtype=np.float32)


def gradient(weights, digest):
    return weights * np.float32(0.1) + _RAMP * np.float32(int(digest) % 2001 / 1000 - 1)


if __name__ == "__main__":
    main()

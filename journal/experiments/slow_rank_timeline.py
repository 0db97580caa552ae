"""Where a step of `benchmarks/stragglers.py` goes, for the rank that ends last.

python journal/experiments/slow_rank_timeline.py
"""

import os
import pickle
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

import samestep

STEPS, SLOTS, WORKERS = 80, 32, 8


def work(folder):
    rank, times = int(os.environ["RANK"]), defaultdict(list)
    state = {"step": 0, "weights": np.zeros(1 << 18, np.float32)}

    def gradient(part):
        times["began", state["step"]].append(time.time())
        time.sleep(0.08 if rank == 3 else 0.02)
        times["ended", state["step"]].append(time.time())
        return {"grad": state["weights"] + np.float32(part.ids.sum() % 7)}

    data, options = samestep.Manifest.from_counts([STEPS * SLOTS]), {"balance": True, "seed": 1}
    with samestep.join(data, state=state, global_batch=SLOTS, slots=SLOTS, **options) as job:
        for _, total in job.map_reduce(gradient):
            times["committed", state["step"]].append(time.time())
            state["weights"] += total["grad"] / 1e4
            state["step"] += 1
    (folder / str(rank)).write_bytes(pickle.dumps(times))


def parts(ranks, step):
    start, end = (min(each["committed", at][0] for each in ranks) for at in (step - 1, step))
    last = max(ranks, key=lambda each: max(each["ended", step], default=0))
    began, ended = np.array(last["began", step]), np.array(last["ended", step])
    between = sum(began[1:] - ended[:-1])
    return began[0] - start, sum(ended - began), between, end - ended[-1], end - start


def main():
    print("Machines; ms until its first slot, in its slots, between them, after the last, in all")
    for machines in 1, 2, 8:
        with tempfile.TemporaryDirectory() as folder:
            layout = f"--machines={machines}", f"--workers={WORKERS // machines}"
            run = sys.executable, "-m", "samestep", "run", *layout, f"--dir={folder}/run"
            subprocess.run([*run, __file__, folder], check=True, capture_output=True)
            ranks = [pickle.loads(Path(folder, str(x)).read_bytes()) for x in range(WORKERS)]
        rows = 1000 * np.array([parts(ranks, step) for step in range(25, STEPS)])
        print(machines, np.median(rows, axis=0).round(1), "mean", rows[:, -1].mean().round(1))


if __name__ == "__main__":
    work(Path(sys.argv[1])) if sys.argv[1:] else main()

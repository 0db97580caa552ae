"""What a save and a donation cost a sharded worker that has 512 MiB of weights.

    python lent_weights.py SAMESTEP [OPTIONS OF `run`]

Three machines train one tensor, and a step sleeps. Rank 2 is killed after step 5. For each step
this prints the longest wait of rank 0 or 1 between its pass and its step function, and how far the
peak of its worker and of its agent rose. A snapshot's pages show in both, though they exist once.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import samestep


def mark(event, step, rank):
    pids = os.getpid(), os.getppid()
    for pid in pids if event == "passed" else ():
        Path(f"/proc/{pid}/clear_refs").write_text("5")
    texts = (Path(f"/proc/{pid}/status").read_text() for pid in pids)
    peaks = (int(re.search(r"VmHWM:\s*(\d+)", text)[1]) >> 10 for text in texts)
    print(event, step, rank, time.monotonic(), *peaks, os.getpid(), flush=True)


def train():
    def update(piece):
        piece.weights += 1

    def body(step):
        mark("began", step.number, step.rank)
        time.sleep(1)
        for part in step.parts:
            sharded.contribute(part, "w63", np.ones(1, "f4"))
        sharded.update(step, update)

    weights = {f"w{n}": np.arange(2 << 20, dtype="f4") + 20 * n for n in range(64)}
    sharded = samestep.Sharded(weights, lambda _: {"count": np.zeros((), "i8")}, copies=2)
    data, state = samestep.Manifest.from_counts([1000]), {"w": weights, "s": sharded}
    with samestep.join(data, seed=5, global_batch=3, state=state, slots=3, steps=7) as job:
        for step, _ in job.steps(body):
            mark("ended", step.number, job.rank)
            for values in weights.values() if step.number == 5 else ():
                values += 1  # Or the new worker would have most blocks already.
            time.sleep(4 * (step.number == 5))  # Until the new view has begun.
            mark("passed", step.number + 1, job.rank)


def watch(command, *options):
    marks = {}
    with tempfile.TemporaryDirectory() as folder:
        own = "run", f"--dir={folder}", "--machines=3", "--no-self-test", *options, __file__
        with subprocess.Popen([command, *own], stdout=subprocess.PIPE, text=True) as job:
            lines = (re.search(r"(began|ended|passed) (\d.*)", line) for line in job.stdout)
            for found in filter(None, lines):
                step, rank, *values, pid = map(float, found[2].split())
                marks[found[1], step, rank] = np.array(values)
                if (found[1], step, rank) == ("ended", 5, 2):
                    os.kill(int(pid), signal.SIGKILL)
    for step in range(1, 7):
        wait_s = max((marks["began", step, x] - marks["passed", step, x])[0] for x in (0, 1))
        risen = np.max([marks["ended", step, x] - marks["passed", step, x] for x in (0, 1)], 0)
        print(f"{step}: {wait_s:.2f} s {risen[1]:.0f}+{risen[2]:.0f} MiB", end=" | ")
    print()


watch(*sys.argv[1:]) if sys.argv[1:] else train()

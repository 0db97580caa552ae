"""Times each command on a job of many steps: python command_times.py FOLDER STEPS

The program's results never change, so a real job's last commit is repeated to make the history.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

import samestep
from samestep.core.entries import chained, encode
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.storage.archive import Archive
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.run_files import RunFiles


def work():
    data, state = samestep.Manifest.from_counts([66_667] * 48_000), {"weights": np.zeros(8)}
    with samestep.join(data, seed=1, global_batch=26_667, steps=10**7, state=state) as job:
        for _ in job.map_reduce(lambda part: {"grad": np.ones(8), "loss": 0.5}):
            pass


def timed(name, *words):
    began = time.monotonic()
    command = [sys.executable, "-m", "samestep", *map(str, words)]
    child = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    _, status, used = os.wait4(child.pid, 0)
    times = f"{time.monotonic() - began:.1f} s, CPU {used.ru_utime + used.ru_stime:.1f}"
    print(f"{name}: {times}, {used.ru_maxrss >> 10} MiB", f"exit {status >> 8}", flush=True)


def lengthen(short, long, steps):
    ledger, files = LedgerReader.read(short), RunFiles(short)
    made, last = list(ledger.before(5)), ledger.commit(4)
    chain = last.chain
    for step in range(5, steps):
        chain = chained(chain, step, last.digest)
        made.append(replace(last, step=step, chain=chain, time=last.time + step))
        if step == steps - 3:
            saved = ledger.history.checkpoints[10]
            state = files.checkpoints().load(10, saved.digest, lambda n: np.empty(n, np.uint8))
            Checkpoints([long]).save(step + 1, state, job=ledger.history.job)
            made.append(replace(saved, step=step + 1))
    Archive(long).create([*map(encode, made), encode(ledger.history.halt)])


def main(folder, steps):
    short, run = folder / "short", folder / "long"
    timed("a short job", "run", "--workers=2", f"--dir={short}", "--until=10", __file__)
    if os.fork() == 0:  # Or its memory would count as that of each command.
        lengthen(short, run, steps)
        os._exit(0)
    os.wait()
    for name, end in ("first resume", steps + 5), ("resume", steps + 10):
        timed(name, "run", "--workers=2", f"--dir={run}", f"--until={end}", __file__)
    for words in (
        ["status"],
        ["metrics"],
        ["steps"],
        ["show", f"--step={steps}"],
        ["show", "--record=12345"],
        ["verify"],
        ["timeline", "-o", folder / "timeline.json"],
        ["replay", f"--step={steps + 7}"],
    ):
        timed(" ".join(map(str, words[:2])), *words, f"--dir={run}")
    timed("fork", "fork", run, f"--at={steps + 10}", f"--dir={folder / 'fork'}")
    timed("diff", "diff", run, folder / "fork")


if __name__ == "__main__":
    work() if "RANK" in os.environ else main(Path(sys.argv[1]), int(sys.argv[2]))

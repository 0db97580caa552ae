"""Lists the GPT's steps around the return of a machine, with `balance` and one slot a worker.

    python journal/experiments/machine_returns.py .venv/bin/samestep

Six machines of 8 workers run on this one, each on four cores of its own. One is killed and started
again, and later one worker is killed. Each figure is a step's time over the usual one's.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MACHINES, WORKERS, CORES, STEPS = 6, 8, 4, 22
BENCHMARKS = Path(__file__).resolve().parents[2] / "benchmarks"
PROGRAM = f"""
import numpy, torch
import argparse, os, sys, time
import gpt_work, samestep, samestep.torch
model, optimizer = gpt_work.model_and_optimizer(argparse.Namespace(tokens=128, adamw="fused"))
state, slots = dict(model=model, optimizer=optimizer), {MACHINES * WORKERS}
with samestep.join(
    gpt_work.MANIFEST, seed=7, global_batch=slots, slots=slots, state=state, balance=True
) as job:
    open(f"pid-{{job.rank}}", "w").write(str(os.getpid()))
    loss = lambda part: model(gpt_work.windows(part.ids, 128))
    for step, _ in samestep.torch.train(job, model, optimizer, loss, clip=1.0):
        if job.rank == 0:
            open("times", "a").write(f"{{time.time()}}\\n")
"""


def main(samestep: str, folder: Path) -> None:
    import numpy as np
    import psutil

    (folder / "train.py").write_text(PROGRAM)
    (folder / "times").touch()
    variables = os.environ | {"SAMESTEP_SECRET": "0123456789abcdef" * 4, "PYTHONPATH": BENCHMARKS}
    address, cores = f"127.0.0.1:{20000 + os.getpid() % 9000}", sorted(os.sched_getaffinity(0))

    def start(role: str, own: list[int], *options: str) -> psutil.Popen:
        line = ["taskset", "-c", ",".join(map(str, own)), samestep, role]
        line += [f"--coordinators={address}", *options]
        return psutil.Popen(line, cwd=folder, env=variables, stderr=subprocess.DEVNULL)

    def agent(number: int) -> psutil.Popen:
        sizes = f"--machines={MACHINES}", f"--workers={WORKERS}", "--checkpoint-every=3600"
        own = cores[number * CORES :][:CORES]
        return start("agent", own, f"--dir=agent-{number}", *sizes, "train.py")

    def kill(process: psutil.Popen) -> None:
        for each in (process, *process.children(recursive=True)):
            if each.is_running():
                each.kill()
        process.wait()

    def next_steps(count: int) -> np.ndarray:
        first = len((folder / "times").read_text().split())
        while len(times := (folder / "times").read_text().split()) < first + count:
            time.sleep(0.1)
        return np.diff(np.array(times[max(first - 1, 0) :], float))

    started = [start("coordinator", cores[-4:], f"--listen={address}", "--dir=ledger")]
    started += map(agent, range(MACHINES))
    try:
        next_steps(8)
        usual_s = np.median(next_steps(8))
        kill(started.pop())
        started.append(agent(MACHINES - 1))
        machine = next_steps(STEPS) / usual_s
        psutil.Process(int((folder / f"pid-{WORKERS}").read_text())).kill()
        worker = next_steps(STEPS * 2 // 3) / usual_s
    finally:
        for process in started:
            kill(process)
    print(f"A usual step takes {usual_s:.2f} s")
    for name, gaps in ("machine", machine), ("worker", worker):
        print(name, *(f"{gap:.1f}" for gap in gaps), f"| lost {(gaps - 1).sum():.1f}")


with tempfile.TemporaryDirectory() as scratch:
    main(os.path.abspath(sys.argv[1]), Path(scratch))

"""Logs from `job.on_metrics`. Its arguments are statements to run at named points."""

import argparse
import json
import os
import random
import signal
import time
from pathlib import Path

import numpy as np

import samestep

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=20)
parser.add_argument("--balance", action="store_true")
for point in "--start", "--loop", "--callback":
    parser.add_argument(point, default="")
args = parser.parse_args()
state = {"w": np.zeros(2)}


def once(name):
    try:
        Path(name).touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def die_once(name="died"):
    if once(name):
        os.kill(os.getpid(), signal.SIGKILL)


def wait_for(name):
    while not Path(name).exists():
        time.sleep(0.01)


def gradient(part):
    return {"g": np.random.rand(2), "ids": part.ids.sum()}


def log(step, metrics):
    exec(args.callback, globals() | {"n": step})
    random.random(), np.random.rand()
    with Path("log").open("a") as file:
        file.write(json.dumps([step, metrics, os.getpid(), job.rank, job.id]) + "\n")


exec(args.start)
data = samestep.Manifest.from_counts([6 * args.steps])
with samestep.join(data, seed=1, global_batch=6, slots=6, state=state, balance=args.balance) as job:
    if os.environ.get("NO_CALLBACK") not in ("all", str(job.rank)):
        job.on_metrics(log)
    for step, total in job.map_reduce(gradient):
        state["w"] += total["g"] + random.random()
        step.metrics |= {"n": step.number, f"rank {job.rank}": 1}
        exec(args.loop, globals() | {"n": step.number})
        if str(step.number) == os.environ.get("BREAK"):
            break
    print("DRAWS", random.random(), np.random.rand(), state["w"])

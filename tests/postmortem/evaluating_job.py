"""Trains, and evaluates after every third step and at the end. Files tell a test what happened."""

import argparse
import json
import os
import random
import signal
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

import samestep

parser = argparse.ArgumentParser()
parser.add_argument("--log", type=Path)
parser.add_argument("--callers", choices=["all", "odd", "none"], default="all")
parser.add_argument("--fault", choices=["die", "freeze", "hold"])
parser.add_argument("--fault-at", default="2")
parser.add_argument("--mistake")
parser.add_argument("--unnamed", action="store_true")
parser.add_argument("--part-s", type=float, default=0.002)
parser.add_argument("--step-s", type=float, default=0.0)
args = parser.parse_args()
args.log.mkdir(exist_ok=True)

state = {"weights": np.ones(4, np.float32)}
held_out = samestep.Manifest.from_counts([100, 0, 3])


def note(name, value):
    with (args.log / name).open("a") as file:
        file.write(json.dumps(value) + "\n")


def strike():
    with suppress(FileExistsError):
        (args.log / "struck").touch(exist_ok=False)
        if args.fault != "hold":
            os.kill(os.getpid(), signal.SIGKILL if args.fault == "die" else signal.SIGSTOP)
        while not (args.log / "go").exists():
            time.sleep(0.01)


def evaluate(when):
    def measure(part):
        if args.fault and when == args.fault_at and part.slot == 9:
            strike()
        time.sleep(args.part_s)
        # A function that named its rank would share no part with the others.
        note("parts", [when, os.getpid(), part.records.tolist()])
        noise = np.random.rand() + random.random()
        loss = np.float32(np.sin(part.ids * state["weights"][0]).sum() * 10 ** (4 * noise))
        if args.mistake == "state":
            state["weights"] += 1
        wrong = {
            "shape": np.zeros(len(part.ids)),
            "size": np.zeros(1 << 20, np.uint8),
        }
        extra = wrong.get(args.mistake, np.full(2, 0.1, np.float16))
        return {"loss": loss, "ids": part.ids.sum(), "count": len(part.ids), "extra": extra}

    if args.callers == "all" or (args.callers == "odd" and job.rank % 2):
        total = job.evaluate(held_out, measure, batch=5, name=None if args.unnamed else "held out")
        bits = {key: [str(value.dtype), value.tolist()] for key, value in total.items()}
        note("totals", [when, job.rank, bits])


def gradient(part):
    if args.mistake == "body":
        evaluate("body")
    time.sleep(args.step_s / 4)
    return {"grad": np.cos(part.ids[:, None] * state["weights"]).sum(0).astype(np.float32)}


corpus = samestep.Manifest.from_counts([72])
with samestep.join(corpus, seed=5, global_batch=8, slots=4, state=state) as job:
    for step, total in job.map_reduce(gradient):
        state["weights"] -= 0.01 * total["grad"]
        if step.number % 3 == 2:
            evaluate(str(step.number))
        # A state given away before this line, or a disturbed generator, would change the digest.
        state["weights"] += np.float32(np.random.rand() + random.random())
    evaluate("end")

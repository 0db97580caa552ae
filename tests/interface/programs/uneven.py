"""Sums whose bits depend on their order, from workers of which some are slow."""

import argparse
import os
import time

import numpy as np

import samestep

parser = argparse.ArgumentParser()
parser.add_argument("form", choices=["map_reduce", "rounds", "listed", "unfinished"])
parser.add_argument("--balance", action="store_true")
parser.add_argument("--steps", type=int, default=12)
parser.add_argument("--slow", help="A rank. Its first machine stays slow, and no other is.")
parser.add_argument("--die-at", type=int)
args = parser.parse_args()

slow = False
# This stands for the machine's speed. Through `os.environ`, it would count as a kept rank.
if args.slow == os.environb[b"RANK"].decode():
    with open(f"slow-agents-{args.balance}", "a+") as agents:
        print(os.getppid(), file=agents, flush=True)
        agents.seek(0)
        slow = int(agents.readline()) == os.getppid()
state = {"weights": np.ones(600_000, np.float32), "step": 0}
ramp = np.linspace(0.1, 3, 600_000, dtype=np.float32)
odd = samestep.Group("odd", range(1, 24, 2))


def gradient(part):
    time.sleep(0.04 if slow else 0.004)
    print("computed", state["step"], part.slot)
    if (state["step"], part.slot) == (args.die_at, 5) and not os.path.exists("died"):
        open("died", "w").close()
        os.kill(os.getpid(), 9)
    scale = np.float32(part.ids.sum() + np.random.random())
    return {"grad": ramp * scale * state["weights"], "count": len(part.ids)}


def body(step):
    for part in list(step.parts) if args.form == "listed" else step.parts:
        values = gradient(part)
        part.contribute("grad", values["grad"])
        part.gather("counts", values["count"])
        if part.slot in odd:
            part.contribute("top", values["grad"][:3], op="max", group=odd)
        if args.form == "unfinished":
            break
    counts = step.result("counts")
    for part in step.parts:
        top = step.result("top", group=odd).sum() if part.slot in odd else np.float32(0)
        part.contribute("count", counts[part.slot] + top / 7)
    return {"grad": step.result("grad"), "count": step.result("count")}


data = samestep.Manifest.from_counts([250])  # An epoch's last step leaves slots empty.
with samestep.join(
    data, seed=3, global_batch=48, slots=24, steps=args.steps, state=state, balance=args.balance
) as job:
    for _, total in job.map_reduce(gradient) if args.form == "map_reduce" else job.steps(body):
        state["weights"] -= total["grad"] / np.float32(1e5 * total["count"])
        state["step"] += 1

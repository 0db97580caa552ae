"""A short program of a chosen kind, which strikes its own job at the points that a plan names.

Its arguments are the plan's file and the folder for its marks. Each strike happens once.
"""

import hashlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import samestep

plan, marks = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2])
kind, turn = plan["kind"], plan["turn"]  # The turn is the step at which the kind shows itself.
state = {"weights": np.ones(16), "step": 0, "ballast": np.ones(plan["ballast"], np.float32)}

# What the kinds with hidden state keep outside `state`.
generator, residuals, momentum, rate, gathered = np.random.default_rng(0), {}, 0, 0.1, 0


def first_time(name):
    try:
        (marks / name).touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def strike(point, step):
    for number, each in enumerate(plan["strikes"]):
        everyone = each["victim"] == "every worker"
        if (each["point"], each["step"]) != (point, step):
            continue
        if not (everyone or job.rank == each["rank"]):
            continue
        if not first_time(f"struck-{number}-{job.rank}"):
            continue
        match each["victim"]:
            case "worker" | "every worker":
                os.kill(os.getpid(), signal.SIGKILL)
            case "stall":
                time.sleep(each["seconds"])
            case "pause":  # The agent, and this worker too.
                pids = f"{os.getppid()} {os.getpid()}"
                script = f"kill -STOP {pids}; sleep {each['seconds']}; kill -CONT {pids}"
                subprocess.run(["sh", "-c", script])
            case "exception":
                raise RuntimeError("an error that does not come again")
            case "agent":
                os.kill(os.getppid(), signal.SIGKILL)
            case "leader":
                command = [sys.executable, "-m", "samestep", "status", "--json", "--dir", "run"]
                status = json.loads(subprocess.run(command, capture_output=True).stdout)
                for pid in [c["pid"] for c in status["coordinators"] if c["leader"]]:
                    os.kill(pid, signal.SIGKILL)
            case "everything":
                os.kill(int(os.environ["RUN_PID"]), signal.SIGKILL)
            case "stop":
                os.kill(int(os.environ["RUN_PID"]), signal.SIGTERM)


def gradient(part):
    strike("function", state["step"])
    time.sleep(plan.get("slot seconds", 0))
    grad = np.sin(state["weights"] * part.ids.sum() + np.arange(16))
    draws = {
        "generator": True,
        "late generator": state["step"] >= turn,
        "occasional generator": state["step"] % 5 == turn % 5,
        "one slot's generator": part.slot == 0,
    }
    if draws.get(kind):
        grad += generator.normal(size=16)
    if kind == "residuals":
        grad += residuals.get(part.slot, 0)
        residuals[part.slot] = grad - grad.round(1)
    return {"grad": grad}


def update(grad):
    global momentum, rate, gathered
    if kind == "momentum":
        grad = momentum = 0.9 * momentum + grad
    if kind == "lowered rate" and state["step"] == turn:
        rate /= 2
    if kind == "accumulation":
        gathered = gathered + grad
        grad, gathered = (gathered, 0) if state["step"] % 4 == 3 else (0, gathered)
    state["weights"] -= rate * grad
    state["step"] += 1


def is_time_to_break(step):
    if kind == "break on an evaluation" and step.number % 2 == turn % 2 and not step._replayed:
        held_out = samestep.Manifest.from_counts([9])
        sums = job.evaluate(held_out, lambda part: {"x": state["step"] - 1}, batch=3, name="x")
        return sums["x"] == 3 * turn
    return step.number == turn and (
        kind in ("break", "exit 0") or (kind == "guarded break" and not step._replayed)
    )


def mark_model():
    (marks / f"ended-{hashlib.sha256(state['weights']).hexdigest()}").touch()


data = samestep.Manifest.from_counts([211])
settings = {"steps": plan["steps"], "balance": plan.get("balance", False)}
if not first_time(f"started-{int(os.environb[b'RANK'])}"):
    time.sleep(plan.get("restart seconds", 0))
with samestep.join(data, seed=1, global_batch=8, slots=4, state=state, **settings) as job:
    for step, total in job.map_reduce(gradient):
        strike("before the update", step.number)
        if kind == "break before the update" and step.number == turn:
            strike("at the break", step.number)
            break
        update(total["grad"])
        step.metrics["steps"] = state["step"]
        if step.number == turn:
            if kind == "drift" and job.rank == plan["odd rank"]:
                state["ballast"][-7] += 1
            if kind == "nan":
                state["weights"][3] = np.nan
            if kind == "exit" and not step._replayed:
                sys.exit("the loss diverged")
            if kind == "lonely break" and job.rank == plan["odd rank"]:
                break
        if step.number in plan["named"] and not step._replayed:
            job.checkpoint("best")
        strike("after the update", step.number)
        if not step._replayed:
            (marks / f"passed-{step.number}-{job.rank}").touch()
        if is_time_to_break(step):
            strike("at the break", step.number)
            if kind == "exit 0":
                mark_model()
                sys.exit(0)
            break
    strike("after the loop", None)
    if kind == "second loop":
        for _, total in job.map_reduce(gradient):
            update(total["grad"])
    mark_model()

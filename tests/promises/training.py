"""Jobs of `samestep.torch.train` under faults at random times, each compared with its twin.

The twin has one worker, no fault and no self-test, and makes the update itself under `backward`.
Every pass of every worker must see the twin's loss, weights and evaluation, and the job must end as
it does. Half of the jobs run on the stand-in for a device, and their twins on the host.
"""

import argparse
import collections
import contextlib
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import torch

import samestep

from . import kept
from .cluster import Broken, send
from .observer import SAMESTEP
from .short_jobs import expect

PATIENCE_S = 120
OPTIMIZERS = [
    ("AdamW", {"fused": True}),
    ("SGD", {"momentum": 0.9, "nesterov": True, "weight_decay": 0.01}),
    ("Adam", {"amsgrad": True, "foreach": True}),
    ("AdamW", {}),
    ("RMSprop", {"centered": True, "momentum": 0.5, "eps": 1e-3}),
    ("Adagrad", {"lr_decay": 0.01}),
    ("RAdam", {}),
    ("Adamax", {"foreach": True}),
    ("Adadelta", {}),
    ("Rprop", {"step_sizes": (1e-6, 0.02)}),
    ("NAdam", {}),  # This one is not shared.
]
HABITS = [
    *("clamps", "shrinks the table", "swaps on one rank", "assigns data"),
    *("thaws", "forgets moments", "reloads"),
]
SHAPES = [(1, 2), (1, 3), (1, 4), (2, 2), (2, 2), (2, 3), (3, 1), (3, 2)]  # Machines and workers.
FAULTS = [
    *["kill a worker"] * 4,
    *("kill a machine's workers", "kill an agent", "kill the run", "stop"),
    *("pause a worker", "pause a worker", "pause an agent", "pause a machine"),
]


def draw(seed, steps):
    rng = random.Random(seed)
    optimizer, settings = OPTIMIZERS[seed % len(OPTIMIZERS)]
    return {
        "seed": seed,
        "steps": steps,
        "optimizer": optimizer,
        "settings": settings,
        "dtype": rng.choice(["float32", "float32", "float32", "bfloat16", "float64"]),
        "clip": rng.choice([None, 0.5, 0.5, 100.0]),
        "habits": [habit for habit in HABITS if rng.random() < 0.35],
        "checkpoint every": rng.choice([0.2, 1, 300]),
        # Each fault comes soon after the first pass of its step. Every job is stopped twice, so
        # that it goes on under `backward` and then under `train` again.
        "faults": sorted(
            [(rng.randrange(steps - 10), rng.choice(FAULTS)) for _ in range(steps // 10)]
            + [(steps // 2, "change loops"), (steps // 2 + 8, "change loops")]
        ),
        "balance": seed % 3 != 0,
        "prepare": seed % 2 == 1,
        "device": seed % 4 >= 2,
        "spares": seed % 5 % 2,
        "resizes": [rng.randrange(steps - 10) for _ in range(steps // 40)],
    }


class Job:
    worker = Path(__file__).with_name("training_worker.py")

    def __init__(self, folder, plan):
        self.folder, self.plan, self.process = folder, plan, None
        (folder / "marks").mkdir(parents=True)
        (folder / "plan.json").write_text(json.dumps(plan))

    def start(self, loop, machines, workers, *options):
        command = [
            *(*SAMESTEP, "run", "--dir", "run", "--machines", machines, "--workers", workers),
            *("--checkpoint-every", self.plan["checkpoint every"], "--verbose", *options),
            *(self.worker, "plan.json", "marks", loop),
        ]
        self.note(f"{loop} on {machines} machines of {workers}")
        with (self.folder / "log").open("a") as log:
            self.process = subprocess.Popen(
                list(map(str, command)), cwd=self.folder, stdout=log, stderr=log
            )

    def note(self, text):
        with (self.folder / "log").open("a") as log:
            print(f"--- {text}", file=log)

    def passes(self):
        """Each pass so far, as its worker's pid, its step and the checksums of what it saw."""
        for file in (self.folder / "marks").iterdir():
            for line in file.read_text().split("\n")[:-1]:
                yield int(file.stem), *json.loads(line)

    def machines(self):
        """Each agent that has workers in the loop, with those workers."""
        pids, found = {int(file.stem) for file in (self.folder / "marks").iterdir()}, {}
        for agent in psutil.Process(self.process.pid).children():
            with contextlib.suppress(psutil.NoSuchProcess):
                if workers := [child for child in agent.children() if child.pid in pids]:
                    found[agent] = workers
        return found

    def reaches(self, step):
        """Waits for a live worker's pass of this step or a later one. False if the job ends."""
        deadline = time.monotonic() + PATIENCE_S
        while self.process.poll() is None:
            expect(time.monotonic() < deadline, f"it hung before step {step}")
            live = {worker.pid for workers in self.machines().values() for worker in workers}
            if any(pid in live and number >= step for pid, number, _ in self.passes()):
                return True
            time.sleep(0.02)
        return False

    def exit_code(self):
        try:
            return self.process.wait(PATIENCE_S)
        except subprocess.TimeoutExpired:
            raise Broken("it hung") from None

    def status(self):
        command = [*SAMESTEP, "status", "--json", "--dir", self.folder / "run"]
        return json.loads(subprocess.check_output(command))

    def resize(self, machines):
        """False if no leader took the request, as at the job's end."""
        command = [*SAMESTEP, "resize", "--dir", self.folder / "run", "--machines", str(machines)]
        return not subprocess.run(command, capture_output=True, timeout=PATIENCE_S).returncode

    def outcome(self):
        expect(self.exit_code() == 0, f"{self.folder.name} exited {self.process.returncode}")
        status, state = self.status(), samestep.load_state(self.folder / "run")
        expect(not status["suspects"], f"it blamed {status['suspects']}")
        metrics = {
            f"step {step}'s {name}": row.get(name)
            for step, row in kept.table(self.folder / "run").items()
            for name in ("loss", "lr", "ids/0", "ids/1", "ids/2")
        }
        outcome = {"steps": status["committed_steps"], "digest": status["digest"]}
        return outcome | metrics | dict(bits(state))

    def close(self):
        if self.process:
            self.process.kill()
            self.process.wait()


def bits(value, name="state"):
    """Each leaf of a saved state, by name, in a form that compares bit for bit."""
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from bits(item, f"{name}.{key}")
    elif isinstance(value, torch.Tensor):
        flat = value.contiguous().view(-1).view(torch.uint8)
        yield name, (value.dtype, value.shape, flat.numpy().tobytes())
    elif isinstance(value, np.ndarray):
        yield name, (value.dtype, value.shape, value.tobytes())
    else:
        yield name, repr(value)


def strike(job, fault, rng):
    """Kills or pauses processes of a running job. False if it has no worker just now."""
    machines = job.machines()
    if not machines:
        return False
    agent, workers = rng.choice(list(machines.items()))
    action, _, whom = fault.partition(" ")
    victims = {
        "a worker": [rng.choice(workers)],
        "a machine's workers": workers,
        "an agent": [agent],
        "a machine": [agent, *workers],
    }[whom]
    if action == "kill":
        send(victims, signal.SIGKILL)
    else:
        send(victims, signal.SIGSTOP)
        time.sleep(rng.choice([0.2, 2.5, 7]))  # The longer ones pass the job's time-outs.
        send(victims, signal.SIGCONT)
    return True


def run_with_faults(job, rng):
    """Returns how often each fault struck."""
    loop, struck = "train", collections.Counter()

    def start():
        timeouts = "--deadline", 2, "--machine-timeout", 3
        audit = ["--audit", job.plan["audit"]] if job.plan.get("audit") else []
        job.start(loop, *rng.choice(SHAPES), *timeouts, *audit, "--spares", job.plan["spares"])

    start()
    for step, fault in sorted(job.plan["faults"] + [(n, "resize") for n in job.plan["resizes"]]):
        if not job.reaches(step):
            break
        job.note(f"{fault} after step {step}")
        if fault == "resize":  # The faults that follow meet the newcomer and its donor.
            struck[fault] += job.resize(1 + step % 4)
            continue
        time.sleep(rng.uniform(0, 0.05))
        if fault in ("kill the run", "stop", "change loops"):
            job.process.send_signal(signal.SIGKILL if fault == "kill the run" else signal.SIGTERM)
            code = job.exit_code()
            expect(code in (0, 75, -signal.SIGKILL), f"it exited {code} after step {step}")
            if fault == "change loops":
                loop = "backward" if loop == "train" else "train"
            start()
            struck[fault] += code != 0
        else:
            struck[fault] += strike(job, fault, rng)
    return struck


def judge(folder, plan):
    """Raises Broken, or returns how often each fault struck."""
    with (
        contextlib.closing(Job(folder / "twin", plan | {"device": False})) as twin,
        contextlib.closing(Job(folder / "struck", plan)) as job,
    ):
        twin.start("backward", 1, 1, "--no-self-test")
        struck = run_with_faults(job, random.Random(plan["seed"]))
        compare(job, twin)
    return struck


def compare(job, twin):
    wanted, outcome = twin.outcome(), job.outcome()
    expect(outcome["steps"] == job.plan["steps"], f"it ended after {outcome['steps']} steps")
    differing = [key for key in wanted | outcome if wanted.get(key) != outcome.get(key)]
    expect(not differing, f"it differs in {differing}")
    right = {step: seen for _, step, seen in twin.passes()}
    wrong = sorted((step, pid) for pid, step, seen in job.passes() if seen != right[step])
    expect(not wrong, f"these steps and workers saw another loss or model: {wrong}")
    by_worker = collections.defaultdict(list)
    for pid, step, _ in job.passes():
        by_worker[pid].append(step)
    for pid, steps in by_worker.items():
        expect(steps == list(range(steps[0], steps[-1] + 1)), f"{pid} ran the passes {steps}")


def attempt(folder, seed, steps, audit):
    plan = draw(seed, steps) | {"audit": audit}
    try:
        struck = judge(folder / str(seed), plan)
    except Broken as error:
        print(f"BROKEN: seed {seed}: {error}\n  {json.dumps(plan)}", flush=True)
        return collections.Counter(["BROKEN"])
    shutil.copy(folder / str(seed) / "struck" / "log", folder / f"{seed}.log")
    shutil.rmtree(folder / str(seed))
    print(f"seed {seed} held through {struck.total()} faults", flush=True)
    return struck


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.training", description=__doc__)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=len(OPTIMIZERS))
    parser.add_argument("--steps", type=int, default=100, help="with a fault for every ten")
    parser.add_argument("--jobs", type=int, default=2, help="how many run at once")
    parser.add_argument("--audit", help="the jobs' own option")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="training-"))
    print(f"logs are in {folder}", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        seeds = range(args.first, args.first + args.seeds)
        counts = sum(
            pool.map(lambda s: attempt(folder, s, args.steps, args.audit), seeds),
            collections.Counter(),
        )
    for what, count in sorted(counts.items()):
        print(f"{count:4} {what}")
    sys.exit(bool(counts["BROKEN"]))


if __name__ == "__main__":
    main()

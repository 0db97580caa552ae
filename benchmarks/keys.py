"""Times steps of very many keys, or of very many slots, beside the plain packed step.

Each case is a job of its own, whose program is this file. Every rank checks its results. A time is
the median step, and a growth is what a process gained for each step of the job's last third.
"""

import argparse
import json
import random
import statistics
import subprocess
import sys
import time
from itertools import pairwise
from pathlib import Path
from typing import Any

import launch
import numpy as np
import psutil

import samestep

CASES = {
    "packed": "every slot calls in one order",
    "group": "the keys belong to a group of all slots",
    "reversed": "odd slots call in reverse",
    "shuffled": "each slot calls in a new order at each step",
    "idle": "the job has one more worker on each machine, and no more slots",
    "renamed": "the keys have new names at each step",
    "gather": "one key, gathered from --slots slots",
}
WARM_UP = 4
ROLES = "coordinator", "agent", "worker"


class Program:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.case = options, options.program
        self.group = samestep.Group("all", range(options.slots)) if self.case == "group" else None
        self.names = [f"layer{key}" for key in range(options.keys)]
        self.value = np.empty(options.bytes // 4, np.float32)
        self.orders = [random.Random(n).sample(self.names, options.keys) for n in range(31)]

    def gather(self, step: samestep.Step) -> bool:
        for part in step.parts:
            self.value[0] = part.slot + step.number
            part.gather("rows", self.value)
        return bool((step.result("rows")[:, 0] == np.arange(step.slots) + step.number).all())

    def add(self, step: samestep.Step) -> bool:
        if self.case == "renamed":
            self.names = [f"step{step.number}/layer{key}" for key in range(len(self.names))]
        for part in step.parts:
            self.value[:] = part.slot + step.number
            for name in self.order(step.number, part.slot):
                part.contribute(name, self.value, group=self.group)
        total = sum(range(step.number, step.number + step.slots))
        return all(step.result(name, group=self.group)[-1] == total for name in self.names)

    def order(self, step: int, slot: int) -> list[str]:
        if self.case == "shuffled":
            return self.orders[(step * (slot + 1) + slot) % len(self.orders)]
        return self.names[::-1] if self.case == "reversed" and slot % 2 else self.names


def resident_bytes() -> dict[str, int]:
    """Of this worker, of its agent, and of the largest coordinator."""
    parents = psutil.Process().parents()
    agent = next(each for each in parents if "agent" in each.cmdline())
    coordinators = [each for each in agent.parent().children() if "coordinator" in each.cmdline()]
    groups = zip(ROLES, (coordinators, [agent], [psutil.Process()]), strict=True)
    return {role: max(each.memory_info().rss for each in found) for role, found in groups}


def work(options: argparse.Namespace) -> None:
    program, slots, steps = Program(options), options.slots, WARM_UP + options.steps
    data, times, before = samestep.Manifest.from_counts([slots * steps]), [], {}
    with samestep.join(data, seed=1, global_batch=slots, slots=slots, state=None) as job:
        for step, right in job.steps(program.gather if program.case == "gather" else program.add):
            if not right:
                sys.exit(f"wrong results at step {step.number}")
            times.append(time.perf_counter())
            if step.rank == 0 and step.number == steps - 1 - options.steps // 3:
                before = resident_bytes()
            if step.rank == 0 and step.number == steps - 1:
                gained = {role: size - before[role] for role, size in resident_bytes().items()}
                step_s = statistics.median(b - a for a, b in pairwise(times[WARM_UP - 1 :]))
                growth = {role: size // (options.steps // 3) for role, size in gained.items()}
                options.json.write_text(json.dumps({"ms": step_s * 1000, **growth}))


def measure(case: str, options: argparse.Namespace) -> dict[str, Any]:
    slots = options.slots if case == "gather" else options.workers * options.machines
    with launch.scratch() as folder:
        report = folder / "report.json"
        layout = f"--workers={options.workers + (case == 'idle')}", f"--machines={options.machines}"
        job = launch.SAMESTEP, "run", *layout, "--no-self-test", f"--dir={folder / 'run'}"
        sizes = (f"--{name}={getattr(options, name)}" for name in ("keys", "bytes", "steps"))
        program = __file__, f"--program={case}", f"--slots={slots}", f"--json={report}", *sizes
        done = subprocess.run(
            [*job, *program], env=launch.environment(), capture_output=True, text=True
        )
        if done.returncode:
            sys.exit(f"{done.stdout}{done.stderr}exit code {done.returncode}")
        found: dict[str, Any] = json.loads(report.read_text())
    return found


def main() -> None:
    cases = "; ".join(f"{name}: {meaning}" for name, meaning in CASES.items())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=cases)
    parser.add_argument("--workers", type=int, default=8, help="on each machine")
    parser.add_argument("--machines", type=int, default=1, help="agents, over loopback")
    parser.add_argument("--keys", type=int, default=3000)
    parser.add_argument("--bytes", type=int, default=4096, help="of each key from each slot")
    parser.add_argument("--slots", type=int, default=12_800, help="for the gather")
    parser.add_argument("--steps", type=int, default=15, help="3 or more; thousands for --growth")
    parser.add_argument("--growth", action="store_true", help="also print the growth of memory")
    parser.add_argument("--program", help=argparse.SUPPRESS)
    parser.add_argument("--json", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.program:
        work(options)
        return
    if unknown := set(options.cases) - CASES.keys():
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    packed_ms = 0.0
    for case in options.cases:
        found = measure(case, options)
        packed_ms = found["ms"] if case == "packed" else packed_ms
        line = f"{case:9}{found['ms']:9.1f} ms"
        if packed_ms and case != "gather":
            line += f"{found['ms'] / packed_ms:7.2f}x"
        if options.growth:
            line += "   bytes a step: " + ", ".join(f"{role} {found[role]}" for role in ROLES)
        print(line, flush=True)


if __name__ == "__main__":
    main()

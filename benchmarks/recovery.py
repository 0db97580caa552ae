"""Measures what a fault costs: the time that rank 0, which is never hit, loses over the next steps.

The `vector` program imports torch, keeps weights of the vector's size, and checks every answer.
The others train a model with AdamW: see `adamw_worker.py` and `llama_worker.py`.
"""

import argparse
import contextlib
import json
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import launch
import numpy as np
import psutil
from options import Options, parse_size, parser, positive
from report import family, read_ticks

SETTLED_STEPS = 6  # A fault slows the three steps after it, and the one that it hits.
PATIENCE_S = 120
TORCHRUN = (
    *(sys.executable, "-m", "torch.distributed.run", "--max-restarts=1000"),
    *("--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"),
)


class Job:
    def __init__(self, command: list[str], folder: Path) -> None:
        self.folder = folder
        with open(folder / "output", "w") as output:
            self.process = psutil.Popen(
                command, env=launch.environment(), stdout=output, stderr=output
            )

    def ticks(self) -> list[float]:
        return [at for _, at in read_ticks(self.folder / "times")]

    def wait_for_steps(self, count: int) -> None:
        goal, deadline = len(self.ticks()) + count, time.monotonic() + PATIENCE_S
        while len(self.ticks()) < goal:
            if self.process.poll() is not None or time.monotonic() > deadline:
                sys.exit(f"{(self.folder / 'output').read_text()}The job ended or hung.")
            time.sleep(0.1)

    def status(self) -> Any:
        command = [launch.SAMESTEP, "status", "--json", f"--dir={self.folder / 'run'}"]
        return json.loads(subprocess.check_output(command))

    def last_worker(self) -> psutil.Process:
        while True:  # Until its next heartbeat, an agent may name none, or one that has ended.
            pid = max(self.status()["workers"], key=lambda worker: worker["rank"])["pid"]
            if pid and psutil.pid_exists(pid):
                return psutil.Process(pid)

    def end(self) -> None:
        if self.process.poll() is None:
            send(family(self.process), signal.SIGKILL)
        self.process.wait()


def send(processes: list[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def a_worker(job: Job) -> list[psutil.Process]:
    return [job.last_worker()]


def a_torchrun_worker(job: Job) -> list[psutil.Process]:
    return [max(job.process.children(), key=lambda child: int(child.environ().get("RANK", -1)))]


def a_machine(job: Job) -> list[psutil.Process]:
    agents = {agent["pid"] for agent in job.status()["agents"]}
    return family(next(parent for parent in job.last_worker().parents() if parent.pid in agents))


def the_leader(job: Job) -> list[psutil.Process]:
    return [psutil.Process(each["pid"]) for each in job.status()["coordinators"] if each["leader"]]


def gaps(
    job: Job, choose: Callable[[Job], list[psutil.Process]], fault: signal.Signals, rest_s: float
) -> Iterator[tuple[float, float]]:
    """For fault after fault: the normal step before it, and the time lost after it."""
    job.wait_for_steps(SETTLED_STEPS)
    while True:
        job.wait_for_steps(SETTLED_STEPS)
        time.sleep(rest_s)
        victims = choose(job)
        if not victims:
            sys.exit("samestep status names no process to hit")
        time.sleep(random.uniform(0.2, 0.4))  # Any point in a step, and after status has exited.
        before = job.ticks()
        send(victims, fault)
        job.wait_for_steps(SETTLED_STEPS)
        normal_s = float(np.median(np.diff(before[-SETTLED_STEPS:])))
        periods_s = np.diff(job.ticks()[len(before) - 1 :])
        last = periods_s.argmax() + SETTLED_STEPS  # Quick steps may pass before the signal lands.
        slowed_s = periods_s[max(last - SETTLED_STEPS - 1, 0) : last]
        yield normal_s, float((slowed_s - normal_s).sum())
        send(victims, signal.SIGCONT)  # A silent machine comes back, as the next spare.


def scripts(given: argparse.Namespace, times: Path) -> tuple[list[str], list[str]]:
    """The script and its arguments, for samestep and for torchrun."""
    if given.program == "vector":
        batch = launch.RECORDS_A_WORKER * given.workers
        options = Options(
            size=given.size, steps=10**6, state=True, torch=True, times=str(times), batch=batch
        )
        names, arguments = ("worker.py", "torchrun_worker.py"), options.arguments()
    else:
        names = (f"{given.program}_worker.py",) * 2
        arguments = [f"--times={times}", *[f"--weights={given.weights}"] * bool(given.weights)]
    ours, theirs = ([str(launch.HERE / name), *arguments] for name in names)
    return ours, theirs


def main() -> None:
    names = ["worker", "torchrun", "machine", "leader"]
    own = parser(__doc__)
    own.add_argument("--faults", nargs="+", choices=names, default=names, help="what to hit")
    own.add_argument("--program", choices=["vector", "adamw", "llama"], default="vector")
    own.add_argument("--weights", help="for `llama`: a hub name or a folder to load them from")
    own.add_argument("--workers", type=positive, default=8, help="in all")
    own.add_argument("--size", type=parse_size, default="64MiB", help="of the vector and the state")
    own.add_argument("--repeats", type=positive, default=5, help="faults of each kind")
    own.add_argument("--rest", type=float, default=6, help="seconds between faults")
    own.add_argument("--machine-timeout", type=float, default=2, help="seconds, for `machine`")
    given = own.parse_args()

    print("| Fault | Normal step, s | Median gap, s | Every gap, s |\n| --- | --- | --- | --- |")
    for name in given.faults:
        with launch.scratch() as folder:
            script, peer_script = scripts(given, folder / "times")
            run = [launch.SAMESTEP, "run", f"--dir={folder / 'run'}", "--checkpoint-every=3600"]
            plain = [*run, f"--workers={given.workers}", *script]
            halves = [f"--workers={max(given.workers // 2, 1)}", "--machines=2", "--spares=1"]
            label, command, choose = {
                "worker": ("A worker is killed", plain, a_worker),
                "torchrun": (
                    "The same under torchrun, loading no checkpoint",
                    [*TORCHRUN, f"--nproc-per-node={given.workers}", *peer_script],
                    a_torchrun_worker,
                ),
                "machine": (
                    f"One of 2 machines is silent, time-out {given.machine_timeout:g} s, one spare",
                    [*run, *halves, f"--machine-timeout={given.machine_timeout}", *script],
                    a_machine,
                ),
                "leader": ("The leader is killed", plain, the_leader),
            }[name]
            job = Job(command, folder)
            try:
                fault = signal.SIGSTOP if name == "machine" else signal.SIGKILL
                measured = gaps(job, choose, fault, given.rest)
                normal_s, gaps_s = np.transpose([next(measured) for _ in range(given.repeats)])
            finally:
                job.end()
        every = ", ".join(f"{gap:.2f}" for gap in gaps_s)
        print(f"| {label} | {np.median(normal_s):.3f} | {np.median(gaps_s):.2f} | {every} |")


if __name__ == "__main__":
    main()

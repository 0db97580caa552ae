"""Measures the longest gap between two steps after each kind of fault, with default time-outs.

    python benchmarks/gaps.py                                # This checkout
    python benchmarks/gaps.py --venv OTHER_CHECKOUT/.venv    # Another release
    python benchmarks/gaps.py --venv .venv-torchft --torchft

Each row is a job of its own, with `balance`: 8 machines of 2 workers and a spare, steps of a third
of a second, and a program that takes 4 s to start. It needs root and `nft`.
"""

import argparse
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import launch
import numpy as np
from gaps_systems import FIRST_GROUP, Samestep, System, Torchft, enter_own_network, send
from options import parser, positive
from report import family, read_ticks

USUAL_STEPS = 20
HICCUPS_FROM = 60  # A fixed step, so that every system meets the same ones.
HANG_S, SILENCE_S = 6.0, 15.0  # The second is longer than the time-out for a machine.
PATIENCE_S = 300


class Job:
    def __init__(self, system: System) -> None:
        self.system, self.folder = system, system.folder
        self.since = 0.0  # Gaps that end after this time count.

    def times(self) -> np.ndarray:
        """When each step was first seen, on any rank."""
        first = dict(reversed(read_ticks(self.folder / "times")))
        return np.array([first[step] for step in sorted(first)])

    def run_for(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.system.restart_dead_machines()
            time.sleep(0.05)

    def run_steps(self, count: int) -> None:
        goal, end = len(self.times()) + count, time.monotonic() + PATIENCE_S
        while len(self.times()) < goal:
            if time.monotonic() > end:
                sys.exit(f"{(self.folder / 'output').read_text()[-5000:]}The job hung.")
            self.run_for(0.2)

    def pause(self, processes: list, seconds: float) -> None:
        self.at_any_point()
        send(processes, signal.SIGSTOP)
        self.run_for(seconds)
        send(processes, signal.SIGCONT)

    def kill(self, processes: list) -> None:
        self.at_any_point()
        send(processes, signal.SIGKILL)

    def at_any_point(self) -> None:
        self.run_for(random.uniform(0.2, 0.6))


def killed_worker(job: Job) -> None:
    job.kill([job.system.worker(job.system.last_member())])


def hung_worker(job: Job) -> None:
    job.pause([job.system.worker(job.system.last_member())], HANG_S)


def killed_machine(job: Job) -> None:
    job.kill(family(job.system.machines[job.system.last_member()]))


def paused_machine(job: Job) -> None:
    job.pause(family(job.system.machines[job.system.last_member()]), SILENCE_S)


def cut_off_machine(job: Job) -> None:
    drop = f"meta skgid {FIRST_GROUP + job.system.last_member()} drop"
    rules = f"table inet cut {{\nchain out {{\ntype filter hook output priority 0\n{drop}\n}}\n}}\n"
    job.at_any_point()
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    job.run_for(SILENCE_S)
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)


def swap(job: Job) -> None:
    """A machine turns slow. The steps that it slows before it gives slots away do not count."""
    slow = job.system.last_member()
    (job.folder / f"slow-{slow}").touch()
    job.run_for(8)
    job.since, end = time.time(), time.monotonic() + 60
    while slow in job.system.members():
        if time.monotonic() > end:
            print("No spare took the slow machine's place.", file=sys.stderr)
            return
        job.run_for(2)


def growth(job: Job) -> None:
    job.system.ask("resize", f"--machines={len(job.system.machines)}")


def fault_a_minute(job: Job) -> None:
    for fault in killed_worker, paused_machine, killed_machine, hung_worker, cut_off_machine:
        began = time.monotonic()
        fault(job)
        job.run_for(began + job.system.given.minute - time.monotonic())


def hiccups(job: Job, chance: float = 0.01) -> None:
    """No fault, but a slot is now and then a little late. Covering that should cost nothing."""
    job.run_steps(HICCUPS_FROM - len(job.times()))
    (job.folder / "hiccups").write_text(str(chance))
    job.since = time.time()
    job.run_steps(round(3 * job.system.given.minute))


ROWS: dict[str, Callable[[Job], None]] = {
    "killed-worker": killed_worker,
    "hung-worker": hung_worker,
    "killed-machine": killed_machine,
    "paused-machine": paused_machine,
    "cut-off-machine": cut_off_machine,
    "swap": swap,
    "growth": growth,
    "fault-a-minute": fault_a_minute,
    "hiccups": hiccups,
    "rare-hiccups": lambda job: hiccups(job, 0.001),
    "killed-worker-135M": killed_worker,  # A Llama that really trains, on 4 workers.
}
NOT_FOR_TORCHFT = "swap", "growth", "killed-worker-135M"


def measure(row: str, given: argparse.Namespace) -> str:
    with launch.scratch() as folder:
        system = (Torchft if given.torchft else Samestep)(given.venv / "bin", given, folder)
        job = Job(system)
        try:
            if row.endswith("135M"):
                llama = [str(launch.HERE / "llama_worker.py"), f"--times={folder / 'times'}"]
                system.begin(1, 4, 0, [*llama, "--slots=4", *["--balance"] * (not given.fixed)])
            else:
                system.begin(given.machines, given.workers, 1, [])
            job.run_steps(USUAL_STEPS // 2)
            job.run_for(given.start)  # torchft begins before all of its replicas have come.
            job.run_steps(USUAL_STEPS)
            usual_s, job.since = np.median(np.diff(job.times()[-USUAL_STEPS:])), time.time()
            ROWS[row](job)
            if row not in ("fault-a-minute", "hiccups", "rare-hiccups"):
                job.run_for(given.start + 8)  # Whoever was lost comes back meanwhile.
                job.run_steps(USUAL_STEPS // 2)
        finally:
            system.end()
        if given.log:
            print((folder / "output").read_text(), file=sys.stderr)
        times = job.times()
    gaps = np.diff(times)[times[1:] > job.since] / usual_s
    p50, p99 = np.percentile(gaps, [50, 99])
    figures = f"{usual_s:.3f}", f"{gaps.max():.1f}", f"{(gaps - 1).sum():.1f}"
    return f"| {row} | {' | '.join(figures)} | {1 / gaps.mean():.1%} | {p99 / p50:.1f} |"


def main() -> None:
    own = parser(__doc__)
    own.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    own.add_argument("--venv", type=Path, default=Path(sys.prefix), help="of the system to measure")
    own.add_argument("--torchft", action="store_true", help="that system is torchft")
    own.add_argument("--torchft-timeout", type=float, default=10, help="seconds")
    own.add_argument("--fixed", action="store_true", help="run samestep without `balance`")
    own.add_argument("--machines", type=positive, default=8)
    own.add_argument("--workers", type=positive, default=2, help="on each machine")
    own.add_argument("--start", type=float, default=4, help="the seconds that the program needs")
    own.add_argument("--minute", type=float, default=60, help="its seconds, for a shorter run")
    own.add_argument("--repeats", type=positive, default=1)
    own.add_argument("--log", action="store_true", help="print each job's output")
    given = own.parse_args()
    enter_own_network()
    print("| Row | Usual step, s | Longest gap, steps | Steps lost | Rate | p99 / p50 |")
    print("| --- | --- | --- | --- | --- | --- |")
    for row in given.rows:
        for _ in range(given.repeats * (not given.torchft or row not in NOT_FOR_TORCHFT)):
            print(measure(row, given), flush=True)


if __name__ == "__main__":
    main()

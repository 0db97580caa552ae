"""Faults on machines of a few cores: each agent and its workers are confined to their own.

For each fault it prints the gap, the steps after it, the median step and each process's CPU.
To time another version, point PYTHONPATH at its source.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("fault", choices=["worker", "machine", "none"])
parser.add_argument("--cores", type=int, default=4)
parser.add_argument("--workers", type=int, default=8)
parser.add_argument("--machines", type=int, default=1)
parser.add_argument("--repeats", type=int, default=2)
parser.add_argument("--rest", type=float, default=5)
parser.add_argument("--checkpoint-every", default="600")
parser.add_argument("--program", default=str(Path(__file__).parents[2] / "benchmarks/worker.py"))
given, more = parser.parse_known_args()
SAMESTEP = [sys.executable, "-m", "samestep"]
CORES = sorted(os.sched_getaffinity(0))
started: list[psutil.Popen] = []


def start(cores, *arguments):
    line = ["taskset", "-c", ",".join(map(str, cores)), *SAMESTEP, *map(str, arguments)]
    started.append(psutil.Popen(line))
    return started[-1]


def family(*roots):
    return [each for root in roots for each in (root, *root.children(recursive=True))]


def send(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def cpu_s(processes):
    return np.array([sum(each.cpu_times()[:2]) if each.is_running() else 0 for each in processes])


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def run(folder):
    def ticks():
        lines = times.read_text().split("\n")[:-1]
        return [float(line.split()[1]) for line in lines]

    def wait_for_steps(count):
        goal, give_up = len(ticks()) + count, time.time() + 30
        while len(ticks()) < goal:
            assert time.time() < give_up, "the job hangs"
            time.sleep(0.02)

    def rest():
        time.sleep(given.rest * 0.6)
        processes, first = family(*agents), len(ticks())
        before = cpu_s(processes)
        time.sleep(given.rest * 0.4)
        used, steps = cpu_s(processes) - before, np.diff(ticks()[first - 1 :])
        each_ms = " ".join(f"{each:.0f}" for each in used / len(steps) * 1000)
        print(f"  step {np.median(steps):.3f} s; ms of CPU, oldest process first: {each_ms}")

    times, addresses = folder / "times", [free_address() for _ in range(3)]
    times.touch()
    (folder / "secret").write_text(os.urandom(32).hex())
    job = ["--coordinators", ",".join(addresses), "--secret-file", folder / "secret"]
    began = time.time()
    for index, address in enumerate(addresses):
        start(CORES[-2:], "coordinator", "--listen", address, *job, "--dir", folder / f"c{index}")
    agents = [
        start(
            CORES[index * given.cores :][: given.cores],
            *["agent", *job, "--dir", folder / f"a{index}", "--machine-timeout=2"],
            *["--workers", given.workers, "--machines", given.machines],
            *["--checkpoint-every", given.checkpoint_every, given.program],
            *["--steps=1000000", "--state", "--times", times, *more],
        )
        for index in range(given.machines + (given.fault == "machine"))
    ]
    wait_for_steps(5)
    print(f"the first step came after {ticks()[0] - began:.2f} s")
    rest()
    for _ in range(given.repeats):
        if given.fault == "none":
            first = len(ticks())
            rest()
            print(*(f"{step * 1000:.0f}" for step in np.diff(ticks()[first:])))
            continue
        status = json.loads(subprocess.check_output([*SAMESTEP, "status", "--json", *job]))
        victims = [psutil.Process(max(status["workers"], key=lambda each: each["rank"])["pid"])]
        if given.fault == "machine":
            victims = family(victims[0].parent())
        time.sleep(np.random.default_rng().uniform(0.1, 0.4))
        first = len(ticks())
        print(f"{time.time() % 100:.3f} fault", flush=True)
        send(victims, signal.SIGKILL if given.fault == "worker" else signal.SIGSTOP)
        wait_for_steps(7)
        print("  steps:", *(f"{step:.2f}" for step in np.diff(ticks()[first - 1 :])[:7]))
        send(victims, signal.SIGCONT)
        rest()
    print([each.num_fds() for each in agents], "descriptors")
    print([round(sum(p.memory_full_info().pss for p in family(a)) / 2**20) for a in agents], "MiB")


with tempfile.TemporaryDirectory() as scratch:
    try:
        run(Path(scratch))
    finally:
        send(family(*started), signal.SIGKILL)
        psutil.wait_procs(started)

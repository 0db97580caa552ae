"""What a step costs each process as a job widens: one-worker agents, all on this machine.

    python width.py 16 64 200

CPU time and counts do not depend on having a core for each process, but the step's time does.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

PROGRAM = Path(__file__).parents[2] / "benchmarks" / "worker.py"
COORDINATORS = [f"127.0.0.1:{port}" for port in (14801, 14802, 14803)]


def start(*arguments):
    command = [sys.executable, "-m", "samestep", arguments[0], "--coordinators"]
    command += [",".join(COORDINATORS), *map(str, arguments[1:])]
    return psutil.Popen(command, stderr=subprocess.DEVNULL)


def steps_done(times):
    return times.read_text().count("\n") if times.exists() else 0


def cpu_ms(processes):
    return np.array([sum(each.cpu_times()[:2]) * 1000 for each in processes])


def sockets(process):
    links = (os.readlink(each) for each in Path(f"/proc/{process.pid}/fd").iterdir())
    return sum(link.startswith("socket:") for link in links)


def measure(machines, folder):
    times = folder / "times"
    processes = [
        start("coordinator", "--listen", address, "--dir", folder / address)
        for address in COORDINATORS
    ]
    job = [PROGRAM, "--size", "4KiB", "--steps", 10**5, "--files", 10, "--times", times]
    try:
        for index in range(machines):
            processes += [
                start("agent", "--machines", machines, "--dir", folder / str(index), *job)
            ]
        give_up_at = time.monotonic() + 120
        while steps_done(times) < 10:
            assert time.monotonic() < give_up_at, "the job did not start"
            time.sleep(0.1)
        first, before = steps_done(times), cpu_ms(processes)
        time.sleep(6)
        steps, spent = steps_done(times) - first, cpu_ms(processes) - before
        each, held = spent / steps, np.array([sockets(process) for process in processes])
        print(
            f"{machines} machines, {steps} steps. CPU ms a step: leader {each[:3].max():.2f}, "
            f"median agent {np.median(each[3:]):.2f}, busiest {each[3:].max():.2f}. "
            f"Sockets: leader {held[:3].max()}, median agent {np.median(held[3:]):.0f}, "
            f"most {held[3:].max()}",
            flush=True,
        )
    finally:
        for process in processes:
            process.send_signal(signal.SIGINT)
        psutil.wait_procs(processes)


os.environ["SAMESTEP_SECRET"] = os.urandom(16).hex()
for count in sys.argv[1:]:
    with tempfile.TemporaryDirectory() as scratch:
        measure(int(count), Path(scratch))

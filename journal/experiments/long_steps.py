"""Times a join and a notice to all, in a small model of the large target.

Six machines grow to eight, on capped links and short of memory. A step outlasts the deadline. It
needs root. Run it from `benchmarks/`, with that folder in PYTHONPATH, and give it a free port.
"""

import os
import re
import sys
import time
from contextlib import ExitStack
from itertools import pairwise

import launch
import psutil
from churn_machine import drain, kill
from slow_links import HUB, Network, inside

WORK = "--millions=20 --dtype=bfloat16 --slots=72 --balance --round-sums --simulate=0.4 --steps=99"
ADDRESS = f"{HUB}:{sys.argv[1]}"
SETTINGS = {"SAMESTEP_SECRET": os.urandom(16).hex(), "SAMESTEP_MEMORY_MIB": "330"}

with launch.scratch() as folder, open(folder / "log", "w") as log, ExitStack() as stack:
    network = Network(stack, 8, 200)

    def start(space, *command):
        command = inside(
            space, launch.SAMESTEP, command[0], f"--coordinators={ADDRESS}", *command[1:]
        )
        process = psutil.Popen(command, env=launch.environment() | SETTINGS, stdout=log, stderr=log)
        stack.callback(kill, process)
        return process

    def machine(number, life=""):
        options = "--pool=4-8 --workers=1 --no-self-test --deadline=6 --checkpoint-every=1000"
        folders = f"--dir={folder}/{number}{life}", f"--checkpoint-dir={folder}/shared"
        work = str(launch.HERE / "large_job.py"), *WORK.split()
        return start(network.machines[number], "launch", *options.split(), *folders, *work)

    def wait_for(count):
        for _ in range(1500):
            rows = re.findall(r"step (\d+) at (\S+)", (folder / "log").read_text())
            if len(rows) >= count:
                return rows
            time.sleep(0.1)
        sys.exit((folder / "log").read_text())

    start(network.hub, "coordinator", f"--listen={ADDRESS}", f"--dir={folder}/coordinator")
    machines = [machine(each) for each in range(6)]
    wait_for(1)
    machines += [machine(6), machine(7)]
    wait_for(6)
    time.sleep(2)
    for number, each in enumerate(machines):
        drain(each, folder / str(number), 20)
    psutil.wait_procs(machines, 20)
    for each in machines:
        kill(each)
    done = len(wait_for(0))
    for number in range(8):
        machine(number, "again")
    rows = wait_for(done + 1)
    print(*(f"{b[0]}: {float(b[1]) - float(a[1]):.1f} s" for a, b in pairwise(rows)), sep=", ")

"""Runs one-worker agents on this machine, and kills the leader, another coordinator and the leader.

    python most_agents.py AGENTS MOST_GB

Then one agent runs the same steps with no fault, and the digests are compared.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

from samestep.core.messages.status import Status

PROGRAM = """
import sys, time
import numpy as np
import samestep

slots, state = int(sys.argv[1]), {"w": np.zeros(1024, np.float32)}

def work(part):
    return {"g": np.sin(state["w"] + np.float32(part.ids.sum()))}

data = samestep.Manifest.from_counts([10**7])
with samestep.join(data, seed=1, global_batch=slots, slots=slots, steps=300, state=state) as job:
    for step, total in job.map_reduce(work):
        state["w"] += total["g"] / slots
        time.sleep(0.1)
"""


def status(folder):
    command = "samestep", "status", "--json", "--dir", folder
    with suppress(msgspec.DecodeError):
        return msgspec.json.decode(subprocess.run(command, capture_output=True).stdout, type=Status)


def main(agents, most_gb, folder):
    (script := folder / "job.py").write_text(PROGRAM)

    def start(name, machines):
        options = "--machines", machines, "--dir", folder / name, script, agents
        return psutil.Popen(["samestep", "run", *map(str, options)], stderr=subprocess.DEVNULL)

    free, began, run = psutil.virtual_memory().available, time.monotonic(), start("wide", agents)

    def reach(step):
        while not (now := status(folder / "wide")) or now.committed_steps < step:
            assert free - psutil.virtual_memory().available < most_gb * 1e9, "too much memory"
            assert run.poll() is None and time.monotonic() - began < 300, now
        return now

    try:
        now = reach(1)
        used = (free - psutil.virtual_memory().available) / 1e9
        print(f"step 1 after {time.monotonic() - began:.0f} s, {used:.1f} GB", flush=True)
        for leader in True, False, True:
            now = reach(now.committed_steps + 10)
            victim = next(x for x in now.coordinators if x.leader == leader and x.pid)
            os.kill(victim.pid, signal.SIGKILL)
            killed = time.monotonic()
            now = reach(reach(0).committed_steps + 1)
            print(f"{leader=}: a commit within {time.monotonic() - killed:.1f} s", flush=True)
        print(f"{now.steps_per_s} steps a second. Exit {run.wait(180)}")
        print(*status(folder / "wide").faults, sep="\n")
    finally:
        with suppress(psutil.NoSuchProcess):
            for process in *run.children(recursive=True), run:
                with suppress(psutil.NoSuchProcess):
                    process.kill()
    start("one", 1).wait()
    print("digests", status(folder / "wide").digest, status(folder / "one").digest)


with tempfile.TemporaryDirectory() as name:
    main(int(sys.argv[1]), float(sys.argv[2]), Path(name))

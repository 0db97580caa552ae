"""Times how a job's first state reaches all machines, on capped links. It needs root and iproute2.

The time runs from the last worker's call of `join` until the last such call has returned. It is
also given in copies, of which one is the time that the state takes on one link.
"""

import os
import subprocess
import sys
import time
from contextlib import ExitStack

import launch
from options import parser, positive
from slow_links import HUB, Network, inside
from zones import sent_bytes


def spread(machines: int, size: int, mbit: int, *, seeded: bool) -> str:
    with launch.scratch() as folder, ExitStack() as stack:
        network, times = Network(stack, machines, mbit), folder / "times"
        where, log = f"--coordinators={HUB}:7000", stack.enter_context(open(folder / "log", "w"))
        listen = f"--listen={HUB}:7000", f"--dir={folder}/coordinator"
        commands = [inside(network.hub, launch.SAMESTEP, "coordinator", where, *listen)]
        agent = launch.SAMESTEP, "agent", where, f"--machines={machines}", "--no-self-test"
        work = str(launch.HERE / "spread_worker.py"), str(times), str(size), str(seeded)
        commands += (inside(x, *agent, f"--dir={folder}/{x}", *work) for x in network.machines)
        environment = launch.environment() | {"SAMESTEP_SECRET": os.urandom(16).hex()}
        times.touch()
        started = [subprocess.Popen(x, env=environment, stdout=log, stderr=log) for x in commands]
        for process in started:
            stack.callback(process.wait)
            stack.callback(process.kill)
        while len(lines := times.read_text().splitlines()) < machines:
            if any(process.poll() is not None for process in started):
                sys.exit((folder / "log").read_text())
            time.sleep(0.1)
        joined, restored = (max(float(line.split()[at]) for line in lines) for at in (0, 1))
        took_s, most = restored - joined, max(map(sent_bytes, network.machines)) / size
    copies = took_s / (8 * size / mbit / 1e6)
    return f"{took_s:.2f} s = {copies:.2f} copies. The busiest machine sent {most:.2f}"


if __name__ == "__main__":
    own = parser(__doc__)
    own.add_argument("--machines", type=positive, nargs="+", default=[2, 8], help="sizes to try")
    own.add_argument("--mib", type=positive, default=1024, help="the state's size")
    own.add_argument("--mbit", type=positive, default=1000, help="each link's cap, each way")
    own.add_argument("--seeded", action="store_true", help="all ranks draw the same weights")
    given = own.parse_args()
    for count in given.machines:
        result = spread(count, given.mib << 20, given.mbit, seeded=given.seeded)
        print(f"{count} machines: {result}", flush=True)

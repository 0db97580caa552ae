"""Times the main job in zones, each behind one capped link. It needs root and iproute2.

Each zone is a network namespace on this machine. Besides the time, it prints how often the vector
left the busiest zone in a step. Once is the least that can be.
"""

import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import launch
from options import parse, parser, positive
from slow_links import HUB, Network, inside, time_of


def sent_bytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/net/dev").read_text().splitlines()
    return next(int(line.split()[9]) for line in lines if "eth0:" in line)


if __name__ == "__main__":
    own = parser(__doc__)
    own.add_argument("--machines", type=positive, nargs="+", default=[8, 8], help="in each zone")
    own.add_argument("--mbit", type=positive, default=400, help="each link's cap, each way")
    own.add_argument("--named", action="store_true", help="tell the agents their zones")
    options, given = parse(own)
    with launch.scratch() as folder, ExitStack() as namespaces:
        network = Network(namespaces, len(given.machines), given.mbit)
        addresses = f"--coordinators={HUB}:7000"
        listen = f"--listen={HUB}:7000", f"--dir={folder}/coordinator"
        coordinator = inside(network.hub, launch.SAMESTEP, "coordinator", addresses, *listen)
        work = [str(launch.HERE / "worker.py"), *replace(options, files=1000).arguments()]
        agents = []
        for pid, count in zip(network.machines, given.machines, strict=True):
            agent = inside(
                pid, launch.SAMESTEP, "agent", addresses, *[f"--zone={pid}"] * given.named
            )
            agent.append(f"--machines={sum(given.machines)}")
            agents += ([*agent, f"--dir={folder}/{pid}-{n:04}", *work] for n in range(count))
        began = time.monotonic()
        print(f"the link, crossed once: {8 * options.size / given.mbit / 1000:.0f} ms")
        print(f"p50: {time_of(agents, [coordinator], folder):.0f} ms")
        print(f"the whole job: {time.monotonic() - began:.1f} s")
        most = max(map(sent_bytes, network.machines))
        print(f"crossings, trials included: {most / options.size / (options.last_step + 1):.2f}")

"""Times samestep and Gloo on capped links, summing real gradients. It needs root and iproute2.

Each machine is a network namespace with one rank, whose vector is the sum of its `--workers`
micro-batches. So Gloo is spared the sum within a machine, which is its best case. The namespaces
have no names and end with this program, and the machine's own network is never touched.
"""

import os
import re
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import gradients
import launch
from options import parser, positive

WORKER = str(launch.HERE / "gradient_worker.py")
HUB = "10.0.0.254"


class Network:
    """Machines around a bridge. Each link is capped both ways."""

    def __init__(self, stack: ExitStack, machines: int, mbit: float) -> None:
        self.hub, *self.machines = (self._namespace(stack) for _ in range(machines + 1))
        self._run(self.hub, "ip link add hub up type bridge", f"ip addr add {HUB}/24 dev hub")
        self._run(self.hub, "ip link set lo up")
        for number, pid in enumerate(self.machines, 1):
            cable = f"ip link add v{number} up master hub type veth peer name eth0 netns {pid}"
            self._run(self.hub, cable)
            self._run(pid, "ip link set lo up", "ip link set eth0 up")
            self._run(pid, f"ip addr add 10.0.0.{number}/24 dev eth0")
            self.cap(number - 1, mbit)

    def cap(self, index: int, mbit: float) -> None:
        cap = f"root tbf rate {mbit:.1f}mbit burst 128k latency 100ms"
        self._run(self.hub, f"tc qdisc replace dev v{index + 1} {cap}")
        self._run(self.machines[index], f"tc qdisc replace dev eth0 {cap}")

    def _namespace(self, stack: ExitStack) -> int:
        holder = stack.enter_context(
            subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        )
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        return holder.pid

    def _run(self, pid: int, *commands: str) -> None:
        for command in commands:
            subprocess.run(inside(pid, *command.split()), check=True)


def inside(pid: int, *command: str) -> list[str]:
    return ["nsenter", f"--net=/proc/{pid}/ns/net", *command]


def time_of(ranks: list[list[str]], servers: list[list[str]], folder: Path) -> float:
    """Runs the commands until those of the ranks have ended, and returns the time they printed."""
    secret = {"SAMESTEP_SECRET": os.urandom(16).hex(), "GLOO_SOCKET_IFNAME": "eth0"}
    with open(folder / "output", "w+") as output, ExitStack() as stack:
        settings = {"env": launch.environment() | secret, "stdout": output, "stderr": output}
        started = [subprocess.Popen(each, **settings) for each in ranks + servers]
        for process in started:
            stack.callback(process.wait)
            stack.callback(process.kill)
        failed = any(process.wait() for process in started[: len(ranks)])
        text = Path(output.name).read_text()
    if failed or not (found := re.search(r"p50 (\S+)", text)):
        sys.exit(text)
    return float(found[1])


def samestep(network: Network, folder: Path, work: list[str]) -> float:
    addresses = [f"{HUB}:{7000 + index}" for index in range(3)]
    shared = [f"--coordinators={','.join(addresses)}"]
    coordinator = partial(inside, network.hub, launch.SAMESTEP, "coordinator", *shared)
    servers = [coordinator(f"--listen={each}", f"--dir={folder / each}") for each in addresses]
    shared += ["--workers=1", f"--machines={len(network.machines)}", "--no-self-test"]
    agents = [
        inside(pid, launch.SAMESTEP, "agent", *shared, f"--dir={folder}/agent-{pid}", *work)
        for pid in network.machines
    ]
    return time_of(agents, servers, folder)


def gloo(network: Network, folder: Path, work: list[str]) -> float:
    ranks = [
        inside(pid, sys.executable, *work, f"--gloo-rank={rank}")
        for rank, pid in enumerate(network.machines)
    ]
    return time_of(ranks, [], folder)


if __name__ == "__main__":
    own = parser(__doc__)
    own.add_argument("--machines", type=positive, default=8, help="network namespaces")
    own.add_argument("--workers", type=positive, default=8, help="micro-batches on each machine")
    own.add_argument("--mbit", type=positive, default=500, help="each link's cap, each way")
    own.add_argument("--steps", type=positive, default=5, help="timed steps")
    own.add_argument("--autocast", action="store_true", help="compute the gradients in bfloat16")
    own.add_argument("--no-gloo", action="store_true", help="time samestep alone")
    given = own.parse_args()
    with launch.scratch() as folder, ExitStack() as namespaces:
        gradients.save(folder, given.machines, given.workers, autocast=given.autocast)
        network = Network(namespaces, given.machines, given.mbit)
        work = [WORKER, str(folder), f"--ranks={given.machines}", f"--steps={given.steps}"]
        bits = 8 * (folder / "0.npy").stat().st_size * 2 * (1 - 1 / given.machines)
        print(f"the wire, uncompressed: {bits / given.mbit / 1000:.0f} ms")
        print(f"samestep: {(ours := samestep(network, folder, work)):.0f} ms", flush=True)
        if not given.no_gloo:
            print(f"Gloo: {(theirs := gloo(network, folder, work)):.0f} ms, {theirs / ours:.2f}x")

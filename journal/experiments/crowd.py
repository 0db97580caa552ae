"""Three real coordinators, with hundreds of mock agents and some clients that poll `status`.

Each coordinator shares one core with a busy loop, behind a capped link. The agents only send
heartbeats, and one of them reports a fault every five seconds. It needs root.
"""

import argparse
import asyncio
import os
import random
import re
import sys
import tempfile
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from full_link import Namespaces

from samestep.cli.main import main as samestep
from samestep.client import NoLeader, Target
from samestep.core.entries import Machine, Policy
from samestep.core.messages.agents import (
    Action,
    Activity,
    Directive,
    FromLeader,
    Heartbeat,
    HeartbeatReply,
    Process,
)
from samestep.protocol.leader.recovery import roll_call
from samestep.transport.tcp import RedialingLink

ADDRESSES = tuple(f"10.0.0.{n}:7000" for n in (1, 2, 3))
SECRET = b"the secret of this experiment"
PROCESSES = 4


class Agent:
    def __init__(self, number, policy):
        host, loop = f"10.1.{number // 250}.{number % 250}", asyncio.get_running_loop()
        address = f"{host}:{random.randrange(32768, 60000)}"
        self.me = Machine(random.getrandbits(63), address, 2, f"{host}:/data/run/agent-{number}")
        self.policy, self.directive = policy, Directive(0, 0, 0, 0, Action.WAIT)
        self.beats = self.leader = self.missed = self.sent_at = 0
        self.trouble = ""
        dial = partial(RedialingLink, loop, hello=self.beat, timeout_s=12)
        self.links = [
            dial(each, SECRET, FromLeader, partial(self.hear, index))
            for index, each in enumerate(ADDRESSES)
        ]

    def beat(self):
        self.beats += 1
        heard, view = (self.directive.term, self.directive.serial), self.directive.view
        rest = {"trouble": self.trouble, "activity": Activity(unhurried=True)}
        rest["process"] = Process(worker_pids=(1234, 1235))
        return Heartbeat(self.me, self.policy, self.beats, heard, view, **rest)

    def send(self):
        self.missed, self.sent_at = self.missed + 1, time.monotonic()
        for link in self.links if self.missed > 3 else [self.links[self.leader]]:
            if link.connected:
                link.send(self.beat())

    def hear(self, index, reply):
        old = self.directive
        if not isinstance(reply, HeartbeatReply) or reply.directive.term < old.term:
            return
        new, self.leader, self.missed = reply.directive, index, 0
        if (new.term, new.serial) <= (old.term, old.serial):
            return
        if new.view == old.view or reply.view:
            self.directive, self.trouble = new, self.trouble * (new.view == old.view)
        if new.view != old.view or new.action is Action.WAIT:
            self.send()


async def agents(first, count):
    policy, fault_at = Policy(count, machine_timeout_s=12), time.monotonic() + 8
    mine = [Agent(number, policy) for number in range(first, count, PROCESSES)]
    while True:
        await asyncio.sleep(0.1)
        if first == 0 and time.monotonic() > fault_at:
            mine[0].trouble, fault_at = "a worker died", time.monotonic() + 5
        for agent in mine:
            if time.monotonic() - agent.sent_at >= 1:
                agent.send()


def watch():
    while True:
        with suppress(NoLeader):
            Target(None, ADDRESSES, SECRET).status()
            print("answered", flush=True)
        time.sleep(0.1)


def coordinate(address, folder):
    """As in a real job, every machine is a donor, which doubles the size of a view."""
    plan = roll_call.plan_recovery
    roll_call.plan_recovery = lambda history, machines, *rest, **more: plan(
        history, machines, *rest, **more
    )._replace(donors=tuple(machines), needy=())
    sys.argv[1:] = "coordinator", "--verbose", f"--listen={address}", f"--dir={folder}/{address}"
    sys.argv.append(f"--coordinators={','.join(ADDRESSES)}")
    samestep()


def main(given, spaces, folder):
    os.environ["SAMESTEP_SECRET"] = SECRET.decode()
    hub, log = spaces.new(), Path(folder, "log")
    spawn = partial(spaces.spawn, stdout=(out := log.open("a")), stderr=out)
    spaces.run(hub, "ip link add name hub up type bridge", "ip addr add 10.0.0.254/24 dev hub")
    me = sys.executable, *sys.argv
    for n, address in enumerate(ADDRESSES, 1):
        pid, pinned = spaces.cable(hub, f"v{n}", 60000, f"10.0.0.{n}"), ("taskset", "-c", str(n))
        spaces.run(hub, f"ip link set v{n} master hub")
        spaces.run(
            pid, f"tc qdisc add dev eth0 root tbf rate {given.mbit}mbit burst 256k latency 1s"
        )
        spawn(pid, *pinned, *me, "--role", "coordinator", address, folder)
        spawn(None, *pinned, "sh", "-c", "while :; do :; done")
    time.sleep(5)
    for first in range(PROCESSES):
        spawn(hub, *me, "--role", "agents", str(first))
    time.sleep(5)
    for _ in range(PROCESSES):
        spawn(hub, *me, "--role", "watchers")
    time.sleep(given.seconds)
    for what in "leading term", r"view \d+ from", "answered":
        print(f"{what}: {len(re.findall(what, log.read_text()))}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"agents": 523, "watchers": 20, "mbit": 500, "seconds": 35}.items():
        parser.add_argument(f"--{name}", default=default, type=int)
    parser.add_argument("--role", nargs="+", help=argparse.SUPPRESS)
    given = parser.parse_args()
    match given.role:
        case ["coordinator", address, folder]:
            coordinate(address, folder)
        case ["agents", first]:
            asyncio.run(agents(int(first), given.agents))
        case ["watchers"]:
            for _ in range(given.watchers // PROCESSES):
                threading.Thread(target=watch).start()
            time.sleep(given.seconds * 2)
        case _:
            with tempfile.TemporaryDirectory() as scratch, Namespaces() as namespaces:
                main(given, namespaces, scratch)

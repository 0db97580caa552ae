"""Two zones that nobody has named, behind one narrow link."""

import shutil

import pytest

from .cluster import Cluster
from .network import Network

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not shutil.which("tc"), reason="needs tc")]

# The teams' size is up to the search, and their sizes alone do not show where a border lies.
HOOK = """
import sys

if "coordinator" in sys.orig_argv:
    from types import SimpleNamespace

    from samestep.coordinator import status

    def described(schedule, zones):
        return f"zones of {[len(zone) for zone in schedule.zones(zones)]}"

    status.teams = SimpleNamespace(form=described)
"""


class Zones(Network):
    hook = HOOK

    def prefix_for(self, name):
        return [*super().prefix_for(name), *Cluster.prefix_for(self, name)]

    def job_arguments(self):
        number = sum(name.startswith("agent") for name in self.processes)
        return [f"--host-number={number}", *super().job_arguments()]

    def part(self, far, rate):
        """Moves these processes to a second bridge."""
        self._ip("bridge", "link add far up type bridge", "link add out type veth peer name in")
        self._ip("bridge", "link set out up master hub", "link set in up master far")
        for name in far:
            self._ip("bridge", f"link set v{self.host(name).rpartition('.')[2]} master far")
        self.cap(rate)

    def cap(self, rate):
        for end in "out", "in":
            queue = f"qdisc replace dev {end} root tbf rate {rate} burst 64k latency 200ms"
            self._run("bridge", "tc", *queue.split())


def parted(*sizes):
    return lambda status: status.teams == f"zones of {list(sizes)}"


def test_an_unnamed_border_is_found_and_survives_the_loss_of_a_machine(make, fault_free):
    program = {"floats": 300_007, "steps": 80, "balance": True, "slots": 16}
    job = make(Zones, machines=10, machine_timeout=3, program=program)
    job.part([f"agent-{number}" for number in range(3, 10)], "100mbit")
    job.start().status(parted(3, 7))
    job.pause("agent-1")
    job.status(parted(2, 7))
    job.resume("agent-1")
    job.status(parted(3, 7))
    assert job.agent_of(1) == "agent-1"
    job.cap("10gbit")
    assert job.result() == fault_free(job)

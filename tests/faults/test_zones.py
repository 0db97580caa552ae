"""Two zones that nobody has named, behind one narrow link."""

import shutil

import pytest

from samestep.core.reduce.teams import Schedule, form

from .network import Network

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not shutil.which("tc"), reason="needs tc")]


class Zones(Network):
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


def parted(machines, border):
    """Whether a status has teams that end at the border. Their size is up to the search."""
    rules = (Schedule(team, borders=(border,)) for team in (2, 4, 8))
    teams = {str(form(rule, ("",) * machines)) for rule in rules}
    return lambda status: status.machines == machines and status.teams in teams


def test_an_unnamed_border_is_found_and_survives_the_loss_of_a_machine(make, fault_free):
    program = {"floats": 300_007, "steps": 80, "balance": True, "slots": 16}
    job = make(Zones, machines=10, machine_timeout=3, program=program)
    job.part([f"agent-{number}" for number in range(3, 10)], "100mbit")
    job.start().status(parted(10, 3))
    job.pause("agent-1")
    job.status(parted(9, 2))
    job.resume("agent-1")
    job.status(parted(10, 3))
    assert job.agent_of(1) == "agent-1"
    job.cap("10gbit")
    assert job.result() == fault_free(job)

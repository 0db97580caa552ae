"""Coordinators are replaced, by the command and under `launch`, and no bit of the job changes."""

import json
import os
import shutil
import signal
import subprocess
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import pytest

from samestep.client import Target
from samestep.core.errors import Exit
from samestep.protocol.succession import host_in
from tests.launcher.hosts import network_of_this_process

from .cluster import PATIENCE_S, SAMESTEP, SECRET, Cluster, flags

pytestmark = pytest.mark.slow
ENDLESS = {"steps": 10**6, "slots": 4, "slot_ms": 10, "floats": 101}


def command(*arguments):
    line, environment = [*SAMESTEP, *map(str, arguments)], {"SAMESTEP_SECRET": SECRET}
    return subprocess.run(line, env=os.environ | environment, capture_output=True, text=True)


class Changing(Cluster):
    """Every process is started with the first list, however many seats have changed hands."""

    def __init__(self, folder, **options):
        super().__init__(folder, program=ENDLESS, **options)
        self.listens = dict(zip(self.coordinators, self.addresses, strict=True))

    def serve(self, *names):
        for name in names:
            listen = self.listens.setdefault(name, self.address_for(name))
            own = {"dir": self.folder / name, "listen": listen, "checkpoint_dir": self.shared}
            own |= {"coordinators": ",".join(self.addresses)}
            own |= {"spare": None if name in self.coordinators else True}
            self.spawn(name, [*SAMESTEP, "coordinator", *flags(own), "--verbose"])
        return self

    @property
    def shared(self):
        return self.options.get("checkpoint_dir")

    def replace(self, old, new, timeout_s=PATIENCE_S):
        where = "--coordinators", ",".join(self.addresses), "--timeout", timeout_s
        return command("replace-coordinator", self.listens[old], self.listens[new], *where)

    def ask_only(self, *names):
        self._target = Target(None, tuple(self.listens[name] for name in names), SECRET.encode())


class Launched(Cluster):
    """Hosts are named by number, and `--hosts` lists those in `self.hosts`."""

    def __init__(self, folder, *, hosts, **options):
        options = {"machine_timeout": 2, "checkpoint_every": 1} | options
        super().__init__(folder, machines=0, program=ENDLESS, **options)
        self.hosts = list(range(1, hosts + 1))
        self.ask_through([1, 2, 3])

    @staticmethod
    def host(number):
        return f"{network_of_this_process()}.{number}"

    def ask_through(self, numbers):
        addresses = (f"{self.host(each)}:{port}" for each, port in zip(numbers, count(29610)))
        self._target = Target(None, tuple(addresses), SECRET.encode())

    def launch(self, *numbers, **options):
        for number in numbers or self.hosts:
            own = {"dir": self.folder / f"agent-{number}", "host": self.host(number)}
            own |= {"hosts": ",".join(map(self.host, self.hosts))} | self.options | options
            line = "launch", *flags(own), self.script, *flags(self.program)
            self.spawn(f"agent-{number}", [*SAMESTEP, *line])
        return self

    def seats(self, condition=lambda seats: True):
        """The hosts of the seats, by port, once all vote. They are asked from then on."""

        def seats_in(status):
            addresses = sorted((each.address for each in status.coordinators), key=lambda x: x[-5:])
            return [int(host_in(address).rpartition(".")[2]) for address in addresses]

        found = seats_in(self.status(lambda now: self.all_vote(now) and condition(seats_in(now))))
        self.ask_through(found)
        return found

    def leading(self):
        return int(
            next(Path(x.dir) for x in self.status().coordinators if x.leader).parent.name[6:]
        )

    def code(self, number):
        self.until(lambda: not self.alive(f"agent-{number}"), f"host {number} to exit")
        return self.processes[f"agent-{number}"].returncode


def goes_on(job):
    steps = job.status().committed_steps
    return job.status(lambda now: now.committed_steps > steps + 2).committed_steps


@pytest.fixture
def has_fixed_bits(fault_free):
    def check(job):
        status = job.status()
        program = job.program | {"steps": status.committed_steps, "slot_ms": 0}
        fixed = SimpleNamespace(machines=1, options={"workers": 1}, program=program)
        job.close()
        assert status.digest == fault_free(fixed).digest

    return check


def test_all_three_are_replaced_by_the_command(make, has_fixed_bits, tmp_path):
    job = make(Changing, machines=2, checkpoint_dir=tmp_path / "shared", machine_timeout=60)
    job.serve(*job.coordinators, "d", "e", "f").start().status(job.all_vote)
    goes_on(job)
    dead = job.followers()[0]
    job.kill(dead)
    assert job.replace(dead, "d").returncode == 0
    paused = next(each for each in job.coordinators if each != dead)
    job.pause(paused)
    assert job.replace(paused, "e").returncode == 0
    (last,) = set(job.coordinators) - {dead, paused}
    done = job.replace(last, "f")
    now = {job.listens[name] for name in "def"}
    assert set(done.stdout.split()[-1].split(",")) == now
    # The old ones come back, and would be a majority of the first list.
    job.resume(paused)
    job.serve(dead)
    for name in job.coordinators:
        job.logs("it has no seat", name)
    steps = goes_on(job)
    assert {each.address for each in job.status().coordinators} == now
    verified = command("verify", "--coordinators", ",".join(job.addresses), "--json")
    assert json.loads(verified.stdout)["committed_steps"] >= steps
    job.restart("agent-1")
    goes_on(job)

    job.kill(*job.coordinators)
    goes_on(job)  # Its target still has the first list.
    job.kill(*"def")
    shutil.rmtree(job.folder / "d")
    job.serve(*"def").ask_only(*"def")
    assert job.status().committed_steps >= steps
    goes_on(job)
    has_fixed_bits(job)


def test_a_change_waits_or_is_refused_and_says_why(make):
    job = make(Changing, machines=1).serve(*"de").start()
    job.status(job.all_vote)
    first, second = job.followers()
    for old, new, words in ("d", "e", "is not one of"), (first, second, "a coordinator already"):
        refused = job.replace(old, new)
        assert refused.returncode == Exit.USAGE and words in refused.stderr
    job.kill("e")
    job.kill(first)
    for old, new, words in (first, "e", "no spare"), (second, "d", "cannot vote now"):
        job.until(lambda: words in job.replace(old, new, timeout_s=1).stderr)  # noqa: B023
    assert [each.address for each in job.status().coordinators] == job.addresses
    assert job.replace(first, "d").returncode == job.replace(first, "d").returncode == 0
    goes_on(job)


def test_launch_replaces_every_lost_host_and_resumes_with_the_same_command(make, has_fixed_bits):
    job = make(Launched, hosts=6, spares=3, min_machines=1).launch()
    goes_on(job)
    for lost in 1, 2, 3:
        job.kill(f"agent-{lost}")
        seats = job.seats(lambda seats, lost=lost: lost not in seats)
    assert sorted(seats) == [4, 5, 6]
    shutil.rmtree(job.folder / "agent-1")
    job.launch(1)  # It knows nothing but three addresses that have no seat.
    job.status(lambda now: len(now.agents) == 4)
    for host in 1, 4:
        shown = command("status", "--dir", job.folder / f"agent-{host}", "--timeout", PATIENCE_S)
        assert all(f"{job.host(each)}:" in shown.stdout for each in seats), shown
    job.stop()
    assert [job.code(host) for host in (1, 4, 5, 6)] == [Exit.STOPPED] * 4
    steps = Target.of_run(job.folder / "agent-4").status().committed_steps
    job.launch()
    assert job.status(lambda now: len(now.agents) == 6).committed_steps >= steps
    assert job.seats() == seats
    goes_on(job)
    has_fixed_bits(job)


def test_a_host_in_a_dead_ones_place_takes_its_seat(make, has_fixed_bits, tmp_path):
    job = make(Launched, hosts=3, min_machines=1, checkpoint_dir=tmp_path / "shared").launch()
    goes_on(job)
    job.kill("agent-1")
    job.hosts[0] = 7
    job.launch(7).seats(lambda seats: seats == [7, 2, 3])
    job.kill("agent-2")
    steps = goes_on(job)
    job.stop()
    assert job.code(3) == job.code(7) == Exit.STOPPED
    job.hosts = [3, 7, 8]  # One that has a seat is dropped, so the coordinators begin anew.
    job.launch().ask_through(job.hosts)
    assert goes_on(job) > steps
    has_fixed_bits(job)


@pytest.mark.parametrize("how", ["SIGTERM", "drain"])
def test_a_leader_that_has_notice_hands_its_seat_over(make, has_fixed_bits, how):
    job = make(Launched, hosts=4, spares=1, machine_timeout=60).launch()
    job.status(lambda now: len(now.agents) == 4 and now.committed_steps and job.all_vote(now))
    leader = job.leading()
    if how == "drain":
        assert command("drain", "--dir", job.folder / f"agent-{leader}").returncode == 0
    else:
        job.signal(signal.SIGTERM, f"agent-{leader}")
    assert job.code(leader) == (0 if how == "drain" else Exit.STOPPED)
    assert set(job.seats()) == {1, 2, 3, 4} - {leader}
    goes_on(job)
    has_fixed_bits(job)


def test_the_loss_of_the_first_zone_loses_nothing(make, has_fixed_bits):
    job = make(Launched, hosts=5, min_machines=1)
    for zone, hosts in {"a": (1, 2, 3), "b": (4,), "c": (5,)}.items():
        job.launch(*hosts, zone=zone)
    job.seats(lambda seats: {4, 5} < set(seats))
    job.status(lambda now: now.machines == 5)
    steps = goes_on(job)
    job.until(lambda: any((job.folder / "agent-4").glob("**/step-*")))
    job.kill("agent-1", "agent-2", "agent-3")
    assert goes_on(job) > steps
    has_fixed_bits(job)

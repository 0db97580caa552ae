"""`drain` says that a machine has left only if it trains no more."""

from pathlib import Path

import pytest

from samestep.client import Target

from .cluster import PATIENCE_S, SAMESTEP, SECRET
from .test_departures import LONG, exit_code, has_notices
from .test_replaced_coordinators import Launched, goes_on

pytestmark = pytest.mark.slow


def held_job(make, machine_timeout=600):
    """A job in a step that cannot end, and a member whose host has no coordinator."""
    job = make(Launched, hosts=5, spares=1, deadline=600, machine_timeout=machine_timeout)
    trap = job.trap("between", 3, 0)
    job.launch().caught(trap)
    agents = job.status(lambda now: len(now.agents) == 5).agents
    return job, trap, max((each for each in agents if not each.spare), key=host_of)


def host_of(agent):
    return int(folder_of(agent).parent.name.removeprefix("agent-"))


def folder_of(agent):
    return Path(agent.home[agent.home.index("/") :])


def drain(job, *options):
    job.spawn("drain", [*SAMESTEP, "drain", *map(str, (*options, *LONG, "--timeout", 60))])


def seats_of(job):
    return tuple(each.address for each in job.status().coordinators)


def require_gone(job, agent):
    """Its `launch` exits 0, and the job goes on."""
    name = f"agent-{host_of(agent)}"

    def is_back():
        return any(x.home == agent.home and not x.leaving for x in job.status().agents)

    job.until(lambda: not job.alive(name) or is_back())
    assert not job.alive(name) and job.code(host_of(agent)) == 0
    goes_on(job)


def before_the_first_order(monkeypatch, strike):
    strikes, request = [strike], Target.request

    def struck(*arguments):
        while strikes:
            strikes.pop()()
        return request(*arguments)

    monkeypatch.setattr(Target, "request", struck)


@pytest.mark.parametrize("way", ["address", "folder"])
def test_an_agent_that_dies_during_its_drain_is_not_restarted(make, way):
    job, trap, agent = held_job(make, machine_timeout=15)
    if way == "address":
        drain(job, "--machine", agent.address, "--coordinators", ",".join(seats_of(job)))
    else:
        drain(job, "--dir", folder_of(agent).parent)
    has_notices(job, 1)
    job.kill(agent.pid)
    trap.release()
    assert exit_code(job, "drain") == 0
    require_gone(job, agent)


def test_the_successor_of_an_agent_that_missed_the_order_gets_it(make, monkeypatch):
    job, trap, agent = held_job(make)
    before_the_first_order(monkeypatch, lambda: (job.kill(agent.pid), trap.release()))
    assert Target(None, seats_of(job), SECRET.encode()).drain(agent.address, 3600, PATIENCE_S)
    require_gone(job, agent)


def test_the_successor_of_an_agent_that_missed_the_file_gets_it(make):
    job, trap, agent = held_job(make)
    job.pause(agent.pid)
    drain(job, "--dir", folder_of(agent).parent)
    job.until((folder_of(agent) / "notice").exists, "the notice")
    job.kill(agent.pid)
    trap.release()
    assert exit_code(job, "drain") == 0
    require_gone(job, agent)

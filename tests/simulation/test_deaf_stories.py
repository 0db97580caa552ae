"""Followers that take the lead for a machine that hears nobody do not keep it in the job."""

import pytest

from samestep.core.entries import Policy

from .links import LinkedJob
from .world import World


@pytest.mark.parametrize("coordinators", [3, 5])
@pytest.mark.parametrize("deaf", [1, 2])
def test_the_lead_comes_to_rest_and_the_job_goes_on(coordinators, deaf):
    policy = Policy(4, min_machines=2, deadline_s=3.0, machine_timeout_s=1.0, self_test=False)
    world = World(0)
    job = LinkedJob(
        world, coordinators=coordinators, workers=[1] * 4, policy=policy, steps=15, slots=4
    )
    history = job.referee.history
    assert world.run(60, lambda: history.cursor >= 3) and len(history.view.machines) == 4
    for machine in history.view.machines[-deaf:]:
        world.cuts.update((x, machine.address) for x in (*job.homes, *job.ledger.addresses))
    assert world.run(100, lambda: history.cursor >= 12), job.stuck()
    assert world.events["takeover"] and len(history.view.machines) == 4 - deaf


def test_a_job_that_waits_for_such_a_machine_soon_names_the_link():
    policy = Policy(3, deadline_s=3.0, machine_timeout_s=1.0, self_test=False)
    world = World(0)
    job = LinkedJob(world, coordinators=1, workers=[1] * 3, policy=policy, steps=15, slots=3)
    history = job.referee.history
    assert world.run(60, lambda: history.cursor >= 3)
    deaf, roster = history.view.machines[-1].address, job.ledger.leaders()[0].leader.term.roster
    world.cuts.update((x, deaf) for x in (*job.homes, *job.ledger.addresses))
    assert world.run(5, lambda: f"the leader to {deaf} carries no reply" in roster.deaf_links)
    world.cuts.clear()
    assert world.run(60, lambda: history.cursor >= 12) and not roster.deaf_links


@pytest.mark.parametrize("follower", range(2))
@pytest.mark.parametrize("heals_after_s", [7, 10, 12, 15])
def test_the_lead_still_moves_to_the_one_that_reaches_a_needed_machine(follower, heals_after_s):
    policy = Policy(3, deadline_s=3.0, machine_timeout_s=1.0, self_test=False)
    world = World(0)
    job = LinkedJob(world, coordinators=3, workers=[1] * 3, policy=policy, steps=15, slots=3)
    history = job.referee.history
    assert world.run(60, lambda: history.cursor >= 3)
    deaf = history.view.machines[-1].address
    world.cuts.update((x, deaf) for x in job.ledger.addresses)
    world.run(heals_after_s, lambda: False)
    del world.cuts[job.ledger.addresses[follower], deaf]
    assert world.run(60, lambda: history.cursor >= 12), job.stuck()

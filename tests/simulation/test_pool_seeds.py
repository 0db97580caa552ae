"""Odd machines do a simulated pool no harm."""

from collections import Counter

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy
from samestep.protocol.member.steps import Steps

from . import lasting, pools
from .planted import plant
from .runner import run_seed
from .world import Violation, World

pytestmark = pytest.mark.slow


def test_a_pool_goes_on_whoever_comes():
    events = sum((run_seed("pools", seed) for seed in [*range(40), 1004]), Counter())
    oddities = "program", "processor", "bits", "crashes"
    assert all(events[f"turned away for its {each}"] for each in oddities)
    assert events["all of the pool lost"] and events["proof before a witness"]


def test_a_pool_commits_and_saves_while_one_fault_stays():
    seeds = 0, 1, 2, 3, 7, 9, 14, 24, 25, 35
    events = sum((run_seed("lasting", seed) for seed in seeds), Counter())
    assert sum(events[f"for good: {kind}"] for kind in lasting.KINDS) == len(seeds)


def test_a_pool_commits_and_saves_beside_a_machine_that_never_joins():
    lasting.simulate(World(3), [each for each in lasting.KINDS if each != "deaf"])


@pytest.mark.parametrize("seed", [0, 5, 9])  # It held up a roll call, or a checkpoint in seed 5.
def test_a_pool_goes_on_without_a_machine_that_calls_and_hears_nothing(seed):
    lasting.simulate(World(seed), ["deaf"])


def test_no_set_of_coordinators_loses_what_another_has_saved():
    events = sum((run_seed("sets", seed) for seed in range(150)), Counter())
    assert events["write fenced"] and events["set not formed"] and events["set taken up"]


def an_odd_spare_is_followed_by_a_sound_one(seed):
    """The others' ranks stay as they were, so their bodies need not run again for that reason."""
    policy = Policy(3, min_machines=3, deadline_s=3.0, machine_timeout_s=1.0, self_test=False)
    sizes = {"workers": [1] * 5, "steps": 10_000, "slots": 6, "compute_s": 0.02}
    job = pools.PoolJob(World(seed), coordinators=1, policy=replace(policy, pool=True), **sizes)
    files = {}
    for home in job.homes.values():
        home.files = files
    pools._settle(job)
    members = job.referee.history.view.machines
    next(each for each in job.agents() if each.machine not in members).oddity = "bits"
    job.world.processes[members[-1].address].die()
    job.world.after(2, job.start_agents)
    pools._settle(job)
    return job.world.events["turned away for its bits"]


def test_no_body_is_kept_that_has_used_an_odd_machines_results():
    assert sum(map(an_odd_spare_is_followed_by_a_sound_one, range(4)))
    bug = plant(Steps.void, "is_spent = True", "is_spent |= False")
    with bug, pytest.raises(Violation):
        for seed in range(4):
            an_odd_spare_is_followed_by_a_sound_one(seed)


@pytest.mark.parametrize("seed", range(3))
def test_a_pool_goes_on_without_a_machine_whose_program_no_longer_starts(seed):
    lasting.simulate(World(seed), ["fails to start"])

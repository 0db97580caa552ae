"""A quarter of a pool goes at once with the leader, and another machine during the recovery."""

from collections import Counter

import pytest

from samestep.core.entries import Policy
from samestep.core.messages.agents import HeartbeatReply
from samestep.protocol.leader.recovery import begun_step

from . import wrappers
from .dealings import balancing, freeze, plain_program
from .planted import plant
from .world import World

MACHINES, SLOTS, STEP = 16, 8, 7


@pytest.fixture(autouse=True)
def _plain():
    with plain_program():
        yield


def with_a_follower(seed, step_s):
    """Returns it as a step opens, and its machines after the first, of which one is gone."""
    policy, world = Policy(MACHINES, 4, pool=True, self_test=False, audit=0), World(seed)
    sizes = {"coordinators": 3, "steps": 200, "slots": MACHINES * SLOTS}
    job = balancing(world, [1] * MACHINES, policy, compute_s=step_s / SLOTS, **sizes)
    assert world.run(20 * step_s, lambda: job.referee.history.cursor == STEP - 1)
    agents = [each for each in job.agents() if each.member.context.place]
    world.random.shuffle(agents)
    world.run(0.9 * step_s)
    freeze(agents.pop(), 1000)
    assert world.run(20 * step_s, lambda: job.referee.history.cursor == STEP)
    return job, agents


def repeated(job, survivors):
    computed = sum((job.referee.slots[STEP, each] for each in survivors), Counter())
    return computed.total() - len(computed)


def burst(seed, step_s):
    """Returns the steps that it took besides the election, and the slots computed twice."""
    job, agents = with_a_follower(seed, step_s)
    world, began, old = job.world, job.world.now, job.ledger.leaders()[0]
    world.run(world.random.uniform(0.1, 0.7) * step_s)
    for _ in range(MACHINES // 4):
        freeze(agents.pop(), 1000)
    old.die()
    died_at = world.now
    assert world.run(20, lambda: any(each.leader for each in job.ledger.leaders()))
    election_s, [new] = world.now - died_at, job.ledger.leaders()
    for agent in job.agents():  # As a real coordinator does, on the agents' open connections.
        new.leader.term.port.send(agent.machine.id, HeartbeatReply(new.leader.term.directive))
    world.after(world.random.uniform(0, 0.2) * step_s, freeze, agents.pop(), 1000)
    assert world.run(20 * step_s, lambda: job.referee.history.cursor > STEP)
    return (world.now - began - election_s) / step_s, repeated(job, agents)


@pytest.mark.parametrize("seed", [0, *(pytest.param(x, marks=pytest.mark.slow) for x in (1, 2, 3))])
def test_a_burst_with_the_leader_costs_no_survivor_a_slot(seed):
    steps, slots = burst(seed, 4)
    assert slots == 0 and steps < 2


def test_that_story_fails_if_a_new_leader_deals_afresh():
    with plant(begun_step.last_deal, wrappers.gives(None)):
        assert burst(0, 4)[1] > 0


def test_a_roll_call_drops_a_lost_follower_only_after_the_step():
    job, agents = with_a_follower(0, 30)
    history = job.referee.history
    job.world.run(1)
    freeze(agents.pop(), 1000)
    job.world.run(25)
    size, number = len(history.view.machines), history.view.number
    agents.pop().local_workers[0].crash()
    assert job.world.run(1, lambda: history.view.number > number)
    assert len(history.view.machines) == size and history.cursor == STEP
    assert job.world.run(100, lambda: len(history.view.machines) < size)
    assert history.cursor == STEP + 1 and repeated(job, agents) == 0

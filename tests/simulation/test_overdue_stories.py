"""Under churn some machine nearly always follows, and a checkpoint must come all the same."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy
from samestep.protocol.leader.checkpoints import overdue

from . import wrappers
from .job import Job
from .planted import plant
from .stores import in_blocks
from .test_notice_stories import add, comes_to, leave
from .world import World

PERIOD_S = 20


def waits_under_churn(seed, every_s, notice_s, period_s=PERIOD_S):
    """The times between two checkpoints that a resume could use."""
    policy = Policy(10, 2, machine_timeout_s=1.5, checkpoint_every_s=period_s, pool=True)
    sizes = {"workers": [1] * 10, "steps": 10_000, "slots": 20, "compute_s": 0.25}
    world = World(seed)
    job = Job(world, coordinators=1, policy=replace(policy, self_test=False, audit=0), **sizes)
    job.start, job.habits.period = replace(job.start, balance=True), 64
    history, usable, gone = job.referee.history, {}, set()
    job.left = lambda *_: None

    def go():
        members = [x for x in job.agents() if x.member.context.place and x not in gone]
        if len(members) > 3:
            gone.add(agent := world.random.choice(members))
            if notice_s:
                leave(job, agent, notice_s)
            else:
                agent.pause(1e9)
            add(job, 1)[0].home.files = agent.home.files
        world.after(every_s * world.random.uniform(0.5, 1.5), go)

    def note():
        steps = (step for step in history.checkpoints if step <= history.checks.provable)
        usable.setdefault(max(steps), world.now)

    comes_to(job, 6)
    go()
    world.run(2.2 * PERIOD_S, note)
    assert history.cursor > 20 and not history.resumed_from
    return [after - before for before, after in pairwise([*usable.values(), world.now])]


@pytest.mark.slow
@pytest.mark.parametrize("notice_s", [0, 0.3])
@pytest.mark.parametrize("seed", range(2))
def test_churn_puts_a_checkpoint_off_by_half_its_period_at_most(seed, notice_s):
    with in_blocks():
        assert max(waits_under_churn(seed, 2, notice_s)) < 1.5 * PERIOD_S


@pytest.mark.slow
@pytest.mark.parametrize("notice_s", [0, 0.3])
@pytest.mark.parametrize("seed", range(2))
def test_so_does_the_loss_of_a_tenth_of_the_pool_in_each_step(seed, notice_s):
    with in_blocks():
        assert max(waits_under_churn(seed, 1, notice_s, period_s=16)) < 1.5 * 16


@pytest.mark.slow
def test_the_first_story_fails_if_nothing_is_done_for_an_overdue_checkpoint():
    with in_blocks(), plant(overdue.clear_the_way, wrappers.gives(False)):
        assert max(waits_under_churn(0, 2, 0)) > 1.5 * PERIOD_S

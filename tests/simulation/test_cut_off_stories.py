"""A spare that the members cannot reach is asked for nothing that they can get elsewhere."""

import pytest

from samestep.core.entries import Policy, StateSource

from .shards import ShardedJob, with_pieces
from .test_notice_stories import comes_to
from .world import World


@pytest.mark.parametrize("copies", [1, 2])
def test_pieces_come_from_the_checkpoint_and_not_from_a_cut_off_spare(copies):
    policy = Policy(3, deadline_s=3, machine_timeout_s=1, keep_every=3, self_test=False)
    sizes = {"workers": [1] * 3, "steps": 1000, "slots": 6, "copies": copies}
    with with_pieces(is_shared=True):
        job = ShardedJob(World(0), coordinators=1, policy=policy, compute_s=0.05, **sizes)
        world, history = job.world, job.referee.history
        comes_to(job, 8)
        for agent in job.agents():
            agent.die()
        job.start_agents()
        assert world.run(30, lambda: history.view.source is StateSource.CHECKPOINT)
        assert world.run(30, lambda: job.agents()[0].member.context.pieces.stock)
        others = [f"a{number}" for number in range(1, 3)] + ["spare"]
        world.cut([link for x in others for link in (("a0", x), (x, "a0"))], 10**6)
        job.agents()[0].local_workers[0].crash()  # It is left with pieces, and nothing else.
        for agent in job.agents()[1:]:
            agent.die()
        job.homes["spare"] = type(home := job.homes["a0"])("spare", 1, files=home.files)
        job.start_agents()
        assert world.run(60, lambda: history.cursor > 12)

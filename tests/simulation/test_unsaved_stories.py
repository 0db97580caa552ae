"""A job does not train on for long while its checkpoints fail."""

from math import inf

from samestep.core.entries import Policy
from samestep.core.errors import Exit

from .job import Job
from .world import World


def with_a_full_disk(seconds):
    policy = Policy(1, self_test=False)
    job = Job(
        World(0), coordinators=1, workers=[1], policy=policy, steps=1000, slots=2, compute_s=5.0
    )
    assert job.world.run(60, lambda: job.referee.history.cursor)
    job.referee.excused.add(Exit.FAILED)
    job.homes["a0"].full_until = job.world.now + seconds
    return job.world, job.referee.history


def test_checkpoints_that_fail_for_ten_minutes_stop_the_job():
    world, history = with_a_full_disk(inf)
    assert not world.run(300 + 570, lambda: history.last_halt)
    assert world.run(120, lambda: history.last_halt)
    assert history.last_halt.code is Exit.FAILED
    assert "for 10 minutes: no space left" in history.last_halt.reason


def test_a_shorter_outage_only_delays_a_checkpoint():
    world, history = with_a_full_disk(330)
    assert world.run(330 + 90, lambda: len(history.checkpoints) == 2)
    assert history.last_halt is None

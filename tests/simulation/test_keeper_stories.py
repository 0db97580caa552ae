from samestep.core.entries import Policy

from .donors import CountingJob
from .world import World


def test_a_job_with_a_keeper_saves_sooner_however_long_its_steps_compute():
    policy = Policy(1, checkpoint_every_s=300.0, self_test=False)
    layout = {"coordinators": 1, "workers": (3,), "steps": 99, "slots": None, "compute_s": 1.0}
    job = CountingJob(World(0), policy=policy, **layout)
    history, job.mark = job.referee.history, (0, 100)
    assert job.world.run(90, lambda: max(history.checkpoints, default=0) > 40)
    assert max(history.checkpoints) - sorted(history.checkpoints)[-2] < 20

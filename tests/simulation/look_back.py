"""Runs a finished job again with `--until` at a step that it has passed, as `fork` does too."""

from msgspec.structs import replace

from samestep.core.entries import StateCheck, digest_of
from samestep.core.errors import Exit

from .world import require


def look_back(job, kind):
    """The program may be edited, so that the last update before that step is another."""
    world, random, referee = job.world, job.world.random, job.referee
    history, step = referee.history, random.randrange(job.end)
    if job.start.settings.stateless or Exit.NOT_REPRODUCIBLE in referee.excused:
        return
    if referee.drifts.happened:
        return
    true_digest, finish = referee.digest_of_state(step), history.halt
    pieces = referee.digest_of_pieces(step)  # `samestep run` gets these from the job's own edition.
    vouched = StateCheck(digest_of([("weights", true_digest)]), b"", (), pieces=pieces).whole
    world.note("look back", step)
    for agent in job.agents():
        agent.die()
    if step and random.random() < 0.5:
        job.start = replace(job.start, code={"train.py": 3})
        job.habits.strays_at = step
        referee.excused.add(Exit.NOT_REPRODUCIBLE)
    referee.excused.add(Exit.STOPPED)
    job.policy, referee.ending = replace(job.policy, until=step, until_state=vouched), None
    job.start_agents()

    def is_over():
        halt = history.last_halt
        return job.ended() or (halt != finish and f"stopped at step {step}," in halt.reason)

    faults = kind(job, budget=random.choice([0, 2, 6]))
    faults.kinds = [each for each in faults.kinds if each not in ("misbehave", "drift")]
    world.run(6 * job.policy.machine_timeout_s, is_over)
    faults.end()
    require(is_over() or world.run(180, is_over), f"--until never stopped: {job.stuck()}")
    saved = history.checkpoints.get(step)
    require(saved or job.ended(), "--until stopped without its checkpoint")
    require(
        not saved or job.carried.digest_of_state(saved) == true_digest,
        "--until saved a state that the job never had",
    )

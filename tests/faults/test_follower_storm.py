"""Random pauses and kills, faster than followers catch up, strike whoever is at whatever phase."""

import os
import random
import signal
import time
from contextlib import suppress

import pytest

from .cluster import HERE

STEPS = 150
pytestmark = pytest.mark.slow


def storm(job, draw, *, kills):
    """Goes on until the job is near its end."""
    while (status := job.status()).committed_steps < STEPS - 20:
        workers = [each.pid for each in status.workers if each.pid]
        agent = draw.choice(job.agents)
        victim = draw.choice([*workers, job.processes[agent].pid])
        with suppress(ProcessLookupError):
            if not kills or draw.random() < 0.7:
                os.kill(victim, signal.SIGSTOP)
                time.sleep(draw.uniform(0.1, 1))
                os.kill(victim, signal.SIGCONT)
            elif victim in workers:
                os.kill(victim, signal.SIGKILL)
            else:
                job.restart(agent)
        goal = status.committed_steps + draw.randint(1, 6)
        job.status(lambda status, goal=goal: status.committed_steps >= goal)


@pytest.mark.parametrize("kills", [False, True])
@pytest.mark.parametrize("script", ["program.py", "training_program.py"])
def test_a_storm_changes_no_bit_and_pauses_restart_nothing(make, script, kills):
    program = {"balance": True, "slots": 12, "steps": STEPS}
    calm = make(machines=1, coordinators=1, program=program)
    job = make(machines=4, workers=2, checkpoint_every=2, program=program | {"slot_ms": 15})
    calm.script = job.script = HERE / script
    calm.start()
    job.start().status(lambda status: status.committed_steps >= 5)
    storm(job, random.Random(0), kills=kills)
    assert job.result() == calm.result()
    assert "the others cover" in job.log()
    if not kills:
        assert len(job.passed("starting")) == 8
        assert len(job.passed("committed")) == 8 * STEPS

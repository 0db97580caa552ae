"""A pause for an overdue checkpoint, on real processes."""

import pytest

from samestep.core.entries import Checkpoint, StateSource, View

from .cluster import Cluster
from .test_followers import balancing, ends_as_without_faults


class Overdue(Cluster):
    """A checkpoint is overdue as soon as it is due."""

    hook = """
import sys
if "coordinator" in sys.argv:
    from samestep.protocol.leader.checkpoints.checkpoint_schedule import CheckpointSchedule
    CheckpointSchedule.put_off_s = lambda *_, **__: 1e9
"""


@pytest.mark.slow
def test_a_pause_drops_a_silent_machine_and_its_checkpoint_can_be_resumed_from(make, fault_free):
    job = balancing(make, Overdue, checkpoint_every=0.2, min_machines=2)
    trap = job.hold("computing", 20, 5)
    late = job.trap("computing", 40, 0)
    job.pause(job.agent_of(5))
    job.caught(late)  # No time-out is what drops it.
    job.kill(*job.agents)
    trap.release(), late.release()
    job.start()
    assert ends_as_without_faults(job, fault_free)
    views = job.ledger(View)
    paused = {each.step for each in job.ledger(Checkpoint) if each.paused}
    resumed = next(each for each in views if each.source is StateSource.CHECKPOINT)
    assert resumed.start in paused and resumed.start > 20
    assert any(len(each.machines) == 2 for each in views)

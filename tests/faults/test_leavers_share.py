"""A checkpoint counts though a machine leaves with notice while it writes its share."""

import pytest

from .test_departures import LONG, PATIENT, drain, exit_code, has_notices
from .test_sharded import Sharded, unbroken  # noqa: F401

pytestmark = pytest.mark.slow


class SlowShare(Sharded):
    hook = """
import os, sys, time
if "agent" in sys.argv and any(each.endswith("agent-2") for each in sys.argv):
    from samestep.storage.checkpoints import Checkpoints
    def put(self, step, *rest, put=Checkpoints.put, **options):
        while step and not os.path.exists("written"):
            time.sleep(0.02)
        return put(self, step, *rest, **options)
    Checkpoints.put = put
if "coordinator" in sys.argv:  # As if the notice were too short for another step.
    from samestep.protocol.leader.membership import departures
    departures.can_wait = lambda *_: False
"""


def test_a_job_resumes_from_a_share_that_outlived_its_workers(make, unbroken, tmp_path):  # noqa: F811
    saving = {"checkpoint_every": 0.001, "checkpoint_dir": tmp_path / "shared"}
    job = make(SlowShare, machines=3, min_machines=2, **PATIENT | saving)
    trap, later = job.hold("contributed", 4, 0), job.trap("contributed", 7, 0)
    drain(job, "--dir", job.folder / "agent-2", *LONG)
    has_notices(job, 1)
    job.reviewed()
    trap.release()
    job.caught(later)
    assert job.status().machines == 2 and job.alive("agent-2")
    (job.folder / "written").touch()
    assert exit_code(job, "agent-2") == 0
    job.status(lambda status: 1 in status.checkpoints)
    job.kill("agent-0", "agent-1")
    assert job.start().result() == unbroken()
    assert job.went_back_to()[0] == 1

"""The limits of `tests/simulation/test_limit_stories.py`, on real processes and disks."""

import shutil

import pytest

from samestep.core.errors import Exit
from tests.interface.small_jobs import run, write

from .test_departures import drain, exit_code, has_notices

pytestmark = pytest.mark.slow


def test_ranks_that_all_hang_for_good_fail_the_job(shell):
    write(shell, loop="if n == 5: time.sleep(9999)")
    job = run(shell, "--deadline", 0.05, workers=1, code=1)
    assert "in the last of 4 tries at step 6" in job.err


def test_a_donor_with_notice_does_not_wait_for_an_heir_that_never_starts(make, fault_free):
    job = make(machines=1, coordinators=1, deadline=600, machine_timeout=3)
    trap = job.hold("between", 5, 0)
    heir = job.trap("starting", 0, 0)
    job.start("agent-1").status(lambda status: len(status.agents) == 2)
    drain(job, "--dir", job.folder / "agent-0", "--within", 8)
    has_notices(job, 1)
    trap.release()
    assert exit_code(job, "agent-0") == 0
    job.caught(heir)
    heir.release()
    assert job.result() == fault_free(job)
    assert not job.passed("replayed", 0)


def test_a_fourth_machine_saves_if_three_disks_hang(make, fault_free):
    job = make(machines=4, coordinators=1, deadline=1)
    last = job.hold("between", 5, 3)
    hung = [job.trap("writing", 12, job.agent_of(rank)) for rank in range(3)]
    last.release()
    assert job.status(lambda status: status.state == "finished").checkpoints == [0, 12]
    for trap in hung:
        trap.release()
    assert job.result() == fault_free(job)


def test_a_job_goes_on_without_a_machine_that_cannot_list_its_checkpoints(make, fault_free):
    options = {"min_machines": 1, "machine_timeout": 1.5, "program": {"slots": 4}}
    job = make(machines=2, coordinators=1, **options)
    traps = job.trap("between", 5, 1), job.hold("between", 5, 0)
    job.caught(traps[0])
    for name in "agent-0", "agent-1":
        shutil.rmtree(job.folder / name / "checkpoints")
    (loop := job.folder / "agent-1/checkpoints").symlink_to(loop)
    job.until(lambda: "cannot list" in job.log("agent-1"), "a look at the folder")
    job.kill(*(each.pid for each in traps))
    assert job.status(lambda status: status.committed_steps > 7).machines == 1
    assert job.ends(Exit.FINISHED).digest == fault_free(job).digest

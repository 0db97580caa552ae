"""What a review has settled stays settled when only the shared folder is left."""

import pytest

from tests.faults.test_wrong_states import UNTIMED, Job
from tests.interface.small_jobs import result, write

pytestmark = pytest.mark.slow


def test_a_resume_on_empty_disks_goes_on_after_a_review_that_ended_in_doubt(shell):
    before = "assert os.path.exists('go') or not os.path.exists('changed')"
    write(
        shell, before=before, loop="if (n, job.rank) == (7, 0) and once('changed'): state['w'] += 1"
    )
    rest = "--coordinators", 1, "--machines", 3, *UNTIMED, "--checkpoint-dir", "shared", "train.py"
    assert "had a wrong state" in shell.run("run", "--dir", "first", *rest, code=1).err
    (shell.folder / "go").touch()
    assert "sound, resume it" in shell.run("run", "--dir", "second", *rest, code=4).err
    resumed = shell.run("run", "--dir", "third", *rest)
    assert result(resumed) == result(shell.run("run", "--dir", "sound", *rest[:-3], "train.py"))


def test_a_review_that_failed_before_a_runs_first_commit_stops_a_start_on_empty_disks(shell):
    def job(*options):
        factor = "1.5 if step.number in (2, 8) and is_faulty() else 1"
        return Job(shell, "--checkpoint-dir", "shared", "--no-self-test", *options, factor=factor)

    spoilt = "Step 2 is the first that is wrong"
    job("--until", 8).with_fault(code=75)
    (shell.folder / "chosen").unlink()
    assert spoilt in job("--audit", 1).with_fault(code=4).err
    shell.run("verify", "--dir", "shared", code=1)
    assert spoilt in job().run(code=4, folder="empty").err

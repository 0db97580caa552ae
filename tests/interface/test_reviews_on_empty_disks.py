"""What a review has settled stays settled when only the shared folder is left."""

import pytest

from tests.interface.small_jobs import result, write
from tests.open.test_faulty_hardware import UNTIMED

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

"""Runs that a release wrote. Each reason names the bug's file in journal/bugs."""

import json
import shutil
import tarfile

import pytest

from tests.postmortem.test_released_runs import RELEASED

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("leave_nothing")]


@pytest.mark.xfail(reason="upgrade-with-new-folder-strands-checkpoints", strict=False)
def test_an_old_runs_checkpoints_follow_it_to_another_shared_folder(shell):
    with tarfile.open(RELEASED / "d97963f.tar.xz") as archive:
        archive.extractall(shell.folder, filter="data")
    shutil.copy(RELEASED / "numpy_job.py", shell.folder)
    record = shell.folder / "both/run.json"  # It names the place where the archive was made.
    here = {"checkpoint_dir": str(shell.folder / "both-shared")}
    record.write_text(json.dumps(json.loads(record.read_text()) | here))
    shell.run("run", "--dir", "both", "--checkpoint-dir", "new", "numpy_job.py")
    shell.run("verify", "--dir", "both")

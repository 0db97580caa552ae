"""A fork names the carried data that the release of its parent did not save whole."""

import shutil
import tarfile

import numpy as np
import pytest

from tests.open.expected import expect, open_bug
from tests.postmortem.test_released_runs import RELEASED

pytestmark = pytest.mark.slow


def unpack(shell, name, script):
    with tarfile.open(RELEASED / f"{name}.tar.xz") as archive:
        archive.extractall(shell.folder, filter="data")
    shutil.copy(RELEASED / script, shell.folder)
    return script


def test_a_fork_at_a_checkpoint_runs_nothing_and_names_what_it_lacks(shell):
    script = unpack(shell, "32862d7-carrying", "collecting_job.py")
    assert (
        "replaying" not in shell.run("fork", "collecting", "--at", 5, "--dir", "fork", script).err
    )
    assert "without `totals`" in shell.run("run", "--dir", "fork", script, code=2).err


@open_bug("rebuilt-fork-of-old-job-refused")
def test_it_has_a_list_that_was_never_saved(shell):
    script = unpack(shell, "32862d7-carrying", "collecting_job.py")
    shell.run("fork", "collecting", "--at", 3, "--dir", "fork", script)
    job = shell.start("run", "--dir", "fork", "--coordinators", 1, script)
    if code := job.process.wait():
        assert code == 2 and "this fork begins without `totals`" in job.err
    expect(code == 0)
    assert np.load(shell.folder / "totals.npy").tolist() == list(range(4, 49, 4))


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_its_callback_collects_each_step_once(shell, is_upgraded):
    script = unpack(shell, "1c1192f-delivered", "delivered_job.py")
    if is_upgraded:
        line = "run", "--dir", "delivered", "--workers", 2, "--trust"
        assert "did not save of `rows`" in shell.run(*line, script, code=2).err
        assert str(list(range(12))) in shell.run(*line, "--recover", "origin", script).out
    shell.run("fork", "delivered", "--at", 4, "--dir", "fork", script)
    line = "run", "--dir", "fork", "--coordinators", 1, "--trust", script
    if is_upgraded:
        assert str(list(range(12))) in shell.run(*line).out
    else:
        assert "did not save of `rows`" in shell.run(*line, code=2).err

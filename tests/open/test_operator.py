"""Open bugs of the operator's tools. Each reason names the bug's file in journal/bugs."""

import os
import shutil
import subprocess
import sys

import pytest

pytestmark = pytest.mark.slow
RUN = "run", "--coordinators", 1, "--dir"


@pytest.fixture
def user():
    """Runs samestep as root, but bound by file modes and owners as any other user is."""
    rights = "--bounding-set=-dac_override,-dac_read_search,-fowner,-chown"
    drop = "setpriv", rights, "--inh-caps=-all"
    if os.getuid() or not shutil.which(drop[0]) or subprocess.call([*drop, "true"]):
        pytest.skip("it needs a root that can give files away, and give up its rights")
    return *drop, sys.executable, "-m", "samestep"


@pytest.mark.xfail(reason="others-cannot-read-run", strict=True)
def test_another_user_can_read_a_finished_run(shell, user):
    shell.run(*RUN, "run", shell.script, umask=0o022)
    for path in shell.folder / "run", *(shell.folder / "run").rglob("*"):
        os.chown(path, 4243, -1)
    for tool in "status", "steps", "verify":
        shell.run(tool, "--dir", "run", program=user)

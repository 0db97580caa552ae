"""What is left of a share that one host has not mounted, and of copies of a shared folder."""

import shutil

import pytest

from tests.launcher.hosts import steps_in

pytestmark = pytest.mark.slow


@pytest.mark.xfail(strict=True, reason="copy-follows-original-again")
def test_a_backup_in_a_former_place_that_gets_a_new_folder_does_not_follow_its_original(shell):
    def run(folder, *options, code=75):
        shell.run("run", "--dir", folder, "--coordinators", 1, *options, shell.script, code=code)

    run("A/run", "--checkpoint-dir", "A/shared", "--until", 4)
    (shell.folder / "A").rename(shell.folder / "B")
    run("B/run", "--until", 8)
    shutil.copytree(shell.folder / "B", shell.folder / "A")
    run("B/run", code=0)
    run("A/run", "--checkpoint-dir", "new", "--until", 12)
    assert steps_in(shell.folder / "new") == 12

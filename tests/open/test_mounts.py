"""What is left of a share that one host has not mounted, and of copies of a shared folder."""

import shutil

import pytest

from tests.launcher.hosts import steps_in
from tests.launcher.test_shared_folder import launch_without_the_leaders_share

pytestmark = pytest.mark.slow


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="first-start-without-share")
def test_the_leaders_own_host_does_not_confirm_a_stop_that_the_share_never_got(shell):
    blind, other, _ = launch_without_the_leaders_share(shell)
    other.ends_with(1)
    blind.ends_with(1)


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

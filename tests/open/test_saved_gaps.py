"""Writes that no choice of the job's can put right, and refusals of correct reruns."""

import pytest

from tests.interface.small_jobs import write
from tests.launcher.test_until_before_an_edit import launch_back_with_other_arguments
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow


@open_bug("launch-refuses-until-before-an-edit")
def test_a_launch_on_two_hosts_with_other_arguments_stops_at_any_earlier_step(shell):
    first = launch_back_with_other_arguments(shell, hosts=2)
    if (code := first.process.returncode) != 75:
        assert code == 2 and "the ledger has no state of step 3" in first.err
    expect(code == 75)


@open_bug("own-export-taken-for-edit-rest")
def test_a_kill_is_survived_after_a_subprocess_has_rewritten_an_input_read_by_descriptor(shell):
    loop = "n == 3 and os.system('echo 3 > latest.txt'); n == 6 and die_once()"
    write(shell, before="os.open('latest.txt', os.O_RDONLY)", loop=loop)
    (shell.folder / "latest.txt").write_text("none")
    job = shell.start("run", "--dir", "run", "--coordinators", 1, "--workers", 1, "train.py")
    if code := job.process.wait():
        assert code == 2 and "latest.txt has changed" in job.err
    expect(code == 0)

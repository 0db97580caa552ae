"""Writes that no choice of the job's can put right, and refusals of correct reruns."""

import pytest

import samestep
from tests.interface.small_jobs import run, write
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


@open_bug("fork-after-the-last-state-is-unchecked")
def test_a_fork_after_the_last_recorded_state_has_the_jobs_state(shell):
    before = 'state["large"], rate = np.zeros(3 << 20), int(os.environ.get("RATE", 0))'
    write(shell, before=before, loop="state['w'] += rate * (n >= 9); assert n < 10")
    shell.environment["RATE"] = "1"
    run(shell, workers=1, code=1)
    del shell.environment["RATE"]
    shell.run("fork", "run", "--at", 10, "--dir", "fork")
    expect(samestep.load_state(shell.folder / "fork", 10)["w"][0] == 11)


@open_bug("fork-after-the-last-state-is-unchecked")
def test_so_has_one_whose_update_looked_at_a_file_that_is_gone(shell):
    loop = "state['w'] += n >= 9 and os.path.exists('boost'); assert n < 10"
    write(shell, before='state["large"] = np.zeros(3 << 20)', loop=loop)
    (shell.folder / "boost").touch()
    run(shell, workers=1, code=1)
    (shell.folder / "boost").unlink()
    shell.run("fork", "run", "--at", 10, "--dir", "fork")
    expect(samestep.load_state(shell.folder / "fork", 10)["w"][0] == 11)


@open_bug("fork-with-the-old-script-fails-after-a-fix-rest")
def test_the_script_that_crashed_forks_a_job_whose_fix_crashed_too(shell):
    large = 'state["large"] = np.zeros(3 << 20)'
    for crash in 10, 14:
        write(shell, before=large, loop=f"assert n < {crash}", steps=20)
        run(shell, workers=1, code=1)
    write(shell, before=large, loop="assert n < 10", steps=20)
    fork = shell.start("fork", "run", "--at", 9, "--dir", "fork", "--", "train.py")
    code = fork.process.wait()
    assert code == 0 or (code == 2 and "no state of step 9" in fork.err), fork.err
    expect(code == 0)
    assert samestep.load_state(shell.folder / "fork", 9)["w"][0] == 9

"""`replay` and `fork` say what they will compute, and `status` what there is to start from."""

import pytest

from samestep import load_state
from tests.interface.small_jobs import run, status, write

pytestmark = pytest.mark.slow


def test_a_rerun_says_how_much_it_computes_and_repeats_no_guarded_work(shell):
    loop = """
        if n % 3 == 2:
            job.evaluate(samestep.Manifest.from_counts([2]), lambda part: {"w": state["w"][0]})
        if job.rank == 0 and not step.replayed:
            with open("written", "a") as file:
                file.write(f"{n} ")
    """
    write(shell, loop=loop)
    run(shell, "--keep-every", 4)
    written = (shell.folder / "written").read_text()
    for line, steps in [
        (("replay", "--dir", "run", "--step", 6), "3 of the job's steps, 4 to 6"),
        (("replay", "--dir", "run", "--step", 11), "4 of the job's steps, 8 to 11"),
        (("fork", "run", "--at", 3, "--dir", "fork"), "3 of the job's steps, 0 to 2"),
    ]:
        assert f"replaying {steps}, which takes about 0:00:0" in shell.run(*line).err
        assert (shell.folder / "written").read_text() == written


def test_status_lists_the_checkpoints_that_exist(shell):
    def on_disk():
        paths = (shell.folder / "run/agent-0/checkpoints").glob("*.safetensors")
        return {int(path.name.split("-")[1]): path for path in paths}

    wait = "while not os.path.exists('go') and n == 30: time.sleep(0.05)"
    write(shell, loop=f"time.sleep(0.02)\nif n == 3: job.checkpoint('early')\n{wait}", steps=40)
    job = shell.start("run", "--dir", "run", "--checkpoint-every", 0, "train.py")
    shell.status_when(lambda now: now.committed_steps > 30 and now.checkpoints == sorted(on_disk()))
    (shell.folder / "go").touch()
    job.ends_with(0)
    assert status(shell)["named"] == {"early": 4}
    on_disk()[4].unlink()
    assert (status(shell)["checkpoints"], status(shell)["named"]) == (sorted(on_disk()), {})


@pytest.mark.parametrize("ending", ["stopped", "failed"])
def test_a_job_is_replayed_and_forked_where_a_resume_changed_its_batch(shell, ending):
    """A run that fails leaves no checkpoint of that step, so only its commit has the state."""
    script, loop = shell.folder / "train.py", "state['w'] += n == 5 and os.path.exists('other')"
    before = """
        def gradient(part):
            if part.ids.size and state["w"][0] == 6 and os.path.exists("fail"): raise ValueError
            return {"g": np.ones(2) * len(part.ids)}
    """
    write(shell, before=before, loop=loop)
    if ending == "stopped":
        run(shell, "--until", 6, code=75)
    else:
        (shell.folder / "fail").touch()
        run(shell, code=1)
        (shell.folder / "fail").unlink()
    script.write_text(script.read_text().replace("batch=4", "batch=[(0, 4), (6, 8)]"))
    run(shell)
    for path in shell.folder.glob("run/*/checkpoints/step-000000006-*"):
        path.unlink()
    shell.run("replay", "--dir", "run", "--step", 5)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert load_state(shell.folder / "fork")["w"][0] == 6
    (shell.folder / "other").touch()
    assert "the state" in shell.run("fork", "run", "--at", 6, "--dir", "wrong", code=4).err

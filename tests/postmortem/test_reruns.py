"""`replay` and `fork` say what they will compute, and `status` what there is to start from."""

import pytest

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

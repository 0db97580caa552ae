"""The programs of docs/trainer.md, as they are printed."""

import re
from importlib.util import find_spec
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow
PAGE = (Path(__file__).parents[2] / "docs" / "trainer.md").read_text()
TRAINER, CALLBACK, ACCELERATE, LIGHTNING = re.findall(r"```python\n(.*?)```", PAGE, re.S)

DIES = """
        if (step.number, job.rank) == (11, 0) and Path("kill").exists():
            Path("kill").unlink()
            signal.raise_signal(signal.SIGKILL)
"""


def needs(name):
    return pytest.mark.skipif(not (find_spec("torch") and find_spec(name)), reason=f"needs {name}")


@pytest.mark.parametrize(
    "recipe",
    [
        pytest.param(ACCELERATE, marks=needs("accelerate"), id="accelerate"),
        pytest.param(LIGHTNING, marks=needs("lightning"), id="lightning"),
    ],
)
def test_a_recipe_learns_and_keeps_its_bits_through_a_kill_and_a_resume(shell, recipe):
    program = f"import signal\nfrom pathlib import Path\n{recipe}{DIES}"
    (shell.folder / "train.py").write_text(program)
    alone = shell.run("run", "--dir", "alone", "train.py")
    losses = [float(each) for each in re.findall(r"loss (\S+)", alone.out)]
    assert len(losses) == 5
    assert losses[-1] < losses[0] / 10

    (shell.folder / "kill").touch()
    first = shell.run("run", "--workers", 3, "--until", 20, "--dir", "run", "train.py", code=75)
    assert not (shell.folder / "kill").exists()
    second = shell.run("run", "--workers", 1, "--dir", "run", "train.py")
    assert second.out.splitlines()[-2:] == alone.out.splitlines()[-2:]
    assert "the program carries" not in first.err + second.err


@needs("lightning")
def test_a_lightning_module_sees_the_counters_that_its_own_trainer_would_give(shell):
    head = "    def training_step(self, batch, batch_idx):\n"
    shows = "        print('at', self.training, self.global_step, self.current_epoch, batch_idx)\n"
    (shell.folder / "train.py").write_text(LIGHTNING.replace(head, head + shows))
    seen = set(re.findall("at (.*)", shell.run("run", "--dir", "run", "train.py").out))
    expected = {f"True {step} {step // 8} {step % 8}" for step in range(40)}
    assert {each for each in seen if each.startswith("True")} == expected
    assert {f"False {8 * (epoch + 1)} {epoch} 0" for epoch in range(5)} <= seen


@needs("peft")
def test_the_trainer_example_runs_with_no_launcher_too_and_so_does_its_callback(shell):
    (shell.folder / "train.py").write_text(TRAINER)
    job = shell.run(*re.search(r"\$ samestep (.*)", PAGE)[1].split())
    assert "finished after 12 steps" in job.out
    adapter = shell.folder / "out" / "adapter_model.safetensors"
    saved = adapter.read_bytes()
    adapter.unlink()

    added = f"{CALLBACK}\ntrainer.add_callback(StopWhenFlat)\ntrainer.train()"
    (shell.folder / "plain.py").write_text(TRAINER.replace("trainer.train()", added))
    plain = shell.run("plain.py", program=shell.program[:1])
    assert adapter.read_bytes() == saved
    assert "starts again" not in plain.err  # It would have loaded the model twice.

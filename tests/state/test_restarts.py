"""Real workers, replaced and resumed after training has changed the model's layout and mode."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

pytest.importorskip("torch")
pytestmark = pytest.mark.slow

PROGRAM = Path(__file__).parent / "changing_model.py"


def run(folder, name, variant, *options):
    command = [Path(sys.executable).parent / "samestep", "run", "--workers", "2", "--dir", name]
    done = subprocess.run(
        [*command, *options, PROGRAM, variant], cwd=folder, capture_output=True, text=True
    )
    return done.returncode, done.stdout + done.stderr


def weights(result):
    code, output = result
    assert code == 0, output
    return re.findall(r"weights (\w{64})", output)[-1]


def test_a_kill_and_a_resume_give_the_same_weights(tmp_path):
    expected = weights(run(tmp_path, "clean", "clean"))
    assert weights(run(tmp_path, "kill", "kill")) == expected
    assert (tmp_path / "killed").exists()
    assert "weights" not in run(tmp_path, "resumed", "clean", "--until", "7")[1]
    assert weights(run(tmp_path, "resumed", "clean")) == expected


def test_one_rank_may_leave_eval_mode_on_only_if_the_loss_function_sets_the_mode(tmp_path):
    code, output = run(tmp_path, "allowed", "loss-sets-mode")
    assert code == 0, output
    code, output = run(tmp_path, "forgotten", "forgets")
    assert code == 4 and "model (train or eval mode) differs" in output

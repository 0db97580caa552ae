"""Ranks share a Trainer's evaluation where that changes no bit of its metrics."""

import json
from pathlib import Path

import pytest

from tests.trainer.test_trainer import OFFLINE, pytestmark, untimed

__all__ = ["pytestmark"]

SCRIPT = Path(__file__).with_name("evaluating_job.py")
BATCHES = 2 * 25
# It is installed, so that it is none of the program's code.
LIBRARY = """
import os
calls = iter(range(10**6))
def note(layer, *_):
    if not layer.training:
        with open("passes", "a") as file:
            file.write(os.environ["RANK"])
        if (os.environ["RANK"], next(calls)) == ("1", 1) and os.path.exists("kill"):
            os.remove("kill")
            os.kill(os.getpid(), 9)
"""


def run(shell, kind, workers, *, kills=False):
    """Returns the logs, the job's last line, and how many batches were computed."""
    (library := shell.folder / "site-packages").mkdir(exist_ok=True)
    (library / "forward_passes.py").write_text(LIBRARY)
    (folder := shell.folder / str(workers)).mkdir()
    if kills:
        (folder / "kill").touch()
    line = "run", "--workers", workers, "--dir", "run", SCRIPT, kind
    job = shell.start(*line, cwd=folder, env=OFFLINE | {"PYTHONPATH": str(library)}).ends_with(0)
    assert not (folder / "kill").exists()
    logs = untimed(json.loads((folder / "results").read_text()))
    digest = (job.out + job.err).partition("finished after")[2].splitlines()[0]
    return logs, digest, len((folder / "passes").read_text())


@pytest.mark.parametrize(
    ("kind", "on_each"),
    [("classifier", 2), ("sft", 2), ("drawing", 25), ("hooked", 25), ("rope", 14)],
)
def test_three_workers_get_the_bits_of_one(shell, kind, on_each):
    """Each rank computes the first batch and the last, and all from one that changes the model."""
    *wanted, alone = run(shell, kind, 1)
    *found, passes = run(shell, kind, 3)
    assert found == wanted and alone == BATCHES
    least = 2 * (3 * on_each + (23 if on_each < 25 else 0))
    assert least <= passes < least + 20  # A task that is overdue is given out again.


def test_the_others_take_over_the_batches_of_a_lost_worker(shell):
    assert run(shell, "causal", 3, kills=True)[:2] == run(shell, "causal", 1)[:2]

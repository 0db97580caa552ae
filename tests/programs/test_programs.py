"""Correct programs in many styles are not stopped, and faults do not change their results."""

import sys
from pathlib import Path

import numpy as np
import pytest

pytestmark = pytest.mark.slow

HERE = Path(__file__).parent
NUMPY_PROGRAMS = [
    "calls_next",
    "epochs_by_groupby",
    "groups_and_gathers",
    "pool_kmeans",
    "rank_shards",
    "writes_shards",
]
TORCH_PROGRAMS = [
    "adapters",
    "average_swapped_in",
    "distillation",
    "gan",
    "rate_from_step",
    "recurrent",
    "trainer_class",
    "validates_on_rank_zero",
    "weight_averaging",
]


class Program:
    """Runs one of this folder's programs, each time in a new folder, and returns its result."""

    def __init__(self, shell, name):
        self.shell, self.script = shell, HERE / f"{name}.py"

    def unbroken(self, workers):
        self.shell.run("run", "--dir", "unbroken", "--workers", workers, self.script)
        return self._take_result()

    def killed_and_resumed(self):
        command = "run", "--dir", "broken", "--workers", 2
        self.shell.run(*command, "--until", 11, self.script, env={"DIE_AT": "6"}, code=75)
        assert (self.shell.folder / "died").exists()
        self.shell.run(*command, self.script)
        return self._take_result()

    def bare(self):
        self.shell.run(self.script, program=(sys.executable, HERE / "bare.py"))
        return self._take_result()

    def _take_result(self):
        """Also removes the program's files, so that the next run has to write its own."""
        result = np.load(self.shell.folder / "result.npy")
        for path in self.shell.folder.glob("*.np[yz]"):
            path.unlink()
        assert np.isfinite(result).all()
        return result


@pytest.mark.parametrize("name", NUMPY_PROGRAMS)
def test_faults_change_no_bit_of_a_numpy_program(shell, name):
    program = Program(shell, name)
    workers = 2 if name == "rank_shards" else 1  # Its data depend on the world size.
    np.testing.assert_array_equal(program.unbroken(workers), program.killed_and_resumed())


@pytest.mark.parametrize("name", TORCH_PROGRAMS)
def test_a_torch_program_trains_through_faults_as_bare_pytorch_does(shell, name):
    pytest.importorskip("torch")
    program = Program(shell, name)
    # Autograd adds the slots in another order, so the last bits differ.
    np.testing.assert_allclose(program.killed_and_resumed(), program.bare(), rtol=0, atol=1e-5)


def test_early_stopping_picks_the_same_model_through_faults(shell):
    pytest.importorskip("torch")
    program = Program(shell, "early_stopping")
    np.testing.assert_array_equal(program.unbroken(workers=1), program.killed_and_resumed())

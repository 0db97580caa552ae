"""Real processes, through the `shell` fixture."""

import shutil
from pathlib import Path

import pytest


@pytest.fixture
def train(shell):
    """Runs a copy of `model_job.py`, which a test may then edit.

    There is no self-test, so that the steps that a run prints are those that it had to run.
    """
    shutil.copy(Path(__file__).with_name("model_job.py"), shell.folder / "job.py")

    def train(folder, *options, args=(), code=0):
        line = (
            "run",
            "--dir",
            folder,
            "--coordinators",
            1,
            "--no-self-test",
            *options,
            "job.py",
            *args,
        )
        return shell.run(*line, code=code)

    return train


@pytest.fixture
def digest(shell):
    return lambda folder: shell.run("status", "--dir", folder, "--json").json["digest"]

"""The package as a user gets it, with nothing of the checkout or its environment."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.mark.slow
@pytest.mark.parametrize("source", ["wheel", "git"])
def test_an_installed_copy_runs_a_job(shell, source):
    def call(*line):
        subprocess.run(line, cwd=shell.folder, check=True)

    call("git", "clone", "--quiet", ROOT, "clone")
    if source == "wheel":
        call(sys.executable, "-m", "build", "--outdir", "dist", "clone")
        (package,) = (shell.folder / "dist").glob("*.whl")
    else:
        package = f"git+{(shell.folder / 'clone').as_uri()}"
    call(sys.executable, "-m", "venv", "venv")
    call("venv/bin/pip", "install", "--quiet", package)
    shutil.rmtree(shell.folder / "clone")
    shutil.copy(shell.script, shell.folder / "job.py")

    installed = {"program": [shell.folder / "venv/bin/samestep"], "env": {"PATH": ""}}
    run = shell.run("run", "--dir", "run", "--machines", 2, "--workers", 2, "job.py", **installed)
    assert run.out.count(f"total {shell.total},") == 4
    assert shell.run("status", "--dir", "run", "--json", **installed).json["state"] == "finished"
    assert "launch" in shell.run("--help", **installed).out
    shutil.rmtree(shell.folder / "venv")

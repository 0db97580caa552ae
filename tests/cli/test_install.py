"""The package as a user gets it, with nothing of the checkout or its environment."""

import runpy
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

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


def test_a_wheel_does_not_claim_a_python_older_than_the_one_that_built_it(monkeypatch):
    given = {}
    tools = SimpleNamespace(Extension=lambda *_, **__: None, setup=given.update)
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, "setuptools", tools)
        patch.setattr(sys, "version_info", SimpleNamespace(major=3, minor=13))
        runpy.run_path(ROOT / "setup.py")
    assert given["options"]["bdist_wheel"]["py_limited_api"] == "cp313"

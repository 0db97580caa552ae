"""What a failure leaves is kept and shown, by the plugin in a real run of pytest."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from . import remains, results

TESTS = """
import subprocess, sys, tempfile
from pathlib import Path

def test_that_passes(tmp_path):
    (tmp_path / "agent.log").write_text("all is well")

def test_that_fails(tmp_path):
    job = [sys.executable, "-m", "samestep", "run", "--dir", tmp_path / "run", {script!r}]
    subprocess.run(job, check=True, cwd=tmp_path)
    (other := Path(tempfile.mkdtemp(), "agent.log")).write_text("its last " + "words")
    assert False, f"see {{other}}"
"""


@pytest.mark.slow
def test_a_failure_leaves_its_logs_and_ledgers(shell):
    (shell.folder / "tests").mkdir()
    (shell.folder / "tests/test_two.py").write_text(TESTS.format(script=shell.script))
    (shell.folder / "pytest.ini").touch()
    variables = {"PYTHONPATH": str(Path(__file__).parents[2]), "TMPDIR": str(shell.folder)}
    line = "-p", "tests.scheduling.plugin", "-n", 1, "--results", "left"
    run = shell.run(*line, program=[sys.executable, "-m", "pytest"], env=variables, code=1)
    assert "its last words" in run.out and "after 20 commits: Halt(" in run.out
    assert "all is well" not in run.out
    (kept,) = (shell.folder / "left/failures").iterdir()
    assert "assert False" in (kept / "failure.txt").read_text()
    (copy,) = kept.glob("test_that_fails*/run")
    subprocess.run([*shell.program, "verify", "--dir", copy], check=True)
    assert len(results.read(shell.folder / "left" / results.NAME)) == 2


def test_what_is_kept_is_bounded_and_logs_go_first(tmp_path, monkeypatch):
    monkeypatch.setattr(remains, "TEST_BYTES", 30_000)
    monkeypatch.setattr(remains, "LOG_BYTES", 15_000)
    (folder := tmp_path / "job").mkdir()
    (folder / "agent.log").write_text("early\n" * 10_000 + "late")
    for name, size in ("small", 9000), ("large", 10_000):
        (folder / name).write_bytes(bytes(size))
    os.mkfifo(folder / "pipe")
    copies = remains.keep([folder], tmp_path / "kept")
    assert {x.name: x.stat().st_size for x in copies} == {"agent.log": 15_000, "small": 9000}
    assert remains.describe(copies, tmp_path / "kept").endswith("early\nlate\n")

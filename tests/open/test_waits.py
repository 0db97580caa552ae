"""Repeated calls. Each reason names a file in journal/bugs."""

import subprocess
import sys

import pytest

from tests.interface.small_jobs import write

pytestmark = pytest.mark.slow


@pytest.mark.xfail(reason="calls-repeated-without-fault", raises=AssertionError)
def test_plain_python_runs_the_first_lines_once(shell):
    write(shell, steps=2)
    script = shell.folder / "train.py"
    script.write_text("print('first line', flush=True)\n" + script.read_text())
    shell.environment.pop("PYTHONHASHSEED", None)
    job = shell.start("train.py", program=(sys.executable,), stdin=subprocess.DEVNULL)
    assert job.ends_with(0).out.count("first line") == 1

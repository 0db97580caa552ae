"""Limits that the fixes have left. Each reason names the bug's file in journal/bugs."""

import subprocess
import sys

import pytest

from tests.interface.small_jobs import write

pytestmark = pytest.mark.slow


def rewrite(shell, old, new):
    script = shell.folder / "train.py"
    assert old in script.read_text()
    script.write_text(script.read_text().replace(old, new, 1))


STARTS = {
    "a notebook": ("-c", "exec(open('train.py').read())"),
    "a debugger": ("-m", "pdb", "-c", "break 9", "-c", "continue", "train.py"),  # Never reached.
    "a pipe": ("train.py",),
}


@pytest.mark.xfail(reason="plain-python-keeps-hash-seed", raises=AssertionError)
@pytest.mark.parametrize("how", STARTS)
def test_plain_python_has_a_workers_hash_seed_however_it_is_started(shell, how):
    write(shell, steps=2, after="print('RANDOM', sys.flags.hash_randomization)")
    rewrite(shell, "import samestep", "began = time.time()\nimport samestep")
    shell.environment.pop("PYTHONHASHSEED", None)
    stdin = subprocess.PIPE if how == "a pipe" else subprocess.DEVNULL
    job = shell.start(*STARTS[how], program=(sys.executable,), stdin=stdin)
    job.process.communicate(timeout=120)
    assert "RANDOM 0" in job.ends_with(0).out

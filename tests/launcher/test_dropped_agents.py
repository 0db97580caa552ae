"""`run` does not wait for a machine that it will never start."""

import os
import signal

import pytest

from tests.interface.small_jobs import write

pytestmark = pytest.mark.slow
BEFORE = """
agent, seen = f"agent-{os.getppid()}", []
assert os.path.exists(agent) or not os.path.exists("busy")
once(agent)
"""


def test_a_run_that_cannot_do_without_an_agent_that_was_turned_away_exits(shell):
    loop = "seen.append((job.rank, n)); time.sleep(0.05)\n"
    loop += "if job.rank == 2 and len(seen) > 20: once('busy')"
    write(shell, before=BEFORE, loop=loop, steps=10**6)
    sizes = "--machines", 3, "--min-machines", 2, "--workers", 1, "--coordinators", 1
    job = shell.start("run", "--dir", "run", *sizes, "train.py")
    shell.until(lambda: len(list(shell.folder.glob("agent-*"))) == 3)
    shell.until(lambda: (shell.folder / "busy").exists())
    os.kill(int(next(shell.folder.glob("agent-*")).name.removeprefix("agent-")), signal.SIGKILL)
    assert "was turned away" in job.ends_with(2).err

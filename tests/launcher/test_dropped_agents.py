"""`run` does not wait for a machine that it will never start."""

import os
import signal
from types import SimpleNamespace

import pytest

from samestep.core.errors import UNWELCOME
from samestep.launcher.commands import Commands
from samestep.launcher.local import _WholeJob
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


def test_a_resize_brings_back_as_many_agents_as_it_asks_for(tmp_path, monkeypatch):
    monkeypatch.setenv("SAMESTEP_SECRET", "a secret that is long enough")
    options = SimpleNamespace(policy=lambda _: SimpleNamespace(min_machines=1))
    places = {"folder": tmp_path, "secret_file": None, "addresses": [], "coordinators": []}
    run = _WholeJob(Commands(options=options, machines=3, crew=3, **places), fresh=True, spares=0)
    status = SimpleNamespace(suspects=[], agents=[0, 1], state="running", shortage=None)
    run.client = SimpleNamespace(report=SimpleNamespace(status=status))
    monkeypatch.setattr(run, "_start", lambda _: None)

    def agents_for(machines):
        run.ensure_agents(machines)
        return len(run.agents)

    assert agents_for(3) == 3
    run.restart(run.agents[2], UNWELCOME)
    assert (agents_for(3), agents_for(4)) == (2, 4)

"""Everyone hears of the job's end, even one who is held up until the coordinators are gone."""

import asyncio
import json
import os
import signal
from contextlib import closing

import pytest

from samestep.client import Client, Target
from samestep.core.messages.agents import ResizeRequest, StopRequest
from samestep.storage.run_files import RunFiles
from samestep.transport.access import read_secret
from tests.interface import small_jobs
from tests.launcher.hosts import kill_all

pytestmark = pytest.mark.slow


def gated_run(shell):
    """Returns a job that waits in step 10, and the options that name it by its addresses."""
    options = "--dir", "run", "--deadline", 600
    job = shell.start("run", *options, *shell.endless, "--gate", "open")
    shell.status_when(lambda now: now.committed_steps == 10)
    addresses = ",".join(RunFiles(shell.folder / "run").note().coordinators)
    return job, addresses


def test_a_watch_by_addresses_ends_with_the_job(shell):
    job, addresses = gated_run(shell)
    options = "--coordinators", addresses, "--secret-file", "run/secret"
    watch = shell.start("status", "--watch", "--json", *options)
    shell.until(lambda: '"running"' in watch.out)
    watch.signal(signal.SIGSTOP)
    job.signal(signal.SIGTERM)
    (shell.folder / "open").touch()
    job.ends_with(75)
    watch.signal(signal.SIGCONT)
    assert json.loads(watch.ends_with(0).out.splitlines()[-1])["state"] == "stopped"


def test_a_stop_by_addresses_returns_though_the_coordinators_are_gone(shell, monkeypatch):
    job, addresses = gated_run(shell)
    request = Target.request

    def request_and_stall(*arguments):
        accepted = request(*arguments)
        (shell.folder / "open").touch()
        job.ends_with(75)
        return accepted

    monkeypatch.setattr(Target, "request", request_and_stall)
    target = Target.of_options(None, addresses, shell.folder / "run/secret")
    assert target.stop().state == "stopped"


def host_and_spare(shell):
    """Returns the two launchers of a job that waits in step 10, its target, and the spare's pid."""
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    address = shell.address()
    port = address.rpartition(":")[2]
    target = Target(None, (address,), shell.secret.encode())

    def launch(host):
        place = "--hosts", "127.0.0.[1-2]", "--host", host, "--port", port, "--dir", host
        options = "--coordinators", 1, "--spares", 1, "--deadline", 600
        return shell.start("launch", *place, *options, *shell.endless, "--gate", "open")

    first = launch("127.0.0.1")
    shell.status_when(lambda now: now.committed_steps == 10, target)
    last = launch("127.0.0.2")
    return first, last, target, shell.until(lambda: spares_of(target))[0]


def spares_of(target):
    return [agent.pid for agent in target.status(600).agents if agent.spare]


def test_a_spares_host_hears_of_a_stop_that_it_slept_through(shell):
    first, last, _, spare = host_and_spare(shell)
    last.signal(signal.SIGSTOP)
    os.kill(spare, signal.SIGKILL)
    first.signal(signal.SIGTERM)
    (shell.folder / "open").touch()
    first.ends_with(75)
    last.signal(signal.SIGCONT)
    last.ends_with(75)


def test_a_stopping_host_whose_spare_has_stopped_does_not_wait_for_a_leader(shell):
    first, last, _, _ = host_and_spare(shell)
    first.signal(signal.SIGKILL)
    last.signal(signal.SIGTERM)
    last.ends_with(75)
    kill_all(shell, first)


def test_a_watch_by_addresses_ends_when_the_job_is_killed(shell):
    job, addresses = gated_run(shell)
    options = "--coordinators", addresses, "--secret-file", "run/secret", "--timeout", 15
    watch = shell.start("status", "--watch", "--json", *options, env={"TEST_FOLDER": "apart"})
    try:
        shell.until(lambda: '"running"' in watch.out)
        kill_all(shell, job)
        assert json.loads(watch.ends_with(69).out.splitlines()[-1])["state"] == "unavailable"
    finally:
        watch.signal(signal.SIGKILL)


SLOW_HALT = """
import asyncio, os, sys
if "coordinator" in sys.orig_argv:
    from samestep.coordinator.shared_history import SharedHistory
    objection = SharedHistory.objection

    async def slowly(*arguments):
        open("halting", "w").close()
        while not os.path.exists("go"):
            await asyncio.sleep(0.02)
        return await objection(*arguments)

    SharedHistory.objection = slowly
"""


def test_a_resize_that_comes_too_late_is_refused_and_forgotten(shell):
    """The leader reads the shared history back before a good halt, and is held there."""
    (shell.folder / "slow").mkdir()
    (shell.folder / "slow/sitecustomize.py").write_text(SLOW_HALT)
    options = "--dir", "run", "--coordinators", 1, "--checkpoint-dir", "shared", "--until", 15
    slow = {"PYTHONPATH": str(shell.folder / "slow")}
    job = shell.start("run", *options, shell.script, env=slow)
    shell.until(lambda: (shell.folder / "halting").exists())
    (address,) = RunFiles(shell.folder / "run").note().coordinators

    async def resize():
        with closing(Client([address], read_secret(shell.folder / "run/secret"))) as client:
            await client.status(120)
            client.send(ResizeRequest(2))
            await client.status(120)  # So the leader has the request.
            (shell.folder / "go").touch()
            return await client.request(ResizeRequest(2), 120)

    assert asyncio.run(resize()) is False
    job.ends_with(75)
    assert RunFiles(shell.folder / "run").history().resize is None


SHOWS_THE_STOP = """
import sys
if "coordinator" in sys.orig_argv:
    from samestep.protocol.leader.leader import Leader

    def request_stop(leader, request=Leader.request_stop, **how):
        request(leader, **how)
        open("heard", "w").close()

    Leader.request_stop = request_stop
"""


@pytest.mark.parametrize("by_signal", [True, False])
def test_a_stop_that_meets_a_late_rank_saves_the_step_before_too(shell, by_signal):
    loop = """
        if n == 30:
            once(f"held-{job.rank}")
            while not os.path.exists(f"go-{job.rank}"): time.sleep(0.01)
    """
    before = 'gradient = lambda part: time.sleep(0.03) or {"g": np.ones(2)}'
    small_jobs.write(shell, before=before, loop=loop, steps=6000)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("slots=4", "slots=4, balance=True"))
    (hook := shell.folder / "hook").mkdir()
    (hook / "sitecustomize.py").write_text(SHOWS_THE_STOP)
    line = "run", "--dir", "run", "--machines", 2, "train.py"
    job = shell.start(*line, env={"PYTHONPATH": str(hook)} if by_signal else {})
    shell.until(lambda: len(list(shell.folder.glob("held-*"))) == 2)
    files = RunFiles(shell.folder / "run")
    target = Target(None, tuple(files.note().coordinators), read_secret(files.path / "secret"))
    if by_signal:
        job.signal(signal.SIGTERM)
        shell.until((shell.folder / "heard").exists)
    else:
        assert target.request(StopRequest(), 120)
    (shell.folder / "go-0").touch()
    shell.until(lambda: "the others cover for 127." in files.history().view.reason)
    (shell.folder / "go-1").touch()
    job.ends_with(75)
    stopped = small_jobs.status(shell)
    assert stopped["committed_steps"] - 1 in stopped["checkpoints"]

"""Two jobs follow each other on the same hosts and ports, and each host goes on at its own pace."""

import pytest

from samestep.client import Target
from samestep.storage.run_files import RunFiles
from tests.launcher.hosts import network_of_this_process
from tests.launcher.test_hosts_with_faults import with_hook

pytestmark = pytest.mark.slow
PROGRAM = """
import os, sys, time
import numpy as np, samestep

name, state = sys.argv[1], {"total": np.zeros(1)}

data = samestep.Manifest.from_counts([80])
with samestep.join(data, seed=1, global_batch=8, slots=4, state=state) as job:
    for step, sums in job.map_reduce(lambda part: {"x": float(ord(name) * part.ids.sum())}):
        state["total"] += sums["x"]
        with job.unhurried():
            while (name, step.number) == ("A", 5) and not os.path.exists("go on"):
                time.sleep(0.02)
"""
LINGER = """
import asyncio, os, sys
if "launch" in sys.orig_argv and "A0" in sys.orig_argv:
    from samestep.launcher.supervisor import Supervisor
    wind_down = Supervisor.wind_down

    async def late(self, end):
        while not os.path.exists("leave"):
            await asyncio.sleep(0.02)
        await wind_down(self, end)

    Supervisor.wind_down = late
"""


class Sweep:
    """Job A waits in step 5, and its first host's coordinators stay until they may leave."""

    def __init__(self, shell, hosts, *options, shared=False, pool=False):
        self._shell, self._shared = shell, shared or pool
        self.hosts = [f"{network_of_this_process()}.{at + 1}" for at in range(hosts)]
        self._options = *options, *(() if pool else ("--hosts", ",".join(self.hosts)))
        self.target = Target(None, (f"{self.hosts[0]}:29610",), shell.secret.encode())
        (shell.folder / "secret").write_text(shell.secret)
        shell.environment["SAMESTEP_SECRET_FILE"] = "secret"
        (shell.folder / "job.py").write_text(PROGRAM)
        (shell.folder / "other.py").write_text(PROGRAM)
        shell.environment |= with_hook(shell, LINGER)

    def launch(self, job, *places, script="job.py"):
        shared = ("--checkpoint-dir", f"shared-{job}") if self._shared else ()
        line = (
            "launch",
            *self._options,
            *shared,
            "--no-self-test",
            "--machine-timeout",
            60,
            "--host",
        )
        return [
            self._shell.start(*line, self.hosts[at], "--dir", f"{job}{at}", script, job)
            for at in places
        ]

    def allow(self, *names):
        for name in names:
            (self._shell.folder / name).touch()

    def check_second_job(self, commands):
        for each in commands:
            each.ends_with(0)
        folder = self._shell.folder
        alone = self._shell.run("run", "--dir", "alone", "job.py", "B").out
        assert {each.out for each in commands} - {""} == {alone}
        jobs = [
            {path.read_text() for path in folder.glob(f"{job}?/agent-*/samestep.job")}
            for job in "AB"
        ]
        assert len(jobs[1]) == 1 and jobs[0] != jobs[1]
        for ledger in folder.glob("B?/coordinator-?"):
            if (files := RunFiles(ledger)).ledgers():
                assert f"{files.history(may_be_behind=True).job:016x}\n" not in jobs[0]


def has_ended(command):
    return command.process.poll() is not None


@pytest.mark.parametrize("shared", [False, True])
def test_a_host_with_no_coordinator_comes_early_to_the_next_job(shell, shared):
    sweep = Sweep(shell, 2, "--coordinators", 1, shared=shared)
    sweep.allow("go on")
    first = sweep.launch("A", 0, 1)
    first[1].ends_with(0)
    [early] = sweep.launch("B", 1)
    shell.until(lambda: "waits for the next launch" in early.err)
    sweep.allow("leave")
    first[0].ends_with(0)
    sweep.check_second_job([early, *sweep.launch("B", 0)])


@pytest.mark.parametrize("shared", [False, True])
def test_the_next_jobs_coordinators_do_not_take_up_the_last_ones_ledger(shell, shared):
    sweep = Sweep(shell, 2, shared=shared)  # The first host has two of the three seats.
    sweep.allow("go on")
    first = sweep.launch("A", 0, 1)
    first[1].ends_with(0)
    [early] = sweep.launch("B", 1)
    shell.until(lambda: "waits for the next launch" in early.err or has_ended(early))
    assert Target.of_run(shell.folder / "A0").status(120).state == "finished"
    sweep.allow("leave")
    first[0].ends_with(0)
    sweep.check_second_job([early, *sweep.launch("B", 0)])


def test_a_majority_of_the_next_jobs_coordinators_comes_early(shell):
    sweep = Sweep(shell, 3)
    sweep.allow("go on")
    first = sweep.launch("A", 0, 1, 2)
    for each in first[1:]:
        each.ends_with(0)
    early = sweep.launch("B", 1, 2)
    shell.until(lambda: all("waits for the next" in x.err or has_ended(x) for x in early))
    sweep.allow("leave")
    first[0].ends_with(0)
    sweep.check_second_job([*early, *sweep.launch("B", 0)])


def test_two_pools_with_their_own_coordinators_follow_each_other(shell):
    sweep = Sweep(shell, 3, "--pool", "3-3", pool=True)
    sweep.allow("go on")
    first = sweep.launch("A", 0, 1, 2)
    for each in first[1:]:
        each.ends_with(0)
    early = sweep.launch("B", 1, 2)
    shell.status_when(lambda now: len(now.agents) == 2, "B1")
    sweep.allow("leave")
    first[0].ends_with(0)
    sweep.check_second_job([*early, *sweep.launch("B", 0)])


def test_a_pools_machine_does_not_report_the_job_that_its_coordinators_have_finished(shell):
    address = shell.address()
    sweep = Sweep(shell, 2, "--pool", "1-1", "--coordinators", address, pool=True)
    own = "--listen", address, "--coordinators", address, "--checkpoint-dir", "shared-A"
    coordinator = shell.start("coordinator", *own, "--dir", "ledger")
    sweep.allow("go on", "leave")
    result = sweep.launch("A", 0)[0].ends_with(0).out
    other, late = *sweep.launch("B", 0), *sweep.launch("A", 1)
    assert late.ends_with(0).out == result
    assert "is another job" in other.ends_with(2).err and not other.out
    coordinator.process.terminate()
    coordinator.process.wait()


OPEN = pytest.mark.xfail(reason="journal/bugs/early-host-joins-the-job-before.md")


@pytest.mark.parametrize(
    ("script", "shared"),
    [("job.py", True), ("other.py", False), pytest.param("job.py", False, marks=OPEN)],
)
def test_a_host_that_comes_while_the_last_job_runs_is_refused(shell, script, shared):
    sweep = Sweep(shell, 2, "--coordinators", 1, "--spares", 1, shared=shared)
    [first] = sweep.launch("A", 0)
    shell.status_when(lambda now: now.committed_steps > 5, sweep.target)
    [early] = sweep.launch("B", 1, script=script)
    shell.until(lambda: has_ended(early) or len(sweep.target.status(120).agents) == 2)
    sweep.allow("go on", "leave")
    first.ends_with(0)
    assert "is another job" in early.ends_with(2).err
    assert not (shell.folder / "B1/agent-1/.lock").exists()

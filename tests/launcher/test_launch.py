"""`samestep launch`, with a loopback address for each machine."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from samestep.client import Target


class Launch:
    def __init__(self, shell, machines, *arguments, first=0):
        """Host number n has the folder diskn, and those from `first` on take part."""
        (shell.folder / "secret").write_text(shell.secret)
        shell.environment["SAMESTEP_SECRET_FILE"] = "secret"
        network = f"127.{1 + os.getpid() // 250 % 250}.{os.getpid() % 250}"  # Apart from others.
        hosts = {at: f"{network}.{at + 1}" for at in range(first, first + machines)}
        slurm = {"SLURM_JOB_NODELIST": f"{network}.[{first + 1}-{first + machines}]"}
        self.machines = [
            shell.start(
                "launch", "--dir", f"disk{at}", *arguments, env=slurm | {"SLURMD_NODENAME": host}
            )
            for at, host in hosts.items()
        ]
        self.target = Target.of_run(shell.folder / f"disk{first}")

    def ends_with(self, code):
        return "".join(machine.ends_with(code).out for machine in self.machines)


@pytest.mark.slow
def test_slurms_variables_place_every_role(shell):
    out = Launch(shell, 2, "--coordinators", 1, shell.script).ends_with(0)
    assert out.count(f"total {shell.total},") == 2
    made = {str(path.relative_to(shell.folder)) for path in shell.folder.glob("disk*/*-*")}
    assert made == {"disk0/agent-0", "disk0/coordinator-0", "disk1/agent-1"}
    assert shell.run("status", "--dir", "disk0", "--json").json["state"] == "finished"


@pytest.mark.slow
@pytest.mark.parametrize("written_by_0_2", [False, True])
def test_a_job_resumes_when_its_first_host_is_dropped(shell, written_by_0_2):
    Launch(shell, 3, "--until", 12, shell.script).ends_with(75)
    first = shell.run("show", "--dir", "disk1", "--step", 0, "--json").json
    if written_by_0_2:
        forget_names(shell)
    out = Launch(shell, 3, shell.script, first=1).ends_with(0)
    assert out.count(f"total {shell.total},") == 3
    assert shell.run("show", "--dir", "disk3", "--step", 0, "--json").json == first
    made = {path.name for path in shell.folder.glob("disk1/*-*")}
    assert made == {"agent-0", "coordinator-0"}


@pytest.mark.slow
@pytest.mark.parametrize("written_by_0_2", [False, True])
def test_a_job_is_not_begun_again_by_hosts_that_are_put_in_front(shell, written_by_0_2):
    options = "--coordinators", 1, "--until", 12
    Launch(shell, 1, *options, shell.script, first=1).ends_with(75)
    if written_by_0_2:
        forget_names(shell)
    job = Launch(shell, 2, *options, shell.script)
    job.ends_with(2)
    assert "belongs to job" in job.machines[1].err
    out = Launch(shell, 1, *options[:2], shell.script, first=1).ends_with(0)
    assert f"total {shell.total}," in out


STUCK_AGENT = """
import sys, time
if any(each.endswith("/agent-1") for each in sys.orig_argv):
    open("stuck", "w").close()
    time.sleep(1000)
"""


@pytest.mark.slow
def test_a_host_says_why_the_job_failed_if_its_agent_could_not(shell):
    (shell.folder / "hook").mkdir()
    (shell.folder / "hook/sitecustomize.py").write_text(STUCK_AGENT)
    shell.environment["PYTHONPATH"] = str(shell.folder / "hook")
    wait = "import os, time\nwhile not os.path.exists('stuck'): time.sleep(0.02)\n"
    (shell.folder / "job.py").write_text(f"{wait}raise ValueError('planted')")
    job = Launch(shell, 2, "--coordinators", 1, "--spares", 1, "job.py")
    job.ends_with(1)
    assert "planted" in job.machines[1].err


@pytest.mark.slow
def test_a_spare_does_not_run_a_module_that_was_edited_before_it_was_called(shell):
    (shell.folder / "settings.py").write_text("RATE = 1")
    (shell.folder / "job.py").write_text(f"import settings\n{Path(shell.script).read_text()}")
    options = "--coordinators", 1, "--spares", 1, "--machine-timeout", 2
    job = Launch(shell, 3, *options, "job.py", *shell.endless[1:])
    before = shell.status_when(lambda s: s.committed_steps > 5 and len(s.agents) == 3, job.target)
    shell.await_copies(shell.folder / "settings.py")
    (shell.folder / "settings.py").write_text("open('edit ran', 'w')")
    silent = [agent.pid for agent in before.agents if not agent.spare][-1]
    os.kill(silent, signal.SIGSTOP)
    then = shell.status_when(lambda s: s.view > before.view, job.target)
    shell.status_when(lambda s: s.committed_steps > then.committed_steps + 5, job.target)
    os.kill(silent, signal.SIGCONT)
    job.target.stop()
    job.ends_with(75)
    assert not (shell.folder / "edit ran").exists()


def forget_names(shell):
    for path in shell.folder.glob("disk*/*/samestep.*"):
        path.unlink()


@pytest.mark.slow
def test_each_machine_restarts_its_own_processes(shell):
    job = Launch(shell, 5, "--spares", 1, shell.script, "--gate", "open")
    before = shell.status_when(lambda s: s.committed_steps == 10 and len(s.agents) == 5, job.target)
    assert before.world_size == 4
    victims = {each.pid for each in before.coordinators + before.agents} - {None}
    for pid in victims:
        os.kill(pid, signal.SIGKILL)
    shell.status_when(lambda now: now.view > before.view, job.target)
    (shell.folder / "open").touch()
    assert job.ends_with(0).count(f"total {shell.total},") == 4


@pytest.mark.slow
@pytest.mark.parametrize("signalled", [slice(3, 4), slice(None)])
def test_sigterm_stops_every_machine_and_the_same_command_resumes(shell, signalled):
    job = Launch(shell, 4, *shell.endless)
    shell.status_when(lambda now: now.committed_steps, job.target)
    for machine in job.machines[signalled]:
        machine.signal(signal.SIGTERM)
    job.ends_with(75)
    until = job.target.status().committed_steps + 5
    out = Launch(shell, 4, "--until", until, *shell.endless).ends_with(75)
    assert f"stopped after {until} steps" in out


@pytest.mark.slow
def test_a_dismissed_machine_leaves_but_its_coordinator_stays(shell):
    job = Launch(shell, 4, *shell.endless)
    shell.status_when(lambda now: now.committed_steps, job.target)
    shell.run("resize", "--dir", "disk0", "--machines", 1)
    (kept,) = shell.status_when(lambda now: len(now.agents) == 1, job.target).agents
    if not kept.home.endswith("agent-3"):
        job.machines.pop().ends_with(0)
    shell.status_when(lambda now: all(each.pid for each in now.coordinators), job.target)
    shell.run("stop", "--dir", "disk0")
    job.ends_with(75)


def test_sigterm_to_a_launch_that_is_still_starting_is_a_stop(shell):
    (shell.folder / "run").mkdir()
    os.mkfifo(fifo := shell.folder / "run/run.json")  # It waits there, as on a slow file server.
    hosts = "--hosts", "127.0.0.2,127.0.0.3", "--host", "127.0.0.2"
    secret = {"SAMESTEP_SECRET": shell.secret}
    job = shell.start("launch", *hosts, "--dir", "run", shell.script, env=secret)

    def is_read():
        with suppress(OSError):
            return open(os.open(fifo, os.O_WRONLY | os.O_NONBLOCK), "wb")

    with shell.until(is_read):
        # Python would see a signal that comes just before the read only once that has returned.
        shell.until(lambda: psutil.Process(job.process.pid).status() == psutil.STATUS_SLEEPING)
        job.signal(signal.SIGTERM)
        job.ends_with(75)

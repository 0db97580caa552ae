"""A command acts on the job that it names, and a process that turns up is no command."""

import asyncio
import signal
from contextlib import closing

import pytest

from samestep.client import Client, Target
from samestep.core.messages.agents import ResizeRequest, StopRequest
from samestep.storage.archive import Archive
from samestep.storage.run_files import RunFiles
from samestep.storage.tenancy import tenants
from tests.launcher.hosts import Hosts, kill_all, steps_in

pytestmark = pytest.mark.slow


def launch(shell, hosts, host, folder, *arguments):
    """One host of `hosts`, which are letters, with a folder other than its usual one."""
    network = hosts[0].target.addresses[0].rpartition(".")[0]
    names = ",".join(f"{network}.{ord(letter)}" for letter in hosts[1])
    own = f"{network}.{ord(host)}"
    return shell.start("launch", "--hosts", names, "--host", own, "--dir", folder, *arguments)


def test_a_second_launch_on_the_same_hosts_is_refused(shell):
    first = Hosts(shell, "abcd", *shell.endless)
    first.reach(3)
    second = [launch(shell, (first, "abcd"), x, f"second-{x}", shell.script) for x in "abcd"]
    for command in second:
        assert "another --port" in command.ends_with(2).err
    assert not list(shell.folder.glob("second-*/*"))
    assert len(first.reach(steps_in(shell.folder / "a") + 3).agents) == 4
    first.kill()


def test_a_launch_that_shares_one_coordinators_address_does_not_join_that_job(shell):
    first = Hosts(shell, "a", "--coordinators", 1, *shell.endless)
    first.reach(3)
    second = launch(shell, (first, "axy"), "x", "second", *shell.endless)
    assert "belongs to a job with other coordinators" in second.ends_with(2).err
    assert not list(shell.folder.glob("second/agent-*/samestep.job"))
    first.kill()


def test_an_interrupted_jobs_folder_neither_shows_nor_steers_the_next_job(shell):
    first = Hosts(shell, "abc", *shell.endless)
    job = first.reach(3).job
    first.kill()
    second = [launch(shell, (first, "abc"), x, f"second-{x}", *shell.endless) for x in "abc"]
    other = first.reach(3).job
    for command in "status", "stop":
        shown = shell.run(command, "--dir", "a", "--json").json
        assert (shown["job"], shown["state"]) == (job, "interrupted") and other != job
    assert "no job is running" in shell.run("resize", "--dir", "a", "--machines", 1, code=2).err
    now = first.reach(first.reach(0).committed_steps + 3)
    assert (now.last_halt, now.wanted_machines) == (None, 3)
    assert shell.run("status", "--dir", "second-a", "--json").json["job"] == other
    kill_all(shell, *second)


def test_a_stop_that_meets_a_resume_stops_the_new_run(shell):
    first = Hosts(shell, "abc", "--until", 3, *shell.endless)
    first.ends_with(75)
    addresses = ",".join(first.target.addresses)
    stop = shell.start("stop", "--coordinators", addresses, "--timeout", 120, "--json")
    for log in shell.folder.glob("?/logs/agent*.log"):
        log.unlink()
    resumed = Hosts(shell, "abc", *shell.endless)
    earlier = RunFiles(shell.folder / "a").history().last_halt
    assert stop.ends_with(0).json["last_halt"]["time"] > earlier.time

    def in_the_run():  # The stop may end it before a slow host has first heard its leader.
        return [each for each in resumed.commands if "waits for the next launch" not in each.err]

    shell.until(lambda: all(each.process.poll() is not None for each in in_the_run()))
    assert {each.process.returncode for each in in_the_run()} == {75}
    assert {each.process.poll() for each in resumed.commands} <= {None, 75}
    for letter, each in zip("abc", resumed.commands, strict=True):
        assert each in in_the_run() or not list(shell.folder.glob(f"{letter}/logs/agent*.log"))
    if in_the_run() != resumed.commands:
        resumed.kill()


def test_a_smaller_resume_starts_only_the_agent_that_has_the_newest_checkpoint(shell):
    run = "run", "--dir", "run", "--coordinators", 1
    shell.run(*run, "--machines", 4, "--until", 5, shell.script, code=75)
    shell.run(*run, "--machines", 1, "--until", 15, shell.script, code=75)
    history = RunFiles(shell.folder / "run").history()
    assert len(history.last_halt.agents) == 1
    (shell.folder / "run/agent-0").rename(shell.folder / "run/agent-7")
    shell.run(*run, "--machines", 1, shell.script)
    assert RunFiles(shell.folder / "run").history().view.start >= 14


def test_an_agent_that_is_restarted_after_the_end_does_not_resume_the_job(shell):
    """The launcher is paused, so the test starts the agent for it, with the same command."""
    job = shell.start("run", "--dir", "run", "--spares", 1, shell.script, "--gate", "gate")
    before = shell.status_when(lambda now: now.committed_steps == 10 and len(now.agents) == 2)
    job.signal(signal.SIGSTOP)
    with open(f"/proc/{before.agents[0].pid}/cmdline") as file:
        line = file.read().split("\0")[:-1]
    (shell.folder / "gate").touch()
    shell.until(lambda: RunFiles(shell.folder / "run").history().halt)
    line = [f"--dir={shell.folder / 'late'}" if x.startswith("--dir=") else x for x in line]
    shell.run(program=line)
    job.signal(signal.SIGCONT)
    job.ends_with(0)
    after = shell.run("status", "--dir", "run", "--json").json
    assert (after["state"], after["view"]) == ("finished", before.view)


def bare_job(shell, env=None):
    """Starts a coordinator, and returns its target and a function that starts an agent."""
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    address = shell.address()
    named = "--coordinators", address
    shell.start("coordinator", "--listen", address, *named, "--dir", "ledger", env=env)

    def agent():
        return shell.start("agent", *named, "--machines", 1, "--dir", "agent", *shell.endless)

    return Target(None, (address,), shell.secret.encode()), agent


def test_a_stop_ends_its_own_run_and_no_later_one(shell):
    target, agent = bare_job(shell)
    first = agent()
    shell.status_when(lambda now: now.committed_steps >= 3, target)
    first.signal(signal.SIGSTOP)
    assert target.request(StopRequest(), 120)
    first.signal(signal.SIGKILL)
    shell.until(lambda: target.status(120).state == "stopped")
    reached = target.status(120).committed_steps
    assert "give `samestep resume`" in agent().ends_with(75).err
    for _ in range(2):
        assert "run 2 is open" in shell.run("resume", "--coordinators", *target.addresses).out
    assert target.request(StopRequest(run=1), 120)
    second = agent()
    shell.until(lambda: second.process.poll() or target.status(120).committed_steps >= reached + 10)
    assert second.process.poll() is None
    kill_all(shell, *shell.commands)


HELD_RESIZES = """
import asyncio, os, sys
if "coordinator" in sys.orig_argv:
    from samestep.coordinator.main import Coordinator, Resize
    append = Coordinator.append

    def held(coordinator, entry):
        if isinstance(entry, Resize) and not os.path.exists(f"go-{entry.machines}"):
            asyncio.get_running_loop().call_later(0.02, held, coordinator, entry)
        else:
            append(coordinator, entry)

    Coordinator.append = held
"""


def test_each_resize_is_confirmed_by_its_own_entry(shell):
    (shell.folder / "held").mkdir()
    (shell.folder / "held/sitecustomize.py").write_text(HELD_RESIZES)
    target, agent = bare_job(shell, {"PYTHONPATH": str(shell.folder / "held")})
    agent()
    shell.status_when(lambda now: now.committed_steps >= 3, target)

    async def resize():
        first, second = (Client(list(target.addresses), target.secret) for _ in range(2))
        with closing(first), closing(second):
            # A client repeats its request until it is answered.
            for client, machines in (first, 2), (second, 3), (first, 2):
                await client.status(120)
                client.send(ResizeRequest(machines))
                await client.status(120)  # So the leader has the request.
            for client, machines in (first, 2), (second, 3):
                assert client._accepted is None
                (shell.folder / f"go-{machines}").touch()
                await client._until(lambda client=client: client._accepted, 120)
                assert client._accepted
                assert (await second.status(120)).wanted_machines == machines

    asyncio.run(resize())
    reached = target.status(120).committed_steps
    later = shell.status_when(lambda now: now.committed_steps >= reached + 3, target)
    assert later.wanted_machines == 3
    kill_all(shell, *shell.commands)


@pytest.mark.slow
def test_a_shared_folder_tells_a_running_job_from_a_killed_one(shell):
    job = shell.start("run", "--dir", "run", "--checkpoint-dir", "shared", *shell.endless)
    shell.until(Archive(shell.folder / "shared").length)
    assert shell.run("status", "--dir", "shared", "--json").json["state"] == "running"
    kill_all(shell, job)
    shell.until(lambda: not tenants(shell.folder / "shared"))
    assert shell.run("status", "--dir", "shared", "--json").json["state"] == "interrupted"


def test_a_host_with_no_coordinator_does_not_call_its_job_over(shell):
    (shell.folder / "run/agent-3").mkdir(parents=True)
    assert "has no coordinator" in shell.run("resize", "--dir", "run", "--machines", 2, code=2).err

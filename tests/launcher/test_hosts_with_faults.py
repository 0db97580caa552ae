"""A host of `launch` that is cut off, late or behind neither ends the job nor misreports it."""

import os
import signal
import subprocess
import time
from contextlib import closing

import pytest

import samestep
from samestep.client import Target
from samestep.core.errors import UsageError
from tests.faults.network import Network
from tests.launcher.hosts import Hosts, kill_all

pytestmark = pytest.mark.slow
GATED = "--gate", "open"


def with_hook(shell, text):
    """The environment of a command whose processes all run this first."""
    (shell.folder / "hook").mkdir()
    (shell.folder / "hook/sitecustomize.py").write_text(text)
    return {"PYTHONPATH": str(shell.folder / "hook")}


def cut_off_after(seconds):
    """A hook that shortens the ten minutes for which a host waits for a leader."""
    return f"from samestep.system import patience\npatience.CUT_OFF_S = {seconds}\n"


def two_hosts(shell, *options):
    """Returns a function that launches host 1 or 2, and the job's target."""
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    address = shell.address()

    def launch(number, *program, **keywords):
        place = "--hosts", "127.0.0.[1-2]", "--host", f"127.0.0.{number}", "--dir", number
        own = "--port", address.rpartition(":")[2], "--coordinators", 1, *options
        return shell.start("launch", *place, *own, *program, **keywords)

    return launch, Target(None, (address,), shell.secret.encode())


LATE = """
import os, sys, time
if "launch" in sys.orig_argv:
    from samestep.launcher.supervisor import Supervisor
    supervise = Supervisor.supervise

    def late(self):
        open("waiting", "w").close()
        while not os.path.exists("heard"):
            time.sleep(0.02)
        return supervise(self)

    Supervisor.supervise = late
"""


def test_a_launch_that_is_older_than_a_stop_does_not_resume_the_job(shell):
    launch, target = two_hosts(shell, "--spares", 1, "--deadline", 600)
    late = launch(2, *shell.endless, env=with_hook(shell, cut_off_after(3) + LATE))
    shell.until((shell.folder / "waiting").exists)
    first = launch(1, *shell.endless)
    shell.status_when(lambda now: now.committed_steps > 100, target)
    first.signal(signal.SIGSTOP)  # So its coordinator outlives the stop.
    stopped = target.stop(120)
    (shell.folder / "heard").touch()
    shell.until(lambda: "waits for the next launch" in late.err)
    for _ in range(20):  # It calls meanwhile.
        time.sleep(0.1)
        assert target.status(120).over
    first.signal(signal.SIGCONT)
    first.ends_with(75)
    late.ends_with(69)
    assert not (shell.folder / "2/agent-1/.lock").exists()
    after = Target.of_run(shell.folder / "1").status()
    assert (after.state, after.last_halt) == ("stopped", stopped.last_halt)


def test_a_host_that_hears_no_leader_gives_up_though_it_reaches_its_own_coordinator(shell):
    shell.environment |= with_hook(shell, cut_off_after(3))
    said = Hosts(shell, "abc", shell.script, without="bc").ends_with(69)
    assert "for 3 s, no leader answered" in said


def test_an_agent_that_was_started_by_hand_gives_up_too(shell):
    env = with_hook(shell, cut_off_after(1)) | {"SAMESTEP_SECRET": shell.secret}
    line = "agent", "--coordinators", shell.address(), "--dir", "a", "--machine-timeout", 1
    assert "no leader has answered" in shell.run(*line, shell.script, env=env, code=69).err


BUSY = """
import asyncio, sys
if "coordinator" in sys.orig_argv:
    from samestep.coordinator.shared_history import SharedHistory
    SharedHistory._bring_checkpoints = lambda self: asyncio.sleep(16)
"""


def test_a_leader_that_is_busy_with_the_shared_folder_is_waited_for(shell):
    shell.environment |= with_hook(shell, cut_off_after(9) + BUSY)
    Hosts(shell, "ab", "--coordinators", 1, "--checkpoint-dir", "shared", shell.script).ends_with(0)


def test_a_host_whose_ledger_lagged_to_the_end_gives_no_older_state(shell):
    hosts = Hosts(shell, "abc", "--deadline", 600, shell.script, *GATED)
    hosts.reach(10)
    status = shell.status_when(lambda now: all(x.pid for x in now.coordinators), hosts.target)
    place = [each.leader for each in status.coordinators].index(False)
    os.kill(status.coordinators[place].pid, signal.SIGSTOP)
    (shell.folder / "open").touch()
    hosts.ends_with(0)
    with pytest.raises(UsageError, match="is behind"):
        samestep.load_state(shell.folder / "abc"[place])
    assert "is behind" in shell.run("verify", "--dir", "abc"[place], code=2).err
    leader = "abc"[[each.leader for each in status.coordinators].index(True)]
    assert shell.run("status", "--dir", leader, "--json").json["committed_steps"] == 20
    Hosts(shell, "abc", shell.script).ends_with(0)


FULL = """
import errno, os, sys
if "launch" in sys.orig_argv:
    from samestep.launcher import run_folder
    write = run_folder._write_file

    def unless_full(*arguments):
        if os.path.exists("open"):
            raise OSError(errno.ENOSPC, "No space left on device")
        write(*arguments)

    run_folder._write_file = unless_full
"""


def test_a_host_whose_disk_has_filled_reports_the_jobs_end(shell):
    launch, target = two_hosts(shell, "--deadline", 600)
    first = launch(1, shell.script, *GATED, env=with_hook(shell, FULL))
    last = launch(2, shell.script, *GATED)
    shell.status_when(lambda now: now.committed_steps == 10, target)
    (shell.folder / "open").touch()
    assert "finished after 20 steps" in first.ends_with(0).out
    last.ends_with(0)
    assert not Target.of_run(shell.folder / "1").folder.note().launched


class Cabled:
    """Hosts in network namespaces of their own, of which the first three have the coordinators."""

    def __init__(self, shell, network, names, *arguments):
        self._shell, self._network, self._arguments = shell, network, arguments
        self._hosts = [network.host(name) for name in names]
        addresses = tuple(f"{self._hosts[at]}:{29610 + at}" for at in range(3))
        self._target, self.launchers = Target(None, addresses, shell.secret.encode()), {}

    def launch(self, names):
        for name in names:
            place = "--hosts", ",".join(self._hosts), "--host", self._network.host(name)
            program = *self._network.prefix_for(name), *self._shell.program
            line = "launch", *place, "--dir", name, *self._arguments
            self.launchers[name] = self._shell.start(*line, program=program)

    def status_when(self, condition):
        with self._network.reach():
            return self._shell.status_when(condition, self._target)

    def leader(self):
        coordinators = self.status_when(bool).coordinators
        return "abc"[[each.leader for each in coordinators].index(True)]


@pytest.fixture
def network(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    with closing(Network(shell.folder / "network", coordinators=0)) as network:
        yield network
        kill_all(shell, *shell.commands)


def test_hosts_that_reach_only_the_followers_get_a_leader_that_they_reach(shell, network):
    hosts = Cabled(shell, network, "abcde", "--spares", 1, "--machine-timeout", 3, *shell.endless)
    hosts.launch("abc")
    hosts.status_when(lambda now: len(now.agents) == 3)
    network.cut("de", hosts.leader())
    hosts.launch("de")
    hosts.status_when(lambda now: now.committed_steps > 5)


def test_sigterm_on_a_host_that_reaches_only_the_followers_stops_the_job(shell, network):
    hosts = Cabled(shell, network, "abcd", "--deadline", 600, *shell.endless)
    hosts.launch("abcd")
    hosts.status_when(lambda now: now.committed_steps > 5)
    network.cut("d", hosts.leader())
    hosts.launchers["d"].signal(signal.SIGTERM)
    assert "stopped after" in hosts.launchers["a"].ends_with(75).out


def test_a_spare_that_reaches_only_the_followers_goes_at_sigterm(shell, network):
    hosts = Cabled(shell, network, "abcd", "--spares", 1, "--deadline", 600, *shell.endless)
    hosts.launch("abc")
    hosts.status_when(lambda now: now.committed_steps > 5)
    hosts.launch("d")
    hosts.status_when(lambda now: len(now.agents) == 4)
    network.cut("d", hosts.leader())
    hosts.launchers["d"].signal(signal.SIGTERM)
    hosts.launchers["d"].ends_with(75)
    steps = hosts.status_when(bool).committed_steps
    assert not hosts.status_when(lambda now: now.committed_steps > steps + 5).last_halt


def test_an_agent_that_restarts_while_its_host_has_no_route_waits_for_one(shell, network):
    hosts = Cabled(shell, network, "abcd", *shell.endless)
    hosts.launch("abcd")
    status = hosts.status_when(lambda now: now.committed_steps > 5)
    (agent,) = (each for each in status.agents if each.address.startswith(network.host("d") + ":"))
    cable = *network.prefix_for("d"), "ip", "link", "set", "eth0"
    subprocess.run([*cable, "down"], check=True)
    os.kill(agent.pid, signal.SIGKILL)
    shell.until(lambda: "there is no route" in hosts.launchers["d"].err)
    steps = hosts.status_when(bool).committed_steps
    subprocess.run([*cable, "up"], check=True)
    hosts.status_when(lambda now: now.committed_steps > steps + 5)


SLOW_TO_LEAVE = """
import os, time, samestep

data = samestep.Manifest.from_counts([10**6])
try:
    with samestep.join(data, seed=1, global_batch=8, state=None) as job:
        for _ in job.map_reduce(lambda part: time.sleep(0.02) or {"count": 1}):
            pass
finally:
    open("leaving", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.02)
"""
COUNTS_ITS_WAITS = """
import sys
if "launch" in sys.orig_argv:
    from samestep.launcher.cluster import OneMachine
    leaderless = OneMachine.leaderless

    def counted(self):
        leaderless(self)
        if not any(agent.pid for agent in self.agents.values()) and self._saw_leader:
            print("waits alone", flush=True)

    OneMachine.leaderless = counted
"""


def test_a_coordinators_host_that_is_resized_away_and_cut_off_stays(shell, network):
    (shell.folder / "train.py").write_text(SLOW_TO_LEAVE)
    shell.environment |= with_hook(shell, COUNTS_ITS_WAITS)
    hosts = Cabled(shell, network, "abc", "--deadline", 600, "train.py")
    hosts.launch("abc")
    hosts.status_when(lambda now: now.committed_steps > 5)
    program = *network.prefix_for("a"), *shell.program
    shell.run("resize", "--dir", "a", "--machines", 2, "--timeout", 120, program=program)
    shell.until((shell.folder / "leaving").exists)
    network.cut("c", "ab")
    (shell.folder / "go").touch()
    last = hosts.launchers["c"]
    shell.until(lambda: last.process.poll() is not None or last.out.count("waits alone") > 1)
    assert last.process.poll() is None


def test_a_host_that_is_cut_from_the_leader_hears_of_the_stop_from_a_follower(shell, network):
    hosts = Cabled(shell, network, "abc", "--spares", 2, "--deadline", 600, *shell.endless)
    hosts.launch("abc")
    status = hosts.status_when(lambda now: now.committed_steps > 5 and len(now.agents) == 3)
    leader = "abc"[[each.leader for each in status.coordinators].index(True)]
    spares = {each.address.rpartition(":")[0] for each in status.agents if each.spare}
    spare = next(x for x in "abc" if x != leader and network.host(x) in spares)
    hosts.launchers[leader].signal(signal.SIGSTOP)  # Or the two others might elect a new leader.
    network.cut(spare, leader)
    with network.reach():
        hosts._target.stop(120)
    hosts.launchers[spare].ends_with(75)


def test_a_host_that_is_cut_off_reads_the_end_in_the_shared_folder(shell, network):
    options = "--min-machines", 1, "--machine-timeout", 3, "--deadline", 600
    hosts = Cabled(
        shell, network, "abc", *options, "--checkpoint-dir", "shared", shell.script, *GATED
    )
    hosts.launch("abc")
    hosts.status_when(lambda now: now.committed_steps == 10 and len(now.agents) == 3)
    network.cut("c", "ab")
    (shell.folder / "open").touch()
    for each in hosts.launchers.values():
        each.ends_with(0)
    (shell.folder / "shared").rename(shell.folder / "gone")
    with pytest.raises(UsageError, match="is behind"):
        samestep.load_state(shell.folder / "c")


def test_a_cut_off_host_with_no_coordinator_reads_the_end_in_the_shared_folder(shell, network):
    options = "--min-machines", 1, "--machine-timeout", 3, "--deadline", 600
    hosts = Cabled(
        shell, network, "abcd", *options, "--checkpoint-dir", "shared", shell.script, *GATED
    )
    hosts.launch("abcd")
    hosts.status_when(lambda now: now.committed_steps == 10 and len(now.agents) == 4)
    network.cut("d", "abc")
    (shell.folder / "open").touch()
    hosts.launchers["a"].ends_with(0)
    try:
        assert hosts.launchers["d"].process.wait(45) == 0
    finally:
        kill_all(shell, *hosts.launchers.values())


def test_a_coordinators_host_that_was_cut_off_at_a_stop_exits_with_no_shared_folder(shell, network):
    """It sees just what it would see had the others crashed, so it cannot exit 75."""
    shell.environment |= with_hook(shell, cut_off_after(15))
    options = "--min-machines", 2, "--machine-timeout", 2
    hosts = Cabled(shell, network, "abc", *options, *shell.endless)
    hosts.launch("abc")
    hosts.status_when(lambda now: now.committed_steps > 5 and len(now.agents) == 3)
    network.cut("c", "ab")
    hosts.launchers["a"].signal(signal.SIGTERM)
    hosts.launchers["a"].ends_with(75)
    network.heal()
    assert "no leader answered" in hosts.launchers["c"].ends_with(69).err
    with pytest.raises(UsageError, match="may have gone on"):
        samestep.load_state(shell.folder / "c")

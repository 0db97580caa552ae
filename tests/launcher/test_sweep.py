"""Two jobs follow each other on the same hosts and ports, and each host goes on at its own pace."""

import signal
from contextlib import suppress

import pytest

from samestep.client import Target
from samestep.core.entries import View, decode
from samestep.core.errors import DataError
from samestep.launcher.run_folder import RunFolder
from samestep.storage.archive import Archive
from samestep.storage.ledger import most_advanced_log
from samestep.storage.run_files import RunFiles
from samestep.system.lock import is_locked
from tests.launcher.hosts import Hosts, kill_all, network_of_this_process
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

    def __init__(self, shell, hosts, *options, shared=False, pool=False, timeout_s=60):
        self._shell, self._shared = shell, shared or pool
        self.hosts = [f"{network_of_this_process()}.{at + 1}" for at in range(hosts)]
        self._options = *options, *(() if pool else ("--hosts", ",".join(self.hosts)))
        self._options += "--machine-timeout", timeout_s
        self.target = Target(None, (f"{self.hosts[0]}:29610",), shell.secret.encode())
        (shell.folder / "secret").write_text(shell.secret)
        shell.environment["SAMESTEP_SECRET_FILE"] = "secret"
        (shell.folder / "job.py").write_text(PROGRAM)
        (shell.folder / "other.py").write_text(PROGRAM)
        shell.environment |= with_hook(shell, LINGER)

    def launch(self, job, *places, script="job.py", argument=None, name=None, until=None):
        shared = ("--checkpoint-dir", f"shared-{job}") if self._shared else ()
        line = (
            "launch",
            *self._options,
            *shared,
            *(("--until", until) if until else ()),
            *(("--job-name", name) if name else ()),
            "--no-self-test",
            "--host",
        )
        return [
            self._shell.start(*line, self.hosts[at], "--dir", f"{job}{at}", script, argument or job)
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


def has_a_view(shared):
    with suppress(DataError):  # The leader may be merging its files.
        return any(isinstance(decode(each), View) for each in Archive(shared).read())


def is_refused(shell, sweep, command, folder="B1", agents=1):
    """Its host must have got nothing of job A, which waits in step 5."""
    shell.until(lambda: has_ended(command) or len(sweep.target.status(120).agents) > agents)
    assert has_ended(command) and not command.out
    assert not [*(shell.folder / folder).glob("agent-*/.lock")]
    ledgers = RunFolder(shell.folder / folder).ledgers()
    assert not (ledgers and list(most_advanced_log(ledgers).payloads))
    return "is another job" in command.ends_with(2).err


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


@pytest.mark.parametrize(
    ("name", "other", "shared", "words"),
    [
        (None, {}, True, "`job.py A`"),
        (None, {}, False, "`job.py A`"),
        (None, {"script": "other.py", "argument": "A"}, False, "`job.py A`"),
        (None, {"argument": "A"}, True, "shared-A"),
        ("first", {"argument": "A", "name": "second"}, False, "--job-name first"),
    ],
    ids=["both", "arguments", "script", "shared folder", "name"],
)
def test_a_host_that_comes_while_the_last_job_runs_is_refused(shell, name, other, shared, words):
    sweep = Sweep(shell, 2, "--coordinators", 1, "--spares", 1, shared=shared)
    [first] = sweep.launch("A", 0, name=name)
    shell.status_when(lambda now: now.committed_steps > 5, sweep.target)
    [early] = sweep.launch("B", 1, **other)
    assert is_refused(shell, sweep, early) and words in early.err
    sweep.allow("go on", "leave")
    first.ends_with(0)


def test_a_host_that_still_has_a_seat_in_the_last_job_copies_no_ledger(shell):
    sweep = Sweep(shell, 2)  # The first host has two of the three seats.
    seats = tuple(f"{sweep.hosts[at % 2]}:{29610 + at}" for at in range(3))
    sweep.target = Target(None, seats, shell.secret.encode())
    first, lost = sweep.launch("A", 0, 1)
    shell.status_when(lambda now: now.committed_steps > 5, sweep.target)
    lost.process.send_signal(signal.SIGINT)
    lost.ends_with(130)
    shell.until(lambda: not is_locked(shell.folder / "A1/coordinator-1"))
    assert is_refused(shell, sweep, *sweep.launch("B", 1), agents=2)
    sweep.allow("go on", "leave")
    for each in *sweep.launch("A", 1), first:
        each.ends_with(0)
    sweep.check_second_job(sweep.launch("B", 0, 1))


def test_hosts_with_their_own_arguments_begin_a_job_only_under_one_name(shell):
    sweep = Sweep(shell, 2)
    (shell.folder / "job.py").write_text(PROGRAM.replace("sys.argv[1]", "sys.argv[1][0]"))
    [waiting] = sweep.launch("B", 0, argument="B-0.log")
    told = sweep.launch("B", 1, argument="B-1.log")[0].ends_with(2).err
    assert all(each in told for each in ("`job.py B-0.log`", "`job.py B-1.log`", "--job-name"))
    waiting.process.terminate()
    waiting.ends_with(75)
    named = [sweep.launch("B", at, argument=f"B-{at}.log", name="one")[0] for at in (0, 1)]
    sweep.check_second_job(named)


@pytest.mark.parametrize("has_begun", [False, True])
@pytest.mark.parametrize("standing", [False, True])
def test_a_machine_with_other_arguments_stays_out_of_a_pool(shell, standing, has_begun):
    address = f"{network_of_this_process()}.1:29610"
    sizes = "1-2" if has_begun else "2-2"
    sweep = Sweep(
        shell, 2, "--pool", sizes, "--coordinators", address if standing else 1, pool=True
    )
    own = "--listen", address, "--coordinators", address, "--checkpoint-dir", "shared-A"
    coordinator = standing and shell.start("coordinator", *own, "--dir", "ledger")
    machines = sweep.launch("A", 0)
    shell.status_when(lambda now: now.agents and now.committed_steps >= 6 * has_begun, sweep.target)
    assert is_refused(shell, sweep, *sweep.launch("A", 1, argument="B"), folder="A1")
    machines += sweep.launch("A", 1)
    shell.status_when(lambda now: len(now.agents) == 2, sweep.target)
    sweep.allow("go on", "leave")
    for each in machines:
        each.ends_with(0)
    if coordinator:
        coordinator.process.terminate()
        coordinator.process.wait()


def test_an_empty_pool_takes_other_arguments_only_after_a_stop(shell):
    sweep = Sweep(shell, 2, "--pool", "1-1", "--coordinators", 1, pool=True, timeout_s=2)
    (shell.folder / "job.py").write_text(PROGRAM.replace("sys.argv[1]", "sys.argv[1][0]"))
    sweep.allow("leave")
    [lost] = sweep.launch("A", 0, until=8)
    shell.status_when(lambda now: now.committed_steps > 5, "A0")
    shell.until(lambda: has_a_view(shell.folder / "shared-A"))
    lost.process.send_signal(signal.SIGINT)
    lost.ends_with(130)
    sweep.allow("go on")
    assert "`job.py A`" in sweep.launch("A", 1, argument="A2")[0].ends_with(2).err
    sweep.launch("A", 0, until=8)[0].ends_with(75)
    shell.run("resume", "--checkpoint-dir", "shared-A")
    sweep.launch("A", 1, argument="A2")[0].ends_with(0)


def test_a_pool_goes_on_though_another_has_the_address_of_its_last_set(shell):
    sweep = Sweep(shell, 2, "--pool", "1-2", "--coordinators", 1, pool=True, timeout_s=2)
    sweep.allow("leave")
    [lost] = sweep.launch("A", 0)
    own = shell.status_when(lambda now: now.committed_steps > 5, "A0").job
    shell.until(lambda: has_a_view(shell.folder / "shared-A"))
    lost.process.send_signal(signal.SIGINT)
    lost.ends_with(130)
    shell.until(lambda: not is_locked(shell.folder / "A0/coordinator-0"))
    [other] = sweep.launch("B", 0, argument="A")
    shell.status_when(lambda now: now.committed_steps > 5, "B0")
    [late] = sweep.launch("A", 1)
    shell.until((shell.folder / "A1/agent-0/.lock").exists)
    assert shell.status_when(lambda now: now.job, "A1").job == own
    sweep.allow("go on")
    for each in late, other:
        each.ends_with(0)


def test_a_pools_machine_does_not_report_the_job_that_its_folder_has_finished(shell):
    sweep = Sweep(shell, 2, "--pool", "1-1", "--coordinators", 1, pool=True)
    sweep.launch("B", 0)[0].ends_with(0)
    assert "is another job" in sweep.launch("B", 1, argument="C")[0].ends_with(2).err
    sweep.launch("B", 1)[0].ends_with(0)


SCALED = """
import samestep, settings
state, data = {"sum": 0}, samestep.Manifest.from_counts([24])
with samestep.join(data, seed=1, global_batch=12, state=state) as job:
    for step, total in job.map_reduce(lambda part: {"x": settings.SCALE * len(part.ids)}):
        state["sum"] += int(total["x"])
"""


@pytest.mark.parametrize(
    ("second", "options", "code"),
    [({"SCALE": "3"}, (), 2), ({}, (), 2), ({"SCALE": "2"}, (), 0), ({}, ("--job-name", "a"), 0)],
)
def test_hosts_with_other_folders_and_settings_are_two_jobs(shell, second, options, code):
    (shell.folder / "job.py").write_text(SCALED)
    (shell.folder / "settings.py").write_text(
        "import os\nSCALE, NODE = int(os.getenv('SCALE', 1)), os.environ['SLURM_NODEID']"
    )
    usual, commands = shell.environment, []
    for other, own in ("B", {"SCALE": "2"}), ("A", second):
        shell.environment = usual | own | {"SLURM_NODEID": other, "UNREAD": other}
        commands += Hosts(shell, "AB", *options, "job.py", without=other).commands
    said = commands[1].ends_with(code).err
    if code:
        kill_all(shell, *commands)
        assert "another SCALE" in said and "--job-name" in said
    else:
        commands[0].ends_with(0)


@pytest.mark.parametrize(("second", "code"), [("2", 0), ("3", 2)])
def test_hosts_may_keep_equal_files_at_paths_of_their_own(shell, second, code):
    (shell.folder / "job.py").write_text(SCALED)
    (shell.folder / "settings.py").write_text(
        "import os, pathlib\nSCALE = int(pathlib.Path(os.environ['TASK'], 'scale').read_text())"
    )
    commands = []
    for other, scale in ("B", "2"), ("A", second):
        (task := shell.folder / f"not on {other}").mkdir()
        (task / "scale").write_text(scale)
        shell.environment["TASK"] = str(task)
        commands += Hosts(shell, "AB", "job.py", without=other).commands
    said = commands[1].ends_with(code).err
    if code:
        kill_all(shell, *commands)
        assert "another TASK" in said
    else:
        commands[0].ends_with(0)

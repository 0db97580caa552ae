"""`job.on_metrics` gets every committed step's metrics, in order, whatever happens to the job."""

import json
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import pytest

from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.series import rows_of

SCRIPT = Path(__file__).parent / "programs" / "logging_job.py"
HOLD = "if n == 8: once('there'), wait_for('go')"
slow = pytest.mark.slow


class Line(NamedTuple):
    step: int
    metrics: dict
    pid: int
    rank: int
    job: str


def start(shell, *options, args=(), folder="run", coordinators=1, **env):
    layout = "--dir", folder, "--coordinators", coordinators
    return shell.start("run", *layout, *options, SCRIPT, *args, env=env)


def logged(shell):
    return [Line(*json.loads(each)) for each in (shell.folder / "log").read_text().splitlines()]


def check(shell, steps=20, folder="run"):
    """Holds the log to every promise, and returns its steps."""
    lines, rows = logged(shell), rows_of(LedgerReader.read(shell.folder / folder).entries)
    assert list(dict.fromkeys(line.step for line in lines)) == list(rows) == list(range(steps))
    for line in lines:
        assert line.metrics == rows[line.step] and line.rank == 0
        assert line.metrics["n"] == line.step and "ids" in line.metrics
    for pid in {line.pid for line in lines}:
        own = [line.step for line in lines if line.pid == pid]
        assert own == sorted(set(own))
    assert len({line.job for line in lines}) == 1
    return [line.step for line in lines]


def status(shell, folder="run"):
    return shell.run("status", "--dir", folder, "--json").json


def test_without_faults_each_step_comes_once_and_training_cannot_tell(shell):
    plain = start(shell, folder="plain", NO_CALLBACK="all")
    out = start(shell, "--workers", 2).ends_with(0).out
    assert check(shell) == list(range(20))
    assert logged(shell)[-1].metrics.keys() == {"ids", "n", "rank 0", "rank 1"}
    assert logged(shell)[0].job == status(shell)["job"]
    draws, end = plain.ends_with(0).out.splitlines()
    assert out.count(draws.partition("DRAWS")[2]) == 2 and end in out


@slow
def test_it_works_under_plain_python(shell):
    shell.run(SCRIPT, program=[sys.executable], env={"SAMESTEP_DIR": "run"})
    assert check(shell) == list(range(20))


@slow
def test_the_step_that_breaks_is_delivered(shell):
    start(shell, "--machines", 2, BREAK="7").ends_with(0)
    assert check(shell, 8) == list(range(8))


@slow
def test_a_stop_delivers_all_and_its_resume_repeats_none(shell):
    start(shell, "--workers", 2, "--until", 10).ends_with(75)
    assert check(shell, 10) == list(range(10))
    start(shell, "--workers", 3).ends_with(0)
    assert check(shell) == list(range(20))


@slow
def test_a_step_whose_pass_rank_0_lost_is_delivered_with_what_the_others_set(shell):
    args = "--loop", "if (n, job.rank) == (3, 0): die_once()"
    start(shell, "--workers", 3, "--until", 10, args=args).ends_with(75)
    start(shell, "--workers", 3, "--recover", "origin", args=args).ends_with(0)
    check(shell)
    lost = next(line for line in logged(shell) if line.step == 3)
    assert lost.metrics.keys() == {"ids", "n", "rank 1", "rank 2"}


@slow
def test_the_steps_that_go_by_while_rank_0_starts_again_are_delivered(shell):
    args = "--balance", "--steps", 30, "--start", "if os.path.exists('died'): wait_for('12-1')"
    args += "--loop", "once(f'{n}-{job.rank}')\nif (n, job.rank) == (6, 0): die_once()"
    options = "--workers", 2, "--no-self-test"
    start(shell, *options, "--until", 20, args=args).ends_with(75)
    check(shell, 20)
    start(shell, *options, "--recover", "origin", args=args).ends_with(0)
    check(shell, 30)


@slow
@pytest.mark.parametrize("late", [0, 2])
def test_under_balance_a_step_waits_for_the_metrics_of_a_follower(shell, late):
    loop = f"once(f'{{n}}-{{job.rank}}')\nif (n, job.rank) == (20, {late}): wait_for('30-1')"
    start(shell, "--machines", 3, args=("--balance", "--steps", 40, "--loop", loop)).ends_with(0)
    assert check(shell, 40) == list(range(40))
    assert all(f"rank {late}" in line.metrics for line in logged(shell))


@slow
@pytest.mark.parametrize(
    ("workers", "step", "env"), [(1, 5, {}), (3, 5, {}), (3, 19, {}), (3, 7, {"BREAK": "7"})]
)
def test_rank_0_is_killed_in_the_callback(shell, workers, step, env):
    args = "--callback", f"if n == {step}: die_once()"
    start(shell, "--workers", workers, args=args, **env).ends_with(0)
    assert "in the callback" in status(shell)["faults"][0]["reason"]
    check(shell, 8 if env else 20)


@slow
@pytest.mark.parametrize("victim", ["leader", "machine", "everything"])
def test_a_kill_leaves_no_gap(shell, victim):
    def run():
        return start(shell, "--machines", 3, args=("--loop", HOLD), coordinators=3)

    job = run()
    shell.until((shell.folder / "there").exists)
    now = shell.status_when(lambda status: any(each.leader for each in status.coordinators))
    pids = {
        "leader": [each.pid for each in now.coordinators if each.leader],
        "machine": [each.pid for each in now.agents if each.id == now.workers[0].agent],
        "everything": shell.processes(),
    }[victim]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
    (shell.folder / "go").touch()
    if victim == "everything":
        job.process.wait()
        shell.until(lambda: not shell.processes())
        job = run()
    job.ends_with(0)
    assert pids and len(check(shell)) <= 23


@slow
def test_resizes_leave_no_gap(shell):
    loop = "if not os.path.exists('go'): time.sleep(0.5)"
    job = start(shell, "--machines", 2, "--spares", 1, args=("--steps", 300, "--loop", loop))
    shell.status_when(lambda status: status.committed_steps > 1)
    for machines in 3, 1:
        shell.run("resize", "--dir", "run", "--machines", machines)
        shell.status_when(lambda status, machines=machines: status.world_size == machines)
    (shell.folder / "go").touch()
    job.ends_with(0)
    assert check(shell, 300) == list(range(300))


@slow
def test_a_callback_that_is_added_late_gets_the_whole_run_however_long_that_takes(shell):
    options = "--machines", 2, "--deadline", 2, "--no-self-test"
    args = "--steps", 700, "--callback", "time.sleep(0.012)"
    start(shell, *options, "--until", 697, args=args, NO_CALLBACK="all").ends_with(75)
    start(shell, *options, args=args).ends_with(0)
    assert check(shell, 700) == list(range(700))
    assert not [each for each in status(shell)["faults"] if each["step"] == 700]


@slow
def test_a_stop_does_not_wait_for_a_backlog_and_the_job_does_not_finish_without_it(shell):
    args = "--steps", 300, "--callback", "if not os.path.exists('go'): time.sleep(0.5)"
    start(shell, "--until", 299, args=args, NO_CALLBACK="all").ends_with(75)
    job = start(shell, args=args)
    shell.status_when(lambda status: status.committed_steps == 300)
    job.signal(signal.SIGTERM)
    job.ends_with(75)
    assert 0 < len(logged(shell)) < 300
    (shell.folder / "go").touch()
    start(shell, args=args).ends_with(0)
    check(shell, 300)


@slow
def test_a_callback_that_raises_gets_three_tries_and_loses_nothing(shell):
    args = "--callback", "if (n == 2 and once('blip')) or (n == 5 and 'DOWN' in os.environ): 1 / 0"
    error = start(shell, "--workers", 3, args=args, DOWN="1").ends_with(1).err
    assert "in the callback for the metrics of step 5, 3 times" in error
    assert "ZeroDivisionError" in error
    start(shell, "--workers", 3, args=args).ends_with(0)
    check(shell)


@slow
@pytest.mark.parametrize(
    ("args", "env", "code", "words"),
    [
        ((), {"NO_CALLBACK": "1"}, 2, "only some ranks call `job.on_metrics`"),
        (("--loop", "job.on_metrics(log)"), {"NO_CALLBACK": "all"}, 2, "before the loop"),
        (("--callback", "state['w'] += 1"), {}, 4, "`job.on_metrics` changed the state's key 'w'"),
        (("--callback", "job.checkpoint('x')"), {}, 2, "job.checkpoint belongs in the loop"),
        (("--callback", "job.evaluate(data, gradient)"), {}, 2, "evaluate belongs in the loop"),
    ],
)
def test_a_mistake_is_refused_by_name(shell, args, env, code, words):
    assert words in start(shell, "--workers", 2, args=args, **env).ends_with(code).err


@slow
def test_a_late_change_by_a_lone_workers_callback_is_refused(shell):
    """No other rank would show it. The first steps wait, so that their rows come one by one."""
    loop = "if n < 8: time.sleep(0.1)"
    args = "--steps", 40, "--loop", loop, "--callback", "if n == 30: state['w'] += 1"
    args += "--start", "state['large'] = np.ones(1 << 23)"  # Checks by the clock are then rare.
    err = start(shell, "--workers", 1, args=args).ends_with(4).err
    assert "`job.on_metrics` changed the state's key 'w'" in err


@slow
def test_replay_delivers_nothing_and_a_fork_gets_all_steps_under_its_own_id(shell):
    start(shell).ends_with(0)
    parent = logged(shell)[0].job
    (shell.folder / "log").unlink()
    shell.run("replay", "--dir", "run", "--step", 19)
    shell.run("fork", "run", "--at", 10, "--dir", "fork")
    assert not (shell.folder / "log").exists()
    start(shell, folder="fork").ends_with(0)
    assert check(shell, folder="fork") == list(range(20))
    assert logged(shell)[0].job == status(shell, "fork")["job"] != parent

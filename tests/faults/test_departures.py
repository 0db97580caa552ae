"""A machine that has notice hands its work over, and the job neither retries a step nor replays."""

import os
import signal
import subprocess
import time

import pytest

from samestep.core.entries import Checkpoint, Halt, StateSource, View
from samestep.core.errors import Exit

from .cluster import SAMESTEP, SECRET
from .pools import ENDLESS, Pool, stops_in_fixed_bits
from .test_sharded import Sharded, unbroken  # noqa: F401

pytestmark = pytest.mark.slow
PATIENT = {"machine_timeout": 600, "deadline": 600}  # So only a notice can change the machines.
LONG = "--within", 3600


def drain(job, *options):
    where = ["--coordinators", ",".join(job.addresses)] * ("--machine" in options)
    name = f"drain-{len(job.processes)}"
    job.spawn(name, [*SAMESTEP, "drain", *where, *map(str, options)])
    return name


def hold_all(job, point, step):
    """With `balance`, the others would cover for a single rank that is held."""
    traps = [job.trap(point, step, rank) for rank in range(job.machines - 1)]
    traps.append(job.hold(point, step, job.machines - 1))
    for trap in traps:
        job.caught(trap)
    return traps


def outwait_reviews(job):
    """A leader that has answered so many questions has also looked at its heartbeats."""
    for _ in range(10):
        job.status()
        time.sleep(0.1)


def has_notices(job, count):
    job.status(lambda status: sum(each.leaving for each in status.agents) == count)


def exit_code(job, name):
    job.until(lambda: not job.alive(name), f"{name} to exit")
    return job.processes[name].returncode


def require_no_cost(job):
    """Call once the job has ended."""
    job.close()
    views = job.ledger(View)
    assert all(x.source is StateSource.LIVE and not x.cut_short for x in views[1:])
    assert not job.passed("replayed")
    for step in range(1, 10):  # The sharded program notes each slot, and the other each rank.
        pids = job.passed("computing", step)
        assert len(pids) == (7 if isinstance(job, Sharded) else len(set(pids))) > 0
    return views


@pytest.mark.parametrize("shrinks", [{"min_machines": 2}, {"program": {"balance": True}}])
def test_a_job_that_may_shrink_goes_on_without_a_retry(make, fault_free, shrinks):
    job = make(machines=3, **PATIENT | shrinks)
    job.program["slots"] = 6
    traps = hold_all(job, "between", 5)
    first = job.agent_of(0)
    command = drain(job, "--dir", job.folder / first, *LONG)
    has_notices(job, 1)
    outwait_reviews(job)
    for trap in traps:
        trap.release()
    assert exit_code(job, first) == exit_code(job, command) == 0
    assert job.result() == fault_free(job)
    if "min_machines" in shrinks:  # With `balance`, a stall of the host may cost a view as well.
        assert [(x.start, len(x.machines)) for x in require_no_cost(job)][1:] == [(6, 2)]
    assert [len(job.passed("committed", step)) for step in (4, 6, 11)] == [3, 2, 2]


def test_a_spare_starts_the_program_before_it_takes_over(make, fault_free):
    job = make(machines=2, workers=2, **PATIENT)
    trap = job.hold("between", 3, 0)
    job.start("agent-2").status(lambda status: len(status.agents) == 3)
    starting, later = job.trap("starting", 0, 2), job.trap("between", 6, 0)
    last = job.agent_of(2)
    drain(job, "--machine", job.address_of(last), *LONG)
    job.caught(starting)
    trap.release()
    job.caught(later)  # The job has gone on meanwhile.
    starting.release()
    job.reviewed()
    later.release()
    assert exit_code(job, last) == 0
    assert job.result() == fault_free(job)
    assert [x.reason.endswith("left with notice") for x in require_no_cost(job)] == [False, True]


@pytest.mark.parametrize("balance", [None, True])
def test_a_step_that_outlasts_the_notice_is_dealt_out(make, fault_free, balance):
    job = make(machines=3, min_machines=2, program={"slots": 6, "balance": balance}, **PATIENT)
    *others, stuck = hold_all(job, "computing", 6)
    last, view = job.parent_of(stuck.pid), job.status().view
    drain(job, "--dir", job.folder / last, "--within", 0)
    job.status(lambda status: status.following if balance else status.view > view)
    for trap in others:
        trap.release()
    job.status(lambda status: status.committed_steps > 6 and status.machines == 2)
    stuck.release()
    assert exit_code(job, last) == 0
    assert job.result() == fault_free(job)
    assert not job.passed("replayed")


def test_a_kill_before_the_hand_over_is_an_ordinary_fault(make, fault_free):
    job = make(machines=3, min_machines=2, machine_timeout=3, program={"slots": 6})
    last = job.parent_of(job.hold("between", 5, 2).pid)
    drain(job, "--dir", job.folder / last, *LONG)
    has_notices(job, 1)
    job.kill(last)
    assert job.result() == fault_free(job)


def test_a_notice_outlives_the_leader(make, fault_free):
    job = make(machines=3, min_machines=2, program={"slots": 6}, **PATIENT)
    trap = job.hold("committed", 5, 2)
    last = job.parent_of(trap.pid)
    drain(job, "--dir", job.folder / last, *LONG)
    has_notices(job, 1)
    job.kill(job.leader())
    job.waits_for("the loop's pass of rank 2")
    trap.release()
    assert exit_code(job, last) == 0
    assert job.result() == fault_free(job)


@pytest.mark.parametrize(
    ("point", "step", "program"),
    [("starting", 0, {}), ("donating", 0, {}), ("committed", 4, {"evaluate": "named"})],
)
def test_a_notice_may_come_at_the_start_or_before_an_evaluation(
    make, fault_free, point, step, program
):
    job = make(machines=3, min_machines=2, program={"slots": 6} | program, **PATIENT)
    trap = job.hold(point, step, 0)
    job.status(lambda status: len(status.agents) == 3)
    first = job.parent_of(trap.pid)
    drain(job, "--dir", job.folder / first, *LONG)
    job.status(lambda now: len(now.agents) == 2 or any(each.leaving for each in now.agents))
    trap.release()
    assert exit_code(job, first) == 0
    assert job.result() == fault_free(job)


def test_a_spare_just_goes(make, fault_free):
    job = make(machines=2, **PATIENT)
    trap = job.hold("between", 5, 0)
    job.start("agent-2").status(lambda status: len(status.agents) == 3)
    job.signal(signal.SIGTERM, "agent-2")
    assert exit_code(job, "agent-2") == Exit.STOPPED
    trap.release()
    assert job.result() == fault_free(job)
    assert len(require_no_cost(job)) == 1


def test_the_only_machine_saves_for_its_spare(make, fault_free):
    job = make(machines=1, workers=2, **PATIENT)
    trap = job.hold("between", 5, 0)
    job.start("agent-1").status(lambda status: len(status.agents) == 2)
    drain(job, "--dir", job.folder / "agent-0", *LONG)
    has_notices(job, 1)
    job.reviewed()
    trap.release()
    assert job.result() == fault_free(job)
    assert len(job.passed("replayed")) == len(job.passed("replayed", 5)) == 2


@pytest.mark.parametrize("leavers", [1, 2])
def test_pieces_are_handed_over_before_the_next_commit(make, unbroken, leavers):  # noqa: F811
    """With one copy of each, a piece that stayed behind would cost a replay."""
    job = make(Sharded, machines=4, min_machines=2, program={"copies": 1}, **PATIENT)
    trap, later = job.hold("contributed", 5, 0), job.trap("contributed", 6, 0)
    going = [job.agent_of(3 - each) for each in range(leavers)]
    for name in going:
        drain(job, "--dir", job.folder / name, *LONG)
    has_notices(job, leavers)
    job.reviewed()
    trap.release()
    job.caught(later)
    assert [exit_code(job, name) for name in going] == [0] * leavers
    job.reviewed()
    later.release()
    assert job.result() == unbroken()
    assert [x.start for x in require_no_cost(job)] == [0, 6]


def test_a_pool_loses_one_and_then_all_to_sigterm(make, fault_free):
    pool = make(Pool, pool="2-3", program=ENDLESS | {"floats": 400_000}, **PATIENT)
    first, *others = pool.start().add(), pool.add(), pool.add()
    pool.has(3)
    pool.signal(signal.SIGTERM, first)
    assert pool.exit_code(first) == Exit.STOPPED
    pool.has(2)
    pool.signal(signal.SIGTERM, *others)
    assert [pool.exit_code(each) for each in others] == [Exit.STOPPED] * 2
    empty = pool.status(lambda status: not status.agents)
    assert empty.run_is_open
    pool.add(workers=2), pool.add()
    pool.has(2)
    stops_in_fixed_bits(pool, fault_free)
    assert len(pool.passed("replayed")) == len(pool.passed("replayed", empty.committed_steps - 1))
    pool.close()
    assert len(pool.ledger(Halt)) == 1
    assert len([x for x in pool.ledger(Checkpoint) if 0 < x.step <= empty.committed_steps]) == 1


def test_a_stop_saves_the_step_that_is_under_way_however_large_the_state(make, fault_free):
    job = make(machines=2, program={"floats": 2_000_000}, **PATIENT)
    trap = job.hold("between", 5, 0)
    job.signal(signal.SIGTERM, job.agent_of(0))
    job.reviewed()
    trap.release()
    assert job.ends(Exit.STOPPED, "with a checkpoint").committed_steps == 6
    assert job.start().result() == fault_free(job)
    assert len(job.passed("replayed")) == len(job.passed("replayed", 5)) == 2


def test_drain_refuses_a_machine_that_is_not_there(make):
    job = make(machines=1, coordinators=1)
    job.hold("between", 2, 0)
    for options, words in [
        (["--dir", job.folder / "traps"], "no agent is running"),
        (["--dir", job.folder / "agent-0", "--within", "nan"], "--within"),
        (["--machine", "nowhere", "--coordinators", job.addresses[0]], "has no agent at"),
        ([], "name the machine"),
    ]:
        environment = os.environ | {"SAMESTEP_SECRET": SECRET}
        line = [*SAMESTEP, "drain", *options]
        done = subprocess.run(line, env=environment, capture_output=True, text=True, check=False)
        assert done.returncode == Exit.USAGE and words in done.stderr
    assert not job.status().agents[0].leaving

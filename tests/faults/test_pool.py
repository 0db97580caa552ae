"""A pool goes on through any coming and going, and has the bits of one worker that had no fault."""

import signal
from pathlib import Path

import pytest

from samestep.core.errors import Exit

from .cluster import flags
from .pools import ENDLESS, Pool, stops_in_fixed_bits

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("balance", [None, True])
def test_a_pool_grows_shrinks_empties_and_returns_in_another_shape(make, fault_free, balance):
    pool = make(Pool, pool="2-3", program=ENDLESS | {"balance": balance}, checkpoint_every=1)
    first = pool.start().add()
    assert pool.waits_for("1 more of the pool's least of 2").committed_steps == 0
    second = pool.add(workers=2)
    assert pool.has(2).world_size == 3
    third = pool.add()
    pool.has(3)
    spare = pool.add(workers=3)
    pool.has(3, spares=1)
    pool.kill(first)
    pool.status(lambda status: status.world_size == 6)
    pool.kill(second, third)
    pool.waits_for("1 more of the pool's least of 2")
    pool.kill(spare)
    assert pool.status(lambda status: not status.agents).run_is_open
    pool.add(workers=2), pool.add(workers=2)
    assert pool.has(2).world_size == 4
    stops_in_fixed_bits(pool, fault_free)


def test_a_loss_does_not_wait_for_a_spare_that_has_yet_to_start(make, fault_free):
    pool = make(Pool, pool="2-3", program=ENDLESS).start()
    machines = [pool.add() for _ in range(3)]
    pool.has(3)
    pool.add()
    pool.has(3, spares=1)
    trap = pool.trap("starting", 0, 2)
    pool.kill(machines[0])
    pool.caught(trap)
    pool.has(2, spares=1)
    trap.release()
    pool.has(3)
    stops_in_fixed_bits(pool, fault_free)


@pytest.mark.parametrize("balance", [None, True])
def test_a_machine_starts_the_program_once_and_holds_up_no_other(make, fault_free, balance):
    pool = make(Pool, pool="2-6", program=ENDLESS | {"balance": balance}, deadline=600).start()
    machines = [pool.add() for _ in range(3)]
    pool.has(3)
    traps, slow = [pool.trap("starting", 0, rank) for rank in (3, 4)], set()
    for trap in traps:
        pool.add()
        slow.add(pool.caught(trap))
    pool.add()
    pool.has(4, spares=2)
    pool.kill(machines[0])
    pool.has(3, spares=2)
    pool.signal(signal.SIGTERM, machines[1])
    pool.status(lambda status: len(status.agents) == 4 or any(x.leaving for x in status.agents))
    for trap in traps:
        trap.release()
    pool.status(lambda status: (status.machines, len(status.agents)) == (4, 4))
    ranks = {each.pid: each.rank for each in pool.has(4).workers}
    assert slow < ranks.keys()
    pool.until(lambda: all(x in pool.passed("computing", who=ranks[x]) for x in slow), "new RANKs")
    stops_in_fixed_bits(pool, fault_free)


def test_a_machine_that_comes_after_the_end_does_not_begin_the_job_again(make):
    pool = make(Pool, pool="1-2", workers=2, program={"slots": 2}, until=5).start()
    pool.add()
    pool.ends(Exit.STOPPED)
    late = pool.add(until=None)
    assert pool.exit_code(late) == Exit.STOPPED and "`samestep resume`" in pool.log(late)
    pool.open_run()
    pool.add(until=None)
    pool.result()
    late = pool.add(until=None)
    assert pool.exit_code(late) == Exit.FINISHED and "`samestep resume`" in pool.log(late)


def test_a_program_without_slots_is_refused(make):
    pool = make(Pool, pool="1-2").start()
    machine = pool.add()
    assert pool.ends(Exit.USAGE, "`slots`").committed_steps == 0
    assert "--pool needs a program that passes `slots`" in pool.log(machine)


def test_run_takes_a_pool_and_its_metrics_tell_of_it(shell):
    pool = "--dir", "run", "--pool", "1-2", "--checkpoint-dir", "shared", "--coordinators", 1
    program = Path(__file__).with_name("program.py"), *flags(ENDLESS)
    env = {"FAULT_FOLDER": str(shell.folder)}
    job = shell.start("run", *pool, *program, env=env)
    shell.status_when(lambda now: now.machines == 2 and now.committed_steps > 5)
    lines = shell.run("metrics", "--dir", "run").out.splitlines()
    found = dict(line.removeprefix("samestep_").rsplit(" ", 1) for line in lines if line[0] != "#")
    assert [found[f"pool_{each}"] for each in ("machines", "least", "most")] == [
        "2.0",
        "1.0",
        "2.0",
    ]
    assert 0 < float(found["first_time_share"]) < 1
    assert "2 machines, for a size of 1 to 2" in shell.run("status", "--dir", "run").out
    shell.run("stop", "--dir", "run")
    job.ends_with(75)

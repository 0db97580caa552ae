"""A pool with its own coordinators keeps to its folder, and to its stops and drains."""

import shutil
import signal
import subprocess

import pytest

from samestep.client import Target
from samestep.core.errors import Exit, UsageError
from samestep.protocol.succession import host_in
from samestep.storage import pool_sets
from samestep.storage.run_files import RunFiles

from .cluster import SAMESTEP, SECRET
from .pools import ENDLESS, Pool, stops_in_fixed_bits
from .test_pool_coordinators import OwnPool
from .test_pool_meetings import CabledPool, has_saved, resume, verify
from .test_pool_outage import Breakable

pytestmark = pytest.mark.slow


class BreakableOwnPool(OwnPool, Breakable):
    pass


def drain(pool, *names):
    for name in names:
        line = "drain", "--dir", pool.folder / name, "--within", "3600"
        pool.spawn(f"drain-{name}", [*SAMESTEP, *line])
    assert {pool.exit_code(f"drain-{name}") for name in names} == {0}


def test_a_pool_goes_on_only_in_a_folder_that_has_had_its_set(make, fault_free):
    pool = make(OwnPool, pool="1-1", workers=2, program={"slots": 2, "steps": 12})
    home, backup, moved = (pool.folder / name for name in ("home", "backup", "moved"))
    assert pool.exit_code(pool.add(dir=home, until=3)) == Exit.STOPPED
    resume(pool)
    shutil.copytree(pool.shared, backup)
    assert pool.exit_code(pool.add(dir=home, until=8)) == Exit.STOPPED
    resume(pool)
    for other in backup, moved:
        name = pool.add(dir=home, checkpoint_dir=other)
        assert pool.exit_code(name) == Exit.USAGE and "has never had set 2" in pool.log(name)
    assert not moved.exists()
    pool.shared = pool.shared.rename(moved)
    pool.add(dir=home, checkpoint_dir=moved)
    assert pool.result() == fault_free(pool)


def test_a_machine_on_a_copy_of_the_folder_stays_out_of_the_running_pool(make, fault_free):
    pool = make(OwnPool, pool="1-2", workers=2, program=ENDLESS)
    pool.add()
    has_saved(pool)
    pool.signal_hosts(signal.SIGSTOP, *pool.agents)
    copy = shutil.copytree(pool.shared, pool.folder / "copy")
    pool.signal_hosts(signal.SIGCONT, *pool.agents)
    steps, other = RunFiles(copy).history().cursor, pool.add(checkpoint_dir=copy)
    pool.status(lambda now: len(now.agents) > 1 or RunFiles(copy).history().cursor > steps)
    assert len(pool.status().agents) == pool.sign.number == 1
    pool.spawn("stop", [*SAMESTEP, "stop", "--dir", pool.folder / other, "--timeout", "100"])
    assert pool.exit_code(other) == Exit.STOPPED
    subprocess.run([*SAMESTEP, "verify", "--dir", copy], check=True)
    stops_in_fixed_bits(pool, fault_free)
    verify(pool)


def test_a_stop_takes_back_a_resume_that_no_machine_has_heard(make):
    pool = make(OwnPool, pool="1-1", workers=2, program={"slots": 2})
    first = pool.add(until=3)
    pool.ends(Exit.STOPPED)
    for folder in pool.folder / first, pool.shared:
        resume(pool)
        Target.of_run(folder).stop()
        assert pool.exit_code(pool.add()) == Exit.STOPPED and pool.sign.number == 1


def test_a_stop_does_not_claim_to_have_stopped_a_pool_with_no_machine(make, monkeypatch):
    monkeypatch.setenv("SAMESTEP_SECRET", SECRET)
    pool = make(OwnPool, pool="1-1", workers=2, program=ENDLESS)
    name = pool.add()
    has_saved(pool)
    pool.kill_hosts(name)
    with pytest.raises(UsageError, match="no machine is left to take the stop"):
        Target.of_run(pool.folder / name).stop()


@pytest.mark.parametrize("is_switched_off", [False, True])
def test_a_stop_in_an_outage_reaches_the_folder_afterwards(make, is_switched_off):
    pool = make(BreakableOwnPool, pool="1-1", workers=2, program=ENDLESS)
    name = pool.add()
    has_saved(pool)
    pool.outage()
    pool.spawn("stop", [*SAMESTEP, "stop", "--dir", pool.folder / name, "--timeout", "100"])
    pool.until(lambda: not pool.alive(name) or "lacks the job's end" in pool.log(name))
    steps = RunFiles(pool.folder / name).history().cursor
    if is_switched_off:
        pool.kill_hosts(name)
        name = pool.add(dir=pool.folder / name, until=steps + 1)
    pool.mend()
    assert pool.exit_code(name) == pool.exit_code(pool.add(until=steps + 1)) == Exit.FAILED
    assert pool.sign.number == 1 and RunFiles(pool.shared).history().cursor == steps


def test_a_drained_machine_leaves_when_its_set_is_lost(make):
    pool = make(OwnPool, pool="1-2", workers=2, program=ENDLESS)
    drained = pool.add()
    pool.has(1)
    drain(pool, drained)
    pool.signal_hosts(signal.SIGSTOP, drained)
    pool.add()
    pool.until(lambda: pool.sign.number > 1)
    pool.signal_hosts(signal.SIGCONT, drained)
    pool.status(lambda now: len(now.agents) > 1 or not pool.alive(drained))
    assert not pool.alive(drained) and pool.exit_code(drained) == 0


def test_the_last_machine_exits_after_its_drain(make):
    pool = make(Pool, pool="1-2", workers=2, program=ENDLESS).start()
    name = pool.add()
    pool.has(1)
    drain(pool, name)
    assert pool.exit_code(name) == 0


def test_a_set_with_too_few_machines_gives_way_to_those_that_cannot_reach_it(make, fault_free):
    pool = make(CabledPool, pool="2-3", program=ENDLESS)
    lone = pool.add()
    pool.waits_for("1 more of")
    hosts = [pool.host(name) for name in ("agent-2", "agent-3")]
    pool.cut([lone], ["agent-2", "agent-3"])
    pool.add(), pool.add()
    pool.has(2)
    assert host_in(pool_sets.latest(pool.shared).sign.seats.first[0]) in hosts
    pool.heal()
    pool.has(3)
    stops_in_fixed_bits(pool, fault_free)

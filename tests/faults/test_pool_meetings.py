"""Where pools and moving seats meet partitions, a failing store, notices and other commands."""

import errno
import signal
import subprocess
import time
from contextlib import suppress
from itertools import combinations

import pytest

from samestep.client import Target
from samestep.core.errors import UNWELCOME, DataError, Exit
from samestep.core.seats import Seats
from samestep.launcher.set_watch import Watch
from samestep.storage import pool_sets
from samestep.storage.archive import Archive
from samestep.storage.run_files import RunFiles
from samestep.transport.handshake import PROTOCOL

from .cluster import SAMESTEP, flags
from .network import Network
from .pools import ENDLESS, Pool, stops_in_fixed_bits
from .test_newcomers import edited, running, with_hook
from .test_pool_coordinators import OwnPool
from .test_replaced_coordinators import Launched, goes_on

pytestmark = pytest.mark.slow


class CabledPool(OwnPool, Network):
    def add(self, **options):
        return super().add(host=self.host(f"agent-{len(self.processes) + 1}"), **options)

    def poll(self, timeout_s=1.0):
        with self.reach():
            return super().poll(timeout_s)


class HungStore(OwnPool):
    hook = """
import os, sys, time
folder = os.environ["FAULT_FOLDER"]

def audit(event, arguments):
    if event in ("open", "os.listdir", "os.scandir", "os.rename", "os.remove", "os.mkdir"):
        while f"{folder}/shared" in str(arguments[0]) and os.path.exists(f"{folder}/hung"):
            time.sleep(0.1)
sys.addaudithook(audit)
"""


class WatchedStore(OwnPool):
    hook = """
import os, sys
folder, host = os.environ["FAULT_FOLDER"], os.environ.get("POOL_HOST")

def audit(event, arguments):
    if event in ("open", "os.listdir", "os.scandir") and f"{folder}/shared" in str(arguments[0]):
        with open(f"{host}.requests", "a") as log:
            print(event, arguments[0], file=log)
if host:
    sys.addaudithook(audit)
"""

    def requests(self, name):
        return (self.folder / f"{name}.requests").read_text().splitlines()


def has_saved(pool):
    pool.until(lambda: Archive(pool.shared).length() > 20)


def resume(pool):
    subprocess.run([*SAMESTEP, "resume", "--checkpoint-dir", pool.shared], check=True)


def verify(pool):
    subprocess.run([*SAMESTEP, "verify", "--dir", pool.shared], check=True)


def test_partitions_leave_one_history(make, fault_free):
    pool = make(CabledPool, pool="1-3", workers=2, program=ENDLESS, checkpoint_every=1)
    names = [pool.add() for _ in range(3)]
    pool.seated()
    pool.has(3)
    leader = next(x for x in pool.status().coordinators if x.leader).dir.split("/")[-2]
    pool.cut([leader], set(names) - {leader})
    pool.has(2)
    pool.heal()
    pool.has(3)
    pool.status(pool.all_vote)
    first, saved = pool.sign.number, Archive(pool.shared).read()
    for one, other in combinations(names, 2):
        pool.cut([one], [other])
    pool.until(lambda: pool.sign.number > first)
    pool.has(1)
    pool.heal()
    pool.has(3)
    stops_in_fixed_bits(pool, fault_free)
    assert Archive(pool.shared).read()[: len(saved)] == saved
    verify(pool)


def test_a_machine_that_comes_while_the_store_hangs_deposes_nobody(make, fault_free):
    pool = make(HungStore, pool="2-4", program=ENDLESS, checkpoint_every=1, machine_timeout=5)
    for _ in range(3):
        pool.add()
    pool.seated()
    has_saved(pool)
    (pool.folder / "hung").touch()
    pool.kill_hosts(pool.seated()[0])
    pool.add(), pool.add()
    time.sleep(20)  # Four time-outs. A slow machine only makes the test milder.
    goes_on(pool)
    (pool.folder / "hung").unlink()
    pool.has(4)
    stops_in_fixed_bits(pool, fault_free)
    assert pool.sign.number == 1


def test_a_machine_that_hears_a_leader_leaves_the_store_alone(make, fault_free):
    pool = make(WatchedStore, pool="2-4", program=ENDLESS | {"slot_ms": 100}, machine_timeout=10)
    names = [pool.add() for _ in range(4)]
    (plain,) = set(names) - set(pool.seated())
    pool.has(4)

    def is_quiet():
        before = pool.requests(plain)
        time.sleep(6)  # Longer than any period at which it would look.
        return pool.requests(plain) == before

    pool.until(is_quiet, "a machine with no seat to leave the store alone")
    pool.kill_hosts(*pool.seated()[:2])
    pool.until(lambda: pool.sign.number > 1)
    pool.has(2)
    stops_in_fixed_bits(pool, fault_free)


def test_a_pools_machine_leaves_a_launch_alone_that_has_taken_the_job_over(make):
    pool = make(OwnPool, pool="1-1", workers=2, program=ENDLESS, until=5)
    pool.add()
    pool.ends(Exit.STOPPED)
    options = {"checkpoint_dir": pool.shared, "workers": 2, "port": pool.options["port"]}
    job = make(Launched, hosts=1, **options)
    job.program, job.hosts = pool.program, [9]
    job.launch().until(lambda: RunFiles(pool.shared).history().cursor > 20)
    late = pool.add(until=None)
    pool.until(lambda: not pool.alive(late) or pool.sign.number > 1)
    assert pool.sign.number == 1
    assert pool.exit_code(late) == Exit.USAGE and "is in use" in pool.log(late)


def test_a_job_goes_from_a_pool_to_run_and_back(make, fault_free):
    pool = make(OwnPool, pool="1-1", workers=2, program={"slots": 2, "steps": 30}, until=5)
    first = pool.add()
    pool.ends(Exit.STOPPED)

    def run(until):
        own = {"dir": pool.folder / "run", "checkpoint_dir": pool.shared, "until": until}
        name = f"run-{until}"
        pool.spawn(
            name, [*SAMESTEP, "run", *flags(own), "--workers=2", pool.script, *flags(pool.program)]
        )
        return pool.exit_code(name)

    assert run(10) == Exit.STOPPED
    resume(pool)
    pool.add(until=15, dir=pool.folder / first)
    assert pool.ends(Exit.STOPPED).committed_steps == 15
    assert run(20) == Exit.STOPPED
    fork = pool.folder / "fork"
    pool.spawn("fork", [*SAMESTEP, "fork", pool.shared, "--at", "15", "--dir", fork])
    assert pool.exit_code("fork") == 0
    resume(pool)
    pool.add(until=None)
    assert pool.result() == fault_free(pool)
    verify(pool)
    other = make(OwnPool, pool="1-1", workers=2, program=pool.program, shared=fork)
    if other.exit_code(other.add()):
        resume(other)
        other.add()
    other.until(lambda: not other.agents)
    assert Target.of_run(fork).status().digest == fault_free(pool).digest


def test_an_odd_machine_that_returns_first_does_not_change_the_program(make, fault_free):
    pool = make(OwnPool, pool="1-2", workers=2, program=ENDLESS, checkpoint_every=1, job_name="one")
    pool.add()
    has_saved(pool)
    pool.kill_hosts(*pool.agents)
    odd = pool.add(**edited(pool, "# new"))
    pool.logs("turned this machine away", odd)
    pool.add()
    assert pool.exit_code(odd) == UNWELCOME
    pool.has(1)
    stops_in_fixed_bits(pool, fault_free)


def test_a_pool_that_is_stopped_before_it_has_begun_stays_down(make, fault_free):
    pool = make(OwnPool, pool="2-2", program={"slots": 2})
    first = pool.add()
    pool.waits_for("1 more of")
    pool.stop()
    assert pool.exit_code(first) == pool.exit_code(pool.add()) == Exit.STOPPED
    resume(pool)
    pool.add(), pool.add()
    assert pool.result() == fault_free(pool)


def steps_past(job, point):
    rows = map(str.split, (job.folder / "passed").read_text().splitlines())
    return {int(row[1]) for row in rows if row[0] == point}


def test_a_pool_that_is_drained_keeps_its_seats_for_the_next_machines(make, fault_free):
    pool = make(OwnPool, pool="2-3", program=ENDLESS, machine_timeout=10)
    names = [pool.add() for _ in range(3)]
    pool.seated()
    pool.has(3)
    for name in names:
        line = "drain", "--dir", pool.folder / name, "--within", "3600"
        pool.spawn(f"drain-{name}", [*SAMESTEP, *line])
    assert [pool.exit_code(f"drain-{name}") for name in names] == [0] * 3
    assert RunFiles(pool.shared).history().cursor > max(steps_past(pool, "committed"))
    pool.add(), pool.add()
    assert [pool.exit_code(name) for name in names] == [0] * 3
    pool.has(2)
    stops_in_fixed_bits(pool, fault_free)
    assert len(steps_past(pool, "replayed")) <= 1


@pytest.mark.parametrize(("spares", "balance"), [(2, None), (0, True)])
def test_sigterm_to_all_hosts_stops_a_job_that_could_lose_one(make, spares, balance):
    job = make(Launched, hosts=4, spares=spares, machine_timeout=60)
    job.program["balance"] = balance
    job.launch().status(lambda now: len(now.agents) == 4 and now.committed_steps > 5)
    job.signal(signal.SIGTERM, *job.agents)
    assert [job.code(host) for host in job.hosts] == [Exit.STOPPED] * 4
    assert "with a checkpoint" in job.log()


def test_an_older_machine_that_runs_out_of_memory_is_turned_away(make, fault_free):
    pool = running(make)
    name = pool.add(**with_hook(pool, "later"))
    pool.has(3), pool.has(3), pool.has(3)
    (pool.folder / "short").touch()
    assert pool.exit_code(name) == UNWELCOME
    assert "turned this machine away" in pool.log(name) and "too little memory" in pool.log(name)
    pool.has(2)
    stops_in_fixed_bits(pool, fault_free)


def test_a_step_for_which_no_machine_has_the_memory_still_fails_the_pool(make):
    pool = make(Pool, pool="1-2", program=ENDLESS).start()
    hook = with_hook(pool, "later")
    pool.add(**hook), pool.add(**hook)
    pool.has(2), pool.has(2), pool.has(2)
    (pool.folder / "short").touch()
    halt = pool.status(lambda status: status.last_halt).last_halt
    assert halt.code == Exit.FAILED and "too little memory" in halt.reason


def test_a_watch_counts_no_time_in_which_the_folder_cannot_be_written(tmp_path, monkeypatch):
    assert pool_sets.form(tmp_path, pool_sets.Sign(1, "set", Seats.of(["a:1"]), PROTOCOL))
    watch = Watch(tmp_path, timeout_s=0.001)

    def finds_it_vacant():
        for _ in range(20):
            time.sleep(watch.every_s)
            with suppress(DataError):
                watch.look()
        return watch.is_vacant

    def full(*_):
        raise OSError(errno.ENOSPC, "the store is full")

    with monkeypatch.context() as patch:
        patch.setattr(pool_sets, "write_durably", full)
        assert not finds_it_vacant()
    assert finds_it_vacant()

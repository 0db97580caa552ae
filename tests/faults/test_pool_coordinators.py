"""A pool that runs its own coordinators, and finds them through its shared folder."""

import signal
import subprocess
from contextlib import suppress
from itertools import count

import pytest

from samestep.client import Target
from samestep.core.errors import Exit, Unavailable
from samestep.storage import pool_sets
from samestep.storage.archive import Archive

from .cluster import SAMESTEP, SECRET
from .pools import ENDLESS, Pool, stops_in_fixed_bits

pytestmark = pytest.mark.slow
_PORTS = count(20_000, 100)


class OwnPool(Pool):
    _sign = None

    def __init__(self, folder, **options):
        super().__init__(folder, coordinators=0, port=next(_PORTS), **options)

    @property
    def where(self):
        return {}

    @property
    def sign(self):
        """A set is claimed a moment before it has one."""
        self._sign = pool_sets.latest(self.shared).sign or self._sign
        return self._sign

    def poll(self, timeout_s=1.0):
        if sign := self.sign:
            self._target = Target(None, sign.seats.addresses, SECRET.encode())
            with suppress(Unavailable):
                return self._target.status(timeout_s)

    def seated(self):
        """Waits until three live machines have a seat each, and returns them."""

        def found():
            names = {f"agent-{x.split(':')[0].split('.')[3]}" for x in self.sign.seats.addresses}
            return len(names) == 3 and all(map(self.alive, names)) and sorted(names)

        self.status(self.all_vote)
        return self.until(found, "the seats to be spread")

    def ends(self, code, words=""):
        running = self.agents
        assert {self.exit_code(name) for name in running} == {code}
        status = Target.of_run(self.shared).status()
        assert status.last_halt.code == code and words in status.last_halt.reason
        return status

    def stop(self):
        self.status()
        super().stop()


def test_one_set_forms_and_outlives_its_hosts_in_turn(make, fault_free):
    pool = make(OwnPool, pool="2-4", program=ENDLESS, machine_timeout=5)
    for _ in range(4):
        pool.add()
    pool.has(4)
    for _ in range(2):
        pool.kill_hosts(pool.seated()[0])
        pool.add()
        pool.seated()
        pool.has(4)
    assert pool.log().count("this host begins set") == 1 == pool.sign.number
    stops_in_fixed_bits(pool, fault_free)


def test_a_set_that_was_only_paused_adds_nothing_and_its_machines_join_the_next(make, fault_free):
    pool = make(OwnPool, pool="2-5", program=ENDLESS, checkpoint_every=1)
    old = [pool.add() for _ in range(3)]
    pool.seated()
    pool.until(lambda: Archive(pool.shared).length() > 20)
    pool.signal_hosts(signal.SIGSTOP, *old)
    first, saved = pool.sign.number, Archive(pool.shared).read()
    pool.add(), pool.add()
    pool.until(lambda: pool.sign.number > first)
    pool.has(2)
    pool.signal_hosts(signal.SIGCONT, *old)
    pool.has(5)
    pool.kill_hosts(*pool.agents)
    second = pool.sign.number
    pool.add(workers=2), pool.add(workers=3)
    pool.until(lambda: pool.sign.number > second)
    assert pool.has(2).world_size == 5
    stops_in_fixed_bits(pool, fault_free)
    assert Archive(pool.shared).read()[: len(saved)] == saved
    subprocess.run([*SAMESTEP, "verify", "--dir", pool.shared], check=True)


def test_a_stopped_pool_stays_down_until_it_is_resumed(make, fault_free):
    pool = make(OwnPool, pool="1-2", workers=2, program={"slots": 2}, until=5)
    pool.add()
    pool.ends(Exit.STOPPED)
    late = pool.add(until=None)
    assert pool.exit_code(late) == Exit.STOPPED and "samestep resume" in pool.log(late)
    subprocess.run([*SAMESTEP, "resume", "--checkpoint-dir", pool.shared], check=True)
    pool.add(until=None)
    assert pool.result() == fault_free(pool)
    assert pool.exit_code(pool.add(until=None)) == Exit.FINISHED


def test_a_folder_in_which_another_job_runs_is_left_alone(make):
    other = make(Pool, pool="1-1", workers=2, program=ENDLESS).start()
    other.add()
    other.has(1)
    pool = make(OwnPool, pool="1-2", program=ENDLESS, shared=other.shared)
    assert pool.exit_code(pool.add()) == Exit.USAGE and "is in use" in pool.log()
    assert not Archive(other.shared).sets().claimed
    other.has(1)

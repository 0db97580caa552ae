"""An outage of the shared folder delays a pool's checkpoints, and ends nothing."""

import time

import pytest

from samestep.storage.run_files import RunFiles

from .pools import ENDLESS, Pool, stops_in_fixed_bits

pytestmark = pytest.mark.slow
_LIMITS_S = 3  # Longer than any patience that the hook leaves.


class Breakable(Pool):
    hook = """
import errno, os, sys
if {"coordinator", "launch", "agent"} & {*sys.orig_argv}:
    from samestep.coordinator import shared_history
    from samestep.protocol import unsaved
    from samestep.protocol.leader.membership import abdication
    from samestep.protocol.leader.checkpoints import checkpoint_schedule
    unsaved.UNSAVED_S = shared_history.PATIENCE_S = checkpoint_schedule._RETRY_S = 1.0
    shared_history._HALT_PATIENCE_S = shared_history._BRIEF_S = abdication._PATIENCE_S = 1.0
    folder = os.environ["FAULT_FOLDER"]

    def audit(event, arguments):
        if event in ("open", "os.listdir", "os.scandir", "os.rename", "os.remove", "os.mkdir"):
            marks = f"{folder}/broken", f"{folder}/broken-{os.getpid()}"
            if f"{folder}/shared" in str(arguments[0]) and any(map(os.path.exists, marks)):
                raise OSError(errno.EIO, "the store is away")
    sys.addaudithook(audit)
"""

    def outage(self):
        (self.folder / "broken").touch()

    def mend(self):
        (self.folder / "broken").unlink()

    def endures(self):
        """Gives the job time to give up, which it must not. A slow machine only makes it longer."""
        time.sleep(_LIMITS_S)
        assert self.status().last_halt is None


def test_a_pool_trains_grows_and_empties_during_an_outage_and_then_catches_up(make, fault_free):
    pool = make(Breakable, pool="2-3", program=ENDLESS, checkpoint_every=0.5).start()
    pool.add(), pool.add()
    pool.status(lambda status: len(status.checkpoints) > 2)
    pool.outage()
    pool.status(lambda status: "the store is away" in status.unsaved)
    pool.endures()
    pool.add()
    lost_at = pool.has(3).committed_steps
    pool.kill(*pool.agents)
    pool.restart(pool.leader())
    pool.add(), pool.add()
    time.sleep(_LIMITS_S)
    pool.mend()
    pool.status(lambda now: max(now.checkpoints, default=0) > lost_at and not now.unsaved)
    pool.until(lambda: RunFiles(pool.shared).history().cursor > lost_at)
    stops_in_fixed_bits(pool, fault_free)


def test_a_checkpoint_that_must_not_be_skipped_and_the_finish_wait_for_the_folder(make, fault_free):
    program = {"slots": 2, "steps": 12, "name_at": 7}
    pool = make(Breakable, pool="1-1", workers=2, program=program).start()
    named, last = pool.trap("committed", 5, 0), pool.trap("finished", 12, 0)
    pool.add()
    for trap in named, last:
        pool.caught(trap)
        pool.outage()
        trap.release()
        pool.endures()
        pool.mend()
    assert pool.result() == fault_free(pool)
    assert pool.status().named == {"best": 8}
    assert RunFiles(pool.shared).history().halt


def test_the_lead_goes_to_the_one_coordinator_that_can_write(make, fault_free):
    pool = make(Breakable, pool="1-1", workers=2, program=ENDLESS).start()
    pool.add()
    pool.has(1)
    sound = max(name for name in pool.coordinators if name != pool.leader())
    for name in {*pool.coordinators} - {sound}:
        (pool.folder / f"broken-{pool.processes[name].pid}").touch()
    broken_at = pool.status().committed_steps
    pool.until(lambda: RunFiles(pool.shared).history().cursor > broken_at)
    stops_in_fixed_bits(pool, fault_free)

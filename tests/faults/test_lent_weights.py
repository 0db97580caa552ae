"""A sharded job's donors and checkpoints read the weights where they lie, beside the step."""

import hashlib
import re
import signal
import time
from itertools import product
from pathlib import Path

import numpy as np
import pytest

from samestep.core.entries import Checkpoint, View
from samestep.state.state import decode
from samestep.storage.checkpoint_reader import new_bytes
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.run_files import RunFiles

from .test_sharded import Sharded

pytestmark = pytest.mark.slow
both = pytest.mark.parametrize("balance", [None, True])
STEPS, TENSOR_MIB = 9, 8
# Each batch of a checkpoint that one machine writes is then one block.
SMALL_BATCHES = """
from samestep.core.shards import budget
budget._Costs.batch = 8 << 20
"""


class Lending(Sharded):
    def __init__(self, folder, hook="", **options):
        self.hook = hook
        super().__init__(folder, **options)
        self.script = Path(__file__).with_name("lending_program.py")

    def require_model(self):
        expected = weights_at(STEPS, self.program.get("tensors", 5))
        assert self.result().model == {k: hashlib.sha1(x).hexdigest() for k, x in expected.items()}
        assert self.went_back_to() == []

    def first_loan(self, begin):
        """Calls `begin`. Returns the next loan's step and rank, and two traps: one that has caught
        its reader, and one that has caught the lender's step function.
        """
        places = product(range(2, STEPS - 1), range(self.machines))
        traps = {place: self.trap("naming", *place) for place in places}
        begin()
        place = self.until(lambda: next((at for at, x in traps.items() if x.pid), None), "a loan")
        held = self.trap("lending", *place), self.trap("computing", *place)
        for trap in traps.values():
            trap.release()
        for trap in held:
            self.caught(trap)
        return *place, *held

    def whole_checkpoints(self):
        """Their steps, once the job is closed."""
        shared = self.options.get("checkpoint_dir")
        store = Checkpoints([shared]) if shared else RunFiles(self.folder).checkpoints()
        digests = {each.step: each.digest for each in self.ledger(Checkpoint)}
        for step, digest in digests.items():
            saved = decode(store.load(step, digest, new_bytes))
            np.testing.assert_equal(saved, {"w": weights_at(step), "s": {}, "done": [step]})
        return digests.keys()

    def lose_a_worker(self, first=lambda: None):
        """With `balance` the job might end before its successor has started, so rank 0 waits."""
        waiting, lost = self.trap("committed", 1, 0), self.hold("committed", 1, 2)
        self.caught(waiting)
        first()
        self.kill(lost.pid)
        self.until(lambda: len(self.passed("joining")) == 4, "the new worker")
        waiting.release()


def weights_at(step, tensors=5):
    return {f"w{n}": np.arange(2 << 20, dtype="f4") + (20 * n + step) for n in range(tensors)}


def peak_mib(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


@both
def test_a_donors_peak_is_that_of_any_machine(make, balance):
    program = {"tensors": 48, "trained": 1, "balance": balance}
    job = make(Lending, machines=3, program=program)
    last, machines, before = job.trap("committed", STEPS - 1, 0), [], []

    def measure():
        machines.extend((job.pid_of(x), job.processes[job.agent_of(x)].pid) for x in (0, 1))
        for pid in sum(machines, ()):
            Path(f"/proc/{pid}/clear_refs").write_text("5")
        before.extend(sum(map(peak_mib, pids)) for pids in machines)

    job.lose_a_worker(measure)
    job.caught(last)
    assert len(set(job.passed("computing", who=2))) == 2
    grown = [sum(map(peak_mib, pids)) - old for pids, old in zip(machines, before, strict=True)]
    assert max(grown) < program["tensors"] * TENSOR_MIB / 2, grown
    last.release()
    job.require_model()


@both
def test_a_donor_computes_its_slots_while_it_gives(make, balance):
    job = make(Lending, machines=3, program={"balance": balance})
    step, rank, reader, body = job.first_loan(job.lose_a_worker)
    before = len(job.passed("computed", step, rank))
    body.release()
    job.until(lambda: len(job.passed("computed", step, rank)) >= before + 2, "the donor's slots")
    reader.release()
    job.require_model()


def test_a_newcomer_reads_from_every_donor_and_proves_itself_beside_the_step(make):
    job = make(Lending, machines=3, program={"balance": True})
    step, _, reader, body = job.first_loan(job.lose_a_worker)
    reader.release()
    new = job.passed("joining")[-1]
    job.until(lambda: new in job.passed("computed", step), "the proof, while a donor computes")
    assert job.passed("lending", step, 0) and job.passed("lending", step, 1)
    body.release()
    job.require_model()


def test_a_donor_whose_step_function_moves_the_weights_gives_them_first(make):
    job = make(Lending, machines=3, program={"shifts": True})
    step, rank, reader, body = job.first_loan(job.lose_a_worker)
    reader.release()
    job.until(lambda: job.passed("missed", step, rank), "a block to have changed")
    body.release()
    job.require_model()
    assert any("changed `state`" in each.reason for each in job.ledger(View))


@both
@pytest.mark.parametrize("shifts", [None, True])
@pytest.mark.parametrize("is_shared", [False, True])
def test_a_checkpoint_that_races_an_update_is_whole(make, tmp_path, balance, shifts, is_shared):
    """Its reader is held until the step has only the commit left, or has moved the weights."""
    shared = tmp_path / "shared"
    program = {"balance": balance, "shifts": shifts}
    options = {"checkpoint_every": 0.01, "checkpoint_dir": shared if is_shared else None}
    job = make(Lending, hook=SMALL_BATCHES, machines=2, program=program, **options)
    job.options["keep_checkpoints"] = STEPS + 1
    step, rank, reader, body = job.first_loan(job.start)
    if shifts:
        reader.release()
        job.until(lambda: job.passed("missed", step, rank), "a block to have changed")
    body.release()
    job.until(lambda: len(job.passed("returning", step)) == 2, "the step functions to return")
    if not shifts:
        time.sleep(2)  # Far longer than the rest of the step takes.
        assert not job.passed("committed", step)
        reader.release()
    job.require_model()
    assert step in job.whole_checkpoints()


def test_a_save_for_a_notice_has_no_weights_that_the_step_function_had_moved(make, tmp_path):
    job = make(Lending, machines=2, program={"shifts": True}, checkpoint_dir=tmp_path / "shared")
    slow = job.hold("computing", 3, 0)
    job.until(lambda: len(job.passed("computed", 3, 1)) == 3, "rank 1 to wait for the norm")
    job.signal(signal.SIGTERM, *job.agents)
    job.until(lambda: any(tmp_path.glob("shared/**/blocks/*.3.*")), "the save to begin")
    time.sleep(2)  # In which rank 1 could give its share.
    slow.release()
    job.until(lambda: not job.agents, "the agents to leave")
    job.close()
    assert 3 in job.whole_checkpoints()


def test_a_donor_lends_at_step_0_too(make):
    job = make(Lending, machines=3)
    other, lost = job.trap("computing", 0, 0), job.hold("computing", 0, 2)
    job.caught(other)
    job.kill(lost.pid)
    other.release()
    job.require_model()
    assert job.passed("naming", 0)  # The new worker's agent may still have all the blocks.

"""A language model whose state fits none of its machines, on machines that come and go."""

from pathlib import Path

import numpy as np
import pytest

from samestep import load_sharded
from samestep.core.entries import View
from samestep.core.errors import Exit

from .test_sharded import Sharded

pytestmark = pytest.mark.slow
pytest.importorskip("torch")
LIMIT_MIB = 24


class Model(Sharded):
    def __init__(self, folder, *, limit_mib=None, **options):
        super().__init__(folder, checkpoint_dir=folder / "shared", machine_timeout=3, **options)
        self.script, self.limit_mib = Path(__file__).with_name("sharded_lm.py"), limit_mib

    def spawn(self, name, command):
        shared = ["--checkpoint-dir", self.folder / "shared"] * (name in self.coordinators)
        super().spawn(name, [*command, *shared])

    def prefix_for(self, name):
        return ["env", f"SAMESTEP_MEMORY_MIB={self.limit_mib}"] if self.limit_mib else []


def test_kills_lost_machines_and_resizes_change_no_bit(make, shell):
    unbroken = make(Model, machines=1).start().result()
    job = make(Model, machines=6, limit_mib=LIMIT_MIB)
    ahead, resized, lost, halved = (job.trap("committed", step, 0) for step in (3, 6, 9, 12))
    victim = job.hold("computing", 1, 2).pid
    starting = job.trap("starting", 0, 2)
    job.kill(victim)
    job.caught(starting), job.caught(ahead)  # Steps pass while its successor cannot start.
    assert len(job.status(lambda status: status.weakest_copies == 2).following) == 1
    starting.release(), ahead.release()

    job.caught(resized)
    job.resize(3)
    job.logs("the job keeps its size")
    job.resize(5)
    job.reviewed()
    resized.release()

    job.caught(lost)
    job.until(lambda: len(job.agents) == 5, "a machine to leave")
    job.restart(job.agent_of(0))

    job.caught(halved)
    job.kill(*(gone := [job.agent_of(rank) for rank in range(3)]))
    job.waits_for(f"does not fit on 2: a machine has {LIMIT_MIB}.0 MiB of memory")
    result = job.start(*gone).result()
    assert result == unbroken and result.model["losses"][-1] < result.model["losses"][0] - 1
    job.close()
    assert {len(view.machines) for view in job.ledger(View)} == {5, 6}
    state = load_sharded(job.folder / "shared").values()
    assert sum(np.asarray(x).nbytes for each in state for x in each.values()) > LIMIT_MIB << 20

    small = {"SAMESTEP_MEMORY_MIB": str(LIMIT_MIB), "FAULT_FOLDER": str(shell.folder)}
    refused = shell.run(
        "replay", "--dir", job.folder / "shared", "--step", 3, env=small, code=Exit.USAGE
    )
    assert "does not fit on 1" in " ".join(refused.err.split())

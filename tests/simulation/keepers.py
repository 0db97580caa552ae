"""Jobs whose rank 0 collects a row in each pass, outside its state. No fault may lose one.

It begins to do so at some step, and until then only foresees it.
"""

import re

import numpy as np
from msgspec.structs import replace

from samestep.core.keepers import FORESEEN, Keepers
from samestep.core.messages.workers import Admit, Done
from samestep.protocol.leader.recovery import carried

from . import job, wrappers
from .carried import Carried
from .roles import Agent
from .worker import Worker
from .world import require

BUGS = {
    "a keeper begins afresh": (carried.keepers, "*found, ", ""),
    "no rank is a keeper": (carried.keepers, wrappers.gives(frozenset())),
    "a first change is not foreseen": (carried.keepers, ", *foreseen", ""),
}


class CollectingWorker(Worker):
    rows = 0

    def _for_pieces(self, message, data):
        is_restored = isinstance(message, Admit) and message.rank == 0 and data is not None
        if is_restored and (saved := re.search(rb"<(\d+) rows>", data.tobytes())):
            self.rows = int(saved[1])
            self.world.events["rows from a checkpoint"] += 1

    def _end_pass(self, fresh):
        due = self.step - 1 - self.job.first_row
        if self._rank == 0 and due >= 0:
            require(self.rows == due, f"rank 0 has {self.rows} of {due} rows at step {self.step}")
            self.rows += 1
        super()._end_pass(fresh)

    def _say(self, message, array=None):
        if isinstance(message, Done) and message.findings.state and self.go.assignment.rank == 0:
            keepers = {FORESEEN * (not self.rows) + "rows": Keepers.only(0, None)}
            found = replace(message.findings, keepers=keepers, saved=("rows",) * bool(self.rows))
            message = replace(message, findings=found)
        super()._say(message, array)


class CollectingAgent(Agent):
    def start(self, local_rank, rank, world_size):
        self.local_workers[local_rank] = CollectingWorker(self, local_rank)


class Rows(Carried):
    def of(self, worker):
        return np.frombuffer(b"<%d rows>" % worker.rows * bool(worker.rows), np.uint8)


class CollectingJob(job.Job):
    AGENT = CollectingAgent

    def __init__(self, world, **layout):
        super().__init__(world, **layout)
        self.carried, self.first_row = Rows(self), world.random.choice([0, 2, layout["steps"] // 2])


def simulate(world):
    kinds = {}, {"balance": True}, {"balance": True, "alone": True}, {"pair": True}
    job.simulate(world, job_class=CollectingJob, **world.random.choice(kinds))

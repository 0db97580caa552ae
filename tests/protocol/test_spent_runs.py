"""A sharded gradient is freed as it leaves, unless its body may not run again."""

import os
from collections import deque

import numpy as np
import pytest

from samestep.core.messages.agents import Action, Findings
from samestep.core.messages.workers import Assignment, Contribution, Done
from samestep.core.reduce.spec import Spec
from samestep.protocol.member.worker_run import WorkerRun
from samestep.transport.array_lender import ArrayLender
from samestep.transport.memory import Lease, Region

SPEC = Spec("", "piece 0", "sum", "float32", (1 << 14,), False, (), 0, 1, piece=0)


def run_with(data, **fields):
    run = WorkerRun(1, Assignment(0, Action.RUN, 1, 0, 1, False), ((0, 1),), **fields)
    run.note(Contribution(1, SPEC, (0, 1)), data)
    return run


@pytest.mark.parametrize("keeps_all", [False, True])
def test_neither_process_keeps_a_spent_gradient(keeps_all):
    worker, agent = ArrayLender(writable=False), ArrayLender(writable=True)
    slab, freed = Region.create(SPEC.leaf_bytes), []
    envelope, _ = agent.wrap(None, slab.lend(slab.size, Lease(lambda: freed.append(1)), start=0))
    envelope, _ = worker.wrap(None, worker.unwrap(envelope, deque([os.dup(slab.fileno())])))
    run = run_with(agent.unwrap(envelope, deque()), keeps_all=keeps_all)
    agent.unwrap(worker.wrap(None, None)[0], deque())
    assert not freed
    run.spend()
    assert bool(freed) == run.is_spent != keeps_all


def test_a_witness_vouches_only_for_what_it_has_read():
    def work(*, spends, witnesses):
        run = run_with(np.ones(SPEC.leaf_bytes, np.uint8), witnesses=witnesses)
        if spends:
            run.spend()
        run.note(Done(1, Findings(), 0, 0), None)
        run.be_witness()
        return run.done.findings

    right = work(spends=False, witnesses=False)
    assert work(spends=True, witnesses=True) == right != work(spends=True, witnesses=False)

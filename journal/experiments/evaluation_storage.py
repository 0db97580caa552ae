"""What one evaluation by 512 ranks on every step adds to the ledger and to a coordinator's memory.

It drives the real farm through the simulation in the tests, with no faults:
PYTHONPATH=tests/postmortem python journal/experiments/evaluation_storage.py
"""

import tracemalloc

from test_farm import Cluster, value

from samestep.core import entries
from samestep.protocol.history import History

STEPS = 20_000


def alike(rank, task):
    return {"loss": value(1), "count": value(32)}


def unlike(rank, task):
    return {"loss": value(rank), "count": value(32)}


WAYS = {
    "named": (alike, {"tasks": 512}),
    "unnamed, all alike": (alike, {}),
    "unnamed, all unlike": (unlike, {}),
    "unnamed, each on its own data": (unlike, {"key": lambda rank: 2**63 + rank}),
}

for name, (function, options) in WAYS.items():
    cluster = Cluster(0, machines=64, workers=8, faults=0)
    cluster.evaluate(function, **{"key": lambda rank: 2**63} | options)
    cluster.commit()
    written = cluster.evaluations()
    tracemalloc.start()
    history = History()
    for step in range(STEPS):
        for at, entry in enumerate(written):
            moved = entries.encode(entries.Evaluation(step, entry.key, entry.sums, 0.0))
            history.apply(step * 10 + at, entries.decode(moved))
    memory = tracemalloc.get_traced_memory()[0] / STEPS
    tracemalloc.stop()
    size = sum(len(entries.encode(entry)) for entry in written)
    print(f"{name}: {len(written)} entries, {size} bytes, {memory:.0f} bytes of memory a step")

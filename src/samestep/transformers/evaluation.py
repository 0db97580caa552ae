"""An evaluation is the stock loop, on every rank that calls it. See journal/trainer-rule.md.

So whatever the program does in it, each rank has done once to every batch.
"""

import json
from collections.abc import Callable
from typing import Any

import numpy as np

from samestep.data.manifest import Manifest
from samestep.transformers import tallies
from samestep.transformers.history import as_json
from samestep.worker.compilers import forget_history
from samestep.worker.job import Job
from samestep.worker.seeding import generators_kept, part_seed, seed_generators

Metrics = dict[str, Any]

_WORD = 8  # `job.evaluate` only adds, and does not widen a uint64.


def evaluate(trainer: Any, stock_loop: Callable[[], Any], prefix: str) -> Any:
    """Every evaluation draws the same random numbers, and training cannot tell that it did."""
    forget_history()
    with generators_kept(), tallies.counting(trainer) as tally:
        seed_generators(part_seed(trainer.args.seed, -1, 0))
        output = stock_loop()
    for name, mean in tallies.means(tally.sums).items():
        output.metrics.setdefault(f"{prefix}_{name.removeprefix(f'{prefix}_')}", mean)
    return output


def agreed(job: Job, metrics: Metrics, prefix: str) -> Metrics:
    """One rank's metrics, as JSON holds them. All ranks get the same, and so does a replay."""
    text = as_json(metrics).encode()
    words = np.frombuffer(text + b" " * (-len(text) % _WORD), np.uint64)
    one, name = Manifest.from_counts([1]), f"{prefix}: metrics"
    sums = job.evaluate(one, lambda _: {"json": words}, name=name, varying=["json"])
    found: Metrics = json.loads(sums["json"].tobytes().rstrip(b"\0"))
    return found

"""The time from a step function's return to its pass, and the CPU time of that, with coded weights.

    samestep run --machines 1 --workers 4 --no-self-test decoding_once.py [each]

With `each`, no worker decodes for the others. There are 256 MiB of bfloat16 weights, and an update
moves each by about 1e-4. One machine also makes every difference, which is timed too.
"""

import sys
import time

import ml_dtypes
import numpy as np

import samestep
from samestep.core.messages.shards import PieceDone
from samestep.worker.sharded import differences
from samestep.worker.sharded.holder import Holder

draws = np.random.default_rng(0)
first, change = (draws.normal(0, x, 4 << 20).astype("f4") for x in (0.02, 1e-4))
ends = [x.astype(ml_dtypes.bfloat16) for x in (first, first + change)]
weights = {f"w{n}": ends[0].copy() for n in range(32)}
differences.pays = lambda *_: True
if sys.argv[1:]:
    Holder._decode = lambda self, *_: self._answer(PieceDone(0, None), None)


def body(step):
    def update(piece):
        piece.weights[:] = ends[1 - step.number % 2][piece.start :][: piece.weights.size]

    for part in step.parts:
        for name in weights:
            sharded.contribute(part, name, ends[0][:1])
    sharded.norm(step)
    sharded.update(step, update)
    return time.monotonic(), time.process_time()


sharded = samestep.Sharded(weights, lambda _: {"count": np.zeros((), "i8")}, copies=1)
data, state = samestep.Manifest.from_counts([1000]), {"w": weights, "s": sharded}
with samestep.join(data, seed=5, global_batch=4, state=state, slots=4, steps=8) as job:
    for step, (wall, cpu) in job.steps(body):
        if step.number > 3 and not job.rank:
            print(f"tail {time.monotonic() - wall:.2f} s, CPU {time.process_time() - cpu:.2f} s")

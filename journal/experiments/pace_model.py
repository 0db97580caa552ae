"""The leader's pace against a model of the GPT's step on 64 machines. See journal/moving-slots.md.

The model is fitted to journal/real-step.md: machines differ by 15%, and steps by 9%.
"""

import numpy as np

from samestep.core.entries import Machine, Pacing, StateSource, View
from samestep.protocol.leader.steps.pace import Pace


def mean_step_s(slowness, seed, *, balance, cores):
    """With `cores` of 0, the leader and the dealers do not know that 8 workers share 4 cores."""
    machines = tuple(Machine(at, "", 8, str(at), cores=cores) for at in range(64))
    pace, draw, took = Pace(Pacing()), np.random.default_rng(seed + 100), []
    pace.enter_view(View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 0.0))
    for _ in range(80):
        counts = np.array(pace.counts or [8] * 64)
        extra = np.maximum(np.bitwise_count(counts) - 1.0, 0)
        rounds = np.maximum(np.ceil(counts / 8), counts / 4)
        if not cores:
            rounds = counts // 8 * 2 + np.where(counts % 8, np.maximum(counts % 8 / 4, 1), 0)
        work_s = 0.31 * rounds + 0.17 + 0.02 * (extra + extra.mean())
        busy = slowness * draw.lognormal(0, 0.09, 64) * work_s
        took.append((busy + 0.06 * extra * slowness).max() + 0.19 + 0.06 * extra.mean())
        pace.learn(dict(enumerate(busy)), took[-1], 0.19, sum(took), slots=512, balance=balance)
    return np.mean(took[10:])


for very_slow in 0, 5:
    rows = []
    for seed in range(6):
        slowness = np.random.default_rng(seed).lognormal(0, 0.15, 64)
        slowness[:very_slow] *= 1.8
        modes = (False, 0), (True, 0), (True, 4)
        rows.append([mean_step_s(slowness, seed, balance=on, cores=cores) for on, cores in modes])
    print(very_slow, "very slow machines:", np.mean(rows, axis=0).round(3))

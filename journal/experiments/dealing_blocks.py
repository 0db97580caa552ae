"""How large a block of slots a worker should claim: the step's time against the vectors held.

A model with no overheads. Run it from the repository's root.
"""

import heapq
from unittest.mock import patch

import numpy as np

from samestep.protocol import dealer

WORKERS, STEPS = 8, 400

for sigma in 0.5, 1.0:
    for slots in 32, 64, 128:
        cells = []
        for fraction in 1 / 2, 1 / 4, 0:
            ratios, blocks, deal = [], 0, dealer.Dealer(WORKERS)
            for step in range(STEPS):
                costs = np.random.default_rng(step).lognormal(0, sigma, slots)
                deal.deal(((0, slots),), {}, ())
                ready, end = [(0.0, seat) for seat in range(WORKERS)], 0.0
                while ready:
                    now, seat = heapq.heappop(ready)
                    with patch.object(dealer, "_BLOCK", fraction):
                        spans, last = deal.claim(seat, now)
                    now += sum(costs[start:stop].sum() for start, stop in spans)
                    end, blocks = max(end, now), blocks + len(spans)
                    if not last:
                        heapq.heappush(ready, (now, seat))
                ratios.append(end / (costs.sum() / WORKERS))
            cells.append(f"{np.mean(ratios):.2f} ({blocks / STEPS:.0f} vectors)")
        print(f"| {sigma} | {slots} | " + " | ".join(cells) + " |")

"""What a change of machines moves, beside the least that it must, and how even the load stays."""

import random
from collections import defaultdict
from itertools import count
from statistics import mean

from circles import holders, place

from samestep.core.entries import Machine

LENGTHS, ids, draw = [1 << 21] * 768, count(), random.Random(0)


def new(machines):
    return [Machine(next(ids), "", 1, "") for _ in range(machines)]


def stock_of(placement, machines):
    stock = defaultdict(set)
    for piece, places in enumerate(holders(placement)):
        for at in places:
            stock[machines[at]].add(piece)
    return stock


for gone, come in (1, 1), (1, 0), (0, 1), (6, 0), (0, 6), (12, 0), (0, 24):
    ratios, loads, most = [], [], []
    for size in [*range(22, 33)] * 10:
        old = new(size)
        first = place(dict(enumerate(old)), 3, LENGTHS)
        had, lost = stock_of(first, old), draw.sample(old, gone)
        now = [x for x in old if x not in lost] + new(come)
        has = stock_of(place(dict(enumerate(now)), 3, LENGTHS, (first, old), had), now)
        fetched, share = [len(has[x] - had[x]) for x in now], 3 * len(LENGTHS) / len(now)
        ratios.append(sum(fetched) / max(sum(len(had[x]) for x in lost), come * share))
        loads.append(max(map(len, has.values())) / share)
        most.append(max(fetched) / share)
    print(
        f"-{gone} +{come}: moves {mean(ratios):.2f} times the least, at worst {max(ratios):.2f}; "
        f"fullest {max(loads):.2f} shares; most fetched {max(most):.2f} shares"
    )

ring = {frozenset((x + i) % 32 for i in range(3)) for x in range(32)}
scattered = {frozenset(draw.sample(range(32), 3)) for _ in LENGTHS}
circles = set(map(frozenset, holders(place(dict(enumerate(new(32))), 3, LENGTHS))))
for name, sets in ("circles", circles), ("one ring", ring), ("scattered", scattered):
    losses = (set(draw.sample(range(32), 6)) for _ in range(20_000))
    print(name, len(sets), f"{mean(any(x <= lost for x in sets) for lost in losses):.1%}")

"""The large target's width through bad hours, with fixed slack and with `even_enough`.

    python journal/experiments/placement_widths.py 4 5 9 20 21 22

The pieces are alike. Each change is one view, and a placement is counted until the next.
"""

import sys
from functools import partial
from math import comb
from multiprocessing import Pool
from pathlib import Path
from statistics import mean

import ml_dtypes
import numpy as np

from samestep.core.entries import Footprint, Machine, Sharding, Stock
from samestep.core.reduce.arithmetic import DTYPE_CODES
from samestep.core.shards.budget import plan
from samestep.core.shards.placement import holders, place
from samestep.protocol.leader.recovery.shards import even_enough

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))
from churn_schedule import generate

PIECES, VECTOR, SLOTS, MEMORY = 759, 3200 * 10**6, 288, int(15.68 * 2**30)
LENGTHS = (VECTOR // 2 // PIECES,) * PIECES
CODES = bytes([DTYPE_CODES[np.dtype(ml_dtypes.bfloat16)]] * PIECES)
SHARDING = Sharding(1, LENGTHS, CODES, 3, rounds=True)
FOOTPRINT = Footprint(VECTOR, 6 * VECTOR, VECTOR, VECTOR, 6 * VECTOR)


def width(machines, placement, stock=()):
    return plan(SHARDING, FOOTPRINT, placement, stock, machines, SLOTS, balance=True).width


def hour(is_even, seed):
    """For each change: the width, that of its first step, the shares moved, and a burst's risk."""
    schedule, before, stock, rows = generate(seed), None, {}, []
    for at_s in 0, *(each.at_s + each.notice_s for each in schedule.changes):
        stays = enumerate(schedule.all_stays())
        ids = [number for number, each in stays if each.comes_s <= at_s < each.gone_s]
        machines = tuple(Machine(x, f"a{x}", 1, f"a{x}", memory=MEMORY) for x in ids)
        stock = {each: has for each, has in stock.items() if each in machines}
        if len(machines) < 15 or len(set().union(*stock.values())) < PIECES:
            before, stock = None, {}
        if len(machines) < 15:
            continue
        mend = partial(place, dict(enumerate(machines)), 3, LENGTHS, before, stock)
        of = partial(width, machines)
        placement = even_enough(mend, of, SLOTS / len(machines)) if is_even else mend()
        first = of(placement, tuple(Stock(x, (*has,)) for x, has in stock.items()))
        new = {each: set() for each in machines}
        for piece, places in enumerate(holders(placement)):
            for at in places:
                new[machines[at]].add(piece)
        moved = max(len(has - stock.get(x, set())) for x, has in new.items()) * 18 / PIECES
        sets, size = len({*map(frozenset, placement.copysets)}), len(machines)
        risk = 1 - (1 - comb(6, 3) / comb(size, 3)) ** sets
        rows += [(of(placement) == 4, first == 4, moved, risk)] * bool(before)
        before, stock = (placement, machines), new
    return rows


if __name__ == "__main__":
    with Pool(4) as pool:
        for is_even in False, True:
            hours = pool.map(partial(hour, is_even), map(int, sys.argv[1:]))
            columns = zip(*(row for rows in hours for row in rows), strict=True)
            print("width 4, in the first step, GiB, risk:", *(f"{mean(x):.2f}" for x in columns))

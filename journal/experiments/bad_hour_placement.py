"""Walks the placement through the large target's bad hours, and counts how often a piece is lost.

Each unwarned loss is also tried on 200 other draws of as many machines, so rare ones are counted.
"""

import random
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean

from samestep.core.entries import Machine
from samestep.core.shards import mending
from samestep.core.shards.placement import holders, place

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))
from churn_schedule import COMING, generate

LENGTHS, COPIES, LEAST, DRAWS = (1,) * 768, 3, 15, 200


def walk(seed: int, seen: dict[str, list[float]]) -> None:
    hour, draws, ids = generate(seed), random.Random(seed), iter(range(10**6))
    live = {each: machine(next(ids)) for each in hour.first}
    last = None
    for change in (None, *hour.changes):
        if change and last and change.kind in ("burst", "half"):
            sets = {frozenset(each) for each in holders(last[0])}
            gone = ({*draws.sample(range(len(live)), len(change.machines))} for _ in range(DRAWS))
            seen[change.kind].append(mean(any(x <= each for x in sets) for each in gone))
        for each in change.machines if change else ():
            if change.kind in COMING:
                live[each] = machine(next(ids))
            else:
                del live[each]
        if len(live) < LEAST:
            last = None
            continue
        machines = [*live.values()]
        new = place(dict(enumerate(machines)), COPIES, LENGTHS, last), machines
        if last:
            share, had, has = COPIES * len(LENGTHS) / len(live), stock(*last), stock(*new)
            least = sum(len(y) for x, y in had.items() if x not in has)
            least = least or share * len(has.keys() - had.keys())
            seen["moved"].append(sum(len(y - had[x]) for x, y in has.items()) / least)
            seen["fullest"].append(max(map(len, has.values())) / share)
            seen["peak"].append(max(len(y | had[x]) for x, y in has.items()) / share)
            seen["owned"].append(max(Counter(x[0] for x in holders(new[0])).values()) / share * 3)
            seen["copysets"].append(len({frozenset(x) for x in holders(new[0])}) / len(live))
        last = new


def machine(number: int) -> Machine:
    return Machine(number, f"m{number}:1", 1, f"m{number}")


def stock(placement, machines) -> dict[Machine, set[int]]:
    found = defaultdict(set)
    for piece, places in enumerate(holders(placement)):
        for each in places:
            found[machines[each]].add(piece)
    return found


if __name__ == "__main__":
    for fullest, copysets in (1.2, 0.9), (1.2, 0.6), (1.2, 0.4), (1.1, 0.9), (1.34, 0.5):
        mending.FULLEST, mending.COPYSETS_A_MACHINE = fullest, copysets
        seen = defaultdict(list)
        for seed in range(100, 100 + int(sys.argv[1])):
            walk(seed, seen)
        print(fullest, copysets, *(f"{x} {mean(seen[x]):.3f}" for x in sorted(seen)), flush=True)

"""The first design's circles and today's placement, while machines come and go one at a time."""

import random
from collections import Counter, defaultdict
from itertools import count
from math import comb
from statistics import fmean

import circles

from samestep.core.entries import Machine
from samestep.core.shards import placement

LENGTHS = [1 << 21] * 768


def walk(design, zones, sizes, changes=400):
    draw, ids, rows = random.Random(2), count(), defaultdict(list)
    pool = [Machine(next(ids), "", 1, "", zones[x % len(zones)]) for x in range(sum(sizes) // 2)]
    before, had = None, {}
    for _ in range(changes):
        placed = design.place(dict(enumerate(pool)), 3, LENGTHS, before, had)
        has, sets = defaultdict(set), design.holders(placed)
        for piece, places in enumerate(sets):
            for at in places:
                has[pool[at]].add(piece)
        for one in has.keys() ^ had.keys() if had else ():
            moved = sum(len(has[x] - had.get(x, set())) for x in pool)
            rows["comes" if one in has else "goes"].append((moved, len(has.get(one) or had[one])))
        rows["holds"].append((max(map(len, has.values())), 3 * len(LENGTHS) / len(pool)))
        rows["owns"].append((max(Counter(x[0] for x in sets).values()), len(LENGTHS) / len(pool)))
        rows["one zone"].append((fmean(len({pool[x].zone for x in y}) == 1 for y in sets), 1))
        if len(pool) >= 30:  # As if it had 32. This counts a loss of two copysets twice.
            copysets = len(set(map(frozenset, sets))) * 32 / len(pool)
            rows["6 of 32"].append((copysets * comb(6, 3), comb(32, 3)))
        before, had, pool = (placed, pool), dict(has), list(pool)
        if len(pool) == sizes[1] or (len(pool) > sizes[0] and draw.random() < 0.5):
            pool.pop(draw.randrange(len(pool)))
        else:
            fewest = min(zones, key=[x.zone for x in pool].count)
            pool.append(Machine(next(ids), "", 1, "", fewest))
    means = {name: sum(x for x, _ in y) / sum(x for _, x in y) for name, y in rows.items()}
    return "  ".join(f"{name} {value:.3f}" for name, value in sorted(means.items()))


if __name__ == "__main__":
    for zones, sizes in ("a", (22, 32)), ("ab", (22, 32)), ("abc", (22, 32)), ("a", (4, 9)):
        for design in circles, placement:
            print(zones, sizes, design.__name__[-9:], walk(design, zones, sizes), flush=True)

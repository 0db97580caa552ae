"""Placements over a random walk of a pool's size: circles, against mending the copysets in place.

Mending gives a lost machine's copies to others, up to `slack` over an even load, lets a newcomer
take copies over, and dissolves the smallest copysets while there are more than `limit` a machine.
"""

import random
from collections import Counter, defaultdict
from itertools import count
from statistics import fmean

PIECES, COPIES = 768, 3


def mend(held, pool, slack, limit, floor=0.7):
    here, mean = set(pool), PIECES * COPIES / len(pool)
    sets, load, cap = defaultdict(list), Counter(dict.fromkeys(pool, 0)), (1 + slack) * mean

    def put(pieces, old, new):
        for piece in pieces:
            sets[old].remove(piece)
            sets[new].append(piece)
        if not sets[old]:
            del sets[old]
        for each in old:
            load[each] -= len(pieces)
        for each in new:
            load[each] += len(pieces)

    for piece, each in enumerate(held):
        sets[each & here].append(piece)
        load.update(each & here)
    while short := [x for x in sets if len(x) < COPIES]:
        old = max(short, key=lambda x: len(sets[x]))
        taker = min(here - old, key=lambda x: (load[x] + 1 > cap, old | {x} not in sets, load[x]))
        put(sets[old][: max(int(cap - load[taker]), 1)], old, old | {taker})
    while load[taker := min(pool, key=load.get)] < floor * mean or max(load.values()) > cap + 1:
        giver = max(pool, key=load.get)
        most = max(int(min(cap - load[taker], load[giver] - floor * mean)), 1)
        old = min(
            (x for x in sets if giver in x and taker not in x),
            key=lambda x: (x - {giver} | {taker} not in sets, len(sets[x]) > most, -len(sets[x])),
        )
        put(sets[old][:most], old, old - {giver} | {taker})
    for old in sorted(sets, key=lambda x: len(sets[x])):
        while len(sets) > limit * len(pool) and old in sets:
            fits = [x for x in sets if x != old and all(load[m] + 1 <= cap for m in x - old)]
            if not fits:
                break
            put(sets[old][:1], old, max(fits, key=lambda x: (len(x & old), len(sets[x]))))
    found = {piece: each for each, pieces in sets.items() for piece in pieces}
    return [found[piece] for piece in range(PIECES)]


def walk(placer, sizes=(22, 32)):
    draw, ids = random.Random(1), count()
    pool = [next(ids) for _ in range(sum(sizes) // 2)]
    held, rows = placer([frozenset()] * PIECES, pool), defaultdict(list)
    for _ in range(300):
        goes = len(pool) == sizes[1] or (len(pool) > sizes[0] and draw.random() < 0.5)
        one = pool.pop(draw.randrange(len(pool))) if goes else next(ids)
        pool += [one] * (not goes)
        old, held = held, placer(held, pool)
        share = PIECES * COPIES / len(pool)
        least = sum(one in each for each in (old if goes else held))
        moved = sum(len(a - b) for a, b in zip(held, old, strict=True))
        rows["goes" if goes else "comes"].append(moved / max(least, 1))
        rows["fullest"].append(max(Counter(x for each in held for x in each).values()) / share)
        rows["copysets"].append(len(sets := set(held)) / len(pool))
        sixes = (set(draw.sample(pool, len(pool) * 6 // 32)) for _ in range(50))
        rows["lost"] += [any(each <= six for each in sets) for six in sixes] * (len(pool) == 32)
    return "  ".join(f"{name} {fmean(each or [0]):.3f}" for name, each in sorted(rows.items()))


if __name__ == "__main__":
    for slack in 0.05, 0.1, 0.2, 0.34:
        for limit in 0.5, 0.75, 1, 1.5, 99:
            print(slack, limit, walk(lambda a, b, s=slack, n=limit: mend(a, b, s, n)), flush=True)

"""How often two changes cancel in an additive checksum, for mixers of 0 to 3 multiplications.

If one word goes from x to x + d and another from y + d to y, the checksum misses it when
mix(x + d) - mix(x) equals mix(y + d) - mix(y). This counts such pairs among 2**49.
"""

import numpy as np

ROUNDS = [(30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 0xBF58476D1CE4E5B9)]


def mix(x, rounds):
    for shift, factor in ROUNDS[:rounds]:
        x = (x ^ x >> shift) * np.uint64(factor)
    return x ^ x >> 31 if rounds else x


words = np.random.default_rng(0).integers(0, 2**64, 2**25, dtype=np.uint64)
for rounds in range(4):
    cells = []
    for bit in 63, 62, 31, 0:
        changes = mix(words + np.uint64(1 << bit), rounds) - mix(words, rounds)
        counts = np.unique(changes, return_counts=True)[1].astype(float)
        pairs = (counts * (counts - 1) / 2).sum()
        cells.append(f"bit {bit}: " + (f"2^{np.log2(pairs) - 49:.0f}" if pairs else "none"))
    print(f"{rounds} multiplications:", ", ".join(cells))

"""Many keys of uneven size, through the interface that is named on the command line."""

import sys

import numpy as np
from reference import BFLOAT16, assert_same, reduce, values

import samestep

KEYS = {
    f"layer {i}": (shape, dtype)
    for i, shape in enumerate([(), (0,), (1,), (63,), (5, 13), (9001,), (700, 1000)])
    for dtype in [("float32", BFLOAT16, "float32", "int8")[i % 4]]
} | {f"block {i}": ((200_001 + i,), "float32") for i in range(7)}  # More than one pack holds.


def layers(part):
    found = {key: values(len(key), part.slot, *kind) for key, kind in KEYS.items()}
    if sys.argv[1] == "reshaped" and part.slot == 1:
        found["layer 4"] = found["layer 4"].T
    if sys.argv[1] == "extra" and part.slot == 1:
        found["extra"] = np.ones(3, np.float32)
    return found


def body(step):
    for part in step.parts:
        items = list(layers(part).items())
        if sys.argv[1] == "shuffled" and part.slot == step.number + 3:
            items.reverse()
        for key, array in items:
            part.contribute(key, array)
    return {key: step.result(key) for key in KEYS}


explicit = sys.argv[1] in ("explicit", "shuffled")
manifest = samestep.Manifest.from_counts([10])
with samestep.join(manifest, seed=1, global_batch=5, state=None, slots=5) as job:
    for _, total in job.steps(body) if explicit else job.map_reduce(layers):
        for key, kind in KEYS.items():
            wanted = reduce([values(len(key), slot, *kind) for slot in range(5)])
            assert_same(total[key], wanted, key)

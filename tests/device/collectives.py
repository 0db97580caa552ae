"""collectives.py DEVICE: whatever a device contributes must give the bits that the host's gives."""

import numpy as np
import torch

import sys  # isort: skip

from stand_in import place_for

import samestep
from samestep.core.reduce.arithmetic import DTYPES
from samestep.device import cuda
from samestep.state.tensors import as_array, tensor_copy

place_for(sys.argv[1])
SLOTS, LARGE, SMALL = 7, 2 << 20, 800
GROUP = samestep.Group("odd", [1, 3, 5])
SUMS = [(dtype, "sum", LARGE) for dtype in ("float32", "float64", "bfloat16", "int32", "uint16")]
SUMS += [("float16", "mean", LARGE), ("float32", "max", LARGE), ("float32", "sum", SMALL)]
SUMS += [("int64", "min", SMALL), ("float32", "sum", 0)]


def noise(part, dtype, nbytes):
    """Any bits at all, so NaNs of every kind, infinities and subnormal numbers too."""
    raw = np.random.default_rng([part.seed, nbytes]).integers(0, 256, nbytes, np.uint8)
    return raw.view(DTYPES[dtype]).reshape(-1, 4)


def both(give, key, array, **options):
    tensor = tensor_copy(array, device=True)
    give(f"{key} host", array.T, **options)
    give(f"{key} device", tensor.T, **options)
    tensor.view(torch.uint8).zero_()
    return key, options.get("group")


def body(step):
    keys = {}
    for part in step.parts:
        for dtype, op, nbytes in SUMS:
            key = f"{dtype} {op} {nbytes}"
            keys[both(part.contribute, key, noise(part, dtype, nbytes), op=op)] = None
        for nbytes in LARGE, SMALL:
            array = noise(part, "float32", nbytes)
            keys[both(part.gather, f"gather {nbytes}", array)] = None
            keys[both(part.broadcast, f"broadcast {nbytes}", array, root=2)] = None
            if part.slot in GROUP:
                keys[both(part.contribute, f"odd {nbytes}", array, group=GROUP)] = None
    for key, group in keys:
        wanted = step.result(f"{key} host", group=group)
        for _ in range(2):  # Each call gives a copy of its own.
            result = step.result(f"{key} device", group=group)
            assert cuda.holds(result) and result.shape == wanted.shape, key
            assert as_array(result).tobytes() == wanted.tobytes(), key
            result.view(-1).view(torch.uint8).zero_()
    return len(keys)


data = samestep.Manifest.from_counts([3 * SLOTS])
with samestep.join(data, seed=1, global_batch=SLOTS, slots=SLOTS, state=None) as job:
    for step, count in job.steps(body):
        print(f"step {step.number}: {count} keys are right")

"""Many slots on one worker. Prints how many shared buffers it needed at once."""

import os

import numpy as np

import samestep


def body(step):
    for part in step.parts:
        part.contribute("grad", np.full(100_000, part.slot, np.float32))
    return step.result("grad")


manifest = samestep.Manifest.from_counts([256])
with samestep.join(manifest, seed=1, global_batch=256, state=None, slots=256) as job:
    for _, total in job.steps(body):
        assert (total == sum(range(256))).all()
        links = (entry for entry in os.scandir("/proc/self/fd") if entry.is_symlink())
        print("buffers:", sum("memfd:samestep" in os.readlink(link) for link in links))

"""A sharded job that notes every shared file which its worker has had mapped, or has made."""

import json
import re
from pathlib import Path

import numpy as np

import samestep
from samestep.transport import memory

weights, files = {"w": np.zeros(1 << 21, np.float32)}, {}
made, memfd_create = [], memory.memfd_create
noise = np.random.default_rng(0).integers(1000, size=1 << 21).astype(np.float32)
sharded = samestep.Sharded(weights, lambda piece: {}, copies=1)


def body(step):
    for part in step.parts:
        sharded.contribute(part, "w", part.slot * noise)
        maps = re.findall(
            r"(?m)^(\w+)-(\w+) .* (\d+) +/memfd:", Path("/proc/self/maps").read_text()
        )
        files.update({inode: int(stop, 16) - int(start, 16) for start, stop, inode in maps})
    sharded.update(step, update)


def noting(name):
    made.append(name)
    return memfd_create(name)


def update(piece):
    piece.weights += piece.sum


data, state = samestep.Manifest.from_counts([1000]), {"weights": weights, "sharded": sharded}
with samestep.join(data, seed=5, global_batch=8, slots=8, steps=12, state=state) as job:
    for step, _ in job.steps(body):
        if step.number == 1:
            memory.memfd_create = noting
        elif step.number == 10:
            memory.memfd_create = memfd_create
assert (weights["w"] == 12 * 28 * noise).all()
assert not made
Path(f"pages-{job.rank}.json").write_text(json.dumps(sum(files.values()) / weights["w"].nbytes))
Path(f"model-{job.rank}.json").write_text("{}")

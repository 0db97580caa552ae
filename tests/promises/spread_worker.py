"""The job of `spread.py`. Each process writes down its state's hash, before `join` and after it."""

import hashlib
import os
import sys
from pathlib import Path

import numpy as np

import samestep

folder, mib, rank = Path(sys.argv[1]), int(sys.argv[2]), int(os.environ["RANK"])


def arrays(seed):
    return list(np.random.default_rng(seed).random((mib, 1 << 17)))


def note(when):
    digest = hashlib.sha256(b"".join(state["frozen"] + state["own"])).hexdigest()
    (folder / f"{when}-{rank}-{os.getpid()}").write_text(digest)


state = {"frozen": [x.copy() for x in arrays(99)], "own": [x.copy() for x in arrays(rank)]}
note("before")
data = samestep.Manifest.from_counts([100])
with samestep.join(data, seed=1, global_batch=4, state=state, steps=int(sys.argv[-1])) as job:
    note("after")
    list(job.map_reduce(lambda part: {"count": len(part.ids)}))

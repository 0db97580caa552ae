"""How long a sharded pool stands while a newcomer compiles. Run it from the repository.

Three machines train a tiny model under `torch.compile`, and a fourth comes with a cold cache.
It prints the longest gap between two commits, and when the newcomer had slots.
"""

import os
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from statistics import median

if len(sys.argv) > 1:
    folder = Path(os.environ["FAULT_FOLDER"])
    if is_new := (folder / "cold").exists():
        os.environ["TORCHINDUCTOR_CACHE_DIR"] = str(folder / "cache")
    import torch

    import samestep.torch

    torch.manual_seed(0)
    layers = torch.nn.Linear(64, 512), torch.nn.GELU(), torch.nn.LayerNorm(512)
    model = torch.nn.Sequential(*layers, torch.nn.Linear(512, 64))
    optimizer, compiled = torch.optim.AdamW(model.parameters()), torch.compile(model)

    def loss(part):
        time.sleep(0.05)
        if is_new and part.slot:
            (folder / "working").touch()
        inputs = torch.sin(torch.tensor(part.ids)[:, None] * torch.arange(64.0))
        return (compiled(inputs) - inputs.flip(1)).square().mean()

    data, state = samestep.Manifest.from_counts([96 * 10**5]), {"m": model, "o": optimizer}
    with samestep.join(data, seed=1, global_batch=96, slots=24, balance=True, state=state) as job:
        for _ in samestep.torch.train(job, model, optimizer, loss, shard=True, copies=2):
            pass
    sys.exit()

sys.path.append(".")
from samestep.core.entries import Commit, View
from tests.faults.cluster import Cluster

with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    job = Cluster(folder, machines=3, coordinators=1, program={"job": True})
    job.script = Path(__file__).resolve()
    try:
        first = job.start().status(lambda now: now.committed_steps >= 12).committed_steps
        (folder / "cold").touch()
        came_at = time.time()
        job.start("agent-3").resize(4)
        job.until((folder / "working").exists)
        took_s, last = time.time() - came_at, job.status().committed_steps
        job.status(lambda now: now.committed_steps >= last + 6)
    finally:
        job.close()
    commits = job.ledger(Commit)
    print(*(f"{each.start}: {each.reason}" for each in job.ledger(View)), sep="\n")
gaps = [b.time - a.time for a, b in pairwise(commits[first:])]
print(f"usual step {median(gaps):.2f} s, longest {max(gaps):.2f} s, slots after {took_s:.0f} s")
print(f"{last - first} steps meanwhile, and the chain at step 32 is {commits[32].chain:x}")

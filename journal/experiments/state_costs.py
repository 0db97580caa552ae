"""The figures of journal/state.md: ways to copy a result out, and to save and digest a state."""

import itertools
import statistics
import sys
import timeit
from pathlib import Path

import numpy as np
import safetensors.torch
import torch

from samestep.worker.state import State
from samestep.worker.tensors import tensor_copy

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from gpt import GPT

COPIES = {
    "clone": lambda array: torch.from_numpy(array).clone(),
    "NumPy copy": lambda array: torch.from_numpy(array.copy()),
    "pooled": tensor_copy,
}


def report(name, work, repeat=15):
    print(
        f"{name:32} {1e3 * statistics.median(timeit.repeat(work, number=1, repeat=repeat)):.3f} ms"
    )


def training_state():
    model = GPT(layers=5, width=512)
    return State({"model": model, "optimizer": torch.optim.AdamW(model.parameters())})


torch.set_num_threads(1)
for mib, (name, copy) in itertools.product((8, 64), COPIES.items()):
    results = [np.ones(mib << 18, np.float32)] * (64 // mib)
    report(f"{len(results)} x {mib} MiB, {name}", lambda c=copy, r=results: list(map(c, r)))

donor, joiner, steps = training_state(), training_state(), itertools.count()
donor.values["model"](torch.zeros(1, 9, dtype=torch.long)).backward()
donor.values["optimizer"].step()
saved = donor.snapshot(lambda nbytes: np.empty(nbytes, np.uint8))
tensors = safetensors.torch.load(bytes(saved))
report("snapshot", lambda: donor.snapshot(lambda _: saved))
report("safetensors.torch.save", lambda: safetensors.torch.save(tensors))
report("restore", lambda: joiner.restore(saved))
report("whole digest", lambda: donor.digests(0, whole=True))
for name, state in {
    "GPT": donor,
    "800 bytes": State({"w": np.ones(100)}),
    "64 MiB": State({"w": np.ones(1 << 23)}),
}.items():
    report(f"slice digest, {name}", lambda s=state: s.digests(next(steps), whole=False), 999)

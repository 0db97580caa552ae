"""Prints how well large_job.py's simulated steps pack, and fails if real ones pack worse.

It trains a small model of that job's kind in this process, and gives what would travel to this
checkout's coders. The real sizes are in journal/large-step.md.
"""

import ctypes
import subprocess
import sys
from argparse import Namespace
from pathlib import Path

import launch
import numpy as np
import torch
from large_job import SIMULATED_SETTINGS, make_model, simulated_loss

from samestep.core.reduce import arithmetic
from samestep.core.shards.cut import LONGEST
from samestep.worker.sharded import differences

REAL = {"bfloat16 differences": 0.21, "float32 differences": 0.58, "bfloat16 gradients": 0.72}
STEPS, SLOTS, CHUNK = 12, 4, 256 << 10
CODER = """#include "_levels.h"
size_t coded_size(uint8_t *out, char *data, size_t size) {
    choose_level(1);
    return level.compress(out, data, size);
}"""


def bytes_of(tensor: torch.Tensor) -> np.ndarray:
    return tensor.view(torch.uint8).numpy()


def difference_ratio(before: torch.Tensor, after: torch.Tensor) -> float:
    def size(base: torch.Tensor, result: torch.Tensor) -> int:
        ends = bytes_of(base), bytes_of(result)
        return len(differences.make(*ends, base.itemsize, lambda size: np.empty(size, np.uint8)))

    return sum(map(size, before.split(LONGEST), after.split(LONGEST))) / before.nbytes


def gradient_ratio(gradient: torch.Tensor) -> float:
    """Python has no way into the data threads' coder, so this compiles it."""
    with launch.scratch() as folder:
        include = f"-I{Path(arithmetic.__file__).parent}"
        command = "cc", "-O1", "-shared", "-fPIC", include, "-xc", "-", "-lm", f"-o{folder}/c.so"
        subprocess.run(command, input=CODER, text=True, check=True)
        coded_size = ctypes.CDLL(folder / "c.so").coded_size
    out, chunks = ctypes.create_string_buffer(2 * CHUNK), gradient.view(torch.uint8).split(CHUNK)
    sizes = (coded_size(out, bytes_of(x).tobytes(), ctypes.c_size_t(len(x))) for x in chunks)
    return sum(sizes) / gradient.nbytes


def ratios() -> dict[str, list[float]]:
    """Each step's differences, and the last step's sum."""
    model = make_model(Namespace(millions=2, tokens=64, dtype="bfloat16"))
    master = torch.nn.utils.parameters_to_vector(model.parameters()).detach().float()
    optimizer, found = torch.optim.AdamW([master], **SIMULATED_SETTINGS), []
    for ids in np.random.default_rng(0).integers(10**6, size=(STEPS, SLOTS, 1)):
        model.zero_grad()
        torch.nn.utils.vector_to_parameters(master.bfloat16(), model.parameters())
        for own in ids:
            simulated_loss(model, own, 0).backward()
        gradient = torch.cat([each.grad.flatten() for each in model.parameters()])
        before, master.grad = master.clone(), gradient.float()
        torch.nn.utils.clip_grad_norm_([master], 1.0)
        optimizer.step()
        ends = (before.bfloat16(), master.bfloat16()), (before, master)
        found.append([difference_ratio(*each) for each in ends])
    return dict(zip(REAL, [*zip(*found, strict=True), [gradient_ratio(gradient)]], strict=True))


if __name__ == "__main__":
    sizes = ratios()
    for name, own in sizes.items():
        shown = f"median {np.median(own):.3f}, from {min(own):.3f} to {max(own):.3f}"
        print(f"{name}: {shown}; real ones {REAL[name]}")
    if any(np.median(own) < REAL[name] for name, own in sizes.items()):
        sys.exit("the simulated steps pack better than real ones")

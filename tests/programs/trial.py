"""What the programs share: their data, one kill, a count of calls, and their result's file."""

import cProfile
import json
import os
import signal
from collections import Counter
from pathlib import Path

import numpy as np

import samestep

_generator = np.random.default_rng(0)
X = _generator.normal(size=(250, 8)).astype(np.float32)
Y = (X[:, :3] + X[:, 3:6] ** 2).argmax(1)
TOKENS = _generator.integers(3, 50, size=(250, 12))
DATA = samestep.Manifest.from_counts([len(X)])
JOB = {"seed": 1, "global_batch": 32, "slots": 4, "steps": 20}
_profile = cProfile.Profile()
if os.environ.get("COUNT_CALLS"):
    _profile.enable()


def squares(weights, part):
    errors = X[part.ids] @ weights - Y[part.ids]
    return {"grad": errors @ X[part.ids], "loss": errors @ errors}


def loss_of(model):
    import torch

    def loss(part):
        x, y = batch(part)
        return torch.nn.functional.cross_entropy(model(x), y)

    return loss


def batch(part):
    import torch

    return torch.from_numpy(X[part.ids]), torch.from_numpy(Y[part.ids])


def mlp(width=16):
    from torch import nn

    return nn.Sequential(nn.Linear(8, width), nn.Tanh(), nn.Dropout(0.1), nn.Linear(width, 3))


def maybe_die(step):
    """Kills rank 0, once, in the pass of the step that the test names."""
    due = os.environ.get("DIE_AT") == str(step.number) and step.rank == 0
    if due and not Path("died").exists():
        Path("died").touch()
        os.kill(os.getpid(), signal.SIGKILL)


def report(job, *results):
    """Writes all the numbers in these modules, tensors and arrays to `result.npy`."""
    calls, folder = Counter(), str(Path(__file__).parent)
    _profile.disable()  # Or a collection may run code, which moves the entries as they are read.
    for each in _profile.getstats():
        file = getattr(each.code, "co_filename", "")
        if file.startswith(folder) and not file.endswith("plain.py"):
            calls[each.code.co_qualname] += each.callcount
    Path(f"../calls-{job.rank}").write_text(json.dumps(calls))
    values = []
    for result in results:
        values += result.state_dict().values() if hasattr(result, "state_dict") else [result]
    values = [value.detach().double() if hasattr(value, "detach") else value for value in values]
    if job.rank == 0:
        Path("../first-step").write_text(str(getattr(job, "first_step", 0)))
        np.save("result.npy", np.concatenate([np.ravel(np.asarray(value)) for value in values]))

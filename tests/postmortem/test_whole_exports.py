"""An export has every array, with its name, values and shape, or it is refused."""

import numpy as np
import pytest

import samestep
from samestep.state import safetensors_file
from tests.interface.small_jobs import run, write

pytestmark = pytest.mark.slow

SHARDED = """
import numpy as np, samestep

weights = {"w": np.zeros((20, 30), np.float32)}
moments = samestep.Sharded(weights, lambda x: {"v": np.zeros_like(x.weights), "n": np.zeros(2)})
optimizer = {"state": {}, "param_groups": [{"params": [0], "lr": np.ones(1)}]}

def update(piece):
    piece.state["v"] += piece.sum
    piece.state["n"] += 1

def body(step):
    for part in step.parts:
        moments.contribute(part, "w", np.arange(600, dtype=np.float32).reshape(20, 30))
    moments.update(step, update)

state = {"weights": weights, "moments": moments, "optimizer": optimizer}
data = samestep.Manifest.from_counts([8])
with samestep.join(data, seed=1, global_batch=4, slots=2, state=state) as job:
    for _ in job.steps(body):
        pass
"""


def exported(shell, *options):
    shell.run("export", "run", *options, "-o", "out")
    return safetensors_file.read((shell.folder / "out").read_bytes())[0]


def test_types_that_the_format_lacks_and_names_that_two_keys_spell(shell):
    before = """
        state["model.0.w"] = np.zeros(1)
        state["model"] = {"0.w": np.arange(6, dtype=">f4").reshape(2, 3)}
        state["waves"] = {"phase": np.ones((2, 3), np.complex128)}
    """
    write(shell, before=before, steps=1)
    run(shell, workers=1)
    for options in ((), ("--key", "waves")):
        refused = shell.run("export", "run", *options, "-o", "out", code=2).err
        assert "'waves.phase'" in refused and "complex128" in refused
        assert not (shell.folder / "out").exists()
    model = exported(shell, "--key", "model")
    assert {name: each.tolist() for name, each in model.items()} == {"0.w": [[0, 1, 2], [3, 4, 5]]}


def test_sharded_state(shell):
    (shell.folder / "train.py").write_text(SHARDED)
    run(shell, workers=1)
    arrays, held = exported(shell), samestep.load_sharded(shell.folder / "run")["w"]
    assert held["v"].any() and np.array_equal(arrays["sharded.w.v"], held["v"])
    assert all(arrays[f"sharded.w.n.{at}"].tolist() == [2, 2] for at in range(len(held["n"])))
    assert list(exported(shell, "--key", "weights")) == ["w"]
    assert "sharded" in shell.run("export", "run", "--key", "optimizer", "-o", "x", code=2).err

"""Programs in JAX give a plain loop's bits through kills, stops and resumes at other sizes."""

import textwrap
from pathlib import Path

import pytest

from tests.interface.small_jobs import run

pytest.importorskip("flax")
pytestmark = pytest.mark.slow

PROGRAM = """
import numpy as np
import hashlib, os, sys
import jax, optax, samestep
import flax.linen as nn
from flax import nnx
from flax.training.train_state import TrainState

x = np.random.default_rng(0).normal(size=(16 * 12, 4)).astype(np.float32)
{before}
losses = []
data = samestep.Manifest.from_counts([len(x)])
with samestep.join(data, seed=1, global_batch=16, slots=2, state=state, balance={balance}) as job:
    for step, sums in job.map_reduce(sums_of):
{loop}
        losses.append(float(sums["loss"]))
        if sys.argv[1:] and (step.number, job.rank) == (3, 0) and not os.path.exists("died"):
            open("died", "w").close()
            os.kill(os.getpid(), 9)
if job.rank == 0:
    leaves = b"".join(np.asarray(each).tobytes() for each in jax.tree.leaves({weights}))
    print("BITS", hashlib.sha256(leaves).hexdigest(), losses)
"""
PLAIN_LOOP = """
from contextlib import nullcontext
from types import SimpleNamespace as Plain

def plain_steps(sums_of):
    order = samestep.Order(data, seed=1, global_batch=16, slots=2)
    for number in range(12):
        both = [sums_of(Plain(slot=slot, ids=order.ids(number, slot, 2))) for slot in range(2)]
        yield Plain(number=number), jax.tree.map(lambda one, other: one + other, *both)

import samestep
samestep.join = lambda *_, **__: nullcontext(Plain(rank=0, map_reduce=plain_steps))
"""
# Variables name the state's trees, and the update donates them.
LINEN = """
net = nn.Sequential([nn.Dense(8, param_dtype=jax.numpy.bfloat16), nn.gelu, nn.Dense(1)])
params = net.init(jax.random.key(0), x)
train = TrainState.create(apply_fn=net.apply, params=params, tx=optax.adamw(0.01))
key = jax.random.key(1)
state = {"train": train, "key": key}
gradient = jax.jit(jax.value_and_grad(lambda p, x: (net.apply(p, x) ** 2).sum()))
update = jax.jit(lambda train, grads: train.apply_gradients(grads=grads), donate_argnums=0)

def sums_of(part):
    noise = jax.random.normal(jax.random.fold_in(key, part.slot), (4,))
    return dict(zip(("loss", "grads"), gradient(train.params, x[part.ids] + noise)))
"""
LINEN_LOOP = """
state["train"] = train = update(train, sums["grads"])
state["key"] = key = jax.random.split(key)[0]
"""
NNX = """
rngs = nnx.Rngs(0)
model = nnx.Sequential(nnx.Linear(4, 8, rngs=rngs), nnx.gelu, nnx.Linear(8, 1, rngs=rngs))
optimizer = nnx.Optimizer(model, optax.adam(0.01), wrt=nnx.Param)
state = {"model": model, "optimizer": optimizer}
gradient = nnx.jit(nnx.value_and_grad(lambda model, x: (model(x) ** 2).sum()))

def sums_of(part):
    return dict(zip(("loss", "grads"), gradient(model, x[part.ids])))
"""
PROGRAMS = {
    "linen": (LINEN, LINEN_LOOP, "train.params", False),
    "nnx": (NNX, 'optimizer.update(model, sums["grads"])', "nnx.state(model)", True),
}


def bits(command):
    return command.out.partition("BITS")[2].splitlines()[0], command.out.split()[-1]


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_kill_of_rank_0_and_a_resume_on_other_workers_change_no_bit(shell, name):
    before, loop, weights, balance = PROGRAMS[name]
    loop = textwrap.indent(loop, " " * 8)
    text = PROGRAM.format(before=before, loop=loop, weights=weights, balance=balance)
    (shell.folder / "train.py").write_text(text)
    alone = run(shell, workers=1, folder="alone")
    stopped = run(shell, "--until", 8, workers=3, code=75, arguments=["kill"])  # One has no slot.
    assert (shell.folder / "died").exists()
    resumed = run(shell, workers=2, arguments=["kill"])
    assert bits(resumed) == bits(alone)
    assert "cannot be saved" not in stopped.err
    plain = shell.run("-c", PLAIN_LOOP + text, program=shell.program[:1])
    assert bits(plain)[0] == bits(alone)[0]


def test_the_example_learns(shell):
    example = Path(__file__).parents[2] / "examples" / "flax_mlp.py"
    command = shell.run("run", "--coordinators", 1, "--workers", 2, "--dir", "run", example)
    assert float(command.out.partition("accuracy")[2].split()[0]) > 0.9

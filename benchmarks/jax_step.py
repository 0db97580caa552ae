"""The time of a Flax model's step, under samestep and in bare JAX with as many cores.

    python benchmarks/jax_step.py --workers 1 --width 1024

Bare JAX computes the whole batch in one process, and saves nothing.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time

import numpy as np

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--workers", type=int, default=1)
parser.add_argument("--width", type=int, default=1024)
parser.add_argument("--rows", type=int, default=512, help="for each worker")
parser.add_argument("--steps", type=int, default=60)
parser.add_argument("--rounds", type=int, default=3)
parser.add_argument("--role", choices=["bare", "samestep"], help=argparse.SUPPRESS)
options = parser.parse_args()


def train():
    import flax.linen as nn
    import jax
    import optax
    from flax.training.train_state import TrainState

    batch = options.rows * options.workers
    x = np.random.default_rng(0).normal(size=(8 * batch, 64)).astype(np.float32)
    hidden = [each for _ in range(5) for each in (nn.Dense(options.width), nn.gelu)]
    net = nn.Sequential([*hidden, nn.Dense(64)])
    params = net.init(jax.random.key(0), x[:1])
    state = {"train": TrainState.create(apply_fn=net.apply, params=params, tx=optax.adamw(1e-4))}
    gradient = jax.jit(jax.grad(lambda params, x: ((net.apply(params, x) - x) ** 2).mean()))
    update = jax.jit(lambda train, grads: train.apply_gradients(grads=grads), donate_argnums=0)
    ends = []

    def apply(grads):
        state["train"] = jax.block_until_ready(update(state["train"], grads))
        ends.append(time.perf_counter())

    if options.role == "bare":
        for step in range(options.steps):
            apply(gradient(state["train"].params, x[step % 8 * batch :][:batch]))
    else:
        import samestep

        def sums_of(part):
            return {"grads": gradient(state["train"].params, x[part.ids])}

        data = samestep.Manifest.from_counts([len(x)])
        with samestep.join(
            data, seed=1, global_batch=batch, steps=options.steps, state=state
        ) as job:
            for _, sums in job.map_reduce(sums_of):
                apply(sums["grads"])
        if job.rank:
            return
    print(f"STEP {1000 * np.median(np.diff(ends[10:])):.1f}")


def milliseconds(*launcher, role, **variables):
    line = [sys.executable, *launcher, __file__, *sys.argv[1:], "--role", role]
    output = subprocess.check_output(line, env=os.environ | variables, text=True)
    return output.partition("STEP")[2].split()[0]


if options.role:
    train()
else:
    for _ in range(options.rounds):
        with tempfile.TemporaryDirectory() as folder:
            launcher = "-m", "samestep", "run", "--workers", str(options.workers), "--dir", folder
            ours = milliseconds(*launcher, role="samestep")
        bare = milliseconds(role="bare", PJRT_NPROC=str(options.workers))
        print(f"samestep {ours} ms, bare JAX {bare} ms")

"""Flax and optax: a small network with dropout learns to tell points in a ball from those outside.

samestep run --workers 4 --dir runs/flax examples/flax_mlp.py
"""

import flax.linen as nn
import jax
import numpy as np
import optax
from flax.training.train_state import TrainState

import samestep

points = np.random.default_rng(0).normal(size=(32_768, 8)).astype(np.float32)
is_inside = (np.square(points).sum(1) < 7.3).astype(np.int32)


class Network(nn.Module):
    @nn.compact
    def __call__(self, x: jax.Array, *, training: bool) -> jax.Array:
        for _ in range(2):
            x = nn.Dropout(0.05, deterministic=not training)(nn.gelu(nn.Dense(128)(x)))
        return nn.Dense(2)(x)


network = Network()
first = network.init(jax.random.key(0), points[:1], training=False)
state = {"train": TrainState.create(apply_fn=network.apply, params=first, tx=optax.adamw(3e-3))}


@jax.jit
@jax.value_and_grad
def summed_loss(params: dict, x: jax.Array, y: jax.Array, key: jax.Array) -> jax.Array:
    logits = network.apply(params, x, training=True, rngs={"dropout": key})
    return optax.softmax_cross_entropy_with_integer_labels(logits, y).sum()


@jax.jit
def updated(train: TrainState, gradients: dict, count: int) -> TrainState:
    return train.apply_gradients(grads=jax.tree.map(lambda each: each / count, gradients))


def sums_of(part: samestep.Part) -> dict:
    x, y, key = points[part.ids], is_inside[part.ids], jax.random.key(part.seed)
    loss, gradients = summed_loss(state["train"].params, x, y, key)
    return {"loss": loss, "gradients": gradients, "count": len(x)}


data = samestep.Manifest.from_counts([len(points)])
with samestep.join(data, seed=7, global_batch=256, slots=4, state=state) as job:
    for step, sums in job.map_reduce(sums_of):
        state["train"] = updated(state["train"], sums["gradients"], sums["count"])
        step.metrics["loss"] = sums["loss"] / sums["count"]
    if job.rank == 0:
        guesses = network.apply(state["train"].params, points, training=False).argmax(1)
        print(f"accuracy {(guesses == is_inside).mean():.3f}")

"""A sharded job's updates in one process, with the real cut and the holders' file format."""

import copy
from types import SimpleNamespace

import numpy as np
import torch
from torch import nn

from samestep.state import piece_file
from samestep.state.state import State
from samestep.state.tensors import as_array
from samestep.torch.sharded.optimizer import ShardedOptimizer
from samestep.torch.sharded.parameters import in_memory_order
from samestep.worker.sharded.holder import Holder
from samestep.worker.sharded.sharded import Link


def new_model(dtype=torch.float32):
    """Its first weight is cut in two, and its last has its channels last."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(160, 128), nn.Linear(5, 32), nn.Conv2d(3, 3, 3))
    model[1].weight.rate = 3
    return model.to(dtype, memory_format=torch.channels_last)


def gradients_of(model, number):
    generator = torch.Generator().manual_seed(number)
    return {
        name: torch.empty_like(x).copy_(torch.randn(x.shape, generator=generator).bfloat16())
        for name, x in model.named_parameters()
    }


def step_plainly(model, optimizers, numbers):
    for number in numbers:
        for name, gradient in gradients_of(model, number).items():
            model.get_parameter(name).grad = gradient
        for optimizer in optimizers:
            optimizer.step()
        model.zero_grad()


def same_weights(ours, plain):
    pairs = zip(ours.parameters(), plain.parameters(), strict=True)
    return all(torch.equal(left, right.to(left.dtype)) for left, right in pairs)


def widened(model):
    wide = copy.deepcopy(model).float()
    wide[1].weight.rate = 3
    return wide


class Holders:
    def __init__(self, model, optimizers):
        self.model, self.state = model, State({"model": model, "optimizers": optimizers})
        self.shards = ShardedOptimizer(model, optimizers, self.state, lambda: None)
        self.shards.begin(0, 3)
        link = Link.of(self.shards.sharded)
        self.weights = link.weights
        self.holder = Holder(None, link.weights, link._first, 0, 1)
        indexes = range(len(self.weights.pieces))
        self.pieces = [self.holder._build(x, lambda n: np.zeros(n, np.uint8), ()) for x in indexes]

    def step(self, numbers):
        for number in numbers:
            self.shards._follow_settings()
            update, gradients = self.shards._for_step(1.0, 1.0), gradients_of(self.model, number)
            for index, file in enumerate(self.pieces):
                weights = self.holder._read_weights(index)
                pieces = (piece for _, piece in self.holder._pieces(index, weights))
                for piece, stretch in zip(pieces, piece_file.read(file), strict=True):
                    parameter = self.model.get_parameter(piece.name)
                    flat = as_array(in_memory_order(gradients[piece.name], parameter))
                    piece.sum = flat[stretch.start : stretch.stop].reshape(piece.weights.shape)
                    piece.state = stretch.arrays
                    update(piece)
                self.weights.write(index, weights)
            nothing = SimpleNamespace(model_parameters=[])
            outcome = SimpleNamespace(set_gradients=lambda **_: None, inventory=nothing)
            self.shards.begin_pass(outcome)

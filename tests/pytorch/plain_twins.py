"""plain_twins.py LOOP NAME: trains a program in one slot, with `train`, `backward` or no samestep.

Every rank prints a hash of what training changed. A batch is a power of two, so that weighting a
gradient by it rounds nothing.
"""

import copy
import ctypes
import hashlib
import os
import signal
import sys

import numpy as np
import torch
from torch import nn, optim
from torch.nn.utils import parametrizations, prune
from torch.utils.checkpoint import checkpoint

import samestep
import samestep.torch

STEPS, SETTINGS = 8, {"seed": 1, "global_batch": 4, "slots": 1}
DATA = samestep.Manifest.from_counts([4 * STEPS])


class Program:
    """The model is large enough for `train` to share its update."""

    clip = None

    def __init__(self):
        self.x = torch.randn(4 * STEPS, 5)
        self.model = nn.Sequential(nn.Linear(5, 520), nn.Tanh(), nn.Linear(520, 520))
        self.model.extend([nn.Tanh(), nn.Linear(520, 1)])
        self.state = {"model": self.model}
        self.build()
        self.state["optimizer"] = self.optimizer = self.make_optimizer()

    def build(self):
        """May change the model, or add to the state."""

    def make_optimizer(self):
        return optim.AdamW(self.model.parameters(), lr=0.01)

    def loss(self, x):
        return (self.model(x) - x.sum(1, keepdim=True)).square().mean()

    def evaluate(self, function):
        return function(None)

    def update(self):
        if self.clip:
            nn.utils.clip_grad_norm_(self.model.parameters(), self.clip)
        self.optimizer.step()

    def after_update(self, number):
        """The rest of the loop's pass."""


class WithCritic(Program):
    def build(self):
        self.state["critic"] = self.critic = nn.Linear(5, 1)
        self.state["second"] = self.second = optim.SGD(self.critic.parameters(), lr=0.1)

    def loss(self, x):
        return super().loss(x) + self.critic(x).square().mean()

    def after_update(self, number):
        self.second.step()


class FreezesASecondModel(WithCritic):
    def after_update(self, number):
        super().after_update(number)
        self.critic.requires_grad_(number < 2)


class DropsAModelFromItsOptimizer(WithCritic):
    def loss(self, x):
        return super().loss(x) if self.second.param_groups[0]["params"] else Program.loss(self, x)

    def after_update(self, number):
        super().after_update(number)
        if number == 2:
            self.second.param_groups[0]["params"].clear()
        assert number <= 2 or self.critic.weight.grad is None


class ThawsInTheLoss(WithCritic):
    def build(self):
        super().build()
        self.critic.requires_grad_(False)

    def loss(self, x):
        self.critic.requires_grad_(True)
        self.critic(x).square().mean().backward()
        self.critic.requires_grad_(False)
        return super().loss(x)


class ThawsALayerOfTheModel(Program):
    def build(self):
        self.model[2].requires_grad_(False)

    def loss(self, x):
        self.model[2].requires_grad_(True)
        super().loss(x).backward()
        self.model[2].requires_grad_(False)
        return super().loss(x)


class WritesABufferInBackward(Program):
    def build(self):
        self.model.register_buffer("seen", torch.ones(()))

    def loss(self, x):
        out = self.model(x)
        out.register_hook(lambda gradient: gradient / self.model.seen.add_(gradient.norm()))
        return out.square().mean()


class CheckpointsBatchNorm(Program):
    def build(self):
        self.model.insert(1, nn.BatchNorm1d(520))

    def loss(self, x):
        return checkpoint(super().loss, x, use_reentrant=False)


class EncodesAgainInBackward(Program):
    """As a cached contrastive loss does."""

    def loss(self, x):
        with torch.no_grad():
            codes = self.model(x)

        @torch.enable_grad()
        def encode_again(gradient):
            for row, wanted in zip(x, gradient, strict=True):
                self.model(row).backward(wanted)

        codes.requires_grad_().register_hook(encode_again)
        return (codes @ codes.T).logsumexp(1).mean()


class CheckpointsASharedLayer(Program):
    """The layer's first gradient comes in the outer backward pass."""

    def loss(self, x):
        hidden = checkpoint(self.model[2], self.model[0](x), use_reentrant=True)
        return self.model[2:](hidden).square().mean()


class AssignsBuffers(Program):
    """They begin as one tensor that the program also holds, and as a part of a weight."""

    def build(self):
        self.prior, model = torch.full((5,), 0.5), self.model
        model.register_buffer("a", self.prior)
        model.register_buffer("b", self.prior)
        model.register_buffer("c", model[0].weight.detach()[0])

    def loss(self, x):
        model, mean = self.model, x.mean(0)
        model.a, model.b = 0.9 * model.a + mean, 0.5 * model.b - mean
        model.c = model.c + mean
        return super().loss(x - model.a * model.b * self.prior + model.c)


class SwapsAndTiesBuffers(Program):
    """The program's own variable goes on seeing the buffer that is written in place."""

    def build(self):
        for name in "abcde":
            self.model.register_buffer(name, torch.randn(5))
        self.held = self.model.e[:2]

    def loss(self, x):
        model = self.model
        model.a, model.b = model.b.add_(x.mean(0)), model.a
        model.c.mul_(0.5)
        model.c = model.d = model.d + 1
        model.e.add_(x.mean(0))
        return super().loss(x + model.a + model.c + self.held.sum())


class EmptyBuffersGrowLater(Program):
    """All empty tensors have one address."""

    def build(self):
        self.model.register_buffer("low", torch.empty(0))
        self.model.register_buffer("high", torch.empty(0))

    def loss(self, x):
        return super().loss(x * (self.model.high.sum() - self.model.low.sum() + 1))

    def after_update(self, number):
        if number == 2:
            self.model.low.resize_(1).fill_(1)
            self.model.high.resize_(1).fill_(2)


class ConstantBuffers(Program):
    def build(self):
        with open("table", "ab") as file:
            file.truncate(20)
        table = np.memmap("table", np.float32, "r")
        self.model.register_buffer("table", torch.from_numpy(table))
        self.model.register_buffer("graph", torch.eye(4).roll(1, 0).to_sparse())

    def loss(self, x):
        return super().loss(self.model.graph @ x + self.model.table)


class HandsGradientsToBlas(Program):
    def make_optimizer(self):
        class Normalized(optim.SGD):
            def step(self):
                for each in self.param_groups[0]["params"]:
                    assert each.grad.data_ptr() % 64 == 0
                    flat = each.grad.detach_().view(-1)
                    each.grad /= torch.dot(flat, flat).sqrt()
                super().step()

        return Normalized(self.model.parameters(), lr=0.01)


class SmallModelForBlas(HandsGradientsToBlas):
    def build(self):
        del self.model[2]


class WiderGradients(Program):
    def build(self):
        self.x = self.x.bfloat16()
        for each in self.model.bfloat16().parameters():
            each.grad_dtype = torch.float32

    def loss(self, x):
        return super().loss(x) + super().loss(x / 3)

    def make_optimizer(self):
        return optim.SGD(self.model.parameters(), lr=0.01)


class PrunesTwice(Program):
    def after_update(self, number):
        if number in (1, 5):
            prune.l1_unstructured(self.model[0], "weight", 0.3)


class ViewsAWeightInABuffer(Program):
    def build(self):
        self.model.register_buffer("view", self.model[0].weight.detach())


class RebindsInTheLoss(Program):
    def loss(self, x):
        self.model[2].weight.data = self.model[2].weight.data.clone()
        return super().loss(x)


class ReplacesItsOptimizer(Program):
    def after_update(self, number):
        if number in (2, 6):
            self.state["optimizer"] = self.optimizer = optim.AdamW(self.model.parameters(), 1e-4)


class Holder:
    def __init__(self, inner):
        self.inner = inner

    def zero_grad(self):
        self.inner.zero_grad()

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, saved):
        self.inner.load_state_dict(saved)


class ReplacesAHeldOptimizer(Program):
    def __init__(self):
        super().__init__()
        self.state["optimizer"] = Holder(self.optimizer)

    def after_update(self, number):
        if number in (2, 6):
            self.state["optimizer"].inner = self.optimizer = self.make_optimizer()


class Wrapper(Holder, optim.Optimizer):
    """It passes everything on, as Accelerate's does."""

    state = property(lambda self: self.inner.state)
    param_groups = property(lambda self: self.inner.param_groups)
    defaults = property(lambda self: self.inner.defaults)

    def step(self):
        self.inner.step()


class ReplacesAWrappedOptimizer(Program):
    def make_optimizer(self):
        return Wrapper(super().make_optimizer())

    def after_update(self, number):
        if number in (2, 6):
            self.optimizer.inner = super().make_optimizer()


class ReplacesItsModel(Program):
    clip = 0.1

    def after_update(self, number):
        if number in (2, 6):
            self.state["model"] = self.model = copy.deepcopy(self.model)
            self.state["optimizer"] = self.optimizer = self.make_optimizer()


class RegroupsAndThaws(Program):
    def build(self):
        self.model[4].requires_grad_(False)

    def after_update(self, number):
        if number == 1:
            del self.optimizer.param_groups[0]["params"][-2:]
            self.optimizer.add_param_group({"params": self.model[4].parameters(), "amsgrad": True})
            self.model[4].requires_grad_(True)


class RenamesItsParameters(Program):
    def after_update(self, number):
        if number == 1:
            prune.l1_unstructured(self.model[0], "weight", 0.3)
            self.model[2] = nn.Sequential(self.model[2], nn.ReLU())
            parametrizations.spectral_norm(self.model[4], "bias")
        if number == 3:
            prune.remove(self.model[0], "weight")


class HoldsTheOptimizersState(Program):
    def make_optimizer(self):
        optimizer = super().make_optimizer()
        self.unused = optimizer.state
        return optimizer


class LooksUpTheOptimizersState(Program):
    def make_optimizer(self):
        optimizer = super().make_optimizer()
        assert not any(optimizer.state[each] for each in self.model.parameters())
        return optimizer


class PrunesAfterAnEvaluation(PrunesTwice):
    def after_update(self, number):
        self.evaluate(lambda _: {"loss": self.loss(self.x).item()})
        super().after_update(number)


class AveragesNormedWeights(Program):
    def build(self):
        nn.utils.weight_norm(self.model[0])
        nn.utils.spectral_norm(self.model[4])
        self.model.register_buffer("mean", torch.zeros(520, 5))

    def after_update(self, number):
        self.model.mean.lerp_((self.model[0].weight + self.model[4].weight.t()).detach(), 0.1)


class TransposesAWeight(Program):
    def build(self):
        self.model[2].weight.data = self.model[2].weight.data.t()


class ReadsAWeightByItsAddress(Program):
    def build(self):
        self.address = self.model[2].weight.data_ptr()

    def loss(self, x):
        return super().loss(x + ctypes.c_float.from_address(self.address).value)


def activation(x):
    return torch.tanh(x) * x * torch.sigmoid(x * 1.702) + torch.tanh(x)


class Scripted(Program):
    """The plain twin is not scripted."""

    def loss(self, x):
        return self.activation(self.model(x)).mean()

    def build(self):
        self.activation = activation
        if sys.argv[1] != "plain":
            self.activation = torch.jit.script(activation)
            self.state["model"] = self.model = torch.jit.script(self.model)


def plain(program):
    order = samestep.Order(DATA, **SETTINGS)
    for number in range(STEPS):
        for each in program.state.values():
            each.zero_grad()
        program.loss(program.x[order.ids(number, 0, 1)]).backward()
        program.update()
        program.after_update(number)


def with_samestep(program, loop):
    def loss(part):
        if part.step == 6 and os.path.exists("kill"):
            os.remove("kill")
            signal.raise_signal(signal.SIGKILL)
        return program.loss(program.x[part.ids])

    with samestep.join(DATA, state=program.state, **SETTINGS) as job:
        program.evaluate = lambda function: job.evaluate(DATA, function, name="all")
        if loop in ("train", "shard"):
            arguments = job, program.model, program.optimizer, loss, program.clip
            for step, _ in samestep.torch.train(*arguments, shard=loop == "shard"):
                program.after_update(step.number)
        else:
            for step, _ in samestep.torch.backward(job, program.model, loss):
                program.update()
                program.after_update(step.number)


def main(loop, name):
    torch.manual_seed(0)
    torch.set_num_threads(1)
    program = globals()[name]()
    plain(program) if loop == "plain" else with_samestep(program, loop)
    modules = [each for each in program.state.values() if isinstance(each, nn.Module)]
    tensors = [x.to_dense().double() for each in modules for x in each.state_dict().values()]
    print(
        "RESULT", hashlib.sha256(b"".join(each.numpy().tobytes() for each in tensors)).hexdigest()
    )


if __name__ == "__main__":
    main(*sys.argv[1:])

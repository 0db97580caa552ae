"""ordinary_programs.py NAME: trains the program of that name.

A copy of it is trained in bare PyTorch, with one micro-batch for each slot, and every rank
checks at the end that it has the copy's weights.
"""

import hashlib
import sys

import torch
from torch import nn, optim
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

import samestep
import samestep.torch

RECORDS, STEPS = 25, 9
SETTINGS = {"seed": 5, "global_batch": 6, "slots": 2}  # Step 4 has one record, so an empty slot.
MANIFEST = samestep.Manifest.from_counts([RECORDS])
X = torch.randn(RECORDS, 3, generator=torch.Generator().manual_seed(1))
Y = X.sum(1, keepdim=True).sin()


class Program:
    """`state` goes into the job's state, and `model` is what `backward` is given."""

    def __init__(self):
        self.model = nn.Sequential(nn.Linear(3, 4), nn.Tanh(), nn.Linear(4, 1))
        self.extra = self.build() or {}
        self.optimizer = self.make_optimizer(list(self.tensors()))
        self.state = {"model": self.model, "extra": self.extra, "optimizer": self.optimizer}

    def build(self):
        """May replace the model, and returns what else is to be trained."""

    def make_optimizer(self, parameters):
        return optim.SGD(parameters, lr=0.05, momentum=0.9, weight_decay=0.01)

    def tensors(self):
        for each in self.model, *self.extra.values():
            yield from each.parameters() if isinstance(each, nn.Module) else [each]

    def loss(self, ids):
        return (self.model(X[ids]) - Y[ids]).square().mean()

    def update(self, number):
        self.optimizer.step()


class LossParameters(Program):
    """One is a bare tensor, one is rarely used, and one is hidden from the loss's graph."""

    def build(self):
        scale = torch.ones((), requires_grad=True)
        return {"scale": scale, "rare": nn.Linear(1, 1), "hidden": nn.Linear(1, 1)}

    def loss(self, ids):
        out = checkpoint(self.extra["hidden"], self.model(X[ids]), use_reentrant=True)
        out = self.extra["rare"](out) if 7 in ids else out
        return (out * self.extra["scale"] - Y[ids]).square().mean()


class PromptOfAFrozenModel(Program):
    def build(self):
        self.model.requires_grad_(False)
        return {"prompt": nn.Parameter(torch.zeros(3))}

    def loss(self, ids):
        return (self.model(X[ids] + self.extra["prompt"]) - Y[ids]).square().mean()


class HandWrittenUpdate(Program):
    def __init__(self):
        super().__init__()
        del self.state["optimizer"]

    def build(self):
        return {"head": nn.Linear(1, 1)}

    def loss(self, ids):
        return (self.extra["head"](self.model(X[ids])) - Y[ids]).square().mean()

    def update(self, number):
        for each in self.tensors():
            each.data -= 0.1 * each.grad


class UndetachedTeachers(Program):
    """They and the input require gradients, which nothing uses."""

    def __init__(self):
        super().__init__()
        self.state["teacher"], self.unsaved = nn.Linear(3, 1), nn.Linear(3, 1)

    def loss(self, ids):
        x = X[ids].requires_grad_()
        return (self.model(x) - self.state["teacher"](x) - self.unsaved(x)).square().mean()

    def update(self, number):
        self.optimizer.step()
        self.state["teacher"].weight.data.lerp_(self.model[0].weight.data[:1], 0.1)
        self.unsaved(X).sum().backward()
        self.unsaved.zero_grad(set_to_none=False)


class SparseRows(Program):
    """A hinge gives some rows that were looked up a gradient of zero, and those must still move."""

    def build(self):
        self.model = nn.Embedding(5, 2, sparse=True, padding_idx=0)
        return {"bag": nn.EmbeddingBag(7, 2, sparse=True)}

    def make_optimizer(self, parameters):
        return optim.SparseAdam(parameters, lr=0.1)

    def loss(self, ids):
        ids = torch.tensor(ids)
        out = self.model(ids % 5) + self.extra["bag"](torch.stack([ids % 7, ids % 2], 1))
        return functional.relu(out * Y[ids]).mean()


class Complex(Program):
    def build(self):
        self.model = nn.ModuleList([nn.Linear(3, 3), nn.Linear(3, 1, dtype=torch.cfloat)])

    def loss(self, ids):
        spectrum = torch.fft.fft(self.model[0](X[ids]))
        return ((spectrum @ self.model[1].weight.mH) - Y[ids]).abs().square().mean()


class OverflowingScaler(Program):
    """The first three steps overflow, and so does each step after the scale has grown again."""

    def __init__(self):
        super().__init__()
        self.state["scaler"] = torch.amp.GradScaler("cpu", 2.0**12, growth_interval=2)

    def loss(self, ids):
        scaler, out = self.state["scaler"], self.model(X[ids])
        if scaler.get_scale() > 2**9:
            out.register_hook(lambda gradient: gradient * torch.inf)
        return scaler.scale((out - Y[ids]).square().mean())

    def update(self, number):
        self.state["scaler"].step(self.optimizer)
        self.state["scaler"].update()


class SkipsNanSteps(Program):
    def __init__(self):
        super().__init__()
        self.state["next"] = 0

    def loss(self, ids):
        return super().loss(ids) * (torch.nan if self.state["next"] % 4 == 0 else 1)

    def update(self, number):
        self.state["next"] += 1
        if self.model[0].weight.grad.isfinite().all():
            self.optimizer.step()


class Table(nn.Module):
    """A true cache, kept as rotary embeddings keep theirs, and a value that is only written."""

    def __init__(self):
        super().__init__()
        self.fill(1)

    def fill(self, length):
        self.length = length
        self.register_buffer("roots", torch.arange(1.0, length + 1).sqrt(), persistent=False)

    def forward(self, x, ids):
        if max(ids) >= self.length:
            self.fill(max(ids) + 1)
        self.last_output = x / self.roots[ids, None]
        return self.last_output


class GrowingCache(Program):
    def build(self):
        self.model.append(Table())

    def loss(self, ids):
        return (self.model[-1](self.model[:-1](X[ids]), ids) - Y[ids]).square().mean()


class SharedScratch(Program):
    """The forward pass overwrites a buffer by another name, and reads only what it wrote."""

    def build(self):
        self.model.register_buffer("inputs", torch.zeros(2, 6, 3), persistent=False)
        self.rows = self.model.inputs[1]

    def loss(self, ids):
        self.rows[: len(ids)] = X[ids]
        return (self.model(self.model.inputs[1, : len(ids)].clone()) - Y[ids]).square().mean()


class Calibrated(nn.Module):
    """Takes its scale from the first batch that it sees, as an observer for quantization does."""

    def __init__(self):
        super().__init__()
        self.register_buffer("scale", torch.empty(0))

    def forward(self, x):
        if not self.scale.numel():
            self.scale.resize_(x.shape[1]).copy_(x.detach().abs().amax(0))
        return x / self.scale


class SizedOnFirstUse(Program):
    def build(self):
        self.model.insert(0, Calibrated())


class LossWithBuffers(Program):
    def build(self):
        return {"norm": nn.BatchNorm1d(1, affine=False)}

    def loss(self, ids):
        out = self.extra["norm"](torch.cat([self.model(X[ids]), Y[:4]]))
        return (out[:-4] - Y[ids]).square().mean()


def train_alone(program):
    order = samestep.Order(MANIFEST, **SETTINGS)
    for number in range(STEPS):
        slots = [order.ids(number, slot, 2).tolist() for slot in range(2)]
        for each in program.tensors():
            each.grad = None
        for ids in filter(None, slots):
            (program.loss(ids) * len(ids) / sum(map(len, slots))).backward()
        program.update(number)


def made(name):
    torch.manual_seed(0)
    return globals()[name]()


def main(name):
    program, alone, untrained = made(name), made(name), made(name)
    train_alone(alone)
    with samestep.join(MANIFEST, steps=STEPS, state=program.state, **SETTINGS) as job:

        def mean_loss(part):
            return program.loss(part.ids.tolist())

        for step, _ in samestep.torch.backward(job, program.model, mean_loss):
            program.update(step.number)
    weights = [each.detach() for each in program.tensors()]
    torch.testing.assert_close(weights, list(alone.tensors()))
    assert not all(map(torch.equal, weights, untrained.tensors()))
    data = b"".join(each.numpy().tobytes() for each in weights)
    print(f"weights {hashlib.sha256(data).hexdigest()[:16]}")


if __name__ == "__main__":
    main(sys.argv[1])

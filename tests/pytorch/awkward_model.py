"""A job whose model has all that troubles DDP. At each step it checks samestep.torch against
plain autograd over the whole batch, so the job finishes only if every gradient was right."""

import copy
import hashlib

import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

import samestep
import samestep.torch
from samestep.worker.seeding import part_seed, seed_generators

SLOTS, SEED = 5, 3
MANIFEST = samestep.Manifest.from_counts([41])  # Batches of 13, 13, 13 and 2: uneven, then empty.


class Awkward(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv = nn.Conv2d(2, 4, 2).to(memory_format=torch.channels_last)
        self.norm = nn.BatchNorm2d(4)
        self.words = nn.Embedding(41, 4, sparse=True)
        self.first, self.tied, self.frozen, self.rare, self.never = (
            nn.Linear(4, 4) for _ in range(5)
        )
        self.tied.weight = self.first.weight
        self.frozen.requires_grad_(False)
        self.narrow = nn.Parameter(torch.ones(4, dtype=torch.bfloat16))
        self.half_scale = nn.Parameter(torch.tensor(1, dtype=torch.float16))
        self.wide = nn.Parameter(torch.ones(1_100_000, dtype=torch.float64))  # A bucket alone.
        self.register_buffer("last_id", torch.tensor(0))
        self.register_buffer("mask", torch.tensor([True, False, True]))

    def forward(self, ids):
        """The mean loss over the ids that are not multiples of 3, and their number."""
        self.last_id = ids[-1]
        x = self.norm(self.conv(torch.randn(len(ids), 2, 3, 3))).mean((2, 3)) + self.words(ids)
        x = self.tied(checkpoint(self.first, nn.functional.dropout(x), use_reentrant=False))
        if (ids == 7).any():
            x = self.rare(x)
        x = self.frozen(x) * self.narrow * self.half_scale * self.wide[-4:].float()
        counted = x[ids % 3 != 0]
        return counted.square().mean(), len(counted)


def serial_step(model, order, number):
    """Return the batch's mean loss, its gradients, and the buffers that slot 0 leaves."""
    model = copy.deepcopy(model)
    model.zero_grad()
    sums, count, buffers = [], 0, None
    for slot in range(SLOTS):
        ids = torch.from_numpy(order.ids(number, slot, SLOTS))
        if len(ids):
            seed_generators(part_seed(SEED, number, slot))
            mean, counted = model(ids)
            buffers = buffers or [buffer.clone() for buffer in model.buffers()]
            sums += [mean * counted] if counted else []
            count += counted
    loss = sum(sums) / count if count else torch.tensor(torch.nan)
    if count:
        loss.backward()
    return loss.item(), [p.grad for p in model.parameters()], buffers


def main():
    torch.manual_seed(0)
    model = Awkward()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
    settings = {"seed": SEED, "global_batch": 13, "slots": SLOTS}
    order = samestep.Order(MANIFEST, **settings)
    before = []

    def mean_loss(part):
        before[:] = [buffer.clone() for buffer in model.buffers()]
        return model(torch.from_numpy(part.ids))

    state = {"model": model, "optimizer": optimizer}
    with samestep.join(MANIFEST, epochs=6, state=state, **settings) as job:
        for step, loss in samestep.torch.backward(job, model, mean_loss):
            if step.rank == 0:
                check(model, before, loss.item(), order, step.number)
            torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            if step.number == 2:
                model.frozen.requires_grad_(True)
            if step.rank == 0:
                print(f"step {step.number} checked", flush=True)
        if job.rank == 0:
            tensors = model.state_dict().values()
            data = b"".join(tensor.double().numpy().tobytes() for tensor in tensors)
            print(f"weights {hashlib.sha256(data).hexdigest()[:16]}")


def check(model, buffers_before, loss, order, number):
    reference = copy.deepcopy(model)
    for buffer, old in zip(reference.buffers(), buffers_before, strict=True):
        buffer.copy_(old)
    expected_loss, gradients, buffers = serial_step(reference, order, number)
    torch.testing.assert_close(loss, expected_loss, rtol=1e-5, atol=0, equal_nan=True)
    torch.testing.assert_close(list(model.buffers()), buffers, rtol=0, atol=0)
    for (name, parameter), gradient in zip(model.named_parameters(), gradients, strict=True):
        assert (parameter.grad is None) == (gradient is None), name
        if gradient is not None:
            assert parameter.grad.stride() == parameter.stride(), name
            limits = {"rtol": 0.03 if gradient.itemsize == 2 else 1e-4, "atol": 1e-5}
            torch.testing.assert_close(parameter.grad, gradient.to_dense(), **limits)


if __name__ == "__main__":
    main()

"""Turns its dropout off in mid-run, which no snapshot of 6cfad21 records."""

import torch

import samestep

model = torch.nn.Sequential(torch.nn.Linear(4, 1, bias=False), torch.nn.Dropout(1.0))
torch.nn.init.ones_(model[0].weight)
optimizer = torch.optim.SGD(model.parameters(), lr=1 / 16)


def loss(part):
    return model(torch.eye(4)[part.ids % 4]).sum()


state = {"model": model, "optimizer": optimizer}
manifest = samestep.Manifest.from_counts([64])
with samestep.join(manifest, seed=3, global_batch=4, steps=12, slots=4, state=state) as job:
    for step, _ in samestep.torch.backward(job, model, loss):
        optimizer.step()
        if step.number == 2:
            model[1].eval()
if job.rank == 0:
    print("model", model[0].weight.detach().numpy().tobytes().hex())

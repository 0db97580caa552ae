"""Two layers with one weight. Every factor is a power of two, so every CPU gives the same bits."""

import torch

import samestep

model = torch.nn.ModuleList(torch.nn.Linear(4, 1, bias=False) for _ in range(2))
model[1].weight = model[0].weight
torch.nn.init.ones_(model[0].weight)
optimizer = torch.optim.SGD(model.parameters(), lr=1 / 16, momentum=0.5)
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 4, gamma=0.5)


def loss(part):
    (record,) = part.ids.tolist()
    terms = model[0].weight * model[1].weight - model[1].weight * 2.0 ** (record % 3)
    return terms[0, record % 4]


state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
manifest = samestep.Manifest.from_counts([64])
with samestep.join(manifest, seed=3, global_batch=4, steps=12, slots=4, state=state) as job:
    for _ in samestep.torch.backward(job, model, loss):
        optimizer.step()
        scheduler.step()
if job.rank == 0:
    print("model", model[1].weight.detach().numpy().tobytes().hex())

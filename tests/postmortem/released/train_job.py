"""Uses what 1f57569 added: `train`, stored evaluations and named checkpoints, on an indexed corpus.

Every factor is a power of two, so every CPU gives the same bits.
"""

import torch

import samestep
import samestep.torch

model = torch.nn.Linear(4, 1, bias=False)
torch.nn.init.ones_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), lr=1 / 16, momentum=0.5)
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 4, gamma=0.5)


def loss(part):
    (record,) = map(int, part.records)
    return (model.weight * model.weight - model.weight * 2.0 ** (record % 3))[0, record % 4]


def score(part):
    return {"score": model.weight[0, part.ids].detach().double().sum()}


state = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "scores": []}
with samestep.join("corpus.json", seed=3, global_batch=4, steps=12, slots=4, state=state) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, loss):
        scheduler.step()
        if step.number % 4 == 3:
            sums = job.evaluate(samestep.Manifest.from_counts([4]), score, batch=1, name="score")
            state["scores"].append(float(sums["score"]))
            job.checkpoint(f"after-{step.number}")
if job.rank == 0:
    print("model", model.weight.detach().numpy().tobytes().hex(), state["scores"])

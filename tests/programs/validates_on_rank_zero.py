"""Rank 0 validates with a DataLoader. Training mode is set where the training batch is used."""

import torch
import trial
from torch.utils.data import DataLoader, TensorDataset, default_collate

import samestep

torch.manual_seed(0)
dataset = TensorDataset(torch.from_numpy(trial.X), torch.from_numpy(trial.Y))
loader = DataLoader(dataset, batch_size=100)
model = trial.mlp()
optimizer = torch.optim.Adam(model.parameters(), 0.01)


def train_step(part):
    model.train()
    x, y = default_collate([dataset[i] for i in part.ids.tolist()])
    return torch.nn.functional.cross_entropy(model(x), y)


@torch.no_grad()
def validate():
    model.eval()
    return sum((model(x).argmax(1) == y).sum() for x, y in loader) / len(dataset)


with samestep.join(trial.DATA, state={"model": model, "optimizer": optimizer}, **trial.JOB) as job:
    if job.rank == 0:
        print("before", validate())
    for step, _ in samestep.torch.backward(job, model, train_step):
        trial.maybe_die(step)
        optimizer.step()
        if step.number % 4 == 3 and job.rank == 0:
            print(step.number, validate())
trial.report(job, model)

"""A hand-written moving average, swapped into the model while rank 0 measures it."""

import contextlib

import torch
import trial

import samestep


class Average:
    def __init__(self, model):
        self.model = model
        self.shadow = {name: p.detach().clone() for name, p in model.named_parameters()}

    def update(self):
        for name, p in self.model.named_parameters():
            self.shadow[name] = 0.9 * self.shadow[name] + 0.1 * p.data

    @contextlib.contextmanager
    def applied(self):
        backup = {name: p.data for name, p in self.model.named_parameters()}
        for name, p in self.model.named_parameters():
            p.data = self.shadow[name]
        yield
        for name, p in self.model.named_parameters():
            p.data = backup[name]


torch.manual_seed(0)
model = trial.mlp()
average = Average(model)
optimizer = torch.optim.RMSprop(model.parameters(), 0.01)


def loss(part):
    x, y = trial.batch(part)
    return torch.nn.functional.cross_entropy(model(x), y)


def measure(part):
    with torch.no_grad():
        return {"loss": loss(part)}


state = {"model": model, "optimizer": optimizer, "average": average.shadow}
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for step, _ in samestep.torch.backward(job, model, loss):
        trial.maybe_die(step)
        optimizer.step()
        average.update()
        if step.number % 5 == 4 and job.rank == 0:
            with average.applied():
                print(job.evaluate(trial.DATA, measure))
    with average.applied():
        trial.report(job, model)

"""A metric with a `state_dict`, and a copy of the model for evaluation. Both are marked."""

import copy

import torch
import trial

import samestep

torch.manual_seed(0)


class Accuracy(torch.nn.Module):
    samestep_scratch = True

    def __init__(self):
        super().__init__()
        self.register_buffer("counts", torch.zeros(2))

    def forward(self, logits, labels):
        self.counts += torch.tensor([(logits.argmax(1) == labels).sum(), len(labels)])


def loss(part):
    x, y = trial.batch(part)
    accuracy(logits := model(x), y)
    return torch.nn.functional.cross_entropy(logits, y)


model, accuracy = trial.mlp(), Accuracy()
frozen = copy.deepcopy(model).eval()
frozen.samestep_scratch = True
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
with samestep.join(trial.DATA, state={"model": model, "optimizer": optimizer}, **trial.JOB) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, loss):
        trial.maybe_die(step)
        if step.number % 5 == 4:
            frozen.load_state_dict(model.state_dict())
            print(accuracy.counts.tolist(), frozen(torch.ones(8)).tolist())
trial.report(job, model)

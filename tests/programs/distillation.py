"""A student matches a teacher's features, taken by hooks. The teacher is outside the state."""

import torch
import trial
from torch import nn

import samestep

torch.manual_seed(0)
teacher = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Linear(16, 3))
student = trial.mlp()
optimizer = torch.optim.SGD(student.parameters(), 0.05, momentum=0.9)
for layer in (teacher[1], student[1]):
    layer.register_forward_hook(lambda layer, _, output: setattr(layer, "features", output))


def loss(part):
    x, _ = trial.batch(part)
    with torch.no_grad():
        targets = teacher(x).softmax(1)
    soft = nn.functional.cross_entropy(student(x), targets)
    return soft + nn.functional.mse_loss(student[1].features, teacher[1].features)


with samestep.join(
    trial.DATA, state={"student": student, "optimizer": optimizer}, **trial.JOB
) as job:
    teacher.eval()
    for step, _ in samestep.torch.backward(job, student, loss):
        trial.maybe_die(step)
        optimizer.step()
trial.report(job, student)

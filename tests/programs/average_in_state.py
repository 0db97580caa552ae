"""`train` with clipping, a warm-up schedule, and a moving average that is in the state."""

import torch
import trial
from torch.optim import swa_utils

import samestep

torch.manual_seed(0)
model = trial.mlp()
average = swa_utils.AveragedModel(model, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.9))
optimizer = torch.optim.AdamW(model.parameters(), 0.01)
schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda number: min(1, (number + 1) / 5))
state = {"model": model, "average": average, "optimizer": optimizer, "schedule": schedule}
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for step, loss in samestep.torch.train(job, model, optimizer, trial.loss_of(model), clip=0.5):
        trial.maybe_die(step)
        schedule.step()
        average.update_parameters(model)
        print(step.number, loss.item(), schedule.get_last_lr())
trial.report(job, model, average)

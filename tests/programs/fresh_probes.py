"""Now and then rank 0 fits a new linear probe, with an optimizer of its own, to the features."""

import torch
import trial

import samestep

torch.manual_seed(0)
model = trial.mlp()
x, y = torch.from_numpy(trial.X), torch.from_numpy(trial.Y)
optimizer = torch.optim.Adam(model.parameters(), 0.01)
with samestep.join(trial.DATA, state={"model": model, "optimizer": optimizer}, **trial.JOB) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, trial.loss_of(model)):
        trial.maybe_die(step)
        if job.rank == 0 and step.number % 6 == 0:
            features, probe = model[:2](x).detach(), torch.nn.Linear(16, 3)
            fitter = torch.optim.Adam(probe.parameters(), 0.1)
            for _ in range(3):
                fitter.zero_grad()
                error = torch.nn.functional.cross_entropy(probe(features), y)
                error.backward()
                fitter.step()
            print(step.number, error.item())
trial.report(job, model)

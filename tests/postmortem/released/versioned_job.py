"""Its first snapshot has other bytes in each release: for versions, copies and a shared list."""

import torch

import samestep


class Average:
    def __init__(self, log):
        self.total, self.log = torch.zeros(2), log

    def state_dict(self):
        return {"total": self.total.clone(), "log": self.log}

    def load_state_dict(self, saved):
        vars(self).update(saved)


model, log = torch.nn.BatchNorm1d(2), []
state = {"model": model, "log": log, "average": Average(log), "best": model.state_dict()}
manifest = samestep.Manifest.from_counts([64])
with samestep.join(manifest, seed=3, global_batch=8, slots=4, state=state) as job:
    for step, sums in job.map_reduce(lambda part: {"ids": part.ids.sum()}):
        model.running_mean += int(sums["ids"])
        state["average"].total += model.running_mean
        log.append(step.number)
if job.rank == 0:
    print("model", state["average"].total.tolist(), state["average"].log)

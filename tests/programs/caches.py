"""Features come from a cached function and from a dict that fills as records are met."""

import functools

import numpy as np
import trial

import samestep


class Features:
    def __init__(self):
        self.known = {}

    @functools.cached_property
    def centre(self):
        return trial.X.mean(0)

    def __len__(self):
        return len(trial.X)

    def __getitem__(self, index):
        if index not in self.known:
            self.known[index] = trial.X[index] - self.centre
        return self.known[index]


@functools.lru_cache(2)
def target(label):
    return np.sqrt(label)


def gradient(part):
    x = np.stack([features[index] for index in part.ids.tolist()])
    return {"grad": (x @ w - [target(int(y)) for y in trial.Y[part.ids]]) @ x}


features, w = Features(), np.zeros(8)
with samestep.join(trial.DATA, state={"w": w}, **trial.JOB) as job:
    for step, total in job.map_reduce(gradient):
        trial.maybe_die(step)
        w -= 0.003 * total["grad"]
print(len(features.known), target.cache_info())
trial.report(job, w)

"""A trainer calls a list of callbacks. One keeps a history, and one is in the state."""

import dataclasses

import numpy as np
import trial

import samestep


@dataclasses.dataclass
class History:
    losses: list = dataclasses.field(default_factory=list)

    def on_step(self, trainer, loss):
        self.losses.append(loss)


@dataclasses.dataclass
class HalveOnPlateau:
    best: float = np.inf
    rate: float = 0.02

    def on_step(self, trainer, loss):
        self.rate /= 1 + (loss > self.best * 1.5)
        self.best = min(self.best, loss)

    def state_dict(self):
        return dataclasses.asdict(self)

    def load_state_dict(self, saved):
        vars(self).update(saved)


class Trainer:
    def __init__(self):
        self.w, self.callbacks = np.zeros(8), [History(), HalveOnPlateau()]

    def fit(self):
        state = {"w": self.w, "plateau": self.callbacks[1]}
        with samestep.join(trial.DATA, state=state, **trial.JOB) as self.job:
            for step, total in self.job.map_reduce(lambda part: trial.squares(self.w, part)):
                trial.maybe_die(step)
                self.w -= self.callbacks[1].rate * total["grad"]
                for callback in self.callbacks:
                    callback.on_step(self, float(total["loss"]))


trainer = Trainer()
trainer.fit()
print(trainer.callbacks[0].losses)
trial.report(trainer.job, trainer.w)

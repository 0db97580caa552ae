"""Average meters with properties, in a dict, and a window that smooths the loss."""

from collections import defaultdict, deque

import numpy as np
import trial

import samestep


class AverageMeter:
    def __init__(self):
        self.reset()

    def reset(self):
        self.sum, self.count = 0.0, 0

    def update(self, value):
        self.sum, self.count = self.sum + value, self.count + 1

    @property
    def mean(self):
        return self.sum / self.count


def main():
    state, meters, window = {"w": np.zeros(8)}, defaultdict(AverageMeter), deque(maxlen=5)
    with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
        for step, total in job.map_reduce(lambda part: trial.squares(state["w"], part)):
            trial.maybe_die(step)
            state["w"] -= 0.003 * total["grad"]
            meters["loss"].update(float(total["loss"]))
            window.append(float(total["loss"]))
            if step.number % 5 == 4:
                print(meters["loss"].mean, np.median(window))
                meters["loss"].reset()
    trial.report(job, state["w"])


main()

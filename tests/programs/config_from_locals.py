"""The configuration is `locals()`, which is written out at the end, and a frozen dataclass."""

import dataclasses
import json
from pathlib import Path

import numpy as np
import trial

import samestep


@dataclasses.dataclass(frozen=True, slots=True)
class Schedule:
    peak: float
    warmup: int

    def __call__(self, number):
        return self.peak * min(1, (number + 1) / self.warmup)


def main(peak=0.003, warmup=5):
    config = locals()
    rate, state = Schedule(**config), {"w": np.zeros(8)}
    with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
        for step, total in job.map_reduce(lambda part: trial.squares(state["w"], part)):
            trial.maybe_die(step)
            state["w"] -= rate(step.number) * total["grad"]
    Path(f"config-{job.rank}.json").write_text(json.dumps([config["peak"], config["warmup"]]))
    trial.report(job, state["w"])


main()

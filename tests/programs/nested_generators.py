"""The loop sits in a generator of the program's, and a second one supplies prompts to print."""

import itertools

import numpy as np
import trial

import samestep


def prompts():
    for index in itertools.cycle(range(3)):
        yield trial.X[index]


def updates(job):
    for step, total in job.map_reduce(lambda part: trial.squares(state["w"], part)):
        trial.maybe_die(step)
        state["w"] -= 0.003 * total["grad"]
        yield step.number, float(total["loss"])


state, samples = {"w": np.zeros(8)}, prompts()
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for number, loss in updates(job):
        try:
            print(number, loss, next(samples) @ state["w"])
        except OSError as error:
            print("could not log:", error)
trial.report(job, state["w"])

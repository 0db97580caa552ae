"""Rank 0 appends a row to a CSV file at every step, and every rank has a rotating log."""

import csv
import logging.handlers
import os

import numpy as np
import trial

import samestep

logger = logging.getLogger("train")
logger.setLevel(logging.INFO)
logger.addHandler(logging.handlers.RotatingFileHandler(f"{os.environ['RANK']}.log", "a", 200, 9))
state = {"w": np.zeros(8)}
with (
    samestep.join(trial.DATA, state=state, **trial.JOB) as job,
    open(f"metrics-{job.rank}.csv", "a", newline="") as file,
):
    writer = csv.DictWriter(file, ["step", "loss"])
    writer.writeheader()
    for step, total in job.map_reduce(lambda part: trial.squares(state["w"], part)):
        trial.maybe_die(step)
        state["w"] -= 0.003 * total["grad"]
        writer.writerow({"step": step.number, "loss": total["loss"]})
        logger.info("step %d is done", step.number)
trial.report(job, state["w"])

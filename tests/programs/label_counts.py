"""A softmax with Adam by hand. Counts of labels, which have the shape of its bias, are printed."""

import numpy as np
import trial

import samestep


def gradient(part):
    x, y = trial.X[part.ids], np.eye(3)[trial.Y[part.ids]]
    scores = np.exp(x @ params["w"] + params["b"])
    errors = scores / scores.sum(1, keepdims=True) - y
    return {"w": x.T @ errors, "b": errors.sum(0), "labels": y.sum(0)}


params = {"w": np.zeros((8, 3)), "b": np.zeros(3)}
squares = {key: np.zeros_like(value) for key, value in params.items()}
seen = np.zeros(3)
with samestep.join(trial.DATA, state={"params": params, "squares": squares}, **trial.JOB) as job:
    for step, total in job.map_reduce(gradient):
        trial.maybe_die(step)
        for key in params:
            squares[key] = 0.9 * squares[key] + 0.1 * total[key] ** 2
            params[key] -= 0.01 * total[key] / (np.sqrt(squares[key]) + 1e-3)
        seen += total["labels"]
print(seen)
trial.report(job, *params.values())

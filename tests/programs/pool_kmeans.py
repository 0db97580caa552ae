"""k-means whose features come from a pool of processes. The centres are set in the first pass."""

import multiprocessing

import numpy as np
import trial

import samestep


def features(index):
    return np.tanh(trial.X[index])


def main():
    state = {"centres": None, "counts": np.zeros(3), "inertia": np.full(20, np.nan)}

    def assign(part):
        x = np.stack(pool.map(features, part.ids.tolist()))
        centres = trial.X[:3] if state["centres"] is None else state["centres"]
        distances = ((x[:, None] - centres) ** 2).sum(2)
        members = np.eye(3)[distances.argmin(1)]
        return {"sums": members.T @ x, "counts": members.sum(0), "inertia": distances.min(1).sum()}

    with (
        multiprocessing.Pool(2) as pool,
        samestep.join(trial.DATA, state=state, **trial.JOB) as job,
    ):
        for step, total in job.map_reduce(assign):
            trial.maybe_die(step)
            old = 0 if state["centres"] is None else state["centres"] * state["counts"][:, None]
            state["counts"] += total["counts"]
            state["centres"] = (old + total["sums"]) / np.maximum(state["counts"], 1)[:, None]
            state["inertia"][step.number] = total["inertia"]
    trial.report(job, state["centres"], state["inertia"])


if __name__ == "__main__":
    main()

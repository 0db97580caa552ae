"""Metrics go to SQLite, a lazy proxy stands for an unused service, and a signal handler is set."""

import signal
import sqlite3

import numpy as np
import trial

import samestep


class Lazy:
    """Any use at all would connect."""

    def __getattribute__(self, name):
        print("connecting for", name)
        raise AttributeError(name)


def on_signal(*_):
    flags["verbose"] = True


service, flags, state = Lazy(), {"verbose": False}, {"w": np.zeros(8)}
signal.signal(signal.SIGUSR1, on_signal)
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    database = sqlite3.connect(f"{job.rank}.db")
    database.execute("create table if not exists losses (step, loss)")
    for step, total in job.map_reduce(lambda part: trial.squares(state["w"], part)):
        trial.maybe_die(step)
        state["w"] -= 0.003 * total["grad"]
        with database:
            database.execute(
                "insert into losses values (?, ?)", (step.number, float(total["loss"]))
            )
print(database.execute("select count(*), min(loss) from losses").fetchall())
trial.report(job, state["w"])

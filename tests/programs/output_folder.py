"""Each run takes the next free folder, keeps two exports, and removes its scratch at exit."""

import atexit
import itertools
import os
import shutil
from pathlib import Path

import numpy as np
import trial

import samestep


def new_folder():
    folders = (Path(f"rank{os.environ['RANK']}", f"exp{n}") for n in itertools.count())
    folder = next(each for each in folders if not each.exists())
    (folder / "scratch").mkdir(parents=True)
    (folder / "scratch" / "note").touch()
    return folder


out, state = new_folder(), {"w": np.zeros(8)}
atexit.register(shutil.rmtree, out / "scratch")
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for step, total in job.map_reduce(lambda part: trial.squares(state["w"], part)):
        trial.maybe_die(step)
        state["w"] -= 0.003 * total["grad"]
        np.savetxt(out / f"{step.number:03}.txt", state["w"])
        for old in sorted(out.glob("*.txt"))[:-2]:
            old.unlink()
trial.report(job, state["w"])

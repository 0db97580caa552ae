"""Short programs around one loop, whose right results are easy to work out."""

import textwrap

PROGRAM = """
import os, signal, sys, time
import numpy as np
import samestep

def once(name):
    '''True for the first process that asks.'''
    try:
        os.close(os.open(name, os.O_CREAT | os.O_EXCL))
    except FileExistsError:
        return False
    return True

def die_once(name="died"):
    if once(name):
        os.kill(os.getpid(), signal.SIGKILL)

state = {{"w": np.zeros(2)}}
gradient = lambda part: {{"g": np.ones(2) * len(part.ids)}}
{before}
data = samestep.Manifest.from_counts([4 * {steps}])
with samestep.join(data, seed=1, global_batch=4, slots=4, state=state) as job:
    for step, total in job.map_reduce(gradient):
        state["w"] += total["g"] / 4
        n = step.number
{loop}
{inside}
{after}
if job.rank == 0:
    print("RESULT", state["w"][0])
"""


def write(shell, *, before="", loop="", inside="", after="", steps=12):
    """With no additions, `w` counts the steps."""

    def indented(text, levels):
        return textwrap.indent(textwrap.dedent(text), "    " * levels)

    (shell.folder / "train.py").write_text(
        PROGRAM.format(
            before=indented(before, 0),
            loop=indented(loop, 2),
            inside=indented(inside, 1),
            after=indented(after, 0),
            steps=steps,
        )
    )


def run(shell, *options, workers=2, code=0, arguments=(), folder="run"):
    layout = "--coordinators", 1, "--workers", workers
    return shell.run("run", "--dir", folder, *layout, *options, "train.py", *arguments, code=code)


def result(command):
    return float(command.out.rpartition("RESULT")[2].split()[0])


def status(shell):
    return shell.run("status", "--dir", "run", "--json").json

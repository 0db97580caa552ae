"""A follower has no vote, but each of its passes must treat the layers as the others' did."""

import pytest

from .small_jobs import result, run, write

pytestmark = pytest.mark.slow
pytest.importorskip("torch")

# Rank 1 waits for the others to be ten steps ahead: in a pass, or on one machine as a new worker.
# `notes.idle` counts the steps in a row in which it has had no part.
PROGRAM = """
import glob, torch
state["model"] = model = torch.nn.Sequential(torch.nn.Dropout(0.1), torch.nn.Dropout(0.1))
notes = type("Notes", (), dict(samestep_scratch=True, idle=0))()

def gradient(part):
    notes.idle = 0
    time.sleep(0.01)
    {function}
    return dict(g=np.ones(2) * len(part.ids))

def fall_behind():
    once("behind")
    ahead = len(glob.glob("passed-*")) + 10
    while len(glob.glob("passed-*")) < ahead:
        time.sleep(0.01)

def joined(*arguments, join=samestep.join, **settings):
    job = join(*arguments, **settings, balance=True)
    # The survivor waits for the worker after this one, which replays the passes that it ran alone.
    if os.path.exists("died") and not os.path.exists("behind"):
        fall_behind()
    return job

samestep.join = joined
"""
LOOP = """
once(f"passed-{{n}}")
notes.idle += 1
if (n, job.rank) == (10, 1):
    {fault}()
if n > 10 and not os.path.exists("behind"):
    time.sleep(0.2)
if job.rank == 1 and n > 10 and notes.idle == 6:
    once("followed")
{loop}
"""
LAYOUTS = pytest.mark.parametrize("machines", [1, 2])


def follow(shell, machines, *, function="", loop, code):
    loop = LOOP.format(fault="die_once" if machines == 1 else "fall_behind", loop=loop)
    write(shell, before=PROGRAM.format(function=function), loop=loop, steps=150)
    return run(shell, "--machines", machines, workers=2 // machines, code=code)


@LAYOUTS
def test_a_setting_that_only_a_follower_changes_stops_the_job(shell, machines):
    loop = "if job.rank == 1 and n > 10 and notes.idle == 4: model[0].p = 0.5"
    stopped = follow(shell, machines, loop=loop, code=4)
    assert "their settings differs between rank 1 and other ranks" in stopped.err


@LAYOUTS
def test_a_follower_may_lack_what_the_function_sets_while_the_loop_resets_some(shell, machines):
    function = "model[0].p, model[1].p = 1 / (2 + int(part.ids[0])), 0.3"
    ended = follow(shell, machines, function=function, loop="model[1].p = 0.2", code=0)
    assert result(ended) == 150
    assert (shell.folder / "followed").exists()

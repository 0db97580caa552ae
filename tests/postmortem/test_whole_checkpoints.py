"""A job goes on only from a checkpoint that is whole, and a fork says what its own lacks."""

import json

import pytest

pytestmark = pytest.mark.slow

PROGRAM = """
import json, os, signal, time
import numpy as np
import samestep

state, kept = {{"w": np.zeros(1)}}, []

def meet(step):
    if os.path.exists(f"die{{step}}"):
        os.remove(f"die{{step}}")
        os.kill(os.getpid(), signal.SIGKILL)
meet.samestep_scratch = True

def gradient(part):
    meet(part.step)
    return {{"g": float(part.ids.sum())}}

def measure(part):
    kept.extend(part.ids.tolist())
    return {{"n": 1}}

data = samestep.Manifest.from_counts([999])
with samestep.join(data, seed=3, global_batch=8, steps=12, slots=2, state=state) as job:
    {before}
    for step, total in job.map_reduce(gradient):
        state["w"] += total["g"] * ({rate})
        {each}
with open(f"kept{{job.rank}}", "w") as file:
    json.dump(kept, file)
"""
BY_TURNS = "if step.number % job.world_size == job.rank: kept.append(step.number)"


def write(shell, *, before="pass", each="pass", rate="1"):
    text = PROGRAM.format(before=before, each=each, rate=rate)
    (shell.folder / "train.py").write_text(text)


def run(shell, *options, folder="run", code=0):
    return shell.run("run", "--dir", folder, "--coordinators", 1, *options, "train.py", code=code)


def kept(shell, rank=0):
    return json.loads((shell.folder / f"kept{rank}").read_text())


def test_what_the_callback_collects_has_each_step_once(shell):
    write(shell, before="job.on_metrics(lambda number, row: kept.append(number))")
    run(shell, "--until", 5, code=75)
    (shell.folder / "die9").touch()
    for _ in "resumed", "run again":
        run(shell)
        assert kept(shell) == list(range(12))


def test_a_replay_calls_an_evaluation_that_collects(shell):
    write(shell, each="job.evaluate(samestep.Manifest.from_counts([2]), measure)")
    run(shell, "--until", 5, code=75)
    (shell.folder / "die9").touch()
    run(shell)
    assert kept(shell) == [0, 1] * 12


def test_a_fault_after_an_edit_passes_over_the_old_editions_checkpoint(shell):
    write(shell)
    run(shell, "--until", 5, code=75)
    write(shell, each="kept.append(step.number)")
    (shell.folder / "die7").touch()
    run(shell)
    assert kept(shell) == list(range(4, 12))


def test_a_fork_is_rebuilt_at_the_size_that_its_ranks_data_needs(shell):
    write(shell, each=BY_TURNS)
    run(shell, "--workers", 2)
    line = "fork", "run", "--at", 6, "--dir", "fork"
    assert "`kept`" in shell.run(*line, "--workers", 1, code=2).err
    shell.run(*line)
    refusal = run(shell, "--recover", "origin", folder="fork", code=2).err
    assert "`kept`" in refusal and "--recover origin" not in refusal
    run(shell, "--workers", 2, folder="fork")
    assert kept(shell, 1) == list(range(1, 12, 2))


def test_a_refused_run_does_not_block_the_next(shell):
    write(shell, rate="min(step.number, 2)")
    run(shell, "--until", 5, code=75)
    write(shell, rate="3")
    run(shell, code=4)
    write(shell, rate="2 if step.number < 5 else 3")
    run(shell, "--until", 9, code=75)
    run(shell, "--until", 3, code=4)
    run(shell)


SHARDED = """
import numpy as np
import samestep

weights = {{"w": np.ones(1000, np.float32)}}
sharded = samestep.Sharded(weights, lambda piece: {{"mean": np.zeros_like(piece.weights)}})

def update(piece):
    piece.state["mean"] += {rate} * piece.weights

def body(step):
    for part in step.parts:
        sharded.contribute(part, "w", weights["w"])
    sharded.update(step, update)

data, state = samestep.Manifest.from_counts([16]), {{"weights": weights, "sharded": sharded}}
with samestep.join(data, seed=1, global_batch=2, slots=2, state=state) as job:
    for _ in job.steps(body):
        pass
"""


def test_a_replay_that_gives_other_pieces_is_refused(shell):
    (shell.folder / "train.py").write_text(SHARDED.format(rate=0.5))
    run(shell, "--until", 4, code=75)
    (shell.folder / "train.py").write_text(SHARDED.format(rate=0.25))
    assert "the sharded state is not what it was" in run(shell, code=4).err

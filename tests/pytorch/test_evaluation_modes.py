"""Training cannot tell that an evaluation ran, even if its function sets the layers' modes."""

import pytest

from samestep import load_state

pytest.importorskip("torch")

JOB = """
import torch, samestep

model = torch.nn.Sequential(torch.nn.Dropout(0.5), torch.nn.Dropout(0.5).eval())

def settings():
    return [model.training, model[0].training, model[1].training, model[1].p]

def measure(part):
    found = settings() == first
    model.train(part.slot % 2 == 0)
    model[1].p = 0.1
    return {"as found": int(found)}

data, first = samestep.Manifest.from_counts([8]), settings()
with samestep.join(data, seed=1, global_batch=4, state={"model": model}) as job:
    for _ in job.map_reduce(lambda part: {"count": 1}):
        print("pass", job.evaluate(data, measure, batch=2)["as found"], settings() == first)
"""


@pytest.mark.slow
def test_each_part_and_the_loop_find_the_settings_that_the_call_found(shell):
    (shell.folder / "job.py").write_text(JOB)
    assert shell.run("run", "--dir", "run", "job.py").out.count("pass 4 True") == 2


ENDS_IN_EVAL = """
import sys, torch, samestep

model, steps = torch.nn.Dropout(0.5), int(sys.argv[1])
data = samestep.Manifest.from_counts([8])
with samestep.join(data, seed=1, global_batch=4, steps=steps, state={"model": model}) as job:
    for step, _ in job.map_reduce(lambda part: {"kept": model(torch.ones(64))}):
        if step.number == steps - 1:
            model.eval()
"""


@pytest.mark.slow
def test_an_extended_job_saves_its_old_end_again_without_the_last_passs_modes(shell):
    (shell.folder / "job.py").write_text(ENDS_IN_EVAL)
    for steps in 4, 8:
        shell.run("run", "--dir", "run", "--coordinators", 1, "job.py", steps)
    assert "steps, 4 to 5" in shell.run("replay", "--dir", "run", "--step", 5).err


FORKED = """
import sys, numpy as np, torch, samestep

model, steps, habit = torch.nn.Dropout(0.5), int(sys.argv[1]), sys.argv[2]

def in_training(part):
    if habit == "sets its mode":
        model.train()
    return {"training": float(model.training)}

data, state = samestep.Manifest.from_counts([8]), {"model": model, "trained": np.zeros(1)}
with samestep.join(data, seed=1, global_batch=4, slots=1, steps=steps, state=state) as job:
    for step, total in job.map_reduce(in_training):
        state["trained"] += total["training"]
        if step.number == {"freezes": 1, "breaks": 11 - steps}.get(habit, steps - 1):
            model.eval()
            if habit == "breaks":
                break
"""
RUN = "run", "--workers", 2, "--coordinators", 1, "--dir"


def forked(shell, habit, steps=4):
    (shell.folder / "job.py").write_text(FORKED)
    shell.run(*RUN, "run", "job.py", steps, habit)
    shell.run("fork", "run", "--at", 4, "--dir", "fork")


@pytest.mark.slow
@pytest.mark.parametrize(("habit", "steps"), [("ends", 4), ("breaks", 8)])
def test_a_fork_does_not_train_in_the_modes_that_its_parents_last_pass_set(shell, habit, steps):
    forked(shell, habit, steps)
    assert "Fork it --at 3" in shell.run(*RUN, "fork", "job.py", 8, "ends", code=2).err
    assert shell.run("status", "--dir", "fork", "--json").json["step"] == 4


@pytest.mark.slow
def test_nor_does_a_fork_of_that_fork_and_one_step_earlier_is_right(shell):
    forked(shell, "ends")
    shell.run("fork", "fork", "--at", 4, "--dir", "again", "--skip", "4:6")
    assert "Fork it --at 3" in shell.run(*RUN, "again", "job.py", 8, "ends", code=2).err
    shell.run("fork", "run", "--at", 3, "--dir", "earlier")
    shell.run(*RUN, "earlier", "job.py", 8, "ends")
    assert load_state(shell.folder / "earlier")["trained"] == 8


@pytest.mark.slow
@pytest.mark.parametrize(("habit", "trained"), [("sets its mode", 8), ("freezes", 2)])
def test_a_fork_at_the_end_goes_on_if_its_modes_are_beyond_doubt(shell, habit, trained):
    forked(shell, habit)
    shell.run(*RUN, "fork", "job.py", 8, habit)
    assert load_state(shell.folder / "fork")["trained"] == trained


GRAD_MODE = """
import sys, torch, samestep

model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), lr=1)

def loss(part):
    if part.slot == 0:  # It has no graph, on purpose, and leaves the mode off.
        torch.set_grad_enabled(False)
    return -model(torch.ones(1)).sum()

def measure(part):
    torch.set_grad_enabled(False)
    return {"count": 1}

data, state = samestep.Manifest.from_counts([16]), {"model": model, "optimizer": optimizer}
with samestep.join(data, seed=1, global_batch=4, slots=2, state=state) as job:
    for _ in samestep.torch.train(job, model, optimizer, loss):
        job.evaluate(data, measure) if sys.argv[1] == "evaluation" else measure(None)
print("weight", model.weight.item())
"""


@pytest.mark.slow
def test_the_grad_mode_that_a_slot_or_an_evaluation_sets_reaches_no_other_slot(shell):
    (shell.folder / "job.py").write_text(GRAD_MODE)
    assert "weight 2.0" in shell.run("run", "--dir", "run", "job.py", "evaluation").out


@pytest.mark.slow
def test_a_loop_that_leaves_the_grad_mode_off_is_stopped(shell):
    (shell.folder / "job.py").write_text(GRAD_MODE)
    assert "grad mode off" in shell.run("run", "--dir", "run", "job.py", "loop", code=2).err

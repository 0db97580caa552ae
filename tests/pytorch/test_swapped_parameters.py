"""torch may swap a parameter's content in `to` and `load_state_dict`, as it does for subclasses."""

import pytest

pytest.importorskip("torch")

JOB = """
import sys, torch, samestep

torch.__future__.set_swap_module_params_on_conversion(sys.argv[1] == "swaps")
torch.manual_seed(0)
model, teacher = torch.nn.Linear(2, 1), torch.nn.Linear(2, 2)
optimizer = torch.optim.Adam(model.parameters(), lr=0.1)
data = samestep.Manifest.from_counts([16])
state = {"model": model, "optimizer": optimizer, "teacher": teacher}

def loss(part):
    return model(teacher(torch.ones(2))).square().sum()

with samestep.join(data, seed=1, global_batch=4, slots=2, state=state) as job:
    model.to("cpu")
    for _ in samestep.torch.train(job, model, optimizer, loss):
        for each in model, teacher:
            each.load_state_dict({key: value / 2 for key, value in each.state_dict().items()})
print("weights", model.to(torch.float64).weight.tolist())
"""


@pytest.mark.slow
def test_a_job_whose_parameters_are_swapped_ends_like_one_that_copies(shell):
    (shell.folder / "job.py").write_text(JOB)
    options = "--workers", 2, "--coordinators", 1
    swaps, copies = (
        shell.run("run", *options, "--dir", habit, "job.py", habit).out
        for habit in ("swaps", "copies")
    )
    assert "weights" in swaps and sorted(swaps.splitlines()) == sorted(copies.splitlines())

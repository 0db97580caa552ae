"""`train` steps a list of optimizers, and no optimizer of the state is forgotten in silence."""

import re
import sys

import pytest

pytestmark = pytest.mark.slow
pytest.importorskip("torch")

PROGRAM = """
import hashlib, os, sys, torch, samestep, samestep.torch
from torch import nn

torch.manual_seed(0)
rows = torch.randn(96, 4)
model = nn.Sequential(nn.Linear(4, {width}), nn.Tanh(), nn.Linear({width}, {width}))
first = torch.optim.AdamW(model[2].parameters())
second = torch.optim.SGD(model[0].parameters(), lr=0.1)
{before}
state = dict(model=model, optimizers=[first, second])
data, settings = samestep.Manifest.from_counts([96]), dict(seed=0, global_batch=4)

def loss_of(ids):
    return (model(rows[ids]).sum(1) - rows[ids].sum(1)).square().mean()

if sys.argv[1:] == ["plain"]:
    for number in range(24):
        model.zero_grad()
        loss_of(samestep.Order(data, **settings).ids(number, 0, 1)).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        first.step()
        second.step()
else:
    with samestep.join(data, slots=1, state=state, **settings) as job:
        mean_loss = lambda part: loss_of(part.ids)
        for step, _ in samestep.torch.train(job, model, {given}, mean_loss, clip=1.0):
            if (step.number, job.rank) == (21, 0) and os.path.exists("kill"):
                os.unlink("kill")
                os.kill(os.getpid(), 9)
            {update}
weights = torch.cat([each.detach().flatten() for each in model.parameters()])
print("RESULT", hashlib.sha256(weights.numpy()).hexdigest())
"""


def write(shell, **changes):
    parts = {"width": 4, "before": "", "given": "first", "update": "pass"}
    (shell.folder / "train.py").write_text(PROGRAM.format(**parts | changes))


def run(shell, *options, code=0):
    return shell.run("run", "--dir", "run", *options, "train.py", code=code)


def results(command):
    return set(re.findall(r"RESULT (\w+)", command.out))


def through_faults(shell, code=0):
    run(shell, "--workers", 2, "--until", 9, code=75)
    (request := shell.folder / "kill").touch()
    job = run(shell, "--workers", 3, code=code)
    assert not request.exists()
    return job


@pytest.mark.parametrize(
    "changes",
    [
        {"given": "[first, second]", "update": "second.zero_grad()"},
        {
            "given": "(first, second)",
            "before": "second.add_param_group(dict(params=model[2].bias))",
        },
        {"update": "second.step()"},
    ],
    ids=["a list", "a parameter in both", "in the pass"],
)
def test_two_optimizers_end_as_in_plain_pytorch(shell, changes):
    """The model is large enough for `train` to share its update."""
    write(shell, width=520, **changes)
    [wanted] = results(shell.run("train.py", "plain", program=[sys.executable]))
    assert results(through_faults(shell)) == {wanted}


NEVER = "in the whole job, the parameter '0.weight' and 1 more got gradients, but the state's SGD"


def test_an_optimizer_that_never_steps_is_named_however_often_the_job_is_run(shell):
    write(shell)
    jobs = [run(shell, "--workers", 2, code=2) for _ in range(2)]
    assert "so far, the parameter '0.weight'" in jobs[0].err
    assert all(NEVER in " ".join(job.err.split()) and not results(job) for job in jobs)


def test_it_is_named_after_faults_and_a_break(shell):
    write(shell, update="if step.number == 22: break")
    assert NEVER in " ".join(through_faults(shell, code=2).err.split())


def test_a_programs_own_error_is_not_blamed_on_it(shell):
    write(shell, update="assert step.number < 3, 'its own'")
    job = run(shell, code=1)
    assert "its own" in job.err and "got gradients" not in job.err


@pytest.mark.parametrize(
    "changes",
    [
        {"update": "if step.number == 2: second.step()"},
        {"update": "if step.number == 23: second.step()"},
        {"update": "model[0].bias.data -= model[0].bias.grad"},
        {"before": "second.param_groups[0]['lr'] = 0", "update": "second.step()"},
        {"before": "model[0].requires_grad_(False)"},
        {"before": "model[0].register_forward_hook(lambda _, __, y: 0 * y)"},
    ],
    ids=["only early", "only late", "by hand", "at no rate", "frozen", "with no weight yet"],
)
def test_one_that_steps_rarely_or_need_not_is_left_alone(shell, changes):
    write(shell, **changes)
    assert len(results(through_faults(shell))) == 1


@pytest.mark.parametrize(
    ("given", "words"),
    [
        ("[first, first]", "has an optimizer twice"),
        ("[first, model]", "not a Sequential"),
        ("[first, torch.optim.SGD([model[2].bias])]", "'2.bias' is listed twice"),
    ],
)
def test_a_list_that_cannot_be_honoured_is_refused(shell, given, words):
    write(shell, given=given)
    path = shell.folder / "train.py"
    path.write_text(path.read_text().replace("clip=1.0):", "shard=True):"))
    assert words in " ".join(run(shell, code=2).err.split())

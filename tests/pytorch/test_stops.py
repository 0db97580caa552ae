"""Programs that would end with a wrong or useless model are stopped, and the cause is named."""

import pytest

pytestmark = pytest.mark.slow
pytest.importorskip("torch")

PROGRAM = """
import os, pathlib, torch, samestep, samestep.torch
from torch import nn

torch.manual_seed(0)
model = nn.Sequential(nn.Linear(1, 50), nn.Linear(50, 1))
first = model[0]
optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
state = dict(model=model, optimizer=optimizer)
{before}

def mean_loss(part):
    x = torch.tensor(part.ids).float()[:, None] / 80
    {forward}
    return model(x).square().mean()

manifest = samestep.Manifest.from_counts([80])
with samestep.join(manifest, seed=0, global_batch=2, slots=2, state=state) as job:
    for step, _ in samestep.torch.backward(job, model, mean_loss):
        {update}
print("exported")
"""
SOUND = {"before": "", "forward": "pass", "update": "optimizer.step()"}
KILL = """optimizer.step()
        if (step.number, step.rank) == (30, 1) and not os.path.exists("died"):
            pathlib.Path("died").touch()
            os.kill(os.getpid(), 9)"""


def stop_message(shell, changes, workers=2, code=2):
    (shell.folder / "train.py").write_text(PROGRAM.format(**SOUND | changes))
    job = shell.run("run", "--workers", workers, "--dir", "run", "train.py", code=code)
    assert "exported" not in job.out + job.err
    return " ".join(job.err.split())


@pytest.mark.parametrize(
    ("name", "index", "step"),
    [("0.weight", (0, 0), 5), ("0.bias", 0, 6), ("0.bias", 1, 7), ("1.bias", 0, 39)],
)
def test_one_nan_is_named_with_its_step(shell, name, index, step):
    """Step 39 is the last."""
    spoil = f"model.get_parameter({name!r}).data[{index}] = torch.nan"
    update = f"optimizer.step()\n        if step.number == {step}: {spoil}"
    for _ in range(2):  # Running the job again must not get past it.
        message = stop_message(shell, {"update": update}, workers=3)
        assert f"parameter {name!r} turned NaN in the update of step {step}." in message


@pytest.mark.parametrize(
    ("before", "forward"),
    [
        (
            "first.register_buffer('queue', torch.zeros(1000), persistent=False)",
            "first.queue[part.ids[0]] = 1; x = x + first.queue.mean()",
        ),
        (
            "first.register_buffer('bank', torch.zeros(1, 1), persistent=False)",
            "first.bank = torch.cat([first.bank, x]); x = x - first.bank.mean()",
        ),
        ("seen = {}", "seen[len(seen)] = 0; x = x * (len(seen) > 25)"),
    ],
    ids=["in place", "only grows", "acts late"],
)
def test_an_unsaved_value_that_feeds_the_loss_stops_the_job_after_a_kill(shell, before, forward):
    message = stop_message(shell, {"before": before, "forward": forward, "update": KILL}, code=4)
    assert "other bits" in message


def test_a_count_that_acts_late_is_kept_through_a_kill(shell):
    count = {"before": "first.calls = 0", "forward": "first.calls += 1; x = x * (first.calls > 25)"}
    digests = set()
    for folder, update in ("unbroken", SOUND["update"]), ("killed", KILL):
        (shell.folder / "train.py").write_text(PROGRAM.format(**count, update=update))
        shell.run("run", "--workers", 2, "--dir", folder, "train.py")
        digests.add(shell.run("status", "--dir", folder, "--json").json["digest"])
    assert len(digests) == 1 and (shell.folder / "died").exists()


def test_a_value_that_no_proof_shows_is_rebuilt_by_recovering_from_the_origin(shell):
    """The witness's largest input so far happens to give the new worker's bits."""
    changes = {
        "before": "first.register_buffer('most', torch.tensor(0.01), persistent=False)",
        "forward": "first.most = first.most.maximum(x.max()); x = x / first.most",
        "update": KILL,
    }
    (shell.folder / "train.py").write_text(PROGRAM.format(**changes))
    options = "--workers", 2, "--recover", "origin", "train.py"
    killed, unbroken = (shell.run("run", "--dir", name, *options) for name in "ab")
    assert (shell.folder / "died").exists()
    assert killed.out.splitlines()[-1] == unbroken.out.splitlines()[-1]
    assert "digest" in killed.out.splitlines()[-1]


@pytest.mark.parametrize(
    ("before", "update"),
    [
        ("", "optimizer.step(); critic.weight.data -= 0.1 * critic.weight.grad.data"),
        ("other = torch.optim.Adam(critic.parameters())", "optimizer.step(); other.step()"),
    ],
    ids=["by hand", "by an unsaved optimizer"],
)
def test_a_gradient_that_the_ranks_did_not_add_up_is_named(shell, before, update):
    before = f"critic = state['critic'] = nn.Linear(1, 1); {before}"
    message = stop_message(shell, {"before": before, "forward": "x = critic(x)", "update": update})
    assert "uses the gradient of 'critic.weight'" in message


@pytest.mark.parametrize("write", ["p.data -= rate * p.grad", "p.data.add_(p.grad, alpha=-rate)"])
def test_a_warm_up_through_data_may_begin_at_a_rate_of_zero(shell, write):
    update = f"rate = step.number / 1e4\n        for p in model.parameters(): {write}"
    (shell.folder / "train.py").write_text(PROGRAM.format(**SOUND | {"update": update}))
    assert "exported" in shell.run("run", "--dir", "run", "train.py").out


def test_reading_data_is_no_update(shell):
    update = "first.weight.data.norm()\n        if step.number % 4 == 3: optimizer.step()"
    assert "do not add up across steps" in stop_message(shell, {"update": update})


def test_accumulation_is_refused_after_steps_that_overflowed(shell):
    changes = {
        "before": "state['next'] = 0",
        "forward": "x = x * (torch.inf if state['next'] < 1 else 1)",
        "update": "state['next'] += 1\n        if step.number % 4 == 3: optimizer.step()",
    }
    assert "do not add up across steps" in stop_message(shell, changes)


def test_a_rank_that_trains_in_eval_mode_between_two_comparisons_is_named(shell):
    before = "state['ballast'] = torch.zeros(1 << 23)"  # The state is compared every 64 steps.
    update = "optimizer.step(); model.train(step.rank > 0 or not 10 <= step.number < 20)"
    message = stop_message(shell, {"before": before, "update": update}, code=4)
    assert "before step 11: model (train or eval mode) differs" in message


def test_a_gradient_from_a_backward_pass_of_the_loss_functions_own_is_not_used_unsummed(shell):
    changes = {
        "before": "state['teacher'] = teacher = nn.Linear(1, 1)",
        "forward": "teacher(x).sum().backward()",
        "update": "optimizer.step(); teacher.bias.data -= teacher.bias.grad",
    }
    assert "uses the gradient of 'teacher.bias'" in stop_message(shell, changes)


def test_a_sparse_buffer_that_the_loss_changes_is_named(shell):
    before = "first.register_buffer('graph', torch.eye(2).to_sparse())"
    message = stop_message(shell, {"before": before, "forward": "first.graph *= 2"})
    assert "changed the sparse buffer 'graph' of 0" in message


LOSS = "model(x).square().mean()"


@pytest.mark.parametrize(
    ("forward", "step"),
    [
        (f"return {LOSS}.detach()", 1),
        (f"return torch.tensor({LOSS}.item())", 1),
        (f"if state['next'] >= 5: return {LOSS}.data", 6),
        (f"with torch.no_grad(): return {LOSS}", 39),
    ],
    ids=["detached", "made anew", "in a later phase", "never recorded"],
)
def test_a_loss_that_trains_nothing_is_named(shell, forward, step):
    update = "optimizer.step(); state['next'] += 1"
    changes = {"before": "state['next'] = 0", "forward": forward, "update": update}
    message = stop_message(shell, changes)
    assert f"at step {step}: the loss has no graph" in message


def test_torch_func_works_after_a_step_with_no_graph(shell):
    forward = f"""slope = torch.func.grad(torch.sin)(torch.zeros(()))
    with torch.set_grad_enabled(state['next'] > 2): return slope * {LOSS}"""
    update = "optimizer.step(); state['next'] += 1"
    changes = {"before": "state['next'] = 0", "forward": forward, "update": update}
    (shell.folder / "train.py").write_text(PROGRAM.format(**changes))
    assert "exported" in shell.run("run", "--dir", "run", "train.py").out


def test_some_losses_may_have_no_graph(shell):
    forward = f"""at, loss = state['next'], lambda: {LOSS}
    if at < 3 or at == 39:
        with torch.no_grad(): return Same.apply(loss())
    if at == 4: return torch.zeros_like(loss())
    if at == 5: return loss().detach() * torch.inf
    if at == 6: return loss().detach().requires_grad_()
    if at == 9 or (at > 11 and part.slot): return loss().detach()"""
    before = """state['next'] = 0
class Same(torch.autograd.Function):
    forward = staticmethod(lambda context, x: context.save_for_backward(x) or x.clone())"""
    update = "optimizer.step(); state['next'] += 1"
    changes = {"before": before, "forward": forward, "update": update}
    (shell.folder / "train.py").write_text(PROGRAM.format(**changes))
    assert "exported" in shell.run("run", "--workers", 2, "--dir", "run", "train.py").out

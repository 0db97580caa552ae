"""A loss function reduces tensors over the slots, and no pass acts on one slot's tally."""

import json
import shutil
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow
torch = pytest.importorskip("torch")

JOB = Path(__file__).with_name("routed_job.py")


def state_of(shell, loop):
    """The one that all the ranks of the last command have written."""
    files = list(shell.folder.glob(f"{loop}.*.json"))
    [text] = {each.read_text() for each in files}
    for each in files:
        each.unlink()
    return json.loads(text)


def test_reductions_are_those_of_accumulation_in_plain_pytorch(shell):
    shell.run(JOB, "plain", program=[sys.executable])
    shell.run("run", "--dir", "run", "--workers", 2, JOB, "backward")
    wanted, found = state_of(shell, "plain"), state_of(shell, "backward")
    assert found["choices"] == 2 * 146 and found["rare"][0] > 0
    for name, values in wanted.items():
        torch.testing.assert_close(torch.tensor(found[name]), torch.tensor(values), msg=name)


@pytest.mark.parametrize("loop", ["train", "shard", "balance"])
def test_reductions_keep_their_bits_through_a_resume_a_resize_a_kill_and_audits(shell, loop):
    shell.run("run", "--dir", "one", JOB, "backward")
    shell.run("run", "--dir", "run", "--workers", 2, "--until", 4, JOB, loop, code=75)
    (request := shell.folder / "kill").touch()
    shell.run("run", "--dir", "run", "--machines", 3, "--workers", 3, "--audit", 1, JOB, loop)
    assert not request.exists()
    assert state_of(shell, loop) == state_of(shell, "backward")


PROGRAM = """
import copy, io, torch, samestep, samestep.torch
from torch import nn
from torch.nn.utils import parametrizations
from samestep.torch import reduce, reduced

class Layer(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("load", torch.zeros(4))
        self.register_buffer("tokens", torch.tensor(0))
        self.register_buffer("mean", torch.zeros(4))

    def centered(self, x):
        return x - self.mean

    def shares(self):
        return self.load / self.tokens

    def forward(self, x):
        if self.training:
            self.load.data.add_((x > 0).sum(0))
            self.tokens += len(x)
            self.mean = self.mean.lerp(x.detach().mean(0), 0.1)
        return self.centered(x)

torch.manual_seed(0)
rows, layer = torch.randn(64, 4), Layer()
model = nn.Sequential(nn.Linear(4, 4), layer)
{before}
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
state = dict(model=model, optimizer=optimizer, copy=torch.optim.swa_utils.AveragedModel(model))

def mean_loss(part):
    {forward}
    return model(rows[part.ids]).square().mean()

data = samestep.Manifest.from_counts([64])
with samestep.join(data, seed=0, global_batch=16, slots={slots}, state=state) as job:
    {hook}
    for step, _ in samestep.torch.train(job, model, optimizer, mean_loss):
        {use}
"""


def run(shell, code, **changes):
    parts = {"before": "", "forward": "pass", "hook": "pass", "use": "pass", "slots": 4}
    (shell.folder / "train.py").write_text(PROGRAM.format(**parts | changes))
    job = shell.run("run", "--workers", 2, "--dir", "run", "train.py", code=code)
    return " ".join(job.err.split())


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"use": "step.metrics['most'] = layer.load.max()"}, "uses the buffer '1.load'"),
        ({"use": "job.rank == 1 and model.get_buffer('1.load')"}, "uses the buffer '1.load'"),
        ({"use": "step.metrics['tokens'] = layer.tokens"}, "uses the buffer '1.tokens'"),
        ({"use": "model[0].bias.data -= layer.eval().load / 9"}, "uses the buffer '1.load'"),
        ({"before": "held = layer.load", "use": "held.zero_()"}, "clears the buffer '1.load'"),
        (
            {"hook": "optimizer.register_step_pre_hook(lambda *_: print(layer.load))"},
            "uses the buffer '1.load'",
        ),
        ({"forward": "reduce('x', torch.ones(1 + part.slot % 2))"}, "reduce('x') was asked both"),
        ({"forward": "reduced('x')"}, "reduced('x') belongs in a pass"),
        ({"use": "reduce('x', rows); reduced('x')"}, "no slot of this step called reduce('x'"),
    ],
)
def test_a_tally_of_one_slot_is_named(shell, changes, words):
    assert words in run(shell, 2, **changes)


def test_with_one_slot_a_pass_may_use_any_buffer(shell):
    run(shell, 0, slots=1, use="assert layer.tokens == 16; layer.tokens.zero_()")


ESTIMATORS = """
from torch.ao import quantization
model.extend([nn.BatchNorm1d(4), parametrizations.spectral_norm(nn.Linear(4, 4))])
model.append(quantization.FakeQuantize())
compiled = torch.compile(model[:2], backend="eager")
"""
ORDINARY = """state["copy"].update_parameters(model)
        for own, averaged in zip(model.buffers(), state["copy"].module.buffers()):
            averaged.copy_(own)
        step.metrics["mean"] = model[2].running_mean[0] + model.state_dict()["1.mean"][0]
        step.metrics["u"] = model[3].parametrizations.weight[0]._u[0] + model[4].scale[0]
        torch.save(copy.deepcopy(model).state_dict(), io.BytesIO()), repr(model)
        job.evaluate(data, lambda part: dict(sum=layer.centered(rows[part.ids]).sum()))
        saved = copy.deepcopy(model.state_dict())
        model(rows)
        model.eval()
        with torch.no_grad():
            assert torch.equal(compiled(rows), model[:2](rows))
            layer.centered(rows), layer.shares(), layer.mean.sum()
        model.train().load_state_dict(saved)
        model[2].reset_running_stats()
        job.checkpoint("last")"""


def test_running_estimates_may_be_evaluated_averaged_and_saved(shell):
    run(shell, 0, before=ESTIMATORS, use=ORDINARY)


TRAINER = """
import sys, torch, transformers, samestep.torch
from samestep.transformers import TrainerMixin

class Model(torch.nn.Linear):
    def forward(self, x):
        self.load += len(x)
        if sys.argv[1] == "reduces":
            samestep.torch.reduce("load", self.load)
            self.load.zero_()
        return {"loss": super().forward(x).square().mean()}

class Balance(transformers.TrainerCallback):
    def on_step_end(self, *_, model, **__):
        assert samestep.torch.reduced("load", model.load) == 8

class Trainer(TrainerMixin, transformers.Trainer):
    pass

torch.manual_seed(0)
model = Model(1, 1)
model.register_buffer("load", torch.zeros(()))
args = transformers.TrainingArguments(
    "out", per_device_train_batch_size=2, max_steps=3, use_cpu=True, report_to=[]
)
rows = [{"x": [float(each)]} for each in range(24)]
Trainer(model=model, args=args, train_dataset=rows, callbacks=[Balance], slots=4).train()
"""


def test_a_trainers_callback_gets_the_reduction_and_not_one_slots_tally(shell):
    pytest.importorskip("accelerate")
    (shell.folder / "train.py").write_text(TRAINER)
    shell.run("run", "--workers", 2, "--dir", "a", "train.py", "reduces")
    job = shell.run("run", "--workers", 2, "--dir", "b", "train.py", "reads", code=2)
    assert "uses the buffer 'load'" in " ".join(job.err.split())


def test_watching_a_layers_buffers_changes_no_digest(shell):
    """A stored run has the digests of a release that watched none."""
    digests = set()
    for before in "", "samestep.torch.in_vain._is_estimator = lambda _: True":
        shutil.rmtree(shell.folder / "run", ignore_errors=True)
        run(shell, 0, before=before)
        digests.add(shell.run("status", "--dir", "run", "--json").json["digest"])
    assert len(digests) == 1

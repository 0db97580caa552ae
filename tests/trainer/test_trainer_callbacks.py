"""What callbacks keep in plain attributes is never lost, and never comes from other weights."""

import re
from importlib.util import find_spec

import pytest

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not all(map(find_spec, ["torch", "accelerate"])), reason="it needs torch"),
]

AVERAGE = """
import transformers

class Average(transformers.TrainerCallback):
    def on_train_begin(self, *_, model, **__):
        self.weight = model.weight.detach().clone()

    def on_step_end(self, *_, model, **__):
        self.weight.lerp_(model.weight.detach(), 0.1)

    def on_train_end(self, args, state, *_, **__):
        if state.is_world_process_zero:
            print("kept", self.weight.tolist())
"""
EXPORTS_A_PART = """
class Average(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    steps = 0

    def on_step_end(self, *_, **__):
        self.steps += 1

    def on_train_end(self, args, state, *_, **__):
        if state.is_world_process_zero:
            print("kept", self.steps)

    def state(self):
        return {"args": {}, "attributes": {}}
"""
OF_A_LIBRARY = """
sys.path.append("site-packages")
from library import Average
"""
# No variable holds the trainer, or a callback.
PROGRAM = """
import os, sys
import torch, transformers
from samestep.transformers import TrainerMixin

{callback}

class Dies(transformers.TrainerCallback):
    def on_step_end(self, args, state, *_, **__):
        if state.is_world_process_zero and state.global_step == 5 and os.path.exists("kill"):
            os.unlink("kill")
            os.kill(os.getpid(), 9)

class Model(torch.nn.Linear):
    def forward(self, x):
        return {{"loss": super().forward(x).square().mean()}}

class Trainer(TrainerMixin, transformers.Trainer):
    pass

torch.manual_seed({seed})
data = [{{"x": [each / 8, 1.0]}} for each in range(16)]
args = transformers.TrainingArguments(max_steps=12, learning_rate=0.1, save_strategy="no")
Trainer(Model(2, 1), args, train_dataset=data, slots=2, callbacks=[Average, Dies]).train()
"""


def run(shell, *options, folder="run", code=0):
    return shell.run("run", "--coordinators", 1, *options, "--dir", folder, "train.py", code=code)


def kept(command):
    [found] = re.findall("kept (.*)", command.out)
    return found


@pytest.mark.parametrize("callback", [AVERAGE, OF_A_LIBRARY], ids=["own", "of a library"])
def test_an_average_in_a_callback_survives_a_kill_of_rank_0(shell, callback):
    (shell.folder / "site-packages").mkdir()
    (shell.folder / "site-packages" / "library.py").write_text(AVERAGE)
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    alone = run(shell, folder="alone")
    (shell.folder / "kill").touch()
    faulty = run(shell, "--workers", 3)  # With two, the survivor would be checked by a replay.
    assert not (shell.folder / "kill").exists()
    assert kept(faulty) == kept(alone)


def test_what_a_callback_does_not_export_survives_a_resume(shell):
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=EXPORTS_A_PART, seed=0))
    run(shell, "--until", 7, code=75)
    assert kept(run(shell)) == "12"


def test_a_copy_of_weights_that_rank_0_did_not_have_is_refused(shell):
    program = PROGRAM.format(callback=AVERAGE, seed='int(os.environ["RANK"])')
    (shell.folder / "train.py").write_text(program)
    assert "Average made tensors before" in run(shell, "--workers", 2, code=2).err

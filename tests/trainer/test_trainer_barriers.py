"""The libraries' barriers hold the other ranks back until rank 0 has written its files."""

import re
from importlib.util import find_spec

import pytest

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not all(map(find_spec, ["torch", "accelerate"])), reason="it needs torch"),
]

PROGRAM = """
import os, time
from pathlib import Path
import torch, transformers
from samestep.transformers import TrainerMixin

class Model(torch.nn.Linear):
    def forward(self, x):
        return {"loss": super().forward(x).square().mean()}

class Trainer(TrainerMixin, transformers.Trainer):
    pass

def die_once(name):
    if (request := Path(f"kill-{name}-{args.process_index}")).exists():
        request.unlink()
        os.kill(os.getpid(), 9)

def write_late(name):
    while len(list(Path().glob(f"wants-{name}-*"))) < 4:
        time.sleep(0.05)
    time.sleep(1)  # A rank that nothing holds back has now read the file.
    die_once(name)
    Path(name).write_text("new")

args = transformers.TrainingArguments(max_steps=2, save_strategy="no")
Path(f"wants-data-{args.process_index}").touch()
with args.main_process_first(local=False):
    if args.process_index == 0:
        write_late("data")
    print("read", Path("data").read_text(), flush=True)
trainer = Trainer(Model(1, 1), args, train_dataset=[{"x": [1.0]}] * 32, slots=4)
trainer.train()
die_once("trained")
Path(f"wants-model-{args.process_index}").touch()
if trainer.is_world_process_zero():
    write_late("model")
trainer.accelerator.wait_for_everyone()
print("read", Path("model").read_text(), flush=True)
"""


def test_ranks_on_any_machine_wait_before_and_after_training_through_kills(shell):
    (shell.folder / "train.py").write_text(PROGRAM)
    for name in "kill-data-0", "kill-trained-3", "kill-model-0":
        (shell.folder / name).touch()
    command = shell.run("run", "--machines", 2, "--workers", 2, "--dir", "run", "train.py")
    assert not list(shell.folder.glob("kill-*"))
    assert "FileNotFoundError" not in command.err
    assert len(re.findall("read new", command.out)) >= 8

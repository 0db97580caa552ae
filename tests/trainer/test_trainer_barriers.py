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

class Shares(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        if state.global_step == 1:
            Path(f"wants-notes-{args.process_index}").touch()
            if state.is_world_process_zero:
                write_late("notes")
            trainer.accelerator.wait_for_everyone()
            print("read", Path("notes").read_text(), flush=True)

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
trainer = Trainer(Model(1, 1), args, train_dataset=[{"x": [1.0]}] * 32, slots=4, callbacks=[Shares])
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
    assert len(re.findall("read new", command.out)) >= 12


BARE = """
import os, time
from pathlib import Path
import numpy as np
from accelerate import Accelerator
import samestep

for name in "LOCAL_RANK", "WORLD_SIZE":
    os.environ.pop(name, None)
accelerator = Accelerator(cpu=True)

def shared(name):
    with accelerator.main_process_first():
        if os.environ["RANK"] == "0":
            time.sleep(0.3)  # A rank that nothing holds back has now read the file.
            for victim, pid in ("worker", os.getpid()), ("agent", os.getppid()):
                if (request := Path(f"kill-{victim}-{name}")).exists():
                    request.unlink()
                    os.kill(pid, 9)
                    os.kill(os.getpid(), 9)
            Path(f"draft-{name}").write_text("1")
            Path(f"draft-{name}").rename(f"value-{name}")
        value = int(Path(f"value-{name}").read_text())
    accelerator.wait_for_everyone()
    return value

state = {"sum": np.array([shared("first")])}
data = samestep.Manifest.from_counts([48])
with samestep.join(data, seed=0, global_batch=4, slots=4, state=state, balance=BALANCE) as job:
    shared("joined")
    for step, _ in job.map_reduce(lambda part: {"records": len(part.ids)}):
        state["sum"] += shared(step.number)
print("sum", state["sum"][0] + shared("last"), flush=True)
"""


# Each restart would otherwise import torch.
STAND_IN = {
    "__init__.py": "from . import state, rest\nAccelerator = lambda cpu: state.PartialState()",
    "state.py": "class PartialState: wait_for_everyone = main_process_first = None",
    "rest.py": "",
}


def run_bare(shell, *options, balance=False):
    (shell.folder / "train.py").write_text(BARE.replace("BALANCE", str(balance)))
    command = shell.run("run", *options, "--dir", "run", "train.py")
    assert "FileNotFoundError" not in command.err
    assert set(re.findall(r"sum (\d+)", command.out)) == {"14"}
    return command


def test_bare_accelerate_waits_in_every_pass_and_restarts_nothing(shell):
    command = run_bare(shell, "--machines", 2, "--workers", 2)
    assert command.out.count("sum 14") == 4
    assert "replay" not in command.err


@pytest.mark.parametrize("balance", [False, True])
def test_a_pass_is_run_again_if_the_rank_that_others_wait_for_is_lost(shell, balance):
    (package := shell.folder / "accelerate").mkdir()
    for name, text in STAND_IN.items():
        (package / name).write_text(text)
    for name in "kill-worker-6", "kill-agent-9", "kill-worker-11":
        (shell.folder / name).touch()
    run_bare(shell, "--machines", 3, balance=balance)
    assert not list(shell.folder.glob("kill-*"))

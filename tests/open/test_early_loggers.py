"""Where a Trainer's loggers depart from the stock one's."""

import pytest

from tests.open.expected import expect, open_bug
from tests.trainer import test_trainer_callbacks as callbacks

pytestmark = callbacks.pytestmark

ASKS = """
import wandb

class Average(transformers.TrainerCallback):
    def on_train_begin(self, *_, **__):
        print("kept", wandb.run is not None)
"""


@open_bug("callback-finds-no-wandb-run")
def test_a_callback_finds_the_loggers_run_when_training_begins(shell):
    pytest.importorskip("wandb")
    shell.environment["WANDB_MODE"] = "offline"
    program = callbacks.PROGRAM.format(callback=ASKS, seed=0)
    program = program.replace("max_steps", "report_to='wandb', max_steps")
    (shell.folder / "train.py").write_text(program)
    expect(callbacks.kept(callbacks.run(shell)) == "True")


LISTS = """
class Average(transformers.integrations.WandbCallback):
    def on_train_begin(self, args, *_, **__):
        self.steps = []

    def on_init_end(self, args, *_, **__):
        args.logging_steps = 1

    def on_log(self, args, state, control, logs, **_):
        self.steps += [state.global_step] * ("loss" in logs)

    def on_train_end(self, *_, **__):
        print("kept", self.steps)
"""


@open_bug("logger-subclass-hears-logs-twice")
def test_a_loggers_own_list_has_each_row_once(shell):
    pytest.importorskip("wandb")
    shell.environment["WANDB_MODE"] = "offline"
    (shell.folder / "train.py").write_text(callbacks.PROGRAM.format(callback=LISTS, seed=0))
    callbacks.run(shell, "--until", 7, code=75)
    expect(callbacks.kept(callbacks.run(shell)) == str(list(range(1, 13))))

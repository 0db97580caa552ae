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


@open_bug("own-loggers-control-splits-ranks")
def test_a_logger_can_stop_a_job_of_two_workers(shell):
    pytest.importorskip("tensorboard")
    value = "setattr(control, 'should_training_stop', state.global_step == 4)"
    callback = callbacks.PROBES.format(library="TensorBoard", keep="pass", value=value)
    (shell.folder / "train.py").write_text(callbacks.PROGRAM.format(callback=callback, seed=0))
    job = shell.start("run", "--coordinators", 1, "--workers", 2, "--dir", "run", "train.py")
    if code := job.process.wait():
        assert code == 2 and "changes `control`" in job.err
    expect(code == 0)

"""Where a Trainer's loggers depart from the stock one's."""

import json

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


KEEPS = """
class Average(transformers.integrations.TensorBoardCallback):
    heard = 0

    def on_step_end(self, *_, **__):
        self.heard += 1

    def state_dict(self):
        return {"heard": self.heard}

    def load_state_dict(self, saved):
        self.heard = saved["heard"]
"""


@open_bug("logger-with-state-dict-refused")
def test_a_logger_may_have_a_state_dict(shell):
    pytest.importorskip("tensorboard")
    (shell.folder / "train.py").write_text(callbacks.PROGRAM.format(callback=KEEPS, seed=0))
    job = shell.start("run", "--coordinators", 1, "--workers", 2, "--dir", "run", "train.py")
    if code := job.process.wait():
        assert code == 2 and "is not in the job's state" in job.err
    expect(code == 0)


ADDS_A_COUNT = """
class Average(Average):
    heard = 0

    def on_log(self, args, state, control, logs, **_):
        self.heard += 1
        super().on_log(args, type(state)(global_step=self.heard + 20), control, logs)
"""


@open_bug("own-wandb-logger-with-memory-loses-rows")
def test_what_a_subclass_has_added_outlives_its_librarys_buffer(shell):
    callbacks.write_buffering_library(shell)
    program = callbacks.PROGRAM.format(callback=callbacks.OF_A_LIBRARY + ADDS_A_COUNT, seed=0)
    (shell.folder / "train.py").write_text(program)
    callbacks.run(shell, "--until", 7, code=75)
    sent = set(json.loads(callbacks.kept(callbacks.run(shell))))
    assert sent >= set(range(28, 33))
    expect(sent >= set(range(21, 33)))

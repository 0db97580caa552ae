"""The progress bar and the loggers of `report_to`, which run on whichever worker is rank 0.

A pass may be lost or replayed. So its numbers go into the ledger, and reach the loggers from there.
A logger may keep rows in memory, and lose them with its process. So a new rank 0 first sends the
earlier ones again. `own_loggers` has the exception to both.
"""

import copy
import os
from collections.abc import Callable
from functools import partial
from numbers import Real
from typing import Any

from transformers import ProgressCallback
from transformers.integrations import TensorBoardCallback, WandbCallback

from samestep.core.entries import MAX_METRICS
from samestep.state.outside.kinds import is_own_code
from samestep.torch.sums import GRAD_NORM, LOSS
from samestep.transformers.history import History
from samestep.transformers.own_loggers import Hearer, OwnLogger, has_own_on_log
from samestep.worker.job import Job
from samestep.worker.step import Step

_LOGGED_LOSS = "logged_loss"  # A mean over several steps. The ledger's `loss` is the step's own.
_LONGEST_NAME = 100
_SET_UP = "_initialized"


class Reporters:
    """It stands in for them among the trainer's callbacks, from now until `give_back`."""

    def __init__(self, trainer: Any, history: History) -> None:
        self._trainer, self._handler, self._history = trainer, trainer.callback_handler, history
        callbacks = self._handler.callbacks
        self._loggers = list(filter(is_logger, callbacks))
        self._own = list(map(OwnLogger, filter(has_own_on_log, self._loggers)))
        self._stock = [each for each in self._loggers if not has_own_on_log(each)]
        self._bars = [each for each in callbacks if isinstance(each, ProgressCallback)]
        self._job: Job | None = None
        self._begun = False
        self._not_set_up = [x for x in self._loggers if vars(x).get(_SET_UP) is False]
        self._sent = -1  # The stock loggers of this process have the logs up to this `global_step`.
        self._own_have_all = False
        self.step: Step | None = None
        """The one whose pass is running."""
        callbacks[:] = [x for x in callbacks if x not in (*self._loggers, *self._bars)] + [self]

    def attach(self, job: Job) -> None:
        self._job = job
        if self._loggers:
            job.on_metrics(self._deliver)
        if own := [each for each in self._loggers if is_own_code(type(each))]:
            # Or its `on_train_begin` would come after the restore, and undo that.
            given = self._trainer.args, self._trainer.state, self._trainer.control
            self._call([], *given, **self._context())
            for each in () if self._begun else own:  # A new rank is given rank 0's attributes.
                each.on_train_begin(*given, **self._context())
        for logger in self._own:
            logger.begin()

    def _context(self) -> dict[str, Any]:
        return {name: x for name, x in vars(self._handler).items() if name != "callbacks"}

    def members(self) -> list[Any]:
        return self._loggers + self._bars

    def give_back(self) -> None:
        self._handler.callbacks.remove(self)
        self._handler.callbacks += self.members()

    def __getattr__(self, event: str) -> Callable[..., None]:
        if not event.startswith("on_"):
            raise AttributeError(event)
        return partial(self._tell, self.members(), event)

    def on_log(self, *arguments: Any, logs: dict[str, Any], **context: Any) -> None:
        self._tell(self._bars, "on_log", *arguments, logs=logs, **context)
        rest = logs if self.step is None else _record(logs, self.step.metrics)
        if rest:
            self._tell(self._stock, "on_log", *arguments, logs=rest, **context)
        size = self._job.world_size if self._job else 1
        own: list[Hearer] = [partial(each.hear_in_pass, size) for each in self._own]
        self._call(own, *arguments, logs=dict(logs), **context)

    def begin_pass(self, step: Step) -> None:
        self.step = step
        self._catch_up_own(step.number)

    def finish(self) -> None:
        state = self._trainer.state
        self._catch_up_own(state.global_step)
        if state.is_world_process_zero:
            self._send_again(state.global_step)

    def _catch_up_own(self, last: int) -> None:
        had_all, self._own_have_all = self._own_have_all, self._trainer.state.is_world_process_zero
        if self._own_have_all and not had_all:
            for each in self._own:
                if _may_lack(each.logger, last):
                    self._send_history(each.hearers_of_old_logs(), 0, last)
                elif not each.is_marked:  # It lacks at most the pass that was lost with it.
                    self._send_history(each.hearers_of_old_logs(), last, last)

    def _send_again(self, last: int) -> None:
        """Sends the logs up to that `global_step` which this process has not sent."""
        first, self._sent = self._sent + 1, max(last, self._sent)
        if first <= last:
            self._send_history([x.on_log for x in self._stock if _may_lack(x, last)], first, last)

    def _send_history(self, hearers: list[Hearer], first: int, last: int) -> None:
        for entry in self._history.with_timings(self._trainer.state.log_history) if hearers else ():
            if first <= entry.get("step", -1) <= last:
                self._send(hearers, entry["step"], {x: entry[x] for x in entry if x != "step"})

    def _deliver(self, number: int, row: dict[str, float]) -> None:
        self._send_again(number)
        self._sent = number + 1
        if "epoch" not in row:  # Every log has that.
            return
        logs = {name: value for name, value in row.items() if name not in (LOSS, GRAD_NORM)}
        if _LOGGED_LOSS in logs:
            logs |= {LOSS: logs.pop(_LOGGED_LOSS), GRAD_NORM: row[GRAD_NORM]}
        self._send([each.on_log for each in self._stock], number + 1, logs)

    def _send(self, hearers: list[Hearer], step: int, logs: dict[str, Any]) -> None:
        trainer, state = self._trainer, copy.copy(self._trainer.state)
        state.global_step, state.epoch, state.is_world_process_zero = step, logs.get("epoch"), True
        control = copy.copy(trainer.control)
        self._call(hearers, trainer.args, state, control, logs=logs, **self._context())

    def _tell(self, callbacks: list[Any], event: str, *arguments: Any, **context: Any) -> None:
        self._call([getattr(each, event) for each in callbacks], *arguments, **context)

    def _call(
        self, hearers: list[Hearer], args: Any, state: Any, control: Any, **context: Any
    ) -> None:
        if self._job is None or not state.is_world_process_zero:
            return
        if not self._begun:
            self._begun = True
            for each in self._not_set_up:  # The restore may have brought another process's flag.
                setattr(each, _SET_UP, False)
            shared = {name: x for name, x in context.items() if name not in ("logs", "metrics")}
            for each in self.members():
                _name_run(each, args, self._job.id)
                each.on_train_begin(args, state, control, **shared)
        for each in hearers:
            each(args, state, control, **context)


def is_logger(callback: Any) -> bool:
    bases = type(callback).__mro__
    return any(base.__module__.startswith("transformers.integrations") for base in bases)


def _may_lack(logger: Any, last: int) -> bool:
    """TensorBoard's callback flushes each row. But it has heard none from before step 0."""
    return not (last and isinstance(logger, TensorBoardCallback))


def _name_run(callback: Any, args: Any, job: str) -> None:
    """So that a restart goes on with the same run."""
    if isinstance(callback, TensorBoardCallback) and callback.logging_dir is None:
        callback.logging_dir = os.path.join(args.output_dir, "runs", job)
    if isinstance(callback, WandbCallback):
        os.environ.setdefault("WANDB_RUN_ID", job)
        os.environ.setdefault("WANDB_RESUME", "allow")


def _record(logs: dict[str, Any], metrics: dict[str, float]) -> dict[str, Any]:
    """Returns what the ledger cannot hold."""
    rest = {}
    for name in sorted(logs, key=lambda name: name != "epoch"):
        has_room = len(metrics) < MAX_METRICS or name in metrics
        fits = 0 < len(name) <= _LONGEST_NAME and name.isprintable()
        if isinstance(logs[name], Real) and has_room and fits:
            metrics[_LOGGED_LOSS if name == LOSS else name] = logs[name]
        else:
            rest[name] = logs[name]
    return rest

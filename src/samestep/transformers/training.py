"""The loop that takes the place of the stock Trainer's.

All that the stock loop does between two steps is done in one pass, from `on_optimizer_step` to the
next `on_step_begin`. What it does before the first step is done before `join`, in every process.
So a restored worker is where an unbroken one would be.
"""

import math
import sys
import time
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from transformers import TrainerState
from transformers.optimization import GreedyLR
from transformers.trainer_callback import CallbackHandler, ExportableState
from transformers.trainer_utils import TrainOutput, speed_metrics

from samestep.core.errors import UsageError
from samestep.data.manifest import Manifest
from samestep.state.outside.kinds import has_state_dict
from samestep.torch import backward, train
from samestep.torch.sums import GRAD_NORM
from samestep.transformers import hooks, ranks
from samestep.transformers.belongings import MIRRORS, Belongings
from samestep.transformers.callbacks import EarlyCopies
from samestep.transformers.exports import Exports
from samestep.transformers.forked import Forked
from samestep.transformers.progress import Progress
from samestep.transformers.reporters import Reporters
from samestep.transformers.slots import slot_functions
from samestep.worker.job import Job, join
from samestep.worker.seeding import generators_kept, part_seed, seed_generators
from samestep.worker.step import Step

_STEPPED_BY_EVALUATION = torch.optim.lr_scheduler.ReduceLROnPlateau, GreedyLR
# An evaluation or a callback replaces these attributes, which would then pass for carried data.
_REPLACED = "control", "gather_function", "_gen_kwargs"


class Training:
    def __init__(self, trainer: Any, ignore_keys: list[str] | None) -> None:
        self._trainer, self._args, self._options = trainer, trainer.args, trainer._samestep
        self._ignore_keys, args = ignore_keys, trainer.args
        self._loader = trainer.get_train_dataloader()
        self._records, size = len(self._loader.dataset), args.per_device_train_batch_size
        self._batch, self._slots_in_epoch = size * self._options.slots, -(-self._records // size)
        self._steps_in_epoch = -(-self._records // self._batch)
        by_epochs = math.ceil(args.num_train_epochs * self._steps_in_epoch)
        self._steps = args.max_steps if args.max_steps > 0 else by_epochs
        hooks.check_loader(self._loader, size)
        self._set_up()
        self.progress = Progress(trainer)
        self._reporters = Reporters(trainer, self.progress.history)
        self._is_evaluating = False
        self._began, self._has_ended = time.time(), False
        self._evaluations = 0  # Those that the program has asked for in this pass.

    def _set_up(self) -> None:
        trainer, handler = self._trainer, self._trainer.callback_handler
        exported = [
            x for x in (*handler.callbacks, trainer.control) if isinstance(x, ExportableState)
        ]
        trainer.state = TrainerState(stateful_callbacks=exported)
        trainer.state.train_batch_size = self._args.per_device_train_batch_size
        trainer.state.compute_steps(self._args, self._steps)
        epochs = -(-self._steps // self._steps_in_epoch)
        trainer.state.init_training_references(trainer, self._steps, epochs, None)
        if trainer._created_lr_scheduler:  # Perhaps for another number of steps.
            trainer.lr_scheduler = None
        trainer.create_optimizer()
        trainer.create_scheduler(num_training_steps=self._steps)
        # The optimizer stays bare, since a machine can share no wrapper of one.
        trainer.model_wrapped = trainer.accelerator.prepare(trainer.model)
        trainer.current_gradient_accumulation_steps = 1
        handler.model, handler.train_dataloader = trainer.model, self._loader
        handler.optimizer, handler.lr_scheduler = trainer.optimizer, trainer.lr_scheduler

    def run(self) -> Any:
        trainer, options = self._trainer, self._options
        copies = EarlyCopies(trainer)
        self._fire("on_train_begin")
        # After `join` no callback may change the state. Before it, weights may be this worker's.
        is_early = options.is_seeded or copies.may_change_state()
        if self._args.eval_on_start and is_early:
            trainer._evaluate(None, self._ignore_keys, skip_scheduler=True)
        self._begin_step(0)
        copies.note(has_evaluated=self._args.eval_on_start and is_early)
        self._fixtures = hooks.Fixtures(trainer, self._loader.dataset)
        self._fixtures.check(0, self._records)
        self.progress.history.begin(trainer.state.log_history)
        data, batch, steps = Manifest.from_counts([self._records]), self._batch, self._steps
        with join(
            data,
            seed=self._args.seed,
            global_batch=batch,
            steps=steps,
            slots=options.slots,
            balance=options.balance,
            state=self._state(),
        ) as job:
            if not (copies.check() and is_early) and self._args.eval_on_start:
                with job.unhurried():
                    self._evaluate_start_late()
            options.job = self._job = job
            ranks.follow(trainer, job.rank)
            self._reporters.attach(job)
            self._exports = Exports(trainer, self.progress, job)
            self._belongings = Belongings(trainer, self._loader, self.progress)
            setattr(type(trainer), MIRRORS, self._belongings.mirrors)
            try:
                self._run_passes(job)
            finally:
                if not self._has_ended:
                    self._exports.take_back()
        self._arrive(job.rank)
        self._show_timings()
        self._exports.make_up()
        return self._finalize_training(job)

    def save(self) -> None:
        self._exports.save(is_replay=self._job._loop.assignment.replayed)
        if self._options.balance:  # The job could otherwise pass this save without a rank 0.
            self._job._session.pass_barrier()

    @property
    def is_scheduled(self) -> bool:
        """Whether every rank makes the evaluation under way. A callback's may be one rank's."""
        codes = (frame.f_code for frame, _ in traceback.walk_stack(sys._getframe()))
        return self._is_evaluating and CallbackHandler.call_event.__code__ not in codes

    @contextmanager
    def own_draws(self) -> Iterator[None]:
        """Training cannot tell that an evaluation drew. The scheduled ones all draw the same."""
        self._evaluations += not self.is_scheduled
        seed = self._args.seed if self.is_scheduled else torch.initial_seed()
        with generators_kept():
            seed_generators(part_seed(seed, -1, 0 if self.is_scheduled else self._evaluations))
            yield

    def _evaluate_start_late(self) -> None:
        """It replaces any result for this worker's own weights, which no callback has heard."""
        trainer, history = self._trainer, self._trainer.state.log_history
        history[:] = [x for x in history if not any(name.startswith("eval_") for name in x)]
        control = dict(vars(trainer.control))
        trainer._evaluate(None, self._ignore_keys, skip_scheduler=True)
        vars(trainer.control).update(control)
        trainer.model_wrapped.train()
        self.progress.history.begin(history)

    def _run_passes(self, job: Job) -> None:
        trainer = self._trainer
        self._began, is_first = time.time(), True
        firsts = {name: x for name, x in vars(trainer).items() if name in _REPLACED}
        for step, loss in self._loop(job):
            self._arrive(job.rank)
            self._exports.begin_pass(is_replay=job._loop.assignment.replayed)
            if is_first:  # Speeds are those of this process.
                self._options.first_tokens = trainer.state.num_input_tokens_seen
                is_first = False
            self._show_timings()
            self._reporters.begin_pass(step)
            stops = self._pass(step, loss.item())
            self._reporters.step = None
            self._put_back(firsts)
            self._fixtures.check(step.number + 1, self._records)
            self.progress.end_pass()
            self.progress.history.end_pass(trainer.state.log_history)
            self._belongings.note()
            if self._exports.end_pass():  # As carried data, it makes the loss of a worker a replay.
                self._belongings.mirrors.changes_weights_after_saving = True
            if stops:
                break
        self._has_ended = True

    def _arrive(self, rank: int) -> None:
        """Call when the loop hands over. It may have restored the data, or changed the rank."""
        self._belongings.put_back()
        ranks.follow(self._trainer, rank)

    def _show_timings(self) -> None:
        entries = self._trainer.state.log_history
        entries[:] = self.progress.history.with_timings(entries)

    def _begin_slot(self) -> None:
        own = self._job._loop.assignment  # `job.rank` may be that of a rank which it stands in for.
        self._arrive(own.rank)
        if not own.replayed:
            self._exports.make_up()

    def _begin_step(self, number: int) -> None:
        epoch, place = divmod(number, self._steps_in_epoch)
        if not place:
            self._fire("on_epoch_begin")
            if hasattr(self._loader.dataset, "set_epoch"):
                self._loader.dataset.set_epoch(epoch)
        self._fire("on_step_begin")
        self._trainer.model_wrapped.train()

    def _put_back(self, firsts: dict[str, Any]) -> None:
        own = vars(self._trainer)
        vars(firsts["control"]).update(vars(own["control"]))
        for name in _REPLACED:
            own.pop(name, None)
        own.update(firsts)

    def _state(self) -> dict[str, Any]:
        trainer, extra = self._trainer, self._options.extra_state
        state = {
            "model": trainer.model,
            "optimizer": trainer.optimizer,
            "scheduler": trainer.lr_scheduler,
            "trainer": self.progress,
            "callbacks": [x for x in trainer.callback_handler.callbacks if has_state_dict(type(x))],
        }
        return state | ({} if extra is None else {"extra": extra})

    def _loop(self, job: Job) -> Iterator[tuple[Step, torch.Tensor]]:
        trainer, options = self._trainer, self._options
        workers, mirrors = self._args.dataloader_num_workers, self._belongings.mirrors
        forked = Forked(trainer, self._loader, self._steps_in_epoch) if workers else None
        prepare, loss = slot_functions(trainer, self._loader, forked, mirrors, self._begin_slot)
        ahead = {"prepare": prepare, "preparers": workers} if forked and forked.is_usable else {}
        if self._fixtures.gradients_reader:
            return backward(job, trainer.model, loss, **ahead)
        sharding = {"shard": options.shard, "copies": options.copies}
        return train(job, trainer.model, trainer.optimizer, loss, self._clip, **sharding, **ahead)

    def _clip(self) -> float | None:
        if self._job._loop._begun:  # This rank may have had no slot.
            self._belongings.put_back()
        limit: float | None = self._args.max_grad_norm
        return limit if limit and limit > 0 else None

    def _pass(self, step: Step, loss: float) -> bool:
        """Returns whether a callback has ended the training early."""
        trainer, state = self._trainer, self._trainer.state
        self.progress.add_step(loss, step.metrics)
        self.progress.has_saved, self._evaluations = False, 0
        if self._fixtures.gradients_reader:
            parameters, limit = trainer.model.parameters(), self._clip() or math.inf
            step.metrics[GRAD_NORM] = torch.nn.utils.clip_grad_norm_(parameters, limit).item()
            self._fire("on_pre_optimizer_step")
            trainer.optimizer.step()
        self._fire("on_optimizer_step")
        logs = {GRAD_NORM: float(step.metrics[GRAD_NORM])}
        logs["learning_rate"] = trainer._get_learning_rate()
        if not isinstance(trainer.lr_scheduler, _STEPPED_BY_EVALUATION):
            trainer.lr_scheduler.step()
        epoch, place = divmod(step.number, self._steps_in_epoch)
        state.global_step = step.number + 1
        state.epoch = epoch + min(1.0, (place + 1) * self._options.slots / self._slots_in_epoch)
        self._fire("on_step_end")
        self._log_evaluate_save(logs)
        ends_epoch = place + 1 == self._steps_in_epoch
        if ends_epoch or trainer.control.should_training_stop:
            self._fire("on_epoch_end")
            self._log_evaluate_save(logs)
        elif trainer.control.should_epoch_stop:
            raise UsageError("should_epoch_stop cannot be honoured, since no record is skipped")
        stops: bool = trainer.control.should_training_stop
        is_last = state.global_step == self._steps
        trainer.control.should_training_stop = False  # The job may be extended, or forked.
        if not (stops or is_last):
            self._begin_step(step.number + 1)
        trainer.model_wrapped.train()
        return stops and not is_last

    def _log_evaluate_save(self, of_step: dict[str, float]) -> None:
        trainer, progress = self._trainer, self.progress
        if trainer.control.should_log and progress.window_steps:
            logs = progress.close_window() | of_step
            progress.remember(logs)
            trainer.log(logs, self._began)
        if trainer.control.should_evaluate:
            self._is_evaluating = True
            metrics = trainer._evaluate(None, self._ignore_keys)
            self._is_evaluating = False
            is_best = trainer._determine_best_metric(metrics=metrics, trial=None)
            progress.note_best_folder()
            if is_best and self._args.load_best_model_at_end:
                progress.keep_best()
            if self._args.save_strategy == "best":
                trainer.control.should_save = is_best
        if trainer.control.should_save:
            progress.has_saved = True
            progress.note_best_folder()
            trainer._save_checkpoint(trainer.model_wrapped, None)
            self._fire("on_save")

    def _finalize_training(self, job: Job) -> Any:
        """The memory tracker goes by its caller's name."""
        trainer, state, progress = self._trainer, self._trainer.state, self.progress
        loss = (progress.earlier_loss + progress.window_loss) / max(state.global_step, 1)
        steps = state.global_step - job.first_step
        metrics = speed_metrics("train", self._began, steps * self._batch, steps)
        metrics |= {"total_flos": state.total_flos, "train_loss": loss}
        trainer._memory_tracker.stop_and_update_metrics(metrics)
        self._reporters.finish()
        trainer.log(metrics)
        self._exports.finish(has_best=progress.load_best())
        self._fire("on_train_end")
        self._reporters.give_back()
        return TrainOutput(state.global_step, loss, metrics)

    def _fire(self, event: str) -> None:
        trainer = self._trainer
        tell = getattr(trainer.callback_handler, event)
        trainer.control = tell(self._args, trainer.state, trainer.control)

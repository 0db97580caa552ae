"""The methods of a trainer that samestep replaces."""

import sys
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import torch
from transformers import Trainer
from transformers.integrations.neftune import deactivate_neftune

from samestep.core.errors import UsageError
from samestep.core.order.steps import whole_number
from samestep.transformers import evaluation, hooks
from samestep.transformers.arguments import check_arguments
from samestep.transformers.belongings import MIRRORS
from samestep.transformers.callbacks import callbacks_of, searched
from samestep.transformers.tallies import Tally
from samestep.transformers.training import Training
from samestep.worker.job import Job

if TYPE_CHECKING:
    _Base = Any
else:
    _Base = object


@dataclass(kw_only=True)
class _Own:
    """All that the mixin keeps. On the trainer itself it would pass for the program's data."""

    slots: int
    balance: bool
    shard: bool
    copies: int
    extra_state: Any
    is_seeded: bool  # Whether all workers are likely to have built the same weights.
    job: Job | None = None
    training: Training | None = None
    tally: Tally | None = None  # That of the batch which is being computed.
    first_tokens: int = 0  # Those before this process's first step.


class TrainerMixin(_Base):  # type: ignore[misc]
    """Put it before the trainer, as in `class Trainer(TrainerMixin, transformers.Trainer)`.

    A step is `slots` micro-batches of `per_device_train_batch_size` records, on any number of
    workers. `balance` is as in `samestep.join`, and `shard` and `copies` as in
    `samestep.torch.train`. `extra_state` is whatever else training changes, such as an average of
    the weights.
    """

    def __init_subclass__(cls, **options: Any) -> None:
        super().__init_subclass__(**options)
        if Trainer in cls.__mro__[: cls.__mro__.index(TrainerMixin)]:
            raise UsageError(f"put TrainerMixin first among the bases of {cls.__name__}")

    def __init__(
        self,
        *arguments: Any,
        slots: int | None = None,
        balance: bool = False,  # See `join` for what it gains, and why it is off.
        shard: bool = False,  # See `samestep.torch.train` for the same.
        copies: int = 3,
        extra_state: Any = None,
        **options: Any,
    ) -> None:
        if slots is None:
            raise UsageError(
                "give the trainer `slots`, the micro-batches in a step. To keep the batch that you "
                "had, that is the number of devices times gradient_accumulation_steps"
            )
        slots = whole_number("slots", slots, 1)
        self._samestep = _Own(
            slots=slots,
            balance=balance,
            shard=shard,
            copies=copies,
            extra_state=extra_state,
            is_seeded=torch.initial_seed() < 2**32,  # The seed that torch picks has 64 bits.
        )
        super().__init__(*arguments, **options)

    @property
    def job(self) -> Job | None:
        """The job, once `train` has joined it."""
        return self._samestep.job

    @property
    def _initial_num_input_tokens_seen(self) -> int:
        """The stock `log` reads it, for the speed."""
        return self._samestep.first_tokens

    def create_accelerator_and_postprocess(self) -> None:
        """It is the first that the stock `__init__` does with the arguments."""
        check_arguments(self.args, self._samestep.slots)
        super().create_accelerator_and_postprocess()

    def train(
        self,
        resume_from_checkpoint: Any = None,
        trial: Any = None,
        ignore_keys_for_eval: Any = None,
    ) -> Any:
        if resume_from_checkpoint:
            raise UsageError(
                "resume_from_checkpoint cannot be honoured. The same command resumes a job. To "
                "begin from saved weights, load them with `from_pretrained`"
            )
        if trial is not None or self._samestep.training is not None:
            raise UsageError("a program trains once. Start a job for each trial")
        check_arguments(self.args, self._samestep.slots)
        hooks.check_trainer(self, shard=self._samestep.shard)
        return super().train(ignore_keys_for_eval=ignore_keys_for_eval)

    def _inner_training_loop(self, *_: Any, ignore_keys_for_eval: Any = None, **__: Any) -> Any:
        # The search for carried data enters the program's classes. It would miss a trainer that no
        # variable holds, and the callbacks in the library's list.
        callbacks = list(map(searched, callbacks_of(self)))
        type(self).in_training = {"trainer": self, "callbacks": callbacks}
        self._samestep.training = training = Training(self, ignore_keys_for_eval)
        output = training.run()
        if self.neftune_noise_alpha is not None:
            deactivate_neftune(self.model, self.neftune_hook_handle, self.accelerator)
        self.is_in_train = False
        del type(self).in_training
        delattr(type(self), MIRRORS)
        return output

    def log(self, logs: dict[str, Any], start_time: float | None = None) -> None:
        if (tally := self._samestep.tally) is not None:
            tally.add(logs)
        else:
            super().log(logs, start_time)

    def evaluation_loop(
        self,
        dataloader: Any,
        description: str,
        prediction_loss_only: bool | None = None,
        ignore_keys: list[str] | None = None,
        metric_key_prefix: str = "eval",
    ) -> Any:
        arguments = description, prediction_loss_only, ignore_keys, metric_key_prefix
        stock_loop = super().evaluation_loop
        job, training = self._samestep.job, self._samestep.training
        if training is None:
            return stock_loop(dataloader, *arguments)
        caller, one = sys._getframe(1).f_code, evaluation.Evaluation(self, metric_key_prefix)
        # Another caller or another loop may be one rank's alone, or log something else.
        is_stock = stock_loop.__code__ is Trainer.evaluation_loop.__code__
        is_stock = is_stock and caller is Trainer.evaluate.__code__
        draws = training.own_draws() if is_stock and self.is_in_train else nullcontext()
        with self._unhurried(), draws:
            sharers = job if is_stock and training.is_scheduled else None
            output = one.run(lambda loader: stock_loop(loader, *arguments), dataloader, sharers)
        if caller is Trainer.predict.__code__:
            return output
        counts = {f"{metric_key_prefix}_{x}": y for x, y in training.progress.trls_count().items()}
        if job and is_stock:
            loss_only = bool(prediction_loss_only or self.args.prediction_loss_only)
            metrics = one.for_state(output, dataloader, loss_only=loss_only) | counts
            if training.is_scheduled:
                metrics = evaluation.agreed(job, metrics, metric_key_prefix)
                training.progress.remember(metrics)
            output.metrics.update({x: y for x, y in metrics.items() if isinstance(y, int | float)})
        output.metrics.update(counts)
        return output

    def _get_dataloader(self, *arguments: Any, **options: Any) -> Any:
        """No loader keeps its processes, whose data and generators a restart would lose."""
        args = self.args
        asked, args.dataloader_persistent_workers = args.dataloader_persistent_workers, False
        try:
            return super()._get_dataloader(*arguments, **options)
        finally:
            args.dataloader_persistent_workers = asked

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        assert self._samestep.training is not None
        self._samestep.training.save()

    def _unhurried(self) -> AbstractContextManager[None]:
        return self.job.unhurried() if self.job and self.is_in_train else nullcontext()

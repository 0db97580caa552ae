"""Refuses a trainer whose methods, callbacks or data would be passed over without a word."""

from typing import Any

from accelerate.data_loader import SeedableRandomSampler
from torch.utils.data import BatchSampler, IterableDataset, RandomSampler

from samestep.core.errors import UsageError
from samestep.transformers.arguments import check_arguments
from samestep.transformers.callbacks import all_callbacks, listens

_ORDER = "samestep chooses the records of each batch. Put that work in the data set or the collator"
_LOOP = "samestep has a loop of its own. Use a callback"
_SAVE = "Override `save_model`, or use a callback's `on_save`"
_CLIP = "Set max_grad_norm=0, and clip in a callback's `on_pre_optimizer_step`"
_PLAN = "The steps and their records are fixed when the job begins"
NOT_CALLED = {
    "training_step": "samestep runs the backward pass. Override `compute_loss` instead",
    "get_train_dataloader": _ORDER,
    "_get_train_sampler": _ORDER,
    "get_batch_samples": _ORDER,
    "set_initial_training_values": _ORDER,
    "_inner_training_loop": _LOOP,
    "_prepare_for_training": _LOOP,
    "_run_epoch": _LOOP,
    "_maybe_log_save_evaluate": _LOOP,
    "_finalize_training": _LOOP,
    "_load_best_model": _LOOP,
    "_init_training_state": _LOOP,
    "create_optimizer_and_scheduler": (
        "The stock loop does not call it either. Override `create_optimizer` or `create_scheduler`"
    ),
    "store_flos": "Override `floating_point_ops` instead",
    "_wrap_model": "Give the trainer the wrapped model",
    "_prepare_context_parallel_inputs": "Override `_prepare_inputs` instead",
    "_save_checkpoint": _SAVE,
    "_save_optimizer_and_scheduler": _SAVE,
    "_save_rng_state": _SAVE,
    "_save_scaler": _SAVE,
    "_clip_grad_norm": _CLIP,
    "_get_grad_norm": _CLIP,
}
_IN_PLACE = "Change the first one in place"
_FIXED = {
    "optimizer": "Change its `param_groups`, or call its `add_param_group`",
    "lr_scheduler": "Give one schedule for the whole job, such as a `SequentialLR`",
    **dict.fromkeys(["model", "model_wrapped", "args", "callback_handler"], _IN_PLACE),
}
# SFTTrainer's own only offload activations, which is refused, and write a model card.
_KNOWN = "samestep.transformers.mixin", "transformers.trainer", "trl.trainer.sft_trainer"


def _check_methods(trainer: Any, *, shard: bool) -> None:
    for owner in trainer, *type(trainer).__mro__:
        for name in sorted(NOT_CALLED.keys() & vars(owner).keys()):
            # A patch of the library's class may have taken its method's `__module__`.
            if getattr(vars(owner)[name], "__globals__", {}).get("__name__") not in _KNOWN:
                title = "trainer" if owner is trainer else owner.__name__
                raise UsageError(f"{title}.{name} cannot be honoured. {NOT_CALLED[name]}")
    if method := listener(trainer, "on_substep_end"):
        raise UsageError(f"{method} cannot be honoured, since slots run on many workers")
    if shard and (method := listener(trainer, "on_pre_optimizer_step")):
        raise UsageError(f"{method} cannot be honoured with shard=True: no rank has the gradient")


def check_trainer(trainer: Any, *, shard: bool) -> None:
    _check_methods(trainer, shard=shard)
    data = trainer.train_dataset
    if isinstance(data, IterableDataset) or not hasattr(data, "__len__") or not len(data):
        raise UsageError(
            "train_dataset must have records that can be read by number, and a length, so that "
            f"any worker can read any of them. This {type(data).__name__} has none"
        )
    if getattr(trainer.data_collator, "seed", None) is not None:
        raise UsageError(
            "the collator's `seed` cannot be honoured, since its generator would live across "
            "steps. Leave it out: each slot's draws are seeded already"
        )
    if trainer.args.n_gpu > 1 or trainer.is_model_parallel:
        raise UsageError("a worker trains on one device. Start one worker for each GPU")
    if callable(getattr(trainer.optimizer, "eval", None)):
        raise UsageError(
            f"{type(trainer.optimizer).__name__} cannot be used, since its `eval` changes weights"
        )


def listener(trainer: Any, event: str) -> str | None:
    """Names the method of a callback that acts on this event, if there is one."""
    found = (each for each in all_callbacks(trainer) if listens(each, event))
    return next((f"{type(each).__name__}.{event}" for each in found), None)


def check_loader(loader: Any, size: int) -> None:
    """Only its data set and its collator are used, so the rest must be as the stock one has it."""
    batches = getattr(loader, "batch_sampler", None)
    sampler = getattr(batches, "sampler", None)
    if not (
        type(batches) is BatchSampler
        and (batches.batch_size, batches.drop_last) == (size, False)
        and isinstance(sampler, RandomSampler)
        and type(sampler) in (RandomSampler, SeedableRandomSampler)
        and (sampler.replacement, len(sampler)) == (False, len(loader.dataset))
    ):
        raise UsageError(
            f"the training loader's sampler ({type(sampler).__name__}) or its size of a batch is "
            f"not the stock one, and cannot be honoured. {_ORDER}"
        )


class Fixtures:
    """What the loop takes from a trainer once. A pass that changes any of it is refused."""

    def __init__(self, trainer: Any, data: Any) -> None:
        self._trainer, self._data = trainer, data
        self._objects = {name: getattr(trainer, name) for name in _FIXED}
        self._arguments, self._steps = dict(vars(trainer.args)), trainer.state.max_steps
        self.gradients_reader = self._gradients_reader()

    def check(self, step: int, records: int) -> None:
        trainer, options = self._trainer, self._trainer._samestep
        for name, first in self._objects.items():
            if getattr(trainer, name) is not first:
                raise UsageError(
                    f"a new trainer.{name} cannot be honoured during training, since a restarted "
                    f"worker would build the first one. {_FIXED[name]}"
                )
        arguments, before = dict(vars(trainer.args)), self._arguments
        if changed := {name for name, x in arguments.items() if x is not before.get(name)}:
            if "gradient_accumulation_steps" in changed:
                raise UsageError(f"a new gradient_accumulation_steps cannot be honoured. {_PLAN}")
            check_arguments(trainer.args, options.slots)
            self._arguments = arguments
        if len(self._data) != records:
            raise UsageError(f"a new length of train_dataset cannot be honoured. {_PLAN}")
        if trainer.state.global_step != step or trainer.state.max_steps > self._steps:
            raise UsageError(
                f"a new state.global_step or a larger state.max_steps cannot be honoured. {_PLAN}"
            )
        _check_methods(trainer, shard=options.shard)
        if not self.gradients_reader and (method := self._gradients_reader()):
            raise UsageError(f"{method} cannot be honoured unless it is there when training begins")

    def _gradients_reader(self) -> str | None:
        after = (
            None if self._trainer._samestep.shard else listener(self._trainer, "on_optimizer_step")
        )
        return listener(self._trainer, "on_pre_optimizer_step") or after

"""Refuses a trainer whose methods, callbacks or data would be passed over without a word."""

from typing import Any

import transformers
from torch.utils.data import IterableDataset
from transformers import TrainerCallback

from samestep.core.errors import UsageError

OLDEST, TOO_NEW = (5, 27), (6, 0)

_ORDER = "samestep chooses the records of each batch. Put that work in the data set or the collator"
_LOOP = "samestep has a loop of its own. Use a callback"
_NOT_CALLED = {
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
    "_save_checkpoint": "Override `save_model`, or use a callback's `on_save`",
    "_clip_grad_norm": "Set max_grad_norm=0, and clip in a callback's `on_pre_optimizer_step`",
}
# SFTTrainer's own only offload activations, which is refused, and write a model card.
_KNOWN = "samestep.transformers.mixin", "transformers.trainer", "trl.trainer.sft_trainer"


def check_version() -> None:
    found = transformers.__version__
    if not OLDEST <= tuple(map(int, found.split(".")[:2])) < TOO_NEW:
        raise UsageError(
            f"TrainerMixin needs transformers>={OLDEST[0]}.{OLDEST[1]},<{TOO_NEW[0]}, not {found}"
        )


def check_trainer(trainer: Any, *, shard: bool) -> None:
    for base in type(trainer).__mro__:
        for name in sorted(_NOT_CALLED.keys() & vars(base).keys()):
            if base.__module__ not in _KNOWN:
                raise UsageError(f"{base.__name__}.{name} cannot be honoured. {_NOT_CALLED[name]}")
    if method := listener(trainer, "on_substep_end"):
        raise UsageError(f"{method} cannot be honoured, since slots run on many workers")
    if shard and (method := listener(trainer, "on_pre_optimizer_step")):
        raise UsageError(f"{method} cannot be honoured with shard=True: no rank has the gradient")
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
    for kind in map(type, trainer.callback_handler.callbacks):
        if getattr(kind, event, None) not in (None, getattr(TrainerCallback, event)):
            return f"{kind.__name__}.{event}"
    return None

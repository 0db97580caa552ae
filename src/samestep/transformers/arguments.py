"""What becomes of each field of `TrainingArguments`: it is honoured, harmless or refused.

A library's field that is not listed here is refused unless it has its default.
"""

import dataclasses
import inspect
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from samestep.core.errors import UsageError

_HONOURED = """
    output_dir per_device_train_batch_size num_train_epochs max_steps seed
    learning_rate lr_scheduler_type lr_scheduler_kwargs warmup_steps optim_args weight_decay
    adam_beta1 adam_beta2 adam_epsilon max_grad_norm label_smoothing_factor neftune_noise_alpha
    bf16 tf32 use_cpu use_cache full_determinism activation_checkpointing gradient_checkpointing
    torch_compile torch_compile_backend torch_compile_mode
    logging_strategy logging_steps logging_first_step logging_nan_inf_filter log_on_each_node
    include_num_input_tokens_seen log_level log_level_replica disable_tqdm skip_memory_metrics
    report_to run_name project trackio_space_id trackio_bucket_id trackio_static_space_id
    eval_strategy eval_steps eval_delay eval_on_start per_device_eval_batch_size
    prediction_loss_only eval_do_concat_batches include_for_metrics batch_eval_metrics
    save_strategy save_steps save_on_each_node save_total_limit
    load_best_model_at_end metric_for_best_model greater_is_better
    dataloader_num_workers remove_unused_columns label_names
    hub_token hub_private_repo hub_model_id hub_revision
"""
_OF_SEQ2SEQ = "predict_with_generate generation_max_length generation_num_beams generation_config"
_OF_SFT = """
    model_init_kwargs trust_remote_code router_aux_loss_coef chat_template_path dataset_text_field
    dataset_kwargs dataset_num_proc eos_token pad_token max_length truncation_mode shuffle_dataset
    packing packing_strategy padding_free pad_to_multiple_of eval_packing completion_only_loss
    assistant_only_loss loss_type
"""
# These tune a mechanism that samestep replaces, ask for what it always does, are read only by
# the script, or count only beside a field that is refused. None changes a result.
_HARMLESS = """
    ddp_find_unused_parameters ddp_bucket_cap_mb ddp_static_graph ddp_backend ddp_timeout local_rank
    dataloader_pin_memory dataloader_persistent_workers dataloader_prefetch_factor
    dataloader_multiprocessing_context dataloader_in_order torch_empty_cache_steps
    eval_accumulation_steps eval_use_gather_object
    save_only_model restore_callback_states_from_checkpoint
    do_train do_eval do_predict resume_from_checkpoint
    fsdp_config liger_kernel_config optim_target_modules length_column_name
    hub_strategy hub_always_push
"""
HONOURED = frozenset(f"{_HONOURED} {_OF_SEQ2SEQ} {_OF_SFT}".split())
HARMLESS = frozenset(_HARMLESS.split())

_OPTIMIZERS = "adamw_torch", "adamw_torch_fused", "adafactor", "sgd", "adagrad", "rmsprop"


class Rule(NamedTuple):
    advice: str
    refuses: Callable[[Any], object] = bool


_NO_SPLIT_MODEL = Rule("Each worker has the whole model. Pass shard=True to split the optimizer")
_NO_CAST = Rule("It would cast the weights that the job has trained. Cast a copy after `train`")
_NOT_REENTRANT = Rule("Use use_reentrant=False", lambda given: (given or {}).get("use_reentrant"))
_ONE_ORDER = "The order of the records is samestep's shuffle"

REFUSED = {
    "fp16": Rule("Use bf16, which needs no scaling of the loss"),
    "fp16_full_eval": _NO_CAST,
    "bf16_full_eval": _NO_CAST,
    "fsdp": _NO_SPLIT_MODEL,
    "deepspeed": _NO_SPLIT_MODEL,
    "parallelism_config": _NO_SPLIT_MODEL,
    "optim": Rule(
        f"Use one of {', '.join(_OPTIMIZERS)}, or pass your own in `optimizers`",
        lambda given: given not in _OPTIMIZERS,
    ),
    "average_tokens_across_devices": Rule(
        "The loss would depend on the number of workers", lambda given: not given
    ),
    "activation_checkpointing_kwargs": _NOT_REENTRANT,
    "gradient_checkpointing_kwargs": _NOT_REENTRANT,
    "activation_offloading": Rule("It acts in `training_step`, which is not called"),
    "use_liger_kernel": Rule("Its kernels are not known to repeat their bits"),
    "auto_find_batch_size": Rule("The batch is fixed when the job begins"),
    "enable_jit_checkpoint": Rule("samestep itself saves the job at SIGTERM"),
    "push_to_hub": Rule("Call `trainer.push_to_hub()` after `train`"),
    "ignore_data_skip": Rule("A resumed job always goes on with the next record"),
    "dataloader_drop_last": Rule("Every record is used. Shorten the data set to drop some"),
    "train_sampling_strategy": Rule(_ONE_ORDER, lambda given: given != "random"),
    "sortish_sampler": Rule(_ONE_ORDER),
    "ddp_broadcast_buffers": Rule("All ranks have the same buffers", lambda given: given is False),
    "debug": Rule("Its hooks keep data from step to step. samestep itself stops at a NaN"),
    "accelerator_config": Rule(
        "Leave out split_batches and gradient_accumulation_kwargs, since `slots` cuts the step",
        lambda given: given.split_batches or given.gradient_accumulation_kwargs,
    ),
}
COMPARED = "gradient_accumulation_steps", "data_seed"
"""These are refused if they contradict `slots` or `seed`."""


def check_arguments(args: Any, slots: int) -> None:
    refusals = [
        f"{name}={getattr(value, 'value', value)!r:.100} cannot be honoured. {advice}."
        for name, advice in _refused(args, slots)
        for value in [getattr(args, name)]
    ]
    if refusals:
        raise UsageError("\n".join(refusals))


def _refused(args: Any, slots: int) -> Iterator[tuple[str, str]]:
    for field in library_fields(type(args)):
        name, value = field.name, getattr(args, field.name)
        if name in REFUSED:
            if REFUSED[name].refuses(value):
                yield name, REFUSED[name].advice
        elif name not in {*HONOURED, *HARMLESS, *COMPARED} and not _is_default(field, value):
            yield name, "This release of samestep does not know it, so leave it at its default"
    if (accumulated := args.gradient_accumulation_steps) not in (1, slots):
        advice = f"Leave it out, and set `slots` to {accumulated} times the devices that you had"
        yield "gradient_accumulation_steps", f"`slots` counts all micro-batches of a step. {advice}"
    if args.data_seed not in (None, args.seed):
        yield "data_seed", "`seed` keys both the order of the records and the generators"


def library_fields(kind: type) -> list[dataclasses.Field[Any]]:
    """Those that only a program's own subclass declares are the program's business."""
    bases = [x for x in kind.__mro__ if x.__module__.startswith(("transformers.", "trl."))]
    declared = {name for base in bases for name in inspect.get_annotations(base)}
    return [field for field in dataclasses.fields(kind) if field.name in declared and field.init]


def _is_default(field: dataclasses.Field[Any], value: Any) -> bool:
    factory = field.default_factory
    default = field.default if factory is dataclasses.MISSING else factory()
    # The library turns many a None into False, or into an empty list.
    return bool(value == default) or not (value or default)

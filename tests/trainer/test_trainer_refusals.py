"""What `TrainerMixin` cannot honour is refused by name, before any job is joined."""

import dataclasses
import inspect
import re
import sys

import pytest

from samestep import UsageError

pytestmark = pytest.mark.slow
torch = pytest.importorskip("torch")
pytest.importorskip("accelerate")
transformers = pytest.importorskip("transformers", minversion="5.3")

from samestep.transformers import TrainerMixin, arguments, hooks, slots, training, version  # noqa: E402


class Trainer(TrainerMixin, transformers.Trainer):
    pass


@pytest.fixture(autouse=True)
def no_job(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("samestep.transformers.training.join", lambda *_, **__: pytest.fail())


def make(kind=Trainer, args=None, **options):
    args = args or transformers.TrainingArguments(use_cpu=True)
    options = {"slots": 4, "train_dataset": [{"input": [0.0]}] * 8} | options
    return kind(model=torch.nn.Linear(1, 1), args=args, **options)


def test_every_field_of_the_installed_libraries_has_one_verdict():
    trl = pytest.importorskip("trl")
    kinds = transformers.Seq2SeqTrainingArguments, trl.SFTConfig
    fields = {field.name for kind in kinds for field in arguments.library_fields(kind)}
    lists = arguments.HONOURED, arguments.HARMLESS, arguments.REFUSED, arguments.COMPARED
    listed = [name for each in lists for name in each]
    assert len(fields) > 100
    assert fields - set(listed) == set()
    assert len(listed) == len(set(listed))


# The stock loop calls these only for its messages, or for an argument that is refused.
NOT_NEEDED = """
    get_sp_size get_total_train_batch_size num_examples _update_auto_batch_size
    _load_from_checkpoint _load_optimizer_and_scheduler _load_scaler _load_rng_state
    _load_callback_state get_resumed_dataloader _issue_warnings_after_load
    _sync_replicated_trainable_parameters _defer_fsdp_gradient_reduction _has_mixed_mesh_grads
    _mixed_mesh_grad_norm _finish_current_push _push_from_checkpoint
"""


def named_in(pattern, *code):
    return set(re.findall(pattern, "".join(map(inspect.getsource, code))))


def test_every_method_and_event_of_the_stock_loop_is_honoured_or_refused():
    stock = vars(transformers.Trainer)
    loop = [stock[name] for name in hooks.NOT_CALLED]
    called = named_in(r"self\.(\w+)", *loop)
    methods = {name for name in called if inspect.isfunction(stock.get(name))}
    honoured = named_in(r"trainer\.(\w+)\(", training, training.Progress, training.Exports, slots)
    honoured |= vars(TrainerMixin).keys()
    assert methods - honoured - hooks.NOT_CALLED.keys() == set(NOT_NEEDED.split())
    fired = named_in(r'_fire\("(\w+)', training)
    assert named_in(r"callback_handler\.(on_\w+)", *loop) == fired | {"on_substep_end"}


def test_every_flag_of_the_control_is_read():
    """A new field of `TrainerState` needs no verdict, since all of that is carried."""
    flags = {each.name for each in dataclasses.fields(transformers.TrainerControl)}
    assert flags == named_in(r"trainer\.control\.(\w+)", training)


@pytest.mark.parametrize(
    ("name", "value"),
    {
        "fp16": True,
        "bf16_full_eval": True,
        "optim": "schedule_free_adamw",
        "average_tokens_across_devices": False,
        "gradient_checkpointing_kwargs": {"use_reentrant": True},
        "auto_find_batch_size": True,
        "enable_jit_checkpoint": True,
        "ignore_data_skip": True,
        "dataloader_drop_last": True,
        "train_sampling_strategy": "group_by_length",
        "ddp_broadcast_buffers": False,
        "debug": "underflow_overflow",
        "accelerator_config": {"split_batches": True},
        "gradient_accumulation_steps": 2,
        "data_seed": 1,
    }.items(),
)
def test_an_argument_is_refused_when_the_trainer_is_made(name, value):
    args = transformers.TrainingArguments(use_cpu=True, **{name: value})
    with pytest.raises(UsageError, match=f"{name}=.* cannot be honoured"):
        make(args=args)


def test_arguments_that_are_set_later_are_refused_together():
    trainer = make()
    trainer.args.push_to_hub, trainer.args.deepspeed = True, "zero.json"
    with pytest.raises(UsageError, match=r"(?s)push_to_hub=True.*deepspeed='zero.json'"):
        trainer.train()


def test_a_new_field_is_refused_only_if_it_is_the_librarys_and_is_set():
    def with_field(module, value):
        fields, base = [("novelty", int, 0)], transformers.TrainingArguments
        kind = dataclasses.make_dataclass("Later", fields, bases=(base,))
        kind.__module__ = module
        return make(args=kind(use_cpu=True, novelty=value))

    assert with_field("transformers.training_args", 0).args.novelty == 0
    assert with_field("__main__", 1).args.novelty == 1
    with pytest.raises(UsageError, match="novelty=1 cannot be honoured"):
        with_field("transformers.training_args", 1)


@pytest.mark.parametrize(
    "method",
    [
        "training_step",
        "get_train_dataloader",
        "_get_train_sampler",
        "create_optimizer_and_scheduler",
    ],
)
def test_a_method_that_would_not_be_called_is_refused(method):
    own = type("Own", (transformers.Trainer,), {method: lambda *_: None})
    with pytest.raises(UsageError, match=f"Own.{method} cannot be honoured"):
        make(type("Ported", (TrainerMixin, own), {})).train()


def test_a_sampler_that_is_assigned_or_chosen_in_a_private_method_is_refused():
    class InOrder(Trainer):
        def _get_dataloader(self, **options):
            return super()._get_dataloader(**options | {"sampler_fn": None})

    with pytest.raises(UsageError, match=r"sampler \(SequentialSampler\)"):
        make(InOrder).train()
    trainer = make()
    trainer.get_train_dataloader = lambda: None
    with pytest.raises(UsageError, match=r"trainer\.get_train_dataloader cannot be honoured"):
        trainer.train()


@pytest.mark.parametrize(
    ("event", "shard"), [("on_substep_end", False), ("on_pre_optimizer_step", True)]
)
@pytest.mark.parametrize("is_logger", [False, True])
def test_an_event_that_would_not_come_is_refused(event, shard, is_logger):
    from transformers.integrations import TensorBoardCallback

    base = TensorBoardCallback if is_logger else transformers.TrainerCallback
    callback = type("Own", (base,), {event: lambda *_, **__: None})
    with pytest.raises(UsageError, match=f"Own.{event} cannot be honoured"):
        make(callbacks=[callback], shard=shard).train()


def test_data_that_any_worker_could_not_read_alike_is_refused():
    args = transformers.TrainingArguments(use_cpu=True, max_steps=1)
    with pytest.raises(UsageError, match="This ChainDataset has none"):
        make(args=args, train_dataset=torch.utils.data.ChainDataset([])).train()
    seeded = type("Seeded", (), {"seed": 1, "__call__": None})()
    with pytest.raises(UsageError, match="the collator's `seed`"):
        make(data_collator=seeded).train()


def test_mistakes_in_the_port_are_named():
    with pytest.raises(UsageError, match="give the trainer `slots`"):
        make(slots=None)
    with pytest.raises(UsageError, match="put TrainerMixin first"):
        type("Wrong", (transformers.Trainer, TrainerMixin), {})
    with pytest.raises(UsageError, match="resume_from_checkpoint cannot be honoured"):
        make().train(resume_from_checkpoint=True)


@pytest.mark.parametrize("release", ["4.57.1", "5.28.0", "6.0.0.dev0"])
def test_another_version_is_refused(monkeypatch, release):
    monkeypatch.setattr(version.transformers, "__version__", release)
    with pytest.raises(UsageError, match=f"needs transformers>=.*, not {release}"):
        version.check_version()


def test_samestep_itself_imports_none_of_these_libraries(shell):
    code = "import sys, samestep, samestep.torch; samestep.join; print(*sys.modules)"
    loaded = set(shell.run("-c", code, program=[sys.executable]).out.split())
    assert "samestep.worker.job" in loaded
    assert not loaded & {"transformers", "accelerate", "trl", "peft", "datasets", "lightning"}

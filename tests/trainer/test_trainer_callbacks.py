"""What callbacks keep in plain attributes is never lost, and never comes from other weights."""

import json
import re
from importlib.util import find_spec

import pytest

from samestep.worker.seeding import generators_kept, prepare_seed, seed_generators

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not all(map(find_spec, ["torch", "accelerate"])), reason="it needs torch"),
]

AVERAGE = """
import transformers

class Average(transformers.TrainerCallback):
    def on_train_begin(self, *_, model, **__):
        self.weight = model.weight.detach().clone()

    def on_step_end(self, *_, model, **__):
        self.weight.lerp_(model.weight.detach(), 0.1)

    def on_train_end(self, args, state, *_, **__):
        if state.is_world_process_zero:
            print("kept", self.weight.tolist())
"""
EXPORTS_A_PART = """
class Average(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
    steps = 0

    def on_step_end(self, *_, **__):
        self.steps += 1

    def on_train_end(self, args, state, *_, **__):
        if state.is_world_process_zero:
            print("kept", self.steps)

    def state(self):
        return {"args": {}, "attributes": {}}
"""
OF_A_LIBRARY = """
sys.path.append("site-packages")
from library import Average
"""
# No variable holds the trainer, or a callback.
PROGRAM = """
import os, sys
import torch, transformers
from samestep.transformers import TrainerMixin

{callback}

class Dies(transformers.TrainerCallback):
    def on_step_end(self, args, state, *_, **__):
        if state.is_world_process_zero and state.global_step == 5 and os.path.exists("kill"):
            os.unlink("kill")
            os.kill(os.getpid(), 9)

class Model(torch.nn.Linear):
    def forward(self, x):
        return {{"loss": super().forward(x).square().mean()}}

class Trainer(TrainerMixin, transformers.Trainer):
    pass

torch.manual_seed({seed})
data = [{{"x": [each / 8, 1.0]}} for each in range(16)]
args = transformers.TrainingArguments(max_steps=12, learning_rate=0.1, save_strategy="no")
Trainer(Model(2, 1), args, None, data, data, slots=2, callbacks=[Average, Dies]).train()
"""


def run(shell, *options, folder="run", code=0):
    return shell.run("run", "--coordinators", 1, *options, "--dir", folder, "train.py", code=code)


def kept(command):
    [found] = re.findall("kept (.*)", command.out)
    return found


@pytest.mark.parametrize("callback", [AVERAGE, OF_A_LIBRARY], ids=["own", "of a library"])
def test_an_average_in_a_callback_survives_a_kill_of_rank_0(shell, callback):
    (shell.folder / "site-packages").mkdir()
    (shell.folder / "site-packages" / "library.py").write_text(AVERAGE)
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    alone = run(shell, folder="alone")
    (shell.folder / "kill").touch()
    faulty = run(shell, "--workers", 3)  # With two, the survivor would be checked by a replay.
    assert not (shell.folder / "kill").exists()
    assert kept(faulty) == kept(alone)


def test_what_a_callback_does_not_export_survives_a_resume(shell):
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=EXPORTS_A_PART, seed=0))
    run(shell, "--until", 7, code=75)
    assert kept(run(shell)) == "12"


def test_a_copy_of_weights_that_rank_0_did_not_have_is_refused(shell):
    program = PROGRAM.format(callback=AVERAGE, seed='int(os.environ["RANK"])')
    (shell.folder / "train.py").write_text(program)
    assert "Average made tensors before" in run(shell, "--workers", 2, code=2).err


BASELINE = """
class Average(transformers.TrainerCallback):
    def on_init_end(self, args, *_, **__):
        args.eval_on_start = True

    def on_evaluate(self, *_, model, **__):
        self.first = model.weight.tolist()

    def on_train_end(self, *_, **__):
        print("kept", self.first)
"""


def test_eval_on_start_has_the_jobs_first_weights_in_every_process_with_no_seed(shell):
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=BASELINE, seed="torch.seed()"))
    (shell.folder / "kill").touch()
    first, second = re.findall("kept (.*)", run(shell, "--workers", 2).out)
    assert not (shell.folder / "kill").exists()
    assert first == second


REPLACES = """
class Average(transformers.TrainerCallback):
    def on_epoch_end(self, *_, model, **__):
        Trainer.in_training["trainer"].optimizer = torch.optim.SGD(model.parameters())
"""


def test_a_replaced_optimizer_is_refused_by_name(shell):
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=REPLACES, seed=0))
    assert "a new trainer.optimizer cannot be honoured" in run(shell, code=2).err


BUFFERS = """
class Average(transformers.integrations.WandbCallback):
    __module__ = "transformers.integrations"  # So its rows are not carried data.

    def __init__(self):
        self.steps = set()

    def on_train_begin(self, *_, **__):
        pass

    def on_init_end(self, args, *_, **__):
        args.logging_steps = 1

    def on_log(self, args, state, control, logs, **_):
        self.steps |= {state.global_step} if "loss" in logs else set()

    def on_train_end(self, *_, **__):
        print("kept", sorted(self.steps))
"""


def test_a_logger_that_keeps_rows_in_memory_gets_them_again_after_a_kill(shell):
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=BUFFERS, seed=0))
    (shell.folder / "kill").touch()
    assert json.loads(kept(run(shell, "--workers", 3))) == list(range(1, 13))
    assert not (shell.folder / "kill").exists()


def test_a_logger_is_shown_the_gradients(shell):
    callback = f"""{BUFFERS}
    def on_pre_optimizer_step(self, args, state, *_, model, **__):
        self.steps.add(-state.global_step * bool(model.weight.grad.any()))
"""
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    assert json.loads(kept(run(shell, "--workers", 2))) == list(range(-11, 13))


COUNTS = """
class Average(transformers.integrations.{}):
    def on_train_begin(self, *arguments, **context):
        super().on_train_begin(*arguments, **context)
        self.steps = 0

    def on_step_end(self, *_, **__):
        self.steps += 1

    def on_train_end(self, *arguments, **context):
        super().on_train_end(*arguments, **context)
        print("kept", self.steps)
"""


@pytest.mark.parametrize("library", ["TensorBoard", "Wandb"])
def test_the_programs_own_logger_keeps_its_attributes(shell, library):
    pytest.importorskip(library.lower())
    shell.environment["WANDB_MODE"] = "offline"
    callback = COUNTS.format(f"{library}Callback")
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    (shell.folder / "kill").touch()
    run(shell, "--workers", 3, "--until", 8, code=75)
    assert json.loads(kept(run(shell, "--workers", 2))) == 12


def test_and_a_list_of_its_own_holds_up_no_growth(shell):
    callback = COUNTS.format("TensorBoardCallback").replace("= 0", "= []").replace("+= 1", "+= [1]")
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    run(shell, "--until", 8, code=75)
    assert json.loads(kept(run(shell, "--workers", 2))) == [1] * 12


LISTS = """
rows = []

class Average(transformers.integrations.{library}Callback):
    def on_train_begin(self, *arguments, **context):
        super().on_train_begin(*arguments, **context)
        self.rows = []

    def on_init_end(self, args, *_, **__):
        args.logging_steps, args.eval_on_start = 1, True

    def on_log(self, args, state, control, logs, **context):
        super().on_log(args, state, control, logs=logs, **context)
        {rows}.append(state.global_step)

    def on_train_end(self, *_, **__):
        print("kept", {rows})
"""


@pytest.mark.parametrize(
    ("library", "rows", "workers"),
    [("Wandb", "self.rows", 3), ("Wandb", "rows", 2), ("TensorBoard", "self.rows", 1)],
)
def test_a_loggers_own_list_has_each_row_once(shell, library, rows, workers):
    pytest.importorskip(library.lower())
    shell.environment["WANDB_MODE"] = "offline"
    callback = LISTS.format(library=library, rows=rows)
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    (shell.folder / "kill").touch()
    run(shell, "--workers", 2, "--until", 7, code=75)
    assert json.loads(kept(run(shell, "--workers", workers))) == [*range(13), 12]


def write_buffering_library(shell):
    library = f"import transformers\nsteps = set()\n{BUFFERS}".replace("self.steps = set()", "pass")
    library = library.replace("self.steps |=", "global steps; steps |=").replace("self.", "")
    (shell.folder / "site-packages").mkdir()
    (shell.folder / "site-packages" / "library.py").write_text(library)


PASSES_ON = """
class Average(Average):
    heard = 0

    def on_log(self, args, state, control, logs, **_):
        {}
        super().on_log(args, state, control, logs)
"""


@pytest.mark.parametrize(
    ("line", "first"),
    [("self.heard += 1", 1), ("state = type(state)(global_step=state.global_step + 20)", 21)],
)
def test_a_subclass_leaves_no_gap_in_its_loggers_rows(shell, line, first):
    write_buffering_library(shell)
    callback = OF_A_LIBRARY + PASSES_ON.format(line)
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    run(shell, "--until", 7, code=75)
    assert json.loads(kept(run(shell))) == list(range(first, first + 12))


PROBES = """
outside = {{"step": 0}}

class Average(transformers.integrations.{library}Callback):
    def on_init_end(self, args, *_, **__):
        args.logging_steps = 1

    def on_step_end(self, args, state, *_, **__):
        {keep}

    def on_log(self, args, state, control, logs, model=None, **context):
        super().on_log(args, state, control, logs=logs, model=model, **context)
        if "loss" in logs:
            print("row", state.global_step, {value}, flush=True)
"""


def rows(*commands):
    return {row for each in commands for row in re.findall(r"row (\d+) (.*)", each.out)}


@pytest.mark.parametrize(
    ("keep", "value"),
    [
        ("pass", "model.weight.tolist()"),
        ("pass", "context['lr_scheduler'].last_epoch"),
        ("pass", "len(state.log_history)"),
        ("outside['step'] = state.global_step", "outside['step']"),
    ],
)
def test_an_earlier_row_gets_no_value_of_today(shell, keep, value):
    pytest.importorskip("wandb")
    shell.environment["WANDB_MODE"] = "offline"
    callback = PROBES.format(library="Wandb", keep=keep, value=value)
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    heard = rows(run(shell, "--until", 7, code=75), run(shell))
    assert sorted(int(step) for step, _ in heard) == list(range(1, 13))


@pytest.mark.parametrize(
    ("library", "value"), [("Wandb", "outside['step']"), ("TensorBoard", "os.getpid()")]
)
def test_nor_does_it_get_one_that_has_changed_since_the_last_log(shell, library, value):
    pytest.importorskip(library.lower())
    shell.environment["WANDB_MODE"] = "offline"
    keep = "outside['step'] = state.global_step // 7"
    callback = PROBES.format(library=library, keep=keep, value=value)
    callback = callback.replace("logging_steps = 1", "logging_steps = 3")
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    heard = rows(run(shell, "--until", 8, code=75), run(shell))
    assert sorted(int(step) for step, _ in heard) == [3, 6, 9, 12]


def test_nor_does_the_last_row_in_tensorboard(shell):
    pytest.importorskip("tensorboard")
    callback = PROBES.format(library="TensorBoard", keep="pass", value="outside['step']")
    callback += """
    def on_evaluate(self, *_, **__):
        outside["step"] += 1
"""
    program = PROGRAM.format(callback=callback, seed=0)
    program = program.replace("max_steps", "eval_strategy='steps', eval_steps=8, max_steps")
    (shell.folder / "train.py").write_text(program)
    heard = rows(run(shell, "--until", 9, code=75), run(shell))
    assert sorted(int(step) for step, _ in heard) == list(range(1, 13))


@pytest.mark.parametrize(
    ("library", "read"),
    [
        ("Wandb", "['eval_runtime']"),
        ("Wandb", ".get('eval_runtime')"),
        ("TensorBoard", "['eval_runtime']"),
    ],
)
def test_a_subclass_that_reads_a_timing_resumes(shell, library, read):
    pytest.importorskip(library.lower())
    shell.environment["WANDB_MODE"] = "offline"
    callback = PROBES.format(library=library, keep="pass", value=f"logs{read} >= 0")
    callback = callback.replace('"loss" in', '"eval_runtime" in logs or "eval_loss" in')
    program = PROGRAM.format(callback=callback, seed=0)
    program = program.replace("max_steps", "eval_strategy='steps', eval_steps=4, max_steps")
    program = program.replace("def forward(self, x)", "def forward(self, x, return_loss=True)")
    (shell.folder / "train.py").write_text(program)
    heard = rows(run(shell, "--until", 8, code=75), run(shell))
    assert sorted(int(step) for step, _ in heard) == [4, 8, 12]


@pytest.mark.parametrize("value", ["logs['loss']", "model.weight.tolist()"])
def test_a_kill_of_rank_0_leaves_no_gap_in_a_subclass_of_tensorboards_logger(shell, value):
    pytest.importorskip("tensorboard")
    callback = PROBES.format(library="TensorBoard", keep="pass", value=value)
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    (shell.folder / "kill").touch()
    heard = rows(run(shell, "--workers", 3))
    assert not (shell.folder / "kill").exists()
    assert sorted(int(step) for step, _ in heard) == list(range(1, 13))


def test_a_logger_that_steers_only_rank_0_is_named(shell):
    pytest.importorskip("tensorboard")
    value = "setattr(control, 'should_training_stop', state.global_step == 4)"
    callback = PROBES.format(library="TensorBoard", keep="pass", value=value)
    (shell.folder / "train.py").write_text(PROGRAM.format(callback=callback, seed=0))
    assert len(rows(run(shell, folder="alone"))) == 4
    assert "Average.on_log changes `control`" in run(shell, "--workers", 2, code=2).err


ADALORA = """
import peft, tokenizers, torch, transformers
from samestep.transformers import TrainerMixin

class Allocates(transformers.TrainerCallback):
    def on_optimizer_step(self, args, state, control, model, **_):
        model.base_model.update_and_allocate(state.global_step)
        masks.mlm_probability = 0.5 + state.global_step / 20

class Trainer(TrainerMixin, transformers.Trainer):
    pass

transformers.set_seed(0)
config = transformers.LlamaConfig(
    vocab_size=24, hidden_size=8, intermediate_size=8, num_hidden_layers=1, num_attention_heads=1
)
lora = peft.AdaLoraConfig(init_r=4, target_r=2, tinit=1, tfinal=1, total_step=12)
model = peft.get_peft_model(transformers.LlamaForCausalLM(config), lora)
data = [dict.fromkeys(["input_ids", "labels"], list(range(n, n + 8))) for n in range(16)]
args = transformers.TrainingArguments(max_steps=8, learning_rate=0.1, save_strategy="no")
words = tokenizers.Tokenizer(tokenizers.models.WordLevel({"p": 0, "m": 1}, unk_token="p"))
tokenizer = transformers.TokenizersBackend(tokenizer_object=words, pad_token="p", mask_token="m")
masks = transformers.DataCollatorForLanguageModeling(tokenizer)
Trainer(model, args, masks, data, slots=2, callbacks=[Allocates]).train()
print("kept", [x.sum().item() for x in model.base_model.rankallocator.exp_avg_ipt.values()])
"""


@pytest.mark.skipif(not find_spec("peft"), reason="it needs PEFT")
def test_the_scores_of_adalora_and_a_collators_setting_survive_a_resume(shell):
    (shell.folder / "train.py").write_text(ADALORA)
    run(shell, "--until", 5, code=75)
    assert kept(run(shell)) == kept(run(shell, folder="alone")) != "[]"


# One process makes several checks, since its imports take most of the time.
SEQ2SEQ = """
import copy
import torch, transformers
from samestep.transformers import TrainerMixin

class Growing(torch.utils.data.Dataset):
    length = 2

    def __len__(self):
        return 8

    def __getitem__(self, at):
        return {"input_ids": [torch.randint(9, ()).item()] * self.length, "labels": [at, 1]}

class Curriculum(transformers.TrainerCallback):
    def on_epoch_end(self, args, state, control, **_):
        growing.length += 1
        return copy.copy(control)

class Trainer(TrainerMixin, transformers.Seq2SeqTrainer):
    def compute_loss(self, model, inputs, **options):
        print("batch", inputs["input_ids"].tolist())
        return super().compute_loss(model, inputs, **options)

transformers.set_seed(0)
config = transformers.T5Config(vocab_size=9, d_model=8, num_layers=1, decoder_start_token_id=0)
args = transformers.Seq2SeqTrainingArguments(
    per_device_train_batch_size=2, eval_strategy="epoch", save_strategy="no",
    predict_with_generate=True, generation_max_length=4, dataloader_num_workers=1,
)
growing, held_out = Growing(), [{"input_ids": [3, 4], "labels": [5, 1]}] * 3
trainer = Trainer(
    transformers.T5ForConditionalGeneration(config), args,
    train_dataset=torch.utils.data.Subset(growing, range(8)), eval_dataset=held_out,
    compute_metrics=lambda found: {"rows": len(found.predictions)}, callbacks=[Curriculum], slots=2,
)
trainer.train()
trained = trainer.evaluate()
trainer.model = transformers.T5ForConditionalGeneration(config)
other, stock = trainer.evaluate(), trainer.predict(held_out).metrics
print("kept", [trained["eval_rows"], trained["eval_loss"], other["eval_loss"], stock["test_loss"]])
"""


def first_draw(seed):
    import torch

    with generators_kept():
        seed_generators(seed)
        return torch.randint(9, ()).item()


def test_a_changed_data_set_and_a_replaced_model_are_the_ones_that_are_used(shell):
    (shell.folder / "train.py").write_text(SEQ2SEQ)
    command = run(shell)
    batches = [json.loads(each) for each in re.findall(r"batch (\[.*)", command.out)]
    assert [len(each[0]) for each in batches] == [2] * 4 + [3] * 4 + [4] * 4
    # A worker that collates a batch itself draws what a preparer would.
    seeds = [prepare_seed(42, step, slot) for step in range(6) for slot in range(2)]
    assert [each[0][0] for each in batches] == list(map(first_draw, seeds))
    rows, trained, other, stock = json.loads(kept(command))
    assert (rows, other) == (3, pytest.approx(stock))
    assert other != pytest.approx(trained)
    carried = re.findall(
        "`(.*?)`", "".join(re.findall("the program carries (.*) from", command.err))
    )
    # The stock `prediction_step` fills that config in.
    assert carried == ["Trainer.model.generation_config", "growing.length"]

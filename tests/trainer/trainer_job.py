"""A Trainer script with a tiny model. Its one argument is JSON, with the keys of `Plan`.

With `stock` it is the stock Trainer, on the batches that samestep would choose.
"""

import dataclasses
import json
import os
import signal
import sys
import time
from pathlib import Path

import datasets
import numpy as np
import peft
import tokenizers
import torch
import transformers

import samestep
from samestep.transformers import TrainerMixin

SLOTS, SIZE, WORDS = 4, 2, 40


@dataclasses.dataclass
class Plan:
    kind: str = "lora"  # Or "sft", or "classifier".
    args: dict = dataclasses.field(default_factory=dict)
    options: dict = dataclasses.field(default_factory=dict)
    stock: bool = False
    dropout: float = 0.1
    patience: int = 0
    held_out: int = 21
    logits: bool = False  # Whether `compute_metrics` gets whole logits, which are many.
    extras: bool = False  # Whether it has the subclass and the callbacks of a demanding user.


plan = Plan(**json.loads(sys.argv[1]))
transformers.set_seed(0)
datasets.disable_progress_bars()
vocabulary = {f"w{each}": each for each in range(WORDS)}
words = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, unk_token="w2"))
words.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
tokenizer = transformers.PreTrainedTokenizerFast(
    tokenizer_object=words, pad_token="w0", eos_token="w1"
)


def sentences(count, seed, stride):
    """Held-out ones have another stride, so that their loss falls and then rises."""
    draw, rows = np.random.default_rng(seed), []
    for _ in range(count):
        first, length = draw.integers(20), draw.integers(3, 14)
        ids = [3 + int(first + stride * at) % 20 for at in range(length)]
        text = {"text": " ".join(f"w{each}" for each in ids)}
        label = {"label": int(first % 3)} if plan.kind == "classifier" else {}
        rows.append(text if plan.kind == "sft" else {"input_ids": ids, **label})
    return datasets.Dataset.from_list(rows)


def accuracy(prediction):
    guesses, labels = prediction.predictions, prediction.label_ids
    guesses = guesses.argmax(-1) if guesses.ndim > labels.ndim else guesses
    if labels.ndim > 1:
        guesses, labels = guesses[:, :-1], labels[:, 1:]
    return {"accuracy": (guesses == labels)[labels != -100].mean(), "rows": len(labels)}


def note(name, value):
    with open(name, "a") as file:
        file.write(json.dumps(value) + "\n")


class Faults(transformers.TrainerCallback):
    """A test asks for each by a file, so that the program stays the same."""

    def on_step_end(self, args, state, control, **_):
        step = state.global_step
        if state.is_world_process_zero and Path(f"kill-{step}").exists():
            Path(f"kill-{step}").rename(f"killed-{step}")
            os.kill(os.getpid(), signal.SIGKILL)
        if Path(f"hold-{step}").exists():
            Path(f"held-{step}").touch()
            with trainer.job.unhurried():
                while Path(f"hold-{step}").exists():
                    time.sleep(0.05)

    def on_prediction_step(self, args, state, control, **_):
        note("batches", os.environ.get("RANK"))


class Events(transformers.TrainerCallback):
    """Its list is carried data. It also halves a gradient, and sets a rate."""

    def __init__(self):
        self.seen = []

    def on_step_begin(self, args, state, control, optimizer, **_):
        self.seen.append(["on_step_begin", state.global_step])
        optimizer.param_groups[0]["weight_decay"] = 0.1 * (state.global_step % 3)

    def on_pre_optimizer_step(self, args, state, control, optimizer, **_):
        self.seen.append(["on_pre_optimizer_step", state.global_step])
        optimizer.param_groups[0]["params"][-1].grad[0] = 0


for event in [
    "epoch_begin",
    "epoch_end",
    "optimizer_step",
    "step_end",
    "evaluate",
    "log",
    "save",
    "train_end",
]:

    def record(self, args, state, control, event=event, **_):
        self.seen.append([event, state.global_step])

    setattr(Events, f"on_{event}", record)


config = transformers.LlamaConfig(
    vocab_size=4000 if plan.logits else WORDS,
    hidden_size=32,
    intermediate_size=64,
    num_hidden_layers=2,
    num_attention_heads=2,
    attention_dropout=plan.dropout,
    pad_token_id=0,
    num_labels=3,
)
lora = peft.LoraConfig(r=4, target_modules="all-linear", lora_dropout=plan.dropout)
settings = {
    "output_dir": "out",
    "use_cpu": True,
    "per_device_train_batch_size": SIZE,
    "per_device_eval_batch_size": 4,
    "gradient_accumulation_steps": SLOTS if plan.stock else 1,
    "max_steps": 14,
    "learning_rate": 0.02,
    "warmup_steps": 2,
    "logging_steps": 3,
    "eval_strategy": "steps",
    "eval_steps": 2,
    "save_steps": 4,
    "include_num_input_tokens_seen": "non_padding",
} | plan.args
given = {
    "train_dataset": sentences(150 if plan.kind == "sft" else 45, 1, stride=1),
    "eval_dataset": sentences(plan.held_out, 2, stride=2),
    "processing_class": tokenizer,
    "callbacks": [Faults(), *[Events()] * plan.extras],
}
if plan.patience:
    given["callbacks"].append(transformers.EarlyStoppingCallback(plan.patience))
if plan.kind == "sft":
    import trl

    base, model = trl.SFTTrainer, transformers.LlamaForCausalLM(config)
    settings = {"packing": True, "max_length": 32, "pad_to_multiple_of": None} | settings
    given |= {"args": trl.SFTConfig(**settings), "peft_config": lora}
else:
    base = transformers.Trainer
    given |= {"args": transformers.TrainingArguments(**settings), "compute_metrics": accuracy}
if plan.kind == "classifier":
    model = transformers.LlamaForSequenceClassification(config)
if plan.kind == "lora":
    model = peft.get_peft_model(transformers.LlamaForCausalLM(config), lora)
    given["data_collator"] = transformers.DataCollatorForLanguageModeling(tokenizer, mlm=False)
    if not plan.logits:
        given["preprocess_logits_for_metrics"] = lambda logits, labels: logits.argmax(-1)


class Stock(base):
    def _get_train_sampler(self, data=None):
        return SamestepsOrder(len(data))


class SamestepsOrder(torch.utils.data.Sampler):
    def __init__(self, count):
        self.count, self.epoch = count, 0

    def __len__(self):
        return self.count

    def __iter__(self):
        manifest, batch = samestep.Manifest.from_counts([self.count]), SLOTS * SIZE
        order = samestep.Order(manifest, seed=42, global_batch=batch, slots=SLOTS)
        steps, self.epoch = -(-self.count // batch), self.epoch + 1
        for step in range((self.epoch - 1) * steps, self.epoch * steps):
            yield from order.ids(step, 0, 1).tolist()


class Trainer(TrainerMixin, base):
    def compute_loss(self, model, inputs, *arguments, **options):
        if plan.extras and model.training:
            self.log({"rows": len(inputs["input_ids"])})
        return super().compute_loss(model, inputs, *arguments, **options)


if plan.stock:
    trainer = Stock(model=model, **given)
else:
    trainer = Trainer(model=model, **given, slots=SLOTS, **plan.options)
output = trainer.train()
history = list(trainer.state.log_history)
last = trainer.evaluate()
trainer.save_model("final")
if trainer.is_world_process_zero():
    events = [each.seen for each in given["callbacks"] if isinstance(each, Events)]
    result = {"history": history, "output": output, "last": last, "events": events}
    result["best"] = trainer.state.best_model_checkpoint
    note("results", result)

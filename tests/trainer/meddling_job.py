"""A Trainer script that meddles with its trainer in each of the ways that its arguments name.

With "stock" it is the stock Trainer. An epoch is one step, so both see the same records in a step.
"""

import json
import os
import signal
import sys
from pathlib import Path

import tokenizers
import torch
import transformers

from samestep.transformers import TrainerMixin

WAYS, RECORDS = set(sys.argv[1:]), 8
transformers.set_seed(0)
words = tokenizers.Tokenizer(tokenizers.models.WordLevel({"w": 0}, unk_token="w"))
tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=words, model_max_length=6)


class Records(torch.utils.data.Dataset):
    def __init__(self, stride):
        self.epoch, self.table = 0, torch.arange(400) * stride % 11

    def __len__(self):
        return RECORDS

    def __getitem__(self, at):
        ids = self.table[300 + at + self.epoch :][:6]  # A sample of the table would miss these.
        return {"ids": ids, "labels": ids.roll(-1).masked_fill(torch.arange(6) > at, -100)}


if "set_epoch" in WAYS:
    Records.set_epoch = lambda self, epoch: setattr(self, "epoch", epoch)


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        return map(Records(2).__getitem__, range(RECORDS))


def collate(rows):
    length = len(tokenizer(["w"] * 6, is_split_into_words=True, truncation=True).input_ids)
    return {x: torch.stack([y[x][:length] for y in rows]) for x in rows[0]}


class Model(torch.nn.Embedding):
    def forward(self, ids, labels, num_items_in_batch=None, **_):
        logits = super().forward(ids) * self.config.scale
        arguments = logits.flatten(0, 1), labels.flatten()
        if "by_records" in WAYS:
            loss = torch.nn.functional.cross_entropy(*arguments, reduction="sum") / len(ids)
        elif "own_mean" in WAYS:
            loss = 2 * torch.nn.functional.cross_entropy(*arguments)
        else:
            loss = torch.nn.functional.cross_entropy(*arguments, reduction="sum")
            count = num_items_in_batch
            loss = loss / (loss.new_tensor(count) if "new_count" in WAYS else count)
        noise = torch.rand(()) if "draws" in WAYS and not trainer.is_in_train else 0
        return {"loss": loss, "logits": logits.repeat(1, 1, 200 if "wide" in WAYS else 1) + noise}


class Halves(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, model, **_):
        model.weight.data[0] /= 2


class Meddles(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, model, **_):
        if "prunes" in WAYS and state.global_step == 4:
            model.weight.data[0] = 0

    def on_step_end(self, args, state, control, model, **_):
        if state.global_step != 2:
            return
        if "clip" in WAYS:
            args.max_grad_norm = 0.05
        if "config" in WAYS:
            model.config.scale = 2
        if "schedule" in WAYS:
            state.logging_steps = 2

    def on_evaluate(self, args, state, control, metrics, **_):
        if "test_set" in WAYS and state.is_world_process_zero and "eval_loss" in metrics:
            trainer.evaluate(metric_key_prefix="test")
        if "annotates" in WAYS:
            state.log_history[0].setdefault("seen", []).append(state.global_step)
            state.log_history[2]["is_latest"] = state.global_step == 2
        if "files" in WAYS and state.is_world_process_zero:
            folder = Path(f"out/checkpoint-{state.global_step}")
            folder.mkdir(exist_ok=True)
            (folder / "scores").touch()


class ChangesTable(transformers.TrainerCallback):
    def on_epoch_end(self, args, state, control, **_):
        data.table[305] = state.global_step


class ChangesTokenizer(transformers.TrainerCallback):
    def on_epoch_end(self, args, state, control, **given):
        if state.global_step == 2:
            given["processing_class"].model_max_length = 4


class AddsTokens(transformers.TrainerCallback):
    def on_epoch_end(self, args, state, control, processing_class, **_):
        if state.global_step == 2:
            processing_class.add_tokens(["z", tokenizers.AddedToken("a", lstrip=True)])
            processing_class.add_special_tokens(
                {"eos_token": "</s>", "extra_special_tokens": ["!"]}
            )
        if state.global_step == 3:
            processing_class.pad_token = "z"

    def on_train_end(self, *_, **__):
        result["tokens"] = {at: repr(x) for at, x in tokenizer.added_tokens_decoder.items()}
        result["special"] = tokenizer.special_tokens_map, tokenizer.all_special_tokens


class HandsOver(transformers.TrainerCallback):
    def on_epoch_end(self, args, state, control, **_):
        if state.global_step == 2:
            trainer.remove_callback(self)
            trainer.add_callback(Halves)


class Logs(transformers.TrainerCallback):
    def on_epoch_end(self, args, state, control, **_):
        trainer.log({"twice": 2 * state.global_step})


class KeepsHistory(transformers.TrainerCallback):
    def on_train_begin(self, args, state, control, **_):
        self.history = state.log_history

    def on_train_end(self, *_, **__):
        result["entries"] = len(self.history), type(self.history).__name__


class Baseline(transformers.TrainerCallback):
    first = 0.0

    def on_evaluate(self, args, state, control, metrics, **_):
        self.first = self.first or metrics["eval_loss"]

    def on_train_end(self, *_, **__):
        result["baseline"] = self.first


class SavedBaseline(Baseline):
    def state_dict(self):
        return {"first": self.first}

    def load_state_dict(self, saved):
        self.first = saved["first"]


def scores(found):
    if "wide" in WAYS:
        model.config.scale = 1 + trainer.state.global_step / 10
    if "report" in WAYS:
        trainer.log({"report": "text"})
    return {"recall": 1.0}


class Trainer(*[TrainerMixin] * ("stock" not in WAYS), transformers.Trainer):
    aux_loss_enabled = "aux_loss" in WAYS

    def compute_loss(self, model, inputs, return_outputs=False, **options):
        loss, outputs = super().compute_loss(model, inputs, return_outputs=True, **options)
        if "tokens" in WAYS and model.training:
            loss = loss * (1 + (self.state.num_input_tokens_seen >= 2 * 6 * RECORDS))
        if "aux_loss" in WAYS and model.training:  # As TRL adds a router's.
            loss = loss + outputs["logits"].exp().mean() / self.current_gradient_accumulation_steps
        if "rank_0_logs" in WAYS and model.training and self.is_world_process_zero():
            self.log({"mean_id": inputs["ids"].float().mean().item()})
        if "logs_by_method" in WAYS and model.training and self.is_world_process_zero():
            self.log_ids(inputs["ids"].float().mean().item())
        if "recall" in WAYS and not self.is_in_train:
            self.log({"recall": 0.25})
        return (loss, outputs) if return_outputs else loss

    def log_ids(self, mean):
        """It comes with the next loss."""
        self.log({"mean_id": mean})

    def _prepare_inputs(self, inputs):
        if "unlabelled" in WAYS and self.state.global_step == 3:
            inputs["labels"].fill_(-100)
        return super()._prepare_inputs(inputs)

    def log(self, logs, *arguments):
        if "stock" in WAYS and "mean_id" in logs:  # The mixin gives it with the next loss.
            self.mean_id = logs["mean_id"]
            return
        if "loss" in logs and hasattr(self, "mean_id"):
            logs["mean_id"] = self.mean_id
        super().log(logs, *arguments)

    def prediction_step(self, *arguments, **options):
        loss, logits, labels = super().prediction_step(*arguments, **options)
        if "boxes" in WAYS:
            labels = [transformers.BatchFeature({"boxes": labels})]
        return loss, logits, labels

    def save_model(self, *arguments, **options):
        super().save_model(*arguments, **options)
        if (request := Path(f"kill-{self.state.global_step}")).exists():
            request.unlink()
            os.kill(os.getpid(), signal.SIGKILL)


class WithOwnLoop(Trainer):
    def log(self, logs, *arguments):
        if "own_logs" in WAYS:
            logs["rank"] = self.args.process_index
        super().log(logs, *arguments)

    def evaluation_loop(self, *arguments, **options):
        output = super().evaluation_loop(*arguments, **options)
        output.metrics["eval_rows"] = output.num_samples
        return output


BEST = {"metric_for_best_model": "loss", "save_total_limit": 2}
SETTINGS = {
    "best": BEST | {"load_best_model_at_end": True},
    "best_by_epoch": BEST | {"eval_strategy": "epoch", "save_steps": 1},
    "balance": {"max_steps": 16, "eval_strategy": "no"},
    "rare_saves": {"save_steps": 4},
    "unlabelled": {"optim": "adamw_torch", "learning_rate": 0.1},
    "fast": {"learning_rate": 3.0},
    "longer": {"max_steps": 10, "warmup_steps": 3, "lr_scheduler_type": "linear"},
    "linear": {"warmup_steps": 3, "lr_scheduler_type": "linear"},
    "loaders": {"dataloader_num_workers": 1},
    "persistent": {"dataloader_num_workers": 1, "dataloader_persistent_workers": True},
    "baseline": {"eval_on_start": True},
    "saved_baseline": {"eval_on_start": True},
    "boxes": {"eval_do_concat_batches": False},
    "compiled": {"torch_compile": True, "torch_compile_backend": "aot_eager"},
}
CALLBACKS = {
    "table": ChangesTable,
    "tokenizer": ChangesTokenizer,
    "vocabulary": AddsTokens,
    "logs": Logs,
    "history": KeepsHistory,
    "baseline": Baseline,
    "saved_baseline": SavedBaseline,
    "callbacks": HandsOver,
}
settings = {
    "use_cpu": True,
    "disable_tqdm": True,
    "per_device_train_batch_size": RECORDS if "stock" in WAYS else 2,
    "per_device_eval_batch_size": 3,
    "max_steps": 8,
    "optim": "sgd",
    "learning_rate": 2.0,
    "lr_scheduler_type": "constant",
    "logging_steps": 1,
    "eval_strategy": "steps",
    "eval_steps": 2,
    "save_steps": 2,
    "include_num_input_tokens_seen": "all",
} | {name: x for way in sorted(WAYS & SETTINGS.keys()) for name, x in SETTINGS[way].items()}
model, data, result = Model(11, 11), Records(1), {}
model.weight.data /= 100  # So the held-out loss only rises.
model.config, model.main_input_name = transformers.PretrainedConfig(scale=1), "ids"
trainer = (WithOwnLoop if "own_loop" in WAYS else Trainer)(
    model,
    transformers.TrainingArguments("out", **settings),
    collate,
    data,
    Stream() if "stream" in WAYS else Records(2),
    processing_class=tokenizer,
    compute_metrics=scores if WAYS & {"wide", "recall", "boxes", "report"} else None,
    callbacks=[Meddles, *(each for way, each in CALLBACKS.items() if way in WAYS)],
    **{} if "stock" in WAYS else {"slots": 4, "balance": "balance" in WAYS},
)
trainer.train()
result |= {"history": trainer.state.log_history[:], "best": trainer.state.best_model_checkpoint}
predictions = [trainer.predict(trainer.eval_dataset) for _ in range(2)]
result["metrics"], result["weights"] = predictions[0].metrics, model.weight.tolist()
result["draws"] = len({each.predictions[0].tobytes() for each in predictions})
if trainer.is_world_process_zero():
    Path("result").write_text(json.dumps(result))

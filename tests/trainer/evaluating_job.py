"""A Trainer that evaluates 25 batches twice. Its argument is the kind of script."""

import json
import sys

import datasets
import numpy as np
import torch
import transformers
from forward_passes import note

from samestep.transformers import TrainerMixin

kind = sys.argv[1]
transformers.set_seed(0)


def rows(count, seed):
    draw, found = np.random.default_rng(seed), []
    for at in range(count):
        ids = draw.integers(3, 40, 20 if kind == "rope" and at == 25 else draw.integers(3, 9))
        labels = int(ids[0] % 3) if kind == "classifier" else [*ids.tolist(), *[-100] * 20][:20]
        found.append({"input_ids": ids.tolist(), "labels": labels})
    return datasets.Dataset.from_list(found)


def collate(batch):
    ids = torch.nn.utils.rnn.pad_sequence([torch.tensor(x["input_ids"]) for x in batch], True)
    labels = torch.tensor([each["labels"] for each in batch])
    if kind == "drawing":
        ids = ids * (torch.rand(ids.shape) > 0.2)
    return {"input_ids": ids, "labels": labels[:, : ids.shape[1]] if labels.ndim > 1 else labels}


def scores(prediction):
    weights = np.arange(len(prediction.label_ids)) * (1 + prediction.label_ids)
    return {"sum": float(weights @ prediction.predictions.astype(float).sum(1))}


rope = {"rope_type": "dynamic", "factor": 4.0, "rope_theta": 10.0} if kind == "rope" else None
config = transformers.LlamaConfig(
    vocab_size=40,
    hidden_size=16,
    intermediate_size=16,
    num_hidden_layers=1,
    num_attention_heads=2,
    pad_token_id=0,
    num_labels=3,
    initializer_range=0.5,
    max_position_embeddings=9 if rope else 32,
    rope_parameters=rope,
)
settings = {"output_dir": "out", "use_cpu": True, "max_steps": 2, "save_strategy": "no"}
settings |= {"eval_strategy": "steps", "eval_steps": 1, "per_device_eval_batch_size": 2}
given = {"train_dataset": rows(24, 1), "eval_dataset": rows(49, 2), "data_collator": collate}
base, arguments = transformers.Trainer, transformers.TrainingArguments
if kind == "classifier":
    model, given["compute_metrics"] = transformers.LlamaForSequenceClassification(config), scores
else:
    model = transformers.LlamaForCausalLM(config)
if kind == "sft":
    import tokenizers
    import trl

    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({"a": 0, "b": 1}, unk_token="a"))
    given["processing_class"] = transformers.PreTrainedTokenizerFast(
        tokenizer_object=words, pad_token="a", eos_token="b"
    )
    base, arguments = trl.SFTTrainer, trl.SFTConfig
    del given["data_collator"]
    for name in "train_dataset", "eval_dataset":
        given[name] = given[name].remove_columns("labels")
model.model.norm.register_forward_hook(note)
if kind == "hooked":
    model.model.norm.register_forward_hook(lambda *_: None)


class Trainer(TrainerMixin, base):
    pass


trainer = Trainer(model=model, args=arguments(**settings), **given, slots=3)
trainer.train()
if trainer.is_world_process_zero():
    with open("results", "w") as file:
        json.dump(trainer.state.log_history, file)

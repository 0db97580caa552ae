"""A small BERT classifier with checkpointed layers, evaluated by all ranks together."""

import torch
import transformers
import trial

import samestep

torch.manual_seed(0)


def outputs(part):
    return model(torch.from_numpy(trial.TOKENS[part.ids]), labels=trial.batch(part)[1])


@torch.no_grad()
def measure(part):
    return {"loss": outputs(part).loss * len(part.ids)}


sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_labels": 3}
config = transformers.BertConfig(vocab_size=50, num_attention_heads=2, **sizes)
model = transformers.BertForSequenceClassification(config).train()
model.gradient_checkpointing_enable()
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
with samestep.join(trial.DATA, state={"model": model, "optimizer": optimizer}, **trial.JOB) as job:
    for step, _ in samestep.torch.backward(job, model, lambda part: outputs(part).loss):
        trial.maybe_die(step)
        optimizer.step()
        if step.number % 10 == 9:
            model.eval()
            print(job.evaluate(trial.DATA, measure, batch=125, name="all")["loss"].item())
            model.train()
trial.report(job, model)

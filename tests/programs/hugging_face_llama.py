"""A small Llama from transformers, with that library's schedule, samples and exported folder."""

import torch
import transformers
import trial

import samestep

torch.manual_seed(0)


def loss(part):
    tokens = torch.from_numpy(trial.TOKENS[part.ids])
    return model(tokens, labels=tokens).loss


sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
config = transformers.LlamaConfig(vocab_size=50, num_attention_heads=2, **sizes)
model = transformers.LlamaForCausalLM(config)
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
schedule = transformers.get_cosine_schedule_with_warmup(optimizer, 3, 20)
state = {"model": model, "optimizer": optimizer, "schedule": schedule}
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for step, mean in samestep.torch.train(job, model, optimizer, loss, clip=1.0):
        trial.maybe_die(step)
        schedule.step()
        if job.rank == 0 and step.number % 10 == 9:
            sample = model.generate(torch.tensor([[3]]), max_new_tokens=3, do_sample=False)
            print(mean.item(), sample.tolist())
            model.save_pretrained(f"checkpoint-{step.number}")
trial.report(job, model)

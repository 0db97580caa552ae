"""Fine-tune a Hugging Face language model on lines of text. It needs `transformers`.

python examples/prepare_corpus.py corpus
samestep index corpus -o corpus.json
samestep run --workers 4 --dir run examples/finetune.py --output tuned
"""

import argparse
import hashlib
import tempfile
from pathlib import Path

import torch
import transformers

import samestep
import samestep.torch


def export(folder, model, tokenizer):
    """Writes the files elsewhere and renames them, so that no crash can leave half of one."""
    folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=folder, prefix=".draft-") as draft:
        model.save_pretrained(draft)
        tokenizer.save_pretrained(draft)
        for file in Path(draft).iterdir():
            file.replace(folder / file.name)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--model", default="distilbert/distilgpt2", help="a hub name or a folder")
    parser.add_argument("--manifest", default="corpus.json")
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--batch", type=int, default=32)
    parser.add_argument("--slots", type=int, default=4, help="fixes the result at any world size")
    parser.add_argument("--output", help="a folder for the tuned model")
    args = parser.parse_args()

    transformers.logging.disable_progress_bar()
    tokenizer = transformers.AutoTokenizer.from_pretrained(args.model)
    tokenizer.pad_token = tokenizer.eos_token
    model = transformers.AutoModelForCausalLM.from_pretrained(args.model).train()
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4, fused=True)
    scheduler = transformers.get_linear_schedule_with_warmup(optimizer, 4, args.steps)

    def mean_loss(part):
        lines = [record.decode().strip() + "\n" for record in part.records]
        batch = tokenizer(lines, padding=True, truncation=True, max_length=64, return_tensors="pt")
        labels = batch.input_ids.masked_fill(batch.attention_mask == 0, -100)
        # The loss is a mean over tokens, so slots are weighted by tokens and not by lines.
        return model(**batch, labels=labels).loss, (labels[:, 1:] != -100).sum()

    with samestep.join(
        args.manifest,
        seed=7,
        global_batch=args.batch,
        steps=args.steps,
        slots=args.slots,
        balance=True,
        state={"model": model, "optimizer": optimizer, "scheduler": scheduler},
    ) as job:
        for step, loss in samestep.torch.train(job, model, optimizer, mean_loss, clip=1.0):
            scheduler.step()
            if job.rank == 0:
                print(f"step {step.number:5}  loss {loss:.4f}")
        if job.rank == 0:
            digest = hashlib.sha256()
            for tensor in model.state_dict().values():
                digest.update(tensor.flatten().view(torch.uint8).numpy())  # NumPy has no bfloat16.
            print(f"weights {digest.hexdigest()[:16]}")
            if args.output:
                export(Path(args.output), model, tokenizer)


if __name__ == "__main__":
    main()

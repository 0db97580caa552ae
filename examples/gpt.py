"""Pre-train a small GPT on token files, with dropout, AdamW, a schedule and clipping.

python examples/prepare_corpus.py tokens --tokens
samestep index tokens -o tokens.json --format tokens --dtype uint16 --window 129
samestep run --workers 4 --dir run examples/gpt.py
"""

import argparse
import hashlib
import math

import numpy as np
import torch
from torch import nn
from torch.nn import functional

import samestep
import samestep.torch


class Block(nn.Module):
    def __init__(self, width, dropout):
        super().__init__()
        self.heads = max(1, width // 64)
        self.attention_in = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.attention_out = nn.Sequential(nn.Linear(width, width), nn.Dropout(dropout))
        self.mlp = nn.Sequential(
            nn.LayerNorm(width),
            nn.Linear(width, 4 * width),
            nn.GELU(),
            nn.Linear(4 * width, width),
            nn.Dropout(dropout),
        )

    def forward(self, x):
        q, k, v = self.attention_in(x).unflatten(2, (3, self.heads, -1)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(q, k, v, is_causal=True)
        x = x + self.attention_out(attended.transpose(1, 2).flatten(2))
        return x + self.mlp(x)


class GPT(nn.Module):
    def __init__(self, *, layers, width, vocabulary=256, context=1024, dropout=0.1):
        super().__init__()
        self.tokens = nn.Embedding(vocabulary, width)
        self.positions = nn.Embedding(context, width)
        self.blocks = nn.Sequential(*(Block(width, dropout) for _ in range(layers)))
        self.norm = nn.LayerNorm(width)
        self.head = nn.Linear(width, vocabulary, bias=False)
        self.head.weight = self.tokens.weight
        for embedding in (self.tokens, self.positions):
            nn.init.normal_(embedding.weight, std=0.02)

    def forward(self, windows):
        """The mean loss of predicting each token of the windows from those before it."""
        inputs, targets = windows[:, :-1], windows[:, 1:]
        x = self.tokens(inputs) + self.positions(torch.arange(inputs.shape[1]))
        logits = self.head(self.norm(self.blocks(x)))
        return functional.cross_entropy(logits.flatten(0, 1), targets.flatten())


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--manifest", default="tokens.json")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--batch", type=int, default=32)
    parser.add_argument("--slots", type=int, default=8, help="fixes the result at any world size")
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--width", type=int, default=128)
    parser.add_argument("--vocabulary", type=int, default=256)
    parser.add_argument("--shard", action="store_true", help="divide AdamW's state among machines")
    args = parser.parse_args()

    def warm_up_then_cosine(step):
        return min((step + 1) / 20, 0.55 + 0.45 * math.cos(math.pi * step / args.steps))

    torch.manual_seed(0)
    model = GPT(layers=args.layers, width=args.width, vocabulary=args.vocabulary)
    optimizer = torch.optim.AdamW(model.parameters(), lr=2e-3, weight_decay=0.1)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, warm_up_then_cosine)

    def mean_loss(part):
        return model(torch.from_numpy(np.stack(part.records).astype(np.int64)))

    with samestep.join(
        args.manifest,
        seed=7,
        global_batch=args.batch,
        steps=args.steps,
        slots=args.slots,
        balance=True,
        state={"model": model, "optimizer": optimizer, "scheduler": scheduler},
    ) as job:
        steps = samestep.torch.train(job, model, optimizer, mean_loss, clip=1.0, shard=args.shard)
        for step, loss in steps:
            scheduler.step()
            if job.rank == 0 and (step.number % 20 == 0 or step.number == args.steps - 1):
                print(f"step {step.number:5}  loss {loss:.4f}")
        if job.rank == 0:
            data = b"".join(tensor.numpy().tobytes() for tensor in model.state_dict().values())
            print(f"weights {hashlib.sha256(data).hexdigest()[:16]}")


if __name__ == "__main__":
    main()

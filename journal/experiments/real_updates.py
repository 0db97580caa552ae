"""Saves what a sharded step sends, from real training: python real_updates.py FOLDER

A GPT of 5.6 million parameters learns the words of Python's library with AdamW at 3e-4. Its master
weights are float32, and its passes see them as bfloat16. At some steps FOLDER gets the master
weights before and after, and the float32 gradients of eight slots.
"""

import re
import sys
import sysconfig
from collections import Counter
from pathlib import Path

import numpy as np
import torch

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from gpt import GPT

WORDS, CONTEXT, SLOTS, SAVED = 4608, 128, 8, (0, 10, 100, 199)

files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
words = [x for file in files for x in re.findall(r"\w+|\S", file.read_text(errors="replace"))]
codes = {word: at + 1 for at, (word, _) in enumerate(Counter(words).most_common(WORDS - 1))}
tokens = torch.tensor([codes.get(word, 0) for word in words])
torch.manual_seed(1)
model = GPT(layers=4, width=256, vocabulary=WORDS, context=CONTEXT, dropout=0)
model.head = torch.nn.Linear(256, WORDS, bias=False)
seen = list(model.parameters())
for each in seen:
    if each.ndim == 2:
        torch.nn.init.normal_(each, std=0.02)
master = torch.nn.utils.parameters_to_vector(seen).detach()
optimizer = torch.optim.AdamW([master], lr=3e-4, betas=(0.9, 0.95), weight_decay=0.1)


def gradient(rows):
    starts = torch.randint(len(tokens) - CONTEXT - 1, (rows, 1))
    loss = model(tokens[starts + torch.arange(CONTEXT + 1)])
    return torch.cat([each.flatten() for each in torch.autograd.grad(loss, seen)])


for step in range(max(SAVED) + 1):
    torch.nn.utils.vector_to_parameters(master.bfloat16().float(), seen)
    before, master.grad = master.clone(), gradient(SLOTS)
    torch.nn.utils.clip_grad_norm_([master], 1.0)
    optimizer.step()
    if step in SAVED:
        slots = torch.stack([gradient(1) for _ in range(SLOTS)])
        np.savez(f"{sys.argv[1]}/{step:03}.npz", before=before, after=master, slots=slots)

"""Train a tokenizer on the `text` of JSON Lines files, and write their tokens. See the tutorial."""

import json
import sys
from pathlib import Path

import numpy as np
from tokenizers import ByteLevelBPETokenizer

lines = [line for name in sys.argv[1:] for line in Path(name).read_bytes().splitlines()]
texts = [json.loads(line)["text"] for line in lines if line.strip()]
splits = {"train": [text for n, text in enumerate(texts) if n % 100], "held_out": texts[::100]}

tokenizer = ByteLevelBPETokenizer()
tokenizer.train_from_iterator(splits["train"], 2048, show_progress=False, special_tokens=["<end>"])
tokenizer.save("tokenizer.json")

for name, documents in splits.items():
    encoded = tokenizer.encode_batch([document + "<end>" for document in documents])
    tokens = np.concatenate([np.array(each.ids, np.uint16) for each in encoded])
    np.save(f"{name}.npy", tokens)
    print(f"{name}.npy: {len(tokens):,} tokens")

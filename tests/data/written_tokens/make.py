"""Writes the folders here with each format's own library. The tests only read them.

Made with fairseq 0.12.2, megatron-core 0.16.1 and litdata 0.2.78.
"""

import os
import sys
from pathlib import Path

import numpy as np
import torch

SEQUENCES = [list(range(70_000, 70_001 + n)) for n in range(12)]


def fairseq():
    from fairseq.data.indexed_dataset import make_builder

    for kind in ("mmap", "lazy"):
        os.mkdir(f"fairseq_{kind}")
        builder = make_builder(f"fairseq_{kind}/train.bin", kind, vocab_size=100_000)
        for sequence in SEQUENCES:
            builder.add_item(torch.tensor(sequence))
        builder.finalize(f"fairseq_{kind}/train.idx")


def megatron():
    """A multimodal index has one more list, and this one is merged from two others."""
    from megatron.core.datasets.indexed_dataset import IndexedDatasetBuilder

    os.mkdir("megatron_merged")
    merged = IndexedDatasetBuilder("megatron_merged/all.bin", np.int32, multimodal=True)
    for part in (SEQUENCES[:5], SEQUENCES[5:]):
        builder = IndexedDatasetBuilder("part.bin", np.int32, multimodal=True)
        builder.add_document(np.concatenate(part), list(map(len, part)), [1] * len(part))
        builder.finalize("part.idx")
        merged.add_index("part")
        os.remove("part.bin")
        os.remove("part.idx")
    merged.finalize("megatron_merged/all.idx")


def litdata():
    from litdata.streaming import Cache, TokensLoader

    cache = Cache("litdata", chunk_size=1000, item_loader=TokensLoader())
    for number, sequence in enumerate(SEQUENCES):
        cache[number] = torch.tensor(sequence, dtype=torch.int32)
    cache.done()
    cache.merge()


if __name__ == "__main__":
    os.chdir(Path(__file__).parent)
    for writer in (fairseq, megatron, litdata):
        if writer.__name__ in sys.argv[1:]:
            writer()

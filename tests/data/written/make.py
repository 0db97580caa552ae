"""Writes the files in this folder with each format's own library. The tests only read them.

Made with megatron-core 0.16.1, webdataset 1.0.2, datasets 5.2.0 and polars 2.2.0.
"""

import os
import sys
from pathlib import Path

ROWS = {"text": [f"row {n} é" for n in range(25)], "tokens": [[n] * (n % 4) for n in range(25)]}


def megatron():
    import numpy as np
    import torch
    from megatron.core.datasets.indexed_dataset import IndexedDatasetBuilder

    for name, dtype in (("megatron16", np.uint16), ("megatron32", np.int32)):
        builder = IndexedDatasetBuilder(f"{name}.bin", dtype=dtype)
        for n in range(25):
            builder.add_item(torch.arange(n) + 60000)
            if n % 3 == 0:
                builder.end_document()
        builder.finalize(f"{name}.idx")


def webdataset():
    from webdataset import TarWriter

    with TarWriter("webdataset.tar.gz", mtime=0) as out:
        for n in range(25):
            key = f"v1.0/{'long' * 40 * (n % 2)}é{n}"
            out.write({"__key__": key, "txt": f"row {n}", "seg.bin": bytes([n]) * 100 * n})


def datasets():
    from datasets.arrow_writer import ArrowWriter

    with ArrowWriter(path="datasets.arrow") as out:
        for start in range(0, 25, 10):
            out.write_batch({name: values[start : start + 10] for name, values in ROWS.items()})
        out.finalize()


def polars():
    from polars import DataFrame

    DataFrame(ROWS).write_parquet("polars.parquet", row_group_size=10)
    DataFrame(ROWS).write_ipc("polars.arrow", compression="zstd")


if __name__ == "__main__":
    os.chdir(Path(__file__).parent)
    for writer in (megatron, webdataset, datasets, polars):
        if writer.__name__ in sys.argv[1:]:
            writer()

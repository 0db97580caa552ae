"""Writes the corpora in this folder and indexes them. Run it with samestep 0.2.0.

`expected.json` has each manifest's fingerprint and records, as that release gave them.
"""

import json
import os
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from samestep.data.index import build
from samestep.data.manifest import Manifest
from samestep.data.reader import Reader


def plain(value):
    return value.decode() if isinstance(value, bytes) else value.tolist()


if __name__ == "__main__":
    os.chdir(Path(__file__).parent)
    for folder in ("tokens", "lines", "megatron", "rows"):
        os.mkdir(folder)
    for name, tokens in {"a": range(23), "b": range(23, 26), "c": range(26, 45)}.items():
        np.save(f"tokens/{name}.npy", np.array(tokens, np.uint16))
    Path("lines/a.txt").write_text("".join(f"line {n}\n" for n in range(40)))
    for ending in ("bin", "idx"):  # Its first sequence is empty, so its first entry is all zeros.
        shutil.copy(f"../written/megatron16.{ending}", "megatron")
    pq.write_table(pa.table({"n": range(20)}), "rows/a.parquet", row_group_size=2)
    manifests = {
        "tokens": build(["tokens"], "tokens.json", window=8, stride=7),
        "lines": build(["lines"], "lines.json"),
        "megatron": build(["megatron"], "megatron.json"),
        "rows": build(["rows"], "rows.json"),
    }
    manifests["mix"] = Manifest.mix({name: (manifests[name], 1) for name in ("tokens", "rows")})
    manifests["mix"].save("mix.json")
    expected = {
        name: [manifest.fingerprint, Reader(manifest).read(np.arange(manifest.records))]
        for name, manifest in manifests.items()
    }
    Path("expected.json").write_text(json.dumps(expected, default=plain) + "\n")

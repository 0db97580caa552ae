"""Indexes corpora into 1f57569/, as manifests of version 2. Run it with that release."""

import gzip
import json
import os
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from make import plain

from samestep.data.index import build
from samestep.data.manifest import Manifest
from samestep.data.reader import Reader

(here := Path(__file__).with_name("1f57569")).mkdir()
os.chdir(here)
pq.write_to_dataset(pa.table({"n": range(6), "lang": ["de", "en"] * 3}), "hive", ["lang"])
Path("packed.jsonl.gz").write_bytes(gzip.compress(b'{"n": 1}\n{"n": 2}\n', mtime=0))
manifests = {
    "tokens": build(["../tokens"], "tokens.json", window=8, stride=7),
    "lines": build(["../lines"], "lines.json"),
    "megatron": build(["../megatron"], "megatron.json"),
    "rows": build(["../rows"], "rows.json"),
    "hive": build(["hive"], "hive.json"),
    "delta": build(["../../folders/delta"], "delta.json"),
    "packed": build(["packed.jsonl.gz"], "packed.json"),
}
manifests["mix"] = Manifest.mix({"a": (manifests["tokens"], 1), "b": (manifests["hive"], 3)})
manifests["mix"].save("mix.json")
for path in Path().glob("*.json"):  # The folder in which it was saved says nothing to others.
    path.write_text(path.read_text().replace(str(Path.cwd()), "/saved"))
expected = {
    name: [manifest.fingerprint, Reader(manifest).read(np.arange(manifest.records))]
    for name, manifest in manifests.items()
}
Path("expected.json").write_text(json.dumps(expected, default=plain) + "\n")

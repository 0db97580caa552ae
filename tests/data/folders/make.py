"""Writes the folders beside this file with their own libraries, for `test_metadata.py`.

They were made with datasets 5.3.0 and deltalake 1.8.0. Row n is `{"n": n}`.
"""

import os
from pathlib import Path

import datasets
import deltalake
import pyarrow as pa


def rows(start, stop):
    return {"n": list(range(start, stop))}


os.chdir(Path(__file__).parent)

# Rows 0 to 3, among the shards of an earlier save and the cache of a `map`.
datasets.Dataset.from_dict(rows(50, 60)).save_to_disk("saved")
datasets.Dataset.from_dict(rows(0, 4)).save_to_disk("saved", num_shards=2)
datasets.load_from_disk("saved").map(lambda row: {"n": row["n"] + 100})

# Rows 0, 1, 2, 4 and 5, after a delete, a checkpoint and another delete.
for start in (0, 4):
    table = pa.table(rows(start, start + 4) | {"kind": ["a b"] * 4})
    deltalake.write_deltalake("delta", table, mode="append", partition_by=["kind"])
deltalake.DeltaTable("delta").delete("n = 3")
deltalake.DeltaTable("delta").create_checkpoint()
deltalake.DeltaTable("delta").delete("n > 5")

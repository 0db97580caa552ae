"""Writes the files in this folder with each format's own library. The tests only read them.

Made with megatron-core 0.16.1, webdataset 1.0.2, datasets 5.2.0, polars 2.2.0, flatbuffers and
pyarrow 27, and `typed` with datasets 5.3.0, pandas 3.1.2 and duckdb 2.0.1 too.
`version1` needs the `samestep` command of release 0.2.0.
"""

import os
import subprocess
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


def typed():
    """For each library, the types of its own that it stores in some special way."""
    import datasets
    import duckdb
    import pandas as pd
    import polars as pl

    kinds = {"pet": pl.Categorical, "pets": pl.List(pl.Enum(["dog", "cat"]))}
    frame = pl.DataFrame({"pet": ["cat", None], "pets": [["cat", "dog"], None]}, kinds)
    frame.write_ipc_stream("typed-polars.arrows", compat_level=pl.CompatLevel.newest())
    months, times = pd.period_range("1970-02", periods=2, freq="M"), pd.to_datetime([1, 1000])
    pd.DataFrame({"month": months, "when": times}).to_parquet("typed-pandas.parquet")
    features = datasets.Features({"grid": datasets.Array2D((1, 2), "int8")})
    grids = datasets.Dataset.from_dict({"grid": [[[1, 2]], [[3, 4]]]}, features)
    grids.to_parquet("typed-datasets.parquet")
    row = f"'{5:032}'::uuid id, 'infinity'::date due, map(['a'], [1]) counts"
    duckdb.sql(f"copy (select {row}) to 'typed-duckdb.parquet'")


def big_endian():
    """pyarrow writes only its machine's byte order, so the schema is built from Schema.fbs."""
    import flatbuffers
    import numpy as np
    import pyarrow as pa

    out = flatbuffers.Builder()

    def table(*fields):
        out.StartObject(len(fields))
        for slot, field in enumerate(fields):
            if field:
                getattr(out, f"Prepend{field[0]}Slot")(slot, field[1], 0)
        return "UOffsetTRelative", out.EndObject()

    def vector(*tables):
        out.StartVector(4, len(tables), 4)
        for _, offset in reversed(tables):
            out.PrependUOffsetTRelative(offset)
        return "UOffsetTRelative", out.EndVector()

    def field(name, code, kind, *children):
        name = "UOffsetTRelative", out.CreateString(name)
        return table(name, ("Bool", True), ("Uint8", code), kind, None, vector(*children))

    item = field("item", 2, table(("Int32", 32), ("Bool", True)))
    schema = table(("Int16", 1), vector(field("tokens", 12, table(), item)))
    out.Finish(table(("Int16", 4), ("Uint8", 1), schema)[1])
    head = bytes(out.Output()) + bytes(-len(out.Output()) % 8)
    batch = pa.record_batch({"tokens": pa.array(ROWS["tokens"], pa.list_(pa.int32()))}).serialize()
    body = pa.ipc.read_message(batch).body  # It holds nothing but 32-bit numbers.
    rows = batch.to_pybytes()[: -body.size] + np.frombuffer(body, "<i4").byteswap().tobytes()
    Path("big-endian.arrows").write_bytes(
        b"\xff" * 4 + len(head).to_bytes(4, "little") + head + rows
    )


def version1():
    """Files of each kind that release 0.2.0 treated differently, with the manifests it made."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    os.makedirs("version1", exist_ok=True)
    os.chdir("version1")
    plain = pa.table(ROWS)
    coded = plain.set_column(0, "text", plain["text"].dictionary_encode())
    tag = {"ARROW:extension:name": "test.tagged", "ARROW:extension:metadata": ""}
    tokens = pa.list_(pa.field("item", pa.int64(), metadata=tag))
    tagged = plain.cast(
        pa.schema([pa.field("text", pa.string(), metadata=tag), ("tokens", tokens)])
    )
    big = plain.append_column("pad", pa.array(["x" * 700_000] * 25))
    pq.write_table(plain, "rows.parquet", row_group_size=10)
    pq.write_table(big, "copied.parquet", use_dictionary=False, compression="zstd")
    for name, rows in {
        "rows.arrows": plain,
        "copied.arrows": coded,
        "tagged.arrows": tagged,
        "coded.feather": coded,
    }.items():
        start = pa.ipc.new_file if name.endswith("feather") else pa.ipc.new_stream
        with start(name, rows.schema) as out:
            out.write_table(rows, 10)
    for name in sorted(os.listdir()):
        subprocess.run(["samestep", "index", name, "-o", f"{name}.json"], check=True)
    subprocess.run(
        ["samestep", "index", "rows.arrows", "--columns=text", "-o", "text.json"], check=True
    )
    os.chdir("..")


if __name__ == "__main__":
    os.chdir(Path(__file__).parent)
    for writer in (megatron, webdataset, datasets, polars, typed, big_endian, version1):
        if writer.__name__ in sys.argv[1:]:
            writer()

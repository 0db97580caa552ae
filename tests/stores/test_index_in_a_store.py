"""`index` makes of a store's objects what it makes of the same files on a disk."""

import gzip
import io
import json
import shutil
import tarfile

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.stores.test_stores import server, store  # noqa: F401

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not shutil.which("weed"), reason="it needs SeaweedFS"),
]


def lines(folder):
    for n in range(3):
        text = "".join(json.dumps({"text": f"{n} {x}" * (x % 90)}) + "\n" for x in range(2000))
        (folder / f"{n}.jsonl").write_text(text)
    (folder / "3.jsonl.gz").write_bytes(gzip.compress(text.replace("2", "3").encode()))
    (folder / "README.md").write_text("It is no data.")
    return ()


def tokens(folder):
    for n in range(2):
        np.save(folder / f"{n}.npy", np.random.default_rng(n).integers(50_000, size=100_001))
    return "--window", 64


def tar(folder):
    with tarfile.open(folder / "0.tar", "w") as archive:
        for n in range(200):
            (member := tarfile.TarInfo(f"{n}.txt")).size = 7 * n
            archive.addfile(member, io.BytesIO(b"sample " * n))
    return ()


def arrow(folder):
    rows = pa.table({"n": range(5000)})
    with pa.ipc.new_stream(folder / "rows.arrow", rows.schema) as writer:
        writer.write_table(rows, 500)
    return ()


def delta(folder):
    """Only its log tells that one file has been deleted."""
    (folder / "lang=en").mkdir()
    for name in "live", "deleted":
        pq.write_table(pa.table({"text": [name] * 500}), folder / f"lang=en/{name}.parquet")
    fields = [{"name": name, "type": "string"} for name in ("text", "lang")]
    actions = [
        {"metaData": {"schemaString": json.dumps({"fields": fields})}},
        {"add": {"path": "lang=en/live.parquet", "partitionValues": {"lang": "en"}}},
    ]
    (folder / "_delta_log").mkdir()
    (folder / f"_delta_log/{0:020}.json").write_text("\n".join(map(json.dumps, actions)))
    return ()


@pytest.mark.parametrize(
    ("write", "part"),
    [(lines, ""), (lines, "/1.jsonl"), (tokens, ""), (tar, ""), (arrow, ""), (delta, "/lang=en")],
)
def test_a_job_reads_the_same_records(shell, store, write, part):  # noqa: F811
    options = *write(store.data), "--in-blocks"
    store.upload()
    here = shell.run("index", f"data{part}", "-o", "web.json", *options).out
    url = f"{store.url}/index/web.json"
    there = shell.run("index", f"{store.url}/data{part}", "-o", url, *options)
    assert there.out == here.replace("web.json", url) and store.url in there.err
    assert [each.name for each in shell.folder.glob("web.json?*")] == ["web.json.samestep"]
    store.train("a", ".")
    shutil.rmtree(store.data)
    shell.run("index", "--mix", f"{url}=1", "-o", f"{store.url}/web.json")
    store.train("b", store.url)
    assert store.weights("a") == store.weights("b")


def test_a_refusal_names_the_object_and_no_object_is_lost(shell, store):  # noqa: F811
    lines(store.data)
    (store.data / "4.jsonl").write_text('{"text": "cut')
    store.upload()
    corpus = f"{store.url}/data"
    assert f"cannot index {corpus}/4.jsonl: line 1" in shell.run("index", corpus, code=1).err
    assert "no such object" in shell.run("index", f"{store.url}/dat", code=1).err
    assert "not a manifest" in shell.run("index", corpus, "-o", f"{corpus}/0.jsonl", code=2).err
    assert "8,000 records" in shell.run("index", corpus, "--exclude", "4.*").out

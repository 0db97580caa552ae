"""Folders with no metadata: what their names and first lines say must make one corpus."""

import gzip
import io
import json
import os
import re
import shlex
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError, UsageError

WRITTEN = Path(__file__).parent / "written"


def lines(*texts, field="text", **others):
    return "".join(json.dumps({**others, field: text}) + "\n" for text in texts).encode()


def parquet(*numbers, **options):
    pq.write_table(pa.table({"n": numbers}), out := io.BytesIO(), **options)
    return out.getvalue()


def tar(*names):
    with tarfile.open(fileobj=(out := io.BytesIO()), mode="w") as archive:
        for name in names:
            member = tarfile.TarInfo(name)
            member.size = len(name)
            archive.addfile(member, io.BytesIO(name.encode()))
    return out.getvalue()


def paths(manifest):
    return manifest.sources[0].files.paths


def own_names(names):
    """Files that are sound as text and as JSON Lines, each with a content of its own."""
    return {name: lines(name) for name in names}


@pytest.mark.parametrize(
    ("training", "others"),
    [
        ("train.jsonl", "test.jsonl"),
        ("train/0.txt train/1.txt", "test/0.txt"),
        ("train/0.jsonl train/1.jsonl", "val.jsonl test.jsonl"),
        ("web_train_01.txt web_train_02.txt", "web_val_00.txt"),
        ("de/c4-train.0.jsonl en/c4-train.0.jsonl", "de/c4-validation.0.jsonl"),
        ("data/train-00000-of-00001-9f3a.jsonl", "data/unsupervised-00000-of-00001-77be.jsonl"),
        ("split=train/a.jsonl", "split=dev/a.jsonl"),
        ("storiesTrain.txt", "storiesValid.txt"),
        ("part-0.jsonl part-1.jsonl", "eval_set.jsonl"),
        ("long-corpus-00.txt long-corpus-01.txt", "test.txt"),
    ],
)
def test_splits_are_never_joined_unasked_and_the_advice_works(put, indexed, training, others):
    put(own_names(training.split() + others.split()))
    for include in ([], ["*.jsonl", "*.txt"]):
        with pytest.raises(UsageError, match="several splits") as stop:
            indexed(include=include)
    advice = shlex.split(re.search(r"as in --include (.*)\. To join", str(stop.value))[1])
    assert paths(indexed(include=advice)) == training.split()
    assert paths(indexed(exclude=others.split())) == training.split()


def test_splits_are_joined_when_each_is_asked_for(put, corpus, indexed):
    put(own_names(["train/a.jsonl", "test/a.jsonl"]))
    assert indexed(corpus / "train", corpus / "test").records == 2
    assert indexed(include=["train/*", "test/*"]).records == 2


@pytest.mark.parametrize(
    "names",
    [
        "acid_test.txt emma.txt night_train.txt",
        "contest.jsonl latest.jsonl training-0.jsonl",
        "arxiv/a.jsonl c4/c4-train.00000-of-01024.jsonl",
        "test/a.jsonl test/b.jsonl",
        "de-00000-of-00001.jsonl en-00000-of-00002.jsonl en-00001-of-00002.jsonl",
        "2024/01/part-0.jsonl 2024/02/part-0.jsonl",
        "__init__.txt _abc.txt abc.txt",
        "a.jsonl license_texts.jsonl",
    ],
)
def test_like_files_need_no_option(put, indexed, names):
    put(own_names(names.split()))
    assert paths(indexed()) == names.split()


def test_source_code_has_no_splits_and_may_repeat_itself(put, indexed):
    put({"train.py": "a", "test/x.py": "b", "_vendor/x.py": "b"})
    assert indexed(include=["*.py"]).records == 3


@pytest.mark.parametrize(
    ("names", "cause"),
    [
        ("a-00000-of-00001.jsonl a-00000-of-00002.jsonl", "several versions"),
        ("a.jsonl _old/b.jsonl", "names start with _"),
    ],
)
def test_leftovers_stop_the_index(put, indexed, names, cause):
    put(own_names(names.split()))
    with pytest.raises(UsageError, match=cause):
        indexed()


def test_a_table_has_the_files_that_pyarrow_gives_it(put, corpus, indexed, everything):
    names = ["a.parquet", "b/c.parquet", "_temporary/0/a.parquet", "_d.parquet", "b/_e/f.parquet"]
    put({name: parquet(number) for number, name in enumerate(names)} | {"_SUCCESS": ""})
    assert everything(indexed()) == pq.read_table(corpus).to_pylist() == [{"n": 0}, {"n": 1}]
    assert indexed(include=["*.parquet"]).records == 2
    assert everything(indexed(corpus / "b/_e")) == [{"n": 4}]


def test_unfinished_output_is_left_out_in_any_format(put, indexed):
    put(own_names(["part-0.json", "_temporary/0/part-1.json"]))
    assert paths(indexed()) == ["part-0.json"]


@pytest.mark.parametrize(
    "repeat",
    [
        lambda corpus: (corpus / "latest").symlink_to("v1"),
        lambda corpus: (corpus / "b.jsonl").symlink_to("v1/a.jsonl"),
        lambda corpus: os.link(corpus / "v1/a.jsonl", corpus / "b.jsonl"),
        lambda corpus: (corpus / "v1/a.jsonl.gz").write_bytes(gzip.compress(lines("x", "y"))),
        lambda corpus: shutil.copytree(corpus / "v1", corpus / "backup"),
        lambda corpus: shutil.copy(corpus / "v1/a.jsonl", corpus / "v1/a (1).jsonl"),
    ],
)
def test_a_file_never_counts_twice(put, corpus, indexed, repeat):
    put({"v1/a.jsonl": lines("x", "y")})
    repeat(corpus)
    with pytest.raises(UsageError, match=r"v1/a\.jsonl.* would count twice"):
        indexed()
    assert indexed(include=["v1/a.jsonl"]).records == 2


def test_big_copies_are_found_under_any_name(put, indexed):
    text = lines(*map(str, range(100_000)))
    put({"a.jsonl": text, "b.jsonl": text.replace(b"99999", b"xxxxx")})
    assert indexed().records == 200_000
    put({"c.jsonl": text})
    with pytest.raises(UsageError, match=r"a\.jsonl and c\.jsonl .* the same content"):
        indexed()


def test_equal_files_in_two_partitions_are_no_copies(put, indexed, everything):
    put({"k=a/0.parquet": parquet(1), "k=b/0.parquet": parquet(1)})
    assert everything(indexed()) == [{"k": "a", "n": 1}, {"k": "b", "n": 1}]


def test_notes_on_the_records_are_not_records(put, corpus, indexed):
    documents = lines("Some words.", "More words.", id="a long identifier", source="web")
    scores = lines({"toxic": 0.1}, {"toxic": 0}, field="attributes", id="1", source="web")
    put({"documents/0.jsonl.gz": gzip.compress(documents), "scores/0.jsonl": scores})
    with pytest.raises(UsageError, match=r"(?s)different fields.*'attributes': scores/0"):
        indexed()
    assert indexed(exclude=["scores/*"]).records == 2
    assert indexed(corpus / "documents", corpus / "scores").records == 4


def test_records_may_have_optional_fields(put, indexed):
    put({"a.jsonl": lines("one", "two"), "b.jsonl": lines("x", meta={"url": "a long address"})})
    assert indexed().records == 3


@pytest.mark.parametrize(
    "document",
    [
        ["one", "two"],
        [[1, 2], [3, 4]],
        {"version": "2", "data": [{"question": "Why?"}, {"question": "How?"}]},
        {"score": {"0": float("nan"), "1": 2.5}},
    ],
)
@pytest.mark.parametrize("name", ["a.json", "a.json.gz"])
def test_a_json_document_is_not_one_record(put, indexed, name, document):
    text = json.dumps(document).encode()
    put({name: gzip.compress(text) if name.endswith(".gz") else text})
    with pytest.raises(DataError, match=f"{name}: it is one JSON (array|document)"):
        indexed()
    assert indexed(format="text").records == 1


def test_a_json_file_may_hold_one_record(put, indexed):
    put({"0.json": lines("A page."), "1.json": lines("Another page.")})
    assert indexed().records == 2
    put({"0.json": lines([1, 2], [3], field="tokens"), "1.json": lines([4], field="tokens")})
    assert indexed().records == 3


def test_a_json_file_beside_other_data_counts_if_it_holds_records(put, indexed):
    put({"a.jsonl": lines("x"), "b.json": lines("y", "z"), "stats.json": '{\n"rows": 3\n}'})
    put({"shards.json": json.dumps([{"file": "a.jsonl", "rows": 1}])})
    assert paths(indexed()) == ["a.jsonl", "b.json"]
    put({"b.json": json.dumps([{"text": "y"}], indent=1)})
    with pytest.raises(DataError, match=r"b\.json: line 1 starts a JSON array"):
        indexed()


def test_notes_beside_json_data_are_not_the_corpus(put, indexed):
    put({"a.json": lines("one", "two"), "about.txt": "Hello"})
    with pytest.raises(UsageError, match=r"such as a\.json, so about\.txt may only describe"):
        indexed()
    assert indexed(format="jsonl").records == 2


@pytest.mark.parametrize("name", ["a.csv", "A.TSV"])
def test_delimited_text_is_not_lines_unless_the_user_says_so(put, corpus, indexed, name):
    put({name: 'text\n"two\nlines"\n', "about.txt": "Hello"})
    with pytest.raises(UsageError, match=rf"other files, such as {name}, so about\.txt"):
        indexed()
    for arguments, include in (([corpus / name], []), ([], [name])):
        with pytest.raises(UsageError, match="header and quoted line breaks"):
            indexed(*arguments, include=include)
    assert indexed(corpus / name, format="text").records == 3


def test_a_shard_that_cannot_be_unpacked_is_not_skipped(put, indexed):
    put({"a.jsonl": lines("x"), "b.jsonl.lz4": b"\x04\x22\x4d\x18"})
    with pytest.raises(DataError, match=r"b\.jsonl\.lz4: .* Decompress it first"):
        indexed()
    put({"b.jsonl": lines("y")})
    assert paths(indexed()) == ["a.jsonl", "b.jsonl"]


@pytest.mark.parametrize("name", ["a.parquet.gz", "a.parquet.gzip", "a.parquet.snappy"])
def test_parquet_may_be_named_after_its_codec(put, indexed, everything, name):
    put({name: parquet(1, 2, compression="gzip")})
    assert everything(indexed()) == [{"n": 1}, {"n": 2}]
    put({name: gzip.compress(parquet(1, 2))})
    with pytest.raises(DataError, match="Decompress it first"):
        indexed()


@pytest.mark.parametrize("format", [None, "megatron"])
def test_megatrons_caches_are_not_tokens(corpus, indexed, format):
    for ending in ("bin", "idx"):
        shutil.copy(WRITTEN / f"megatron16.{ending}", corpus / f"WEB.{ending.upper()}")
    np.save(corpus / "WEB_train_indexmap_9ns_8sl_1s_shuffle_idx.npy", np.arange(9))
    np.save(corpus / "3fa9-GPTDataset-train-document_index.npy", np.arange(9))
    assert paths(indexed(format=format)) == ["WEB.BIN"]


def test_the_members_of_a_sample_must_lie_together(put, indexed):
    put({"a.tar": tar("0.jpg", "1.jpg", "0.cls", "1.cls")})
    with pytest.raises(DataError, match="sample 0 lie apart"):
        indexed()
    put({"a.tar": tar("0.jpg", "1.jpg", "0.cls", "0.jpg")})  # Another sample has that name too.
    assert indexed().records == 3


def test_a_packed_corpus_is_not_a_webdataset(put, indexed):
    put({"a.tar": tar("web/README.md", "web/0.jsonl", "web/1.jsonl.gz")})
    with pytest.raises(DataError, match=r"such as web/0\.jsonl.* Unpack it"):
        indexed()
    put({"a.tar": tar("0.mp4", "0.captions.jsonl")})
    assert indexed().records == 1


def test_patterns_are_matched_within_each_named_folder(put, corpus, indexed):
    put(own_names(["web/a.txt", "web/old/b.txt", "books/c.txt", "books/old/d.txt"]))
    both = corpus / "web", corpus / "books"
    assert paths(indexed(*both, exclude=["old/*"])) == ["books/c.txt", "web/a.txt"]
    assert paths(indexed(*both, include=["old/*"])) == ["books/old/d.txt", "web/old/b.txt"]
    assert paths(indexed(*both, include=["web/old/*"])) == ["web/old/b.txt"]
    assert paths(indexed(both[0], both[1] / "c.txt", exclude=["old/*"]))[1:] == ["web/a.txt"]


@pytest.mark.parametrize("glob", ["old", "old/", "old/*", "{corpus}/web/old/*"])
def test_a_pattern_that_just_misses_its_files_is_refused(put, corpus, indexed, glob):
    put(own_names(["web/a.txt", "web/old/b.txt"]))
    with pytest.raises(UsageError, match=r"matches no file.*web/old/b\.txt"):
        indexed(exclude=[glob.format(corpus=corpus)])
    assert indexed(exclude=["*.tmp", "new/*"]).records == 2


@pytest.mark.parametrize("names", ["data/questions data/answers", "train_sft train_prefs"])
def test_the_hubs_shards_mark_splits_of_any_name(put, corpus, indexed, names):
    put(own_names(f"{name}-00000-of-00001.jsonl" for name in names.split()))
    for folder in {corpus, (corpus / names.split()[0]).parent}:
        with pytest.raises(UsageError, match="several splits"):
            indexed(folder)


@pytest.mark.parametrize(
    "names",
    [
        "wiki.train.tokens wiki.test.tokens",
        "train/a.en dev/a.en",
        "ptb.train ptb.valid",
        "corpus.en test.en",
        "news/a.de dev/a.de",
    ],
)
def test_names_mark_splits_under_any_ending(put, indexed, names):
    put(own_names(names.split()))
    with pytest.raises(UsageError, match="several splits"):
        indexed(include=["*"])
    assert indexed(include=names.split()).records == 2


def test_a_copy_is_found_under_any_ending(put, indexed):
    put({"a.tokens": "one", "old/a.tokens": "one"})
    with pytest.raises(UsageError, match="would count twice"):
        indexed(include=["*.tokens"])

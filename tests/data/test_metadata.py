"""Folders whose own metadata says which files are data. `folders/make.py` wrote two of them."""

import json
import os
import random
import shutil
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError, UsageError

FOLDERS = Path(__file__).parent / "folders"
SHARD = FOLDERS / "saved/data-00000-of-00002.arrow"


@pytest.fixture
def numbers(indexed, everything):
    return lambda *paths, **options: sorted(r["n"] for r in everything(indexed(*paths, **options)))


@pytest.fixture
def delta(corpus):
    """Copy the Delta table into the corpus folder, and give its log."""
    return shutil.copytree(FOLDERS / "delta", corpus, dirs_exist_ok=True) / "_delta_log"


def commit(log, version, *actions):
    (log / f"{version:020}.json").write_text("\n".join(map(json.dumps, actions)))


def write_rows(corpus, files):
    for name, values in files.items():
        (corpus / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table({"n": values}), corpus / name)


@pytest.mark.parametrize("include", [[], ["*.arrow"], ["*"]])
def test_a_saved_dataset_is_the_files_that_its_state_lists(numbers, include):
    assert len(list(SHARD.parent.glob("*.arrow"))) == 4
    assert numbers(FOLDERS / "saved", include=include) == [0, 1, 2, 3]


def test_a_saved_dataset_must_be_whole(corpus, indexed):
    shutil.copytree(FOLDERS / "saved", corpus, dirs_exist_ok=True)
    (corpus / SHARD.name).unlink()
    with pytest.raises(DataError, match=f"lists .*{SHARD.name}, which is missing"):
        indexed()
    (corpus / "state.json").write_text('{"_data_fi')
    with pytest.raises(DataError, match=r"state\.json is damaged"):
        indexed()


def test_saved_splits_need_a_choice_whatever_their_names(put, corpus, indexed, numbers):
    for name in ("big", "small"):
        shutil.copytree(FOLDERS / "saved", corpus / name)
    put({"dataset_dict.json": '{"splits": ["big", "small"]}'})
    with pytest.raises(UsageError, match=r"several splits:\n  big: .*\n  small: "):
        indexed()
    assert numbers(include=["small/*"]) == [0, 1, 2, 3]
    put({"dataset_dict.json": '{"splits": ["big"]}'})
    assert numbers() == [0, 1, 2, 3]


def test_the_cache_of_load_dataset(put, indexed, numbers):
    info = json.dumps({"splits": {"big": {}, "small": {}}})
    names = ["my-set-big-00000-of-00001.arrow", "cache-b5e7e940d22c2420.arrow"]
    put({"dataset_info.json": info} | dict.fromkeys(names, SHARD.read_bytes()))
    assert numbers() == [0, 1]
    put({"my-set-small.arrow": SHARD.read_bytes()})
    with pytest.raises(UsageError, match="several splits"):
        indexed()


def test_a_dataset_card_says_which_files_go_together(put, corpus, indexed, numbers):
    write_rows(corpus, {"data/de/0.parquet": [1], "data/en/0.parquet": [2], "few/0.parquet": [3]})
    card = """---
configs:
- config_name: all
  data_files: data/**
- config_name: en
  data_files:
  - split: train
    path: [data/en/*.parquet]
"""
    put({"README.md": f"{card}---\n# A dataset"})
    assert numbers() == [1, 2]
    put({"README.md": f"{card}- config_name: sample\n  data_dir: few\n---\n# A dataset"})
    with pytest.raises(UsageError, match=r"(?s)configurations.*sample, train: few/0\.parquet"):
        indexed()
    assert numbers(include=["data/*"]) == [1, 2]
    assert numbers(include=["few/*"]) == [3]


@pytest.mark.parametrize("card", ["README.md", ".huggingface.yaml"])
@pytest.mark.parametrize("option", ["sample_by: paragraph", "columns: [n]", "encoding: latin-1"])
def test_a_card_with_an_option_for_the_reader_is_refused(put, corpus, numbers, card, option):
    write_rows(corpus, {"plain/0.parquet": [1], "odd/0.parquet": [2]})
    text = f"""configs:
- config_name: 1.0
  data_dir: plain
  default: true
- config_name: odd
  data_files: odd/*
  {option}
"""
    put({card: f"---\n{text}---\n" if card == "README.md" else text})
    with pytest.raises(DataError, match=f"odd/0.parquet with the option `{option.split(':')[0]}`"):
        numbers(include=["odd/*"])
    assert numbers(include=["plain/*"]) == [1]
    assert numbers(corpus / "odd/0.parquet") == [2]


def test_the_hubs_cache_gives_one_revision(put, corpus, indexed, numbers):
    for number, revision in enumerate(("1a", "2b")):
        write_rows(corpus, {f"blobs/{number}": [number]})
        (folder := corpus / "snapshots" / revision).mkdir(parents=True)
        (folder / "a.parquet").symlink_to(f"../../blobs/{number}")
    with pytest.raises(UsageError, match="several revisions"):
        indexed()
    assert numbers(include=["snapshots/2b/*"]) == [1]


@pytest.mark.parametrize("gone", ["nothing", "*.checkpoint.parquet", "*[012].json"])
def test_a_delta_table_is_the_files_that_its_log_keeps(corpus, delta, numbers, gone):
    for path in delta.glob(gone):
        path.unlink()
    assert numbers() == numbers(include=["*.parquet"]) == [0, 1, 2, 4, 5]
    assert numbers(corpus / "kind=a%20b") == [0, 1, 2, 4, 5]


def partitioned_table(corpus, kind, text):
    write_rows(corpus, {"t/key=7/a.parquet": [1]})
    fields = [{"name": "n", "type": "long"}, {"name": "key", "type": kind}]
    (log := corpus / "t/_delta_log").mkdir()
    schema = {"metaData": {"schemaString": json.dumps({"fields": fields})}}
    commit(log, 0, schema, {"add": {"path": "key=7/a.parquet", "partitionValues": {"key": text}}})


@pytest.mark.parametrize(
    ("kind", "text", "value"),
    [
        ("string", "007", "007"),
        ("string", "", None),
        ("integer", None, None),
        ("long", "1099511627776", 2**40),
        ("boolean", "false", False),
        ("float", "0.1", 0.10000000149011612),
        ("double", "Infinity", float("inf")),
        ("decimal(5,2)", "1.50", Decimal("1.50")),
        ("date", "2024-01-02", date(2024, 1, 2)),
        ("timestamp", "2024-01-02T03:04:05.000006Z", datetime(2024, 1, 2, 3, 4, 5, 6, UTC)),
        ("timestamp", "2024-01-02 03:04:05", datetime(2024, 1, 2, 3, 4, 5, 0, UTC)),
        ("timestamp_ntz", "2024-01-02 03:04:05.000000", datetime(2024, 1, 2, 3, 4, 5)),
    ],
)
def test_delta_partitions_are_as_the_log_says(corpus, indexed, everything, kind, text, value):
    partitioned_table(corpus, kind, text)
    assert repr(everything(indexed())[0]["key"]) == repr(value)


@pytest.mark.parametrize(
    ("kind", "text", "cause"),
    [
        ("binary", "a", "partitions of type binary"),
        ("boolean", "no", "does not fit"),
        ("decimal(5,2)", "x", "does not fit"),
    ],
)
def test_delta_partitions_that_cannot_be_read_are_refused(corpus, indexed, kind, text, cause):
    partitioned_table(corpus, kind, text)
    with pytest.raises(DataError, match=cause):
        indexed()


@pytest.mark.parametrize(
    ("version", "action", "cause"),
    [
        (4, {"add": {"path": "a", "deletionVector": {"cardinality": 1}}}, "deletion vectors"),
        (4, {"add": {"path": "file:/b/a.parquet"}}, "files outside its folder"),
        (4, {"add": {"path": "x/a", "partitionValues": {"kind": "c"}}}, "folders do not name"),
        (4, {"metaData": {"configuration": {"delta.columnMapping.mode": "id"}}}, "column mapping"),
        (4, {"protocol": {"readerFeatures": ["variantType"]}}, "the feature variantType"),
        (4, {"add": {"path": "gone.parquet"}}, "gone.parquet, which is missing"),
        (4, {"add": 7}, r"4\.json is damaged"),
        (5, {}, "lacks version 4"),
    ],
)
def test_a_delta_table_that_is_more_than_its_files_is_refused(
    delta, indexed, version, action, cause
):
    commit(delta, version, action)
    with pytest.raises(DataError, match=cause):
        indexed()


@pytest.mark.parametrize(
    ("files", "start", "layout"),
    [
        ({"metadata/00001-c5.metadata.json": "{}"}, ".", "Iceberg"),
        ({"metadata/v2.metadata.json": "{}"}, "data/day=1", "Iceberg"),
        ({".hoodie/hoodie.properties": ""}, ".", "Hudi"),
        ({"data/day=1/.hoodie_partition_metadata": ""}, "data/day=1", "Hudi"),
        ({"_spark_metadata/0": "v1"}, ".", "Spark stream"),
        ({"index.json": '{"shards": [{"raw_data": {}}]}'}, ".", "MDS"),
        ({"data/index.json": '{"chunks": [{"chunk_bytes": 9}]}'}, ".", "LitData"),
    ],
)
def test_other_layouts_are_refused_by_name(put, corpus, indexed, numbers, files, start, layout):
    write_rows(corpus, {"data/day=1/a.parquet": [1]})
    put(files)
    with pytest.raises(DataError, match=f"{layout}.* Export the records"):
        indexed(corpus / start)
    assert numbers(corpus / "data/day=1/a.parquet") == [1]


def test_files_that_only_share_a_name_with_metadata_change_nothing(put, corpus, numbers):
    write_rows(corpus, {"a.parquet": [1], "snapshots/b.parquet": [2], "metadata/c.parquet": [3]})
    put({"state.json": "[]", "index.json": '{"shards": ["a"]}', "dataset_info.json": "{}"})
    put({"README.md": "---\nconfigs: 3\n---\n"})
    assert numbers() == [1, 2, 3]


@pytest.mark.parametrize(
    "name",
    [
        "saved/state.json",
        f"delta/_delta_log/{3:020}.json",
        f"delta/_delta_log/{2:020}.checkpoint.parquet",
    ],
)
def test_damaged_metadata_gives_a_message_and_never_a_crash(corpus, indexed, name):
    folder = name.partition("/")[0]
    shutil.copytree(FOLDERS / folder, corpus / folder)
    rng, sound, refused = random.Random(0), (corpus / name).read_bytes(), 0
    for _ in range(15):
        damaged = bytearray(sound)
        for _ in range(len(sound) // 200 + 1):
            damaged[rng.randrange(len(sound))] = rng.randrange(256)
        (corpus / name).write_bytes(damaged)
        try:
            indexed()
        except DataError:
            refused += 1
    assert refused


@pytest.mark.parametrize("linked", ["partition", "files"])
def test_a_delta_partition_behind_links_is_as_the_log_says(
    corpus, delta, numbers, tmp_path, linked
):
    (subset := tmp_path / "subset").mkdir()
    partition = corpus / "kind=a%20b"
    for path in [partition] if linked == "partition" else partition.iterdir():
        (subset / path.name).symlink_to(path)
    assert numbers(subset) == [0, 1, 2, 4, 5]


def test_a_link_keeps_a_partitions_type_and_a_tables_refusal(put, corpus, indexed, everything):
    partitioned_table(corpus, "string", "07")
    (subset := corpus / "subset").mkdir()
    (subset / "key=7").symlink_to("../t/key=7")
    assert everything(indexed(subset)) == [{"key": "07", "n": 1}]
    write_rows(corpus, {"ice/data/key=8/a.parquet": [2]})
    put({"ice/metadata/v2.metadata.json": "{}"})
    (subset / "key=8").symlink_to("../ice/data/key=8")
    with pytest.raises(DataError, match="Iceberg"):
        indexed(subset)


@pytest.mark.parametrize(
    "card",
    [
        "dataset_info:\n  splits:\n  - name: few\n  - name: many\n",
        "dataset_info:\n- config_name: a\n  splits:\n  - name: few\n  - name: many\n",
        "configs:\n- data_files: {few: rows/few*, many: rows/many/*}\n",
    ],
)
@pytest.mark.parametrize("start", [".", "rows"])
def test_a_cards_splits_are_kept_apart_in_any_folder_below_it(put, corpus, numbers, card, start):
    write_rows(corpus, {"rows/few.parquet": [1], "rows/many/0.parquet": [2]})
    put({"README.md": f"---\n{card}---\n"})
    with pytest.raises(UsageError, match=r"several .*splits"):
        numbers(corpus / start)
    assert numbers(corpus / start, include=["few*"]) == [1]
    assert numbers(corpus / "rows/many") == [2]


def test_a_named_result_of_map_is_not_part_of_its_split(put, corpus, indexed, numbers):
    info = {"splits": {"train": {"shard_lengths": [2, 2]}}}
    shards = {
        f"my_set-train-0000{n}-of-00002.arrow": f"data-0000{n}-of-00002.arrow" for n in (0, 1)
    }
    put({name: SHARD.with_name(saved).read_bytes() for name, saved in shards.items()})
    put({"dataset_info.json": json.dumps(info), "cleaned-train.arrow": SHARD.read_bytes()})
    with pytest.raises(UsageError, match="several splits"):  # Nothing says which is the original.
        indexed()
    put({"dataset_info.json": json.dumps(info | {"dataset_name": "MySet", "builder_name": "csv"})})
    assert numbers() == numbers(include=["*train*.arrow"]) == [0, 1, 2, 3]
    (corpus / min(shards)).unlink()
    with pytest.raises(DataError, match="which is missing"):
        indexed()


@pytest.mark.parametrize("named", [{}, {"dataset_name": "web"}])
def test_a_cache_that_lacks_a_shard_is_refused(put, indexed, named):
    info = named | {"splits": {"train": {"shard_lengths": [2, 2]}}}
    put({"dataset_info.json": json.dumps(info)})
    put({"web-train-00000-of-00002.arrow": SHARD.read_bytes()})
    with pytest.raises(DataError, match=r"web-train-00001-of-00002\.arrow, which is missing"):
        indexed()


@pytest.mark.parametrize("other", ["en/0.0.0/2b", "de/0.0.0/1a"])
def test_a_caches_revisions_and_configurations_need_a_choice(put, corpus, numbers, other):
    info = json.dumps({"dataset_name": "web", "splits": {"train": {}}})
    for number, folder in enumerate(["en/0.0.0/1a", other]):
        rows = SHARD.with_name(f"data-0000{number}-of-00002.arrow").read_bytes()
        put({f"{folder}/dataset_info.json": info, f"{folder}/web-train.arrow": rows})
    with pytest.raises(UsageError, match="several revisions or configurations"):
        numbers()
    assert numbers(include=["en/*/1a/*"]) == [0, 1]
    assert numbers(corpus / "en/0.0.0/1a", corpus / other) == [0, 1, 2, 3]


def test_the_hubs_folder_of_snapshots_gives_one_revision(corpus, numbers):
    write_rows(
        corpus, {"blobs/0": [0], "snapshots/1a/a.parquet": [1], "snapshots/2b/a.parquet": [2]}
    )
    with pytest.raises(UsageError, match="several revisions"):
        numbers(corpus / "snapshots")
    assert numbers(corpus / "snapshots/2b") == [2]


def test_a_card_that_only_names_splits_leaves_no_file_out(put, corpus, numbers):
    names = ["train", "train_2", "c4-train", "test"]
    write_rows(corpus, {f"{name}.parquet": [number] for number, name in enumerate(names)})
    put({"README.md": "---\ndataset_info:\n  splits:\n  - name: train\n  - name: test\n---\n"})
    assert numbers(exclude=["test.*"]) == [0, 1, 2]


def test_a_link_to_a_result_of_map_is_taken_like_a_copy(corpus, numbers):
    (corpus / "mapped.arrow").symlink_to(next(SHARD.parent.glob("cache-*.arrow")))
    shutil.copy(SHARD, corpus / "other.arrow")
    assert numbers() == numbers(corpus / "mapped.arrow", corpus / "other.arrow") != [0, 1]


def test_a_snapshot_of_links_follows_its_own_log(corpus, delta, numbers, tmp_path):
    frozen = shutil.copytree(corpus, tmp_path / "frozen", copy_function=os.symlink)
    paths = [f"kind=a%2520b/{path.name}" for path in corpus.glob("kind=*/*")]
    commit(delta, 4, *({"remove": {"path": path}} for path in paths))
    assert numbers(frozen) == [0, 1, 2, 4, 5]


@pytest.mark.parametrize(
    "card", ["dataset_info: a: b: [", "configs:\n- data_dir: [1]", "configs:\n- sep: ';'"]
)
def test_a_card_above_does_not_refuse_files_that_it_does_not_name(put, corpus, indexed, card):
    put({"README.md": f"---\n{card}\n---\n", "mine/a.jsonl": '{"n": 1}\n{"n": 2}\n'})
    assert indexed(corpus / "mine").records == 2
    with pytest.raises(DataError, match=r"README\.md"):
        indexed()


def test_a_card_above_has_its_say_on_files_that_it_names(put, corpus, numbers):
    write_rows(corpus, {"odd/0.parquet": [2]})
    put({"README.md": "---\nconfigs:\n- data_files: odd/*\n  columns: [m]\n---\n"})
    with pytest.raises(DataError, match="with the option `columns`"):
        numbers(corpus / "odd")

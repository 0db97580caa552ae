import os
import random
import resource
import subprocess
import sys
import threading
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError
from samestep.core.order.order import Order
from samestep.core.reduce.tree import cut
from samestep.data import blocks, reader
from samestep.data.feed import Feed
from samestep.data.index import build
from samestep.data.manifest import Manifest
from samestep.data.table import record_offset
from samestep.system import patience


def write_lines(folder, counts):
    """Each record is its own id."""
    ids = iter(range(sum(counts)))
    for file, count in enumerate(counts):
        (folder / f"{file:05}.txt").write_text("".join(f"{next(ids):06}\n" for _ in range(count)))


@pytest.fixture(autouse=True)
def no_patience(monkeypatch):
    monkeypatch.setattr(patience, "PATIENCE_S", 0)


@pytest.fixture
def feed_of():
    made = []

    def make(manifest, global_batch=10):
        order = Order(manifest, seed=1, global_batch=global_batch)
        made.append(Feed(manifest, order))
        return made[-1], order

    yield make
    for feed in made:
        feed.close()


def read_alone(feed, step):
    feed.expect(step, range(1), 1)
    return feed.records(step, 0, 1)


@pytest.mark.usefixtures("either_table")
def test_working_ahead_never_changes_what_a_step_sees(corpus, indexed, feed_of, tmp_path):
    write_lines(corpus, [300, 0, 7, 200])
    pq.write_table(pa.table({"id": range(507, 900)}), tmp_path / "a.parquet", row_group_size=20)
    parts = {"lines": (indexed(), 1), "bare": (Manifest.from_counts([50]), 0.2)}
    rows = build([tmp_path / "a.parquet"], tmp_path / "rows.json", lanes=4)
    mixed = Manifest.mix({"lines": parts["lines"], "rows": (rows, 2), "bare": parts["bare"]})
    rng = random.Random(0)
    for manifest in (parts["lines"][0], mixed):
        feed, order = feed_of(manifest, [(0, 7), (30, 20)])
        step, held, slots = 0, range(1), 1
        for _ in range(500):
            step = rng.choice([step + 1] * 12 + [step, max(step - 1, 0), rng.randrange(200)])
            if rng.random() < 0.08:
                slots = rng.randint(1, 12)
                held = cut(slots, 3, rng.randrange(3))
            if rng.random() < 0.9:
                feed.expect(step, held, slots)
            for slot in [*held, rng.randrange(slots)]:
                ids = order.slot_ids(step, slot, slots).tolist()
                assert feed.ids(step, slot, slots).tolist() == ids
                if rng.random() < 0.8:
                    records = feed.records(step, slot, slots)
                    assert [int(r["id"] if type(r) is dict else r) for r in records] == ids
                if manifest is mixed:
                    names = ["lines" if id < 507 else "rows" if id < 900 else "bare" for id in ids]
                    assert feed.sources(step, slot, slots).tolist() == names


def test_what_a_program_does_to_its_records_never_reaches_a_retry(corpus, indexed, feed_of):
    np.save(corpus / "a.npy", np.arange(1, 401))
    feed, _ = feed_of(indexed(window=4))
    first, ids = read_alone(feed, 3).tolist(), feed.ids(3, 0, 1).tolist()
    read_alone(feed, 3)[:] = 0
    feed.ids(3, 0, 1)[:] = 0
    assert (read_alone(feed, 3).tolist(), feed.ids(3, 0, 1).tolist()) == (first, ids)


def test_the_next_step_is_read_before_it_is_asked_for(corpus, indexed, feed_of, monkeypatch):
    write_lines(corpus, [100])
    feed, order = feed_of(indexed())
    wanted, done, fetch = set(order.ids(1, 0, 1)), threading.Event(), feed.reader.fetch_once

    def spy(ids, lanes):
        stored = fetch(ids, lanes)
        if wanted <= set(ids):
            done.set()
        return stored

    monkeypatch.setattr(feed.reader, "fetch_once", spy)
    read_alone(feed, 0)
    assert done.wait(60)
    (corpus / "00000.txt").write_text("")
    assert set(map(int, read_alone(feed, 1))) == wanted


def test_a_program_that_wants_only_ids_touches_no_file(corpus, indexed, feed_of):
    write_lines(corpus, [100])
    feed, _ = feed_of(indexed())
    (corpus / "00000.txt").unlink()
    threads = set(threading.enumerate())  # An earlier test's may end meanwhile.
    for step in range(30):
        feed.expect(step, range(2), 2)
        assert len(feed.ids(step, 1, 2)) == 5
    assert set(threading.enumerate()) <= threads


def edit_keeping_size_and_time(path):
    status = path.stat()
    path.write_text("999999\n")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize(
    ("mishap", "cause"),
    [
        (edit_keeping_size_and_time, "checksum"),
        (lambda path: path.write_text(path.read_text() + "more\n"), "no longer has 7 bytes"),
        (lambda path: path.write_text(""), "no longer has 7 bytes"),
        (lambda path: path.unlink(), "No such file"),
    ],
)
@pytest.mark.usefixtures("either_table")
def test_a_changed_file_fails_exactly_its_own_step(corpus, indexed, feed_of, mishap, cause):
    write_lines(corpus, [1] * 100)
    feed, order = feed_of(indexed())
    name = f"{order.ids(5, 0, 1)[3]:05}.txt"
    mishap(corpus / name)
    for step in range(10):
        if step == 5:
            with pytest.raises(DataError, match=f"{name}.*{cause}"):
                read_alone(feed, step)
        else:
            assert list(map(int, read_alone(feed, step))) == order.ids(step, 0, 1).tolist()


@pytest.mark.parametrize("damage", [b"", b"\xff" * 336, b"samestep table 1" + b"\xff" * 320])
@pytest.mark.usefixtures("either_table")
def test_a_damaged_table_is_named(corpus, indexed, feed_of, damage):
    write_lines(corpus, [20])
    manifest = indexed()
    with open(manifest.sources[0].files.table, "wb") as table:
        table.write(damage)
    with pytest.raises(DataError, match=r"\.table: it is damaged"):
        read_alone(feed_of(manifest)[0], 0)


def open_files():
    found = set()
    for name in os.listdir("/proc/self/fd"):
        with suppress(FileNotFoundError):  # Such as the listing's own.
            found.add((int(name), os.readlink(f"/proc/self/fd/{name}")))
    return found


def test_open_files_are_bounded_and_given_back(corpus, indexed, feed_of, monkeypatch):
    monkeypatch.setattr(reader, "MAX_DESCRIPTORS", 20)
    monkeypatch.setattr(reader, "MAX_TABLE_BYTES", 0)
    write_lines(corpus, [1 + n % 7 for n in range(400)])
    feed, order = feed_of(indexed(), 200)
    before = open_files()  # An earlier test's may be closed meanwhile.
    assert len(feed.reader.read(np.arange(order.records))) == order.records
    opened = {number for number, _ in open_files() - before}
    assert len(opened) == 20 - 20 // reader.ASIDE_SHARE
    if resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 2048:
        assert min(opened) >= 1024
    feed.close()
    assert open_files() <= before


@pytest.mark.parametrize("world_size", [1, 5, 16])
@pytest.mark.parametrize("uneven", [False, True])
def test_a_job_decodes_parquet_less_than_twice(
    corpus, indexed, feed_of, monkeypatch, world_size, uneven
):
    monkeypatch.setattr(blocks, "SPARE_BYTES", 0)
    rng, first = random.Random(0), 0
    for file in range(4):
        with pq.ParquetWriter(corpus / f"{file}.parquet", pa.schema({"id": pa.int64()})) as out:
            for rows in [rng.randint(20, 60) if uneven else 40 for _ in range(100)] + [17]:
                out.write_table(pa.table({"id": range(first, first := first + rows)}))
    manifest, decoded = indexed(lanes=16), 0
    for rank in range(world_size):
        feed, order = feed_of(manifest, 150)
        for step in range(order.steps_in(1)):
            feed.expect(step, range(rank, rank + 1), world_size)
            ids = [row["id"] for row in feed.records(step, rank, world_size)]
            assert ids == feed.ids(step, rank, world_size).tolist()
        decoded += feed.reader.decoded_bytes
    assert 1 <= decoded / (8 * manifest.records) < 2


def test_a_records_offset(corpus, indexed):
    write_lines(corpus, [3, 5])
    assert record_offset(indexed(), 5) == 14
    assert record_offset(Manifest.from_counts([9]), 5) is None


def test_importing_the_feed_loads_nothing_heavy():
    check = "import sys, samestep.data.feed; print({'pyarrow', 'rich', 'typer'} & {*sys.modules})"
    assert subprocess.check_output([sys.executable, "-c", check], text=True) == "set()\n"


def test_the_end_of_a_job_does_not_wait_for_a_hung_read_ahead(corpus, indexed, monkeypatch):
    monkeypatch.setattr("samestep.data.feed._CLOSE_S", 0.01)
    write_lines(corpus, [100])
    manifest = indexed()
    feed = Feed(manifest, order := Order(manifest, seed=1, global_batch=10))
    fetch, hangs, answers = feed.reader._fetch, threading.Event(), threading.Event()
    ended = []

    def hang_after_step_0(source, ids, lanes):
        if ids[0] != order.slot_ids(0, 0, 1)[0]:
            hangs.set()
            ended.append(answers.wait(60))
        return fetch(source, ids, lanes)

    monkeypatch.setattr(feed.reader, "_fetch", hang_after_step_0)
    assert len(read_alone(feed, 0)) == 10
    hangs.wait()
    feed.close()
    assert not ended
    answers.set()
    feed.reader.close()


def test_nothing_is_read_beyond_the_last_step(corpus, indexed, monkeypatch):
    write_lines(corpus, [200])
    manifest = indexed()
    feed = Feed(manifest, order := Order(manifest, seed=1, global_batch=10), limit=5)
    fetch, read = feed.reader._fetch, []
    monkeypatch.setattr(feed.reader, "_fetch", lambda *x: read.extend(x[1]) or fetch(*x))
    records = [int(record) for step in range(5) for record in read_alone(feed, step)]
    feed.close()
    assert read == records == [x for step in range(5) for x in order.slot_ids(step, 0, 1)]


def test_a_rank_with_no_slot_of_its_own_keeps_the_blocks_of_one(tmp_path, feed_of, monkeypatch):
    monkeypatch.setattr(blocks, "SPARE_BYTES", 0)
    pq.write_table(pa.table({"id": range(4000)}), tmp_path / "a.parquet", row_group_size=40)
    feed, order = feed_of(build([tmp_path / "a.parquet"], tmp_path / "a.json", lanes=32), 160)
    for step in range(order.steps_in(1)):
        feed.records(step, 1, 8, among=0)
    assert feed.reader.decoded_bytes / (8 * 500) < 2


def test_python_need_not_wait_at_exit_for_the_thread_that_reads_ahead(monkeypatch):
    data = Manifest.from_counts([100])
    feed = Feed(data, Order(data, seed=1, global_batch=10))
    fetch, readers = feed.reader.fetch_once, []
    monkeypatch.setattr(
        feed.reader,
        "fetch_once",
        lambda *x: readers.append(threading.current_thread()) or fetch(*x),
    )
    feed.expect(0, range(1), 1)
    feed.records(0, 0, 1)
    feed.close()
    assert readers[0].daemon

"""A second source, manifest, reader or thread changes nothing about the first."""

import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

from samestep.core.errors import DataError
from samestep.core.order.order import Order
from samestep.data import reader
from samestep.data.feed import Feed
from samestep.data.index import build
from samestep.data.manifest import ROOT_VARIABLE, Manifest
from samestep.data.phases import Phases


def lines(folder, count=30, word=None):
    folder.mkdir(parents=True, exist_ok=True)
    records = [f"{word or folder.name} {number}".encode() for number in range(count)]
    (folder / "0.txt").write_bytes(b"\n".join(records))
    return records


def made(folder, **options):
    return build([folder], folder.parent / f"{folder.name}.json", jobs=1, **options)


def test_the_type_of_the_records_follows_from_the_phase(tmp_path):
    parts = {}
    for number, name in enumerate("ab"):
        (tmp_path / name).mkdir()
        np.save(tmp_path / name / "0.npy", np.arange(400 * number, 400 * number + 400))
        parts[name] = made(tmp_path / name, window=4), 1
    lines(tmp_path / "text")
    with_text = Manifest.mix({"a": (parts["a"][0], 1), "text": (made(tmp_path / "text"), 0.01)})
    ids = Manifest.mix({name: (Manifest.from_counts([9]), 1) for name in "xy"})
    corpus = Phases(list(enumerate([parts["a"][0], Manifest.mix(parts), with_text, ids])))
    with closing(Feed(corpus, Order(corpus, seed=0, global_batch=6))) as feed:
        for held in range(0), range(1):
            feed.expect(0, held, 1)
            for step in 0, 1:
                assert feed.records(step, 0, 1)[:, 0].tolist() == list(4 * feed.ids(step, 0, 1))
            assert type(feed.records(2, 0, 1)) is list
            assert feed.records(3, 0, 1).tolist() == feed.ids(3, 0, 1).tolist()


def test_the_root_serves_each_manifest_whose_corpus_is_there(tmp_path, everything, monkeypatch):
    # Their files have equal names and sizes, so that only the content tells them apart.
    right = {name: lines(tmp_path / "old" / name) for name in ("web", "dev", "art")}
    for name in right:
        made(tmp_path / "old" / name)
    (tmp_path / "new").mkdir()
    for name in "web", "art":
        (tmp_path / "old" / name).rename(tmp_path / "new" / name)
    for root, names in ("new/web", ["web", "dev"]), ("new", right):
        monkeypatch.setenv(ROOT_VARIABLE, str(tmp_path / root))
        for name in names:
            assert everything(Manifest.load(tmp_path / f"old/{name}.json")) == right[name]
    monkeypatch.setenv(ROOT_VARIABLE, str(tmp_path / "nowhere"))
    with pytest.raises(DataError, match=r"nowhere/0\.txt"):
        everything(Manifest.load(tmp_path / "old/web.json"))


@pytest.mark.parametrize("names", [["web"], ["web", "books"], ["web/0.txt"]])
@pytest.mark.parametrize("scheme", ["", "file://"])
def test_a_corpus_behind_links_can_be_copied(tmp_path, everything, monkeypatch, names, scheme):
    if scheme:
        pytest.importorskip("fsspec")
        monkeypatch.setenv("SAMESTEP_CACHE_DIR", str(tmp_path))
    (project := tmp_path / "home/project").mkdir(parents=True)
    for number, name in enumerate(["web", "books"]):
        lines(target := tmp_path / f"home/disk{number}/data", word=name)
        (project / name).symlink_to(target)
    right = everything(build([project / name for name in names], project / "all.json"))
    Manifest.mix({"all": (Manifest.load(project / "all.json"), 1)}).save(project / "mix.json")
    (project / "web").rename(project / "away")  # The corpus itself does not depend on the link.
    assert everything(Manifest.load(project / "all.json")) == right
    (project / "away").rename(project / "web")
    shutil.copytree(project, tmp_path / "copy")
    shutil.rmtree(tmp_path / "home")
    for name in "all.json", "mix.json":
        assert everything(Manifest.load(f"{scheme}{tmp_path}/copy/{name}")) == right


@pytest.mark.parametrize("sources", [3, 30])
def test_all_sources_and_readers_share_one_bound_on_open_files(tmp_path, monkeypatch, sources):
    monkeypatch.setattr(reader, "MAX_DESCRIPTORS", 8)
    monkeypatch.setattr(reader, "MAX_TABLE_BYTES", 0)
    right = lines(tmp_path / "web")
    web = made(tmp_path / "web")
    mix = Manifest.mix({str(number): (web, 1) for number in range(sources)})
    before = len(os.listdir("/proc/self/fd"))
    with closing(reader.Reader(mix)) as one, closing(reader.Reader(web, is_aside=True)) as other:
        assert one.read(np.arange(mix.records)) == right * sources
        assert other.read(np.arange(web.records)) == right
        assert len(os.listdir("/proc/self/fd")) - before <= 8


def test_threads_get_their_own_records(tmp_path):
    right = lines(tmp_path / "web", 5000)
    order = Order(web := made(tmp_path / "web"), seed=0, global_batch=16)
    interval = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    try:
        with closing(Feed(web, order)) as feed, ThreadPoolExecutor(8) as threads:
            feed.expect(0, range(8), 8)
            places = [(step * 7 % 300, slot, 8) for step in range(60) for slot in range(8)]
            found = list(threads.map(lambda place: feed.records(*place), places))
    finally:
        sys.setswitchinterval(interval)
    assert found == [[right[id] for id in order.slot_ids(*place)] for place in places]


def test_no_record_of_a_skipped_step_is_read_ahead(tmp_path, monkeypatch):
    lines(tmp_path / "web", 1000)
    order = Order(web := made(tmp_path / "web"), seed=0, global_batch=4)
    fetched, fetch = set(), reader.Reader.fetch_once
    spy = lambda self, ids, lanes: fetched.update(ids) or fetch(self, ids, lanes)  # noqa: E731
    monkeypatch.setattr(reader.Reader, "fetch_once", spy)
    skipped = [10, 11, 12, 20]
    with closing(Feed(web, order, [(20, 21), (10, 12), (11, 13)])) as feed:
        for step in sorted(set(range(30)) - set(skipped)):
            feed.expect(step, range(1), 1)
            feed.records(step, 0, 1)
    unread = [step for step in range(30) if fetched.isdisjoint(order.ids(step, 0, 1))]
    assert unread == skipped

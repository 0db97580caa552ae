import errno
import fcntl
import gzip
import json
import os
import shutil
import signal
import subprocess
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError, UsageError
from samestep.data import index, pool
from samestep.data.formats.lines import Text
from samestep.data.formats.parquet import Parquet
from samestep.data.manifest import ROOT_VARIABLE, Manifest


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def samestep(folder, *arguments):
    command = [sys.executable, "-c", "from samestep.cli.main import main; main()", *arguments]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


class Notes(index.Watcher):
    def __init__(self, interrupt_after=None):
        self.steps_left = interrupt_after

    def found(self, found):
        self.left_out = [os.path.basename(path) for path in found.left_out]

    def will_copy(self, files, size, folder):
        self.copy_bytes, self.copied_already = size, list(folder.glob("*.copy*"))

    def started(self, total, resumed):
        self.resumed = resumed / total

    def advanced(self, size):
        if self.steps_left is not None:
            self.steps_left -= 1
            if not self.steps_left:
                raise KeyboardInterrupt


def test_files_come_in_path_order_and_strays_are_named(corpus, indexed, everything):
    data = {"b.jsonl": "4", "a/z.jsonl": "1\n2", "a-b.jsonl": "3", "a/empty.jsonl": ""}
    strays = {"README.txt": "Hi", "_SUCCESS": "", "c.jsonl.tmp": "5", "stats.json": "{}"}
    write(corpus, {**data, **strays, ".hidden.jsonl": "6", ".git/x.jsonl": "7"})
    (corpus / "a" / "loop").symlink_to(corpus)
    before = sorted(corpus.rglob("*"))
    manifest = indexed(corpus / "b.jsonl", corpus, watcher=(notes := Notes()))
    assert everything(manifest) == [b"1", b"2", b"3", b"4"]
    assert notes.left_out == list(strays)
    assert sorted(corpus.rglob("*")) == before
    place = manifest.place(1)
    assert (place.path, place.index) == (str(corpus / "a/z.jsonl"), 1)


def test_two_formats_in_a_folder_need_a_choice(corpus, indexed, everything):
    write(corpus, {"a.jsonl": "1", "notes.txt": "a note", "x/b.py": "pass"})
    with pytest.raises(UsageError, match=r"several formats .*notes\.txt"):
        indexed()
    assert everything(indexed(format="jsonl")) == [b"1"]
    assert everything(indexed(include=["*.py", "notes*"])) == [b"a note", b"pass"]


def test_a_manifest_inside_the_corpus_is_not_data(corpus):
    write(corpus, {"a.json": "1\n2"})
    for name in ("one.json", "one.json", "two.json"):
        assert index.build([corpus], corpus / name).records == 2


def test_what_cannot_be_read_is_refused(corpus, indexed):
    with pytest.raises(UsageError, match="no data files"):
        indexed()
    with pytest.raises(DataError, match="gone: there is no such"):
        indexed(corpus / "gone")
    os.mkfifo(corpus / "b.txt")
    with pytest.raises(DataError, match=r"b\.txt: it is not a regular file"):
        indexed()
    (corpus / "a.txt").symlink_to("nowhere")
    with pytest.raises(DataError, match=r"a\.txt: No such file"):
        indexed()


def test_a_users_file_is_never_replaced_by_a_manifest(corpus):
    write(corpus, {"a.jsonl": "1"})
    with pytest.raises(UsageError, match="not a manifest"):
        index.build([corpus], corpus / "a.jsonl")
    assert (corpus / "a.jsonl").read_text() == "1"


def test_a_corpus_can_move_with_its_manifest_or_apart(corpus, indexed, everything, monkeypatch):
    write(corpus, {"a.txt": "one\ntwo"})
    home, fingerprint = corpus.parent, indexed().fingerprint

    def works(path):
        manifest = Manifest.load(path)
        return (everything(manifest), manifest.fingerprint) == ([b"one", b"two"], fingerprint)

    (home / "alone").mkdir()
    assert works(shutil.copy(home / "corpus.json", home / "alone"))
    Manifest.load(home / "corpus.json").save(home / "alone/saved.json")
    assert works(home / "alone/saved.json")
    for name in ("corpus", "corpus.json.samestep"):
        shutil.copytree(home / name, home / "copy" / name, copy_function=shutil.copy)
        shutil.rmtree(home / name)
    assert works(shutil.move(home / "corpus.json", home / "copy"))
    (home / "copy/corpus").rename(home / "mounted")
    with pytest.raises(DataError, match=ROOT_VARIABLE):
        works(home / "copy/corpus.json")
    monkeypatch.setenv(ROOT_VARIABLE, str(home / "mounted"))
    assert works(home / "copy/corpus.json")


def test_the_fingerprint_follows_the_content_and_the_settings(corpus, indexed):
    prints = []
    for text in ("ab\ncd", "ab\nce", "cd\nab", "a\nbcd"):
        write(corpus, {"a.txt": text})
        prints.append((one := indexed()).fingerprint)
    for weight in (1, 2):
        prints.append(Manifest.mix({"a": (one, 1), "b": (one, weight)}).fingerprint)
    prints += [Manifest.from_counts(counts).fingerprint for counts in ([2], [3])]
    assert len(set(prints)) == len(prints)


def test_version_1_manifests_keep_their_fingerprints(corpus, indexed):
    write(corpus, {"a.txt": "one\ntwo"})
    assert indexed().fingerprint == "d42f574ca87cc133a41bb2c925f6aad6"
    assert Manifest.from_counts([3, 4]).fingerprint == "ee6aba5282645002a5202acaa8d15837"


@pytest.mark.parametrize(
    ("edit", "complaint"),
    [
        (lambda text: text[:40], "not a sound manifest"),
        (lambda text: '{"text": "a record"}', "not a sound manifest"),
        (lambda text: text.replace('manifest":2', 'manifest":99'), "version 99"),
        (lambda text: text.replace('"counts":[1]', '"counts":[1,1]'), "not a sound manifest"),
        (lambda text: text.replace('"counts":[1]', '"counts":[2]'), "not a sound manifest"),
        (lambda text: text.replace('"counts":[1]', '"counts":[-1]'), "not a sound manifest"),
    ],
)
def test_a_damaged_manifest_is_refused(corpus, indexed, edit, complaint):
    write(corpus, {"a.txt": "one"})
    indexed()
    path = corpus.parent / "corpus.json"
    path.write_text(edit(path.read_text()))
    with pytest.raises(DataError, match=complaint):
        Manifest.load(path)


@pytest.mark.parametrize(
    ("mishap", "resumed"),
    [
        (lambda corpus, folder: None, 0.6),
        (lambda corpus, folder: os.truncate(folder / "draft.table", 16 * 5 + 3), 0.4),
        (lambda corpus, folder: os.truncate(folder / "draft.log", 9), 0),
        (lambda corpus, folder: (corpus / "2.txt").write_text("X"), 0.2),
    ],
)
def test_indexing_resumes(corpus, indexed, everything, monkeypatch, mishap, resumed):
    monkeypatch.setattr(index, "BATCH_FILES", 1)
    write(corpus, {f"{n}.txt": str(n) for n in range(10)})
    os.utime(corpus / "2.txt", (0, 0))
    with pytest.raises(KeyboardInterrupt):
        indexed(jobs=3, watcher=Notes(interrupt_after=6))
    mishap(corpus, folder := corpus.parent / "corpus.json.samestep")
    scanned, scan = [], Text.scan
    monkeypatch.setattr(Text, "scan", lambda *given: scanned.append(1) or scan(*given))
    manifest = indexed(watcher=(notes := Notes()))
    assert (notes.resumed, len(scanned)) == (resumed, round(10 - 10 * resumed))
    assert everything(manifest) == [path.read_bytes() for path in sorted(corpus.iterdir())]
    assert [path.suffix for path in folder.iterdir()] == [".table"]
    assert manifest.fingerprint == indexed(jobs=2).fingerprint


def test_a_copys_size_is_told_beforehand(corpus, indexed, monkeypatch):
    text = "".join(f"line {n * n}\n" for n in range(10**6, 10**6 + 700_000)).encode()
    (corpus / "a.txt.gz").write_bytes(gzip.compress(text, 1))
    with monkeypatch.context() as full:
        usage = shutil.disk_usage(corpus)
        full.setattr(shutil, "disk_usage", lambda _: usage._replace(free=10**6))
        with pytest.raises(DataError, match="bigger disk"):
            indexed()
    indexed(watcher=(notes := Notes()))
    assert (notes.copy_bytes, notes.copied_already) == (pytest.approx(len(text), rel=0.1), [])


def test_a_scanning_process_that_dies_is_reported():
    def task(number):
        return os.kill(os.getpid(), signal.SIGKILL) if number == 3 else number

    with pytest.raises(DataError, match="reading file 3 died"):
        list(pool.in_order(task, 9, int, 2, "file {}".format))


@pytest.mark.parametrize("stage", ["survey", "scan"])
def test_a_file_that_crashes_pyarrow_is_named(corpus, indexed, monkeypatch, stage):
    for number in range(3):
        pq.write_table(pa.table({"n": [number]}), corpus / f"{number}.parquet")
    sound = getattr(Parquet, stage)

    def crashing(self, path, *others):
        if path.endswith("1.parquet"):
            os.kill(os.getpid(), signal.SIGKILL)
        return sound(self, path, *others)

    monkeypatch.setattr(Parquet, stage, crashing)
    with pytest.raises(DataError, match=r"reading \S*/1\.parquet died"):
        indexed(jobs=1)


def test_the_command_indexes_and_mixes(corpus, everything):
    write(corpus, {"web/[bold]a.jsonl": "1\n2\n3", "web/[red]x.md": "", "code/a.txt": "pass"})
    web = samestep(corpus, "index", "web", "-o", "web.json")
    assert "web.json: 3 records in 1 file" in web.stdout
    assert "left out as not data: [red]x.md" in web.stdout
    index.build([corpus / "code"], corpus / "code.json")
    mix = samestep(corpus, "index", "--mix", "web.json=3", "--mix", "code.json=1", "-o", "mix.json")
    assert "web: 75.0% of each step's records and 42.9% of its bytes" in mix.stdout
    assert "code: 25.0% of each step's records and 57.1% of its bytes" in mix.stdout
    assert everything(Manifest.load(corpus / "mix.json")) == [b"1", b"2", b"3", b"pass"]
    assert json.loads((corpus / "mix.json").read_text())["sources"][0]["weight"] == 3
    wrong = samestep(corpus, "index", "--mix", "web.json=nan")
    assert (wrong.returncode, "weight of web" in wrong.stderr) == (2, True)


def test_a_fault_met_by_a_scanning_process_names_the_first_bad_file(corpus, indexed):
    write(corpus, {f"{n:03}.jsonl": "{" if n in (70, 190) else "1" for n in range(200)})
    with pytest.raises(DataError, match=r"070\.jsonl: line 1"):
        indexed(jobs=3)


def test_the_command_ends_with_what_the_corpus_holds(put, corpus):
    put(
        {"a/0.bin": bytes(range(50)), "b/0.bin": bytes(range(56)), "b/1.bin": bytes(8), "x.md": "x"}
    )
    options = ["--dtype", "uint16", "--window", "10", "--exclude", "1.*", "-o", "../a.json"]
    assert samestep(corpus, "index", ".", *options).stdout.splitlines()[1:] == [
        "  53 tokens, in windows of 10 that leave 3 unused",
        "  records by folder: 3 in a, 2 in b",
        "  left out by --exclude: b/1.bin (8 bytes)",
        "  left out as not data: x.md (1 byte)",
    ]


def test_the_command_says_that_lines_lack_their_partition_columns(put, corpus):
    put({"lang=en/a.jsonl": '"one"\n"three"'})
    assert samestep(corpus, "index", ".", "-o", "../a.json").stdout.splitlines()[1:] == [
        "  12 bytes, 6 bytes a record",
        "  not in the records: the folders' partition columns (lang)",
    ]


def test_a_file_system_without_locks_is_named(put, indexed, monkeypatch):
    def lockf(*_):
        raise OSError(errno.ENOSYS, "Function not implemented")

    put({"a.txt": "one"})
    monkeypatch.setattr(fcntl, "lockf", lockf)
    with pytest.raises(DataError, match="no file locks"):
        indexed()


def test_a_manifest_that_moved_alone_names_the_file_that_changed(put, corpus, indexed, everything):
    put({"a.txt": "one"})
    indexed()
    (corpus.parent / "alone").mkdir()
    moved = shutil.copy(corpus.parent / "corpus.json", corpus.parent / "alone")
    put({"a.txt": "other"})
    with pytest.raises(DataError, match=f"{corpus}/a.txt has changed"):
        everything(Manifest.load(moved))

"""A read that fails for a while costs time. One that keeps failing names its file."""

import errno
import os
import re
import signal
from contextlib import closing
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError
from samestep.core.order.order import Order
from samestep.data import ranges, retry
from samestep.data.feed import Feed
from samestep.data.manifest import Manifest
from samestep.data.reader import Reader
from samestep.system import patience

IDS = np.arange(40)


class Clock:
    """Stands in for `time`, and ends an outage once enough of it has been slept away."""

    def __init__(self):
        self.now, self.ends_at, self.mend = 0.0, float("inf"), lambda: None

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds
        if self.now >= self.ends_at:
            self.ends_at = float("inf")
            self.mend()


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(patience, "time", clock := Clock())
    return clock


@pytest.fixture
def lines(corpus, indexed):
    (corpus / "a.txt").write_text("".join(f"{n}\n" for n in IDS))
    return indexed()


def fail_reads(monkeypatch, clock, code, seconds):
    read = ranges.read_ranges
    monkeypatch.setattr(
        ranges, "read_ranges", lambda *given: ([], 0, code) if clock.now < seconds else read(*given)
    )


@pytest.mark.parametrize("code", [errno.EIO, errno.ESTALE, errno.ETIMEDOUT, errno.ENOTCONN])
@pytest.mark.usefixtures("either_table")
def test_an_outage_changes_no_step(lines, clock, monkeypatch, capsys, code):
    fail_reads(monkeypatch, clock, code, 10)
    order = Order(lines, seed=1, global_batch=4)
    with closing(Feed(lines, order)) as feed:
        for step in range(10):
            feed.expect(step, range(1), 1)
            assert list(map(int, feed.records(step, 0, 1))) == order.ids(step, 0, 1).tolist()
    assert 10 <= clock.now < 12
    assert capsys.readouterr().err.count(os.strerror(code)) == 1


def test_a_lasting_error_is_waited_for_once_and_names_the_file(lines, clock, monkeypatch):
    fail_reads(monkeypatch, clock, errno.EIO, float("inf"))
    with closing(Feed(lines, Order(lines, seed=1, global_batch=4))) as feed:
        feed.expect(0, range(1), 1)
        with pytest.raises(DataError, match=r"a\.txt: Input/output error"):
            feed.records(0, 0, 1)
    assert patience.PATIENCE_S <= clock.now <= patience.PATIENCE_S + patience.LONGEST_PAUSE_S


@pytest.mark.usefixtures("either_table")
def test_a_descriptor_that_stays_broken_is_opened_again(lines, clock, tmp_path):
    with closing(Reader(lines)) as reader:
        before = set(os.listdir("/proc/self/fd"))
        right = reader.read(IDS)
        useless = os.open(tmp_path / "useless", os.O_WRONLY | os.O_CREAT)
        for name in set(os.listdir("/proc/self/fd")) - before:
            if os.path.realpath(f"/proc/self/fd/{name}").endswith((".txt", ".table")):
                os.dup2(useless, int(name))
        os.close(useless)
        assert reader.read(IDS) == right
    assert clock.now == patience.FIRST_PAUSE_S


@pytest.mark.parametrize("folder", ["corpus", "corpus.json.samestep"])
def test_a_folder_that_is_away_for_a_while(corpus, indexed, clock, folder):
    pq.write_table(pa.table({"n": IDS}), corpus / "a.parquet", row_group_size=10)
    home, away = corpus.parent / folder, corpus.parent / "away"
    with closing(Reader(indexed())) as reader:
        assert reader.read(IDS[:1]) == [{"n": 0}]
        home.rename(away)
        clock.ends_at, clock.mend = 3, lambda: away.rename(home)
        assert reader.read(IDS) == [{"n": n} for n in IDS]
    assert clock.now >= 3


@pytest.mark.parametrize("mishap", [Path.unlink, lambda path: path.write_text("other\n")])
def test_a_file_that_is_missing_from_the_start_or_changed_is_not_waited_for(
    corpus, lines, clock, mishap
):
    mishap(corpus / "a.txt")
    with pytest.raises(DataError, match=r"a\.txt"):
        Reader(lines).read(IDS)
    assert clock.now == 0


def test_the_manifest_is_read_again_too(lines, clock, monkeypatch):
    def failing(path):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    read = Path.read_bytes
    monkeypatch.setattr(Path, "read_bytes", lambda path: (read if clock.now > 3 else failing)(path))
    assert Manifest.load(lines.path).fingerprint == lines.fingerprint


JOB = """
import errno, sys, time
import samestep
from samestep.data import ranges
from samestep.system import patience

patience.PATIENCE_S, outage_s = map(float, sys.argv[1:])
read, state = ranges.read_ranges, {"sum": 0}
with samestep.join("corpus.json", seed=1, global_batch=4, state=state) as job:
    end = time.monotonic() + outage_s
    ranges.read_ranges = lambda *a: ([], 0, errno.EIO) if time.monotonic() < end else read(*a)
    for step, total in job.map_reduce(lambda part: {"sum": sum(map(int, part.records))}):
        state["sum"] += int(total["sum"])
print("sum", state["sum"])
"""


@pytest.mark.slow
@pytest.mark.usefixtures("lines")
def test_a_job_outlasts_a_brief_outage_and_stops_for_a_lasting_one(shell):
    (shell.folder / "job.py").write_text(JOB)
    brief = shell.run("run", "--workers", 2, "--dir", "brief", "job.py", 60, 0.5)
    assert f"sum {IDS.sum()}" in brief.out
    lasting = shell.run("run", "--workers", 2, "--dir", "lasting", "job.py", 0.1, "inf", code=1)
    assert re.search(r"DataError: .*a\.txt: Input/output error", lasting.err.splitlines()[-2])


LOADED = "samestep.Manifest.load('corpus.json')"
POOL_JOB = """
import os, samestep
from samestep.system import patience

patience.PATIENCE_S, state = 0.1, {"sum": 0}
with samestep.join("corpus.json", seed=1, global_batch=2, slots=2, state=state) as job:
    for step, total in job.map_reduce(lambda part: {"sum": sum(map(int, part.records))}):
        state["sum"] += int(total["sum"])
        if step.number == 3 and not os.path.exists("away"):
            os.mkdir("away")
            for name in "corpus", "corpus.json":
                os.rename(name, f"away/{name}")
print("sum", state["sum"])
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "data", ['"corpus.json"', LOADED, f"samestep.Manifest.mix({{'a': ({LOADED}, 1)}})"]
)
def test_a_pool_waits_for_its_corpus_and_so_does_a_workers_successor(shell, corpus, indexed, data):
    for number in range(80):
        (corpus / f"{number}.txt").write_text(f"{number}\n")
    indexed()
    (shell.folder / "job.py").write_text(POOL_JOB.replace('join("corpus.json"', f"join({data}"))
    job = shell.start("run", "--pool", "1-1", "--dir", "run", "--checkpoint-dir", "all", "job.py")

    def waits(times):
        shell.until(lambda: job.err.count("the pool waits") >= times or job.process.poll())
        assert job.process.poll() is None, job.err

    waits(1)
    os.kill(shell.status_when(lambda now: now.workers).workers[0].pid, signal.SIGKILL)
    waits(2)
    for name in "corpus", "corpus.json":
        (shell.folder / "away" / name).rename(shell.folder / name)
    assert f"sum {sum(range(80))}" in job.ends_with(0).out


def test_a_pool_does_not_wait_for_a_path_that_may_be_wrong(tmp_path, clock, monkeypatch):
    monkeypatch.setenv(retry.POOL_VARIABLE, retry.SERVED)
    with pytest.raises(DataError):
        Manifest.load(tmp_path / "optional.json")
    assert clock.now == 0

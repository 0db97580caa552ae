"""Test corpora for the data benchmarks, cut from Python's own library sources."""

import json
import os
import sysconfig
import time
from functools import cache
from pathlib import Path

import numpy as np

TARGET_RECORDS, TARGET_FILES, TARGET_BATCH = 3_200_000_000, 48_000, 26_700


def uneven(records, files):
    """File sizes that are log-normal, over about five orders of magnitude at 48,000 files."""
    shares = np.random.default_rng(0).lognormal(0, 1.5, files)
    bounds = np.round(np.cumsum(shares) / shares.sum() * records).astype(np.int64)
    return np.diff(bounds, prepend=0).tolist()


@cache
def text():
    sources = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    return "".join(path.read_text(errors="ignore") for path in sources)


def documents(length, count=2000):
    return [text()[at * 1999 : at * 1999 + length] for at in range(count)]


def write_jsonl(folder, counts, texts, ensure_ascii=False):
    """Each line starts with its own record id, so that a reader's answers can be checked."""
    folder.mkdir(parents=True)
    bodies = [json.dumps(body, ensure_ascii=ensure_ascii).encode() for body in texts]
    first = 0
    for number, count in enumerate(counts):
        with (folder / f"{number:05}.jsonl").open("wb") as out:
            ids = range(first, first := first + count)
            out.writelines(b'{"id":%10d,"text":%s}\n' % (n, bodies[n % len(bodies)]) for n in ids)


def id_of(record):
    return int(record[6:16] if isinstance(record, bytes) else record[0])


def write_tokens(folder, counts, window=512):
    """Windows of 2 KiB, each filled with its own record id."""
    folder.mkdir(parents=True)
    first = 0
    for number, count in enumerate(counts):
        ids = np.arange(first, first := first + count, dtype=np.uint32)
        ids.repeat(window).tofile(folder / f"{number:05}.bin")


def evict(*folders):
    """Drop these folders' files from the page cache, and nobody else's."""
    for folder in folders:
        for path in folder.iterdir():
            descriptor = os.open(path, os.O_RDONLY)
            os.fdatasync(descriptor)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            os.close(descriptor)


def warm(*folders):
    for folder in folders:
        for path in folder.iterdir():
            with path.open("rb", buffering=0) as stream:
                while stream.read(1 << 20):
                    pass


def seconds(work, repeats=5):
    """The median time of `work()`."""
    times = []
    for _ in range(repeats):
        start = time.perf_counter()
        work()
        times.append(time.perf_counter() - start)
    return float(np.median(times))


def use_one_core():
    """Confine this process, and the threads that it starts, to the core that it is on."""
    core = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[36])
    os.sched_setaffinity(0, {core})

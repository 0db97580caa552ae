"""One rank's first batch at step 119,999 of 3.2 billion records in 48,000 files, cache cold.

The files and the table have their full 6.6 TB and 51 GB, but are sparse: only what this rank
reads in the coming steps is written. So FOLDER must be on a file system with sparse files.
"""

import argparse
import os
import tempfile
import time
from multiprocessing import get_context
from pathlib import Path

import corpora
import numpy as np

from samestep.core.order.order import Order
from samestep.data import table
from samestep.data._records import checksum
from samestep.data.feed import Feed
from samestep.data.manifest import Files, Layout, Manifest, Source, holding, starts
from samestep.data.seal import seal

STEPS, RANK, WORLD_SIZE, LENGTH = range(119_999, 120_300), 300, 512, 2048


def make(folder):
    counts = corpora.uneven(corpora.TARGET_RECORDS, corpora.TARGET_FILES)
    files = Files(
        root=str(folder),
        table=str(folder / "table"),
        layout=Layout(format="tokens", dtype="uint32", window=512, stride=512),
        digest="",
        paths=[f"{number:05}.bin" for number in range(len(counts))],
        sizes=[count * LENGTH for count in counts],
        entries=counts,
    )
    manifest, firsts = Manifest([Source(name="sparse", counts=counts, files=files)]), starts(counts)
    manifest.save(folder / "corpus.json")
    for path, size in zip(files.paths, files.sizes, strict=True):
        (folder / path).touch()
        os.truncate(folder / path, size)
    order = Order(manifest, seed=7, global_batch=corpora.TARGET_BATCH)
    ids = np.concatenate([order.ids(step, RANK, WORLD_SIZE) for step in STEPS])
    with open(files.table, "wb") as index:
        index.write(table.SEALED_HEADER)
        index.truncate(table.table_bytes(manifest.records))
        for id, file in zip(ids, holding(firsts, ids), strict=True):
            record, offset = np.full(512, id, np.uint32).tobytes(), (id - firsts[file]) * LENGTH
            with open(files.stored(file), "r+b") as out:
                os.pwrite(out.fileno(), record, offset)
            entry = np.array([(offset, LENGTH, checksum(record))], table.ENTRY)
            seal(entry, np.array([id]), files.digest)
            os.pwrite(index.fileno(), entry.tobytes(), table.table_bytes(id))


def resume(path):
    start = time.perf_counter()
    manifest = Manifest.load(path)
    feed = Feed(manifest, Order(manifest, seed=7, global_batch=corpora.TARGET_BATCH))
    times = []
    for step in STEPS[:100]:
        feed.expect(step, range(RANK, RANK + 1), WORLD_SIZE)
        if (feed.records(step, RANK, WORLD_SIZE)[:, 0] != feed.ids(step, RANK, WORLD_SIZE)).any():
            raise RuntimeError("read the wrong records")
        times.append(time.perf_counter() - start)
    feed.close()
    peak = int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) / 1000
    return f"first batch after {times[0]:.3f} s, 100 after {times[-1]:.2f} s, peak {peak:.0f} MB"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    with tempfile.TemporaryDirectory(dir=parser.parse_args().folder) as scratch:
        make(Path(scratch))
        corpora.evict(Path(scratch))
        with get_context("spawn").Pool(1) as fresh:
            print(fresh.apply(resume, [Path(scratch, "corpus.json")]))

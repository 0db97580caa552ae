"""The block order: how much Parquet a whole job decodes, and how well sorted data is shuffled."""

import argparse
import shutil
import time
from multiprocessing import get_context
from pathlib import Path

import corpora
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from samestep.core.order.order import Order
from samestep.core.order.shuffle import Blocks
from samestep.data.block_plan import choose_blocks
from samestep.data.feed import Feed
from samestep.data.index import build
from samestep.data.manifest import Manifest, Source, holding, starts

ROWS, FILES = 2_000_000, 40
JOBS = [(256, 1), (256, 8), (256, 100), (1024, 32), (1024, 256), (26_700, 100), (26_700, 512)]
"""(global batch, world size)"""


def one_rank(path, batch, rank, world_size):
    manifest = Manifest.load(path)
    order = Order(manifest, seed=7, global_batch=batch)
    feed, total, start = Feed(manifest, order), 0, time.process_time()
    for step in range(order.steps_in(1)):
        feed.expect(step, range(rank, rank + 1), world_size)
        total += sum(row["id"] for row in feed.records(step, rank, world_size))
    decoded = feed.reader.decoded_bytes
    feed.close()
    return total, decoded, time.process_time() - start


def decoded(folder, jobs):
    """One epoch on every rank, with the default settings."""
    texts, first, sequential = pa.array(corpora.documents(2000)), 0, 0
    (folder / "data").mkdir(parents=True)
    for number, count in enumerate(corpora.uneven(ROWS, FILES)):
        ids = np.arange(first, first := first + count)
        table = pa.table({"id": ids, "text": texts.take(ids % len(texts))})
        pq.write_table(table, path := folder / f"data/{number:02}.parquet", row_group_size=1000)
        sequential += pq.read_table(path).nbytes
    build([folder / "data"], manifest := folder / "rows.json", jobs=jobs)
    for batch, world_size in JOBS:
        with get_context("spawn").Pool(min(jobs, world_size)) as pool:
            ranks = [(manifest, batch, rank, world_size) for rank in range(world_size)]
            total, size, cpu = map(sum, zip(*pool.starmap(one_rank, ranks), strict=True))
        if total != first * (first - 1) // 2:
            raise SystemExit("the epoch did not hold every row once")
        print(
            f"batch {batch}, {world_size} ranks: "
            f"{size / sequential:.2f}x, {first / cpu:,.0f} rows/s a core"
        )


def touched():
    """At the target's size: the row groups that the ranks touch in 1,000 steps, over the fewest."""
    counts = corpora.uneven(corpora.TARGET_RECORDS, corpora.TARGET_FILES)
    groups = [np.diff([*range(0, count, 1000), count]) for count in counts]
    _, blocks = choose_blocks(
        np.concatenate(groups), list(map(len, groups)), 2048 * sum(counts), None
    )
    firsts = starts(counts)
    print("at the target's size, the default is", blocks)
    manifest = Manifest([Source(name="rows", counts=counts, blocks=blocks)])
    ids = Order(manifest, seed=7, global_batch=corpora.TARGET_BATCH).ahead(0, 1000, range(1), 1)
    groups = ids - (ids - firsts[holding(firsts, ids)]) % 1000
    for world_size in (8, 500, 512, 3000, 4096):
        shares = np.array_split(groups, world_size, axis=1)
        ratio = sum(len(np.unique(share)) for share in shares) / len(np.unique(groups))
        print(f"target size, {world_size} ranks: {ratio:.2f}x")


def quality():
    """Data sorted by a value from 0 to 1, at the target's size. 1.0 is independent sampling."""
    counts = corpora.uneven(corpora.TARGET_RECORDS, corpora.TARGET_FILES)
    settings = [(4096, 2), (1024, 8), (1024, 2), (128, 2), (1, 2)]
    for blocks in [None, *(Blocks(rows=1000, window=w, lanes=n) for n, w in settings)]:
        manifest = Manifest([Source(name="sorted", counts=counts, blocks=blocks)])
        order = Order(manifest, seed=7, global_batch=corpora.TARGET_BATCH)

        def noise(order=order):
            samples = (order.ahead(n * 397, 1, range(1), 1) for n in range(300))
            errors = [ids.mean() / order.records - 0.5 for ids in samples]
            return np.sqrt(np.mean(np.square(errors)) * 12 * corpora.TARGET_BATCH)

        step = order.ids(5000, 0, 1)
        groups, files = step // 1000, np.searchsorted(np.cumsum(counts), step, side="right")
        print(
            f"{blocks or 'full shuffle'}: error of a step's mean {noise():.1f}, a step touches "
            f"{len(set(files)):,} files and {len(set(groups)):,} runs of 1,000 ids"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for 2 GB of scratch files")
    parser.add_argument("--jobs", type=int, default=8)
    args = parser.parse_args()
    quality()
    touched()
    try:
        decoded(args.folder / "blocks", args.jobs)
    finally:
        shutil.rmtree(args.folder / "blocks")

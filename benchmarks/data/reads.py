"""Shuffled 2 KB records on one core, from a warm and a cold cache. Ids are spot-checked.

The corpora (about 2 GB each) are made in FOLDER on the first run, and kept.
"""

import time
from multiprocessing import get_context
from pathlib import Path

import corpora
import peers

from samestep.core.order.order import Order
from samestep.data.feed import Feed
from samestep.data.index import build
from samestep.data.manifest import Manifest

RECORDS, WARM_READS, COLD_READS = 1_000_000, 200_000, 8_000


def prepare(folder, kind, files):
    data, manifest = folder / f"{kind}-{files}", folder / f"{kind}-{files}.json"
    if not data.exists():
        counts = corpora.uneven(RECORDS, files)
        if kind == "jsonl":
            corpora.write_jsonl(data, counts, corpora.documents(1900))
        else:
            corpora.write_tokens(data, counts)
    if not manifest.exists():
        build([data], manifest, **({"dtype": "uint32", "window": 512} if kind == "tokens" else {}))
    return data, manifest


def rate(path, reads, batch=52):
    """Records a second in steps of `batch`, after a quarter as many to get going."""
    corpora.use_one_core()
    manifest = Manifest.load(path)
    order = Order(manifest, seed=7, global_batch=batch)
    feed, steps, held = Feed(manifest, order), reads // batch, range(1)
    for step in range(steps + steps // 4):
        if step == steps // 4:
            start, seen = time.perf_counter(), []
        feed.expect(step, held, 1)
        records = feed.records(step, 0, 1)
        if step >= steps // 4:
            seen.append(corpora.id_of(records[step % batch]))
    elapsed = time.perf_counter() - start
    feed.close()
    for step, found in enumerate(seen, start=steps // 4):
        if found != order.ids(step, 0, 1)[step % batch]:
            raise SystemExit(f"step {step} read the wrong record")
    return steps * batch / elapsed


def alone(*arguments):
    with get_context("fork").Pool(1) as pool:
        return pool.apply(rate, arguments)


def main():
    parser = peers.options(__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--files", type=int, nargs="+", default=[16, corpora.TARGET_FILES])
    parser.add_argument("--threads", type=int, nargs="+", default=[0], help="Grain's")
    args = parser.parse_args()
    for files in args.files:
        for kind in ("tokens", "jsonl"):
            data, manifest = prepare(args.folder, kind, files)
            both = data, Path(f"{manifest}.samestep")
            corpora.evict(*both)
            cold = alone(manifest, COLD_READS)
            corpora.warm(*both)
            hot = sorted(alone(manifest, WARM_READS) for _ in range(3))[1]
            print(f"{kind}, {files:,} files: warm {hot:,.0f}, cold {cold:,.0f} records/s")
        if args.grain:
            theirs = args.folder / f"arrayrecord-{files}"
            if not theirs.exists():
                peers.grain(args.grain, "convert", data, theirs)
            for threads in args.threads:
                corpora.evict(theirs)
                cold = peers.grain(args.grain, "read", theirs, COLD_READS, threads)
                corpora.warm(theirs)
                hot = peers.grain(args.grain, "read", theirs, WARM_READS // 2, threads)
                print(f"Grain, {files:,} files, {threads} threads: warm {hot}, cold {cold}")


if __name__ == "__main__":
    main()

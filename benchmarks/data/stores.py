"""Times a job's steps on a corpus in an S3 server that adds a delay, and on the local disk.

Run it from the repository's root, with SeaweedFS's `weed` on PATH. Workers sleep in place of
compute, and every run must give the same digest. The cache is empty at the start of each.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

sys.path.insert(0, str(Path(__file__).parents[2]))
from tests.stores.server import s3_server

PROGRAM = """
import json, sys, time, zlib
import samestep

manifest, steps, batch, sleep_s = sys.argv[1], *map(json.loads, sys.argv[2:])

def work(part):
    records = part.records
    time.sleep(sleep_s)
    return {"hash": zlib.crc32(repr(records[0]).encode())}

times = []
with samestep.join(manifest, seed=1, global_batch=batch, steps=steps, state=None) as job:
    for step, total in job.map_reduce(work):
        times.append(time.monotonic())
if job.rank == 0:
    print(json.dumps(times))
"""


def samestep(*arguments: object, **environment: str) -> list[str]:
    command = [sys.executable, "-m", "samestep", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)
    if done.returncode:
        sys.exit(done.stderr)
    return done.stdout.splitlines()


def write_corpora(records: int, lanes: int) -> None:
    """Documents of log-normal size, 2 KB on average, in 16 files of each format."""
    random = np.random.default_rng(0)
    for name in "lines", "rows":
        Path("data", name).mkdir(parents=True)
    for file in range(16):
        sizes = random.lognormal(6.4, 1, records // 16).astype(int) + 1
        texts = [random.bytes(size).hex() for size in sizes]
        Path(f"data/lines/{file}.txt").write_text("\n".join(texts))
        pq.write_table(pa.table({"text": texts}), f"data/rows/{file}.parquet", row_group_size=1000)
    samestep("index", "data/lines", "-o", "data/blocks.json", "--in-blocks", "--lanes", lanes)
    samestep("index", "data/lines", "-o", "data/shuffled.json")
    samestep("index", "data/rows", "-o", "data/parquet.json", "--lanes", lanes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=400_000)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--lanes", type=int, default=8, help="for each worker")
    parser.add_argument("--batch", type=int, default=52, help="for each worker")
    parser.add_argument("--steps", type=int, default=400)
    parser.add_argument("--step-ms", type=float, default=100)
    parser.add_argument("--delay-ms", type=float, default=30)
    parser.add_argument("--corpora", nargs="+", default=["blocks", "parquet", "shuffled"])
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        Path("job.py").write_text(PROGRAM)
        Path("s3").mkdir()
        write_corpora(args.records, args.lanes * args.workers)
        with s3_server(Path(scratch, "s3")) as (client, relay, environment):
            client.put("data/", "bucket/data/", recursive=True)
            relay.delay_s = args.delay_ms / 1000
            for name in args.corpora:
                digests = set()
                for root in ["data", "s3://bucket/data"] * args.repeats:
                    run, relay.requests = tempfile.mkdtemp(dir=scratch), 0
                    program = f"{root}/{name}.json", args.steps, args.batch * args.workers
                    times, digest = samestep(
                        *("run", "--dir", run, "--workers", args.workers, "job.py"),
                        *(*program, args.step_ms / 1000),
                        **environment | {"SAMESTEP_CACHE_DIR": run},
                    )
                    gaps = 1000 * np.diff(json.loads(times.removeprefix("[rank 0] ")))
                    first, gaps = gaps[:20].sum(), gaps[20:]
                    digests.add(digest)
                    print(
                        f"{name:9} {root:17} mean {gaps.mean():.1f} ms, p50 {np.median(gaps):.1f}, "
                        f"p99 {np.quantile(gaps, 0.99):.0f}, worst {gaps.max():.0f}, "
                        f"first 20 steps {first:.0f}, {relay.requests} requests",
                        flush=True,
                    )
                assert len(digests) == 1, digests


if __name__ == "__main__":
    main()

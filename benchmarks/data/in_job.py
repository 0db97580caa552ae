"""Reading inside a running job: records a second on one core, and a resume at step 119,999.

Run reads.py on the same FOLDER first. Grain keeps every file open, so at 48,000 files it is given
few enough reads to stay under the limit on descriptors.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import corpora
import peers
import reads

import samestep

LATE_STEP = 119_999


def worker(manifest, batch, steps):
    """Counts what it reads, through the whole commit of each step."""
    corpora.use_one_core()
    start, times, state = time.perf_counter(), [], {"records": 0}

    def read(part):
        records = part.records
        if not times:
            status = Path("/proc/self/status").read_text()
            peak = int(status.split("VmHWM:")[1].split()[0]) / 1000
            times.append(time.perf_counter())
            say(f"first batch {times[0] - start:.2f} s after join was called, peak {peak:.0f} MB")
        if corpora.id_of(records[-1]) != part.ids[-1]:
            raise RuntimeError("read the wrong record")
        return {"records": len(records)}

    with samestep.join(manifest, seed=7, global_batch=batch, steps=steps, state=state) as job:
        for step, total in job.map_reduce(read):
            state["records"] += int(total["records"])
            times.append((time.perf_counter(), state["records"]))
            last = step.number
    if len(times) > 9:
        (since, before), (until, after) = times[len(times) // 4], times[-1]
        say(f"{(after - before) / (until - since):,.0f} records/s")
    else:
        say(f"ran {len(times) - 1} steps, the last being {last:,}")


def say(text):
    with open(os.environ["REPORT"], "a") as report:
        print(text, file=report)


def run(folder, manifest, batch, steps):
    samestep_run = [Path(sys.executable).with_name("samestep"), "run", "--workers", "1"]
    with tempfile.NamedTemporaryFile("r") as report:
        arguments = ["--dir", folder, __file__, "worker", manifest, str(batch), str(steps)]
        environment = {**os.environ, "REPORT": report.name}
        done = subprocess.run(samestep_run + arguments, env=environment, capture_output=True)
        if done.returncode:
            raise SystemExit(done.stderr.decode())
        return "; ".join(report.read().splitlines())


def main():
    parser = peers.options(__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--resume", action="store_true", help="first commits 119,999 real steps")
    args = parser.parse_args()
    if args.resume:
        _, manifest = reads.prepare(args.folder, "jsonl", corpora.TARGET_FILES)
        with tempfile.TemporaryDirectory(dir=args.folder) as folder:
            print("from the start:", run(folder, manifest, 52, LATE_STEP))
            print("resumed:", run(folder, manifest, 52, LATE_STEP + 1))
        return
    for files in (16, corpora.TARGET_FILES):
        for kind in ("tokens", "jsonl"):
            data, manifest = reads.prepare(args.folder, kind, files)
            corpora.warm(data, Path(f"{manifest}.samestep"))
            with tempfile.TemporaryDirectory(dir=args.folder) as folder:
                print(f"{kind}, {files:,} files:", run(folder, manifest, 2048, 400), flush=True)
            if args.grain:
                corpora.warm(theirs := args.folder / f"arrayrecord-{files}")
                print(
                    "  Grain:",
                    peers.grain(args.grain, "read", theirs, 15_000 if files > 16 else 100_000, 0),
                )


if __name__ == "__main__":
    if sys.argv[1:2] == ["worker"]:
        worker(sys.argv[2], *map(int, sys.argv[3:]))
    else:
        main()

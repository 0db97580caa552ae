"""Times a job with `balance` on this host, with the default audit and with `--audit 0`, in turn.

The rate is the mean over all steps but the first ten, since a median would hide the audited ones.
"""

import argparse
import subprocess
import sys

import launch
import numpy as np

import samestep
from samestep.postmortem.ledger_reader import LedgerReader

WARMUP = 10


def train(args: argparse.Namespace) -> None:
    def gradient(part):
        rows = np.full((256, 256), part.ids.sum() % 7 + 7, np.float32)
        for _ in range(args.products):
            rows = rows @ identity
        vector = part.buffer("grad", len(weights), np.float32)
        return np.add(weights, rows[0, 0], out=vector)

    def update(piece):
        piece.weights -= np.float32(1e-6) * piece.sum

    def sharded_step(step):
        for part in step.parts:
            shards.contribute(part, "w", gradient(part))
        shards.update(step, update)

    weights, identity = np.zeros(int(args.mib * 2**18), np.float32), np.eye(256, dtype=np.float32)
    shards = samestep.Sharded({"w": weights}, lambda piece: {"m": np.zeros_like(piece.weights)})
    state = {"w": weights} | ({"shards": shards} if args.shard else {})
    sizes = {"global_batch": args.slots, "slots": args.slots, "steps": WARMUP + args.steps}
    data = samestep.Manifest.from_counts([10**9])
    with samestep.join(data, seed=1, state=state, balance=True, **sizes) as job:
        if args.shard:
            for _ in job.steps(sharded_step):
                pass
        else:
            for _, total in job.map_reduce(lambda part: {"grad": gradient(part)}):
                weights -= np.float32(1e-6) * total["grad"]


def measure(args: argparse.Namespace, options: list[str]) -> tuple[float, float, int]:
    """The steps a second, the share of the time that audited steps added, and the job's digest."""
    with launch.scratch() as folder:
        layout = f"--machines={args.machines}", f"--dir={folder / 'run'}"
        line = launch.SAMESTEP, "run", *layout, *options, __file__, "--worker", *sys.argv[1:]
        done = subprocess.run(line, env=launch.environment(), capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stderr)
        ledger = LedgerReader.read(folder / "run")
    commits = [ledger.commit(step) for step in range(WARMUP - 1, WARMUP + args.steps)]
    audited = np.array([bool(each.audited and each.audited.passed) for each in commits[1:]])
    took_s = np.diff([each.time for each in commits])
    return 1 / took_s.mean(), 1 - took_s[~audited].mean() / took_s.mean(), ledger.history.chain


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=3, help="each with one worker")
    parser.add_argument("--slots", type=int, default=12)
    parser.add_argument("--mib", type=float, default=4, help="of a slot's gradient")
    parser.add_argument("--products", type=int, default=10, help="of 256 x 256 matrices, in a slot")
    parser.add_argument("--steps", type=int, default=500)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--shard", action="store_true")
    parser.add_argument("--worker", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.worker:
        return train(args)
    rates, digests = {"--audit=0": [], "default": []}, set()
    as_default = ["--audit=0.01"] * args.shard  # What `train` gets. `job.steps` must ask for it.
    for name in [*rates] * args.repeats:
        rate, added, digest = measure(args, as_default if name == "default" else [name])
        print(f"{name:10} {rate:9.2f} steps/s, repeats took {added:.2%}", flush=True)
        rates[name].append(rate)
        digests.add(digest)
    if len(digests) > 1:
        sys.exit("the runs' digests differ")
    off, default = map(np.median, rates.values())
    print(f"medians: {default:.2f} steps/s by default, {off:.2f} without: {default / off - 1:+.1%}")


if __name__ == "__main__":
    main()

"""Sums the gradients that `gradients.py` saved, in buckets of 8 MiB, with samestep or with Gloo.

Rank 0 prints the median time of a step in milliseconds, after it has checked the last sum.
"""

import argparse
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

BUCKET = 2 << 20  # Elements.
WARMUP = 3


def buckets(folder: Path, rank: int) -> list[np.ndarray]:
    gradient = np.load(folder / f"{rank}.npy")
    return np.split(gradient, range(BUCKET, len(gradient), BUCKET))


def with_samestep(folder: Path, steps: int, ranks: int) -> Iterator[list[np.ndarray]]:
    import samestep

    manifest = samestep.Manifest.from_counts([steps * ranks])
    with samestep.join(manifest, seed=0, global_batch=ranks, steps=steps, state={}) as job:
        own: list[np.ndarray] = []

        def body(step: samestep.Step) -> list[np.ndarray]:
            for part in step.parts:
                mine = part.slot == step.rank  # A restored worker also computes another's slot.
                own[:] = own or buckets(folder, step.rank)
                for key, bucket in enumerate(own if mine else buckets(folder, part.slot)):
                    part.contribute(str(key), bucket)
            return [step.result(str(key)) for key in range(len(own))]

        yield from (sums for step, sums in job.steps(body) if step.rank == 0)


def with_gloo(folder: Path, steps: int, ranks: int, rank: int) -> Iterator[list[np.ndarray]]:
    import torch
    import torch.distributed as dist

    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=ranks)
    own = buckets(folder, rank)
    for _ in range(steps):
        sums = [bucket.copy() for bucket in own]
        for work in [dist.all_reduce(torch.from_numpy(each), async_op=True) for each in sums]:
            work.wait()
        if rank == 0:
            yield sums
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--ranks", type=int, required=True)
    parser.add_argument("--steps", type=int, default=5, help="timed steps")
    parser.add_argument("--gloo-rank", type=int, help="use Gloo, as this rank")
    given = parser.parse_args()
    work = given.folder, WARMUP + given.steps + 1, given.ranks
    steps = with_samestep(*work) if given.gloo_rank is None else with_gloo(*work, given.gloo_rank)
    times, last = [], []
    for last in steps:  # noqa: B007
        times.append(time.perf_counter())
    if times:
        expected = sum(np.load(given.folder / f"{rank}.npy") for rank in range(given.ranks))
        np.testing.assert_allclose(np.concatenate(last), expected, rtol=1e-4, atol=1e-4)
        print(f"p50 {np.median(np.diff(times[WARMUP:])) * 1000:.1f}", flush=True)


if __name__ == "__main__":
    main()

"""Time a GPT of 16 million parameters under samestep and under DDP on Gloo, on this machine.

Time not spent computing is a step's time less that of the same step in as many processes that
run side by side and exchange nothing ("alone"). With a barrier added, they show how much of it
is waiting for the slowest rank, which no system can avoid. "ddp-views" is DDP with
gradient_as_bucket_view. All see the same records and the same dropout, and the benchmark fails
unless samestep and DDP reach the same model, up to the rounding of their sums.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

import samestep
import samestep.torch
from samestep.worker.seeding import part_seed, seed_generators

sys.path.insert(0, str(Path(__file__).parents[1] / "examples"))
from gpt import GPT

SYSTEMS = ["alone", "barrier", "ddp", "ddp-views", "samestep"]
SEED, WARM_UP_STEPS = 7, 4
MANIFEST = samestep.Manifest.from_counts([1_000_000])

# samestep gives its workers these, so the others get them too.
SAME_FOR_ALL = {
    "OMP_NUM_THREADS": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
}


def windows(ids, tokens):
    return torch.from_numpy((ids[:, None] + np.arange(tokens + 1) ** 2) % 256)


def samestep_steps(args, model, optimizer):
    state = {"model": model, "optimizer": optimizer}
    settings = {"seed": SEED, "global_batch": args.workers[0], "steps": args.steps}
    with samestep.join(MANIFEST, state=state, **settings) as job:
        for _ in samestep.torch.backward(job, model, lambda p: model(windows(p.ids, args.tokens))):
            yield job.rank


def torchrun_steps(args, model, optimizer):
    distributed.init_process_group("gloo")
    rank, world_size = distributed.get_rank(), distributed.get_world_size()
    if args.system.startswith("ddp"):
        model = DistributedDataParallel(model, gradient_as_bucket_view=args.system == "ddp-views")
    order = samestep.Order(MANIFEST, seed=SEED, global_batch=world_size)
    batches = [order.ids(step, rank, world_size) for step in range(args.steps)]
    distributed.barrier()
    for step, ids in enumerate(batches):
        seed_generators(part_seed(SEED, step, rank))
        optimizer.zero_grad()
        model(windows(ids, args.tokens)).backward()
        if args.system == "barrier":
            distributed.barrier()
        yield rank
    distributed.barrier()
    distributed.destroy_process_group()


def train(args):
    torch.manual_seed(0)
    model = GPT(layers=5, width=512)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4, fused=True)
    steps = samestep_steps if args.system == "samestep" else torchrun_steps
    ends, rank = [], None
    for rank in steps(args, model, optimizer):  # noqa: B007
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        ends.append(time.perf_counter())
    with torch.no_grad():
        loss = model.eval()(windows(np.arange(2), args.tokens)).item()
    result = {"seconds": np.diff(ends[WARM_UP_STEPS:]).tolist(), "loss": loss}
    (args.output / f"{rank}.json").write_text(json.dumps(result))


def measure(args, system, workers):
    """Launch one job. Return its median step in milliseconds, and the final model's loss."""
    scripts = Path(sys.executable).parent
    with tempfile.TemporaryDirectory() as folder:
        if system == "samestep":
            launcher = [scripts / "samestep", "run", "--workers", workers, "--dir", f"{folder}/run"]
        else:
            launcher = [scripts / "torchrun", "--standalone", "--local-addr=127.0.0.1"]
            launcher += ["--nproc-per-node", workers]
        options = ["--system", system, "--output", folder, "--workers", workers]
        options += ["--steps", args.steps, "--tokens", args.tokens]
        done = subprocess.run(
            [str(word) for word in (*launcher, __file__, *options)],
            env=os.environ | SAME_FOR_ALL,
            capture_output=True,
            text=True,
        )
        if done.returncode:
            sys.exit(f"{system} failed on {workers} workers:\n{done.stdout}{done.stderr}")
        ranks = [json.loads(Path(folder, f"{rank}.json").read_text()) for rank in range(workers)]
    return 1000 * statistics.median(s for rank in ranks for s in rank["seconds"]), ranks[0]["loss"]


def compare(args, workers):
    times = {system: [] for system in SYSTEMS}
    for _ in range(args.rounds):  # Taking turns spreads the machine's moods over all systems.
        losses = {}
        for system in SYSTEMS:
            milliseconds, losses[system] = measure(args, system, workers)
            times[system].append(milliseconds)
        if not math.isclose(losses["samestep"], losses["ddp"], rel_tol=1e-4):
            sys.exit(f"the systems trained different models, with losses {losses}")
    step = {system: statistics.median(times[system]) for system in SYSTEMS}
    extra = {system: step[system] - step["alone"] for system in SYSTEMS}
    print(f"{workers} workers      step ms   (range)       not computing ms")
    for system in SYSTEMS:
        spread = f"({min(times[system]):.0f} to {max(times[system]):.0f})"
        print(f"  {system:12} {step[system]:7.0f}   {spread:14} {extra[system]:7.0f}")
    ratio = extra["samestep"] / min(extra["ddp"], extra["ddp-views"])
    print(f"  samestep's time not computing is {ratio:.2f} of the faster DDP's", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[8, 32])
    parser.add_argument("--tokens", type=int, default=128, help="for each worker at each step")
    parser.add_argument("--steps", type=int, default=25)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--system", choices=SYSTEMS, help=argparse.SUPPRESS)
    parser.add_argument("--output", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.steps < WARM_UP_STEPS + 2:
        parser.error(f"--steps must be at least {WARM_UP_STEPS + 2}")
    if args.system:
        train(args)
    else:
        for workers in args.workers:
            compare(args, workers)


if __name__ == "__main__":
    main()

"""Time a language model's step under samestep and under DDP on Gloo, on this machine.

"train" and "backward" are samestep's two loops. "ddp-views" is DDP with gradient_as_bucket_view.
Time not spent computing is a step's time less that of the same step in as many processes that
run side by side and exchange nothing ("alone"). With a barrier added, they show how much of it
is waiting for the slowest rank, which no system can avoid. All see the same records and the same
dropout, and the benchmark fails unless they reach the same model, up to the rounding of their sums.

Memory is the proportional set size of the launcher and all its descendants, read twice a second.
"""

import argparse
import json
import math
import os
import statistics
import sys
import tempfile
import time
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

import samestep
import samestep.torch
from samestep.worker.seeding import part_seed, seed_generators

sys.path.insert(0, str(Path(__file__).parents[1] / "examples"))
import psutil  # After torch, which the workers share only if the script opens with it.
from gpt import GPT

SYSTEMS = ["alone", "barrier", "ddp", "ddp-views", "backward", "train"]
OURS = ["backward", "train"]
MODELS = {
    "16M": {"layers": 5, "width": 512},
    "135M": {"layers": 26, "width": 576, "vocabulary": 53_248},
}
SEED, CLIP = 7, 1.0
WARM_UP_STEPS = 5  # samestep restarts a worker in these, to test that it can be restored.
MANIFEST = samestep.Manifest.from_counts([1_000_000])

# samestep gives its workers these, so the others get them too.
SAME_FOR_ALL = {
    "OMP_NUM_THREADS": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
}


class Figures(NamedTuple):
    step_ms: float
    memory_gib: float  # The median, during the timed steps.
    peak_gib: float  # From the launch to the exit.
    loss: float


def windows(ids, tokens):
    return torch.from_numpy((ids[:, None] + np.arange(tokens + 1) ** 2) % 256)


def update(model, optimizer):
    torch.nn.utils.clip_grad_norm_(model.parameters(), CLIP)
    optimizer.step()


def samestep_steps(args, model, optimizer):
    def loss(part):
        return model(windows(part.ids, args.tokens))

    slots = args.workers[0] * args.micro_batches
    settings = {"seed": SEED, "global_batch": slots, "slots": slots, "steps": args.steps}
    state = {"model": model, "optimizer": optimizer}
    with samestep.join(MANIFEST, state=state, **settings) as job:
        if args.system == "train":
            for _ in samestep.torch.train(job, model, optimizer, loss, CLIP):
                yield job.rank
        else:
            for _ in samestep.torch.backward(job, model, loss):
                update(model, optimizer)
                yield job.rank


def torchrun_steps(args, model, optimizer):
    distributed.init_process_group("gloo")
    rank, each = distributed.get_rank(), args.micro_batches
    slots, own = distributed.get_world_size() * each, range(rank * each, (rank + 1) * each)
    is_ddp = args.system.startswith("ddp")
    if is_ddp:
        model = DistributedDataParallel(model, gradient_as_bucket_view=args.system == "ddp-views")
    order = samestep.Order(MANIFEST, seed=SEED, global_batch=slots)
    batches = [{slot: order.ids(step, slot, slots) for slot in own} for step in range(args.steps)]
    distributed.barrier()
    for step, batch in enumerate(batches):
        optimizer.zero_grad()
        for slot, ids in batch.items():
            seed_generators(part_seed(SEED, step, slot))
            with model.no_sync() if is_ddp and slot != own[-1] else nullcontext():
                (model(windows(ids, args.tokens)) / each).backward()
        if args.system == "barrier":
            distributed.barrier()
        update(model, optimizer)
        yield rank
    distributed.barrier()
    distributed.destroy_process_group()


def work(args):
    torch.manual_seed(0)
    model = GPT(**MODELS[args.model])
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4, fused=not args.looped)
    steps = samestep_steps if args.system in OURS else torchrun_steps
    ends, rank = [], None
    for rank in steps(args, model, optimizer):  # noqa: B007
        ends.append(time.monotonic())
    with torch.no_grad():
        loss = model.eval()(windows(np.arange(2), args.tokens)).item()
    result = {"ends": ends[WARM_UP_STEPS:], "loss": loss}
    (args.output / f"{rank}.json").write_text(json.dumps(result))


def launch(args, system, workers, folder):
    if system in OURS:
        launcher = ["samestep", "run", "--workers", workers, "--dir", folder / "run"]
    else:
        launcher = ["torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
        launcher += ["--nproc-per-node", workers]
    options = ["--system", system, "--output", folder, "--workers", workers, "--model", args.model]
    options += ["--steps", args.steps, "--tokens", args.tokens]
    options += ["--micro-batches", args.micro_batches, *["--looped"] * args.looped]
    cores = sorted(os.sched_getaffinity(0))[: args.cores]
    with (folder / "log").open("w") as log:
        return psutil.Popen(
            [str(word) for word in (sys.executable, "-m", *launcher, __file__, *options)],
            env=os.environ | SAME_FOR_ALL,
            stdout=log,
            stderr=log,
            preexec_fn=lambda: os.sched_setaffinity(0, cores),
        )


def memory_gib(launcher):
    total = 0
    for process in [launcher, *launcher.children(recursive=True)]:
        with suppress(psutil.Error):
            total += process.memory_full_info().pss
    return total / 2**30


def measure(args, system, workers):
    with tempfile.TemporaryDirectory() as name:
        folder, memory = Path(name), {}
        launcher = launch(args, system, workers, folder)
        while launcher.poll() is None:
            memory[time.monotonic()] = memory_gib(launcher)
            time.sleep(0.5)
        if launcher.returncode:
            sys.exit(f"{system} failed on {workers} workers:\n{(folder / 'log').read_text()}")
        ranks = [json.loads((folder / f"{rank}.json").read_text()) for rank in range(workers)]
    ends = ranks[0]["ends"]
    return Figures(
        1000 * statistics.median(s for rank in ranks for s in np.diff(rank["ends"])),
        statistics.median([gib for at, gib in memory.items() if ends[0] < at < ends[-1]] or [0]),
        max(memory.values()),
        ranks[0]["loss"],
    )


def compare(args, workers):
    runs = {system: [] for system in args.systems}
    for _ in range(args.rounds):  # Taking turns spreads the machine's moods over all systems.
        for system in runs:
            runs[system].append(measure(args, system, workers))
    losses = {x: runs[x][0].loss for x in runs if x not in ("alone", "barrier")}
    if losses and not math.isclose(min(losses.values()), max(losses.values()), rel_tol=1e-3):
        sys.exit(f"the systems trained different models, with losses {losses}")
    medians = {system: Figures(*np.median(runs[system], axis=0)) for system in runs}
    alone_ms = medians["alone"].step_ms if "alone" in runs else math.nan
    print(f"{workers:2} workers  step ms  (range)         not computing   GiB   peak")
    for system, median in medians.items():
        times = [each.step_ms for each in runs[system]]
        spread = f"({min(times):.0f} to {max(times):.0f})"
        print(
            f"{system:11} {median.step_ms:7.0f}  {spread:16} {median.step_ms - alone_ms:12.0f}"
            f" {median.memory_gib:5.2f} {median.peak_gib:6.2f}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[8, 32])
    parser.add_argument("--systems", choices=SYSTEMS, nargs="+", default=SYSTEMS)
    parser.add_argument("--model", choices=MODELS, default="16M", help="a GPT's parameters")
    parser.add_argument("--micro-batches", type=int, default=1, help="for each worker at each step")
    parser.add_argument("--tokens", type=int, default=128, help="in each micro-batch")
    parser.add_argument("--looped", action="store_true", help="torch's default AdamW, not fused")
    parser.add_argument("--cores", type=int, help="how many the job may use")
    parser.add_argument("--steps", type=int, default=25)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--system", choices=SYSTEMS, help=argparse.SUPPRESS)
    parser.add_argument("--output", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.steps < WARM_UP_STEPS + 2:
        parser.error(f"--steps must be at least {WARM_UP_STEPS + 2}")
    if args.system:
        work(args)
    else:
        for workers in args.workers:
            compare(args, workers)


if __name__ == "__main__":
    main()

"""Time a step of a GPT of 127 million parameters on a GPU, under samestep, bare, and under DDP.

Each worker takes 8 x 1,024 tokens a step, under bfloat16 autocast, with fused AdamW. "bare" is as
many processes side by side, which exchange nothing. "ddp" is on Gloo, since NCCL does not let
processes share a GPU. All use torch's deterministic algorithms as samestep sets them, except
"bare-filled", which keeps torch's default of filling each new tensor.
"""

import numpy as np  # noqa: I001  (These two come first, so that all workers share them.)
import torch

import argparse
import hashlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from torch import distributed
from torch.nn.parallel import DistributedDataParallel

import samestep
import samestep.torch
from samestep.device import cuda, visible

sys.path.insert(0, str(Path(__file__).parents[1] / "examples"))
from gpt import GPT

OURS = ["backward", "train"]
SYSTEMS = ["bare", "bare-filled", "ddp", *OURS]
WARM_UP_STEPS, BATCH = 8, 8


def mean_loss(model, ids, tokens):
    with torch.device("cuda"), torch.autocast("cuda", torch.bfloat16):
        first = torch.tensor(ids, device="cpu").to("cuda", non_blocking=True)
        return model((first[:, None] + torch.arange(tokens + 1) ** 2) % 256)


def samestep_steps(args, model, optimizer):
    def loss(part):
        return mean_loss(model, part.ids, args.tokens)

    slots = args.slots or args.workers[0]
    settings = {"seed": 7, "global_batch": BATCH * slots, "slots": slots, "steps": args.steps}
    state = {"model": model, "optimizer": optimizer}
    with samestep.join(samestep.Manifest.from_counts([10**6]), state=state, **settings) as job:
        if args.system == "train":
            steps = samestep.torch.train(job, model, optimizer, loss)
        else:
            steps = samestep.torch.backward(job, model, loss)
        for step, _ in steps:
            if args.system == "backward":
                optimizer.step()
            killed = args.output / "killed"
            if step.number == args.kill and job.rank == job.world_size - 1 and not killed.exists():
                killed.touch()
                os.kill(os.getpid(), signal.SIGKILL)
            yield


def torchrun_steps(args, model, optimizer):
    cuda.make_deterministic()
    torch.utils.deterministic.fill_uninitialized_memory = args.system == "bare-filled"
    distributed.init_process_group("gloo")
    if args.system == "ddp":
        model = DistributedDataParallel(model, gradient_as_bucket_view=True, init_sync=False)
    for step in range(args.steps):
        if step == WARM_UP_STEPS // 2:
            distributed.barrier()
        optimizer.zero_grad()
        mean_loss(model, np.arange(BATCH) + step, args.tokens).backward()
        optimizer.step()
        yield
    distributed.barrier()
    distributed.destroy_process_group()


def work(args):
    torch.manual_seed(0)
    with torch.device("cuda"):
        model = GPT(layers=args.layers, width=args.width)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4, fused=True)
    ends = []  # On the device's clock, so that timing never makes it wait.
    for _ in (samestep_steps if args.system in OURS else torchrun_steps)(args, model, optimizer):
        ends.append(torch.cuda.Event(enable_timing=True))
        ends[-1].record()
    torch.cuda.synchronize()
    if os.environ["RANK"] == "0":
        times = [ends[0].elapsed_time(each) for each in ends[WARM_UP_STEPS:]]
        weights = b"".join(each.detach().cpu().numpy().tobytes() for each in model.parameters())
        result = {"ms": list(np.diff(times)), "weights": hashlib.sha256(weights).hexdigest()[:16]}
        (args.output / "result.json").write_text(json.dumps(result))


def measure(args, system, workers):
    with tempfile.TemporaryDirectory() as name:
        if system in OURS:
            launcher = ["samestep", "run", "--workers", workers, "--dir", Path(name, "run")]
        else:
            launcher = ["torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
            launcher += ["--nproc-per-node", workers]
        options = ["--system", system, "--output", name, "--workers", workers]
        for option in "steps", "slots", "kill", "layers", "width", "tokens":
            options.append(f"--{option}={getattr(args, option)}")
        variables = os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
        began = time.monotonic()
        job = subprocess.run(
            [str(word) for word in (sys.executable, "-m", *launcher, sys.argv[0], *options)],
            env=visible.DEFAULTS | variables,
            capture_output=True,
            text=True,
        )
        if job.returncode:
            sys.exit(f"{system} failed on {workers} workers:\n{job.stderr}")
        result = json.loads(Path(name, "result.json").read_text())
    ms, weights = result["ms"], result["weights"] if system in OURS else ""
    print(
        f"{system:12} {workers:7} {np.mean(ms):7.1f} {np.median(ms):7.1f} {max(ms):7.1f}"
        f" {time.monotonic() - began:7.0f}  {weights}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--systems", choices=SYSTEMS, nargs="+", default=["bare", "ddp", "train"])
    parser.add_argument("--steps", type=int, default=73, help="64 timed ones hold one state check")
    parser.add_argument("--slots", type=int, default=0, help="for samestep; 0 for one a worker")
    parser.add_argument("--kill", type=int, default=-1, help="a samestep worker, at this step")
    parser.add_argument("--layers", type=int, default=10)
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--tokens", type=int, default=1024)
    parser.add_argument("--system", choices=SYSTEMS, help=argparse.SUPPRESS)
    parser.add_argument("--output", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.steps < WARM_UP_STEPS + 2:
        parser.error(f"--steps must be at least {WARM_UP_STEPS + 2}")
    if args.system:
        return work(args)
    print("system       workers mean ms  median   worst   all s  weights")
    for workers in args.workers:
        for system in args.systems:
            measure(args, system, workers)


if __name__ == "__main__":
    main()

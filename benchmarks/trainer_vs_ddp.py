"""Time a step of Hugging Face's Trainer with `TrainerMixin`, and stock under DDP on Gloo.

Both train the same Llama on the same batches on this machine, one thread to a worker. The
benchmark fails unless they log the same losses. A step's time is the mean after the first five.
It needs the `transformers` extra, and peft.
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
import peft
import torch
import transformers

import samestep
from samestep.transformers import TrainerMixin

SYSTEMS = ["ddp", "samestep"]
SEED, WARM_UP_STEPS, WORDS = 7, 5, 8192

# samestep gives its workers these, so DDP's get them too.
SAME_FOR_BOTH = {
    "OMP_NUM_THREADS": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
}


class Clock(transformers.TrainerCallback):
    samestep_scratch = True

    def __init__(self):
        self.ends = []

    def on_step_end(self, *_, **__):
        self.ends.append(time.monotonic())


class Ported(TrainerMixin, transformers.Trainer):
    pass


def work(args):
    transformers.set_seed(SEED)
    shape = {"hidden_size": 512, "intermediate_size": 1408, "num_hidden_layers": 6}
    config = transformers.LlamaConfig(vocab_size=WORDS, num_attention_heads=8, **shape)
    model = transformers.LlamaForCausalLM(config)
    if args.kind == "lora":
        model = peft.get_peft_model(model, peft.LoraConfig(r=16, target_modules="all-linear"))
    slots, ids = args.workers[0], range(args.workers[0] * args.steps)
    options = {"max_steps": args.steps, "logging_steps": 5, "seed": SEED, "use_cpu": True}
    options |= {"per_device_train_batch_size": 1, "save_strategy": "no", "disable_tqdm": True}
    if args.system == "ddp":
        manifest = samestep.Manifest.from_counts([len(ids)])
        order = samestep.Order(manifest, seed=SEED, global_batch=slots)
        ids = np.concatenate([order.ids(step, 0, 1) for step in range(args.steps)])
        options |= {"train_sampling_strategy": "sequential", "ddp_find_unused_parameters": False}
    rows = [torch.tensor((each + np.arange(args.tokens) ** 2) % 256) for each in ids]
    given = {
        "model": model,
        "args": transformers.TrainingArguments(str(args.output), **options),
        "train_dataset": [{"input_ids": row, "labels": row} for row in rows],
        "callbacks": [clock := Clock()],
    }
    trainer = (
        transformers.Trainer(**given) if args.system == "ddp" else Ported(**given, slots=slots)
    )
    loss = trainer.train().training_loss
    if trainer.is_world_process_zero():
        step_ms = 1000 * np.diff(clock.ends[WARM_UP_STEPS - 1 :]).mean()
        (args.output / "result").write_text(json.dumps([step_ms, loss]))


def measure(args, system, kind, workers):
    with tempfile.TemporaryDirectory() as folder:
        launcher = ["samestep", "run", "--workers", workers, "--dir", f"{folder}/run"]
        if system == "ddp":
            launcher = ["torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
            launcher += ["--nproc-per-node", workers]
        options = ["--system", system, "--kind", kind, "--output", folder, "--workers", workers]
        options += ["--steps", args.steps, "--tokens", args.tokens]
        line = [str(word) for word in (sys.executable, "-m", *launcher, __file__, *options)]
        began = time.monotonic()
        done = subprocess.run(line, env=os.environ | SAME_FOR_BOTH, capture_output=True, text=True)
        if done.returncode:
            sys.exit(f"{system} failed on {workers} workers:\n{done.stderr}")
        return *json.loads(Path(folder, "result").read_text()), time.monotonic() - began


def compare(args, kind, workers):
    runs = {system: [] for system in args.systems}
    for _ in range(args.rounds):  # Taking turns spreads the machine's moods over both.
        for system in runs:
            runs[system].append(measure(args, system, kind, workers))
    losses = [loss for each in runs.values() for _, loss, _ in each]
    if not math.isclose(min(losses), max(losses), rel_tol=1e-3):
        sys.exit(f"the systems trained different models, with losses {losses}")
    for system, each in runs.items():
        times, _, whole = zip(*each, strict=True)
        print(
            f"{kind} {workers:2} workers {system:8} {statistics.median(times):5.0f} ms a step "
            f"({min(times):.0f} to {max(times):.0f}), {statistics.median(whole):.0f} s in all, "
            f"loss {each[0][1]:.5f}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[8])
    parser.add_argument("--kinds", choices=["lora", "full"], nargs="+", default=["lora", "full"])
    parser.add_argument("--systems", choices=SYSTEMS, nargs="+", default=SYSTEMS)
    parser.add_argument("--tokens", type=int, default=256, help="in each micro-batch")
    parser.add_argument("--steps", type=int, default=45)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--system", help=argparse.SUPPRESS)
    parser.add_argument("--kind", help=argparse.SUPPRESS)
    parser.add_argument("--output", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.steps <= WARM_UP_STEPS:
        parser.error(f"--steps must be more than {WARM_UP_STEPS}")
    if args.system:
        work(args)
        return
    for workers in args.workers:
        for kind in args.kinds:
            compare(args, kind, workers)


if __name__ == "__main__":
    main()

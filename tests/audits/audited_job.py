"""A small job in each way of writing one. The test's expressions say where it goes wrong.

They see `step`, `slot`, `machine`, `first_rank` and `calls`, which counts this process's.
"""

import argparse
import hashlib
import os
import re
import signal
from pathlib import Path

import numpy as np

import samestep

parser = argparse.ArgumentParser()
parser.add_argument("kind")
parser.add_argument("--steps", type=int, default=14)
parser.add_argument("--slots", type=int, default=6)
parser.add_argument("--length", type=int, default=100)
parser.add_argument("--balance", action="store_true")
parser.add_argument("--factor", default="1", help="on the gradient, or on one element of it")
parser.add_argument("--flags", default="False")
parser.add_argument("--dies", default="False")
args = parser.parse_args()
LAST_BIT = 1 + 2**-23


def own_machine(pid):
    line = Path(f"/proc/{pid}/cmdline").read_text()
    if found := re.search(r"--dir=[^\0]*agent-(\d+)", line):
        return int(found[1])
    return own_machine(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def once(name="once"):
    try:
        os.close(os.open(name, os.O_CREAT | os.O_EXCL))
    except FileExistsError:
        return False
    return True


def factor(part):
    with open(f"calls-{machine}-{os.getpid()}", "a") as file:
        file.write(f"{part.step:7} {part.slot:7}\n")
        names = {"step": part.step, "slot": part.slot, "calls": file.tell() // 16}
    if eval(args.dies, globals() | names):
        os.kill(os.getpid(), signal.SIGKILL)
    if eval(args.flags, globals() | names):
        part.recheck()
    return eval(args.factor, globals() | names)


def gradient(part, weights):
    values = np.cos(weights + part.ids.sum(), dtype="f4") + np.float32(2 + np.random.random())
    values[7] *= np.float32(factor(part))
    return values


def join(state):
    global first_rank
    # An epoch's last step has one record, so the other slots are empty.
    data = samestep.Manifest.from_counts([2 * args.slots * (args.steps - 2) + 1])
    sizes = {"global_batch": 2 * args.slots, "slots": args.slots, "steps": args.steps}
    job = samestep.join(data, seed=1, state=state, balance=args.balance, **sizes)
    first_rank = job.rank
    return job


def plain():
    def slot(part):
        return {"grad": gradient(part, weights) + part.prepared, "count": len(part.ids)}

    weights = np.ones(args.length, "f4")
    with join({"w": weights}) as job:
        for _, total in job.map_reduce(slot, prepare=lambda _: np.float32(np.random.random())):
            weights -= np.nan_to_num(total["grad"], posinf=0) / np.float32(100 * total["count"])
    return weights


def sharded():
    def update(piece):
        piece.state["m"] += piece.sum
        piece.weights -= np.float32(1e-3) * piece.state["m"]

    def body(step):
        for part in step.parts:
            shards.contribute(part, "w", gradient(part, weights))
        shards.update(step, update)

    weights = np.ones(args.length, "f4")
    shards = samestep.Sharded({"w": weights}, lambda piece: {"m": np.zeros_like(piece.weights)})
    with join({"w": weights, "shards": shards}) as job:
        for _ in job.steps(body):
            pass
    return weights


def staged():
    """Later contributions depend on results. It also reuses a buffer, and keeps its totals."""

    def body(step):
        for part in step.parts:
            buffer[:] = gradient(part, weights)
            part.contribute("grad", buffer)
        head = step.result("grad")[:8]
        totals.append(float(head[0]))
        for part in (each for each in step.parts if each.slot in pair):
            part.contribute("mix", head * part.slot, group=pair)
        for part in step.parts:
            part.contribute("back", step.result("mix", group=pair) if part.slot in pair else head)
        buffer[:] = step.result("grad") + step.result("back")[7]
        return buffer

    weights, pair = np.ones(args.length, "f4"), samestep.Group("pair", [0, 1])
    buffer, totals = np.zeros_like(weights), []
    with join({"w": weights}) as job:
        for _, total in job.steps(body):
            weights -= np.float32(1e-3) * total
    print("TOTALS", len(totals))
    return weights


def counting():
    def body(step):
        made[0] += 1
        for part in step.parts:
            part.contribute("grad", gradient(part, weights))
        return step.result("grad")

    weights, made = np.ones(args.length, "f4"), [0]
    with join({"w": weights}) as job:
        for _, total in job.steps(body):
            weights -= np.float32(1e-3 / made[0]) * total
    return weights


def listing():
    def slot(part):
        seen.append(part.step)
        return {"grad": gradient(part, weights)}

    weights, seen = np.ones(args.length, "f4"), []
    with join({"w": weights}) as job:
        for _, total in job.map_reduce(slot):
            weights -= np.float32(1e-3) * total["grad"]
    Path(f"seen-{os.getpid()}").write_text(repr(seen))
    return weights


def late():
    """The gradients follow a result, to which only some slots may have contributed."""

    def body(step):
        for part in step.parts:
            if args.kind == "late" or part.slot == 0:
                part.contribute("count", 1, group=None if args.kind == "late" else first)
        if args.kind == "late":
            step.result("count")
        elif any(part.slot == 0 for part in step.parts):
            step.result("count", group=first)
        for part in step.parts:
            part.contribute("grad", gradient(part, weights))
        return step.result("grad")

    weights, first = np.ones(args.length, "f4"), samestep.Group("first", [0])
    with join({"w": weights}) as job:
        for _, total in job.steps(body):
            weights -= np.float32(1e-3) * total
    return weights


def in_jax():
    import jax

    def slot(part):
        scale = np.float32(factor(part))
        loss = lambda tree: scale * jax.numpy.sin(tree["w"] + part.ids.sum()).sum()  # noqa: E731
        return {"grad": jax.grad(loss)(state["tree"])}

    state = {"tree": {"w": jax.numpy.arange(float(args.length))}}
    with join(state) as job:
        for _, total in job.map_reduce(slot):
            state["tree"] = jax.tree.map(lambda w, g: w - 0.01 * g, state["tree"], total["grad"])
    return np.asarray(state["tree"]["w"])


def in_torch():
    import torch
    from torch import nn

    from samestep.torch import backward, train

    def loss(part):
        rows = torch.randn(4, 800) + float(part.ids.sum() % 3)
        mean = (model(rows) - rows[:, :1]).square().mean() * factor(part)
        return scaler.scale(mean), {"rows": 4}

    torch.manual_seed(0)
    layers = nn.Linear(800, 800), nn.BatchNorm1d(800), nn.Dropout(), nn.Linear(800, 1)
    model = nn.Sequential(*layers)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-5)
    scaler = torch.amp.GradScaler("cpu", 2.0**127, growth_interval=2, enabled=args.kind == "scaler")
    with join({"model": model, "optimizer": optimizer, "scaler": scaler}) as job:
        if scaler.is_enabled():
            for _ in backward(job, model, loss):
                scaler.scale(torch.zeros(()))
                scaler.step(optimizer)
                scaler.update()
        else:
            for _ in train(job, model, optimizer, loss, 1.0, shard=args.kind == "torch-sharded"):
                pass
    return np.concatenate([each.numpy().ravel() for each in model.state_dict().values()])


def in_trainer():
    import torch
    from transformers import Trainer, TrainingArguments

    from samestep.transformers import TrainerMixin

    class Model(torch.nn.Linear):
        def forward(self, rows, labels):
            scale = eval(args.factor, globals() | {"step": trainer.state.global_step})
            return {"loss": (super().forward(rows) - labels).square().mean() * scale}

    class Audited(TrainerMixin, Trainer):
        pass

    torch.manual_seed(0)
    data = [{"rows": row, "labels": row[:1]} for row in torch.randn(200, 8)]
    arguments = TrainingArguments(
        "out",
        max_steps=args.steps,
        per_device_train_batch_size=2,
        save_strategy="no",
        report_to=[],
        use_cpu=True,
        disable_tqdm=True,
    )
    trainer = Audited(model := Model(8, 1), arguments, train_dataset=data, slots=args.slots)
    trainer.train()
    return model.weight.detach().numpy()


machine = own_machine(os.getpid())
kinds = {"plain": plain, "sharded": sharded, "staged": staged, "jax": in_jax, "trainer": in_trainer}
kinds |= {"counting": counting, "listing": listing, "late": late, "later": late}
print("RESULT", hashlib.sha256(kinds.get(args.kind, in_torch)().tobytes()).hexdigest())

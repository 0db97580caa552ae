"""updating_job.py LOOP NAME [STEPS]: trains the program of that name with `train` or `backward`.

At its end each rank prints how many elements' updates were shared, and how many of them had their
optimizer's state in the machine's one copy. If TRAP is set, as in
"kill Rule.apply 4", the first worker to make that call at that step kills or stops itself there.
"""

import copy
import ctypes
import gc
import io
import mmap
import os
import signal
import sys
import threading
import time
import warnings
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import torch
from torch import nn, optim
from torch.nn.utils import prune

import samestep
import samestep.torch
from samestep.torch.shared import one_copy, rules, sharing, trials, update

warnings.simplefilter("error", UserWarning)  # Such as a scheduler's, about the order of calls.
sharing._RENEWAL_STEPS = 8  # So that these short jobs have a renewal.


class Net(nn.Module):
    """It has a tensor of several pieces, tied, frozen and rarely used ones, and three dtypes."""

    def __init__(self):
        super().__init__()
        self.conv = nn.Conv2d(2, 4, 2).to(memory_format=torch.channels_last)
        self.norm = nn.BatchNorm2d(4)
        self.rare, self.frozen, self.first, self.tied = (nn.Linear(4, 4) for _ in range(4))
        self.tied.weight = self.first.weight
        self.frozen.requires_grad_(False)
        self.up, self.down = nn.Linear(4, 601), nn.Linear(601, 499)
        self.narrow = nn.Parameter(torch.ones(499, dtype=torch.bfloat16))
        self.scale = nn.Parameter(torch.tensor(2.0, dtype=torch.float64))

    def forward(self, ids):
        x = self.norm(self.conv(torch.randn(len(ids), 2, 3, 3))).mean((2, 3))
        x = self.rare(x) if (ids % 16 == 3).any() else x
        x = self.down(self.up(self.tied(self.first(self.frozen(x)))).tanh())
        return (x * self.narrow * self.scale - ids[:, None] / 50).square().mean()


class Program:
    clip, balance = 0.5, False

    def __init__(self):
        self.model = Net()
        self.state = {"model": self.model}
        self.build()
        self.state["optimizer"] = self.optimizer = self.make_optimizer()
        schedule = optim.lr_scheduler.CosineAnnealingLR(self.optimizer, 50)
        self.state["scheduler"] = self.scheduler = schedule

    def build(self):
        """May change the model, or add to the state."""

    def make_optimizer(self):
        matrices = [each for each in self.model.parameters() if each.dim() > 1]
        others = [each for each in self.model.parameters() if each.dim() < 2]
        return optim.AdamW([{"params": matrices}, {"params": others, "weight_decay": 0}], lr=0.01)

    def loss(self, part):
        return self.model(torch.from_numpy(part.ids))

    def after_update(self, number, rank):
        """The rest of the loop's pass."""


class Momentum(Program):
    """Only the later group has a state."""

    clip = None

    def make_optimizer(self):
        listed = list(self.model.parameters())
        return optim.SGD([{"params": listed[:3]}, {"params": listed[3:], "momentum": 0.9}], lr=1e-3)


class Subclass(Program):
    def make_optimizer(self):
        class Normalized(optim.SGD):
            def step(self):
                for each in self.param_groups[0]["params"]:
                    if each.grad is not None:
                        each.grad /= each.grad.norm() + 1e-3
                super().step()

        return Normalized(self.model.parameters(), lr=0.01)


class HookOnOneRank(Program):
    def after_update(self, number, rank):
        if rank == 1 and number == 3:
            self.hook = self.optimizer.register_step_pre_hook(self.expect_gradients)
        if number == 6 and hasattr(self, "hook"):
            self.hook.remove()

    def expect_gradients(self, *_):
        assert self.model.down.weight.grad is not None


class Sparse(Program):
    clip = None

    def build(self):
        self.state["model"] = self.model = nn.Embedding(80, 3, sparse=True)

    def make_optimizer(self):
        return optim.SparseAdam(self.model.parameters())

    def loss(self, part):
        return super().loss(part).square().mean()


class Clamps(Program):
    """A decay that was applied once for each worker would show."""

    def after_update(self, number, rank):
        with torch.no_grad():
            self.model.scale.clamp_(max=1.95)
            self.model.up.weight.data.mul_(0.99)
            if number == 4:
                self.model.down.weight[7, 7] += 1
                self.optimizer.state[self.model.down.weight]["exp_avg"].mul_(0.5)


class SwapsOnOneRank(Program):
    """Rank 0 tries out other weights, in place and by assignment, and puts the old ones back."""

    def after_update(self, number, rank):
        if rank == 0 and number % 4 == 2:
            up, down = self.model.up.weight, self.model.down.weight
            kept, copied = up.data, down.detach().clone()
            up.data = torch.zeros_like(up)
            down.data.zero_()
            up.data = kept
            down.data.copy_(copied)


class Aliases(Program):
    """It reaches three weights by a tensor, by an array made from one, and by the array of one."""

    def build(self):
        self.tensor = self.model.up.weight.detach()[1:]
        self.array = self.model.up.bias.detach().numpy()
        self.source = np.ones(499, np.float32)
        self.model.down.bias = nn.Parameter(torch.from_numpy(self.source))

    def after_update(self, number, rank):
        self.tensor *= 0.9
        self.array *= 0.9
        self.source *= 0.9


class AliasesInAFrozenHeap(Aliases):
    def build(self):
        super().build()
        gc.freeze()


class LentMemory(Program):
    """Three weights lie in memory that torch does not own, and are read and written there."""

    def build(self):
        up, down = self.model.up, self.model.down
        self.owners = [bytearray(601 * 4), mmap.mmap(-1, 499 * 4), (ctypes.c_float * 601 * 499)()]
        for each, owner in zip([up.bias, down.bias, down.weight], self.owners, strict=True):
            each.data = torch.frombuffer(owner, dtype=torch.float32).view_as(each).copy_(each.data)
        self.state["seen"] = 0.0

    def after_update(self, number, rank):
        self.state["seen"] += sum(float(np.frombuffer(x, np.float32).sum()) for x in self.owners)
        if number == 3:
            self.owners[2][5][5] = 0.25


class TwoParametersInOneMemory(Program):
    """The optimizer updates that memory twice."""

    def build(self):
        self.model.rare.bias.data = self.model.up.bias.data[:4]

    def after_update(self, number, rank):
        if number == 2:
            self.model.first.bias.data = self.model.tied.bias.data


class InTheUpdate(Program):
    """Another thread acts while this worker writes, and is given time to finish."""

    def build(self):
        real = update.Update._apply

        def apply(*arguments):
            if self.scheduler.last_epoch in (3, 5) and os.environ["LOCAL_RANK"] == "0":
                thread = threading.Thread(target=self.act)
                thread.start()
                thread.join(0.3)
            real(*arguments)

        update.Update._apply = apply


class ForksInTheUpdate(InTheUpdate):
    def act(self):
        with warnings.catch_warnings(action="ignore"):
            os.waitpid(os.fork() or os._exit(0), 0)


class LocksInTheUpdate(InTheUpdate):
    def act(self):
        address = ctypes.c_void_p(self.model.down.weight.data_ptr())
        assert ctypes.CDLL(None).mlock(address, 8 * mmap.PAGESIZE) == 0


class ForwardingOptimizer(Program):
    """It skips torch's constructor, as Accelerate's does."""

    def make_optimizer(self):
        class Forwarding(optim.Optimizer):
            param_groups = property(lambda self: self.inner.param_groups)

            def __init__(self, inner):
                self.inner = inner

            def state_dict(self):
                return self.inner.state_dict()

            def load_state_dict(self, saved):
                self.inner.load_state_dict(saved)

            def step(self):
                self.inner.step()

        return Forwarding(super().make_optimizer())


class GroupForEach(Program):
    """The groups have three kinds of state, and a rate that begins at zero."""

    def make_optimizer(self):
        groups = [
            {"params": [each], "lr": 1e-4 * index, "momentum": 0.4 * (index % 3)}
            for index, each in enumerate(self.model.parameters())
        ]
        return optim.SGD(groups)


class LeavesGradientsAlone(Program):
    """None of this needs the gradient of the step."""

    def after_update(self, number, rank):
        up = self.model.up
        torch.save(copy.deepcopy(self.model).state_dict(), io.BytesIO())
        torch.save(up.to("cpu").float(), io.BytesIO())
        if number == 1:
            torch.compile(up, backend="eager")(torch.ones(4))
            torch.export.export(up, (torch.ones(4),))
        if number % 2:
            self.optimizer.zero_grad(set_to_none=number % 4 == 1)
            up(torch.ones(4)).sum().backward()
            self.state["sensitivity"] = up.weight.grad.sum().item()


CHILD = SimpleNamespace(pid=None, samestep_scratch=True)  # Or checkpoints would hold its pid.


class KeepsOldTensors(Program):
    """What it has replaced or forked must keep the values that it had."""

    def after_update(self, number, rank):
        weight = self.model.down.weight
        if number == 2:
            old = weight.data, self.optimizer.state.pop(weight)["exp_avg"]
            self.kept = [(each, each.clone()) for each in old]
            weight.data = weight.data.clone()
        assert all(torch.equal(*pair) for pair in getattr(self, "kept", ()))
        if number == 4:
            before, (waiting, CHILD.go) = self.model.up.weight.detach().clone(), os.pipe()
            CHILD.pid = os.fork()
            if not CHILD.pid:
                os.read(waiting, 1)
                os._exit(not torch.equal(before, self.model.up.weight))
        if number == 7 and CHILD.pid:
            os.write(CHILD.go, b"!")
            assert os.waitpid(CHILD.pid, 0)[1] == 0


class ForksInC(Program):
    """Python's hooks do not run. The child must still keep its weights and optimizer state."""

    def after_update(self, number, rank):
        if number == 2:
            weight = self.model.down.weight
            held = [x.detach().numpy() for x in (weight, self.optimizer.state[weight]["exp_avg"])]
            before, (waiting, CHILD.go) = [each.tobytes() for each in held], os.pipe()
            CHILD.pid = ctypes.PyDLL(None).fork()
            if not CHILD.pid:
                os.read(waiting, 1)
                os._exit(before != [each.tobytes() for each in held])
        if number == 6:
            os.write(CHILD.go, b"!")
            assert os.waitpid(CHILD.pid, 0)[1] == 0


class Reshapes(Program):
    def after_update(self, number, rank):
        if number == 3:
            self.model.frozen.requires_grad_(True)
            self.model.up.requires_grad_(False)
        if number == 6:
            prune.l1_unstructured(self.model.down, "weight", 0.5)


class SecondOptimizer(Program):
    """It trains a part of the model, and a tensor outside it."""

    def build(self):
        self.state["offset"] = self.offset = torch.ones(3, requires_grad=True)
        self.state["second"] = self.second = optim.Adam([self.offset, self.model.scale])

    def make_optimizer(self):
        own = [each for each in self.model.parameters() if each is not self.model.scale]
        return optim.AdamW(own, fused=True)

    def loss(self, part):
        return super().loss(part) * self.offset.mean()

    def after_update(self, number, rank):
        self.second.step()


class Misaligned(Program):
    """Weights that were mapped from a file lie at odd addresses, and must go on doing so."""

    def build(self):
        weight = self.model.down.weight
        moved = torch.empty(weight.numel() + 3)[3:].view_as(weight)
        weight.data = moved.copy_(weight.detach())

    def after_update(self, number, rank):
        assert self.model.down.weight.data_ptr() % 64 == 12


class Balanced(Program):
    """The other ranks stand in for a slow one."""

    balance = True

    def loss(self, part):
        time.sleep(0.2 if os.environ["RANK"] == "0" else 0)
        return super().loss(part)


class WithoutPageMap(Program):
    def build(self):
        trials.can_tell_writes = lambda: False


class DecaysOnOneRank(Program):
    def after_update(self, number, rank):
        if rank == 1 and number == 5:
            self.model.down.weight.data.mul_(0.5)


class RateOnOneRank(Program):
    def after_update(self, number, rank):
        if rank == 1 and number == 5:
            self.optimizer.param_groups[0]["lr"] /= 2


class WritesInTheLoss(Program):
    def loss(self, part):
        if self.scheduler.last_epoch == 5:
            self.model.down.weight.data[part.slot] *= 0.5
        return super().loss(part)


class BreaksOnNan(Program):
    def after_update(self, number, rank):
        if number == 5:
            self.model.up.bias.data[3] = torch.nan
            return "break"
        return None


def set_trap(program):
    action, place, step = os.environ["TRAP"].split()
    owner, name = place.split(".")
    owner = next(vars(x)[owner] for x in (one_copy, rules, sharing, update) if owner in vars(x))
    real = getattr(owner, name)

    def trapped(*arguments, **keywords):
        result = real(*arguments, **keywords)
        if program.scheduler.last_epoch == int(step) and os.environ["LOCAL_RANK"] == "0":
            with suppress(FileExistsError), open("trap sprung", "x"):
                if action == "exit":
                    os._exit(0)
                if action == "raise":
                    raise MemoryError
                os.kill(os.getpid(), signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        return result

    setattr(owner, name, trapped)


def count_shared(notes):
    real = update.Update._update_shared

    def counted(self, step):
        shared = real(self, step)
        cells = getattr(self._sharing.copy, "cells", ())
        followed = {cell.address for each in cells for cell in each.values() if cell.is_followed}
        inside = []
        for each in shared:
            state = [x for key, x in self._optimizer.state.get(each, {}).items() if key != "step"]
            inside += [each] * followed.issuperset(x.data_ptr() for x in state)
            assert each.data_ptr() not in followed
        notes.counts[step] = [sum(each.numel() for each in these) for these in (shared, inside)]
        return shared

    update.Update._update_shared = counted


def train_loop(job, program):
    return samestep.torch.train(job, program.model, program.optimizer, program.loss, program.clip)


def plain_loop(job, program):
    """It binds no plain value before its loop, since checkpoints would keep a digest of that."""
    for step, mean in samestep.torch.backward(job, program.model, program.loss):
        if program.clip is not None:
            nn.utils.clip_grad_norm_(program.model.parameters(), program.clip)
        program.optimizer.step()
        yield step, mean


def main(loop, name, steps=12):
    torch.manual_seed(0)
    program, notes = globals()[name](), SimpleNamespace(counts={}, samestep_scratch=True)
    count_shared(notes)
    if "TRAP" in os.environ:
        set_trap(program)
    run = train_loop if os.environ.get("LOOP", loop) == "train" else plain_loop
    settings = {"seed": 3, "global_batch": 11, "slots": 5, "steps": int(steps)}
    settings["balance"] = program.balance
    with samestep.join(samestep.Manifest.from_counts([80]), state=program.state, **settings) as job:
        for step, _ in run(job, program):
            program.scheduler.step()
            if program.after_update(step.number, job.rank) == "break":
                break
    shared, inside = notes.counts.get(int(steps) - 1, (0, 0))
    print(f"shared at the last step: {shared}, in one copy: {inside}")


if __name__ == "__main__":
    main(*sys.argv[1:])

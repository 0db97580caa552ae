"""The program that `churn.py` runs, under samestep, as a replica of torchft, or under torchrun.

A small model really trains, with AdamW and clipping, but a slot mostly sleeps. Every system shares
the same number of slots among the machines that it has. Each process logs the slots that it
begins, and the steps that it ends.
"""

import argparse
import os
import shutil
import signal
import time
from datetime import timedelta
from pathlib import Path
from threading import Event

import torch
from torch import distributed, nn

CLIP, WIDTH, LAYERS = 1.0, 256, 4


def note(name: str, *numbers: int) -> None:
    with open(given.folder / name, "a") as file:
        file.write(f"{' '.join(map(str, numbers))} {time.time():.6f}\n")


def slot_loss(model: nn.Module, step: int, slot: int) -> torch.Tensor:
    note("slots", step, slot)
    draws = torch.Generator().manual_seed(step * given.slots + slot)
    inputs = torch.randn(4, WIDTH, generator=draws)
    loss = (model(inputs) - inputs.roll(1, 1)).square().mean()
    time.sleep(given.slot_s)
    return loss


def adamw(model: nn.Module) -> torch.optim.AdamW:
    return torch.optim.AdamW(model.parameters(), lr=1e-3)


def under_samestep(model: nn.Module) -> None:
    import samestep
    import samestep.torch

    optimizer, data = adamw(model), samestep.Manifest.from_counts([10**9])
    options = {"global_batch": given.slots, "slots": given.slots, "balance": not given.fixed}
    state, shard = {"model": model, "optimizer": optimizer, "step": 0}, given.system == "sharded"

    def loss(part: samestep.Part) -> torch.Tensor:
        return slot_loss(model, state["step"], part.slot)

    with samestep.join(data, seed=1, state=state, **options) as job:
        for step, _ in samestep.torch.train(job, model, optimizer, loss, CLIP, shard=shard):
            state["step"] += 1
            note("steps", step.number)


def told_to_leave() -> Event:
    told = Event()
    signal.signal(signal.SIGTERM, lambda *_: told.set())
    return told


def under_torchft(model: nn.Module) -> None:
    """A replica that has notice ends its step, saves and leaves, if it has time for that."""
    import torchft

    optimizer, told, path = adamw(model), told_to_leave(), given.folder / "saved"
    timeout, saved_at = timedelta(seconds=given.timeout), time.monotonic()

    def state() -> dict:
        return {"model": model.state_dict(), "optimizer": optimizer.state_dict()}

    def load(saved: dict) -> None:
        model.load_state_dict(saved["model"])
        optimizer.load_state_dict(saved["optimizer"])

    store = distributed.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    manager = torchft.Manager(
        torchft.ProcessGroupGloo(timeout=timeout),
        load_state_dict=load,
        state_dict=state,
        min_replica_size=1,
        use_async_quorum=False,  # Or a newcomer has no slots, and times out while it waits.
        timeout=timeout,
        quorum_timeout=timedelta(days=1),
        rank=0,
        world_size=1,
        store_addr="127.0.0.1",
        store_port=store.port,
        hostname="127.0.0.1",
        replica_id=f"machine{os.getpid()}",
    )
    if path.exists():
        load(saved := torch.load(path))
        manager.load_state_dict(saved["manager"])
    is_leaving = False
    while not is_leaving:
        optimizer.zero_grad()
        manager.start_quorum()
        step, rank = manager.current_step(), manager.participating_rank()
        world = manager.num_participants()
        for slot in range(rank, given.slots, world):
            (slot_loss(model, step, slot) * world / given.slots).backward()
        for work in [manager.allreduce(each.grad) for each in model.parameters()]:
            work.wait()
        is_leaving = told.is_set()
        if manager.should_commit():
            nn.utils.clip_grad_norm_(model.parameters(), CLIP)
            optimizer.step()
            note("steps", manager.current_step() - 1)
            if is_leaving or (rank == 0 and time.monotonic() > saved_at + given.checkpoint_s):
                own = path.with_name(f"saving-{os.getpid()}")
                torch.save(state() | {"manager": manager.state_dict()}, own)
                own.replace(path)
                saved_at = time.monotonic()
    manager.shutdown(wait=False)
    os._exit(0)


def under_torchrun(model: nn.Module) -> None:
    """It saves every step. torchrun's SIGTERM, at a notice or a newcomer, lets the step end."""
    from torch.distributed import checkpoint, device_mesh, fsdp
    from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

    distributed.init_process_group("gloo", timeout=timedelta(seconds=3 * given.timeout))
    rank, world = distributed.get_rank(), distributed.get_world_size()
    mesh = device_mesh.init_device_mesh("cpu", (world,))
    fsdp.fully_shard(model, mesh=mesh, reshard_after_forward=False)
    optimizer = adamw(model)

    def state() -> dict:
        return dict(zip(("model", "optimizer"), get_state_dict(model, optimizer), strict=True))

    first = max(
        (int(each.parent.name) for each in given.folder.glob("saved/*/.metadata")), default=0
    )
    if first:
        checkpoint.load(saved := state(), checkpoint_id=given.folder / f"saved/{first}")
        parts = {"model_state_dict": saved["model"], "optim_state_dict": saved["optimizer"]}
        set_state_dict(model, optimizer, **parts)
    distributed.barrier()
    distributed.distributed_c10d._set_pg_timeout(timedelta(seconds=given.timeout))
    told = told_to_leave()
    for step in range(first, 10**9):
        own = range(rank, given.slots, world)
        for slot in own:
            model.set_requires_gradient_sync(slot == own[-1])
            model.set_reshard_after_backward(slot == own[-1])
            (slot_loss(model, step, slot) * world / given.slots).backward()
        nn.utils.clip_grad_norm_(model.parameters(), CLIP)
        optimizer.step()
        optimizer.zero_grad()
        note("steps", step)
        checkpoint.save(state(), checkpoint_id=given.folder / f"saved/{step + 1}")
        if rank == 0:
            shutil.rmtree(given.folder / f"saved/{step - 1}", ignore_errors=True)
        distributed.all_reduce(leaving := torch.tensor([int(told.is_set())]))
        if leaving:
            os._exit(1)  # torchrun then forms a new group, without waiting for a time-out.


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--system", choices=["sharded", "unsharded", "torchft", "fsdp2"])
    parser.add_argument("--folder", type=Path, required=True)
    parser.add_argument("--slots", type=int, required=True)
    parser.add_argument("--slot-s", type=float, required=True)
    parser.add_argument("--fixed", action="store_true", help="for samestep: no `balance`")
    parser.add_argument("--timeout", type=float, help="for the peers: seconds")
    parser.add_argument("--checkpoint-s", type=float, help="for torchft")
    given = parser.parse_args()
    torch.manual_seed(0)
    layers = (nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh()) for _ in range(LAYERS))
    train = {"torchft": under_torchft, "fsdp2": under_torchrun}.get(given.system, under_samestep)
    train(nn.Sequential(*layers))

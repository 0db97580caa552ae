"""The main job on torch.distributed's Gloo. Run this once on each machine: it forks the workers."""

import multiprocessing.connection
import os
import socket
import sys
from argparse import Namespace
from collections.abc import Callable
from datetime import timedelta

import peer
import torch
import torch.distributed as dist
from options import Options, parse, parser, positive
from workload import Vector

LOOPBACK = "127.0.0.1"
PATIENCE = timedelta(minutes=10)


def flat(vector: Vector, _: Vector) -> Callable[[], object]:
    return dist.all_reduce(torch.from_numpy(vector), async_op=True).wait


def in_two_levels(workers: int, owners: int) -> peer.AllReduce:
    """Sum on each machine, then across machines, where `owners` local ranks take a shard each."""
    rank, ranks = dist.get_rank(), dist.get_world_size()
    machine, place = divmod(rank, workers)
    local, _ = dist.new_subgroups(workers, timeout=PATIENCE)
    across = [dist.new_group(list(range(at, ranks, workers)), PATIENCE) for at in range(owners)]

    def all_reduce(vector: Vector, _: Vector) -> None:
        shards = torch.from_numpy(vector).tensor_split(min(owners, len(vector)))
        owned = list(zip(shards, range(machine * workers, ranks), strict=False))
        for work in [dist.reduce(*each, group=local, async_op=True) for each in owned]:
            work.wait()
        if place < len(shards):
            dist.all_reduce(shards[place], group=across[place])
        for work in [dist.broadcast(*each, group=local, async_op=True) for each in owned]:
            work.wait()

    return all_reduce


def work(options: Options, given: Namespace, rank: int, listener: socket.socket | None) -> None:
    torch.set_num_threads(1)
    ranks = given.workers * given.machines
    listen_fd = listener.detach() if listener and rank == 0 else None
    store = dist.TCPStore(
        given.master, given.port, ranks, rank == 0, PATIENCE, master_listen_fd=listen_fd
    )
    dist.init_process_group("gloo", store=store, rank=rank, world_size=ranks, timeout=PATIENCE)
    owners = given.workers if given.algorithm == "sharded" else 1
    all_reduce = flat if given.algorithm == "flat" else in_two_levels(given.workers, owners)
    system = f"Gloo ({given.algorithm})"
    peer.run(options, system, all_reduce, rank=rank, ranks=ranks, in_place=True)
    dist.destroy_process_group()


def main(options: Options, given: Namespace) -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = given.network_interface
    listener = None
    if given.machine == 0:
        listener = socket.create_server((LOOPBACK if given.master == LOOPBACK else "", given.port))
        given.port = listener.getsockname()[1]

    running = {}
    for rank in range(given.machine * given.workers, (given.machine + 1) * given.workers):
        process = multiprocessing.get_context("fork").Process(
            target=work, args=(options, given, rank, listener), name=f"rank {rank}", daemon=True
        )
        process.start()
        running[process.sentinel] = process
    while running:
        for sentinel in multiprocessing.connection.wait(running):
            process = running.pop(sentinel)
            process.join()
            if process.exitcode:
                sys.exit(f"{process.name} ended with code {process.exitcode}")


if __name__ == "__main__":
    own = parser(__doc__)
    own.add_argument("--workers", type=positive, default=8, help="on each machine")
    own.add_argument("--machines", type=positive, default=1, help="how many run this command")
    own.add_argument("--machine", type=int, default=0, help="this one's index; 0 prints the report")
    own.add_argument("--master", default=LOOPBACK, help="the address of machine 0")
    own.add_argument("--port", type=int, default=0, help="a free port there")
    own.add_argument("--network-interface", default="lo", help="for traffic between workers")
    own.add_argument(
        "--algorithm",
        choices=["flat", "two-level", "sharded"],
        default="flat",
        help="who crosses the network: every rank, one a machine, or every rank with its shard",
    )
    options, given = parse(own)
    if given.machines > 1 and not given.port:
        own.error("several machines need a --port")
    main(options, given)

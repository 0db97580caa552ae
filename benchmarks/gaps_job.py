"""The program that `gaps.py` strikes, for samestep or as one replica of torchft.

Its slots sleep, so the figures do not depend on the number of cores. Every process appends each
step's number and time to a file. It trains until it is killed.
"""

import argparse
import os
import random
import time
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

import numpy as np

SLOWNESS = 2  # Of a machine for which the folder has a file `slow-MACHINE`.
HICCUP_S = 0.25  # If the folder has a file `hiccups`, that gives each slot's chance of one.


def compute_slot(given: argparse.Namespace, record: float) -> None:
    """Every system meets the same hiccups, and a slot that is computed again has none."""
    is_slow = (given.folder / f"slow-{os.environ['MACHINE']}").exists()
    time.sleep(given.slot_s * (SLOWNESS if is_slow else 1))
    with suppress(FileNotFoundError, FileExistsError):
        if random.Random(record).random() < float((given.folder / "hiccups").read_text() or 0):
            (given.folder / f"hiccup-{record}").touch(exist_ok=False)
            time.sleep(HICCUP_S)


def tick(given: argparse.Namespace, step: int) -> None:
    with open(given.folder / "times", "a") as file:
        file.write(f"{step} {time.time():.6f}\n")


def under_samestep(given: argparse.Namespace) -> None:
    import samestep

    state = {"weights": np.zeros(given.floats, np.float32)}

    def gradient(part: samestep.Part) -> dict[str, np.ndarray]:
        compute_slot(given, int(part.ids[0]))
        return {"grad": np.sin(state["weights"][:1]) + np.full(given.floats, part.ids[0] % 7, "f")}

    data = samestep.Manifest.from_counts([10**9])
    options = {"global_batch": given.slots, "slots": given.slots, "balance": not given.fixed}
    with samestep.join(data, seed=1, state=state, **options) as job:
        for step, total in job.map_reduce(gradient):
            state["weights"] -= total["grad"] / 1e4
            tick(given, step.number)


def under_torchft(given: argparse.Namespace) -> None:
    """A replica does a machine's work. The others go on without a lost one's records."""
    import torch
    import torchft

    weights, timeout = torch.zeros(given.floats), timedelta(seconds=given.timeout)
    store = torch.distributed.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    manager = torchft.Manager(
        torchft.ProcessGroupGloo(timeout=timeout),
        load_state_dict=lambda saved: weights.copy_(saved["weights"]),
        state_dict=lambda: {"weights": weights},
        min_replica_size=1,
        timeout=timeout,
        rank=0,
        world_size=1,
        store_addr="127.0.0.1",
        store_port=store.port,
        replica_id=f"machine{os.environ['MACHINE']}",
    )
    while True:
        manager.start_quorum()
        for _ in range(given.rounds):
            compute_slot(given, random.random())
        grad = torch.ones(given.floats)
        manager.allreduce(grad).wait()
        if manager.should_commit():
            weights.sub_(grad / 1e4)
            tick(given, manager.current_step())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", type=Path, required=True)
    parser.add_argument("--start-s", type=float, required=True, help="how long it takes to start")
    parser.add_argument("--slot-s", type=float, default=0.075)
    parser.add_argument("--floats", type=int, default=1 << 18)
    parser.add_argument("--slots", type=int, help="for samestep: in all")
    parser.add_argument("--fixed", action="store_true", help="for samestep: no `balance`")
    parser.add_argument("--rounds", type=int, help="for torchft: the slots of one worker")
    parser.add_argument("--timeout", type=float, help="for torchft: seconds")
    arguments = parser.parse_args()
    time.sleep(arguments.start_s)
    (under_samestep if arguments.slots else under_torchft)(arguments)

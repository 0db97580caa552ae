"""One whole epoch at the target's size, with faults and resizes: python -m tests.promises.epoch

The ids that workers saw must be each id exactly once. Retries of a (step, slot) saw the same
ids, the distinct ones saw N in all, and all N are marked: so none was seen twice.
"""

import argparse
import contextlib
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from . import epoch_worker, network, reference
from .cluster import Cluster
from .epoch_worker import PART, SEEN, SLOTS
from .nemesis import WEIGHTS, Nemesis

MACHINES = 4
TENTHS = 10


def private_mib(processes):
    """The largest, without shared memory, of which the map of ids is most."""
    sizes = [0]
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            memory = process.memory_info()
            sizes.append(memory.rss - memory.shared)
    return max(sizes) / 2**20


def measure(cluster):
    """The time of 2% of the epoch without faults, and each role's memory after it."""
    start = cluster.wait_for_progress()["committed_steps"]
    end = min(start + cluster.steps // 50, cluster.steps)
    cluster.wait("calm steps", lambda s: s["committed_steps"] >= end, moving=True)
    coordinators = [node.family()[0] for node in cluster.coordinators]
    families = [node.family() for node in cluster.agents]
    memory = [
        private_mib(coordinators),
        private_mib([family[0] for family in families if family]),
        private_mib([worker for family in families for worker in family[1:]]),
    ]
    return start, end, memory, psutil.getloadavg()[0]


def run(cluster, nemesis, rng):
    """In each tenth of the epoch: a measurement at full size, then faults and two resizes."""
    cluster.revive(cluster.nodes)
    measurements = []
    for tenth in range(TENTHS + 1):
        start = int(cluster.steps * 0.96 * tenth / TENTHS)
        status = cluster.wait("steps", lambda s, n=start: s["committed_steps"] >= n, moving=True)
        if cluster.finished(status):
            break
        measurements.append(measure(cluster))
        if tenth < TENTHS:
            nemesis.calm_resize(rng.randint(1, MACHINES - 1))
            for _ in range(2):
                nemesis.storm()
                nemesis.settle()
            nemesis.calm_resize(MACHINES)
    cluster.wait_for_finish()
    return measurements


def time_catching_up(cluster):
    """Times an empty coordinator's return, and gives the status from a majority with it."""
    leader = cluster.leader()
    emptied, third = (node for node in cluster.coordinators if node is not leader)
    emptied.kill()
    shutil.rmtree(emptied.folder)
    started = time.monotonic()
    cluster.start(emptied)
    cluster.wait(
        "it to catch up",
        lambda s: all(c["pid"] and not c["waiting_for"] for c in s["coordinators"]),
    )
    caught_up = time.monotonic() - started
    third.kill()
    status = cluster.wait("a majority with it", lambda status: True)
    print(f"An empty coordinator was started. After {caught_up:.2f} s it waited for nothing,")
    print(f"and after {time.monotonic() - started:.2f} s a majority that needs it had answered.")
    return status


def judge(folder, ids, steps):
    """The parts that workers recorded, and whatever is wrong with them."""
    logs = [path.read_bytes() for path in folder.glob("*.parts")]
    parts = np.concatenate([np.frombuffer(log, PART, len(log) // PART.itemsize) for log in logs])
    parts = parts[np.lexsort((parts["time"], parts["slot"], parts["step"]))]
    _, first, which = np.unique(
        parts["step"] * SLOTS + parts["slot"], return_index=True, return_inverse=True
    )
    distinct = parts[first]
    marked = np.count_nonzero(np.memmap(SEEN, np.uint8, "r"))
    print(f"{len(parts):,} parts seen, {len(distinct):,} distinct, with", end=" ")
    print(f"{distinct['count'].sum():,} ids. {marked:,} of {ids:,} ids are marked.")
    if len(distinct) != steps * SLOTS or distinct["step"].max() != steps - 1:
        return distinct, [f"the parts seen are not {SLOTS} for each of {steps} steps"]
    weights = np.zeros(1024, np.float32)
    for digests in distinct["digest"].reshape(steps, SLOTS).tolist():
        gradients = [epoch_worker.gradient(weights, digest) for digest in digests]
        weights -= np.float32(0.01) * reference.pairwise(gradients, np.add)
    totals = [ids, ids * (ids - 1) // 2, int(distinct["digest"].sum())]
    finals = [np.load(path) for path in folder.glob("*.npz")]
    holds = {
        "a retry saw other ids": (parts["digest"] == distinct["digest"][which]).all(),
        "ids were repeated or skipped": distinct["count"].sum() == marked == ids,
        "no worker finished": finals,
        "the committed totals are wrong": all(f["totals"].tolist() == totals for f in finals),
        "the model is wrong": all(f["weights"].tobytes() == weights.tobytes() for f in finals),
    }
    return distinct, [problem for problem, held in holds.items() if not held]


def print_measurements(measurements, parts):
    step_ms = np.diff(parts["time"][parts["slot"] == 0]) * 1000
    print("| Steps | p50 ms | p99 ms | Coordinator MiB | Agent MiB | Worker MiB | Load |")
    for start, end, memory, load in measurements:
        if not len(step_ms[start:end]):
            continue  # A short epoch can end during the faults.
        p50, p99 = np.percentile(step_ms[start:end], [50, 99])
        sizes = " | ".join(f"{size:.0f}" for size in memory)
        print(f"| {start:,} to {end:,} | {p50:.2f} | {p99:.1f} | {sizes} | {load:.0f} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=120_000)
    parser.add_argument("--batch", type=int, default=26_667, help="memory: a byte for each id")
    parser.add_argument("--files", type=int, default=48_000)
    args = parser.parse_args()
    network.isolate(__spec__.name)
    folder = Path(tempfile.mkdtemp(prefix="epoch-"))
    ids = args.steps * args.batch - args.batch // 3  # The last step is short.
    print(f"{ids:,} ids in {args.files:,} files, {args.steps:,} steps, in {folder}")
    np.memmap(SEEN, np.uint8, "w+", shape=ids)[:] = 0
    cluster = Cluster(
        folder,
        coordinators=3,
        workers=[SLOTS // MACHINES] * (MACHINES + 1),
        machines=MACHINES,
        options=["--deadline", 2, "--machine-timeout", 2, "--checkpoint-every", 5],
        shared_checkpoints=True,
    )
    cluster.steps = args.steps
    cluster.program = [epoch_worker.__file__, "--records", cluster.records, "--ids", ids]
    cluster.program += ["--files", args.files, "--batch", args.batch]
    started = time.monotonic()
    left_out = "trap", "replace_coordinator"  # This program springs no trap.
    kinds = [kind for kind in WEIGHTS if kind not in left_out]
    nemesis = Nemesis(cluster, random.Random(args.seed), kinds)
    measurements = run(cluster, nemesis, random.Random(args.seed))
    final = cluster.latest
    print(f"{final['committed_steps']:,} steps, {final['view']} views,", end=" ")
    print(f"{time.monotonic() - started:.0f} s, digest {final['digest']}")
    sizes = {path.name: path.stat().st_size for path in cluster.leader().folder.glob("ledger*")}
    print(f"The leader's files, in bytes: {sizes}")
    after = time_catching_up(cluster)
    for node in cluster.nodes:
        node.kill()
    parts, problems = judge(cluster.records, ids, args.steps)
    print_measurements(measurements, parts)
    if (after["committed_steps"], after["digest"]) != (args.steps, final["digest"]):
        problems.append(f"the ledger changed to {after}")
    if problems:
        sys.exit(f"BROKEN: {'; '.join(problems)}. Logs are in {folder}.")
    print("Each id was consumed exactly once, and the model is the serial one.")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()

"""Where the time of a training step goes on each machine.

A machine's workers append their events to one file. Give this script the files of all machines,
and it prints a profile. Times are compared only within a machine, so clocks need not agree.
"""

import argparse
import os
import time
from collections import defaultdict
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import torch


class Event(NamedTuple):
    rank: int
    name: str
    at: float
    value: float  # A step's number, or seconds of CPU time.


class Timeline:
    """It keeps nothing in memory, so a restored worker goes on where the last one ended."""

    def __init__(self, path: Path, *, rank: int) -> None:
        self.path, self._rank = path, rank
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def mark(self, name: str, value: float = 0) -> None:
        os.write(self._file, f"{self._rank} {name} {time.time():.3f} {value:.9g}\n".encode())

    def timed_pass(self, forward: Callable[[], torch.Tensor]) -> torch.Tensor:
        """Marks the start of this forward pass, and the end of its backward pass."""
        self.mark("forward")
        loss = forward()
        when_finished = torch.autograd.Variable._execution_engine.queue_callback
        loss.register_hook(lambda _: when_finished(lambda: self.mark("computed")))
        return loss

    def end_step(self, number: int) -> None:
        self.mark("updated", number)
        self.mark("worker-cpu", time.process_time())
        if os.environ["LOCAL_RANK"] == "0":
            times = psutil.cpu_times()
            busy_s = times.user + times.nice + times.system + times.irq + times.softirq
            self.mark("machine-cpu", busy_s)
            self.mark("agent-cpu", sum(psutil.Process(_parent()).cpu_times()[:2]))


@cache
def _parent() -> int:
    """The agent, or torchrun."""
    parents = psutil.Process().parents()
    return next((each for each in parents if "agent" in each.cmdline()), parents[0]).pid


def read(path: Path) -> list[Event]:
    rows = map(str.split, path.read_text().splitlines())
    return [Event(int(rank), name, float(at), float(value)) for rank, name, at, value in rows]


def step_ends(events: list[Event]) -> dict[int, float]:
    """When each step's update first ended on this machine. A replayed step counts only once."""
    ends: dict[int, float] = {}
    for event in events:
        if event.name == "updated":
            ends.setdefault(int(event.value), event.at)
    return ends


def describe_steps(path: Path, warmup: int) -> str:
    ends = [at for step, at in step_ends(read(path)).items() if step >= warmup - 1]
    times = 1000 * np.diff(ends)
    if not len(times):
        return "no step was timed on this machine"
    p50, p90, worst = np.percentile(times, [50, 90, 100])
    return (
        f"{len(times)} steps: mean {times.mean():.0f} ms, "
        f"p50 {p50:.0f}, p90 {p90:.0f}, worst {worst:.0f}"
    )


def machine_profile(events: list[Event], warmup: int) -> dict[str, float]:
    """Medians over the steps, each of which runs from the machine's first update to its next."""
    ends, rows = step_ends(events), defaultdict(list)
    times = np.array([event.at for event in events])
    last_cpu: dict[tuple[int, str], float] = {}
    for step, end in ends.items():
        if step < warmup or step - 1 not in ends:
            continue
        start, at, cpu = ends[step - 1], defaultdict(list), defaultdict(float)
        for index in np.flatnonzero((times >= start) & (times < end)):
            rank, name, when, value = events[index]
            at[name].append(1000 * (when - start))
            if name.endswith("-cpu"):
                cpu[name] += 1000 * (value - last_cpu.get((rank, name), value))
                last_cpu[rank, name] = value
        for row, value in {
            "Last worker updated, ms": max(at["updated"], default=None),
            "First gradient computed, ms": min(at["computed"], default=None),
            "Last gradient computed, ms": max(at["computed"], default=None),
            "Result in hand, ms": min(at["result"], default=None),
            "First worker updated again, ms": 1000 * (end - start),
            "Slots computed": len(at["computed"]),
            "CPU of the workers, ms": cpu["worker-cpu"],
            "CPU of the agent, ms": cpu["agent-cpu"],
            "CPU of the machine, ms": cpu["machine-cpu"],
        }.items():
            if value is not None:
                rows[row].append(value)
    return {row: float(np.median(values)) for row, values in rows.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--warmup", type=int, default=20, help="steps to leave out")
    args = parser.parse_args()
    profiles = [machine_profile(read(path), args.warmup) for path in args.files]
    print(f"{'Machines':32}   least    10%  median    90%    most")
    for row in max(profiles, key=len):
        values = [profile[row] for profile in profiles if row in profile]
        print(f"{row:32}", *(f"{x:7.0f}" for x in np.percentile(values, [0, 10, 50, 90, 100])))


if __name__ == "__main__":
    main()

"""Times steps in one way for samestep and its peers.

A step's time runs on rank 0 from holding one result to holding the next, with no barrier and
nothing taken off. So the times add up to the run's, and for samestep they include the commit.
"""

import contextlib
import json
import threading
import time
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np
import psutil
from options import Options, spell_size

Tick = tuple[int, float]
"""A step's number, and the Unix time at which rank 0 had its result."""


@dataclass(frozen=True, kw_only=True)
class Report:
    system: str
    workers: int
    size: int
    steps: int
    steps_an_hour: float
    p50_ms: float
    p99_ms: float
    worst_ms: float
    memory_mib: float  # All of rank 0's machine,
    own_mib: float  # and how much each worker's own arrays take.

    def __str__(self) -> str:
        return (
            f"{self.system}, {self.workers} workers, {spell_size(self.size)}, "
            f"{self.steps} timed steps, every answer checked\n"
            f"{self.steps_an_hour:,.0f} steps an hour; p50 {self.p50_ms:.3f} ms, "
            f"p99 {self.p99_ms:.3f} ms, worst {self.worst_ms:.3f} ms\n"
            f"peak memory on rank 0's machine (PSS): {self.memory_mib:,.0f} MiB, "
            f"including {self.own_mib:,.0f} MiB of each worker's own arrays"
        )

    @classmethod
    def load(cls, path: Path) -> "Report":
        return cls(**json.loads(path.read_text()))


def read_ticks(path: Path) -> list[Tick]:
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [(int(step), float(at)) for step, at in map(str.split, lines)]


def family(root: psutil.Process) -> list[psutil.Process]:
    return [root, *root.children(recursive=True)]


class MemoryWatch(threading.Thread):
    """Peak PSS of a process and its descendants. Reading it stalls them, so it is never timed."""

    def __init__(self, root: psutil.Process) -> None:
        super().__init__(daemon=True)
        self.samples = [0]
        self.done = threading.Event()
        self._root = root

    def sample(self) -> None:
        total = 0
        for process in family(self._root):
            with contextlib.suppress(psutil.NoSuchProcess):
                total += process.memory_full_info().pss
        self.samples.append(total)

    def run(self) -> None:
        while not self.done.wait(0.02):
            self.sample()


class Recorder:
    """Rank 0's stopwatch. With --times, its record outlives the process."""

    def __init__(self, options: Options, machine: psutil.Process) -> None:
        self._options = options
        self._ticks: list[Tick] = []
        self._memory = MemoryWatch(machine)

    def tick(self, step: int) -> None:
        self._ticks.append((step, time.time()))
        if self._options.times:
            with open(self._options.times, "a") as file:
                file.write(f"{step} {self._ticks[-1][1]:.6f}\n")
        # Pools only grow, so the last step sees what the timed ones used.
        if step == self._options.last_step - 1:
            self._memory.start()
        elif step == self._options.last_step:
            self._memory.sample()

    def report(self, system: str, workers: int, own_bytes: int) -> None:
        self._memory.done.set()
        options = self._options
        ticks = read_ticks(Path(options.times)) if options.times else self._ticks
        timed = {step: at for step, at in ticks if options.warmup - 1 <= step < options.last_step}
        if len(timed) < 2:
            print("No report: rank 0 was restarted too late. Use --times to keep its record.")
            return
        first, last = min(timed), max(timed)
        periods_ms = np.diff([timed[step] for step in sorted(timed)]) * 1000
        report = Report(
            system=system,
            workers=workers,
            size=options.size,
            steps=last - first,
            steps_an_hour=(last - first) / (timed[last] - timed[first]) * 3600,
            p50_ms=float(np.median(periods_ms)),
            p99_ms=float(np.percentile(periods_ms, 99)),
            worst_ms=float(periods_ms.max()),
            memory_mib=max(self._memory.samples) / 2**20,
            own_mib=own_bytes / 2**20,
        )
        print(report, flush=True)
        if options.json:
            Path(options.json).write_text(json.dumps(asdict(report)))

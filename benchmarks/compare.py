"""Times samestep and its peers in turn on this machine, and prints Markdown tables.

Each cell is the median of several runs' p50, with the worst run's in brackets. Each MPI is run
both in place and out of place, and is credited with the faster.
"""

import json
import statistics
import sys
from collections.abc import Callable, Iterable
from dataclasses import asdict, replace
from functools import partial
from itertools import product
from pathlib import Path

import launch
import main_job
from options import Options, parser, positive, spell_size
from report import Report

KIB, MIB = 2**10, 2**20
BUFFER, ARRAYS = OURS = ["samestep, part.buffer", "samestep, map_reduce"]
PEERS = ["Gloo", *launch.MPIS]
BUCKETS = 16


def run_peer(command: Callable[[Options], list[str]], options: Options) -> Report:
    with launch.scratch() as folder:
        report = folder / "report.json"
        return launch.run(command(replace(options, json=str(report))), report)


def run_once(system: str, workers: int, options: Options, machines: int = 1) -> Report:
    if system in OURS:
        interface = "buffer" if system == BUFFER else "arrays"
        return main_job.measure(
            replace(options, interface=interface), workers // machines, machines
        )
    if system == "Gloo":
        return run_peer(partial(launch.gloo, workers=workers), options)
    commands = [partial(launch.mpi, system, workers, in_place) for in_place in (False, True)]
    return min((run_peer(command, options) for command in commands), key=lambda run: run.p50_ms)


def steps_for(size: int, workers: int) -> int:
    """About a second's worth for a peer."""
    return min(max(2**34 // (size * workers), 5), 500)


def line(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def figure(value: float) -> str:
    return f"{value:.3g}" if value < 100 else f"{value:,.0f}"


def median_p50(runs: list[Report]) -> float:
    return statistics.median(run.p50_ms for run in runs)


def cell(runs: list[Report]) -> str:
    return f"{figure(median_p50(runs))} ({figure(max(run.p50_ms for run in runs))})"


class Comparison:
    def __init__(self, systems: list[str], repeats: int) -> None:
        self.systems, self.repeats = systems, repeats
        self.section = ""
        self.record: list[dict[str, object]] = []

    def measure(
        self, workers: int, options: Options, systems: list[str], machines: int = 1
    ) -> list[list[Report]]:
        """Systems take turns, so that a busy spell of the machine hits them alike."""
        options = replace(options, steps=steps_for(options.size, workers))
        turns = [
            [run_once(s, workers, options, machines) for s in systems] for _ in range(self.repeats)
        ]
        self.record += [
            asdict(run) | {"section": self.section, "system": system, "options": asdict(options)}
            for turn in turns
            for system, run in zip(systems, turn, strict=True)
        ]
        return [list(runs) for runs in zip(*turns, strict=True)]

    def p50(self, workers: int, options: Options, system: str) -> float:
        (runs,) = self.measure(workers, options, [system])
        return median_p50(runs)

    def heading(self, title: str, columns: list[str]) -> None:
        print()
        line(title, *columns)
        line(*["---"] * (len(columns) + 1))

    def table(self, rows: Iterable[tuple[str, int, Options]]) -> None:
        self.heading("ms a step", [*self.systems, "Fastest peer / samestep"])
        for label, workers, options in rows:
            cells, times = [], {}
            measured = self.measure(workers, options, self.systems)
            for system, runs in zip(self.systems, measured, strict=True):
                times[system] = median_p50(runs)
                cells.append(cell(runs))
            peers = [times[system] for system in times if system not in OURS]
            ratios = [f"{min(peers) / times[s]:.2f}" for s in OURS if peers and s in times]
            line(label, *cells, ", ".join(ratios))

    def main(self) -> None:
        rows = [(f"{workers} workers, 64 MiB", workers, Options()) for workers in (8, 32)]
        self.table([*rows, ("8 workers, 4 KiB", 8, Options(size=4 * KIB))])

    def touched(self) -> None:
        """A timed step normally touches samples only. Here it does all that a real one must."""
        options = Options(refill=True, state=True)
        label = "{} workers, 64 MiB, all written and all applied"
        self.table((label.format(workers), workers, options) for workers in (8, 32))

    def agents(self) -> None:
        """Each worker has an agent of its own, so that every byte crosses loopback TCP."""
        self.heading("ms a step, 64 MiB", [BUFFER, "Gloo", "Gloo / samestep"])
        for agents, keys in product((4, 8), (1, 8)):
            options = Options(keys=keys, even=True)
            measured = self.measure(agents, options, [BUFFER, "Gloo"], machines=agents)
            ours, gloo = map(median_p50, measured)
            line(f"{agents} agents, keys: {keys}", *map(cell, measured), f"{gloo / ours:.2f}")

    def keys(self) -> None:
        self.table((f"8 workers, 64 MiB, keys: {n}", 8, Options(keys=n)) for n in (1, 300))

    def layouts(self) -> None:
        options = Options(size=64 * MIB + 12)
        self.table((f"{n} workers, 64 MiB + 12 B", n, options) for n in (3, 5, 6, 7, 12, 23, 31))

    def sweep(self) -> None:
        sizes = [4 * KIB * 4**power for power in range(10)]
        self.table((f"8 workers, {spell_size(size)}", 8, Options(size=size)) for size in sizes)

    def overlap(self) -> None:
        """Compute as long as the reduction. With 16 buckets, at most 94% can be hidden."""
        self.heading(f"8 workers, {BUCKETS} buckets", ["Alone, ms", "With compute, ms", "Hidden"])
        options = Options(keys=BUCKETS, even=True)
        for system in self.systems:
            if system != ARRAYS:  # map_reduce contributes nothing until its function returns.
                alone = self.p50(8, options, system)
                both = self.p50(8, replace(options, compute_ms=alone), system)
                line(system, figure(alone), figure(both), f"{(2 * alone - both) / alone:.0%}")

    def memory(self) -> None:
        """The rows for 4 KiB show the fixed cost, which is mostly the workers' interpreters."""
        self.heading("Peak MiB beyond the program's own arrays", [*self.systems, "Goal"])
        for workers, size in product((8, 32), (64 * MIB, 4 * KIB)):
            measured = self.measure(workers, Options(size=size), self.systems)
            peaks = [max(r.memory_mib - workers * r.own_mib for r in runs) for runs in measured]
            goal = ((workers + 4) * size + 200e6) / MIB
            line(f"{workers} workers, {spell_size(size)}", *map(figure, [*peaks, goal]))


SECTIONS = ["main", "touched", "agents", "keys", "overlap", "memory", "layouts", "sweep"]

if __name__ == "__main__":
    own = parser(__doc__)
    own.add_argument("--sections", nargs="+", choices=SECTIONS, default=SECTIONS, help="tables")
    own.add_argument("--peers", nargs="*", choices=PEERS, default=PEERS, help="none is allowed")
    own.add_argument("--repeats", type=positive, default=3, help="runs for each cell")
    own.add_argument("--json", type=Path, help="write every run here, for plot.py")
    given = own.parse_args()
    for name in given.peers:
        if name in launch.MPIS and not launch.mpi_folder(name).exists():
            sys.exit(f"{name} is missing: run benchmarks/install_mpi.sh, or choose other --peers")

    comparison = Comparison([*OURS, *given.peers], given.repeats)
    for comparison.section in given.sections:
        getattr(comparison, comparison.section)()
        if given.json:
            given.json.write_text(json.dumps(comparison.record, indent=1))

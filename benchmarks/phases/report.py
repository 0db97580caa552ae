"""Prints where a step's time went, from the files that record.py wrote on all machines.

A step runs from a machine's news of one commit to its news of the next, so clocks need not agree.
"""

import argparse
import gzip
import json
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

# Each phase ends with a machine's last stamp of that name in the step.
PHASES = {
    "body": "The last update is done, and slots begin",
    "given": "All gradients are with the agent",
    "subtree": "Its partial sums have left",
    "norm": "It has the norm",
    "in-hand": "It has every result",
    "voted": "It has voted",
    "committed": "It hears of the commit",
}
# What a worker is doing. Where spans overlap, the later one in this list counts.
DOING = {
    "pass": "The program's pass",
    "go": "Waits to be told the next step",
    "body": "Computes slots",
    "finish": "Waits for the commit",
    "result": "Waits for sums or weights",
    "claim": "Waits to be dealt a slot",
    "room": "Waits for room",
    "addition": "Waits for its own additions",
    "update": "Updates pieces, or takes new weights",
}
POINTS = 2000  # At which a worker's step is looked at.


class Machine:
    def __init__(self, path: Path) -> None:
        record = json.loads(gzip.decompress(path.read_bytes()))
        self.name, self.cores, self.samples = str(path), record["cores"], record["samples"]
        rows = defaultdict(list)
        for name, *numbers in map(str.split, record["stamps"].splitlines()):
            rows[name].append([float(each) for each in numbers])
        # By name, the columns are the process, the start, the end and a value.
        self.stamps = defaultdict(lambda: np.empty((0, 4)), {x: np.array(rows[x]) for x in rows})
        self.commits = {int(step): at for _, at, _, step in self.stamps["committed"][::-1]}

    def within(self, name: str, step: int) -> np.ndarray:
        rows = self.stamps[name]
        return rows[(rows[:, 1] > self.commits[step - 1]) & (rows[:, 1] <= self.commits[step])]

    def end(self, phase: str, step: int) -> float:
        times = self.within(phase, step)[:, 2 if phase == "subtree" else 1]
        return times.max() - self.commits[step - 1] if len(times) else np.nan

    def doing(self, step: int, seconds: float) -> dict[str, float]:
        """The mean worker's seconds of each kind, in the step's first `seconds`."""
        points = self.commits[step - 1] + seconds * (np.arange(POINTS) + 0.5) / POINTS
        workers = np.unique(self.within("body", step)[:, 0])
        kinds = np.zeros((len(workers), POINTS), int)
        for kind, name in enumerate(DOING):
            rows = self.stamps[name]
            for worker, began, ended, _ in rows[
                (rows[:, 2] > points[0]) & (rows[:, 1] < points[-1])
            ]:
                kinds[workers == worker, slice(*np.searchsorted(points, [began, ended]))] = kind
        return {name: seconds * (kinds == kind).mean() for kind, name in enumerate(DOING)}

    def used(self, what: str, step: int, seconds: float) -> float:
        ends = self.commits[step - 1] + np.array([0, seconds])
        return np.diff(np.interp(ends, self.samples["at"], self.samples[what]))[0]


def table(head: list[str], rows: list[list]) -> None:
    print()
    for row in head, ["---"] * len(head), *rows:
        print("|", " | ".join(x if isinstance(x, str) else f"{x:.3g}" for x in row), "|")


def ends(machines: list[Machine], phase: str, steps: list[int]) -> np.ndarray:
    return np.array([[each.end(phase, step) for each in machines] for step in steps])


def print_phases(machines: list[Machine], steps: list[int]) -> None:
    rows = []
    for phase, words in PHASES.items():
        if not np.isnan(times := ends(machines, phase, steps)).all():
            half, most, last = np.nanpercentile(times, [50, 90, 100], axis=1).mean(axis=1)
            rows.append([words, half, most, last, last - most])
    table(["Mean seconds until", "Half", "90%", "The last", "Tail"], rows)


def print_requests(machines: list[Machine], steps: list[int]) -> None:
    times = {
        "A step": ends(machines, "committed", steps)[:, 0],
        "From the last vote to the commit's news": np.median(ends(machines, "committed", steps), 1)
        - ends(machines, "voted", steps).max(axis=1),
        "Sending one partial sum": np.concatenate(
            [np.diff(x.within("subtree", step)[:, 1:3])[:, 0] for x in machines for step in steps]
        ),
    }
    rows = [[x, str(len(y)), *np.percentile(y, [50, 99, 100])] for x, y in times.items() if len(y)]
    table(["Seconds", "Count", "Typical", "Slowest 1%", "Worst"], rows)


def usage(machine: Machine, steps: list[int], spans: np.ndarray) -> dict[str, float]:
    """Means over the steps, each of which is cut off at its entry of `spans`."""
    total = Counter[str]()
    for step, seconds in zip(steps, spans, strict=True):
        total.update({f"{DOING[x]}, s": y for x, y in machine.doing(step, seconds).items()})
        used = {x: machine.used(x, step, seconds) for x in machine.samples}
        busy = used["user"] + used["kernel"]
        total.update(
            {
                "Slots": machine.within("finish", step)[:, 3].sum(),
                "Core-seconds: workers": used["workers"],
                "Core-seconds: agent": used["agent"],
                "Core-seconds: the rest, such as the network": busy
                - used["workers"]
                - used["agent"],
                "Core-seconds: taken by the host": used["stolen"],
                "Core-seconds: idle": machine.cores * seconds - busy - used["stolen"],
                "Of all core-seconds, in the kernel": used["kernel"],
                "MB sent": used["sent"] / 1e6,
                "A disk is busy, s": used["disk"],
            }
        )
    return {name: value / len(steps) for name, value in total.items()}


def print_usage(machines: list[Machine], steps: list[int]) -> None:
    spans = np.percentile(ends(machines, "voted", steps), 90, axis=1)
    rows = [usage(each, steps, spans) for each in machines]
    head, columns = [f"In the {spans.mean():.3g} s until 90% have voted", "Mean machine"], []
    for phase in "given", "voted":
        counts = Counter(np.nanargmax(ends(machines, phase, steps), axis=1))
        for place, count in counts.most_common(2):
            head.append(f"{machines[place].name}: last to have {phase} in {count} of {len(steps)}")
            columns.append(rows[place])
    table(head, [[x, np.mean([y[x] for y in rows]), *(y[x] for y in columns)] for x in rows[0]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--warmup", type=int, default=2, help="steps to leave out")
    parser.add_argument("--steps", type=int, nargs="+", help="to report, in place of all others")
    args = parser.parse_args()
    machines = [Machine(path) for path in args.files]
    common = set.intersection(*(set(each.commits) for each in machines))
    steps = args.steps or sorted(x for x in common if x >= args.warmup and x - 1 in common)
    peak = max(max(each.samples["memory"]) for each in machines) / 2**30
    print(f"{len(machines)} machines, {len(steps)} steps. The highest peak was {peak:.1f} GiB.")
    print_phases(machines, steps)
    print_requests(machines, steps)
    print_usage(machines, steps)


if __name__ == "__main__":
    main()

"""What each change of a bad hour cost, from the logs of `churn_job.py`.

A change is charged with all that ends between it and the next one.
"""

from bisect import bisect
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median

from churn_schedule import Change, Schedule
from report import read_ticks


@dataclass
class Cost:
    change: Change
    gap: float = 0  # The longest, in steps of the pool at its smallest, less any time with no pool.
    retried: float = 0  # Slots that were begun again before their step ended, in steps.
    replayed: float = 0  # Slots that were begun after their step had ended, in steps.

    @property
    def kind(self) -> str:
        kind, notice_s = self.change.kind, self.change.notice_s
        return kind + f", {notice_s:g} s of notice" * (notice_s > 0)


def step_ends(folder: Path) -> list[float]:
    """When each step first ended, on any machine."""
    first = dict(reversed(read_ticks(folder / "steps")))
    return [first[step] for step in sorted(first)]


def costs(
    schedule: Schedule, folder: Path, start: float, slots: int, step_s: Callable[[int], float]
) -> list[Cost]:
    """`step_s` gives an undisturbed step's time on so many machines."""
    found = [Cost(each) for each in schedule.changes]
    before, times = Cost(Change(0, "", ())), [each.at_s for each in schedule.changes]
    turns = sorted({at for x in schedule.all_stays() for at in (x.comes_s, x.gone_s)})

    def charged(at_s: float) -> Cost:
        return [before, *found][bisect(times, at_s)]

    ends = [each - start for each in step_ends(folder)]
    for began, ended in pairwise(ends):
        cuts = [began, *(at for at in turns if began < at < ended), ended]
        parts = [(b - a, size) for a, b in pairwise(cuts) if (size := schedule.size(a))]
        told = sum(x.told_s <= ended < x.gone_s for x in schedule.all_stays())
        smallest = min(schedule.size(began), schedule.size(ended) - told, *(x for _, x in parts))
        gap = sum(x for x, _ in parts) / step_s(max(smallest, schedule.least))
        charged(ended).gap = max(charged(ended).gap, gap)
    seen = set()
    for step, slot, at in map(str.split, (folder / "slots").read_text().splitlines()):
        at_s = float(at) - start
        if int(step) < len(ends) and at_s > ends[int(step)]:
            charged(at_s).replayed += 1 / slots
        elif (step, slot) in seen:
            charged(at_s).retried += 1 / slots
        seen.add((step, slot))
    return found


def table(found: list[Cost]) -> str:
    kinds = defaultdict(list)
    for each in found:
        kinds[each.kind].append(each)
    lines = ["| Change | Count | Gap: median, worst | Retried | Replayed |", "| --- " * 5 + "|"]
    for kind, same in sorted(kinds.items()):
        gaps = [each.gap for each in same]
        again = sum(each.retried for each in same), sum(each.replayed for each in same)
        lines.append(
            f"| {kind} | {len(same)} | {median(gaps):.2f}, {max(gaps):.2f} "
            f"| {again[0]:.2f} | {again[1]:.2f} |"
        )
    return "\n".join(lines)

"""What each change of a bad hour cost, from the logs of `churn_job.py`.

Each step is charged to the change during it that takes most from the pool, or else to the last
before it. So when changes come close together, one may be charged with nothing.
"""

from bisect import bisect
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from math import inf, nan
from pathlib import Path
from statistics import median

from churn_schedule import COMING, Change, Schedule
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


def _cause(found: list[Cost], began: float, ended: float) -> Cost:
    def severity(cost: Cost) -> tuple[bool, bool, float]:
        return cost.change.kind == "all", cost.change.kind not in COMING, -cost.change.notice_s

    begun = [each for each in found if each.change.at_s < ended]
    during = [each for each in begun if began < each.change.at_s + each.change.notice_s]
    return max(during or begun[-1:], key=severity, default=Cost(Change(0, "", ())))


def costs(
    schedule: Schedule, folder: Path, start: float, slots: int, step_s: Callable[[int], float]
) -> list[Cost]:
    """`step_s` gives an undisturbed step's time on so many machines."""
    found = [Cost(each) for each in schedule.changes]
    turns = sorted({at for x in schedule.all_stays() for at in (x.comes_s, x.gone_s)})

    ends = [each - start for each in step_ends(folder)]
    charged = [_cause(found, *span) for span in pairwise([-inf, *ends, inf])]
    for cost, (began, ended) in zip(charged[1:], pairwise(ends), strict=False):
        cuts = [began, *(at for at in turns if began < at < ended), ended]
        parts = [(b - a, size) for a, b in pairwise(cuts) if (size := schedule.size(a))]
        told = sum(x.told_s <= ended < x.gone_s for x in schedule.all_stays())
        smallest = min(schedule.size(began), schedule.size(ended) - told, *(x for _, x in parts))
        gap = sum(x for x, _ in parts) / step_s(max(smallest, schedule.least))
        cost.gap = max(cost.gap, gap)
    seen = set()
    for step, slot, at in map(str.split, (folder / "slots").read_text().splitlines()):
        at_s = float(at) - start
        if int(step) < len(ends) and at_s > ends[int(step)]:
            charged[bisect(ends, at_s)].replayed += 1 / slots
        elif (step, slot) in seen:
            charged[bisect(ends, at_s)].retried += 1 / slots
        seen.add((step, slot))
    return found


def table(found: list[Cost]) -> str:
    kinds = defaultdict(list)
    for each in found:
        if each.change.kind != "return":  # The loss of all is charged with it.
            kinds[each.kind].append(each)
    lines = ["| Change | Count | Gap: median, worst | Retried | Replayed |", "| --- " * 5 + "|"]
    for kind, same in sorted(kinds.items()):
        gaps = [each.gap for each in same if each.gap] or [nan]
        again = sum(each.retried for each in same), sum(each.replayed for each in same)
        lines.append(
            f"| {kind} | {len(same)} | {median(gaps):.2f}, {max(gaps):.2f} "
            f"| {again[0]:.2f} | {again[1]:.2f} |"
        )
    return "\n".join(lines)

"""How much of each machine's committed work another machine has computed too."""

from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec

from samestep.core.entries import Commit, Entry, View
from samestep.core.reduce.tree import size
from samestep.protocol.layout import ranks_by_place, slots_by_rank


class Share(msgspec.Struct):
    home: str  # The machine's host and folder.
    slots: int
    passed: int


def audited_shares(ledger: Iterable[Entry]) -> list[Share]:
    """A step that was committed with audits off counts as shared evenly between the ranks."""
    views: list[View] = []
    steps: Counter[tuple[int, tuple[int, ...] | int]] = Counter()  # By view, and who held what.
    passed, held = Counter[str](), tuple[int, ...]()
    for entry in ledger:
        if isinstance(entry, View):
            views.append(entry)
        elif isinstance(entry, Commit) and entry.audited:
            held = entry.audited.held or held
            steps[len(views) - 1, held] += 1
            for machine, count in zip(views[-1].machines, entry.audited.passed, strict=False):
                passed[machine.home] += count
        elif isinstance(entry, Commit):
            steps[len(views) - 1, entry.slots] += 1
    slots = Counter[str]()
    for (at, dealt), times in steps.items() if held else ():
        for machine, count in zip(views[at].machines, _counts(views[at], dealt), strict=True):
            slots[machine.home] += count * times
    return [Share(home, count, passed[home]) for home, count in sorted(slots.items()) if count]


def _counts(view: View, dealt: tuple[int, ...] | int) -> Sequence[int]:
    if isinstance(dealt, tuple):
        return dealt
    return [size(slots_by_rank(dealt, view.world_size, ranks)) for ranks in ranks_by_place(view)]

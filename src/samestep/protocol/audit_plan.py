"""Who repeats which slots in an audit. Every machine works it out alike, from the step's layout.

A step is as long as its busiest worker's, so if one worker repeats a slot, all can in that time.
Each machine repeats slots of one other, and the pairs change from turn to turn. Workers that have
no slot of their own are used first.
"""

from collections.abc import Iterator

from samestep.core.messages.audits import Audit, Duty
from samestep.core.reduce.spec import runs
from samestep.core.reduce.tree import size
from samestep.protocol.layout import MachineLayout


def duty_of(layout: MachineLayout, audit: Audit) -> Duty:
    found = list(pairs(layout, audit))
    return Duty(
        runs(slot for slot, _ in found if layout.place_of(slot) == layout.place),
        tuple(slot for slot, place in found if place == layout.place),
    )


def pairs(layout: MachineLayout, audit: Audit) -> Iterator[tuple[int, int]]:
    """Each audited slot, with the place of a machine that repeats it."""
    workers = [machine.workers for machine in layout.view.machines]
    others = len(workers) - 1
    idle: list[int] = []
    if layout.slots < sum(workers) and audit.auditors == 1:
        for place, held in enumerate(layout.slots_by_place):
            idle += [place] * (workers[place] - size(held))
    for place, held in enumerate(layout.slots_by_place):
        slots = [slot for span in held for slot in range(*span)]
        for further in range(min(audit.auditors, others)):
            partner = (place + 1 + (audit.turn + further) % others) % len(workers)
            most = audit.rounds * min(workers[place], workers[partner])
            count = len(slots) if audit.is_whole else min(most, len(slots))
            for index in range(count):
                slot = slots[(audit.turn + index * len(slots) // count) % len(slots)]
                end = next((at for at in (-1, 0) if idle and idle[at] != place), None)
                yield slot, partner if end is None else idle.pop(end)

"""Sets an audit's calls of the step function apart. What they read stays in the record."""

import collections

from .records import Began, CutShort, Entered

MOST_SHARE = 0.02


def without_audits(files, spec):
    """Returns the rest of the record, and the rules that the audits break."""
    dropped, costs, broken = set(), collections.defaultdict(list), []
    for who, events in files.items():
        latest = {}
        for event in events:
            latest[type(event)] = event
            if type(event) is CutShort:
                began = latest[Began]
                dropped |= {id(began), id(latest[Entered])}
                costs[began.step].append(min(began.slots, began.world_size))
                if len(began.held) != 1 or began.replayed or not (spec.balance or spec.copies):
                    broken.append(("audit", f"step {began.step}: {who} audited {began.held}"))
    slots = sum({e.step: e.slots for x in files.values() for e in x if type(e) is Began}.values())
    if (cost := sum(map(min, costs.values()))) > MOST_SHARE * slots:
        broken.append(("audit", f"audits took the time of {cost} of {slots} slots"))
    return {who: [e for e in x if id(e) not in dropped] for who, x in files.items()}, broken

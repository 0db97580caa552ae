"""Tells an audit's calls of the step function from a worker's own, by the record alone.

An audit's call has one slot of another worker. It follows the worker's own call for that step, or
comes before one that has no slot. What it reads and gets stays in the record, and is checked.
"""

import collections

from .records import Began, Entered, Returning, Yielded

MOST_SHARE = 0.02


def without_audits(files, spec):
    """Returns the rest of the record, and the rules that the audits break."""
    found = collections.defaultdict(list)
    for events in files.values() if spec.balance or spec.copies else ():
        for call in audits_in(events):
            found[call[Began].step].append(call)
    dropped, cost = set(), 0
    for calls in found.values():
        if any(call[Began].held != [0] for call in calls):
            dropped.update(id(event) for call in calls for event in call.values())
            cost += min(min(call[Began].slots, call[Began].world_size) for call in calls)
        elif not spec.balance:  # A fault may have cut an audit short. It still counts as a retry.
            dropped.update(id(call[Began]) for call in calls)
    slots = sum({e.step: e.slots for x in files.values() for e in x if type(e) is Began}.values())
    broken = [("audit", f"audits took the time of {cost} of {slots} slots")]
    rest = {who: [e for e in events if id(e) not in dropped] for who, events in files.items()}
    return rest, broken * (cost > MOST_SHARE * slots)


def audits_in(events):
    calls, first = [], min((e.step for e in events if type(e) is Yielded), default=None)
    for event in events:
        calls += [{}] * (type(event) is Entered)
        if calls and type(event) in (Entered, Began, Returning):
            calls[-1].setdefault(type(event), event)
    own = None
    for call, after in zip(calls, [*calls[1:], {}], strict=False):
        began, then = call.get(Began), after.get(Began)
        # Before its first pass, a worker may be proving itself.
        if (
            began
            and len(began.held) == 1
            and first not in (None, began.step)
            and not began.replayed
        ):
            follows = own and own.step == began.step and began.held[0] not in own.held
            if follows or (then and (then.step, then.held) == (began.step, [])):
                yield call
                continue
        own = call.get(Returning)

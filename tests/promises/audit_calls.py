"""Tells an audit's calls of the step function from a worker's own, by the record alone.

An audit's call has one slot and gets no result. So has an own call with one slot that a fault cut
short, which is therefore excused too, but only in a job with `--audit`.
"""

import collections

from .records import Began, Entered, Got, Normed, Returning, Updated


def set_apart(files):
    """The record without the beginnings of those calls, and the calls. What they read stays."""
    rest, calls = {}, []
    for who, events in files.items():
        entered, latest, found = None, None, {}
        for event in events:
            if isinstance(event, Entered):
                entered = event
            elif isinstance(event, Began):
                latest = id(event)
                if event.is_audit and len(event.held) == 1 and not event.replayed:
                    found[latest] = entered, event
            elif isinstance(event, Got | Normed | Updated | Returning):
                found.pop(latest, None)
        dropped = {id(event) for pair in found.values() for event in pair}
        rest[who] = [event for event in events if id(event) not in dropped]
        calls += [(who, began) for _, began in found.values()]
    return rest, calls


def check(history, steps):
    calls, owners = history.audits, collections.defaultdict(set)
    for who, event in history.of(Returning):
        for slot in event.held:
            owners[event.step, slot].add(who)
    if history.audited and not any(owners[e.step, *e.held] - {who} for who, e in calls):
        yield "audit", "no worker repeated a slot of another"
    for who, event in calls:
        if event.step < len(steps) and event.state != steps[event.step].state_before:
            yield "model", f"step {event.step}, {who}: an audit began with another state"

"""A pool's record in, a verdict out: python -m tests.promises.pool_check FOLDER

The rules of check.py hold here too. A `Spell` says when the pool met one change and no other.
"""

import collections
import math
import sys

import numpy as np

from . import audit_calls, check, pool_model, records
from .records import Answered, Began, Entered, Joining, Spell, Updated, Yielded, fingerprint

SMOOTH = "notice", "arrival"  # Spells that may cost no retry.
NO_REPLAY = *SMOOTH, "loss"


def verdicts(files, *, finished=True):
    history = check.History(files)
    specs = {event.spec for _, event in history.of(Joining)}
    if len(specs) != 1 or not history.length:
        return [("complete", f"a record of {len(specs)} jobs and {history.length} steps")]
    (spec,) = specs
    by_step = collections.defaultdict(list)
    for who, event in history.of(Updated, records.Normed, records.Loaded):
        by_step[event.step - isinstance(event, records.Loaded)].append((who, event))
    # An attempt with a wrong slot has wrong sums. The next step shows that it was thrown away.
    spoilt = {int(e.detail) for _, e in history.of(records.Fault) if e.kind == "wrong slot"}
    broken, steps = [], []
    for number, serial in enumerate(pool_model.run(spec, history.length)):
        steps.append(serial.step)
        if number not in spoilt:
            broken += check_pieces(number, serial, by_step[number], spec)
    return [
        *broken,
        *(check.check_complete(history, True) if finished else ()),
        *check.check_against_reference(without_results(history, spoilt), steps, spec),
        *check.check_survivors(history, spec),
        *check.check_exactly_once(history, steps),
        *check.check_repeatable(history),
        *check.check_not_early(history, 0),
        *check.check_not_lost(with_a_majority(history), 0),
        *check.check_replayed_passes(history, 0),
        *check.check_passes(history, spec),
        *check.check_blame(history),
        *audit_calls.check(history, steps),
        *check_spells(history, spec),
        *check_outside_the_state(history, steps),
    ]


def check_pieces(number, serial, events, spec):
    covered = {name: np.zeros(total.size, bool) for name, total in serial.sums.items()}
    norm = math.sqrt(sum(np.square(x.astype(float)).sum() for x in serial.sums.values()))
    norms = {event.value for _, event in events if isinstance(event, records.Normed)}
    if len(norms) > 1 or not all(math.isclose(x, norm, rel_tol=1e-12) for x in norms):
        yield "sums", f"step {number}'s norm is {sorted(norms)}, not {norm}"
    for who, event in events:
        if isinstance(event, records.Loaded) and event.state != pool_model.everything(serial.after):
            yield "kept", f"{event.label}, of step {event.step}, is {event.state}"
        if not isinstance(event, Updated):
            continue
        name, stretch = event.name, slice(event.start, event.stop)
        where = f"step {number}, {who}: {name}[{event.start}:{event.stop}]"
        if name not in covered:
            yield "pieces", f"{where} was updated, though it had no gradient"
            continue
        covered[name][stretch] = True
        if event.sum != fingerprint(serial.sums[name].reshape(-1)[stretch]):
            yield "sums", f"{where} has another sum"
        for when in "before", "after":
            due = {key: x.reshape(-1)[stretch] for key, x in getattr(serial, when)[name].items()}
            if getattr(event, when) != fingerprint(due):
                yield "pieces", f"{where} has another state {when} its update"
    if spec.copies and (missed := [name for name, done in covered.items() if not done.all()]):
        yield "pieces", f"step {number} left out some of {missed}"


def check_outside_the_state(history, steps):
    for who, event in history.of(records.Joined):
        if event.state != steps[0].state_before:
            yield "first", f"{who} came out of join with another state than the job's first"
    for who, event in history.of(records.Carried):
        totals = [int(step.value) + event.rank for step in steps[: event.step + 1]]
        if event.value != fingerprint(totals):
            yield "carried", f"step {event.step}, {who}: rank {event.rank} has other data"


def without_results(history, steps):
    def counts(event):
        return not (isinstance(event, records.Got) and event.step in steps)

    return check.History({who: list(filter(counts, e)) for who, e in history.files.items()})


def with_a_majority(history):
    """The record, less the spells in which a pool's own coordinators may have been formed anew."""
    spells = [event for _, event in history.of(Spell) if event.kind == "no majority"]

    def counts(event):
        return isinstance(event, Joining) or not any(within(event, spell) for spell in spells)

    return check.History({who: list(filter(counts, e)) for who, e in history.files.items()})


def within(event, spell):
    return spell.began <= event.time <= spell.time


def check_spells(history, spec):
    for _, spell in history.of(Spell):
        during = f"during the {spell.kind} at {spell.began:.1f}"
        free = not spec.keepers  # Any change may move a keeper's rank, which costs a replay.
        if free and spell.kind in SMOOTH and (steps := retried(history, spell)):
            yield "smooth", f"steps {steps} were begun twice {during}"
        if free and spell.kind in NO_REPLAY and (steps := replayed(history, spell)):
            yield "no replay", f"steps {steps} were replayed {during}"
        if spell.kind in NO_REPLAY and spec.copies:
            copies, due = fewest_copies(history, spell), min(spec.copies, spell.machines)
            if copies < due:
                yield "copies", f"a piece had {copies} holders, not {due}, {during}"


def retried(history, spell):
    """The steps that a worker began twice, after its first pass: before that it proves itself.

    A follower may give that proof later, by one call for slot 0, until it has had slots of its own.
    Until then it may also be late and covered, and so begin again with no part. One other worker,
    the witness, may repeat slot 0 in the step in which a new worker first does.
    """
    calls, proofs, witnesses, first_steps = collections.Counter(), set(), {}, set()
    for who, events in history.files.items():
        is_new, follows, worked_as = True, True, set()
        for event in events:
            if isinstance(event, Yielded):
                is_new, follows = False, follows and (event.step, event.rank) not in worked_as
            elif isinstance(event, Entered) and not is_new:
                calls[who, event.step] += (who, event.step) in calls and within(event, spell)
            elif isinstance(event, Began):
                is_proof = (event.rank, event.held) == (0, [0])
                is_covered = not (event.held or any(at == event.step for at, _ in worked_as))
                worked_as.update([(event.step, event.rank)] * bool(event.held))
                if follows and (is_proof or is_covered):
                    proofs.add((who, event.step))
                if is_proof and is_new:
                    first_steps.add(event.step)
                elif is_proof and not follows and calls[who, event.step]:
                    witnesses[event.step] = who
    proofs.update((who, step) for step, who in witnesses.items() if step in first_steps)
    return sorted({call[1] for call, again in calls.items() if again > (call in proofs)})


def replayed(history, spell):
    """A new worker may repeat slot 0 of a committed step. Any more is a replay."""
    steps = {
        event.step
        for _, event in history.of(Began)
        if event.replayed and set(event.held) - {0} and within(event, spell)
    }
    answers = (event for _, event in history.of(Answered) if within(event, spell))
    return sorted(steps | {e.committed_steps for e in answers if e.state == "replaying"})


def fewest_copies(history, spell):
    """The most machines that updated each piece in one of a spell's last three steps."""
    holders = collections.defaultdict(lambda: collections.defaultdict(set))
    last = max(event.step for _, event in history.of(Yielded) if event.time <= spell.time)
    for _, event in history.of(Updated):
        if last - 3 < event.step <= last and event.time <= spell.time:
            holders[event.step][event.name, event.start].add(event.machine)
    return max((min(map(len, pieces.values())) for pieces in holders.values()), default=0)


def report(folder, *, finished=True):
    """Prints the verdict, and returns whether every promise held."""
    files = records.load(folder)
    history = check.History(files)
    spells = collections.Counter(event.kind for _, event in history.of(Spell))
    print(
        f"{history.length} steps by {len(history.of(Joining))} workers, at world sizes "
        f"{sorted({event.world_size for _, event in history.of(Began)})}: "
        f"{len(history.of(Updated))} updates of pieces, {len(history.of(records.Fault))} faults, "
        f"{len(history.of(records.Loaded))} checkpoints loaded, {len(history.audits)} audits, "
        f"spells {dict(spells)}"
    )
    return check.announce(verdicts(files, finished=finished))


if __name__ == "__main__":
    sys.exit(not report(sys.argv[1]))

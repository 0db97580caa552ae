"""A folder of records in, a verdict out: python -m tests.promises.check FOLDER

Nothing here knows which faults happened. Each rule is named as in README.md, and holds for
aborted attempts as well as for committed ones.
"""

import argparse
import bisect
import collections
import itertools
import math
import sys

from . import audit_calls, records, reference, workload
from .records import Answered, Began, Ended, Got, Joining, Read, Returning, Sent, Twin, Yielded

DRIFT_STEPS = 64  # How far back a large state's passes may still be in doubt.


class History:
    def __init__(self, files):
        joins = (e for events in files.values() for e in events if isinstance(e, Joining))
        self.audited = any(event.spec.audited for event in joins)
        self.files, self.audits = audit_calls.set_apart(files) if self.audited else (files, [])
        self._events = collections.defaultdict(list)
        for who, events in self.files.items():
            for event in events:
                self._events[type(event)].append((who, event))
        self.slots = {event.step: event.slots for _, event in self.of(Yielded)}
        self.length = next(step for step in itertools.count() if step not in self.slots)

    def of(self, *kinds):
        return [pair for kind in kinds for pair in self._events[kind]]


def check(files, *, skew_s=0.0, finished=True, calm=False, same_size=False):
    """Every (rule, explanation) that the record breaks. Clocks may differ by `skew_s`."""
    history = History(files)
    specs = {event.spec for _, event in history.of(Joining)}
    if len(specs) != 1 or not history.length:
        return [("complete", f"a record of {len(specs)} jobs and {history.length} steps")]
    steps = list(reference.run(*specs, [history.slots[s] for s in range(history.length)]))
    return [
        *check_complete(history, finished),
        *check_against_reference(history, steps, *specs),
        *check_survivors(history, *specs),
        *check_exactly_once(history, steps),
        *check_repeatable(history),
        *check_not_early(history, skew_s),
        *check_not_lost(history, skew_s),
        *check_replayed_passes(history, skew_s),
        *check_runs(history, skew_s),
        *check_blame(history),
        *audit_calls.check(history, steps),
        *check_kept(history, steps),
        *check_passes(history, *specs),
        *check_metrics(history, steps),
        *(check_calm(history, *specs) if calm else ()),
        *(check_same_size(history) if same_size else ()),
    ]


def check_complete(history, finished):
    if max(history.slots) >= history.length:
        yield "complete", f"step {history.length} was never yielded, but a later one was"
    limit = max(event.steps for _, event in history.of(Joining))
    if history.length > limit:
        yield "complete", f"{history.length} steps were yielded, past the limit of {limit}"
    if finished and history.length < limit:
        yield "complete", f"only {history.length} of {limit} steps were yielded"
    if finished and not any(event.steps == limit for _, event in history.of(Ended)):
        yield "complete", f"no worker's loop ended at the limit of {limit} steps"


def check_blame(history):
    faulty = [event.detail for _, event in history.of(records.Fault) if event.kind == "faulty"]
    for home in sorted({home for _, event in history.of(Answered) for home in event.suspects}):
        if not any(name in home.split("/") for name in faulty):
            yield "blame", f"the sound machine {home} was named as a suspect"


def check_against_reference(history, steps, spec):
    first_yields, yielded_at = {}, {}
    for who, event in history.of(Yielded):
        yielded_at[event.step] = min(event.time, yielded_at.get(event.step, math.inf))
        first_yields[who] = min(event.step, first_yields.get(who, math.inf))
    own_calls = {
        (who, event.step, event.world_size)
        for who, event in history.of(Began)
        if event.rank and event.step <= first_yields.get(who, math.inf)
    }
    for who, event in history.of(Began, Read, Sent, Got, Yielded, records.Evaluated, Ended):
        number = event.steps - 1 if isinstance(event, Ended) else event.step
        if number >= len(steps):
            continue  # Never committed, which check_complete judges.
        proves = isinstance(event, Began) and (who, number, event.world_size) in own_calls
        past = yielded_at.get(number, math.inf) < event.time
        for rule, what, actual, expected in comparisons(event, steps[number], spec, proves, past):
            if actual != expected:
                yield rule, f"step {number}, {who}: {what} is {actual}, not {expected}"


def with_a_survivors_slots(event):
    """A rank keeps its share in a replay. It may add all of the next rank's, or rank 1 rank 0's."""
    shares, rank = reference.cut(range(event.slots), event.world_size), event.rank
    firsts = [rank] * (rank + 1 < event.world_size) + [0] * (rank == 1)
    return [[*shares[first], *shares[first + 1]] for first in firsts]


def check_survivors(history, spec):
    """A rank takes its neighbour's share only for a lone survivor, which waits meanwhile."""
    shared = collections.defaultdict(list)
    for who, event in history.of(Began):
        own = reference.cut(range(event.slots), event.world_size)[event.rank]
        if not spec.balance and event.held != own and event.held in with_a_survivors_slots(event):
            shared[who].append(event.time)
    yields = history.of(Yielded)
    for who, (began, *later) in shared.items():
        # One more step may have been committed, which nobody had been yielded yet.
        front = max((event.step for _, event in yields if event.time < began), default=0) + 1
        beyond = [(other, event.time) for other, event in yields if event.step > front]
        old = {other for other, e in history.of(Began) if e.time < began and e.step >= front - 2}
        old &= {other for other, event in yields if event.time < began}
        survivors = (old - {who}) & {other for other, _ in beyond}
        if len(survivors) > 1:
            yield "slices", f"{who} took a neighbour's share, though {len(survivors)} were left"
        if any(when < max(later, default=began) for _, when in beyond):
            yield "slices", f"the survivor did not wait while {who} had its share"
        joined = history.files[who][0].time
        done = min((when for other, when in beyond if other == who), default=None)
        faults = (event.time for _, event in history.of(records.Fault))
        if done and not survivors and not any(joined < when < done for when in faults):
            yield "slices", f"{who} took a neighbour's share, though no worker was left"


def comparisons(event, step, spec, proves, past):
    """`proves` says that the worker is new, and also began this step under a rank other than 0.

    `past` says that the step has been yielded before.
    """
    match event:
        case Began():
            share = reference.cut(range(event.slots), event.world_size)[event.rank]
            if spec.balance:  # Any slots will do, each once.
                share = [slot for slot in dict.fromkeys(event.held) if 0 <= slot < event.slots]
            elif proves and (event.rank, event.held) == (0, [0]):  # A proof of slot 0 alone.
                share = [0]
            elif past and event.replayed and event.held in with_a_survivors_slots(event):
                share = event.held
            yield "slices", f"rank {event.rank} of {event.world_size}'s share", event.held, share
            yield "slices", "the epoch", event.epoch, step.epoch
            yield "model", "the state on entry", event.state, step.state_before
        case Read():
            expected = step.ids[event.slot] if event.slot < len(step.ids) else None
            yield "slices", f"slot {event.slot}'s list of ids", event.ids, expected
            yield "slices", f"slot {event.slot}'s list of records", event.records, event.ids
        case Sent():
            expected = step.sent.get((event.name, event.slot))
            yield "model", f"slot {event.slot}'s input to {event.name}", event.value, expected
        case Got():
            yield "sums", event.name, event.value, step.results.get(event.name)
        case Yielded():
            yield "sums", "the yielded value", event.value, step.value
            yield "model", "the state before the update", event.state, step.state_before
        case records.Evaluated():
            yield "sums", "the evaluation", event.value, step.evaluation
        case Ended():
            yield "model", "the final state", event.state, step.state_after


def check_exactly_once(history, steps):
    """Counts the ids that workers saw, with no help from samestep's Order."""
    seen = {(event.step, event.slot): event.ids for _, event in history.of(Read)}
    epochs = collections.defaultdict(collections.Counter)
    for number, step in enumerate(steps):
        ids = [i for slot in range(len(step.ids)) for i in seen.get((number, slot), [])]
        epochs[step.epoch].update(ids)
        if len(ids) != step.size:
            yield "once", f"step {number} consumed {len(ids)} records, not {step.size}"
    # Each epoch's size is now known to be right, so distinct ids in range are all of them.
    for epoch, counts in epochs.items():
        if wrong := [i for i, n in counts.items() if n > 1 or not 0 <= i < workload.RECORDS]:
            yield "once", f"epoch {epoch} repeats or invents ids {wrong[:5]}"


def check_repeatable(history):
    (spec,) = {event.spec for _, event in history.of(Joining)}
    values = collections.defaultdict(set)
    for _, event in history.of(Began, Yielded):
        values["slots", f"step {event.step}'s slot count"] |= {event.slots, spec.slots} - {None}
    for _, event in history.of(Read):
        values["seeds", f"step {event.step}, slot {event.slot}'s seed"].add(event.seed)
    for _, event in history.of(Yielded):
        values["seeds", f"step {event.step}'s random draws"].add(tuple(event.draws))
    for _, event in history.of(Answered, Twin):
        if event.committed_steps:
            values["digest", f"the digest of {event.committed_steps} steps"].add(event.digest)
    for (rule, what), seen in values.items():
        if len(seen) > 1:
            yield rule, f"{what} took several values: {sorted(seen)}"


def claims(history):
    """(time, committed steps, who) for every sign that steps were committed."""
    for who, event in history.of(Yielded):
        yield event.time, event.step + 1, who
    for who, event in history.of(Began):
        yield event.time, event.step + event.replayed, who
    for who, event in history.of(Answered):
        yield event.time, event.committed_steps, who


def as_own_rank(history, kind):
    """These events of the body, less those of a worker that got that step only as another rank."""
    ranks = collections.defaultdict(set)
    for who, event in history.of(Yielded):
        ranks[who, event.step, event.replayed].add(event.rank)
    for who, event in history.of(kind):
        if event.rank in ranks.get((who, event.step, event.replayed), {event.rank}):
            yield event


def check_not_early(history, skew_s):
    returned = {}
    for event in as_own_rank(history, Returning):
        for slot in event.held:
            returned[event.step, slot] = min(event.time, returned.get((event.step, slot), math.inf))
    slot_counts = {event.step: event.slots for _, event in history.of(Began)} | history.slots
    ready = {
        step: max(returned.get((step, slot), math.inf) for slot in range(slots))
        for step, slots in slot_counts.items()
    }
    for when, count, who in claims(history):
        earliest = ready.get(count - 1, math.inf)
        if count and (earliest == math.inf or when + skew_s < earliest):
            yield "not early", f"{who} saw step {count - 1} saved before every body had returned"


def without_followers(history, known_at):
    """In order, the steps at which every rank returned before the commit, as at the next step.

    One step would not do, since a machine may be covered between its return and its vote.
    """
    sizes = collections.Counter()
    for _, event in history.of(Began):
        sizes[event.step] = max(sizes[event.step], event.world_size)
    ranks = collections.defaultdict(set)
    for event in as_own_rank(history, Returning):
        if known_at(event.time) <= event.step:
            ranks[event.step].add(event.rank)
    full = {step for step, returned in ranks.items() if len(returned) >= sizes[step]}
    return sorted(step for step in full if step + 1 in full)


def check_not_lost(history, skew_s):
    """Once anyone has seen a step committed, whoever asks or joins later sees that too."""
    times, counts, _ = zip(*sorted(claims(history)), strict=True)
    highest = [0, *itertools.accumulate(counts, max)]

    def known_at(when):
        return highest[bisect.bisect_left(times, when - skew_s)]

    (spec,) = {event.spec for _, event in history.of(Joining)}
    doubt = DRIFT_STEPS if spec.ballast else 1
    whole = [0, *without_followers(history, known_at)]
    for who, events in history.files.items():
        floor, replaying = 0, None
        for event in events:
            match event:
                case Joining():
                    floor = known_at(event.time)
                case Answered():
                    floor = max(floor, known_at(event.asked))
                    if event.committed_steps < floor:
                        yield "not lost", f"{who} heard {event.committed_steps} steps after {floor}"
                    floor = max(floor, event.committed_steps)
                case Began():
                    follows = spec.balance and not event.held
                    replaying = event.step if event.replayed or follows else None
                case Yielded():
                    # From the last step that had every rank, a follower may have owed its passes.
                    last_whole = whole[bisect.bisect(whole, max(floor - 2, 0)) - 1]
                    owed_from = last_whole if spec.balance else floor
                    if event.step < floor and replaying != event.step:
                        yield "not lost", f"{who} committed step {event.step} anew after {floor}"
                    ended = event.step < owed_from - doubt and not spec.evaluates_after(event.step)
                    if ended and not event.replayed:
                        yield "replayed", f"{who} took pass {event.step} for new after {floor}"
                    floor = max(floor, event.step + 1)


def check_replayed_passes(history, skew_s):
    """The loop may call a step replayed only if some worker has been through that pass."""
    passed = {}
    for _, event in history.of(records.Passed):
        passed[event.step] = min(event.time, passed.get(event.step, math.inf))
    for who, event in history.of(Yielded):
        if event.replayed and event.time + skew_s < passed.get(event.step, math.inf):
            yield "replayed", f"{who} took pass {event.step} for a replay before any had ended"


def check_runs(history, skew_s):
    """Runs follow each other by number. One that has ended commits no more, and never reopens."""
    answers = sorted(history.of(Answered), key=lambda pair: pair[1].time)
    times = [event.time for _, event in answers]
    stages = [(event.run, not event.run_is_open) for _, event in answers]
    latest, ends = [(1, False), *itertools.accumulate(stages, max)], {}
    for (who, event), stage in zip(answers, stages, strict=True):
        run, count = event.run, event.committed_steps
        if stage < latest[bisect.bisect_left(times, event.asked - skew_s)]:
            yield "runs", f"{who} heard of run {run} as it was before an earlier answer"
        if not event.run_is_open and ends.setdefault(run, count) != count:
            yield "runs", f"{who} heard {count} steps, though run {run} ended with {ends[run]}"


def check_copies(history):
    """Only a fault leaves a kept step on fewer disks. Returns the steps that faults took whole."""
    kept = {(x.step, digest) for _, x in history.of(records.Loaded) for digest in x.digests}
    held, before, destroyed = set(), collections.Counter(), set()
    for _, event in history.of(records.Held):
        held = {each for each in held.union(event.came) - {*event.went} if each[1:] in kept}
        disks = collections.Counter(step for _, step in {each[:2] for each in held})
        for step, count in before.items():
            if disks[step] < min(count, 3) and not event.by_fault:
                yield "kept", f"with no fault, step {step} went from {count} disks to {disks[step]}"
        destroyed = destroyed.union(before if event.by_fault else ()) - disks.keys()
        before = disks
    return destroyed


def check_kept(history, steps):
    """A checkpoint that must be kept may be missing only if a fault destroyed its last copy."""
    destroyed = yield from check_copies(history)
    for _, event in history.of(records.Loaded):
        if event.step > len(steps) or (event.state is None and event.step in destroyed):
            continue
        if event.state != (expected := steps[event.step - 1].state_after):
            yield "kept", f"{event.label}, of step {event.step}, is {event.state}, not {expected}"


def check_passes(history, spec):
    """A process runs each pass once, whole and in order. Under `--recover origin`, from step 0."""
    for who, events in history.files.items():
        passes = [(type(e), e.step) for e in events if isinstance(e, Yielded | records.Passed)]
        first = passes[0][1] if passes and not spec.origin else 0
        due = ((kind, n) for n in itertools.count(first) for kind in (Yielded, records.Passed))
        for seen, expected in zip(passes, due, strict=False):
            if seen != expected:
                yield "passes", f"{who} was at pass {seen[1]}, when {expected[1]} was due"
                break


def check_metrics(history, steps):
    for _, event in history.of(records.Listed):
        if event.value != (expected := steps[event.step].metric):
            yield "metrics", f"step {event.step}'s metric is {event.value}, not {expected}"


def check_calm(history, spec):
    """Without faults, each rank has one process, and no body or slot is run twice."""
    starts, ranks = len(history.of(Joining)), {event.rank for _, event in history.of(Began)}
    if starts != len(ranks):
        yield "calm", f"{starts} workers were started for {len(ranks)} ranks"
    if spec.balance:  # A late machine is covered, which repeats calls but ends no process.
        return
    calls = collections.Counter((e.step, f"rank {e.rank}") for _, e in history.of(Began))
    calls.update((e.step, f"slot {e.slot}") for _, e in history.of(Read))
    for (step, whose), count in calls.items():
        if count > 1:
            yield "calm", f"{whose} was run {count} times in step {step}"


def check_same_size(history):
    """With no resize, stop or `--min-machines`, only extending a finished job changes its size."""
    # The last commit before a resume may already have fixed the next step's slots.
    limits = {event.steps + later for _, event in history.of(Joining) for later in (0, 1)}
    for step in set(range(1, history.length)) - limits:
        before, now = history.slots[step - 1], history.slots[step]
        if before != now:
            yield "size", f"step {step} has {now} slots, and the one before had {before}"


def report(folder, **options):
    """Prints the verdict, and returns whether every promise held."""
    files = records.load(folder)
    history = History(files)
    replays = {event.step for _, event in history.of(Began) if event.replayed}
    proofs = len(history.of(Began)) - len(list(as_own_rank(history, Began)))
    loaded = [bool(event.state) for _, event in history.of(records.Loaded)]
    answers = [event for _, event in history.of(Answered)]
    followed = {event.step for _, event in history.of(Began) if not event.held}
    print(
        f"{history.length} steps ({len(replays)} replayed) by {len(history.of(Joining))} workers, "
        f"at world sizes {sorted({event.world_size for _, event in history.of(Began)})}: "
        f"{len(history.of(Sent))} contributions, {len(history.of(Got))} results, "
        f"{len(history.of(Began)) - len(history.of(Yielded))} bodies never yielded, "
        f"{proofs} calls as another rank, {sum(loaded)} of {len(loaded)} kept checkpoints loaded, "
        f"{len(followed)} steps in which a rank had no slot, "
        f"{len(answers)} status answers ({sum(bool(a.following) for a in answers)} with followers, "
        f"{len({a.schedule for a in answers} - {''})} schedules), "
        f"{len(history.audits)} audits, {len(history.of(records.Fault))} faults"
    )
    return announce(check(files, **options))


def announce(verdicts):
    broken = collections.defaultdict(list)
    for rule, explanation in verdicts:
        broken[rule].append(explanation)
    for rule, explanations in broken.items():
        print(f"BROKEN: {rule}, {len(explanations)} times", *explanations[:4], sep="\n  ")
    if not broken:
        print("The record keeps every promise.")
    return not broken


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="searched for *.jsonl at any depth")
    parser.add_argument("--skew", type=float, default=0.0, help="seconds that clocks may differ")
    parser.add_argument("--unfinished", action="store_true", help="the job was cut short")
    args = parser.parse_args()
    sys.exit(not report(args.folder, skew_s=args.skew, finished=not args.unfinished))


if __name__ == "__main__":
    main()

"""The planted bugs that random seeds must catch, and the search for those seeds."""

import os
import re
from collections import Counter
from itertools import chain
from multiprocessing import Pool
from queue import SimpleQueue

from samestep.core.shards import mending
from samestep.protocol.leader.integrity import suspects, verdicts
from samestep.protocol.leader.membership.newcomers import Newcomers
from samestep.protocol.leader.recovery import shards
from samestep.protocol.member.shards.pieces import Pieces
from samestep.protocol.member.steps import Steps
from samestep.protocol.polls import Poll
from samestep.protocol.suspect_record import SuspectRecord
from samestep.storage import pool_sets
from samestep.storage.archive import Archive

from . import audits, changes, dealings, donors, entrants, keepers, planted, seats, stages, wrappers
from .runner import run_seed
from .world import Violation

SEARCHED = range(20_000)
_POOL_BUGS = {
    "any processor will do": (Newcomers._difference, "in _KIND", "in ()"),
    "an empty pool takes any": (Newcomers._objection, "history.runs.is_proven_pool", "False"),
    "a crash ends the job": (Newcomers._objection, "Exit.FAILED, ", "None, "),
    "no proof is blamed": (Newcomers._with_other_bits, "if not known or", "if True or"),
    "spoilt results are kept": (Steps.void, "self._earlier = {}", "pass"),
}
_HARDWARE_BUGS = {
    "no review": (SuspectRecord.predates_review, wrappers.gives(False)),
    "the finding's step is named": (suspects.spoilt, "Step {step}", "Step {finding.step}"),
    "the first voter is blamed": (Poll.odd_ranks, wrappers.blames_the_first),
}
_AUDIT_BUGS = {"no opinions differ": (verdicts.first_difference, wrappers.gives(None))}
_SET_BUGS = {
    "no fence": (Archive.segments, "if own and (", "if False and ("),
    "only a formed set fences": (Archive.segments, "sets.claimed > own.claimed or", ""),
    "a claim is not exclusive": (pool_sets.form, "if not create_new(", "if None is create_new("),
    "a set begins empty": (pool_sets.form, "if payloads:", "if False:"),
    "a claim is taken for a set": (Archive.segments, "(own or sets).formed", "(own or sets)[0]"),
}
_CHURN_BUGS = {  # Each is named by the violation that it must cause.
    r"has only \d copies": (mending._Mending.add_copies, "len(each) < self._copies", "not each"),
    "stale or updated twice": (Pieces.move_to, "step, {}, {}", "step, self.held, {}"),
    "a needless replay": (shards._stock, "set(each.pieces)", "set(each.pieces[1:])"),
}
_CAUGHT_BY_STORIES = {
    *("no confirm round", "a named checkpoint passes it by", "a pending checkpoint is pruned"),
    *("an unchecked proof", "a new worker needs no proof", "a shrink forgives the replay"),
    *("the newest agent's options", "a piece changes while it is saved"),
    "an entrant supplies the step whose pass it missed",
    "a follower forgets who has asked it for the state",
    *("a new leader drops a change", "another set is heard"),
}
PLANTED = {
    f"{scenario}: {name}": bug
    for scenario, bugs in [
        ("ledger", planted.LEDGER_BUGS),
        ("moves", planted.MOVE_BUGS),
        ("job", planted.JOB_BUGS),
        ("followers", planted.FOLLOWER_BUGS),
        ("entrants", entrants.BUGS),
        ("dealings", dealings.BUGS),
        ("changes", changes.BUGS),
        ("alone", planted.ALONE_BUGS),
        ("metrics", planted.METRICS_BUGS),
        ("survivors", planted.SURVIVOR_BUGS),
        ("keepers", keepers.BUGS),
        ("donors", donors.BUGS),
        ("shards", planted.SHARD_BUGS),
        ("stores", planted.STORE_BUGS),
        ("departures", planted.DEPARTURE_BUGS),
        ("forks", planted.FORK_BUGS),
        ("links", planted.LINK_BUGS),
        ("pools", _POOL_BUGS),
        ("hardware", _HARDWARE_BUGS),
        ("sets", _SET_BUGS),
        ("churn", _CHURN_BUGS),
        ("seats", seats.SEAT_BUGS),
        ("stages", stages.BUGS),
        ("audits", audits.BUGS | _AUDIT_BUGS),
    ]
    for name, bug in bugs.items()
    if name not in _CAUGHT_BY_STORIES
}


def key_of(name):
    """Its test's id, as pytest spells it."""
    spelt = name.encode("unicode_escape").decode()
    return f"tests/simulation/test_seeds.py::test_a_planted_bug_is_caught[{spelt}]"


def first_to_catch(name, seeds):
    """None if none of them does. A mere crash does not count, nor a seed that fails with no bug."""
    scenario, title = name.split(": ", 1)
    wanted, left = title if title in _CHURN_BUGS else "", iter(seeds)

    def catches(seed):
        found = _violation(scenario, seed)
        return found and isinstance(found.__cause__, Violation) and re.search(wanted, str(found))

    while True:
        with planted.plant(*PLANTED[name]):
            seed = next(filter(catches, left), None)
        if seed is None or not _violation(scenario, seed):
            return seed


def _violation(scenario, seed):
    try:
        run_seed(scenario, seed)
    except Violation as found:
        return found
    return None


def search(names, known, jobs):
    """Yields each bug's name and a seed that catches it, or None. The `known` seed goes first.

    A free process takes the next seed of the bug that has had fewest. Tests with deadlines get
    the cores first.
    """
    left = {name: chain([known.get(key_of(name), 0)], SEARCHED) for name in names}
    tried, running, answers = dict.fromkeys(names, 0), Counter(), SimpleQueue()
    with Pool(jobs, os.nice, [10]) as pool:  # Leaving it ends the runs that are no longer needed.
        while tried or any(running[name] for name in left):
            if tried and running.total() < jobs:
                tried[name := min(tried, key=tried.get)] += 1
                if (seed := next(left[name], None)) is None:
                    del tried[name]
                else:
                    running[name] += 1
                    pool.apply_async(_try, (name, seed), {}, answers.put, answers.put)
                continue
            if isinstance(answer := answers.get(), Exception):
                raise answer
            name, seed = answer
            running[name] -= 1
            if seed is not None and left.pop(name, None):
                tried.pop(name, None)
                yield name, seed
    yield from dict.fromkeys(left).items()


def _try(name, seed):
    return name, first_to_catch(name, [seed])

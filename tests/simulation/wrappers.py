"""Planted bugs that hold none of the source's phrases. Each is called with the function it wraps.

Every invariant of docs/invariants.md has such a bug, and so do some rules of docs/ledger.md.
"""

from math import inf
from unittest.mock import patch

from msgspec.structs import replace


def gives(value):
    return lambda *_arguments, **_keywords: value


# The ledger's rules.


def starts_as_a_voter(init, log, *arguments):
    init(log, *arguments)
    log.voter = True


def votes_after_a_promise(promise, log, *arguments):
    log.voter = True
    promise(log, *arguments)


def heeds_no_roster(admit, node, ballot):
    return ballot.term >= node.log.promised or admit(node, ballot)


def heeds_no_promise(admit, node, ballot):
    return node.boot in ballot.roster or admit(node, ballot)


def takes_any_ballot(acknowledge, leader, stored):
    acknowledge(leader, replace(stored, ballot=leader.ballot))


def takes_any_echo(is_confirmed, leader, _probe):
    return is_confirmed(leader, -inf)


def always_agrees(agree, *claims):
    return None if agree(*claims) is None else True


def enters_as_a_voter(enter, log, seats, **_):
    log.voter = True
    enter(log, seats, keeps_vote=True)


def keeps_its_vote(enter, log, seats, **_):
    enter(log, seats, keeps_vote=True)


# The invariants of catching up.


def keeps_who_must_go_back(arrange, workers, view, ranks, step, **keywords):
    def replace_others(worker, replace=workers.replace):
        if worker.exited or (worker.step or 0) <= step:
            replace(worker)

    with patch.object(workers, "replace", replace_others):
        arrange(workers, view, ranks, step, **keywords)


def counts_any_vote(add, tally, vote):
    add(tally, replace(vote, dealing=tally.dealing, step=tally.step))


def compares_with_nothing(weigh_proof, worker, _committed):
    weigh_proof(worker, {})


def counts_each_twice(is_matched, matching, step, admitted_at):
    return is_matched(matching, step, [*admitted_at] * 2)


def takes_copies_for_witnesses(is_matched, matching, step, admitted_at):
    return is_matched(matching, step, [0] * len(admitted_at))


def asks_no_leaver(call, change, waiting):
    call(change, waiting)
    change._voters = set(change._members).difference(waiting.following)
    change._unanswered -= change._voters
    change._goes_on = lambda _view: True


# Other rules.


def blames_the_first(odd_ranks, poll):
    return odd_ranks(poll) and {min(poll.digests())}


def settles_a_step_early(settle, delivery, step, owing, _final):
    step = min(step + 1, delivery._history.cursor)
    settle(delivery, step, owing, step)


def takes_a_pause_for_news(apply, history, index, entry):
    apply(history, index, replace(entry, paused=False) if hasattr(entry, "lasting") else entry)

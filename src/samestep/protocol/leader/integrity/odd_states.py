"""Finds the few machines whose state, or the one whose copy of a piece, is unlike the others'.

Each function raises `MustHalt` if no such machine explains the difference. `suspects` says what
becomes of one that does.

A worker that was started later than the others lacks what the program keeps outside `state`, and
may differ for that reason. A sound *twin*, which got its state at the same step, rules that out.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from samestep.core.entries import Claim, Finding, Machine, StateSource, Tie, View, Wrong
from samestep.core.errors import Cause, Exit
from samestep.core.messages.agents import ExitOrder, Heartbeat
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import contributors, ranks_by_place
from samestep.protocol.leader.integrity import proofs, suspects
from samestep.protocol.leader.recovery import carried
from samestep.protocol.leader.term import Term
from samestep.protocol.suspect_record import LEAST_MACHINES
from samestep.protocol.tally import Tally

_MOST_LAST_PLACES = 64  # Units by which a piece's floats may differ in all, in a slight change.
_RANK_0 = "programs often treat rank 0 differently"
_PLAIN = "faults seldom hit a value that is not in an array"
_NO_TWIN = "that machine's worker was not started together with any sound one"


def judge(term: Term, view: View, tally: Tally) -> Finding | Tie:
    """Call with a tally that has a `difference`, once no more votes are to come."""
    try:
        return _judge(term, view, tally)
    except MustHalt as halt:
        # Faults seldom meet. And a resume replays from before the last comparison in any case.
        if {each.what for each in term.history.suspects.in_review} == {Wrong.STATE}:
            raise suspects.Acquittal(halt.exit_order.reason, halt.exit_order.cause) from None
        raise


def _judge(term: Term, view: View, tally: Tally) -> Finding | Tie:
    if not (odd := tally.odd_ranks()):
        return _judge_pieces(term, view, tally)
    seats = _seats(view)
    machines = {seats[rank] for rank in odd}
    others = {seats[rank] for rank in tally.compared_ranks()} - machines
    if len(others) <= len(machines):
        raise _unexplained(tally.difference)
    difference = tally.difference
    ranks = {x: {rank for rank in odd if seats[rank] == x} for x in view.machines if x in machines}
    gaps = {machine: tally.gap_of_ranks(ranks[machine]) for machine in ranks}
    if len(machines) > 1:
        names = " and ".join(sorted(f"{each.address} ({each.home})" for each in machines))
        difference += f" The machines at {names} differ from the other {len(others)}."
    if len({*gaps.values()}) < len(machines):  # No two faults are alike.
        raise _unexplained(difference)
    sound_at, difference, no_twin = _weigh(term, view, difference, odd, tally.since)
    # Workers that have all just been restored may all lack the same data, so they confirm nothing.
    is_tried = any(at < sound_at or not at for rank, at in tally.since.items() if rank not in odd)
    findings = []
    for machine, own in ranks.items():
        is_relapse = is_tried and machine.home in term.history.suspects.latest
        doubt = _RANK_0 if 0 in own else no_twin * (not is_relapse)
        doubt = _PLAIN if tally.differs_plainly else doubt
        finding = suspects.convict(
            term, machine, Wrong.STATE, sound_at, difference, odd_ranks=own, doubt=doubt
        )
        findings.append(replace(finding, gap=gaps[machine]))
    return suspects.together(term, findings)


def judge_misfit(term: Term, view: View, heartbeat: Heartbeat, since: Mapping[int, int]) -> Tie:
    """A holder's update has given other weights than the piece's owner has published."""
    misfit, failure = heartbeat.misfit, heartbeat.failure
    assert misfit is not None and failure is not None
    if not since and view.source is not StateSource.LIVE:
        since = dict.fromkeys(range(view.world_size), view.start)
    digests = [(misfit.owner, misfit.published), (heartbeat.machine, misfit.found)]
    return _tie(term, view, misfit.step, misfit.piece, digests, failure.reason, since, True)


def break_tie(term: Term, tally: Tally, *, is_spoilt: bool) -> Finding | None:
    """The review's piece is the third opinion. `is_spoilt`: its results are not the ledger's."""
    tie = term.history.suspects.tie
    if tie is None or tally.pieces is None or tally.step < tie.step:
        return None
    held = [tally.pieces.weights] if tie.of_weights else tally.pieces.digests.values()
    right = {each.get(tie.piece) for each in held}
    wrong = [claim for claim in tie.claims if claim.digest not in right]
    if len(wrong) != 1:
        raise _unexplained(tie.difference)
    what, machine = Wrong.UPDATE if is_spoilt else Wrong.PIECE, wrong[0].machine
    ranks = range(wrong[0].rank, wrong[0].rank + machine.workers)
    doubt = tie.doubt * (machine.home not in term.history.suspects.latest)
    finding = suspects.convict(
        term, machine, what, tie.sound_at, tie.difference, ranks=ranks, doubt=doubt
    )
    return replace(finding, gap=tie.gap, piece=tie.piece, is_slight=tie.is_slight)


def _judge_pieces(term: Term, view: View, tally: Tally) -> Finding | Tie:
    voters = contributors(view, term.directive.following)
    copies: dict[int, dict[Machine, int]] = defaultdict(dict)
    for place, digests in sorted(tally.pieces.digests.items()) if tally.pieces else ():
        for piece, digest in digests.items():
            copies[piece][voters[place]] = digest
    split = {piece: each for piece, each in copies.items() if len({*each.values()}) > 1}
    odd = set(voters).intersection(*map(_alone, split.values()))
    if tally.compared_ranks() or not split or len(odd) not in (1, 2):
        raise _unexplained(tally.difference)
    gaps = {piece: tally.gaps_of_piece(piece) for piece in split}
    large = {x: gap for x, (gap, places) in gaps.items() if not 0 < places <= _MOST_LAST_PLACES}
    piece, is_slight = min(large or split), not large
    # The review seeks a flip in one piece, which speaks only for those that have the same gap.
    gap = gaps[piece][0] if len({*large.values()}) < 2 else 0
    if len(split[piece]) == 2:
        claims = [*split[piece].items()]
        tie = _tie(term, view, tally.step, piece, claims, tally.difference, tally.since, False)
        return replace(tie, gap=gap, is_slight=is_slight)
    if len(odd) > 1:
        raise _unexplained(tally.difference)
    ranks = [rank for rank, machine in enumerate(_seats(view)) if machine in odd]
    sound_at, difference, doubt = _weigh(term, view, tally.difference, ranks, tally.since)
    finding = suspects.convict(term, odd.pop(), Wrong.PIECE, sound_at, difference, doubt=doubt)
    return replace(finding, gap=gap, piece=piece, is_slight=is_slight)


def _alone(digests: Mapping[Machine, int]) -> set[Machine]:
    counts = Counter(digests.values())
    return {machine for machine, digest in digests.items() if counts[digest] == 1}


def _tie(
    term: Term,
    view: View,
    step: int,
    piece: int,
    digests: list[tuple[Machine, int]],
    difference: str,
    since: Mapping[int, int],
    of_weights: bool,
) -> Tie:
    ranks = dict(zip(view.machines, ranks_by_place(view), strict=True))
    if any(machine not in ranks for machine, _ in digests):
        raise _unexplained(difference)
    claims = tuple(Claim(machine, ranks[machine][0], digest) for machine, digest in digests)
    odd = {rank for machine, _ in digests for rank in ranks[machine]}
    weighed = _weigh(term, view, difference, odd, since)
    return Tie(step, piece, of_weights, claims, min(weighed[0], step), *weighed[1:])


def _weigh(
    term: Term, view: View, difference: str, odd: Collection[int], since: Mapping[int, int]
) -> tuple[int, str, str]:
    """The `sound_at`, `difference` and `doubt` of a finding. Raises `MustHalt` if none may be made.

    `since` has the step at which each rank got its state.
    """
    history, step = term.history, term.directive.step
    sound_at = max(min(history.checks.step, history.matching.upto, step - 1), history.origin)
    twins = {at for rank, at in since.items() if rank not in odd}
    lone = {since.get(rank, step) for rank in odd} - twins
    fails_proof = any(at >= sound_at and at > history.origin for at in lone)
    is_unsettled = history.trial or history.is_unproven or history.suspects.tie
    is_early = step <= max(view.ahead, history.origin)
    lacks_data = carried.is_lost(history, term.roster.policy, sound_at, ())
    lacks_data &= not carried.is_cheap_to_rebuild(history)
    if len(view.machines) < LEAST_MACHINES or fails_proof or is_unsettled or is_early or lacks_data:
        raise _unexplained(difference)
    told = proofs.with_last_restart(ExitOrder(Exit.NOT_REPRODUCIBLE, difference), history)
    return sound_at, told, _NO_TWIN * bool(lone)


def _unexplained(difference: str) -> MustHalt:
    return MustHalt(Exit.NOT_REPRODUCIBLE, difference, Cause.STATES_DIFFER)


def _seats(view: View) -> list[Machine]:
    return [machine for machine in view.machines for _ in range(machine.workers)]

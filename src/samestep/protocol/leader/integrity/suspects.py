"""What the leader does about a machine that others have outvoted. See journal/faulty-hardware.md.

    The difference comes                          The cause is    The job
    for the first time                            not known       reviews, and goes on
    again on that machine, under another rank     the machine     keeps it out, reviews, and goes on
    again on that rank, on another machine        the program     halts
    in any other way, or on half of the machines  not known       halts

A suspect never gets back the rank under which it was found. So the review, which runs the passes in
doubt as if for the first time, also shows whether the program makes the difference on that rank.
Where it could do so once only, the finding has a `doubt`, and the job halts after the review.
So it does after a first wrong state, unless the review shows that just one bit had flipped.

If the review gives other results than the ledger holds, the job halts, and so does every resume.
"""

from collections.abc import Collection, Mapping, Sequence
from itertools import product
from math import inf

from msgspec.structs import replace

from samestep.core.entries import Finding, Machine, Tie, Wrong
from samestep.core.errors import Cause, Exit
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.leader.integrity.proofs import fork_before
from samestep.protocol.leader.term import Term

_UNMOVED = "it was found wrong under the same rank before"
_CROWDED = "half of the machines have now been found wrong"
_NO_FLIP = "the change came only once and does not look like a flipped bit"


class Acquittal(MustHalt):
    """The program is the cause, or may be. No machine stays a suspect, and no review is owed."""

    def __init__(self, reason: str, cause: Cause = Cause.NEEDS_FORK) -> None:
        super().__init__(Exit.NOT_REPRODUCIBLE, reason, cause)


def convict(
    term: Term,
    machine: Machine,
    what: Wrong,
    sound_at: int,
    difference: str,
    *,
    ranks: range = range(0),
    odd_ranks: Collection[int] = (),
    doubt: str = "",
) -> Finding:
    """The entry to append in place of the current step's commit. Raises `MustHalt`.

    `ranks` are those that the machine had, if not its latest, and `odd_ranks` those that differed.
    """
    history, known, step = term.history, term.history.suspects, term.directive.step
    seats = (_ranks(machine, view.machines) for view in reversed(history.recent_views))
    ranks = ranks or next(filter(None, seats), range(-1, 0))
    odd, own = odd_ranks or ranks, known.latest.get(machine.home)
    # A reviewer may be the suspect under another name. It is left out too, and acquits nobody.
    is_reviewer = what is Wrong.SLOT and bool(reviews_slots(history, step))
    for other in known.latest.values():
        is_again = other.what is what and other.rank in odd and not other.is_final
        if is_again and known.is_another(machine, other):
            reason = (
                f"{other.difference} Rank {other.rank} then went to another machine, and differed "
                f"again at step {step}. So the cause is the program, and not the hardware. Mend "
                f"it, and go on with {fork_before(history, other.sound_at)}."
            )
            if is_reviewer:
                raise MustHalt(Exit.NOT_REPRODUCIBLE, reason, Cause.NEEDS_FORK)
            raise Acquittal(reason)
    is_moved = own is not None and own.rank not in ranks
    is_crowded = _is_crowded(term, [machine])
    doubt = doubt or _CROWDED * is_crowded or _UNMOVED * (own is not None and not is_moved)
    is_final = is_moved and not doubt
    if known.in_review and not (is_final or is_reviewer):
        raise MustHalt(Exit.NOT_REPRODUCIBLE, difference)
    if sound_at < history.cursor:  # A wrong slot may have come from a wrong state.
        sound_at = max(min(sound_at, history.checks.step), history.origin)
    date = term.port.date()
    return Finding(machine, min(odd), step, what, sound_at, difference, date, doubt, is_final)


def reviews_slots(history: History, step: int) -> list[Finding]:
    """The findings for which this step is replayed with every slot on two machines."""
    return history.suspects.doubting_slots(step) if step < history.cursor else []


def together(term: Term, findings: Sequence[Finding]) -> Finding:
    """One entry for all that were outvoted at a step, since an entry ends the view."""
    if _is_crowded(term, [each.machine for each in findings]):
        findings = [replace(x, doubt=x.doubt or _CROWDED, is_final=False) for x in findings]
    return replace(findings[0], others=tuple(findings[1:]))


def _is_crowded(term: Term, machines: Sequence[Machine]) -> bool:
    homes = term.history.suspects.of_run.union(each.home for each in machines)
    return 2 * len(homes) >= max(len(term.members), 3)


def story(entry: Finding | Tie) -> str:
    if isinstance(entry, Tie):
        who = " and ".join(dict.fromkeys(each.machine.address for each in entry.claims))
        return f"piece {entry.piece} came out in two ways on {who} at step {entry.step}"
    who = " and ".join(f"the machine at {x.machine.address} ({x.machine.home})" for x in entry.each)
    return f"{who} had a wrong {entry.what} at step {entry.step}"


def reason_to_keep_out(history: History, machine: Machine) -> str:
    if machine.home not in history.suspects.kept_out:
        return ""
    finding = history.suspects.latest[machine.home]
    return (
        f"it had a wrong {finding.what} at step {finding.step}, and had been found wrong under "
        "another rank before. Have its hardware tested"
    )


# The machines of a view.


def reseated(history: History, machines: tuple[Machine, ...]) -> tuple[Machine, ...]:
    """Moves each suspect off the rank under which it was found, and those found with it.

    The first place is the last resort, since a difference on rank 0 is always in doubt. The last
    place comes just before it, since the self-test restarts a worker there.
    """
    latest, row = history.suspects.latest, list(machines)

    def is_unmoved(machine: Machine, row: Sequence[Machine]) -> bool:
        own = latest.get(machine.home)
        found = (each for each in latest.values() if own and each.step == own.step)
        return any(each.rank in _ranks(machine, row) for each in found)

    for machine in machines if latest else ():
        for place in [*range(1, len(row)), 0] if is_unmoved(machine, row) else ():
            other, swapped = row[place], list(row)
            swapped[row.index(machine)], swapped[place] = other, machine
            if not (is_unmoved(machine, swapped) or is_unmoved(other, swapped)):
                row = swapped
                break
    return tuple(row)


def for_review(term: Term, machines: tuple[Machine, ...]) -> tuple[Machine, ...] | None:
    """These machines, less those that a review or `solos` must do without. None if it cannot."""
    known, roster = term.history.suspects, term.roster
    if term.solos and (due := term.solos.due):
        if all(x.id in roster.heartbeats.keys() - roster.going for x in due):
            return due
        term.solos = None
    benched, cursor = known.benched, term.history.cursor
    rest = tuple(each for each in machines if each.home not in benched)
    if rest == machines or (rest and roster.fixed_slots and not roster.shortfall(rest)):
        return rest
    # Two holders check each other, and a machine whose every slot has passed can hide nothing.
    may_hide = any(each.what.is_work and each.sound_at < cursor for each in known.in_review)
    return None if may_hide else machines


def lacks_spare(history: History) -> MustHalt:
    finding, first = history.suspects.in_review[-1], history.suspects.sound_at or 0
    return MustHalt(
        Exit.NOT_REPRODUCIBLE,
        f"{story(finding)}, so the steps from {first} on are in doubt. To check them the job needs "
        "another machine in its place: resume with a spare. Or compute them anew, without that "
        f"machine, with {fork_before(history, first)}.",
        Cause.NEEDS_FORK,
    )


def _ranks(machine: Machine, machines: Sequence[Machine]) -> range:
    if machine not in machines:
        return range(0)
    first = sum(each.workers for each in machines[: machines.index(machine)])
    return range(first, first + machine.workers)


# How a review ends.


def require_others(history: History, step: int, alone: Collection[Machine]) -> None:
    """These have computed slots of the review with no second opinion. Raises `MustHalt`."""
    for finding, machine in product(reviews_slots(history, step), alone):
        if not history.suspects.is_another(machine, finding):
            first = history.suspects.sound_at or 0
            raise MustHalt(
                Exit.NOT_REPRODUCIBLE,
                f"{story(finding)}, so the steps from {first} on are in doubt. The machine at "
                f"{machine.address} may be the same one, so a second machine must repeat its slots "
                f"of step {step}, and none could. Resume with two machines or more, or compute "
                f"those steps anew, on sound machines, with {fork_before(history, first)}.",
                Cause.NEEDS_FORK,
            )


def widened(term: Term) -> Finding | None:
    """Call if a review differs. If the state was still sound, the suspect's slots are in doubt."""
    history, step = term.history, term.directive.step
    findings = history.suspects.in_review
    is_explained = any(each.what.is_work or each.sound_at < step for each in findings)
    if not findings or is_explained or history.is_unproven or history.suspects.tie:
        return None
    wider = []
    for each in findings[-1].each:
        sound_at = min(history.audits.sound_at_of(each.machine), step)
        wider.append(replace(each, step=step, what=Wrong.SLOT, sound_at=sound_at, others=()))
    return replace(wider[0], others=tuple(wider[1:]))


def spoilt(history: History, step: int, mismatch: str) -> MustHalt | None:
    """The halt for a committed step that the review cannot repeat, if a suspect explains that."""
    findings = [each for each in history.suspects.in_review if each.sound_at <= step]
    if not findings or history.is_unproven or step == history.cursor:
        return None
    finding, owed = findings[-1], history.matching.owed
    doubt = " A program whose results depend on that one rank would look the same."
    doubt *= finding.what.is_work and not finding.is_final
    if finding.doubt:
        doubt = f" But {finding.doubt}, so the program may be the cause: {finding.difference}"
    return MustHalt(
        Exit.NOT_REPRODUCIBLE,
        f"{story(finding)}, as with faulty hardware. Step {step} is the first that is wrong: "
        f"{mismatch}. A commit is never taken back, so no resume can mend that. Leave that "
        f"machine out, and go on with {fork_before(history, min([step, *owed[:1]]))}.{doubt}",
        Cause.SPOILT,
    )


def require_certainty(history: History, since: Mapping[int, int], *, is_flip: bool) -> None:
    """Call when the review has come to the cursor. Raises `MustHalt` if it has proved too little.

    `since` has the step at which each rank got its state. For `is_flip`, see `Findings`.
    """
    if history.suspects.failure:
        raise MustHalt(Exit.NOT_REPRODUCIBLE, history.suspects.failure, Cause.SPOILT)
    if not history.suspects.in_review:
        return
    first, last = history.suspects.in_review[0], history.suspects.in_review[-1]
    sound_at, doubt = history.suspects.sound_at or 0, ""
    for each in {each.machine.home: each for each in history.suspects.in_review}.values():
        doubt = doubt or each.doubt
        if not (each.what.is_work or each.is_final or since.get(each.rank, inf) <= sound_at):
            doubt = doubt or f"no worker ran all of it as rank {each.rank}"
    if history.suspects.compares_states and max(history.evaluations, default=0) > sound_at:
        doubt = doubt or "no replay repeats the evaluation that the machine had a part in"
    if history.suspects.unexplained and not is_flip:
        doubt = doubt or _NO_FLIP
    if doubt:
        raise Acquittal(
            f"{first.difference} Or else {story(last)}, as with faulty hardware. The committed "
            f"steps came out the same in a replay, but {doubt}, so the job does not go on by "
            "itself. If the program is sound, resume it, or go on with "
            f"{fork_before(history, sound_at)}."
        )

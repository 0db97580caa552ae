"""What the leader does with a step on which every machine has voted."""

from enum import Enum
from typing import Final, Literal

from msgspec.structs import replace

from samestep.core.entries import Entry, Finish, View
from samestep.core.errors import Exit
from samestep.core.messages import Task
from samestep.protocol import proofs
from samestep.protocol.commits import make_commit, result_mismatch, state_check, state_mismatch
from samestep.protocol.roll_call import EndOfView
from samestep.protocol.tally import Tally, Verdict
from samestep.protocol.term import Term


class Closed(Enum):
    REPLAYED = "The step was committed before, and has come out the same."


REPLAYED: Final = Closed.REPLAYED


def close_step(
    term: Term, view: View, tally: Tally, *, resizing: bool
) -> Entry | EndOfView | Literal[Closed.REPLAYED] | None:
    """Returns None while the step must stay open. Raises `Verdict`."""
    history, standing, policy = term.history, term.standing, term.roster.policy
    step = standing.step
    if standing.task is Task.FINISH:
        return None  # The tally still holds the votes that closed the job.
    if mismatch := state_mismatch(term.recorded_state(step), tally):
        raise proofs.refuted(history, step, mismatch, term.member_beats)
    if _must_save_first(term, view, tally):
        return None
    if standing.task is Task.CLOSE:
        if step == history.limit != policy.until:
            return Finish(step)
        raise Verdict(Exit.STOPPED, f"stopped at step {step}, with a checkpoint")
    if len({spec.name for spec in tally.outcomes}) < len(tally.outcomes):
        return None  # Two reductions have one name. The job will stall, and the diagnosis says why.
    commit = make_commit(
        tally,
        history,
        slots=standing.slots,
        next_slots=_next_slots(term, view, resizing=resizing),
        commit_us=term.commit_us,
        time=term.port.date(),
    )
    recorded = term.recorded(step)
    if recorded and (mismatch := result_mismatch(history, recorded, commit, term.port.read)):
        raise proofs.refuted(history, step, mismatch, term.member_beats)
    if step < history.cursor:
        return REPLAYED
    if standing.task is Task.SKIP:
        return commit
    if not tally.dispute and not history.trial and (swap := _swap_slow_machines(term, view)):
        return swap
    return proofs.trial_of(commit, tally.dispute, history, policy) or commit


def _must_save_first(term: Term, view: View, tally: Tally) -> bool:
    """Whether a checkpoint of this step has yet to be written, and no fault may skip it."""
    step, saving = term.standing.step, term.saving
    names, lasting = tally.findings.names or (), term.roster.policy.keeps(step)
    if step < term.history.cursor:
        names, lasting = (), False
    elif names or lasting or _all_workers_end_next(term, view):
        saving.insist(step, term.roster.beats, term.port.date(), names)
    if saving.step != step:
        return False
    saving.agreed(step, state_check(tally), names, lasting=lasting)
    if not term.standing.save:
        term.tell_all(replace(term.standing, save=True))
    return saving.essential


def _all_workers_end_next(term: Term, view: View) -> bool:
    """If so, their successors will prove themselves by a replay of this step."""
    history, policy, following = term.history, term.roster.policy, term.standing.step + 1
    if term.standing.task is not Task.RUN or (history.start and history.start.settings.stateless):
        return False
    tests_next = view.world_size == 1 and proofs.steps_to_self_test(history, policy) == 1
    stops_next = term.stop_requested or policy.until == following
    return (tests_next or stops_next) and following != history.limit


def _next_slots(term: Term, view: View, *, resizing: bool) -> int:
    """A planned resize is noted in the commit before it, so that every step's slots are fixed."""
    start = term.history.start
    if start and start.settings.slots:
        return start.settings.slots
    if resizing:
        machines = term.roster.staff(view.machines, term.wanted_machines, resize=True)
        if not isinstance(machines, str):
            return sum(machine.workers for machine in machines)
    return view.world_size


def _swap_slow_machines(term: Term, view: View) -> EndOfView | None:
    """Every rank has voted, so none is in the loop's pass, and the others lose no work."""
    slow = term.pace.to_swap(term.port.now() - term.roster.policy.machine_timeout_s)
    if not slow or not (leaving := term.roster.relieve(slow, view.machines)):
        return None
    term.pace.swapped(leaving)
    addresses = ", ".join(machine.address for machine in leaving)
    return EndOfView(f"a spare took over from {addresses}, which stayed slow")

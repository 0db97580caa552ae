"""What the leader does with a step on which every machine has voted."""

from enum import Enum
from typing import Final, Literal

from msgspec.structs import replace

from samestep.core.entries import Checkpoint, Compared, Entry, Finish, Matched, View
from samestep.core.errors import Cause, Exit
from samestep.core.messages.agents import Action
from samestep.core.order.steps import slots_at
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.layout import among_contributors
from samestep.protocol.leader.integrity import audits, odd_states, proofs, solos, suspects
from samestep.protocol.leader.membership import departures
from samestep.protocol.leader.recovery import carried, donors, shards, survivor
from samestep.protocol.leader.recovery.roll_call import EndOfView
from samestep.protocol.leader.steps.commits import (
    make_commit,
    result_mismatch,
    state_check,
    state_mismatch,
)
from samestep.protocol.leader.steps.stopping import Stopping, settles
from samestep.protocol.leader.term import Sharing, Term
from samestep.protocol.tally import Tally


class Closed(Enum):
    REPLAYED = "The step was committed before, and has come out the same."


REPLAYED: Final = Closed.REPLAYED
_TO_MATCH = EndOfView("to match the passes that only one worker has run", planned=True)


def close_step(
    term: Term, view: View, tally: Tally, stopping: Stopping, *, resizing: bool, self_test: bool
) -> Entry | EndOfView | Literal[Closed.REPLAYED] | None:
    """Returns None while the step must stay open. Raises `MustHalt`."""
    history, directive, policy = term.history, term.directive, term.roster.policy
    step = directive.step
    if directive.action is Action.FINISH:
        return None  # The tally still holds the votes that closed the job.
    if tally.pieces or directive.action is Action.RUN:
        shards.require_cut(history, tally.pieces.sharding if tally.pieces else None)
    known = term.recorded_state(step) or history.marked.get(step)
    if mismatch := state_mismatch(history, known, tally):
        raise proofs.refuted(
            history, step, mismatch, term.member_heartbeats, cause=Cause.OTHER_STATE
        )
    tie = history.suspects.tie
    if tie and not tie.of_weights and (found := odd_states.break_tie(term, tally, is_spoilt=False)):
        return found
    if relogged := term.delivery.relogged(tally):
        return relogged
    if step == history.cursor and not tie:
        is_flip = tally.findings.is_flip or bool(tally.pieces and tally.pieces.is_flip)
        suspects.require_certainty(history, tally.since, is_flip=is_flip)
    stopping.require_proof(tally)
    is_owed = step - 1 in history.matching.owed and term.recorded_state(step) is not None
    if is_owed and tally.checked and history.is_matched(step, tally.admitted_at.values()):
        return Matched(step)
    if alike := donors.news_of_replay(tally, history, policy):
        return alike
    if settles(term, step) and (checkpoint := term.checkpoint_schedule.confirm()):
        return checkpoint
    if stopping.is_brief and not (tally.checked and departures.needs_one_checkpoint(term, step)):
        stopping.is_brief = False
        term.checkpoint_schedule.insist(step, term.roster.heartbeats, term.port.date())
    if step >= view.ahead and must_save_first(term, view, tally, stopping):
        return None
    if stopping.is_brief:
        if term.recorded_state(step) is None and (state := state_check(tally, history)):
            return Compared(step, state)
        raise MustHalt(Exit.STOPPED, f"saved step {step - 1}")
    if directive.action is Action.CLOSE:
        stops = stopping.saved is not None or view.stands_for
        finishes = not stops and step == history.limit != policy.until
        if finishes and history.matching.upto < step:
            if not term.stop_requested:
                term.matches_at = step
                return _TO_MATCH
            finishes = False
        delivered = term.delivery.close(stops=term.stop_requested or not finishes)
        if delivered or term.delivery.is_pending:
            return delivered
        if finishes and term.delivery.is_complete:
            return Finish(step)
        raise MustHalt(Exit.STOPPED, f"stopped at step {stopping.saved or step}, with a checkpoint")
    if tally.doubled_names():
        return None  # Two reductions have one name. The job will stall, and the diagnosis says why.
    if directive.action is Action.RUN and not tally.findings.modes_set:
        _refuse_doubtful_modes(history)
    commit = make_commit(
        tally,
        history,
        slots=directive.slots,
        next_slots=_next_slots(term, view, resizing=resizing),
        commit_us=term.commit_us,
        time=term.port.date(),
    )
    recorded = term.recorded(step)
    mismatch = result_mismatch(history, recorded, commit, tally, term.port.read) if recorded else ""
    if mismatch and step < view.ahead:  # The program's results may only depend on its rank.
        term.sharing = Sharing.DIFFERS
        return EndOfView(f"without rank {view.survivor}, {mismatch}")
    if tie and (found := odd_states.break_tie(term, tally, is_spoilt=bool(mismatch))):
        return found
    if mismatch and (found := suspects.widened(term)):
        return found
    if mismatch and (halt := suspects.spoilt(history, step, mismatch)):
        raise halt
    if outcome := solos.judge(term, view, mismatch):
        return outcome
    if mismatch and (end := solos.begin(term, view, mismatch)):
        return end
    if mismatch and audits.opens_inquest(term, view):
        return EndOfView(f"to compute step {step} on three machines, since {mismatch}")
    if mismatch:
        raise proofs.refuted(history, step, mismatch, term.member_heartbeats, in_results=True)
    if step == term.inquest:
        term.inquest = None
    if step < history.cursor:
        return REPLAYED
    if term.delivery.taken:
        commit = replace(commit, delivered=term.delivery.taken, collects=term.delivery.collects)
    if (tally.findings.saved or history.checks.saved) and (old := history.of_other_edition):
        commit = replace(commit, outdates=old)
        term.checkpoint_schedule.hasten()
    if tally.pieces and tally.pieces.sharding != history.sharding:
        commit = replace(commit, sharding=tally.pieces.sharding)
    if tally.pieces and tally.pieces.footprint != history.footprint:
        commit = replace(commit, footprint=tally.pieces.footprint)
    if term.pace.known != history.pacing:
        commit = replace(commit, pacing=term.pace.known)
    if directive.action is Action.SKIP:
        return commit
    disputed = bool(tally.dispute) or survivor.needs_trial(term, tally, commit.state)
    if not disputed and survivor.should_wait(term, tally, commit.state):
        term.matches_at = step
        return _TO_MATCH
    return proofs.trial_of(commit, history, disputed=disputed, self_test=self_test) or commit


def _refuse_doubtful_modes(history: History) -> None:
    """A fork cannot repeat its parent's last pass, to see what that does when it is not last."""
    for fork in history.forks:
        if fork.doubts_modes and history.last_run < fork.step:
            at = history.checks.last_up_to(fork.step - 1)
            raise MustHalt(
                Exit.USAGE,
                f"this fork begins where {fork.parent} ended, and would train in the train or eval "
                "modes that its last pass left, which may have been meant for the end alone. "
                f"Fork it --at {at}, so that the fork runs that pass itself",
            )


def must_save_first(term: Term, view: View, tally: Tally, stopping: Stopping) -> bool:
    """Whether a checkpoint of this step has yet to be written, and no fault may skip it."""
    step, schedule = term.directive.step, term.checkpoint_schedule
    names, lasting = tally.findings.names or (), term.roster.policy.keeps(step)
    stops_next = _stops_next(term) and tally.checked and not tally.findings.is_late
    metrics = tally.findings.metrics, tally.late_metrics
    if step < term.history.cursor:
        # Names and metrics were given when the job first came here. A lost file is written again.
        known = term.history.retention.kept.get(step)
        names = term.history.names_of(step) if known else ()
        lasting = lasting or bool(known and known.lasting)
        stops_next, metrics = False, ({}, {})
        # The steps that only check a stop's checkpoint save no other, which would release it.
        only_checks = stopping.saved is not None or term.roster.policy.replay_from is not None
        if only_checks or term.recorded_state(step) is None:
            names, lasting = (), False
    if names or lasting or stops_next or step == term.history.old_end:
        schedule.insist(step, term.roster.heartbeats, term.port.date(), names, lasting=lasting)
    if not schedule.saves(step):
        return False
    draft = Checkpoint(step, 0, 0.0, state_check(tally, term.history), names, lasting, *metrics)
    draft = replace(
        draft,
        delivered=tally.findings.delivered or term.history.delivered,
        is_late=tally.findings.is_late and step > term.history.origin,
        lacks=tuple(sorted(term.lacks)),
    )
    contributors = among_contributors(view, term.directive.following)
    schedule.agreed(draft, contributors, confirmed=settles(term, step), compared=tally.checked)
    if not term.directive.save:
        term.tell_all(replace(term.directive, save=True, plan=schedule.plan))
    return schedule.essential


def _stops_next(term: Term) -> bool:
    """Whether the job will stop on entering the next step.

    The workers that resume it will prove themselves by a replay of this step, so it needs a
    checkpoint.
    """
    history, policy, following = term.history, term.roster.policy, term.directive.step + 1
    if term.directive.action is not Action.RUN or carried.needs_no_checkpoint(history):
        return False
    return (term.stop_requested or policy.until == following) and following != history.limit


def _next_slots(term: Term, view: View, *, resizing: bool) -> int:
    """The number of slots that the next step will have.

    Each commit records it, even before a resize, so that no fault can change a step's slots.
    """
    start = term.history.start
    if start and start.settings.slots:
        return slots_at(start.settings.slots, term.directive.step + 1)
    if resizing:
        machines = term.roster.choose_machines(view.machines, term.wanted_machines, resize=True)
        if not isinstance(machines, str):
            return sum(machine.workers for machine in machines)
    return view.world_size

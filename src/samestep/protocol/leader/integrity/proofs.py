"""When a restored worker is trusted. `TRUST` is the whole rule, and agents apply it.

Nothing that a worker computes is committed until it has reproduced known work.

After a resume, every worker has the same checkpoint's state, and the ledger is the reference. The
job starts below its cursor, and replays at least one step and one update, which must come out as
recorded. So these workers need nothing of their own to be trusted.

A worker that joins a running job is given a copy of a live state. It repeats another worker's
slots, and their contributions must hash alike. If it follows, that is slot 0 of a committed
step, and nobody waits for it. Otherwise it is work of the current step, which a trusted worker,
the *witness*, vouches for. After the update, the whole states are compared.

Hashes that differ may only mean that the program's results depend on its rank. A step is then put
on *trial*: the ledger notes its results, and the job must arrive at them from a checkpoint.

No proof sees a variable outside `state` that a resume resets on all ranks alike. The *self-test*
looks for one: it puts the first new step on trial, and restarts one worker, whose variables then
differ from the others'. It finds mistakes, and proves nothing. A pool that has just taken a machine
in has had that test. A job with carried data first saves that step, and the restarted worker gets
its own data back from that checkpoint.
"""

from collections.abc import Iterable, Mapping, Sequence
from enum import Enum, auto
from itertools import pairwise, takewhile

from samestep.core.carried import MADE, listed
from samestep.core.entries import Commit, Policy, Recover, Restart, StateSource, Trial, View
from samestep.core.errors import Cause, Exit, without_traceback
from samestep.core.messages.agents import ExitOrder, Heartbeat, Trust
from samestep.protocol.agreement import changes
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.layout import ranks_by_place
from samestep.protocol.old_runs import would_lack_modes
from samestep.protocol.tally import Tally

_NEW_JOB_TESTED_AT = 2  # By this step the program has made its first updates.


class Evidence(Enum):
    RESUMED = auto()  # It has the state from which all workers start: step 0's, or a checkpoint's.
    COPIED = auto()  # It was given a live worker's state.
    MATCHED = auto()  # A step passed in which it computed, and the ledger or a witness agreed.
    REPEATED = auto()  # While it followed, it gave the committed bits for a slot.
    DIFFERED = auto()  # While it followed, it gave other bits, or failed on the slot.
    IDLED = auto()  # A step passed in which it had nothing to compute.


# Evidence that a row does not list changes nothing. Only a trusted worker may be a witness, or be
# the one from whose state the job goes on.
TRUST: dict[Trust, dict[Evidence, Trust]] = {
    Trust.NO_STATE: {Evidence.RESUMED: Trust.TRUSTED, Evidence.COPIED: Trust.COMPUTE_UNTESTED},
    Trust.COMPUTE_UNTESTED: {
        Evidence.RESUMED: Trust.TRUSTED,
        Evidence.MATCHED: Trust.UPDATE_UNTESTED,
        Evidence.REPEATED: Trust.UPDATE_UNTESTED,
        Evidence.DIFFERED: Trust.DOUBTED,
    },
    Trust.DOUBTED: {Evidence.RESUMED: Trust.TRUSTED},  # A step that it votes for goes on trial.
    Trust.UPDATE_UNTESTED: {  # The next step that it votes for compares all states.
        Evidence.RESUMED: Trust.TRUSTED,
        Evidence.MATCHED: Trust.TRUSTED,
        Evidence.IDLED: Trust.TRUSTED,
    },
    Trust.TRUSTED: {},
}


def least_trust(heartbeats: Iterable[Heartbeat]) -> Trust:
    """That of the least trusted worker on these machines. A spare has no workers, and no state."""
    of_machines = (min(each.trust, default=Trust.NO_STATE) for each in heartbeats)
    return min(of_machines, default=Trust.NO_STATE)


def evidence_of(work: Mapping[str, int], committed: Mapping[str, int]) -> Evidence | None:
    """What a follower's digests of a slot show. Nothing, if they lack some of the slot's keys."""
    if any(committed.get(key, digest) != digest for key, digest in work.items()):
        return Evidence.DIFFERED
    is_whole = all(key in work or key.startswith(MADE) for key in committed)
    return Evidence.REPEATED if is_whole else None


# The witness.


def needs_witness(history: History, view: View, step: int) -> bool:
    """Whether a worker that is new at this step has nothing else to be compared with.

    The results of a disputed step are no reference for it, since another new worker gave them.
    """
    self_testing = history.trial is not None and history.trial.restart is Restart.LAST_RANK
    recorded = step < history.cursor or self_testing
    return view.source is StateSource.LIVE and step > 0 and not recorded


def witness(view: View, heartbeats: Sequence[Heartbeat]) -> int | None:
    """The witness's rank, chosen from the machines that sent these heartbeats.

    New workers repeat the witness's own slots. A program may keep something for one rank's slots
    alone, and only the worker that has been computing those slots would still have it.
    """
    for each in heartbeats:
        if Trust.TRUSTED in each.trust and each.machine.id not in view.needy:
            ranks = ranks_by_place(view)[view.machines.index(each.machine)]
            return ranks[each.trust.index(Trust.TRUSTED)]
    return None


# Trials.


def self_test_step(
    history: History, view: View, policy: Policy, heartbeats: Sequence[Heartbeat]
) -> int | None:
    """The step at which a view that is just beginning runs the self-test, if it does."""
    stateless = history.start is not None and history.start.settings.stateless
    # A failure in the loop's pass leads to a resume, so a test could otherwise cause the next one.
    tested = any(
        _is_self_test(old) for old in history.recent_views if old.machines == view.machines
    )
    if view.world_size == 1 or stateless or tested or history.trial is not None:
        return None
    if policy.self_test_new_job and history.cursor <= history.origin + _NEW_JOB_TESTED_AT:
        return history.origin + _NEW_JOB_TESTED_AT
    resumed = view.source is StateSource.CHECKPOINT and history.origin < view.start < history.cursor
    resumed &= not view.ahead  # A survivor's variables differ from the new workers' already.
    # An empty pool keeps its program, unless a launcher of all its agents resumes it.
    if history.runs.is_proven_pool and not any(each.process.crew for each in heartbeats):
        resumed &= not _has_taken_in(history)
    if history.checks.saved:
        # Such a job goes back at the loss of any keeper, which is no resume.
        resumed &= policy.recover is Recover.LATEST and not any(x.enlisted for x in heartbeats)
        resumed &= not history.checks.unsaved  # The restarted rank would lose that.
    return history.cursor if resumed and policy.self_test else None


def trial_of(commit: Commit, history: History, *, disputed: bool, self_test: bool) -> Trial | None:
    """The trial that must come before this commit, if any."""
    if disputed:
        return Trial(commit, Restart.ALL)
    return Trial(commit, Restart.LAST_RANK) if self_test and history.trial is None else None


def rank_to_restart(history: History) -> int | None:
    """The rank that the self-test is to restart: the last one that is sure to have records."""
    trial = history.trial
    if trial is None or trial.restart is not Restart.LAST_RANK or history.trial_begun:
        return None
    return _tested_rank(history, trial.commit.slots)


def restart_is_harmless(history: History, tally: Tally, slots: int) -> bool:
    """The self-test stands back where it would cost the program's data, or one of its files."""
    loses_data = history.checks.saved and tally.findings.unsaved
    return not loses_data and tally.findings.last_writer < _tested_rank(history, slots)


def _tested_rank(history: History, slots: int) -> int:
    view, start = history.view, history.start
    assert view is not None and start is not None
    batches = (batch for _, batch in start.settings.global_batch)
    working = min(view.world_size, slots, *batches)
    # With `balance`, any rank but the first may be left without records.
    return 0 if start.balance and working < view.world_size else working - 1


def _has_taken_in(history: History) -> bool:
    """Whether a machine has lately come to workers that had run passes, and has proved itself."""
    entered = set[int]()
    for old, view in pairwise(history.recent_views):
        members, lacking = {each.id for each in view.machines}, {*view.needy, *view.behind}
        if view.source is not StateSource.LIVE:
            entered.clear()
        elif entered & members - lacking and view.start < history.cursor:
            return True
        elif view.start > old.start:
            entered |= lacking.difference(each.id for each in old.machines)
    return False


def _is_self_test(view: View) -> bool:
    is_by_copy = view.planned and view.restores and view.source is StateSource.LIVE
    return is_by_copy or view.tested_rank is not None


# What the user is told when a proof fails.

_RESTARTED = "A worker was started anew"


def explained(exit_order: ExitOrder, history: History) -> str:
    """A halt's reason, with what only the history can add. Any machine may have found the cause."""
    reason = with_last_restart(exit_order, history)
    if (retried := history.audits.retried) and exit_order.code is Exit.NOT_REPRODUCIBLE:
        reason = f"{retried.difference} A replay was to settle that, but: {reason}"
    names_fork = exit_order.cause in (Cause.DISPUTED, Cause.NEEDS_FORK, Cause.SPOILT)
    known, is_open = history.suspects, exit_order.code is Exit.NOT_REPRODUCIBLE and not names_fork
    if known.in_review and not is_open:
        return exit_order.reason
    if known.in_review:
        suspect = known.in_review[-1]
        return (
            f"{reason} Before that, the machine at {suspect.machine.address} was outvoted at step "
            f"{suspect.step}. To compute anew all that it may have spoilt, go on with "
            f"{fork_before(history, known.sound_at or 0)}."
        )
    if is_open and exit_order.cause is Cause.STATES_DIFFER:
        agreed = max(history.origin, min(history.checks.step, history.matching.upto))
        reason += (
            " Faulty hardware can also cause this: then resume on sound machines. If that exits 4 "
            "too, go on from the last state that all ranks shared, with "
            f"{fork_before(history, min(agreed, known.tie.sound_at) if known.tie else agreed)}."
        )
    return reason


def fork_command(step: int) -> str:
    return f"`samestep fork RUN --at {step} --dir NEW`"


def fork_before(history: History, step: int) -> str:
    """A fork that computes this step anew."""
    return fork_command(history.fork_point(step))


def with_last_restart(exit_order: ExitOrder, history: History) -> str:
    """Notes the last restart, if that may have exposed the cause."""
    ranks_differ = exit_order.code in (Exit.MISMATCH, Exit.NOT_REPRODUCIBLE)
    views = reversed(history.recent_views)
    since_resume = takewhile(lambda x: x.source is StateSource.LIVE or _is_self_test(x), views)
    suspects = [
        view
        for view in since_resume
        if view.restores and view.start > history.origin
        if ranks_differ or (_is_self_test(view) and history.cursor <= view.start + 1)
    ]
    if not suspects or exit_order.code in (Exit.FINISHED, Exit.STOPPED):
        return exit_order.reason
    if _RESTARTED in exit_order.reason:  # As a finding had it.
        return exit_order.reason
    view, words = suspects[0], without_traceback(exit_order.reason)
    sentence = words if words.endswith((".", "?")) else f"{words}."
    names = [*history.checks.saved, *history.checks.unsaved]
    cause = (
        f"The program keeps {listed(names)} outside it."
        if names and ranks_differ
        else "Is a counter, a best value or the index of `enumerate` kept outside it, does a "
        "result hold a timing, or can the script not start twice?"
    )
    return (
        f"{sentence} {_RESTARTED} at step {view.start} ({view.reason}), and then had "
        f"only what is in `state`. {cause}"
    ) + exit_order.reason.removeprefix(words)


def refuted(
    history: History,
    step: int,
    what: str,
    heartbeats: Sequence[Heartbeat],
    *,
    in_results: bool = False,
    cause: Cause = Cause.OTHER,
) -> MustHalt:
    """The halt for a step that did not come out as recorded, with its likely cause."""
    then = history.first_start.environment if history.first_start else {}
    causes = {
        f"{name} was {value} and is now {heartbeat.start.environment.get(name)}"
        for heartbeat in heartbeats
        for name, value in then.items()
        if heartbeat.start and heartbeat.start.environment.get(name) != value
    }
    if history.edited:
        causes.update(changes(history))
    likely = "; ".join(sorted(causes)) or (
        "the program's compute is not deterministic, or something that it depends on has changed "
        "or is missing from `state`, such as an optimizer, or it changes `state` only when "
        "`step.replayed` is false"
    )
    remedy = " To go on with a changed program, use `samestep fork`." * history.edited
    if (owed := history.matching.owed) and step > owed.start:
        remedy += (
            f" One worker alone stood behind the states after step {owed.start}, so its rank may "
            "have changed `state` as the others do not. To go on from before that, use "
            f"`samestep fork --at {history.fork_point(owed.start)}`."
        )
    elif history.edited and cause is Cause.OTHER_STATE and step == history.cursor > history.origin:
        remedy += (  # A fork at `step` would keep the state that a stop or a pause has recorded.
            f" If the pass of step {step - 1} is to change too, that is "
            f"`samestep fork --at {history.fork_point(step - 1)}`."
        )
    elif not causes:
        remedy += " Faulty hardware, then or now, can also cause this."
        if in_results and step < history.cursor:
            fork = fork_before(history, min(step, history.audits.sound_at or 0))
            remedy += f" To compute anew all that it may have spoilt, use {fork}."
            cause = Cause.NEEDS_FORK
    if would_lack_modes(history, step):
        remedy += (
            " Releases up to 0.2 did not save the modes of layers. If the loop changes one, "
            "resume with --recover origin."
        )
    reason = f"step {step}: {what}. Likely cause: {likely}.{remedy}"
    return MustHalt(Exit.NOT_REPRODUCIBLE, reason, cause)

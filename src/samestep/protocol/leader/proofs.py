"""A restored worker must reproduce known work before anything that it computes is committed.

After a resume the ledger is the reference. The job starts from a checkpoint below its cursor, and
replays at least one step and one update, which are compared with the recorded results and state.

After a worker is replaced in a running job, a surviving worker is the reference. The new workers
repeat the work of one survivor, the witness, and all of them hash its contributions. The next step
compares their whole states. Hashes that differ may only mean that the program's results depend on
its rank. So if they differ, the step is put on trial: the ledger notes its results, and the whole
job is restored from a checkpoint and must arrive at them.

A new job puts one of its first steps on trial too. That is the self-test.
"""

from collections.abc import Mapping, Sequence

from samestep.core.entries import Commit, Policy, Restart, StateSource, Trial, View
from samestep.core.errors import Exit, without_traceback
from samestep.core.messages.agents import ExitOrder, Heartbeat
from samestep.protocol.agreement import changes
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import SELF_TEST_AFTER, History
from samestep.protocol.layout import ranks_by_place


def vouched(history: History, step: int) -> bool:
    """Whether restored workers may run this step without a witness.

    They may if the ledger holds the step's results, which are then the reference, or if no step has
    run yet, so that a restore can have lost nothing. They also may if the only checkpoint left
    allowed no replay, since there is then nothing to compare with.
    """
    view = history.view
    excused = view is not None and view.unproven and history.last_run < view.start
    return step < history.cursor or history.trial is not None or not history.own_steps or excused


def rank_to_prove(view: View, heartbeats: Mapping[int, Heartbeat]) -> int | None:
    """The witness's rank, if this view has a restored worker.

    The restored workers repeat the witness's own slots. A program may keep something for one rank's
    slots alone, and only the worker that has been computing those slots would still have it.
    """
    answers = [heartbeats.get(machine.id) for machine in view.machines]
    if not view.needy and not any(heartbeat is None or heartbeat.unproven for heartbeat in answers):
        return None
    if view.source is not StateSource.LIVE or not (donor := heartbeats.get(view.donors[0].id)):
        return None
    return ranks_by_place(view)[view.machines.index(donor.machine)][donor.witness]


def steps_to_self_test(history: History, policy: Policy) -> int | None:
    """How many steps are to be committed before the self-test. None if it is over, or is off."""
    ahead = SELF_TEST_AFTER - history.own_steps
    has_state = history.start is None or not history.start.settings.stateless
    return ahead if policy.self_test and has_state and ahead >= 0 else None


def trial_of(commit: Commit, dispute: str, history: History, policy: Policy) -> Trial | None:
    """The trial that must come before this commit, if any."""
    assert history.view is not None
    testing = steps_to_self_test(history, policy) == 0
    if history.trial is not None:
        # A lone worker has no survivor to be compared with later, so whatever its restart lost
        # could go unnoticed. The job therefore starts once more from its first state.
        again = testing and history.trial.restart is Restart.ALL
        return Trial(commit, Restart.FROM_ORIGIN) if again else None
    if dispute or (testing and history.view.world_size == 1):
        return Trial(commit, Restart.ALL)
    return Trial(commit, Restart.LAST_RANK) if testing else None


def rank_to_restart(history: History) -> int | None:
    """The rank that the self-test is to restart: the last one that is sure to have records."""
    trial, view, start = history.trial, history.view, history.start
    if trial is None or trial.restart is not Restart.LAST_RANK or history.trial_begun:
        return None
    assert view is not None and start is not None
    batches = (batch for _, batch in start.settings.global_batch)
    working = min(view.world_size, trial.commit.slots, *batches)
    # With `balance`, any rank but the first may be left without records.
    return 0 if start.balance and working < view.world_size else working - 1


def explained(exit_order: ExitOrder, history: History) -> str:
    """A halt's reason, with a note on the self-test if that may have exposed the cause."""
    if history.self_test is None or exit_order.code in (Exit.FINISHED, Exit.STOPPED):
        return exit_order.reason
    lasting = exit_order.code in (Exit.MISMATCH, Exit.NOT_REPRODUCIBLE)
    if not lasting and history.cursor > history.self_test + 1:
        return exit_order.reason
    words = without_traceback(exit_order.reason)
    sentence = words if words.endswith((".", "?")) else f"{words}."
    return (
        f"{sentence} The self-test restarted a worker at step {history.self_test}, "
        "which then had only what is in `state`. Is a counter, a best value or the index of "
        "`enumerate` kept outside it, does a result hold a timing, or can the script not start "
        "twice?"
    ) + exit_order.reason.removeprefix(words)


def refuted(history: History, step: int, what: str, heartbeats: Sequence[Heartbeat]) -> MustHalt:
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
    cause = "; ".join(sorted(causes)) or (
        "the program's compute is not deterministic, or something that it depends on has changed "
        "or is missing from `state`, such as an optimizer, or it changes `state` only when "
        "`step.replayed` is false"
    )
    remedy = " To go on with a changed program, use `samestep fork`." * history.edited
    return MustHalt(Exit.NOT_REPRODUCIBLE, f"step {step}: {what}. Likely cause: {cause}.{remedy}")

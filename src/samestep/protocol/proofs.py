"""A restored worker must reproduce known work before anything that it computes is committed.

After a resume the ledger is the reference. The job starts from a checkpoint below its cursor, and
replays at least one step and one update, which are compared with the recorded results and state.

After a live replacement a survivor is. The new workers and one survivor, the witness, hash the
contributions of the same rank, and the next step compares their whole states. Hashes that differ
may only mean that the program's results depend on its rank. So the step is then put on trial: the
ledger notes its results, and the whole job is restored from a checkpoint and must arrive at them.

A new job puts one of its first steps on trial too. That is the self-test.
"""

from collections.abc import Mapping, Sequence

from samestep.core.entries import Commit, Policy, Trial, View
from samestep.core.errors import Exit
from samestep.core.messages import Beat
from samestep.protocol.agreement import changes
from samestep.protocol.history import History
from samestep.protocol.layout import ranks_by_place
from samestep.protocol.tally import Verdict

SELF_TEST_AFTER = 2  # Steps. By then the program has made its first updates.


def vouched(history: History, step: int) -> bool:
    """Whether the ledger holds this step's results, or a worker has no past to be missing."""
    return step < history.cursor or history.trial is not None or not history.own_steps


def rank_to_prove(view: View, beats: Mapping[int, Beat]) -> int | None:
    """The first rank that this view gives to a restored worker."""
    for machine, ranks in zip(view.machines, ranks_by_place(view), strict=True):
        beat = beats.get(machine.id)
        if beat is None or machine.id in view.needy:
            return ranks[0]
        if beat.unproven is not None:
            return beat.unproven if beat.unproven in ranks else ranks[0]
    return None


def steps_to_self_test(history: History, policy: Policy) -> int | None:
    """0 if the step at the cursor is the one. None if it is over, or switched off."""
    ahead = SELF_TEST_AFTER - history.own_steps
    return ahead if policy.self_test and ahead >= 0 else None


def trial_of(commit: Commit, dispute: str, history: History, policy: Policy) -> Trial | None:
    """The trial that must come before this commit, if any."""
    assert history.view is not None
    if history.trial is None and (dispute or steps_to_self_test(history, policy) == 0):
        return Trial(commit, whole_job=bool(dispute) or history.view.world_size == 1)
    return None


def rank_to_restart(history: History) -> int | None:
    """For a trial of one worker: the last that has a slot."""
    trial, view = history.trial, history.view
    if trial is None or trial.whole_job or history.trial_begun or view is None:
        return None
    return min(view.world_size, trial.commit.slots) - 1


def refuted(history: History, step: int, what: str, beats: Sequence[Beat]) -> Verdict:
    """The stop for a step that did not come out as recorded, with its likely cause."""
    then = history.first_start.environment if history.first_start else {}
    causes = {
        f"{name} was {value} and is now {beat.start.environment.get(name)}"
        for beat in beats
        for name, value in then.items()
        if beat.start and beat.start.environment.get(name) != value
    }
    if history.edited:
        causes.update(changes(history))
    cause = "; ".join(sorted(causes)) or (
        "the program's compute is not deterministic, something that it depends on has changed or "
        "is missing from `state`, or it changes `state` only when `step.replayed` is false"
    )
    remedy = " To go on with a changed program, use `samestep fork`." * history.edited
    return Verdict(Exit.NOT_REPRODUCIBLE, f"step {step}: {what}. Likely cause: {cause}.{remedy}")

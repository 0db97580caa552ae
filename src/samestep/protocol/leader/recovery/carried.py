"""A job never goes on once every rank has lost data that its program carries outside `state`.

A worker has that data if it has run every pass since before the data first changed, or since the
job was restored from a checkpoint that held it. If none has, the job goes back to a checkpoint.
For data that cannot be saved, it replays from its first step where that is cheap, and otherwise
halts until the user chooses.

Each rank that carries saved data is a *keeper* of it. The job also goes back when a keeper's worker
is lost or its rank goes to another, and when a new rank needs what all others carry. It never takes
a size that would lose a keeper's data. See journal/keepers.md.

A rank that may have become a keeper unseen counts as one, but holds up no change of size.
See journal/foresight.md.

Data that is equal on all ranks has only rank 0 for a keeper, since `donors.py` supplies it.
"""

from collections.abc import Collection, Iterable, Sequence
from itertools import takewhile

from samestep.core.carried import MADE, OLDER, READ, listed, remedy_for_effects
from samestep.core.entries import Common, Machine, Policy, Recover, Restart, StateSource
from samestep.core.errors import Exit
from samestep.core.keepers import PASSES, of_higher_ranks
from samestep.core.messages.agents import Findings, Heartbeat, Trust
from samestep.core.reduce.spec import spell
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.layout import seats_of
from samestep.protocol.leader.recovery import donors

REBUILD_S = 60.0  # How much is replayed unasked. The data may well be harmless.
_ACCEPTED_BY = " (--recover lossy accepts that)"


def is_cheap_to_rebuild(history: History) -> bool:
    """The last check also has the data that version 0.4 rebuilt, but let a long job go without."""
    checks = history.checks
    return (
        bool(checks.unsaved or (checks.last and checks.last.unsaved)) and history.run_s < REBUILD_S
    )


def needs_no_checkpoint(history: History) -> bool:
    """Whether the job has `state=None`, and carries nothing that a checkpoint would hold."""
    carries = history.checks.saved or history.checks.foreseen
    return bool(history.start and history.start.settings.stateless and not carries)


def is_lost(history: History, policy: Policy, start: int, kept: Iterable[Heartbeat]) -> bool:
    """Whether the job would lack unsaved data from `start` on, with these machines' old workers."""
    lacks = (x > history.origin and history.checks.lacks_unsaved(x) for x in _starts(start, kept))
    return _refuses(policy) and bool(_needed(history)) and all(lacks)


def is_needed_by_all(history: History, policy: Policy) -> bool:
    """Whether a worker that got only a live state could contribute other bits, unnoticed."""
    return _is_guarded(policy) and READ in history.checks.saved


def must_go_back(
    history: History,
    policy: Policy,
    start: int,
    kept: Sequence[Heartbeat],
    members: Sequence[Heartbeat],
) -> bool:
    """Whether the state of those that are kept is not enough for a view of these members."""
    restores = [view.start for view in history.recent_views if view.source is not StateSource.LIVE]
    whole_up_to = max(history.checks.untouched, (restores or [history.restored_at])[-1])
    lacks_saved = bool(history.checks.saved) and min(_starts(start, kept)) > whole_up_to
    common = donors.at_hand(history, start, kept)
    if start > history.origin and is_needed_by_all(history, policy) and not common.names:
        lacks_saved |= any(min(x.trust, default=Trust.NO_STATE) is Trust.NO_STATE for x in members)
        # With `balance`, a machine that is only late keeps its workers.
        lacks_saved |= len(kept) < len(members) and not (history.start and history.start.balance)
    lacks_saved |= history.checks.has_copies and not common.names  # Nothing could vouch for them.
    if start > history.origin and (ranks := keepers(history, policy, common)):
        size = _size(each.machine for each in members)  # No replay helps a rank beyond it.
        lacks_saved |= any(rank < size for rank in ranks - _staying(history, members))
        # But another rank may then make the change that such a rank had yet to tell of.
        lacks_saved |= any(each.stop > size for each in history.checks.foreseen.values())
        if size > (old := _size(history.view.machines if history.view else ())):
            lacks_saved |= any(len(each) >= old for each in _keeping(history, common))
    return (lacks_saved and _is_guarded(policy)) or is_lost(history, policy, start, kept)


def _keeping(history: History, common: Common) -> list[Collection[int]]:
    """For each piece of data that no donor supplies, the ranks that have it."""
    if common.names:
        return [common.keepers]
    return [range(each.first, each.last + 1) for each in history.checks.keepers.values()]


def keepers(history: History, policy: Policy, common: Common) -> set[int]:
    """The ranks whose workers must not begin afresh, since they carry data for the program."""
    if not _is_guarded(policy):
        return set()
    found = _keeping(history, common)
    # All ranks have voted on a self-test's step, so the one that it restarts loses no pass.
    is_testing = history.trial is not None and history.trial.restart is Restart.LAST_RANK
    foreseen = (
        x for name, x in history.checks.foreseen.items() if name != PASSES or not is_testing
    )
    return set[int]().union(*found, *foreseen)


def has_keepers(history: History, policy: Policy) -> bool:
    """Whether the loss of one worker may cost a replay from a checkpoint, which has its data."""
    checks = history.checks
    return bool(checks.keepers and not checks.unsaved) and policy.recover is Recover.LATEST


def cost_of_keepers(history: History, names: Collection[str]) -> str:
    """What these names of `StateChecks.keepers` cost the user, and how to avoid it. Or nothing."""
    policy, checks = history.view and history.view.policy, history.checks
    if not names or (policy and policy.recover is not Recover.LATEST):
        return ""
    kept = [checks.keepers[name] for name in names]
    ranks, others = {rank for each in kept for rank in range(each.first, each.last + 1)}, ""
    if checks.common.names and ranks - checks.common.keepers:
        ranks, others = checks.common.keepers, " Any other rank takes a live one's copy."
    needed = max(each.last_needed for each in kept)
    shrinking = f", and it cannot go on without rank {needed}" * (needed > 0)
    return (
        f"rank {spell(sorted(ranks))} keeps {listed(names)}, so the job replays from a checkpoint "
        f"whenever such a worker is lost{shrinking}.{others} To avoid the replay, keep the data "
        "in `state` or in `step.metrics`, or accept its loss with --recover lossy"
    )


def has_lost_keeper(history: History, policy: Policy, heartbeat: Heartbeat) -> bool:
    """With `balance`, its new worker would get a copy of the state with no new view.

    A donor's data is checked only once a view has recorded that there are copies.
    """
    if heartbeat.trust and all(heartbeat.trust):
        return False
    ranks = keepers(
        history, policy, history.checks.common if history.checks.has_copies else Common()
    )
    seats = seats_of(history.view.machines if ranks and history.view else ())
    return any(
        at == heartbeat.machine.id and rank in ranks and not _has_state(heartbeat, local_rank)
        for rank, (at, local_rank) in enumerate(seats)
    )


def moves_keeper(history: History, policy: Policy, leaving: Collection[int]) -> bool:
    """Whether a keeper's rank may go to another worker, once these agents have left."""
    machines = history.view.machines if history.view else ()
    before = takewhile(lambda machine: machine.id not in leaving, machines)
    return max(keepers(history, policy, history.checks.common), default=-1) >= _size(before)


def _lost_by_shrinking(history: History, policy: Policy, machines: Sequence[Machine]) -> str:
    """Says what a job of these machines would lose, or is empty."""
    size, old = _size(machines), _size(history.view.job_machines if history.view else ())
    rebuilds = policy.recover is Recover.ORIGIN and not _inherits(history)
    if size >= old or not _refuses(policy) or rebuilds:
        return ""
    needed = {name: each.last_needed for name, each in history.checks.keepers.items()}
    gone = {name: rank for name, rank in needed.items() if rank >= size}
    if not gone:
        return ""
    return (
        f"a job of size {size} would lose what rank {max(gone.values())} has in {listed(gone)}, "
        "outside `state`"
    )


def _inherits(history: History) -> bool:
    """Whether it is a fork that began with a higher rank's own data, which no replay rebuilds."""
    first = history.checkpoints.get(history.origin) if history.origin else None
    return bool(first and first.state and of_higher_ranks(first.state))


def shortfall(history: History, policy: Policy, machines: Sequence[Machine], wanted: int) -> str:
    """Why the job must wait for other machines, or an empty string."""
    old = history.view.job_machines if history.view else ()
    is_resume = {each.id for each in old}.isdisjoint(each.id for each in machines)
    is_asked = len(machines) >= wanted and (wanted < len(old) or is_resume)
    loss = "" if is_asked else _lost_by_shrinking(history, policy, machines)
    return loss and loss + _ACCEPTED_BY


def check_size(history: History, policy: Policy, machines: Sequence[Machine]) -> None:
    """Raises `MustHalt` if the size that the user asks for would lose a keeper's data."""
    if loss := _lost_by_shrinking(history, policy, machines):
        rebuild = "with --recover origin to rebuild it, " * (not _inherits(history))
        raise MustHalt(
            Exit.USAGE,
            f"{loss}. Resume with more workers, {rebuild}or with "
            "--recover lossy to go on without it. Rank 0 keeps its data at any size",
        )


def _size(machines: Iterable[Machine]) -> int:
    return sum(machine.workers for machine in machines)


def _staying(history: History, members: Sequence[Heartbeat]) -> set[int]:
    """The ranks whose workers live, and would keep them."""
    heard = {each.machine.id: each for each in members}
    old = seats_of(history.view.machines if history.view else ())
    pairs = enumerate(zip(old, seats_of(each.machine for each in members), strict=False))
    return {rank for rank, (was, now) in pairs if was == now and _has_state(heard[now[0]], now[1])}


def _has_state(heartbeat: Heartbeat, local_rank: int) -> bool:
    return any(heartbeat.trust[local_rank : local_rank + 1])


def check_restore(history: History, policy: Policy, findings: Findings) -> list[str]:
    """What a worker could not get from the checkpoint. Raises `MustHalt` if it may not go on."""
    whole_up_to = max(history.checks.untouched, history.origin)
    # A worker cannot tell a checkpoint with nothing to carry from a live state. But the job has
    # gone on from these, so they lacked nothing, or the user accepted that.
    whole = history.resumed_from - {history.view.start if history.view else 0}
    names = [x for x, step in findings.lost.items() if step > whole_up_to and step not in whole]
    if not _restores_older(history):
        names = [name for name in names if not name.startswith(OLDER)]
    if (made := [x for x in names if x.startswith(MADE)]) and _refuses(policy):
        raise MustHalt(
            Exit.USAGE,
            f"the code between `join` and the loop gave {listed(made)} other values than it did "
            "before. That code sees the state as this worker has built it, which is not the state "
            "that the job began with. Build the first state as rank 0 did then, with the same seed "
            "on every rank. If training does not depend on them, resume with --recover lossy",
        )
    if names and _refuses(policy):
        raise refusal(history, "the checkpoint cannot give it to this program", names)
    return names


def _restores_older(history: History) -> bool:
    view = history.view
    is_restore = view and view.source is not StateSource.LIVE
    return bool(is_restore and view and 0 < view.start <= history.checks.older)


def ends_on_older(history: History, policy: Policy) -> bool:
    """Whether a worker must itself refuse what an older checkpoint lacks, since it has no vote."""
    is_last = history.finished and history.view is not None and history.view.start == history.cursor
    return is_last and _restores_older(history) and _refuses(policy)


def _starts(start: int, kept: Iterable[Heartbeat]) -> list[int]:
    return [start, *(each.loop.since for each in kept if each.loop.since is not None)]


def _needed(history: History) -> list[str]:
    """Version 0.4 may have found some of the names that 0.3 gave to be harmless."""
    harmless = history.checks.unjudged.intersection(
        (history.start and history.start.harmless) or ()
    )
    return [name for name in history.checks.unsaved if name not in harmless]


def _is_guarded(policy: Policy) -> bool:
    return policy.recover is not Recover.LOSSY


def _refuses(policy: Policy) -> bool:
    """A rerun goes on, and its checkpoint says what it lacks. `check_fork` then refuses."""
    return _is_guarded(policy) and policy.replay_from is None


def copy_will_do(policy: Policy) -> bool:
    """Whether a new worker may begin without carried data that its donor has found."""
    return not _is_guarded(policy)


def check_fork(history: History, policy: Policy) -> None:
    """Raises `MustHalt` before a fork's first step, since it cannot replay its parent's steps."""
    names, is_allowed = history.checks.left_behind, policy.recover is Recover.LOSSY
    if names and history.cursor == history.origin and policy.replay_from is None and not is_allowed:
        raise MustHalt(
            Exit.USAGE,
            f"this fork begins without {listed(names)}, which its parent's program carried from "
            "pass to pass outside `state`, so it may not train as its parent would. To accept "
            f"that, run it with --recover lossy{remedy_for_effects(names)}",
        )


def refusal(history: History, reason: str, lost: Sequence[str] = ()) -> MustHalt:
    lacking = lost or _needed(history)
    names, remedy = listed(lacking), remedy_for_effects(lacking)
    risk, user = "the job could end in another model", "training"
    if history.finished:
        risk = "the code after the loop could write over the results of this finished job"
        user = "that code"
    rebuild = (
        "Resume with --recover origin to rebuild it, which replays "
        f"{history.cursor - history.origin:,} steps that took {history.run_s:,.0f} s"
    )
    if lost and history.view and history.view.start == history.origin > 0:
        rebuild = "Only the steps of this fork's parent could rebuild it"
    return MustHalt(
        Exit.USAGE,
        f"no worker is left that has {names}, which the program carries "
        f"from pass to pass outside `state` ({reason}). Without it {risk}. "
        f"{rebuild}. If {user} "
        f"does not depend on it, resume with --recover lossy{remedy}",
    )

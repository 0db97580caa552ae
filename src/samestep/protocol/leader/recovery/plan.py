"""Where a new view gets its state: the latest that a live worker or a sound checkpoint has."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from samestep.core.entries import Checkpoint, Machine, Policy, Recover, Restart, StateSource, View
from samestep.core.errors import Exit
from samestep.core.messages.agents import Heartbeat, Trust
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.leader.integrity.proofs import least_trust, rank_to_restart
from samestep.protocol.leader.recovery import carried, shards
from samestep.protocol.old_runs import would_lack_modes

# A member reports this as its trouble. The job halts only if no live machine has a checkpoint.
OTHER_INITIAL_STATE = "the program's initial state is not the one that this job began with"
_MAX_DONORS = 16
# How much may be replayed after a halt for other bits, which shows that something was lost.
_AFTER_HALT_STEPS, _AFTER_HALT_S = 1000, 600.0


class Recovery(NamedTuple):
    start: int
    source: StateSource
    state_digest: int | None
    donors: tuple[Machine, ...]
    needy: tuple[int, ...]
    restores: bool
    unproven: bool = False
    ahead: int = 0
    failed_pass: int | None = None
    survivor: int | None = None
    tested_rank: int | None = None

    @property
    def is_initial(self) -> bool:
        """Whether it takes the state that the program makes as it starts."""
        return self.start == 0 and self.source is not StateSource.CHECKPOINT


def no_way_back() -> MustHalt:
    return MustHalt(
        Exit.NOT_REPRODUCIBLE,
        f"no machine has a sound checkpoint, and {OTHER_INITIAL_STATE}, so the committed steps "
        "cannot be replayed. Bring back a machine or folder that holds a checkpoint.",
    )


def latest_start(history: History, policy: Policy) -> int:
    bound = policy.until if policy.replay_from is None else policy.replay_from
    return history.cursor if bound is None else min(bound, history.cursor)


def latest_restore(history: History, policy: Policy, heartbeats: Sequence[Heartbeat]) -> int:
    """The latest step from which the job may start if every worker has to be restored.

    It usually lies below the last commit, so that the workers prove themselves by a replay.
    """
    ended = history.cursor == history.limit and history.cursor in history.checkpoints
    # A `while` may see that the job is done, and so never begin the loop that restores its data.
    ended &= not (_must_break_again(history, heartbeats) or history.checks.saved)
    nothing_lost = history.finished and least_trust(heartbeats) is Trust.TRUSTED
    if _begins_again(history, policy) and not nothing_lost:
        provable = history.origin
    elif ended and not history.edited:
        provable = history.cursor  # The last pass has ended, and nothing more will be computed.
    elif carried.needs_no_checkpoint(history):
        provable = min(history.last_run, history.checks.step)  # Later passes may still be owed.
    else:
        provable = history.checks.provable
    if (failed := _failed_pass(history, heartbeats)) is not None:
        provable = min(provable, failed)
    if (sound_at := history.suspects.sound_at) is not None:
        provable = min(provable, sound_at)
    if policy.replay_from is None:
        provable = min(provable, history.matching.upto)
    return min(latest_start(history, policy), max(provable, history.origin))


def ends_unmatched(history: History) -> bool:
    """Whether the last state is saved, and only a replay is missing for the job to finish."""
    is_saved = history.cursor == history.limit and history.cursor in history.checkpoints
    return is_saved and history.matching.upto < history.cursor


def _failed_pass(history: History, heartbeats: Iterable[Heartbeat]) -> int | None:
    """The first step whose pass has failed on some rank, and has yet to run again."""
    steps = [max(each.step - 1, 0) for each in heartbeats if each.loop.rewind]
    return min(steps, default=history.failed_pass)


def reason_to_go_back(
    history: History, view: View, policy: Policy, heartbeats: Sequence[Heartbeat]
) -> str:
    """Why the view must give way to one that starts at an earlier step, or an empty string.

    Its members may have reported something since the view was made.
    """
    if view.source is StateSource.LIVE:
        if policy.recover is Recover.ORIGIN and least_trust(heartbeats) < Trust.TRUSTED:
            return "a worker was lost during the roll call"
        if carried.must_go_back(history, policy, view.start, heartbeats, heartbeats):
            return "the last worker with all the program's data was lost during the roll call"
        missed_break = view.start == history.broke_at and _must_break_again(history, heartbeats)
        lost_pass = missed_break or any(heartbeat.loop.rewind for heartbeat in heartbeats)
        return "a worker ended during the roll call, and its pass must run again" * lost_pass
    excused = (view.unproven and not history.edited) or view.tested_rank is not None
    is_late = view.start > latest_restore(history, policy, heartbeats) and not excused
    return "the workers must replay from an earlier step" * is_late


def _must_break_again(history: History, heartbeats: Sequence[Heartbeat]) -> bool:
    """Whether the program left its loop with a `break` that some worker has not taken.

    That worker must run the last pass itself, since the code after the loop may depend on it.
    """
    end = history.broke_at
    return end is not None and not all(
        heartbeat.loop.all_left_at == end for heartbeat in heartbeats
    )


def _begins_again(history: History, policy: Policy) -> bool:
    """Whether a resume replays from the first step, which rebuilds what is outside `state`."""
    young = history.cursor - history.origin <= _AFTER_HALT_STEPS or history.run_s <= _AFTER_HALT_S
    latest = min(latest_start(history, policy), history.checks.provable)
    if ends_unmatched(history) and carried.is_lost(history, policy, history.matching.upto, ()):
        return True
    if history.cursor != history.limit and would_lack_modes(history, latest):
        # If that fails, the old release may itself have resumed the job without them.
        return policy.recover is Recover.ORIGIN or (young and not history.refuted)
    return (
        policy.recover is Recover.ORIGIN
        or carried.is_cheap_to_rebuild(history)
        or (history.refuted and young)
    )


def newest_checkpoint(
    history: History,
    heartbeats: Mapping[int, Heartbeat],
    first: int,
    last: int,
    *,
    lossy: bool = False,
) -> tuple[Checkpoint, list[Machine]] | None:
    """The newest checkpoint from `first` to `last` that a live machine has, and who has it.

    Its `digest` is that of their file. Unless `lossy`, none is taken that is outdated.
    """
    steps = set(history.checkpoints).difference(() if lossy else history.outdated)
    for step in sorted((each for each in steps if first <= each <= last), reverse=True):
        known = history.checkpoints[step]
        keepers = [
            (f, each) for f in known.files for each in heartbeats.values() if f in each.files
        ]
        if keepers := [pair for pair in keepers if not pair[1].slow_disk] or keepers:
            file = keepers[0][0]
            machines = [each.machine for held, each in keepers if held == file]
            return replace(known, digest=file[1]), machines
    return None


def slow_donor(view: View, heartbeats: Mapping[int, Heartbeat]) -> Machine | None:
    """A donor that is slow to read the view's checkpoint, if another donor is not."""
    donors = [heartbeats[each.id] for each in view.donors if each.id in heartbeats]
    slow = [heartbeat.machine for heartbeat in donors if heartbeat.slow_disk]
    return (
        slow[0] if view.source is StateSource.CHECKPOINT and 0 < len(slow) < len(donors) else None
    )


def _donors(holders: list[Machine]) -> tuple[Machine, ...]:
    """Each zone's first holder comes first, so that no state crosses a border in vain."""
    firsts = {each.zone: each for each in reversed(holders)}
    return tuple(sorted(holders, key=lambda each: firsts[each.zone] != each)[:_MAX_DONORS])


def plan_recovery(
    history: History,
    machines: Sequence[Machine],
    heartbeats: Mapping[int, Heartbeat],
    policy: Policy,
    *,
    patient: bool,
) -> Recovery | None:
    """Chooses the next view's first step, and where its state comes from. Raises `MustHalt`.

    `heartbeats` must hold the old view's answers to the roll call. If steps are committed but no
    machine has a usable state, a `patient` caller gets None, and can wait for one that has. So does
    any caller while a machine cannot tell what its disk holds.
    """

    def plan(start: int, source: StateSource, digest: int | None, have: list[Machine]) -> Recovery:
        ids = {machine.id for machine in have}
        needy = tuple(machine.id for machine in machines if machine.id not in ids)
        restores = bool(needy) or least_trust(answers) is Trust.NO_STATE
        donors, failed = _donors(have), _failed_pass(history, failing)
        return Recovery(start, source, digest, donors, needy, restores, failed_pass=failed)

    answers = [heartbeats[each.id] for each in machines]
    old = (heartbeats.get(each.id) for each in (history.view.machines if history.view else ()))
    failing = [each for each in old if each and each.loop.rewind]  # These may be left out.
    step, goes_back = history.cursor, failing or policy.recover is not Recover.LATEST
    rank = None if goes_back else _tested_with_data(history, machines, answers)
    if rank is not None and (found := newest_checkpoint(history, heartbeats, step, step)):
        recovery = plan(step, StateSource.CHECKPOINT, found[0].digest, found[1])
        return recovery._replace(tested_rank=rank)
    last = latest_restore(history, policy, answers + failing)
    live, holders = (-1, []) if failing else _live_state(history, machines, heartbeats, policy)
    stateless = carried.needs_no_checkpoint(history)
    if found := newest_checkpoint(
        history,
        heartbeats,
        max(live + 1, last if stateless else history.origin),
        last,
        lossy=policy.recover is Recover.LOSSY,
    ):
        checkpoint, keepers = found
        return plan(checkpoint.step, StateSource.CHECKPOINT, checkpoint.digest, keepers)
    # A job that version 0.2 began has no `code` in its ledger. That version may have encoded the
    # same state as other bytes, so its first checkpoint's digest cannot be compared.
    comparable = history.cursor and history.first_start and history.first_start.code
    initial = history.checkpoints.get(0) if comparable else None
    if live >= 0:
        # A live state of step 0 may be a fresh one that nobody has compared with the ledger yet.
        expected = initial.digest if initial and live == 0 else None
        return plan(live, StateSource.LIVE, expected, holders)
    if stateless:
        return plan(last, StateSource.FRESH, None, [machines[0]])
    if history.cursor and (patient or any(each.process.disk_trouble for each in answers)):
        return None
    rebuilds = _begins_again(history, policy) and bool(history.checks.unsaved)
    must_prove = history.edited or history.refuted or history.trial or ends_unmatched(history)
    must_prove = must_prove or history.suspects.sound_at is not None
    if not (must_prove or rebuilds or policy.recover is Recover.ORIGIN):
        found = newest_checkpoint(history, heartbeats, last, latest_start(history, policy))
    if found:
        checkpoint, keepers = found
        recovery = plan(checkpoint.step, StateSource.CHECKPOINT, checkpoint.digest, keepers)
        return recovery._replace(unproven=True)
    if history.start is not None and history.start.settings.stateless:
        return plan(history.origin, StateSource.FRESH, None, [machines[0]])
    if history.origin:
        raise MustHalt(
            Exit.FAILED,
            f"this job was forked at step {history.origin}, and no machine has a sound checkpoint "
            f"from there up to step {last}. Earlier steps belong to {history.forks[-1].parent}, so "
            "they cannot be replayed here. Bring a checkpoint back, or fork again.",
        )
    return plan(0, StateSource.FRESH, initial.digest if initial else None, [machines[0]])


def _tested_with_data(
    history: History, machines: Sequence[Machine], answers: Sequence[Heartbeat]
) -> int | None:
    """The self-test's rank, if it needs its carried data back, and no other worker was lost."""
    rank, view = rank_to_restart(history), history.view
    if rank is None or not (history.checks.saved and view and view.machines == tuple(machines)):
        return None
    trusts = [trust for each in answers if each.step == history.cursor for trust in each.trust]
    lacking = [at for at, trust in enumerate(trusts) if trust is not Trust.TRUSTED]
    return rank if len(trusts) == view.world_size and lacking == [rank] else None


def _live_state(
    history: History,
    machines: Sequence[Machine],
    heartbeats: Mapping[int, Heartbeat],
    policy: Policy,
) -> tuple[int, list[Machine]]:
    """The latest step whose state may be copied from live workers, or -1, and who has it."""
    view, trial = history.view, history.trial
    restarts_all = trial and trial.restart is not Restart.LAST_RANK and not history.trial_begun
    if view is None or restarts_all:
        return -1, []
    old = {each.id for each in view.machines}
    answers = [heartbeats[each.id] for each in machines if each.id in old]
    answers = [each for each in answers if not history.suspects.predates_review(each.view)]
    intact = tuple(machines) == view.machines and least_trust(answers) is Trust.TRUSTED
    if policy.recover is Recover.ORIGIN and not intact:
        return -1, []
    last = latest_start(history, policy)
    if _must_break_again(history, [heartbeats[each.id] for each in machines]):
        last = min(last, history.cursor - 1)
    steps = [
        heartbeat.holds
        for heartbeat in answers
        if heartbeat.holds is not None and heartbeat.holds <= last
    ]
    live = max(steps, default=-1)
    holders = [heartbeat for heartbeat in answers if heartbeat.holds == live]
    seated = [heartbeats[each.id] for each in machines]
    if not (shards.are_whole(history, live, heartbeats) or shards.saved_as(history, live, seated)):
        return -1, []
    if carried.must_go_back(history, policy, live, holders, seated):
        return -1, []
    return live, [heartbeat.machine for heartbeat in holders]

"""Warnings for the user about things that do not stop the job."""

from collections.abc import Iterator

from samestep.core.carried import EFFECT, PLACE_IN, READ, listed, remedy_for_effects
from samestep.core.entries import (
    Commit,
    Entry,
    Halt,
    Policy,
    Recover,
    Start,
    StateSource,
    Trial,
    View,
)
from samestep.core.errors import Cause, Exit
from samestep.core.keepers import PASSES, WITNESS
from samestep.core.reduce.spec import spell
from samestep.protocol.agreement import READ_ALIKE, changes
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.leader.integrity.proofs import rank_to_restart
from samestep.protocol.leader.membership.cover import may_cover
from samestep.protocol.leader.recovery.carried import cost_of_keepers
from samestep.protocol.overrides import overrides
from samestep.protocol.state_checks import TurnedNan

_NO_DONORS = (
    "the ranks' data outside `state` now differs, or takes over 1% of a step to compare, so the "
    "loss of any worker that has it costs a replay"
)


class Notices:
    """Says each thing once in a leader's term."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._nans, self._unsaved = len(history.checks.nans), set(history.checks.unsaved)
        self._saved, self._kept = set(history.checks.saved), set(history.checks.keepers)
        self._foreseen = set(history.checks.foreseen)
        self._had_donors = self._has_lost_donors = self._has_lost_passes = False
        self._view = None if history.halt else history.view

    def about(self, entry: Entry) -> Iterator[str]:
        """Call with each entry, once the history has applied it."""
        history = self._history
        if isinstance(entry, View):
            yield from _departures(self._view, entry)
        if isinstance(entry, View | Halt):
            self._view = entry if isinstance(entry, View) else None
        yield from _about_entry(history, entry)
        if isinstance(entry, View) and entry.cut_short and not entry.unproven:
            yield _about_lost_passes(history, entry, is_first=not self._has_lost_passes)
            self._has_lost_passes = True
        yield from map(_turned_nan, history.checks.nans[self._nans :])
        if saved := [name for name in history.checks.saved if name not in self._saved]:
            yield _about_saved(history, saved)
        self._saved.update(saved)
        kept = [name for name in history.checks.keepers if name not in self._kept]
        if cost := cost_of_keepers(history, kept):
            yield cost
        lacks_donors = isinstance(entry, Commit) and not history.checks.common.names
        if lacks_donors and self._had_donors and not self._has_lost_donors:
            self._has_lost_donors = True
            yield _NO_DONORS
        self._had_donors |= bool(cost and history.checks.common.names)
        self._kept.update(kept)
        if foreseen := sorted(history.checks.foreseen.keys() - self._foreseen - self._kept):
            yield from _about_foreseen(history, foreseen)
        self._foreseen.update(foreseen)
        if fresh := [name for name in history.checks.unsaved if name not in self._unsaved]:
            yield _about_unsaved(history, fresh)
        self._nans = len(history.checks.nans)
        self._unsaved.update(fresh)


def _about_saved(history: History, names: list[str]) -> str:
    words = f"the program carries {listed(names)} from one pass to the next, outside `state`. "
    if names == [READ]:  # The data has been named before.
        words = "the program has data outside `state`. "
    if READ not in history.checks.saved or history.checks.common.names:
        return f"{words}Checkpoints hold such data"
    return (
        f"{words}Its step function may read some of that, so each new worker sends the job back "
        "to a checkpoint. To avoid that, keep it in `state`"
    )


def _about_foreseen(history: History, names: list[str]) -> Iterator[str]:
    policy = history.view and history.view.policy
    if policy and policy.recover is not Recover.LATEST:
        return
    if PASSES in names:
        yield (
            "the program uses `step.replayed`, so no pass may be lost, and each lost worker costs "
            "a replay from a checkpoint. To avoid that, log from `job.on_metrics`"
        )
    if names := [name for name in names if name not in (PASSES, WITNESS)]:
        ranks = sorted({rank for name in names for rank in history.checks.foreseen[name]})
        yield (
            f"rank {spell(ranks)} may change {listed(names)} outside `state`, unseen by the "
            "others, so the loss of such a worker costs a replay from a checkpoint"
        )


def _about_unsaved(history: History, names: list[str]) -> str:
    words = (
        f"the program carries {listed(names)} from one pass to the next, outside `state`. "
        "No checkpoint can hold that, so a worker that is restarted begins it afresh"
    )
    policy = history.view and history.view.policy
    if policy and policy.recover is not Recover.LATEST:
        return words
    can_move = not any(name.startswith((EFFECT, PLACE_IN)) for name in names)
    return (
        f"{words}. Once the job has run for a minute, it will not resume without {listed(names)}: "
        f"{'move that into `state` now, or else ' * can_move}resume with --recover origin, which "
        "replays every step, or with --recover lossy, which accepts the loss"
        f"{remedy_for_effects(names)}"
    )


def _about_entry(history: History, entry: Entry) -> Iterator[str]:
    if isinstance(entry, Trial) and (rank := rank_to_restart(history)) is not None:
        yield (
            f"the self-test restarts rank {rank} at step {entry.commit.step}, which may lose "
            "what it keeps outside `state` (--no-self-test turns this off)"
        )
    if isinstance(entry, View) and _goes_on_without_new_workers(history, entry):
        yield (
            f"the job goes on from step {entry.start} while new workers start. They run no "
            "pass until they have the state, so what only their ranks do there is missing"
        )
    if isinstance(entry, View) and READ_ALIKE in entry.reason:
        yield entry.reason
    match entry:
        case Start():
            if found := changes(history):
                yield (
                    f"this is not the program that last ran this job: {'; '.join(found)}. The job "
                    "goes on if its last steps come out the same"
                )
            if history.begun and history.origin_start:
                yield from overrides(history.origin_start, entry, is_edited=bool(found))
        case View() if entry.unproven:
            yield (
                f"no checkpoint before that of step {entry.start} is left, so the restored "
                "workers cannot prove themselves on a replay"
            )
        case View() if entry.ahead:
            yield (
                f"one worker is left, so its state must be compared with a replay. Rank "
                f"{entry.survivor} waits while the others run step "
                f"{spell(range(entry.start, entry.ahead))} again"
            )
        case View() if entry.cut_short:
            pass  # `Notices.about` tells of that.
        case View() if entry.source is not StateSource.LIVE and history.cursor > history.origin:
            yield from _about_replay(history, entry)
        case View(number=1, world_size=1, policy=Policy(self_test_new_job=True)):
            yield "--self-test does nothing here, since it compares two workers"


def _departures(before: View | None, view: View) -> Iterator[str]:
    """In a pool they are routine, and no launcher tells of them, so each gets one short line."""
    if before is None or not (view.policy and view.policy.pool):
        return
    staying = {machine.home for machine in view.job_machines}
    how = "has left" if view.planned else "is gone"
    for machine in before.job_machines:
        if machine.home not in staying:
            yield f"{machine.address} {how}. The pool has {len(staying)} from step {view.start}"


def _about_lost_passes(history: History, view: View, *, is_first: bool) -> str:
    last = (view.ahead or view.start) - 1
    balances = history.start is not None and history.start.balance
    earlier = range(history.checks.step, last) if balances else ()
    owed = f" If it was following, that holds for step {spell(earlier)} too." if earlier else ""
    lost = f"rank {spell(view.cut_short)} may not have finished the loop's pass for step {last}"
    if not is_first and view.policy and view.policy.pool:
        return lost + f", or if it was following, for step {spell(earlier)}" * bool(earlier)
    return (
        f"{lost}, and will not run it again ({view.reason}).{owed} Whatever only that rank does "
        "there, such as logging or exporting, may be missing"
    )


def _goes_on_without_new_workers(history: History, view: View) -> bool:
    after_fault = view.restores and not view.planned and view.source is StateSource.LIVE
    return after_fault and view.policy is not None and may_cover(history, view.policy)


def _about_replay(history: History, view: View) -> Iterator[str]:
    names = listed(history.checks.unsaved)
    if view.policy and view.policy.recover is Recover.ORIGIN:
        if view.start == history.origin:
            yield f"the job replays from its first step, as --recover origin asks ({view.reason})"
    elif names and view.start == history.origin:
        yield f"the job replays from its first step, to rebuild what `state` lacks: {names}"
    elif history.checks.lacks_unsaved(view.start):
        yield (
            f"the job goes on from step {view.start}, without what `state` lacks: {names}. "
            "--recover origin would rebuild it, by a replay from the first step"
        )


def closing_halt(history: History) -> MustHalt:
    """The halt of a job that has finished."""
    if history.broke_at is None and not history.checks.nans:
        return MustHalt(Exit.FINISHED, "finished", Cause.FINISHED)
    words = "finished"
    if history.broke_at is not None:
        words = (
            f"the program left its loop after step {history.broke_at - 1}, which ends the job for "
            "good (`samestep fork` can go on from there)"
        )
    if history.checks.nans:
        words += f", but {_turned_nan(history.checks.nans[0])}"
    return MustHalt(Exit.FINISHED, words)


def _turned_nan(nan: TurnedNan) -> str:
    steps = spell(range(nan.sound, max(nan.step, nan.sound + 1)))
    return (
        f"the state's key {nan.name!r} turned NaN in the update of step {steps}. "
        "The last checkpoint from before that is kept"
    )

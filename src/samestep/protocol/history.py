"""What the ledger says about the job, worked out by applying its entries in order.

It is the same on every coordinator. A pass is one run of the code in the program's loop. A replay
runs committed steps again, and compares them with the ledger.
"""

from collections import deque
from collections.abc import Collection
from itertools import islice

from msgspec.structs import astuple

from samestep.core import next_views
from samestep.core.entries import (
    MAX_METRICS,
    Alike,
    Break,
    Checkpoint,
    Commit,
    Compared,
    Delivered,
    Entry,
    Evaluation,
    Finding,
    Finish,
    Footprint,
    Fork,
    Halt,
    Machine,
    Matched,
    NextView,
    Pacing,
    Relogged,
    Resize,
    Settings,
    Sharding,
    Start,
    StateCheck,
    StateSource,
    TakeUp,
    Trial,
    View,
    digest_of,
)
from samestep.core.errors import DISMISSAL, Cause, Exit
from samestep.core.messages.agents import ExitOrder, Reading
from samestep.core.order.order import ORDER_VERSION
from samestep.core.order.steps import slots_at
from samestep.core.os_text import as_given
from samestep.core.past import FirstFile, Past
from samestep.protocol.audit_record import AuditRecord
from samestep.protocol.commit_index import CommitIndex
from samestep.protocol.data_plan import PLAN_SETTINGS, moves_the_past, plan_of, refusal
from samestep.protocol.matching import Matching
from samestep.protocol.metric_rows import RowIndex
from samestep.protocol.retention import Retention
from samestep.protocol.runs import Runs
from samestep.protocol.state_checks import StateChecks
from samestep.protocol.suspect_record import SuspectRecord

_TIMED_STEPS = 4


def first_job_id(machines: tuple[Machine, ...], time: float) -> int:
    """The id of the job whose first view this is. Agents' ids are random, so it is too."""
    return digest_of(([machine.id for machine in machines], time)) >> 1


def forked_job_id(parent: int, fork: Fork) -> int:
    return digest_of((parent, fork.step, fork.time)) >> 1


def edited_files(first: Start, second: Start) -> list[str]:
    """The files whose contents differ between two programs.

    Ranks may import different modules, so only the files that both programs have count.
    """
    return [name for name, digest in first.code.items() if second.code.get(name, digest) != digest]


def edited_inputs(first: Start, second: Start, written: Collection[str] = ()) -> list[str]:
    """The same for the files that they read before `join`, but for those that they write."""
    both = ((name, digest) for name, digest in first.inputs.items() if name not in written)
    return [name for name, digest in both if second.inputs.get(name, digest) != digest]


def is_edit(first: Start, second: Start) -> bool:
    return first.command != second.command or bool(edited_files(first, second))


def unlike_settings(first: Start, second: Start) -> list[tuple[str, object, object]]:
    """Each setting in which two programs differ, with its two values."""
    both = zip(astuple(first.settings), astuple(second.settings), strict=True)
    named = zip(Settings.__struct_fields__, both, strict=True)
    return [(name, ours, theirs) for name, (ours, theirs) in named if ours != theirs]


class History:
    def __init__(self) -> None:
        self.length = 0  # How many entries it has.
        self.job = 0  # The job's id, once it has a view.
        self.start: Start | None = None
        self.first_start: Start | None = None
        self.origin_start: Start | None = None  # The program that built the initial state.
        self.previous_start: Start | None = None
        self.last_recorded: Start | None = None  # It differs from `start` after a refused resume.
        self.edited = False  # The code or the command has changed, and has yet to prove itself.
        self.view: View | None = None
        self.step_in_view = 0  # How far the ledger shows the current view to have come.
        self.restored_at = 0  # The cursor when a view last began from no live state.
        self.resumed_from: set[int] = set()  # The checkpoints that views have begun with.
        self.failed_pass: int | None = None  # As in `View`, until the job is known to be past it.
        self.slots = 0  # How many slots the next step to be committed has.
        self.chain = 0
        self.commits = CommitIndex()
        self.cursor = 0  # The number of committed steps, which is also the next step's number.
        self.checkpoints: dict[int, Checkpoint] = {}  # Also those that have been released.
        self.retention = Retention()
        # The steps of those whose carried data is not the job's, each with the first step that
        # cannot be reached from it. Their states are sound.
        self.outdated: dict[int, int] = {}
        # The steps of those that `--until` has rebuilt, where the ledger had no state to compare.
        self.unchecked: set[int] = set()
        self.named: dict[str, int] = {}  # The step of each checkpoint that the program has named.
        # The ledger's index of each evaluation, by step and key.
        self.evaluations: dict[int, dict[int, int]] = {}
        self.last_run = 0  # The last step that was committed and not skipped.
        self.checks = StateChecks()
        self.compared_at: int | None = None  # The step of the last `Compared`.
        self.matching = Matching()
        self.trial: Trial | None = None  # It is set until its step is committed, or the job halts.
        self.trial_begun = False  # Whether a view has restarted workers for it.
        self.run_s = 0.0  # About how long the steps since the last fork took.
        self.metrics: dict[str, float] = {}  # The latest value of each name.
        self.rows = RowIndex(self.commits)
        self.delivered = 0  # See `Delivered`.
        self.collects = False  # Likewise.
        # After a state has gone wrong, the first step whose metrics a replay has yet to replace.
        self.relog_from: int | None = None
        self.broke_at: int | None = None  # A run that does not finish the job takes this back.
        self.left_at: int | None = None  # The same, but it is kept until the next commit.
        self.finished = False
        self.runs = Runs()
        self.suspects = SuspectRecord()
        self.audits = AuditRecord()
        self.halt: Halt | None = None  # How the job stands. It is set until the next view.
        self.last_halt: Halt | None = None  # How the last run ended, even if it was refused.
        self.resize: Resize | None = None
        self.pacing = Pacing()
        self.sharding: Sharding | None = None
        self.footprint: Footprint | None = None
        self.written: tuple[str, ...] = ()  # See `Commit`.
        self.forks: list[Fork] = []
        self.shared_folders: list[str] = []  # Each that the job has had, with the present one last.
        self.proven_folder = ""  # Which of them it had when it last got further, or stopped.
        self.may_lack_commits = False  # It is set from a `TakeUp` until the job commits or stops.
        self.exit_orders: dict[int, ExitOrder] = {}  # By agent id.
        self.leaving: tuple[int, ...] = ()  # The agents that the last view or commit sent away.
        # The last state that only some ranks have matched, by step. A replay must come to it too.
        self.marked: dict[int, StateCheck] = {}
        self.recent_commits: deque[Commit] = deque(maxlen=100)
        self.recent_views: deque[View] = deque(maxlen=10)
        # What a refused resume leaves the job with: the program that last took it further, and the
        # halt that came after that, if it was no failure.
        self._proven: Start | None = None
        self._proven_at = 0  # The cursor when that program first did, unless it was the first.
        self._clean_halt: Halt | None = None
        self._proven_resize: Resize | None = None  # The one under which the job last committed.
        self.finished_at: int | None = None
        self._saved_at_end = False  # Whether that step's checkpoint is still the final one.
        # Whether the state at the `break` has been compared, and whether the program then ended.
        self._break_compared = self._break_final = False
        self._refuted: list[Start | None] = []  # The programs of which `refuted` is true.
        self._ahead: set[int] = set()  # The checkpoints that lay past the last one restored.
        self._dismissed: set[int] = set()  # Agents that a resize has yet to send away.
        self._served: set[int] = set()  # The agents of every view since the last halt.

    @property
    def begun(self) -> bool:
        """Whether the initial state is settled."""
        return bool(self.cursor or self.checkpoints)

    @property
    def origin(self) -> int:
        """The first step that is this job's own. Earlier ones were run by another program."""
        return self.forks[-1].step if self.forks else 0

    @property
    def limit(self) -> int | None:
        """The step at which the loop ends."""
        if self.broke_at is not None:
            return self.broke_at
        return self.start.limit if self.start else None

    @property
    def old_end(self) -> int | None:
        """The step of a final checkpoint that the job is about to go past.

        The last pass may have set the layers' modes because it was the last, and now it is not.
        """
        goes_past = self._saved_at_end and self.finished_at == self.cursor != self.limit
        return self.cursor if goes_past else None

    @property
    def is_unproven(self) -> bool:
        """Whether the program, or a file that it reads, is not what last took the job further."""
        was, now = self._proven, self.start
        return self.edited or bool(was and now and edited_inputs(was, now, self.written))

    @property
    def refuted(self) -> bool:
        """Whether this program has halted as not reproducible, with nothing committed since."""
        return (self.start and self.start.program) in self._refuted

    @property
    def of_other_edition(self) -> tuple[int, ...]:
        """The checkpoints that an edit or an upgrade has replayed past, and not written again."""
        is_upgrade = FirstFile.written_by(self._proven) is not FirstFile.written_by(self.start)
        passed = self._ahead.intersection(self.retention.kept)
        return tuple(sorted(passed)) if passed and (self.is_unproven or is_upgrade) else ()

    @property
    def order_version(self) -> int:
        """A job keeps its first. A later `Start` only has the newest that its workers know."""
        return self.first_start.settings.order_version if self.first_start else ORDER_VERSION

    @property
    def step_s(self) -> float:
        """The least that the slowest rank has been busy in one of the last few steps."""
        timings = [each.timing for each in islice(reversed(self.recent_commits), _TIMED_STEPS)]
        is_known = len(timings) == _TIMED_STEPS
        return min(each.read_us + each.compute_us for each in timings) / 1e6 if is_known else 0.0

    @property
    def reading(self) -> Reading:
        return Reading(self.order_version, tuple(run for fork in self.forks for run in fork.skips))

    @property
    def past(self) -> Past:
        first_file = FirstFile.written_by(self.origin_start)
        checks, first = self.checks, self.checkpoints.get(0)
        return Past(
            checks.tidy_from,
            first_file,
            checks.step,
            checks.first,
            first.digest if first else None,
            bool(checks.saved),
            self.collects,
            compiles_value_sizes=bool(self.first_start and not self.first_start.eager_value_sizes),
        )

    def objection(self, start: Start) -> str:
        """Why the job may not go on with these arguments of `join`. Empty if it may.

        The data plan may change after the cursor. The limit may rise, and it may fall as far as the
        cursor if the plan changes or the run has just been forked.
        """
        if (was := self._proven or self.start) is None:
            return ""
        forked = bool(self.forks) and self.forks[-1].step == self.cursor
        lowest = self.cursor if forked or plan_of(was) != plan_of(start) else was.limit
        free = (*PLAN_SETTINGS, "order_version")
        changed = [each for each in unlike_settings(was, start) if each[0] not in free]
        if start.settings.order_version < self.order_version:
            changed.append(("order_version", self.order_version, start.settings.order_version))
        if start.limit != was.limit and start.limit < lowest:
            changed.append(("the limit in steps", was.limit, start.limit))
        moved = moves_the_past(was, start, self.cursor, self.order_version)
        return moved or (refusal(*changed[0]) if changed else "")

    def objection_to_size(self, view: View) -> str:
        """Why this view might run steps again, with other bits, that were once committed."""
        if not (self.may_lack_commits and self.view and self.start) or self.start.settings.slots:
            return ""
        was, now = self.view.world_size, view.world_size
        if was == now or (view.policy and view.policy.min_machines):
            return ""
        return (
            f"the job had {was} workers, and now has {now}. Its last run did not stop, so it may "
            f"have committed steps from {self.cursor} on that the shared folder lacks, and those "
            f"would now get other bits. Resume with the old --dir or with {was} workers, or give "
            "--min-machines to accept another size"
        )

    def _is_proven(self, start: Start | None) -> bool:
        return bool(start and self._proven and start.program == self._proven.program)

    def is_of_other_program(self, step: int) -> bool:
        """Whether the job came to this past step with another program than the one in force."""
        return self.is_unproven or step < self._proven_at

    def is_matched(self, step: int, admitted_at: Collection[int]) -> bool:
        is_stateless = self.start is not None and self.start.settings.stateless
        return is_stateless or self.matching.is_matched(step, admitted_at)

    def skips(self, step: int) -> bool:
        return any(start <= step < stop for fork in self.forks for start, stop in fork.skips)

    def whole(self, entry: Entry) -> Entry:
        """The next entry as the code reads it."""
        return next_views.whole(self.view, entry) if isinstance(entry, NextView) else entry

    def apply(self, index: int, entry: Entry) -> None:
        entry = self.whole(entry)
        self.length = index + 1
        self.rows.add(index, entry, self.restored_at)
        self.runs.apply(entry)
        self.suspects.apply(entry)
        self.audits.apply(entry)
        match entry:
            case Commit():
                self.commits.add(self.cursor, index, entry.keys)
                self.cursor += 1
                self.step_in_view = self.cursor
                self.slots, self.chain = entry.next_slots, entry.chain
                self.recent_commits.append(entry)
                self._note_metrics(entry)
                self.delivered, self.relog_from = entry.delivered, None
                self.collects |= entry.collects
                self.outdated = dict.fromkeys(entry.outdates, entry.step) | self.outdated
                self.pacing = entry.pacing or self.pacing
                self.sharding = entry.sharding or self.sharding
                self.footprint = entry.footprint or self.footprint
                self._dismiss_all_but(())
                self.written += entry.written
                if not (self.resize and self.view) or self.resize.machines == len(
                    self.view.machines
                ):
                    self._proven_resize = self.resize
                timing = entry.timing
                busy_us = timing.read_us + timing.compute_us
                self.run_s += (busy_us + timing.reduce_us + timing.commit_us) / 1e6
                self._note_state(entry.step, entry.state)
                self.checks.note_saved(entry.carried)
                self.checks.note_common(entry.step, entry.common or self.checks.common)
                self.matching.note_commit(entry.step)
                self.trial, self.finished, self.left_at = None, False, None
                self._note_progress()
                if not self.skips(entry.step):
                    self.last_run = entry.step
                # Only version 0.2 set this. It recorded no whole state, so a replay of its steps
                # can compare only their results.
                if entry.state_sample:
                    self.checks.step, self.checks.provable = entry.step, self.last_run
                    self.matching.note_match(self.cursor)
                if not self.retention.settled:
                    self._release_checkpoints(index)
            case View():
                if self.view:
                    self.checks.note_size(self.view, entry)
                self.checks.note_view(self.view, entry, self.cursor)
                self.view, self.step_in_view, self.halt = entry, entry.start, None
                self.job = self.job or first_job_id(entry.machines, entry.time)
                self.recent_views.append(entry)
                if entry.failed_pass is not None:
                    self.failed_pass = entry.failed_pass
                if entry.source is not StateSource.LIVE:
                    self.restored_at = self.cursor
                    self._ahead = {step for step in self.retention.kept if step > entry.start}
                    self._take_rows_back(entry)
                    if entry.source is StateSource.CHECKPOINT:
                        self.resumed_from.add(entry.start)
                if self.resize and entry.policy and entry.policy.machines != self.resize.base:
                    self.resize = None  # Another `--machines` has replaced it.
                wish = self.resize or entry.policy
                self.matching.note_view(entry, wish.machines if wish else len(entry.machines))
                if shared := as_given(entry.shared):
                    earlier = (each for each in self.shared_folders if each != shared)
                    self.shared_folders = [*earlier, shared]
                self.trial_begun = True
                self.finished &= entry.start == self.cursor  # A replay is checked to its end.
                self._served.update(machine.id for machine in entry.machines)
                self._dismissed.update(entry.dismissed)
                self._dismissed.difference_update(machine.id for machine in entry.machines)
                self._dismiss_all_but(entry.piece_sources)
                if entry.source is StateSource.FRESH and not self.cursor:
                    self.checkpoints.clear()  # Nothing yet depends on the old initial state.
                    self.checks.last, self.retention = None, Retention()
            case Start():
                if self.start and is_edit(self.start, entry) and not self._break_compared:
                    self._take_break_back()
                if old := self._proven or self.start:
                    self.edited &= self._proven is None
                    self.edited |= is_edit(old, entry)
                if self.start and (self.edited or plan_of(self.start) != plan_of(entry)):
                    self.trial = None  # Its step is not committed, and may now come out otherwise.
                self.start, self.last_recorded, self.previous_start = entry, entry, old
                self.first_start = self.first_start or entry
                self.origin_start = self.origin_start if self.begun else entry
                self.finished &= self.limit == self.cursor
                self._plan_slots(entry)
            case Checkpoint():
                self._note_rebuilt(entry.step)
                self.checkpoints[entry.step] = entry
                self.retention.add(index, entry)
                self._ahead.discard(entry.step)
                self.outdated.pop(entry.step, None)
                if entry.is_late:
                    self.outdated[entry.step] = entry.step
                if self.failed_pass is not None and self.failed_pass < entry.step:
                    self.failed_pass = None
                # Earlier releases repeated a step's old names when they saved it again.
                self.named |= {x: max(self.named.get(x, 0), entry.step) for x in entry.names}
                if entry.step == self.cursor:
                    self._saved_at_end &= self.old_end is None
                    self._note_metrics(entry)
                # Views may have come since the pause, and it says nothing of their workers.
                if not (entry.paused and entry.step <= (self.compared_at or 0)):
                    self._note_state(entry.step, entry.state)
                self._release_checkpoints(index)
            case Trial():
                self.trial, self.trial_begun = entry, False
                self._note_metrics(entry.commit)
                self._note_state(entry.commit.step, entry.commit.state)
            case Finding():
                self.trial = None  # That machine had a part in its results.
                if not entry.what.is_work:
                    self._doubt_rows()
            case Relogged():
                self.relog_from = entry.step + 1
                self.metrics |= entry.metrics
            case Delivered():
                self.delivered = entry.step
                self.collects |= entry.collects
            case Compared():
                self.compared_at = entry.step
                self._note_state(entry.step, entry.state)
            case Alike():
                self.checks.note_common(entry.step, entry.common, is_replay=True)
            case Matched():
                self.marked = {entry.step: entry.state} if entry.state else self.marked
                self.matching.note_match(entry.step)
            case Break():
                self.broke_at = self.left_at = entry.step
            case Evaluation():
                self.evaluations.setdefault(entry.step, {})[entry.key] = index
            case Finish():
                self.matching.note_match(entry.step)
                if entry.step == self.left_at:
                    self.broke_at, self._break_compared = entry.step, True
                self.finished, self.finished_at, self._saved_at_end = True, entry.step, True
                self._note_progress()
                self._release_checkpoints(index)
            case Halt():
                self._break_final |= self._break_compared and entry.code is Exit.FINISHED
                if not self._break_compared or entry.code is Exit.USAGE:  # As for a second loop.
                    self._take_break_back()
                self.halt, self.last_halt, self.trial = entry, entry, None
                if entry.cause is Cause.STATES_DIFFER:
                    self._doubt_rows()
                if entry.code in (Exit.FINISHED, Exit.STOPPED):
                    self._clean_halt, self.may_lack_commits = entry, False
                    self._proven_resize = None
                    self.proven_folder = "".join(self.shared_folders[-1:])
                else:
                    self._note_failure(entry.code)
                self.resize = self._proven_resize
                self._dismiss_all_but(())
                exit_order = ExitOrder(entry.code, entry.reason, entry.cause)
                # A machine that was replaced may wake later, and must not resume the job.
                told = (self._served - self.exit_orders.keys()).union(entry.agents)
                self.exit_orders.update(dict.fromkeys(told, exit_order))
                self._served.clear()
            case Resize():
                self.resize = entry
                self.matching.note_plan(self.cursor, entry.machines)
            case TakeUp():
                self.may_lack_commits = True
            case Fork():
                self.forks.append(entry)
                self.marked, self.outdated, self.relog_from = {}, {}, None
                self.matching.note_match(entry.step)
                self.shared_folders, self.proven_folder = [], ""
                self._clean_halt = self.finished_at = self.failed_pass = None
                self.job = forked_job_id(self.job, entry)
                self.delivered = 0  # With its id, a fork begins a new run of the program's logger.
                self.finished, self.broke_at, self.trial = False, None, None
                self.left_at, self._break_compared, self._break_final = None, False, False
                self.collects |= entry.collects
                self.checks.note_fork(entry.carried)
                self.run_s = 0.0

    def names_of(self, step: int) -> tuple[str, ...]:
        """The names that the checkpoint of this step holds now."""
        return tuple(sorted(name for name, at in self.named.items() if at == step))

    def fork_point(self, step: int) -> int:
        """The latest step up to this one at which a fork can begin, since its state is recorded."""
        is_open = step >= self.cursor and self.cursor not in self.checkpoints
        found = self.checks.last_up_to(max(self.cursor - 1, 0) if is_open else step)
        return self.fork_point(found - 1) if found in self.unchecked else max(found, self.origin)

    def _note_rebuilt(self, step: int) -> None:
        """Any other checkpoint of a replay has a state that the job then goes on from."""
        until = self.view.policy.until if self.view and self.view.policy else None
        is_known = step in self.checkpoints or self.checks.last_up_to(step) == step
        if step == until and self.origin < step < self.cursor and not is_known:
            self.unchecked.add(step)

    def _doubt_rows(self) -> None:
        """A wrong state may have given the metrics of every pass since the last comparison."""
        if self.metrics:
            self.relog_from = max(self.checks.step, self.origin)
            self.delivered = min(self.delivered, self.relog_from)

    def _take_rows_back(self, view: View) -> None:
        """What the callback has collected goes back with the rest of rank 0's carried data."""
        checks = self.checks  # Version 0.5 did not note whether the callback collects.
        may_collect = not view.start and checks.saved and checks.last and not checks.last.names_all
        if (self.collects or may_collect) and view.survivor != 0 and not view.tested_rank:
            known = self.checkpoints.get(view.start)
            had = known.delivered if known and view.start else None
            if had is None and view.start == self.origin:
                had = 0
            self.delivered = self.delivered if had is None else had

    def _stand_ins(self) -> list[int]:
        """The checkpoints that are restored in place of those that are outdated."""
        kept = self.retention.kept.keys()
        whole = kept - self.outdated.keys()
        return [max((x for x in whole if x < step), default=0) for step in kept - whole]

    def _plan_slots(self, start: Start) -> None:
        """A resume may change the slots from the next step on, and so may its refusal."""
        if self.view is not None:
            planned = slots_at(start.settings.slots, self.cursor)
            self.slots = planned or self.slots or self.view.world_size

    def _dismiss_all_but(self, needed: Collection[Machine]) -> None:
        """A machine that is to leave stays until the new holders of its pieces have them."""
        self.leaving = tuple(sorted(self._dismissed.difference(each.id for each in needed)))
        self._dismissed.difference_update(self.leaving)
        dismissal = ExitOrder(Exit.FINISHED, DISMISSAL, Cause.DISMISSAL)
        self.exit_orders.update(dict.fromkeys(self.leaving, dismissal))

    def _release_checkpoints(self, index: int) -> None:
        """Only a run that has got somewhere does this, so a refused resume deletes nothing."""
        if self.view is None or self.view.policy is None:
            return  # Version 0.2 did not record how many it was to keep.
        # A resume must replay a step to prove itself, so it cannot use the very latest yet.
        provable = self.checks.provable
        is_older = not (self.checks.last and self.checks.last.names_all)  # It has deleted more.
        audited = self.audits.marks(by_home=is_older)
        reviews = [x for x in (self.suspects.sound_at, *audited) if x is not None]
        self.retention.review(
            index,
            latest=self.view.policy.keep_checkpoints,
            usable=self.cursor if self.cursor == self.limit else provable,
            pinned=(
                0,
                self.origin,
                *self.named.values(),
                *self._stand_ins(),
                *self.retention.older(self.view.policy.keep_older),
                *(step for mark in audited for step in self.retention.next_after(mark)),
            ),
            reach=(
                provable,
                self.matching.upto,
                *reviews,
                *(nan.sound for nan in self.checks.nans),
            ),
        )

    def _take_break_back(self) -> None:
        """The next run repeats the last pass, and ends the job only if it leaves its loop too."""
        if self.broke_at is not None and not self._break_final:
            self.broke_at, self._break_compared = None, False
            self.finished &= self.limit == self.cursor

    def _note_progress(self) -> None:
        self.proven_folder = "".join(self.shared_folders[-1:])
        if self.is_unproven and self._proven:
            self._proven_at = self.cursor
        if self.edited:
            self.checks.note_edit()
        self.start = self._proven = self.last_recorded
        self.edited = self.may_lack_commits = False
        self._refuted, self._ahead = [], set()
        self._clean_halt = self.failed_pass = None

    def _note_failure(self, code: Exit) -> None:
        """A run that failed before it took the job any further leaves the job as it found it."""
        changed = self._proven is not None and not self._is_proven(self.start)
        until = self.view.policy.until if self.view and self.view.policy else None
        # A run that was to end at an earlier step says nothing of the way on from the cursor.
        if code is Exit.NOT_REPRODUCIBLE and (until is None or until >= self.cursor):
            self._refuted.append(self.start and self.start.program)
        if self._proven and changed:
            self.start, self.edited = self._proven, False
            self._plan_slots(self._proven)
        if self._clean_halt:
            self.finished = self.finished_at == self.cursor == self.limit
            refused = code is Exit.USAGE or (changed and code is Exit.NOT_REPRODUCIBLE)
            self.halt = self._clean_halt if refused or self.finished else self.halt

    def _note_metrics(self, entry: Commit | Checkpoint) -> None:
        for _, late in sorted(entry.late_metrics.items()):
            self.metrics |= late
        self.metrics |= entry.metrics
        if len(self.metrics) > MAX_METRICS:  # The program keeps making new names.
            self.metrics = dict(entry.metrics)

    def _note_state(self, step: int, state: StateCheck | None) -> None:
        if state is not None and step >= self.cursor - 1:  # A checkpoint may be recorded later.
            self.matching.note_state(step, state)
            is_judged = self.start is not None and self.start.harmless is not None
            self.checks.note(step, state, self.last_run, is_judged=is_judged)

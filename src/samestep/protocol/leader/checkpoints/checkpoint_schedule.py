"""When to checkpoint, when a checkpoint counts, and which files may be deleted.

A checkpoint counts once a machine has synced it, and the ranks' votes have shown that they all had
that state. The state of step 0 is rank 0's by definition, so its checkpoint needs no votes. In a
replay, the ledger must also have borne that state out, or a later one: see `stopping`.

A file goes only on proof that nothing needs it. Either an entry has released it, and every copy of
the history has that entry. Or no entry names it, and the job has passed its step without it. In
both cases, every copy must also have taken an entry of this ledger's since the file was first
listed. Otherwise the file may be that of another run, which has taken the shared folder over.

The blocks that a step has written go on the same proof, unless a needed checkpoint names them. A
new checkpoint takes blocks only from its *base*, which is needed until that checkpoint counts.

An order to delete may be carried out however late, so no name that it covers is ever written again.
It concerns only steps whose commit every copy has, and a replay that saves such a step puts an
*edition* in the files' names: the ledger's length. An order covers only the editions before it.
"""

from collections.abc import Container, Mapping
from math import inf

from msgspec.structs import replace

from samestep.core.entries import Checkpoint, Entry, Halt, Machine, Policy, View
from samestep.core.errors import Exit
from samestep.core.listing import LOOSE
from samestep.core.messages.agents import Heartbeat
from samestep.core.messages.saving import WENT_ON, Join, Saved, SavePlan
from samestep.core.shards.placement import holders
from samestep.protocol import unsaved
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.layout import checkpoint_sharers, checkpoint_writers, placement_of
from samestep.protocol.leader.checkpoints.period import Period
from samestep.protocol.leader.checkpoints.shares import LEFT, Joining, different_files
from samestep.protocol.retention import File

_LAST_HOPE_DEADLINES = 10  # For a silent writer, once the others have failed.
_STILL_DEADLINES = 2  # For writers that all move no byte, if there are others to try.
_RETRY_S = 60.0  # From one try to the next, while they fail.
# A job that saves sooner does so at most this many times as often, and for this share of its time.
_SOONER, _SAVING_SHARE = 20, 0.02
# Of split tries. In any other, a step waits while each writer fetches all the pieces.
_SHARDED_RETRIES = 2


class CheckpointSchedule:
    def __init__(self, history: History) -> None:
        self.step: int | None = None  # The checkpoint that is being written.
        self.pauses_at: int | None = None  # See `overdue.py`.
        self.period = Period(history)
        self.spoilt_tries = 0  # Those that a fault has ended, since the last that it did not.
        self._pause_s: float | None = None  # How long its pause took, if all have voted in one.
        self._request: tuple[int, int] | None = None  # The view and step of the last try.
        self._is_second_try = False  # For those, after a first that came to nothing.
        self.essential = False  # The job cannot go on, or end, without it.
        self.trouble = ""  # Why the last one was not saved, until one is.
        self._history = history
        self._draft: Checkpoint | None = None  # What the ranks' votes have said of it.
        self._confirmed = False  # Whether that state is known to be the job's.
        self._asked: View | None = None  # The view of that step, with only its contributors.
        self._written: Checkpoint | None = None  # The entry, until the history has it.
        self._carried = False  # Whether that view has ended, so that its writers may be gone.
        self._recorded: set[int] = set()  # The steps that were saved under this leader.
        self._answered: tuple[int, int] | None = None  # The view and step of the last that was.
        self._began_at = 0.0
        self._tried_at, self._put_off = 0.0, (-1, 0.0)
        self._took_s = 0.0  # How long the last one took, beyond its step's compute. Not step 0's.
        self._failing_since = 0.0  # When the first of the tries began, if the latest have failed.
        # By agent and file, the length of the ledger when the agent began to list it.
        self._listed_at: dict[int, dict[File, int]] = {}
        self._answered_at: dict[bool, float] = {}  # When the first copy was synced, or failed.
        self._lapses = 0  # Checkpoints that were given up while a writer was still at work.
        self._skipped = self._silences = 0  # See `SavePlan`. And the tries that no writer answered.
        self.plan, self.joining = SavePlan(), Joining(0.0)
        self._setback = ""
        self._setbacks = self._unsplit = 0  # Split tries that failed in a row, and tries to pause.

    def due(self, policy: Policy, date: float, *, sooner: bool = False) -> bool:
        """`sooner` is for a job in which a single fault costs a replay. See `survivor`."""
        newest = self._history.checkpoints.get(max(self._history.checkpoints, default=0))
        last = self._tried_at or (newest.time if newest else 0.0)
        is_free = self.step is None and self._written is None
        every_s = min(self.period.seconds(policy), _RETRY_S if self._failing_since else inf)
        idle_s = abs(date - max(last, newest.time if newest else 0.0))
        is_cheap = idle_s >= max(policy.checkpoint_every_s / _SOONER, self._took_s / _SAVING_SHARE)
        is_early = sooner and is_cheap and not self._failing_since
        return is_free and (is_early or abs(date - last) >= every_s)

    def needs_check(self, step: int) -> bool:
        """Whether no resume can use the newest checkpoint until this step's state is recorded."""
        history = self._history
        saved = (x for x in (*history.retention.kept, self.step or 0) if x < step)
        return step == history.cursor and max(saved, default=0) > history.checks.provable

    def put_off_s(self, date: float, *, is_held: bool) -> float | None:
        """Since it first was held up, unless a resume has since gained a later one to use."""
        history = self._history
        usable = max((x for x in history.retention.kept if x <= history.checks.provable), default=0)
        if usable != self._put_off[0] and is_held:
            self._put_off = usable, date
        return abs(date - self._put_off[1]) if usable == self._put_off[0] else None

    def saves(self, step: int) -> bool:
        """Whether this dealing is to. After a pause, only a step that has to waits for it."""
        is_awaited = self.essential and not self._carried
        return self.step == step and (is_awaited or not self._is_left(step))

    def _is_left(self, step: int) -> bool:
        """Whether this step's pause has left the rest to the writers."""
        return self._pause_s is not None and step == self._history.cursor

    def has_tried(self, step: int) -> bool:
        """Machines answer only one request for a step in each view."""
        view = self._history.view
        return view is not None and self._request == (view.number, step)

    def end_pause(self, date: float) -> None:
        self.pauses_at = None
        if self.step == self._history.cursor and self._asked and self._pause_s is None:
            self._pause_s = abs(date - self._began_at)

    def hasten(self) -> None:
        """Makes the next checkpoint due at once."""
        self._tried_at = -inf

    def begin(self, step: int, date: float, *, essential: bool) -> None:
        has_failed = self.step is None and self._answered != self._request
        self._is_second_try = has_failed and self.has_tried(step)
        self._request = (view.number, step) if (view := self._history.view) else None
        self.step, self.essential, self._tried_at = step, essential, date
        self._draft = None if step else Checkpoint(0, 0, date)
        self._asked, self._written, self._answered_at = None, None, {}
        self._confirmed, self._carried, self._pause_s = not step, False, None
        history, kept = self._history, self._history.retention.kept
        edition = history.length if 0 < step < history.cursor else 0
        base = max(((at, each.digest) for at, each in kept.items() if at < step), default=None)
        self.plan = SavePlan(not self._unsplit, base, edition, self._skipped)
        self.joining, self._began_at = Joining(date), date

    def insist(
        self,
        step: int,
        heartbeats: Mapping[int, Heartbeat],
        date: float,
        names: tuple[str, ...] = (),
        *,
        lasting: bool = False,
    ) -> None:
        """Makes sure that the job does not pass this step without a checkpoint of it.

        No new one is written if the ledger keeps one as asked, and a live machine has its file.
        But nobody has read the file of an earlier run that a replay comes to, so it may be damaged.
        """
        known, view = self._history.retention.kept.get(step), self._history.view
        is_unread = view is not None and view.start < step and step not in self._recorded
        files = (file for each in heartbeats.values() for file in each.files)
        # Writers answer a view's request once, so one whose file has gone since is not asked again.
        is_answered = view is not None and self._answered == (view.number, step)
        if self.step == step and not self._carried:
            self.essential = True
        elif (
            known is None
            or is_unread
            or step == self._history.old_end
            or not set(names) <= set(known.names)
            or (lasting and not known.lasting)
            or not (is_answered or any(file in known.files for file in files))
        ):
            self.begin(step, date, essential=True)

    def cancel(self) -> None:
        """The view has ended. An unfinished checkpoint is due again at once.

        But one that lacks only its writers' answers goes on, since views may be short.
        """
        is_sure = self._confirmed and not self.essential
        is_past = (self.step or 0) < self._history.cursor or self._pause_s is not None
        if self.step is not None and not (is_sure and is_past):
            self.call_off()
        self._written, self._carried = None, True

    def call_off(self) -> None:
        self.step, self._tried_at = None, 0.0 if self.essential else -inf
        self.spoilt_tries += 1

    def agreed(
        self, draft: Checkpoint, contributors: View, *, confirmed: bool, compared: bool
    ) -> None:
        """Call when every rank has voted on the step, which lets its checkpoint count."""
        if not self._is_left(draft.step):
            self._draft, self._asked, self._confirmed = draft, contributors, confirmed
            self.joining.compared = compared

    def confirm(self) -> Checkpoint | None:
        """The states so far are the job's. Returns the entry that has waited for that."""
        self._confirmed |= self._draft is not None
        return self._written

    def learned(self, entry: Entry) -> None:
        if isinstance(entry, Checkpoint | Halt):
            self._failing_since, self.trouble = 0.0, ""
        if isinstance(entry, Checkpoint):
            self._written, self.spoilt_tries = None, 0
            self._recorded.add(entry.step)
            self.plan = SavePlan() if self.step is None else self.plan

    def unwanted(self, heartbeat: Heartbeat, step: int, entries: int) -> tuple[File, ...]:
        """The files that may be deleted, now that the job has come to `step`.

        Every copy of the history has at least so many `entries`.
        """
        unrecorded = self.step, self._written and self._written.step
        before = self._listed_at.get(heartbeat.machine.id, {})
        files = *heartbeat.files, *((each, LOOSE) for each in heartbeat.loose)
        listed_at = {file: before.get(file, self._history.length) for file in files}
        self._listed_at[heartbeat.machine.id] = listed_at
        return tuple(
            file
            for file, length in listed_at.items()
            if length < entries
            and 0 < file[0] < step
            and self._history.commits.index_of(file[0]) < entries
            and file[0] not in unrecorded
            and file != self.plan.base
            and not self._history.retention.needs(file, entries=entries)
        )

    def needed(self, entries: int) -> tuple[File, ...]:
        needed = self._history.retention.needed(entries=entries)
        return tuple(sorted(needed | {self.plan.base} if self.plan.base else needed))

    def join_for(self, agent: int) -> Join | None:
        return None if self.step is None else self.joining.orders.get(agent)

    def has_share(self, machine: Machine) -> bool:
        """Whether it was asked for one, of a checkpoint that is still being written."""
        asked = self._asked if self.step is not None and self.plan.split else None
        is_split = asked is not None and (bool(asked.shared) or self.joining.has_begun)
        return asked is not None and is_split and machine in checkpoint_sharers(asked)

    def take_setback(self) -> str:
        """Why a try has just failed. An essential checkpoint then needs a new view."""
        setback, self._setback = self._setback, ""
        return setback

    def forget_all_but(self, agents: Container[int]) -> None:
        self._listed_at = {agent: x for agent, x in self._listed_at.items() if agent in agents}

    def review(
        self, view: View, heartbeats: Mapping[int, Heartbeat], policy: Policy, date: float
    ) -> Checkpoint | None:
        """The entry to append, once each writer has answered or is late. Raises `MustHalt`."""
        if self.step is None or (draft := self._draft) is None:
            return None
        if self._is_second_try:
            self._setback = f"the first try at the checkpoint of step {self.step} came to nothing"
            return None
        asked, members = self._asked or view, {each.id for each in view.machines}
        # One that has left the view with notice stays for its share. See `departures`.
        able = members | {x for x, each in heartbeats.items() if each.notice_s is not None}
        sharers = [each.id for each in checkpoint_sharers(asked) if each.id in able]
        request = asked.number, self.step
        latest = ((agent, heartbeats[agent].saved) for agent in sharers if agent in heartbeats)
        reports = {
            agent: _vouched(x, draft) for agent, x in latest if x and (x.view, x.step) == request
        }
        self.joining.hear(reports, date)
        if self._is_left(self.step) and not self.essential:
            self.joining.wait(date)
        if self._carried and self._lacks_pieces(asked, able):
            self._fail_split(LEFT)
            return None
        able = able if self.joining.has_begun else members
        writers = [each for each in checkpoint_writers(asked, self.plan.skipped) if each.id in able]
        writers.sort(key=lambda each: each.id not in members)
        answers = [x for each in writers if (x := reports.get(each.id)) and not x.share]
        digests = {answer.digest for answer in answers if not answer.error}
        if self.joining.has_begun and not digests:
            if self._asked is not None and not self.joining.has_failed:
                self.joining.advance(request, [each.id for each in writers], date)
                self._judge_split(reports, sharers, policy, date)
            return None
        if len(answers) < len(writers) and not self.joining.has_begun:
            if not answers and len(writers) < len(sharers):
                self._judge_silence([heartbeats.get(each.id) for each in writers], policy)
            if not answers or not self._others_are_late(policy, date, synced=bool(digests)):
                return None
            self._lapses += not digests
        is_patient = self._history.runs.outlasts_store
        if answers and not digests and self.essential and is_patient:
            self.trouble = answers[0].error
            if abs(date - self._began_at) >= min(_RETRY_S, policy.deadline_s):
                self._setback = f"the checkpoint of step {self.step} was not saved: {self.trouble}"
            return None
        step, self.step = self.step, None
        if answers and not digests and self.essential:
            raise MustHalt(
                Exit.FAILED,
                f"no machine could save the checkpoint of step {step}: {answers[0].error}. "
                "Every commit is safe. Mend that, and run the same command again.",
            )
        if answers and not digests:
            self._failing_since = self._failing_since or self._began_at
            self.trouble, self._skipped = answers[0].error, self.plan.skipped + len(writers)
            if abs(date - self._failing_since) >= unsaved.UNSAVED_S and not is_patient:
                raise unsaved.cannot_save("a checkpoint", answers[0].error)
        if not digests:
            self._tried_at = self._tried_at if writers else 0.0
            return None
        if len(digests) > 1:
            raise different_files(step)
        self._setbacks, self._unsplit = (
            self._setbacks * bool(self._unsplit),
            max(self._unsplit - 1, 0),
        )
        self._took_s = abs(date - self._began_at) - self._history.step_s if step else 0.0
        if step and not self.essential:
            held_s = max(each.held_s for each in reports.values()) * (not self._carried)
            cost_s = self.period.note_save(self._pause_s or 0.0, held_s, abs(date - self._began_at))
            if self._pause_s is not None:  # Such a save may end within its step, and is not free.
                self._took_s = max(self._took_s, cost_s)
        old, self._answered = self._history.checkpoints.get(step) or draft, request
        self._written = replace(
            draft,
            digest=digests.pop(),
            time=date,
            state=draft.state or old.state,
            names=tuple(sorted({*draft.names, *self._history.names_of(step)})),
            lasting=draft.lasting or old.lasting,
            paused=self._pause_s is not None,
        )
        return self._written if self._confirmed else None

    def _judge_split(
        self, reports: Mapping[int, Saved], sharers: list[int], policy: Policy, date: float
    ) -> None:
        if why := self.joining.failure(reports, sharers, policy.deadline_s, date):
            self._fail_split(why)

    def _lacks_pieces(self, asked: View, able: Container[int]) -> bool:
        """Whether an owner has gone with its share. The next try need not wait for the others'."""
        sharding = self._history.sharding
        if not (sharding and asked.shared and self.plan.split) or self.joining.has_failed:
            return False
        owners = {asked.machines[places[0]] for places in holders(placement_of(asked, sharding))}
        gone = (x.id for x in checkpoint_sharers(asked) if x in owners and x.id not in able)
        return not all(map(self.joining.has_heard, gone))

    def _fail_split(self, why: str) -> None:
        """A cause that stays, such as one machine's mount, spoils ever fewer of the tries."""
        self._setback = f"the checkpoint of step {self.step} was not saved in shares: {why}"
        is_sharded = self._history.sharding is not None
        # A writer that fetches every piece is still less likely to see the end of its view.
        if not (is_sharded and self._carried and why in (LEFT, WENT_ON)):
            lasting = self._setbacks - _SHARDED_RETRIES * is_sharded
            self._unsplit = 4**lasting if lasting >= 0 else 0
            self._setbacks += 1
        self.joining.has_failed = True
        if not self.essential:  # Otherwise the step must stay open until the view has ended.
            self.step, self._tried_at = None, -inf

    def _judge_silence(self, writers: list[Heartbeat | None], policy: Policy) -> None:
        """If no writer's disk moves a byte, the next machines get their turn, and twice as long."""
        limit_s = _STILL_DEADLINES * 2**self._silences * policy.deadline_s
        heard = [each for each in writers if each]
        is_still = bool(heard) and all(each.process.save_still_s >= limit_s for each in heard)
        if not is_still or self._skipped != self.plan.skipped:
            return
        names = ", ".join(each.machine.address for each in heard)
        self.trouble = f"the disks of {names} have written nothing for {limit_s:g} s"
        self._setback = f"the checkpoint of step {self.step} was not saved: {self.trouble}"
        self._skipped, self._silences = self._skipped + len(writers), self._silences + 1
        self._failing_since = self._failing_since or self._began_at
        if not self.essential:  # Otherwise the step must stay open until the view has ended.
            self.step, self._tried_at = None, -inf

    def _others_are_late(self, policy: Policy, date: float, *, synced: bool) -> bool:
        """A disk that hangs must not hold up the job, but the last hope may be merely slow."""
        deadlines = 1 if synced else _LAST_HOPE_DEADLINES * 2**self._lapses
        since = self._answered_at.setdefault(synced, date)
        return abs(date - since) >= deadlines * policy.deadline_s


def _vouched(saved: Saved, draft: Checkpoint) -> Saved:
    """A writer cannot tell that a piece which it has fetched had changed in its holder's memory."""
    if saved.pieces and draft.state and draft.state.pieces not in (0, saved.pieces):
        why = "a piece of the sharded state is not the one that its holders voted for"
        return Saved(saved.view, saved.step, 0, why)
    return saved

"""What a worker checks of its own state, and reports for the ranks to compare."""

import time
from collections.abc import Callable, Collection, Sequence
from functools import cache, partial

from msgspec.structs import replace

from samestep.core.carried import ALL_STEPS, OLDER, READ, listed
from samestep.core.common import Shown
from samestep.core.entries import digest_of
from samestep.core.errors import UsageError
from samestep.core.keepers import FORESEEN, PASSES, Keepers
from samestep.core.messages.agents import Findings
from samestep.core.messages.workers import Donate, Go
from samestep.state.digest import StateDigests, changed_names, period, survey
from samestep.state.flips import is_one_flip_away
from samestep.state.outside import older
from samestep.state.outside.carried import Carried
from samestep.state.outside.preamble import Preamble
from samestep.state.outside.restoring import VERSION, share_of
from samestep.state.state import State
from samestep.worker import replay_flag, slow_saves
from samestep.worker.donor import Donor
from samestep.worker.first_changes import FirstChanges
from samestep.worker.function_digests import reached_by
from samestep.worker.glance import Glance
from samestep.worker.leaving.signals import handlers_that_ran
from samestep.worker.metrics import as_metrics, as_text, check_name
from samestep.worker.seen import seen
from samestep.worker.start.environment import own_files
from samestep.worker.step import Step
from samestep.worker.tripwire import Tripwire

_MAX_NAME_LENGTH = 200
_LITTLE_BYTES = 1 << 20  # Of carried data. More may itself be why a save is slow.
_MAX_NAMES = 100  # For one checkpoint.


class StateChanged(Exception):
    """Code that may run twice has changed the state."""


class SelfCheck:
    """Digests the state when that is due. Make it in `join`."""

    def __init__(self, state: State) -> None:
        self._state, self._values = state, state.values
        self._latest = survey(state.values)
        self._is_current = True  # Whether the loop has had no pass since `_latest` was taken.
        # The names that this pass has given to `job.checkpoint`, each with the state's digests at
        # that call. It is None if this worker did not run the pass.
        self._names: dict[str, StateDigests] | None = None
        self._carried: Carried | None = None
        self._glance = Glance()
        self._has_advised = False
        self._is_new = True  # Until its first pass.
        self._made: dict[str, int] = {}  # See `Findings.preamble`.
        self._lost: dict[str, int] = {}  # See `Findings`. It is reported until a step is committed.
        self._voted: dict[str, int] = {}  # The data that it keeps, each since the check of a step.
        self.callback: object = None  # That of `job.on_metrics`.
        self.collects = False  # See `Findings`.
        self.delivered = self._delivered_at_save = 0  # The step of the callback's next row.
        # Whether this step's function has begun, and whether the carried data was taken before it.
        self._has_run = self._is_taken = False
        self.has_peers = False  # Whether other ranks' states are compared with this one.
        self._searched = True  # Whether that has looked since the loop's last pass.
        self._is_watched = False  # Whether the tripwire is set for this pass.
        self._step: Step | None = None  # The one whose pass is running.
        self._metrics: dict[str, float] = {}  # What the last pass left in `step.metrics`.

    def expect_loop(self, function: object, world_size: int) -> None:
        """`function` is the program's step function."""
        self._function, self.has_peers = function, world_size > 1
        self._size, self._foreseen = world_size, cache(self._foresee)
        self._runs_apart = cache(self._may_run_apart)
        self._tripwire = Tripwire(function, self._values)

    def has_digest(self, digest: int) -> bool:
        """Whether the state had this digest of the ledger's at the last `look`."""
        return digest == digest_of(sorted(self._latest.digests.items()))

    def begin_preamble(self, *, sees_first_state: bool) -> None:
        """Call at the end of `join`."""
        self._preamble = Preamble(self._values, saw_first_state=sees_first_state)

    def end_preamble(self) -> None:
        """Call when the program first asks for a step, before its state is restored."""
        self.require_unchanged(
            "the code between `join` and the loop", "Every restart runs it again"
        )
        self._state.modes.end_preamble()
        self._preamble.end()
        self._made = {} if self._preamble.saw_first_state else self._preamble.digests()

    def skip_loop(self, saved: Sequence[bytes | None], rank: int) -> dict[str, bool]:
        """Call in place of `end_preamble`. See `Preamble.agreement`."""
        share = share_of(saved, rank)
        return self._preamble.agreement([*share.own, *share.common] if share else [])

    def begin_loop(self, saved: Sequence[bytes | None], rank: int, step: int) -> None:
        """`saved` has what each rank's `carried_bytes` gave for the restored checkpoint."""
        self._carried = Carried(
            self._values,
            saved,
            rank=rank,
            program=digest_of(sorted(own_files().reached.items())),
            reads=partial(reached_by, self._function),
            step=step,
            preamble=self._preamble,
            firsts=self._state.first_values(),
            declared=self._state.first_keys,
            links=self._state.links,
            size=self._size,
            handlers=handlers_that_ran,
            job=str(seen.job),
            inputs=own_files().input_texts,
        )
        self._lost, self._rank = self._carried.lost, rank
        self._donor = Donor(self._carried, FirstChanges(self._carried))
        is_older = self.callback is not None and not any(x and x[0] == VERSION for x in saved)
        if is_older and rank == 0 and (share := share_of(saved, rank)):
            words = {x.word for x in (*share.own, *share.common) if not x.is_quiet}
            names = older.collected(reached_by(self.callback).codes, words)
            self._lost = self._lost | dict.fromkeys(names, ALL_STEPS)
        if any(saved):
            self.require_unchanged("restoring the program's own data", "It runs generators again")

    @property
    def lost(self) -> Collection[str]:
        """The carried data that this worker was to begin with, and could not take."""
        return self._lost.keys()

    def refuse_older(self) -> None:
        """Call if the loop has begun with a finished job's last checkpoint, of an older release."""
        if names := [name for name in self._lost if name.startswith(OLDER)]:
            raise UsageError(
                f"the checkpoint lacks {listed(names)}. Without it the code after the loop could "
                "write over the results of this finished job. Give --recover origin to rebuild it. "
                "If that code does not depend on it, give --recover lossy"
            )

    def take_place(self, rank: int, world_size: int) -> None:
        self._rank, self._size = rank, world_size

    def leave_loop(self) -> None:
        if self._carried:
            self._carried.leave_loop()

    def carried_bytes(self) -> bytes:
        """This rank's carried data. Call it while the loop waits for a step."""
        assert self._carried is not None
        self._is_taken, self._delivered_at_save = not self._has_run, self.delivered
        self._searched = True
        began = time.thread_time()
        data = self._carried.save()
        took_s = time.thread_time() - began
        if took_s > slow_saves.SLOW_S and len(data) < _LITTLE_BYTES and not self._has_advised:
            self._has_advised = True
            if self._rank == 0:
                slow_saves.name_remedy(self._carried.census, took_s)
        return data

    def begin_body(self, go: Go) -> None:
        if self._size > 1 and not self._has_run:
            self._donor.begin_body(surely=go.shows)
        self._has_run = True

    def watch(self, function: object) -> Tripwire:
        return Tripwire(function, self._values)

    def note_collecting(self) -> None:
        """The callback has changed something that it can reach, data or not."""
        if self._carried is not None:
            self._carried.is_read()  # This searches.
            self.collects = bool(self._carried.names)

    def donated_bytes(self, request: Donate) -> bytes | None:
        """None if a copy of this worker would lack data that the leader may not know it to need.

        It looks now, since the last pass may have begun that. And it compares all data in full,
        since the samples may have missed every change so far.
        """
        if (carried := self._carried) is None:
            return b""
        if request.common:
            return self._donor.give(request.common)
        if carried.is_read(compares_all=True):
            return None
        told = {name for name, step in self._voted.items() if step <= request.checked_at}
        return b"" if told >= carried.kept.keys() else None

    def step_took(self, seconds: float) -> None:
        self._donor.step_took(seconds)

    @property
    def handed_over(self) -> tuple[str, ...]:
        if self._carried is None:
            return ()
        return self._carried.handed_over or (self._carried.tallies if self._size > 1 else ())

    def links(self) -> str:
        assert self._carried is not None
        return self._carried.links()

    def look_outside(self, *, surely: bool) -> None:
        """Looks for data that the program carries outside the state."""
        assert self._carried is not None
        if self._carried.look(surely=self._glance.sees_news() or surely or bool(self._names)):
            self._searched = True
            self._tripwire.renew()

    def look(self) -> StateDigests:
        """Digests the state as it is now."""
        self._latest, self._is_current = survey(self._values), True
        return self._latest

    def look_once(self) -> None:
        """Calls `look`, unless it has been called since the loop's last pass."""
        if not self._is_current:
            self.look()

    @property
    def snapshot_size(self) -> int:
        return self._latest.size

    def require_unchanged(self, who: str, why: str) -> StateDigests:
        """Raises `StateChanged` if the state has changed since the last `look`.

        `who` names the code that has run since then, and `why` says why it must not change it.
        """
        before = self._latest.digests
        if changed := changed_names(before, self.look().digests):
            raise StateChanged(
                f"{who} changed the state's key {changed[-1]!r}. {why}, so change the state only "
                "before `join` or in the loop, after a commit"
            )
        return self._latest

    @property
    def has_names(self) -> bool:
        """Whether the last pass has asked for a checkpoint."""
        return bool(self._names)

    def due(self, step: int, step_s: float) -> bool:
        return bool(self._names) or step % period(self._latest.cost, step_s) == 0

    def begin_pass(self, step: Step) -> None:
        self._names, self._step, self._searched = {}, step, False
        self._lost = {}
        self._has_run = self._is_taken = False
        if self._is_new:  # From now on it may be another's witness.
            self._is_new, self._made = False, self._preamble.digests()
        assert self._carried is not None
        self._carried.begin_pass()
        self._donor.begin_pass()
        self._state.modes.begin_pass()
        self._is_watched = READ not in self._carried.names or bool(self._carried.givable)
        if self._is_watched:
            self._tripwire.begin_pass()

    def end_pass(self) -> None:
        assert self._step is not None and self._carried is not None
        if self._is_watched and self._tripwire.end_pass():
            self._carried.note_touched()
        self._metrics = as_metrics(self._step.metrics, "step.metrics")
        self._is_current, self._step = False, None

    def skip_pass(self) -> None:
        self._names, self._metrics = None, {}
        self._has_run = self._is_taken = False

    def name_checkpoint(self, name: str) -> None:
        check_name(name, "a checkpoint's name", _MAX_NAME_LENGTH)
        assert self._names is not None
        self._names[as_text(name, "a checkpoint's name")] = self.look()
        if len(self._names) > _MAX_NAMES:
            raise UsageError(f"one checkpoint may have at most {_MAX_NAMES} names")

    def findings(
        self,
        go: Go,
        now: StateDigests | None,
        work: dict[str, int] | None = None,
        *,
        computed: Callable[[], bool] = bool,
    ) -> Findings:
        """What this worker reports with its vote on a step.

        `now` has the state's digests as the loop's pass left it, if they were due. `work` has the
        digests for a proof. The body may set train or eval mode, so modes are reported only if it
        has `computed` on some records.
        """
        names = None if self._names is None else tuple(sorted(self._names))
        if self._carried:
            self._carried.look_if_touched()
        shown = self._show(surely=go.shows or go.thorough)  # This may search.
        saved = self._carried.names if self._carried else ()
        layers = self._state.modes.set_by_loop
        modes = self._state.modes.digests() if layers and computed() else {}
        found = Findings(
            names=names,
            preamble=self._made,
            modes=modes,
            metrics=self._metrics,
            has_callback=self.callback is not None,
            layers=layers,
            lost=self._lost,
            saved=saved if now is not None or READ in saved else (),
            modes_set=self._state.modes.were_set(),
            collects=self.collects,
            shown=shown,
            is_late=self._has_run
            and not self._is_taken
            and (READ in saved or bool(self.handed_over)),
        )
        found = found.with_work(work) if work else found
        if now is None:
            return found
        for name, then in (self._names or {}).items():
            arrays = sorted(then.arrays & now.arrays)
            if changed := [key for key in arrays if then.digests.get(key) != now.digests.get(key)]:
                raise UsageError(
                    f"the state's key {changed[0]!r} changed after job.checkpoint({name!r}). That "
                    "saves the state as the loop's pass leaves it, so call it after the update"
                )
        kept = self._carried.kept if self._carried else {}
        self._voted = {name: self._voted.get(name, go.assignment.step) for name in kept}
        return replace(
            found,
            state=now.digests,
            plain=now.plain,
            total=now.total,
            is_flip=bool(go.gaps) and all(x and is_one_flip_away(self._values, x) for x in go.gaps),
            delivered=self._delivered_at_save if self._is_taken else self.delivered,
            nans=now.nans,
            unsaved=self._carried.unsaved if self._carried else (),
            saved_modes=self._state.modes.after_pass if layers else (),
            searched=self._searched,
            keepers={x: Keepers.only(self._rank, kept.get(x)) for x in (*kept, *self._may_keep())},
        )

    def _show(self, *, surely: bool) -> Shown:
        if self._carried is None or self._size == 1:
            return Shown()
        is_apart = bool(self._carried.givable) and self._runs_apart(self._rank, self._size)
        return self._donor.show(surely=surely, runs_apart=is_apart, has_searched=self._searched)

    def _may_run_apart(self, rank: int, size: int) -> bool:
        """No digest would show such a change if the rank were lost in the pass that made it."""
        assert self._carried is not None
        calls_apart = self._carried.foresight.calls_apart
        return bool(rank and (self._foreseen(rank, size) or calls_apart(rank, size)))

    def _may_keep(self) -> list[str]:
        """A job of one worker goes back to a checkpoint at any loss, unless it has no state."""
        if self._carried is None or (self._size == 1 and self._values):
            return []
        names, judged = self._foreseen(self._rank, self._size), self._carried.judged
        names = [*names, *sorted(self._carried.results)] if self._rank == 0 else names
        names = [name for name in names if name.rpartition(".")[2] not in judged]
        return [FORESEEN + name for name in names + [PASSES] * replay_flag.is_used()]

    def _foresee(self, rank: int, size: int) -> list[str]:
        assert self._carried is not None
        return sorted(self._carried.foreseen(rank, size))

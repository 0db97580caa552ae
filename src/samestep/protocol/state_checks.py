"""What the ledger's checks of the whole state have shown. It is a part of the `History`."""

from itertools import zip_longest
from typing import NamedTuple

from samestep.core.carried import HARMLESS, READ
from samestep.core.entries import Common, StateCheck, StateSource, View
from samestep.core.keepers import FORESEEN, Keepers

_MOST_SAVED = 32


class TurnedNan(NamedTuple):
    """A part of the state had no NaN on entering step `sound`, and had one on entering `step`."""

    name: str
    sound: int
    step: int


class StateChecks:
    def __init__(self) -> None:
        self.step = 0  # The last step on entering which the whole state was recorded,
        self.last: StateCheck | None = None  # and what was recorded.
        self._steps: list[range] = []  # All such steps.
        self.first = 0  # The digest of the state of step 0.
        # The latest step from which a replay can be compared with the ledger both on a step's
        # results and on the whole state that follows them.
        self.provable = 0
        self.tidy_from = 0  # The step after the last one whose recorded state is not `tidy`.
        # The data that the program carries outside `state`, by name. Checkpoints hold some,
        self.saved: list[str] = []
        self.untouched = 0  # and this is the last step at which a search found none of that.
        self.keepers: dict[str, Keepers] = {}  # As of the last check.
        self.foreseen: dict[str, range] = {}  # The ranks that may be keepers before the next.
        self.common, self.common_at = Common(), 0  # What ranks last had alike, and at which step.
        self.newest = Common()  # The same of new steps,
        self._new_from = 0  # and the first of those in this view.
        self.has_copies = False  # Whether a view has relied on that since all ranks last voted.
        self.unsaved: list[str] = []  # They lack the rest, as they lacked all up to version 0.4.
        self.bare = 0  # The last step at which a search had yet to find any of that,
        self.clear_from: int | None = None  # and the step from which none has found any more.
        self.unjudged: set[str] = set()  # Those that only a release up to 0.3 has named.
        self.older = 0  # The last step whose state a release up to 0.5 has recorded.
        self.left_behind: list[str] = []  # What was `unsaved` in the job of which this is a fork.
        self._outdated = False  # Whether the names are those of a program that has been edited.
        self.nans: list[TurnedNan] = []
        self._nan_names: set[str] | None = None  # Every key of the state that has held a NaN.

    def lacks_unsaved(self, step: int) -> bool:
        """Whether a worker that begins at this step lacks data that no checkpoint holds."""
        is_over = self.clear_from is not None and step >= self.clear_from
        return bool(self.unsaved) and step > self.bare and not is_over

    def last_up_to(self, step: int) -> int:
        """The latest step up to this one whose state was recorded."""
        steps = next((each for each in reversed(self._steps) if each.start <= step), range(1))
        return min(steps[-1], step - (step - steps.start) % steps.step)

    def note_edit(self) -> None:
        """An edited program has proved itself. Its workers' next report replaces `unsaved`."""
        self._outdated = True

    def note_size(self, before: View, after: View) -> None:
        """A new rank gets what all the others keep, and so keeps it before any check says so."""
        old, new = (sum(each.workers for each in view.job_machines) for view in (before, after))
        for name, each in self.keepers.items():
            last = new - 1 if each.last - each.first + 1 >= old else min(each.last, new - 1)
            self.keepers[name] = Keepers(each.first, max(each.first, last), each.needed)
        self.foreseen = {x: range(y.start, min(y.stop, new)) for x, y in self.foreseen.items()}

    def note_view(self, before: View | None, after: View, cursor: int) -> None:
        """Restored ranks are not known to have anything alike until they have voted.

        A committed step's checkpoint may yet be recorded, but says nothing of this view's workers.
        """
        self._new_from = cursor
        if before is None or after.source is not StateSource.LIVE or after.world_size < 2:
            self.common, self.common_at, self.has_copies = Common(), after.start, False
        elif self.common.names and (after.restores or after.machines != before.machines):
            self.has_copies = True

    def note_common(self, step: int, common: Common, *, is_replay: bool = False) -> None:
        if step >= self.common_at and (is_replay or step >= self._new_from):
            self.common, self.common_at = common, step
            self.newest = self.newest if is_replay else common
            self.has_copies &= common.is_partial

    def note_fork(self, carried: tuple[str, ...]) -> None:
        lacking = self.unsaved if self.clear_from is None else []
        self.left_behind, self.unsaved, self.nans = sorted({*lacking, *carried}), [], []

    def note(self, step: int, state: StateCheck, last_run: int, *, is_judged: bool) -> None:
        """`last_run` is the last step that was committed and not skipped.

        `is_judged` is false up to version 0.3, which also named timers.
        """
        self._note_carried(step, state, is_judged=is_judged)
        self.note_common(step, state.common)
        if step == 0:
            self.first = state.digest
        if self._nan_names is None:
            # NaNs that the first state has are taken to be on purpose.
            self._nan_names = set(state.nans)
        if fresh := [name for name in state.nans if name not in self._nan_names]:
            self.nans.append(TurnedNan(fresh[0], self.step, step))
            self._nan_names.update(fresh)
        if not state.tidy:
            self.tidy_from = max(self.tidy_from, step + 1)
        if step > last_run:
            self.provable = last_run
        if step >= self.step:
            self._note_step(step)
            self.step, self.last, self.keepers = step, state, self._keepers_in(state)
            marked = {x: self.keepers.pop(x) for x in state.keepers if x.startswith(FORESEEN)}
            self.foreseen = {
                name.removeprefix(FORESEEN): range(x.first, x.last + 1)
                for name, x in marked.items()
            }

    def _note_step(self, step: int) -> None:
        last = self._steps[-1] if self._steps else range(0)
        if step in last:
            return
        if last and (len(last) == 1 or step - last[-1] == last.step):
            self._steps[-1] = range(last.start, step + 1, step - last[-1])
        else:
            self._steps.append(range(step, step + 1))

    def _keepers_in(self, state: StateCheck) -> dict[str, Keepers]:
        found = {}
        for (name, first), needed in zip_longest(state.keepers.items(), state.needed):
            new = Keepers(first, state.last_keepers.get(name, first), needed or first)
            old = self.keepers.get(name, new)
            if old.first < first or old.last > new.last:  # A rank that did not vote still has it.
                new = old | Keepers(first, new.last, new.needed if new.needed > first else 0)
            # Digests that were taken at other steps show no difference.
            stays = not state.searched and (old.first, old.last) == (new.first, new.last)
            found[name] = old if stays else new
        return found

    def note_saved(self, names: tuple[str, ...]) -> None:
        if names:
            both = dict.fromkeys([*self.saved, *names])
            self.saved = [x for at, x in enumerate(both) if at < _MOST_SAVED or x == READ]

    def _note_carried(self, step: int, state: StateCheck, *, is_judged: bool) -> None:
        if not state.names_all:
            self.older = max(self.older, step)
        if self._outdated:
            self.saved, self.unsaved, self._outdated = [], [], False
        named = [name for name in state.unsaved if not name.startswith(HARMLESS)]
        self.unjudged = self.unjudged - {*named} if is_judged else self.unjudged | {*named}
        cleared = {name for name in self.unjudged if HARMLESS + name in state.unsaved}
        self.unsaved = [x for x in dict.fromkeys([*self.unsaved, *named]) if x not in cleared]
        self.note_saved(state.saved)
        if named:
            self.clear_from = None
        elif state.searched and self.clear_from is None:
            self.clear_from = step
        if state.searched and not self.unsaved:
            self.bare = max(self.bare, step)
        if (state.searched and not self.saved) or self.last is None:
            self.untouched = max(self.untouched, step)

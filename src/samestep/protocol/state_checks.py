"""What the ledger's checks of the whole state have shown. It is a part of the `History`."""

from typing import NamedTuple

from samestep.core.carried import as_harmless, is_needed
from samestep.core.entries import StateCheck


class TurnedNan(NamedTuple):
    """A part of the state had no NaN on entering step `sound`, and had one on entering `step`."""

    name: str
    sound: int
    step: int


class StateChecks:
    def __init__(self) -> None:
        self.step = 0  # The last step on entering which the whole state was recorded,
        self.last: StateCheck | None = None  # and what was recorded.
        # The latest step from which a replay can be compared with the ledger both on a step's
        # results and on the whole state that follows them.
        self.provable = 0
        self.tidy_from = 0  # The step after the last one whose recorded state is not `tidy`.
        self.unsaved: list[str] = []  # The data that the program carries outside `state`, by name.
        self.unjudged: set[str] = set()  # Those that only a release up to 0.3 has named.
        self.bare = 0  # The last step at which a search found nothing that is `needed`.
        self.left_behind: list[str] = []  # What was `needed` by the job of which this is a fork.
        self._outdated = False  # Whether `unsaved` is that of a program that has been edited since.
        self.nans: list[TurnedNan] = []
        self._nan_names: set[str] | None = None  # Every key of the state that has held a NaN.

    @property
    def needed(self) -> list[str]:
        """Those of `unsaved` on which training may depend."""
        return list(filter(is_needed, self.unsaved))

    def note_edit(self) -> None:
        """An edited program has proved itself. Its workers' next report replaces `unsaved`."""
        self._outdated = True

    def note_fork(self, carried: tuple[str, ...]) -> None:
        self.left_behind, self.unsaved, self.nans = sorted({*self.needed, *carried}), [], []

    def note(self, step: int, state: StateCheck, last_run: int, *, is_judged: bool) -> None:
        """`last_run` is the last step that was committed and not skipped.

        `is_judged` says that the workers mark what is harmless.
        """
        if self._outdated:
            self.unsaved, self._outdated = [], False
        named = set(state.unsaved)
        self.unjudged = self.unjudged - named if is_judged else self.unjudged | named
        cleared = {name for name in self.unjudged if as_harmless(name) in named}
        self.unsaved = [name for name in self.unsaved if name not in cleared]
        self.unsaved += (name for name in state.unsaved if name not in self.unsaved)
        if state.searched and not self.needed:
            self.bare = max(self.bare, step)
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
            self.step, self.last = step, state

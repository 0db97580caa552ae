"""Where each step's commit is in the ledger, and its keys. It is a part of the `History`."""

from bisect import bisect_right
from collections.abc import Callable, Sequence

from samestep.core.entries import Commit, Entry

_LOOK_BACK = 1024  # Steps. No more commits than this are read to find one step's keys.


def distinct(names: Sequence[str]) -> tuple[str, ...]:
    """Numbers each name that repeats an earlier one, as key `k` of group `g` does the key `g/k`."""
    given, found = set(names), dict[str, None]()
    if len(given) == len(names):
        return tuple(names)
    for name in names:
        own, number = name, 1
        while own in found or (number > 1 and own in given):
            number += 1
            own = f"{name} ({number})"
        found[own] = None
    return tuple(found)


class CommitIndex:
    def __init__(self) -> None:
        self.keys: tuple[str, ...] = ()  # Those of the last commit.
        self._keys_since = 0  # The last step whose commit lists its keys.
        # The steps that listed keys which then stayed the same for `_LOOK_BACK` steps.
        self._lasting_keys: list[int] = []
        # For each run of commits with no other entry between them, its first step and index.
        self._streaks: list[tuple[int, int]] = []

    def add(self, step: int, index: int, keys: tuple[str, ...] | None) -> None:
        if not self._streaks or self.index_of(step) != index:
            self._streaks.append((step, index))
        if keys is not None:
            self.keys, self._keys_since = distinct(keys), step
        elif step - self._keys_since == _LOOK_BACK:
            self._lasting_keys.append(self._keys_since)

    def index_of(self, step: int) -> int:
        place = bisect_right(self._streaks, step, key=lambda streak: streak[0]) - 1
        first, index = self._streaks[place]
        return index + step - first

    def keys_at(self, step: int, read: Callable[[int], Entry]) -> tuple[str, ...]:
        """The names of a committed step's results. `read` gives the ledger's entry at an index.

        Keys may change at every step, so older ones are read from the ledger and not kept here.
        """
        if step >= self._keys_since:
            return self.keys
        lasting = [each for each in self._lasting_keys if each <= step]
        for each in [*range(step, max(step - _LOOK_BACK, -1), -1), *lasting[-1:]]:
            commit = read(self.index_of(each))
            assert isinstance(commit, Commit)
            if commit.keys is not None:
                return distinct(commit.keys)
        return ()

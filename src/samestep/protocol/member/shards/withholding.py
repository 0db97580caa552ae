"""Tells every machine whether any has a worker that withholds a slot. See `gate.py`.

Answers go up the voting teams to the first machine, and its own answer comes back down. A machine
first answers when it and all below it have the state. So a step in which nobody withholds takes
two messages for each machine, and the second says that all have the state.
"""

from collections.abc import Callable

from samestep.protocol.layout import vote_team


def _parent(place: int, machines: int) -> int:
    head = vote_team(place, machines)[0]
    return 0 if head == place else head


def _children(place: int, machines: int) -> list[int]:
    team = vote_team(place, machines)
    heads = range(len(team), machines, len(team)) if place == 0 else ()
    return [*team[1:], *heads] if place == team[0] else []


class Withholders:
    """`send(place, changes)` sends a `Withholding`. Each answer is a count, as in that message."""

    def __init__(self, place: int, machines: int, send: Callable[[int, int], None]) -> None:
        self._place, self._send = place, send
        self._parent, self._children = _parent(place, machines), _children(place, machines)
        self._here: bool | None = None
        self._below: dict[int, int] = {}  # By child.
        self._told: int | None = None  # The answer for this machine and all below it.
        self._of_all: int | None = None

    @property
    def all_have_state(self) -> bool:
        return self._of_all is not None

    @property
    def are_any(self) -> bool:
        return bool(self._here or (self._of_all or 0) % 2)

    def note_own(self, *, withholds: bool) -> None:
        """Call once this machine's workers have the state."""
        if withholds != self._here:
            self._here = withholds
            self._pass_up()

    def hear(self, place: int, changes: int) -> None:
        if place == self._parent:
            self._pass_down(changes)
        else:
            assert place in self._children
            self._below[place] = max(self._below.get(place, 0), changes)
            self._pass_up()

    def _pass_up(self) -> None:
        if self._here is None or len(self._below) < len(self._children):
            return
        changes = self._told or 0
        changes += (self._here or any(each % 2 for each in self._below.values())) != changes % 2
        if changes != self._told:
            self._told = changes
            self._send(self._parent, changes) if self._place else self._pass_down(changes)

    def _pass_down(self, changes: int) -> None:
        if self._of_all is None or changes > self._of_all:
            self._of_all = changes
            for child in self._children:
                self._send(child, changes)

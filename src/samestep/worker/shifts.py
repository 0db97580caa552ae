"""A step function may shift the state while it waits for a result, and then put it back.

A copy for a new worker is made wherever the donor waits, and must not have that shift. So a worker
looks for one in its first step. If it finds one, it copies the state before each later step.
"""

from collections.abc import Callable
from typing import Any

from samestep.core.errors import UsageError
from samestep.state.digest import survey
from samestep.transport.memory import Bytes


class Shifts:
    def __init__(self) -> None:
        self.unshifted: Bytes | None = None  # The state from before the running step function.
        self._is_found = False
        self._values: dict[Any, Any] = {}
        self._digests: dict[str, int] | None = None  # It is set while shifts are looked for.
        self._waits = 0

    def begin_body(self, values: dict[Any, Any], snapshot: Callable[[], Bytes]) -> None:
        if self._is_found:
            self.unshifted = snapshot()
        elif not self._waits:
            self._values, self._digests = values, survey(values).digests

    def note_wait(self) -> None:
        """It looks ever more rarely, since a step may wait once for each tensor."""
        if self._digests is None:
            return
        self._waits += 1
        if self._waits.bit_count() == 1 and not self._is_found:
            try:
                self._is_found = survey(self._values).digests != self._digests
            except UsageError:  # For now it has a value that cannot be saved.
                self._is_found = True

    def end_body(self) -> None:
        self._waits += self._digests is not None  # For the commit.
        self.unshifted = self._digests = None

"""The other programs that a worker runs after `join`, and the files that they may have written.

No hook sees what another program writes. So any file that changes while one runs is suspected.
This module imports only the standard library.
"""

import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress


class Tools:
    def __init__(self, on_suspect: Callable[[str], None]) -> None:
        self.have_run, self._on_suspect = False, on_suspect
        self._suspects: set[str] = set()
        self._times: dict[str, float] = {}  # As of the start of the first tool that may be running.
        self._bystanders: set[int] = set()  # The processes that were there before it.

    def one_starts(self, paths: Iterable[str]) -> None:
        self.have_run = True
        if not self._times:
            self._times, self._bystanders = {x: changed_at(x) for x in paths}, _processes()

    @contextmanager
    def awaiting(self, *_: object) -> Iterator[None]:
        """Put this around a wait for a tool. It may have left others in the background."""
        yield
        if self._times and not any(map(_is_ours, _processes() - self._bystanders)):
            self.have_ended()

    def have_ended(self) -> None:
        for path in filter(self.may_have_written, list(self._times)):
            self._suspects.add(path)
            self._on_suspect(path)
        self._times = {}

    def may_have_written(self, path: str) -> bool:
        return path in self._suspects or self._times.get(path, now := changed_at(path)) != now


def changed_at(path: str) -> float:
    try:
        return os.stat(path).st_ctime
    except OSError:
        return 0.0


def _processes() -> set[int]:
    return {int(each) for each in os.listdir("/proc") if each.isdecimal()}


def _is_ours(pid: int) -> bool:
    """Whether it is this worker's child or in its session, as a child's orphan is."""
    with suppress(OSError, ValueError), open(f"/proc/{pid}/stat", "rb") as facts:
        _, parent, _, session = facts.read().rpartition(b")")[2].split()[:4]
        return int(parent) == os.getpid() or int(session) == os.getsid(0)
    return False

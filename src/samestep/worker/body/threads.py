"""The program's other threads, which may contribute while one of them waits for a result."""

import threading
from typing import ClassVar


class Threads:
    """Make it as a run of the body begins, on the thread that runs it."""

    _callers: ClassVar[set[int]] = set()  # The ids of all that have contributed in this process.

    def __init__(self) -> None:
        self._older = others()

    def note_call(self) -> None:
        self._callers.add(threading.get_ident())

    def may_contribute(self) -> bool:
        """Whether one may be working for this step, and is not just in the background."""
        return any(
            not each.daemon or each not in self._older or each.ident in self._callers
            for each in others()
        )


def others() -> list[threading.Thread]:
    me = threading.current_thread()
    return [x for x in threading.enumerate() if x is not me and not is_ours(x)]


def is_ours(thread: threading.Thread) -> bool:
    return thread.name.startswith("samestep")

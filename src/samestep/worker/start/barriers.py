"""The barriers of Accelerate, which would do nothing in a process that sees no peers.

This module imports only the standard library, until a barrier is met.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from samestep.worker.start.patches import Patches


def install(calls: Patches) -> None:
    """Call it in a worker, before its program runs."""
    pid, rank, is_local_first = os.getpid(), os.environ["RANK"], os.environ["LOCAL_RANK"] == "0"

    def wait(_: Any = None) -> None:
        if os.getpid() == pid and threading.current_thread() is threading.main_thread():
            from samestep.worker.session import session

            session().pass_barrier()

    @contextmanager
    def in_turn(is_first: bool) -> Iterator[None]:
        if not is_first:
            wait()
        yield
        if is_first:
            wait()

    for name, method in {
        "wait_for_everyone": wait,
        "main_process_first": lambda _: in_turn(os.environ.get("RANK", rank) == "0"),
        "local_main_process_first": lambda _: in_turn(is_local_first),
    }.items():
        calls.instead("accelerate.state", f"PartialState.{name}", method)

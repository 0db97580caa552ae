"""Running the start of the program in a throwaway process, only to see what it imports.

It was meant to end before any effect, but Python's audit events do not show them all. See
`starting-workers.md`.
"""

import os
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

from samestep.worker.own_code import is_own

IDENTITY = "RANK", "LOCAL_RANK", "WORLD_SIZE", "SAMESTEP_AGENT_FD"  # `join` reads the last.
_EFFECTS = (  # How the names of Python's audit events begin.
    *("os.mkdir", "os.remove", "os.rmdir", "os.rename", "os.link", "os.symlink", "os.truncate"),
    *("os.system", "os.exec", "os.fork", "os.posix_spawn", "os.kill", "subprocess."),
    *("shutil.", "sqlite3.", "socket.bind", "socket.connect", "socket.send"),
)
_ending = threading.Event()


def rehearse(program: Callable[[], object], at_end: Callable[[], None]) -> NoReturn:
    def audit(event: str, details: tuple[Any, ...]) -> None:
        writes = event == "open" and details[2] & (os.O_WRONLY | os.O_RDWR)
        if (
            (writes or event.startswith(_EFFECTS))
            and not _ending.is_set()
            and not _importing_library()
        ):
            end(at_end)

    class Anonymous(type(os.environ)):  # type: ignore[misc]
        def __getitem__(self, name: str) -> object:
            return end(at_end) if name in IDENTITY else super().__getitem__(name)

        def items(self) -> object:  # tqdm looks through them for its own, as torch imports it.
            return {name: self[name] for name in self if name not in IDENTITY}.items()

    try:
        for stream in range(3):
            os.dup2(os.open(os.devnull, os.O_RDWR), stream)
        os.environ.update(dict.fromkeys(IDENTITY, ""))  # So that copying them all asks too.
        os.environ.__class__ = Anonymous
        sys.dont_write_bytecode = True
        sys.addaudithook(audit)
        program()
    finally:
        end(at_end)


def end(last: Callable[[], None]) -> NoReturn:
    """The program cannot catch this. Only `last` may still write."""
    _ending.set()
    try:
        last()
    finally:
        os._exit(0)


def _importing_library() -> bool:
    """What a library does as it is imported, it does in every standby too."""
    codes = (frame.f_code for frame, _ in traceback.walk_stack(sys._getframe()))
    module = next((code for code in codes if code.co_name == "<module>"), None)
    return module is not None and not is_own(module)

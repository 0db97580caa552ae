"""The file by which `samestep drain` gives notice to the agent that has locked a folder.

It needs no secret, no leader and no pid, so it also serves another container that has the folder.
"""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import DataError, UsageError, trying_to
from samestep.system.lock import is_locked

_FILE = "notice"
_LAST_COPIES = "last-copies"
_POLL_S = 0.2


def listen(folder: Path, hear: Callable[[float], None]) -> None:
    """Calls `hear` with each notice's seconds, on a thread, since the disk may hang."""
    file = folder / _FILE

    def watch() -> None:
        while True:
            time.sleep(_POLL_S)
            # The file is empty for a moment, and the agent's event loop may have closed.
            with suppress(OSError, ValueError, RuntimeError):
                if file.exists():
                    hear(float(file.read_text()) - time.time())
                    file.unlink()

    for each in file, folder / _LAST_COPIES:  # They are an earlier agent's.
        with suppress(OSError):
            each.unlink()
    threading.Thread(target=watch, name="notice", daemon=True).start()


def note_last_copies(folder: Path, warning: str) -> None:
    """Leaves word for `drain`, which holds even if the agent is killed. No text takes it back."""
    with suppress(OSError):
        if warning:
            (folder / _LAST_COPIES).write_text(warning)
        else:
            (folder / _LAST_COPIES).unlink()


def drain(folder: Path, within_s: float, patience_s: float) -> bool:
    """Returns once the agent has exited, or False if there is none.

    `folder` is the agent's own, or that of its launcher. Raises `DataError` if it must be kept.
    An agent that ends with the notice unread may be restarted, which is awaited for `patience_s`.
    """
    live = [each for each in sorted(folder.glob("agent-*/")) if is_locked(each)]
    if len(live) > 1:
        raise UsageError(f"{folder} has {len(live)} agents. Name one, as in --dir {live[0]}")
    if not live and ((folder / "run.json").exists() or not is_locked(folder)):
        return False
    home, end = live[0] if live else folder, time.time() + within_s
    with trying_to(f"give notice in {home}"):
        while not _offer(home, end) and _is_restarted(home, patience_s):
            pass
        if (word := home / _LAST_COPIES).exists():  # It is empty if the disk is full.
            raise DataError(word.read_text() or f"not all checkpoints were copied from {home}")
    return True


def _offer(home: Path, end: float) -> bool:
    """Keeps the notice there until the agent has ended. Returns whether it has taken one."""
    file, is_taken = home / _FILE, False
    file.write_text(repr(end))
    while True:
        is_live, is_there = is_locked(home), file.exists()
        is_taken |= not is_there
        if not is_live:
            file.unlink(missing_ok=True)
            return is_taken
        if not is_there:  # An agent that was starting has thrown it away.
            file.write_text(repr(end))
        time.sleep(_POLL_S / 2)


def _is_restarted(home: Path, patience_s: float) -> bool:
    give_up = time.monotonic() + patience_s
    while not (is_live := is_locked(home)) and time.monotonic() < give_up:
        time.sleep(_POLL_S / 2)
    return is_live

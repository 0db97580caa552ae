"""Appends to log files on a thread of its own, so that a full or hung disk holds nobody up."""

import atexit
import threading
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from samestep.system.trusted_files import open_no_link

MAX_BYTES = 32 << 20
"""A log of this size becomes NAME.1, in place of the last. The ledger may be on the same disk."""
_LAST_WAIT_S = 2.0


class LogFiles:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._unwritten: defaultdict[str, bytearray] = defaultdict(bytearray)
        self._changed, self._closed = threading.Condition(), False
        self._writer = threading.Thread(target=self._write, name="logs", daemon=True)
        self._writer.start()
        atexit.register(self.close)

    def append(self, name: str, data: bytes) -> None:
        """Any thread may call it. What the disk cannot take is dropped."""
        with self._changed:
            if len(unwritten := self._unwritten[name]) < MAX_BYTES:
                unwritten += data
            self._changed.notify()

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._changed.notify()
        self._writer.join(_LAST_WAIT_S)

    def _write(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._unwritten or self._closed)
                if not self._unwritten:
                    return
                data = self._unwritten.pop(name := next(iter(self._unwritten)))
            with suppress(OSError):
                self._folder.mkdir(parents=True, exist_ok=True)
                with open(path := self._folder / f"{name}.log", "ab", opener=open_no_link) as file:
                    file.write(data)
                    if file.tell() >= MAX_BYTES:
                        path.replace(f"{path}.1")

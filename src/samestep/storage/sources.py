"""The program's source files as they were first read, in a memory file that processes inherit.

`run` or `launch` makes that file, or else the agent does. It is a log of JSON lines, to which any
worker appends. The first line about a path wins, so no lock is needed. A worker loads this module
before its program may set variables, so it imports only the standard library.
"""

import fcntl
import json
import os
from contextlib import suppress
from pathlib import Path

from samestep.system.linux import memfd_create

VARIABLE = "SAMESTEP_SOURCES_FD"


def new_log() -> int:
    descriptor = memfd_create("sources")
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    return descriptor


def inherited_log() -> int:
    """The log that the parent process named in `VARIABLE`, or else a new one."""
    return int(os.environ.pop(VARIABLE, None) or new_log())


class Sources:
    def __init__(self, log: int) -> None:
        self._log, self._offset = log, 0
        self._content: dict[str, bytes] = {}
        self._paths: dict[str, list[str]] = {}

    def read(self, module: str, path: str) -> bytes:
        """What the file at this absolute path held when it was first read. Raises OSError."""
        if path not in self.paths(module):
            content = self._content[path] if path in self._content else Path(path).read_bytes()
            line = json.dumps([module, path, content.decode("latin-1")])
            os.write(self._log, f"\n{line}\n".encode())
            self._catch_up()
        return self._content[path]

    def paths(self, module: str) -> list[str]:
        """Where this module has been read from."""
        self._catch_up()
        return self._paths.get(module, [])

    def _catch_up(self) -> None:
        offset = self._offset
        news = os.pread(self._log, os.fstat(self._log).st_size - offset, offset)
        whole = news[: news.rfind(b"\n") + 1]
        for line in whole.splitlines():
            with suppress(ValueError):  # The line is empty, or its writer was killed.
                module, path, text = json.loads(line)
                self._content.setdefault(path, text.encode("latin-1"))
                self._paths.setdefault(module, []).append(path)
        self._offset = offset + len(whole)

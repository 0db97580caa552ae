"""What a launch knows of the program's files, in a memory file that its processes inherit.

`run` or `launch` makes that file, or else the agent does. It is a log of JSON lines, to which any
worker appends. The first line of a kind about a path wins, so no lock is needed. A worker loads
this module before its program may set variables, so it imports only the standard library.
"""

import fcntl
import json
import os
import time
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import Any

from samestep.system.linux import memfd_create

VARIABLE = "SAMESTEP_SOURCES_FD"


def new_log() -> int:
    descriptor = memfd_create("sources")
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    _append(descriptor, "launch", "", "", time.time())
    return descriptor


def inherited_log() -> int:
    """The log that the parent process named in `VARIABLE`, or else a new one."""
    return int(os.environ.pop(VARIABLE, None) or new_log())


def digest_of_source(content: bytes) -> int:
    return int.from_bytes(blake2b(content, digest_size=8).digest())


def _append(log: int, kind: str, module: str, path: str, value: object) -> None:
    os.write(log, f"\n{json.dumps([kind, module, path, value])}\n".encode())


class Sources:
    """Paths are absolute."""

    def __init__(self, log: int) -> None:
        self.launched_at = 0.0
        self.times: dict[str, float] = {}  # When each event of `note_time` first came.
        self.folders: set[str] = set()  # Those near the script, as of the launch.
        self.copies: dict[str, bytes] = {}  # Taken before anything asked for them.
        self.written: set[str] = set()  # By the program.
        self.made: dict[int, str] = {}  # The first paths of native code's new files, by identity.
        self.read_as_of: dict[str, int] = {}  # The `st_mtime_ns` of what native code has read.
        self.inputs: dict[str, dict[str, int]] = {}  # Their first digests, by how each was taken.
        self.forked: dict[str, int] = {}  # By name, the digests of what workers' forks have run.
        self.earlier: dict[
            str, bytes
        ] = {}  # What a rerun is to read from inputs that have changed.
        self.rewritten: dict[str, bytes] = {}  # Likewise for those that changed while a tool ran.
        self.log, self._offset = log, 0
        self._run: dict[str, bytes] = {}
        self._paths: dict[tuple[str, str], list[str]] = {}
        self.catch_up()

    def read(self, module: str, path: str, content: bytes | None = None) -> bytes:
        """What was first run from this path. That is `content`, or the file. Raises OSError."""
        self.catch_up()
        if path not in self._paths.get(("run", module), ()):
            content = self._run.get(path, content)
            content = Path(path).read_bytes() if content is None else content
            self._add("run", module, path, content.decode("latin-1"))
        return self._run[path]

    def copy(self, module: str, path: str) -> bytes:
        """What was first run from this path, or else its first copy. Raises OSError."""
        self.catch_up()
        if path not in self._run and path not in self.copies:
            self._add("copy", module, path, Path(path).read_bytes().decode("latin-1"))
        return self._run[path] if path in self._run else self.copies[path]

    def was_run(self, path: str) -> bool:
        return path in self._run

    def note_written(self, path: str) -> None:
        if path not in self.written:
            self._add("written", "", path, None)

    def note_time(self, event: str) -> None:
        if event not in self.times:
            self._add("time", event, "", time.time())

    def note_folders(self, folders: list[str]) -> None:
        if not self.folders:
            self._add("folders", "", "", folders)

    def note_forked(self, name: str, digest: int) -> None:
        if name not in self.forked:
            self._add("forked", name, "", digest)

    def note_earlier(self, path: str, content: bytes) -> None:
        self._add("earlier", "", path, content.decode("latin-1"))

    def note_rewritten(self, path: str, content: bytes) -> None:
        if path not in self.rewritten:
            self._add("rewritten", "", path, content.decode("latin-1"))

    def first_input(self, path: str, how: str, digest: int) -> int:
        self.catch_up()
        if how not in self.inputs.get(path, ()):
            self._add("input", how, path, digest)
        return self.inputs[path][how]

    def paths(self, module: str) -> list[str]:
        """Where this module has been run from, and its copies whose files have gone."""
        self.catch_up()
        copied = self._paths.get(("copy", module), ())
        gone = (each for each in copied if each not in self.written and not os.path.exists(each))
        return [*self._paths.get(("run", module), ()), *gone]

    def catch_up(self) -> None:
        """Reads what other processes have added."""
        offset = self._offset
        news = os.pread(self.log, os.fstat(self.log).st_size - offset, offset)
        whole = news[: news.rfind(b"\n") + 1]
        for line in whole.splitlines():
            with suppress(ValueError):  # The line is empty, or its writer was killed.
                self._apply(*json.loads(os.fsdecode(line)))
        self._offset = offset + len(whole)

    def _add(self, kind: str, module: str, path: str, value: object) -> None:
        _append(self.log, kind, module, path, value)
        self.catch_up()

    def _apply(self, kind: str, module: str, path: str, value: Any) -> None:
        if kind == "launch":
            self.launched_at = value
        elif kind == "time":
            self.times.setdefault(module, value)
        elif kind == "folders":
            self.folders.update(value)
        elif kind == "written":
            self.written.add(path)
        elif kind == "made":
            self.made[value] = path
        elif kind == "read":
            self.read_as_of.setdefault(os.path.normpath(path), value)
        elif kind == "forked":
            self.forked.setdefault(module, value)
        elif kind == "earlier":
            self.earlier.setdefault(path, value.encode("latin-1"))
        elif kind == "rewritten":
            self.rewritten.setdefault(path, value.encode("latin-1"))
        elif kind == "input":
            self.inputs.setdefault(path, {}).setdefault(module, value)
        else:
            (self._run if kind == "run" else self.copies).setdefault(path, value.encode("latin-1"))
            self._paths.setdefault((kind, module), []).append(path)

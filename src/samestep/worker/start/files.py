"""Which version of each of the program's files a worker gets, and which ones have been edited.

A module is copied at the launch, or else when it is first imported, and all workers run that copy.
But a file that the program itself has written is meant to be read as it is. Small text files that
are read before `join`, such as settings, cannot be given from a copy, so an edit of one is refused.
This module imports only the standard library. See journal/one-program.md.
"""

import os
import sys
import time
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import Any

from samestep.core.errors import UsageError
from samestep.storage.sources import Sources
from samestep.system.own_code import is_own_file
from samestep.worker.start.reach import folders_around, modules_reached, neighbours

_LARGEST_INPUT = 1 << 20
_MOST_INPUTS = 100  # Their names travel in every heartbeat.
_MOST_WRITES = 10_000
_SYSTEM = "/proc/", "/sys/", "/dev/", "/run/", "/var/run/"
_STDLIB, _SAMESTEP = os.path.dirname(os.__file__) + "/", f"{Path(__file__).parents[2]}/"
_EVENTS = frozenset(("open", "os.rename", "os.system", "subprocess.Popen"))


class Files:
    def __init__(self, sources: Sources, script: str, package: str, arguments: list[str]) -> None:
        """`script` is an absolute path. Raises OSError if it cannot be read."""
        self.code: dict[str, int] = {}  # A digest of each own file that has been run so far.
        self.late: dict[str, int] = {}  # Those of them that `join` could not foresee.
        self.inputs: dict[str, int] = {}
        self.altered: set[str] = set()  # Files that were edited between launch and reading.
        self._sources, self._script, self._package = sources, script, package
        self._directory, self._named = os.getcwd(), set(map(os.path.abspath, arguments))
        self._began_at = self._joined_at = float("inf")
        self._edited: list[str] = []
        self._foreseen: set[str] = set()
        self._writes, self._has_spawned, self._is_busy = 0, False, False

    def copy(self) -> None:
        """Call at the launch. A copy of a file that is never imported does no harm."""
        reached = self._reached(folders_around(self._script))
        for module, path in neighbours(reached):
            with suppress(OSError):
                self._sources.copy(module, path)

    def watch(self) -> None:
        """Call in a worker, just before its program begins."""
        self._began_at = time.time()

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if event in _EVENTS and not self._is_busy:
                self._is_busy = True
                try:
                    with suppress(OSError, ValueError):
                        self._note(event, arguments)
                finally:
                    self._is_busy = False

        sys.addaudithook(hook)

    def joined(self) -> dict[str, int]:
        """The digests of the files that the script can reach. They are the same on every rank."""
        if self._edited:
            raise _edited(self._edited[0], "the first workers read it")
        reached = self._reached([])
        self._joined_at, self._foreseen = time.time(), set(reached.values())
        found: dict[str, int] = {}
        for module, path in reached.items():
            if path in self._sources.copies and self._changed_at(path) > self._began_at:
                self._sources.note_written(path)  # It may have been made by another process.
            if self._sources.was_run(path) or path not in self._sources.written:
                found |= self._digested(module, path, self._sources.copy(module, path))
        return found

    def read(self, module: str, path: str) -> bytes:
        """The source that the module runs from. Raises OSError."""
        sources, is_late = self._sources, self._joined_at < float("inf")
        sources.catch_up()
        content = None
        if not sources.was_run(path):
            changed_at, copy = self._changed_at(path), sources.copies.get(path)
            # Before `join`, a program may well have its modules made by another process.
            is_made = path in sources.written or self._began_at < changed_at < self._joined_at
            if is_late and not is_made and changed_at > sources.launched_at:
                if copy is None and self._lies_with_program(path) and not self._has_spawned:
                    raise _edited(path, "the job was launched")
                if copy is not None and self._has_spawned and copy != Path(path).read_bytes():
                    raise _edited(path, "the job was launched")
            content = None if is_made else copy
        source = sources.read(module, path, content)
        self.code |= self._digested(module, path, source)
        is_users = self._lies_with_program(path) and path not in sources.written
        if is_late and is_users and path not in self._foreseen:
            self.late = self.late | digested(module, path, source)
        return source

    def _reached(self, further: list[str]) -> dict[str, str]:
        script = self._sources.read("__main__", self._script)
        found = modules_reached(script, self._package, self._sources.copy, further)
        return {"__main__": self._script} | found

    def _digested(self, module: str, path: str, source: bytes) -> dict[str, int]:
        digest = digested(module, path, source)
        if self._is_altered(path):
            self.altered.update(digest)
        return digest

    def _is_altered(self, path: str) -> bool:
        is_own_work = path in self._sources.written
        return not is_own_work and self._changed_at(path) > self._sources.launched_at

    @staticmethod
    def _changed_at(path: str) -> float:
        try:
            return os.stat(path).st_ctime
        except OSError:
            return 0.0

    def _note(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("os.system", "subprocess.Popen"):
            self._has_spawned |= self._joined_at < float("inf") and is_own_file(_caller())
            return
        if isinstance(file := arguments[event == "os.rename"], int):
            return
        path = os.path.abspath(os.fsdecode(file))
        if path.startswith(_SYSTEM) or path.endswith(".pyc"):
            return
        if event == "os.rename" or arguments[2] & (os.O_WRONLY | os.O_RDWR):
            self._note_write(path)
        elif self._joined_at == float("inf") and len(self.inputs) < _MOST_INPUTS:
            caller = _caller()
            is_near = path in self._named or self._lies_with_program(path)
            is_wanted = not caller.startswith(_SAMESTEP) and (is_near or is_own_file(caller))
            if is_wanted and not path.endswith(".py") and is_own_file(path):
                self._note_input(path)

    def _note_write(self, path: str) -> None:
        sources = self._sources
        self._writes += path not in sources.written
        if self._writes < _MOST_WRITES or path in sources.inputs or path.endswith(".py"):
            sources.note_written(path)

    def _note_input(self, path: str) -> None:
        name = ascii(path.removeprefix(f"{self._directory}/"))[1:-1]
        if name in self.inputs or not os.path.isfile(path):  # Reading a pipe would drain it.
            return
        if os.path.getsize(path) > _LARGEST_INPUT or b"\0" in (text := Path(path).read_bytes()):
            return
        first = self._sources.first_input(path, digest := _digest(text))
        if path not in self._sources.written:
            self.inputs[name] = digest
            self._edited += [path] * (first != digest)
            if self._is_altered(path):
                self.altered.add(name)

    def _lies_with_program(self, path: str) -> bool:
        """Hidden folders do not count, since libraries keep their caches there."""
        roots = self._directory, os.path.dirname(self._script)
        inside = (path.removeprefix(root) for root in roots if path.startswith(f"{root}/"))
        return any("/." not in os.path.dirname(each) for each in inside)


def digested(module: str, path: str, source: bytes) -> dict[str, int]:
    """The digest of a module's source, under a name that is the same on every machine."""
    depth = module.count(".") + 1 + path.endswith("/__init__.py")
    name = os.fsencode("/".join(Path(path).parts[-depth:])).decode(errors="replace")
    return {name: _digest(source)}


def _digest(content: bytes) -> int:
    return int.from_bytes(blake2b(content, digest_size=8).digest())


def _caller() -> str:
    """The file of the code that made the audited call, perhaps by way of the standard library."""
    frame = sys._getframe(3)
    while frame.f_back and _is_standard(frame.f_code.co_filename):
        frame = frame.f_back
    return frame.f_code.co_filename


def _is_standard(file: str) -> bool:
    return file.startswith(("<frozen ", _STDLIB)) and "/site-packages/" not in file


def _edited(path: str, since: str) -> UsageError:
    return UsageError(
        f"{path} has changed since {since}, so this worker would not run the job's program. Undo "
        "the change, or keep it, and run the same command again"
    )

"""Hears of each file that is about to be emptied, replaced or deleted before the loop.

It hears Python's own calls, and the native writers of weights. See `storage.former_files`.
Of a subprocess it knows only which of the files that its command names have changed while it ran.
"""

import atexit
import os
import re
import shlex
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from samestep.storage.former_files import VARIABLE, FormerFiles
from samestep.system import audit
from samestep.system.late_imports import around_import
from samestep.worker.skipping.again import SecondStart
from samestep.worker.start.patches import Patches
from samestep.worker.start.program import Program

# These are looked up at each save, so it does not matter how the program has imported its own.
_NATIVE_WRITERS = {
    "torch.serialization": "_open_zipfile_writer",
    "torch.jit._script": "RecursiveScriptModule.save",
    "safetensors.torch": "serialize_file",
    "safetensors.numpy": "serialize_file",
}
_SPAWNS = "os.system", "subprocess.Popen"
_MOST_WORDS = 100  # Of a command.


class Overwrites:
    def __init__(self) -> None:
        self._named: dict[str, tuple[int, int] | None] = {}  # By the subprocesses that run now.
        self._former: FormerFiles | None = None
        self._since, self._patches, self._pid = time.time(), Patches(), os.getpid()

    def watch(self, state_bytes: int) -> None:
        """Call at the end of `join`, if the job has committed steps."""
        self._largest_export = 4 * state_bytes + (16 << 20)  # A command may also name a corpus.
        if (program := Program.running) and program.former_files:
            folder, self._since = program.former_files, program.sources.launched_at
        elif hasattr(sys.modules["__main__"], "__file__"):  # A notebook outlives its job.
            try:
                folder = os.environ.pop(VARIABLE, "") or tempfile.mkdtemp(prefix="samestep-")
            except OSError:
                return
            atexit.register(self.end, has_failed=True)
        else:
            return
        self._former = FormerFiles(Path(folder).resolve())
        audit.listen(("open", "os.rename", "os.remove"), self._hear)
        audit.listen(_SPAWNS, self._hear_spawn)
        self._patches.around("os", "system", self._awaiting)
        self._patches.around("subprocess", "Popen.wait", self._awaiting)
        for module, name in _NATIVE_WRITERS.items():
            self._patches.around(module, name, self._saving)
            if module not in sys.modules:
                around_import(module, self._importing)
        self._patches.apply()

    @property
    def for_successor(self) -> dict[str, str]:
        """The variables for a process that is to replace this one."""
        return {VARIABLE: str(self._former.folder)} if self._former else {}

    def stop(self) -> None:
        """The program has come to its loop."""
        if former := self._former:
            former.close()
            self.end(has_failed=False)

    def end(self, *, has_failed: bool) -> None:
        """With no launcher, this process does the agent's part."""
        former, self._former = self._former, None
        if former and not Program.running and os.getpid() == self._pid:
            if not has_failed:
                former.clear()
            for line in former.put_back():
                print(f"samestep: {line}", file=sys.stderr)

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        match self._former and event, arguments:
            case "open", (path, _, flags) if flags & os.O_TRUNC:
                self._keep(path, in_place=True)
            case "os.remove", (path, folder):
                self._keep(path, folder)
            case "os.rename", (old, new, old_folder, new_folder):
                self._keep(old, old_folder)
                self._keep(new, new_folder)

    def _hear_spawn(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not (former := self._former):
            return
        command, folder = (arguments[0], None) if event == "os.system" else arguments[1:3]
        for word in _words(command):
            with suppress(OSError, ValueError, TypeError):
                path = os.path.realpath(os.path.join(os.fsdecode(folder or ""), word))
                if os.path.getsize(path) <= self._largest_export and (
                    SecondStart.current.skips
                    or former.hold(path, older_than=self._since, in_place=True)
                ):
                    self._named[path] = _version(path)

    @contextmanager
    def _awaiting(self, *_: object) -> Iterator[None]:
        try:
            yield
        finally:
            named, self._named = self._named, {}
            for path, version in named.items():
                if (former := self._former) and _version(path) != version:
                    (former.forget if SecondStart.current.skips else former.mark)(path)

    @contextmanager
    def _saving(self, *arguments: object) -> Iterator[None]:
        for each in arguments:
            sys.audit(audit.NATIVE_WRITE, each)
            self._keep(each, in_place=True)
        yield

    @contextmanager
    def _importing(self) -> Iterator[None]:
        yield
        self._patches.apply()

    def _keep(self, given: object, folder: int = -1, *, in_place: bool = False) -> None:
        if not ((former := self._former) and isinstance(given, str | bytes | os.PathLike)):
            return
        with suppress(OSError, ValueError):
            path = os.path.join(f"/proc/self/fd/{folder}" * (folder >= 0), os.fsdecode(given))
            # A file that is opened is written through a link, and one that is renamed replaces it.
            above, name = os.path.split(os.path.realpath(path) if in_place else path)
            path = os.path.join(os.path.realpath(above), name)
            if path.startswith(f"{former.folder}/") or "/__pycache__/" in path:
                return
            if SecondStart.current.skips:  # It has the last state, so what it writes stands.
                former.forget(path)
            else:
                former.keep(path, older_than=self._since, in_place=in_place)


def _version(path: str) -> tuple[int, int] | None:
    with suppress(OSError):
        status = os.stat(path)
        return status.st_ino, status.st_mtime_ns
    return None


def _words(command: Any) -> list[str]:
    """All that may be a path, in a shell's line or in a list of arguments."""
    words: list[str] = []
    for each in (command if isinstance(command, list | tuple) else [command])[:_MOST_WORDS]:
        with suppress(ValueError, TypeError):
            text = os.fsdecode(each)
            words += [text, *re.findall(r"""[^\s<>|&;=,()'"]+""", text)]
            words += shlex.split(text)
    return list(dict.fromkeys(words))[:_MOST_WORDS]

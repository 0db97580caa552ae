"""Hears of each file that is about to be written, replaced or deleted before the loop.

It hears Python's own calls, and the native writers of weights. See `storage.former_files`.
"""

import atexit
import os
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
from samestep.system.written_files import written_files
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


class Overwrites:
    def __init__(self) -> None:
        self._former: FormerFiles | None = None
        self._since, self._patches, self._pid = time.time(), Patches(), os.getpid()
        self._heard: set[str] = set()
        self._offsets: dict[tuple[int, str], int] = {}  # Of the files that were open in `join`.

    def watch(self) -> None:
        """Call at the end of `join`, if the job has committed steps."""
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
        self._former, self._offsets = FormerFiles(Path(folder).resolve()), _offsets()
        audit.listen(("open", "os.rename", "os.remove"), self._hear)
        for module, name in _NATIVE_WRITERS.items():
            self._patches.around(module, name, self._saving)
            if module not in sys.modules:
                around_import(module, self._importing)
        self._patches.apply()

    @property
    def written(self) -> list[str]:
        """The files that are there now, and that the program has written since `join`."""
        moved = (x[1] for x, offset in _offsets().items() if self._offsets.get(x, 0) != offset)
        return sorted(filter(os.path.isfile, self._heard.union(moved))) if self._former else []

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
            case "open", (path, _, flags) if flags & (os.O_WRONLY | os.O_CREAT):
                self._note(path, in_place=True)
            case "os.remove", (path, folder):
                self._keep(path, folder)
            case "os.rename", (old, new, old_folder, new_folder):
                self._keep(old, old_folder)
                self._keep(new, new_folder)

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

    def _note(self, given: object, folder: int = -1, *, in_place: bool) -> str | None:
        """Returns the path, unless it is none of the program's."""
        if not ((former := self._former) and isinstance(given, str | bytes | os.PathLike)):
            return None
        with suppress(OSError, ValueError):
            path = os.path.join(f"/proc/self/fd/{folder}" * (folder >= 0), os.fsdecode(given))
            # A file that is opened is written through a link, and one that is renamed replaces it.
            above, name = os.path.split(os.path.realpath(path) if in_place else path)
            path = os.path.join(os.path.realpath(above), name)
            if not (path.startswith(f"{former.folder}/") or "/__pycache__/" in path):
                self._heard.add(path)
                return path
        return None

    def _keep(self, given: object, folder: int = -1, *, in_place: bool = False) -> None:
        if (former := self._former) and (path := self._note(given, folder, in_place=in_place)):
            if SecondStart.current.skips:  # It has the last state, so what it writes stands.
                former.forget(path)
            else:
                former.keep(path, older_than=self._since, in_place=in_place)


def _offsets() -> dict[tuple[int, str], int]:
    found = {}
    for descriptor, path in written_files().items():
        with suppress(OSError):  # Another thread may have closed it.
            found[descriptor, path] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return found

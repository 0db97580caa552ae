"""Which version of each of the program's files a worker gets, and which ones have been edited.

A module is copied at the launch, or else when it is first imported, and all workers run that copy.
But a file that the program itself has written is meant to be read as it is. Other files that are
read before `join`, such as settings, cannot be given from a copy, so an edit of one is refused.
But a text that changed while the program's subprocess ran is given as it was, where that can be.
A file that a library reads elsewhere may be a credential, so it is known only by a stamp.
This module imports only the standard library. See journal/one-program.md.
"""

import io
import os
import re
import sys
import time
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from itertools import chain, islice
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

from samestep.core.errors import UsageError
from samestep.storage.sources import Sources, new_log
from samestep.storage.sources import digest_of_source as _digest
from samestep.system import audit, opens
from samestep.system.own_code import is_own_file
from samestep.worker.start import earlier_inputs, patches
from samestep.worker.start.reach import folders_around, modules_reached, neighbours
from samestep.worker.start.tools import Tools, changed_at

_LARGEST_TEXT = 1 << 20
_LARGEST_READ = 64 << 20  # A larger input is known by its size and time.
_MOST_NAMED = 100  # Of each kind of input. Names travel in every heartbeat, so the rest share one.
_LARGEST_UNNAMED = 4096  # `_LARGEST_READ` for those, which may be all the shards of a corpus.
_MOST_WRITES = 10_000
_MOST_UNFINISHED = 64  # Of native code's new files, so many are watched for a rename.
_TICK_S = 0.02  # Files get their times from a coarser clock.
_SYSTEM = "/proc/", "/sys/", "/dev/", "/run/", "/var/run/"
# Libraries keep caches, credentials and loggers' databases in these, which are meant to change.
_OF_LIBRARIES = re.compile(r"^/(etc|usr|var/(cache|lib))/|/\.|/krb5cc|\.(db|sqlite3?)(-\w+)?$")
_TABLES = ".csv", ".tsv", ".jsonl"
# `load_state` reads these from C, and coordinators write them.
_LEDGER = "/ledger.sqlite", "/ledger.sqlite-wal", "/ledger.sqlite-shm"
_STDLIB, _SAMESTEP = os.path.dirname(os.__file__) + "/", f"{Path(__file__).parents[2]}/"
_EVENTS = frozenset(("open", "os.rename", "os.system", "subprocess.Popen"))


class _Input(NamedTuple):
    digest: int
    first: int  # The digest when this launch first read it.
    paths: set[str]  # A write to any of them changes it.
    is_altered: bool


class Files:
    def __init__(self, sources: Sources, script: str, package: str, arguments: list[str]) -> None:
        """`script` is an absolute path. Raises OSError if it cannot be read."""
        self.code: dict[str, int] = {}  # A digest of each own file that has been run so far.
        self.texts: dict[tuple[str, str], bytes] = {}  # All that have a digest, by module and path.
        self.inputs: dict[str, int] = {}
        self.altered: dict[str, int] = {}  # See `Start`.
        self._stamps: dict[str, int] = {}  # By path. See `Joined`.
        self._began_at = 0.0
        self._sources, self._script, self._package = sources, script, package
        self._directory, self._named = os.getcwd(), set(map(os.path.abspath, arguments))
        self._input_paths: dict[str, set[str]] = {}
        self._writes, self._has_joined, self._is_busy = 0, False, False
        self._late: dict[str, int] = {}  # Those of `code` that were first run after `join`.
        self._counts = Counter[str]()  # Of the inputs, by their kind.
        self._unnamed: dict[str, _Input] = {}
        self._written_inputs: tuple[int, tuple[str, ...]] = 0, ()  # As of so many written files.
        self._tools, self._pid = Tools(self._keep_for_successors), 0
        self._first_texts: dict[str, bytes] = {}  # Of the inputs, as this launch first read them.
        self._served: set[str] = set()  # The inputs that were read from `Sources.rewritten`.
        self._stop_serving: Callable[[], None] = lambda: None
        self._spelled: dict[bytes, bool] = {}
        self._native_reads: Sources | None = None  # From the program's beginning until `join`.
        self._unfinished, self._made = deque[int](maxlen=_MOST_UNFINISHED), 0

    def copy(self) -> None:
        """Call at the launch. A copy of a file that is never imported does no harm."""
        self._sources.note_folders(folders := folders_around(self._script))
        for module, path in neighbours(self._reached(folders)):
            with suppress(OSError):
                self._sources.copy(module, path)

    def watch(self, calls: patches.Patches) -> None:
        """Call in a worker, just before its program begins."""

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if not self._is_busy:
                self._is_busy = True
                try:
                    with suppress(OSError, ValueError):
                        self._note(event, arguments)
                finally:
                    self._is_busy = False
            if event in ("open", "os.rename") and not isinstance(arguments[0], int):
                opens.ignore_next()

        self._began_at = time.time()
        self._sources.catch_up()
        if self._sources.earlier:
            earlier_inputs.serve(self._earlier_content)
        elif self._sources.rewritten:
            self._stop_serving = earlier_inputs.serve(self._earlier_content)
        self._native_reads = Sources(new_log())
        opens.listen(read_log=self._native_reads.log, write_log=self._sources.log)
        audit.listen(_EVENTS, hook)
        calls.around("os", "system", self._tools.awaiting)
        calls.around("subprocess", "Popen.wait", self._tools.awaiting)

    def joined(self) -> dict[str, int]:
        """The digests of the files that the script can reach. They are the same on every rank."""
        found: dict[str, int] = {}
        sources = self._sources
        for module, path in self._reached([]).items():
            if self._may_be_a_tools(path) and not sources.was_run(path):
                sources.read(module, path)
            if sources.was_run(path) or path not in sources.written:
                found |= self._digested(module, path, sources.copy(module, path))
        self._note_native_reads()
        self._stop_serving()
        for path in sorted(self._served):  # One that was also read as it is now stays an edit.
            if (name := self._name(path)) not in self._input_paths:
                digest = _digest(self._first_texts[path])
                self._add_input(name, _Input(digest, digest, _paths_to(path), False))
        if self._unnamed:
            self._add_input(*_as_one(self._unnamed))
        self._has_joined, self._pid = True, os.getpid()
        sources.note_time("join")
        return found

    def read(self, module: str, path: str) -> bytes:
        """The source that the module runs from. Raises OSError."""
        sources = self._sources
        sources.catch_up()
        content = None
        if not (sources.was_run(path) or path in sources.written or self._may_be_a_tools(path)):
            content = sources.copies.get(path)
            if self._has_joined and self._is_altered(path) and self._is_in_doubt(path, content):
                raise UsageError(
                    f"{path} has changed since the job was launched, so this worker would not run "
                    "the job's program. Undo the change, or keep it, and run the same command again"
                )
        source = sources.read(module, path, content)
        self.code |= self._digested(module, path, source)
        is_near = self._lies_with_program(path)
        if self._has_joined and (is_near or path not in sources.written):
            self._late = self._late | digested(module, path, source)
            if os.getpid() != self._pid:  # A preparer has no vote of its own.
                roots = [os.path.dirname(self._script)] if is_near else sys.path
                names = (path.removeprefix(f"{os.path.abspath(root)}/") for root in roots)
                sources.note_forked(self._name(min(names, key=len, default=path)), _digest(source))
        return source

    def step_ended(self) -> None:
        self._tools.have_ended()

    def late_code(self) -> dict[str, int]:
        """The modules that this worker, or a fork on its machine, has first run after `join`."""
        self._sources.catch_up()
        return self._sources.forked | self._late

    def written_inputs(self) -> tuple[str, ...]:
        """Other machines cannot see who writes these, and must not take that for an edit."""
        self._follow_renames()
        written, paths = self._sources.written, self._input_paths
        if self._written_inputs[0] != len(written):
            unnamed = (name for name, each in self._unnamed.items() if each.paths & written)
            names = (*(x for x in paths if paths[x] & written), *islice(unnamed, _MOST_NAMED))
            self._written_inputs = len(written), tuple(dict.fromkeys(names))
        return self._written_inputs[1]

    def stamps(self) -> dict[str, int]:
        """Of the files that were read before `join`, and are neither inputs nor its own work."""
        sources = self._sources
        return {
            self._name(path): stamp
            for path, stamp in self._stamps.items()
            if not (_paths_to(path) & sources.written or opens.identity(path) in sources.made)
        }

    def input_texts(self) -> tuple[bytes, ...]:
        return tuple(x for path, x in self._first_texts.items() if self._name(path) in self.inputs)

    def reached_sources(self) -> list[bytes]:
        return [self._sources.copy(*each) for each in self._reached([]).items()]

    def _keep_for_successors(self, path: str) -> None:
        if path in self._first_texts:
            self._sources.note_rewritten(path, self._first_texts[path])

    def _earlier_content(self, path: str) -> bytes | None:
        sources = self._sources
        if path in sources.written:
            return None
        if self._has_joined or path not in sources.rewritten:
            return sources.earlier.get(path)
        self._counts["text"] += path not in self._served
        self._served.add(path)
        return self._first_texts.setdefault(path, sources.rewritten[path])

    def _may_be_a_tools(self, path: str) -> bool:
        """Whether it changed as the first workers started, after they had run another program."""
        times = self._sources.times
        return times.get("spawn", inf) - _TICK_S < changed_at(path) < times.get("join", inf)

    def _is_in_doubt(self, path: str, copy: bytes | None) -> bool:
        """Whether an edit of this module, which has changed, cannot be told from its making."""
        if copy is not None:
            return self._tools.may_have_written(path) and copy != Path(path).read_bytes()
        # All that lay beside the script was copied. So a file there is new, as in a new folder.
        folders = self._sources.folders - {os.path.dirname(self._script), self._directory}
        inner = (each for each in folders if self._lies_with_program(f"{each}/"))
        return not self._tools.have_run and any(path.startswith(f"{each}/") for each in inner)

    def _reached(self, further: list[str]) -> dict[str, str]:
        script = self._sources.read("__main__", self._script)
        found = modules_reached(script, self._package, self._sources.copy, further)
        return {"__main__": self._script} | found

    def _digested(self, module: str, path: str, source: bytes) -> dict[str, int]:
        digest = digested(module, path, source)
        self.texts[module, path] = source
        if self._is_altered(path):
            self.altered |= digest
        return digest

    def _is_altered(self, path: str) -> bool:
        is_own_work = path in self._sources.written
        return not is_own_work and changed_at(path) > self._sources.launched_at

    def _note(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("os.system", "subprocess.Popen"):
            if is_own_file(_caller()):
                if self._has_joined:
                    copied = list(self._sources.copies)
                    modules = (x for x in copied if not self._sources.was_run(x))
                    self._tools.one_starts(chain(modules, self._first_texts))
                self._sources.note_time("spawn")
            return
        if isinstance(file := arguments[event == "os.rename"], int):
            return
        path = os.path.abspath(os.fsdecode(file))
        if path.startswith(_SYSTEM) or path.endswith(".pyc"):
            return
        if event == "os.rename" or arguments[2] & (os.O_WRONLY | os.O_RDWR):
            # A file that is renamed replaces a link, and one that is opened is written through it.
            folder, name = os.path.split(path)
            real = os.path.realpath(path if event == "open" else folder)
            real = real if event == "open" else os.path.join(real, name)
            end = "/" if event == "os.rename" and os.path.isdir(arguments[0]) else ""
            for each in {path, real}:
                self._note_write(each + end)
        elif not self._has_joined and not (caller := _caller()).startswith(_SAMESTEP):
            self._note_read(path, is_direct=is_own_file(caller))

    def _note_read(self, path: str, *, is_direct: bool, as_of: int | None = None) -> None:
        if path.endswith(".py") or not is_own_file(path) or not os.path.isfile(path):
            return  # Reading a pipe would drain it.
        is_wanted = is_direct or path in self._named or self._lies_with_program(path)
        # A text that a library reads elsewhere may be a credential, which is meant to change.
        if is_wanted or (
            (not _OF_LIBRARIES.search(path) or self._is_spelled(path))
            and (path.endswith(_TABLES) or not _is_text(path))
        ):
            self._note_input(path, as_of)
        elif path not in self._stamps:
            self._stamps[path] = self._stamp(path, as_of)

    def _stamp(self, path: str, as_of: int | None) -> int:
        status, sources = os.stat(path), self._sources
        facts = as_of or status.st_mtime_ns, status.st_size, status.st_ino
        stamp = _digest(repr(facts).encode())
        # One that is newer than its first reader is the answer of a tool which that has run.
        is_altered = sources.launched_at < status.st_ctime < self._began_at - _TICK_S
        at_launch = sources.first_input(path, "stamp", 0 if is_altered else stamp)
        return 0 if stamp == at_launch else stamp

    def _is_spelled(self, path: str) -> bool:
        """Whether the program or its arguments name this file, or its folder below the top."""
        name = os.fsencode(os.path.dirname(path) if path.count("/") > 2 else path)
        if name not in self._spelled:
            script = self._sources.read("__main__", self._script)
            texts = script, *map(os.fsencode, self._named), *self._sources.copies.values()
            self._spelled[name] = any(name in text for text in texts)
        return self._spelled[name]

    def _note_native_reads(self) -> None:
        if (reads := self._native_reads) is None:
            return
        opens.ignore_reads()
        reads.catch_up()
        os.close(reads.log)
        self._native_reads = None
        for path, as_of in reads.read_as_of.items():
            if not path.startswith(_SYSTEM) and not path.endswith(_LEDGER):
                with suppress(OSError):
                    self._note_read(path, is_direct=False, as_of=as_of)

    def _follow_renames(self) -> None:
        """Notes the inputs whose place a new file of native code's has taken."""
        made = self._sources.made
        self._unfinished.extend([*islice(reversed(made), len(made) - self._made)][::-1])
        self._made = len(made)
        for moved in [each for each in self._unfinished if opens.identity(made[each]) != each]:
            self._unfinished.remove(moved)
            folder = os.path.dirname(made[moved])
            for path in set[str]().union(*self._input_paths.values()):
                if os.path.dirname(path) == folder and opens.identity(path) == moved:
                    self._sources.note_written(path)

    def _note_write(self, path: str) -> None:
        sources = self._sources
        self._writes += path not in sources.written
        if self._writes < _MOST_WRITES or path in sources.inputs or path.endswith(".py"):
            sources.note_written(path)

    def _note_input(self, path: str, as_of: int | None) -> None:
        name = self._name(path)
        if name in self._input_paths or name in self._unnamed:
            return
        size = (status := os.stat(path)).st_size
        is_named = self._counts[kind := "text" if _is_text(path) else "other"] < _MOST_NAMED
        is_read = size <= (_LARGEST_READ if is_named else _LARGEST_UNNAMED)
        content = _as_it_is(path) if is_read else b"%r" % ((size, status.st_mtime),)
        if is_gone := size and as_of not in (None, status.st_mtime_ns):  # What the program read.
            content = b"%r" % as_of
        how = "content" if is_read else "time"
        first = self._sources.first_input(path, how, digest := _digest(content))
        if is_named and kind == "text" and digest == first and not is_gone:
            self._first_texts[path] = content
        if self._may_be_a_tools(path) or opens.identity(path) in self._sources.made:
            self._sources.note_written(path)
        found = _Input(digest, first, _paths_to(path), self._is_altered(path))
        is_edited = first != digest and not found.paths & self._sources.written
        self._counts.update([kind, *["edited"] * is_edited])
        if not is_named:
            self._unnamed[name] = found
        if is_named or (is_edited and self._counts["edited"] <= _MOST_NAMED):
            self._add_input(name, found)

    def _add_input(self, name: str, found: _Input) -> None:
        self._input_paths[name] = found.paths
        if not found.paths & self._sources.written:
            self.inputs[name] = found.digest
            if found.first != found.digest or found.is_altered:
                self.altered[name] = found.first

    def _name(self, path: str) -> str:
        return ascii(path.removeprefix(f"{self._directory}/"))[1:-1]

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


def _as_one(inputs: dict[str, _Input]) -> tuple[str, _Input]:
    """Ranks that read other files get another name, and so are not compared."""
    names, found = zip(*sorted(inputs.items()), strict=True)
    name = f"one of {len(names):,} files such as {names[0]} ({_digest(repr(names).encode()):x})"
    digest = _digest(repr([each.digest for each in found]).encode())
    first = _digest(repr([each.first for each in found]).encode())
    paths = set[str]().union(*(each.paths for each in found))
    return name, _Input(digest, first, paths, any(each.is_altered for each in found))


def _as_it_is(path: str) -> bytes:
    with io.FileIO(path) as file:  # `open` may give an earlier version.
        return file.readall()


def _paths_to(path: str) -> set[str]:
    spellings = {path, os.path.realpath(path)}
    return spellings | {f"{folder}/" for each in spellings for folder in Path(each).parents}


def _is_text(path: str) -> bool:
    with open(path, "rb", buffering=0) as file:
        return os.path.getsize(path) <= _LARGEST_TEXT and b"\0" not in file.read(_LARGEST_UNNAMED)


def _caller() -> str:
    """The file of the code that made the audited call, perhaps by way of the standard library."""
    frame = sys._getframe(4)
    while frame.f_back and _is_standard(frame.f_code.co_filename):
        frame = frame.f_back
    return frame.f_code.co_filename


def _is_standard(file: str) -> bool:
    is_pythons = file.startswith(("<frozen ", _STDLIB)) and "/site-packages/" not in file
    return is_pythons or file in (patches.__file__, earlier_inputs.__file__)

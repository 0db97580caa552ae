"""Keeps the folders of a failed test, and tells the end of its logs and ledgers."""

import os
import re
import stat
import tempfile
from collections import deque
from contextlib import suppress
from pathlib import Path

from samestep.core import entries
from samestep.storage.ledger import DATABASE, read_log

MOST_TESTS, TEST_BYTES, LOG_BYTES = 30, 32 << 20, 1 << 20
SHOWN_FILES, SHOWN_LINES, LINE_LENGTH = 12, 20, 400
_LOGS = ".log", ".err", ".out"


def folders_named(report, base, tree):
    """The temporary ones: a fixture's under pytest's `base`, or one that a script has made."""
    found = set()
    for parent in base, Path(tempfile.gettempdir()).resolve():
        for name in re.findall(rf"{re.escape(str(parent))}/([\w-]+)", report):
            if not any(each.is_relative_to(parent / name) for each in (base, tree)):
                found.add(parent / name)
    return found


def keep(folders, to):
    """Logs and ledgers go first, and then the smallest files. Returns the copies, oldest first."""
    room, copies = TEST_BYTES, {}
    for path, name, status in sorted(_files(folders), key=_worth):
        size = min(status.st_size, LOG_BYTES) if path.suffix in _LOGS else status.st_size
        if (cost := max(size, 4096)) <= room:
            with suppress(OSError), path.open("rb") as file:
                file.seek(status.st_size - size)
                (to / name).parent.mkdir(parents=True, exist_ok=True)
                (to / name).write_bytes(file.read(size))
                room, copies[to / name] = room - cost, status.st_mtime
    return sorted(copies, key=copies.get)


def describe(copies, folder):
    """The last lines of the logs and ledgers that were written last. Equal ones are shown once."""
    told = {}
    for path in copies:
        if path.suffix in _LOGS or path.name == DATABASE:
            lines = deque(_lines(path), SHOWN_LINES)
            if text := "\n".join(line[:LINE_LENGTH] for line in lines):
                told.pop(text, None)
                told[text] = path.relative_to(folder)
    return "".join(f"--- {name}\n{text}\n" for text, name in list(told.items())[-SHOWN_FILES:])


def _files(folders):
    for folder in folders:
        for parent, _, names in os.walk(folder):
            for path in (Path(parent, name) for name in names):
                with suppress(OSError):
                    if stat.S_ISREG((status := path.lstat()).st_mode):
                        yield path, path.relative_to(folder.parent), status


def _worth(file):
    path, _, status = file
    return not (path.suffix in _LOGS or path.name.startswith(DATABASE)), status.st_size


def _lines(path):
    if path.name != DATABASE:
        yield from path.read_text(errors="replace").splitlines()
        return
    try:
        commits = 0
        for entry in map(entries.decode, read_log(path.parent).payloads):
            if isinstance(entry, entries.Commit):
                commits += 1
            else:
                yield f"after {commits} commits: {entry}"
        yield f"{commits} commits in all"
    except Exception as error:  # Many tests spoil one.
        yield f"unreadable: {error}"

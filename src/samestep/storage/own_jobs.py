"""What this user has run, noted in their home. Nothing in a job's folder can show whose it is.

Each note is an empty file, named by a digest. See journal/trusting-a-folder.md.
"""

from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from samestep.core.entries import SourceFile, Start
from samestep.system.seals import home_folder


def note_as_own(job: int, start: Start, files: Sequence[SourceFile]) -> None:
    """It may block. With no home to write to, a later rerun merely needs `--trust`."""
    with suppress(OSError, RuntimeError):
        for note in _note(job, start, ()), _note(job, start, files):
            note.parent.mkdir(0o700, parents=True, exist_ok=True)
            note.touch()


def is_own(job: int, start: Start, files: Sequence[SourceFile] = ()) -> bool:
    """Whether the user has run the job with that command and directory, and with these files."""
    with suppress(OSError, RuntimeError):
        return _note(job, start, files).exists()
    return False


def _note(job: int, start: Start, files: Sequence[SourceFile]) -> Path:
    facts = job, start.directory, start.command, sorted({each.source for each in files})
    return home_folder() / "jobs" / sha256(msgspec.msgpack.encode(facts)).hexdigest()

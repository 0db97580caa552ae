"""What this user has run, noted in their home. Nothing in a job's folder can show whose it is.

Each note is an empty file, named by a digest. See journal/trusting-a-folder.md.
"""

import os
from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from samestep.core.entries import SourceFile, Start
from samestep.core.errors import UsageError
from samestep.system.paths import Location, is_url, locate
from samestep.system.seals import TRUST_VARIABLE, has_trust, home_folder, in_home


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


def note_as_chosen(shared: Location) -> None:
    """The user has named this --checkpoint-dir. With no home, they must name it each time."""

    def write() -> None:
        _choice(shared).parent.mkdir(0o700, parents=True, exist_ok=True)
        _choice(shared).touch()

    in_home(write, patience_s=1)


def was_chosen(shared: Location) -> bool:
    return bool(in_home(lambda: _choice(shared).exists()))


def not_chosen(shared: Location, by: str) -> UsageError:
    return UsageError(
        f"{by} names {str(shared)!r} as the shared folder, and you have not used that with this "
        "home. It would get your source and checkpoints. If it is yours, name it with "
        "--checkpoint-dir"
    )


def objection_to_former(former: str) -> str:
    """Why a shared folder that the job has left may not be read, if it may not. It may block.

    A stranger's run can name any host as its store, and this user's credentials would go there.
    """
    if not is_url(former) or has_trust() or was_chosen(locate(former)):
        return ""
    return (
        f"the job's former shared folder is {former!r}, and you have not used that store with this "
        "home. It would be called with your credentials, for the job's last steps and checkpoints. "
        f"If it is yours, give --trust once, or set {TRUST_VARIABLE}=1"
    )


def _choice(shared: Location) -> Path:
    return home_folder() / "folders" / sha256(os.fsencode(str(shared))).hexdigest()


def _note(job: int, start: Start, files: Sequence[SourceFile]) -> Path:
    facts = job, start.directory, start.command, sorted({each.source for each in files})
    return home_folder() / "jobs" / sha256(msgspec.msgpack.encode(facts)).hexdigest()

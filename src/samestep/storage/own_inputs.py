"""The small files that a job's program read before `join`, such as its settings.

They may hold credentials, so they are kept in the user's home, and never in a job's folders. That
also means that no stranger's folder can supply one. A rerun that must be the job's own reads them.
"""

import os
import re
from collections.abc import Collection
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from samestep.core.entries import Start
from samestep.core.os_text import as_given
from samestep.storage.sources import digest_of_source
from samestep.system.atomic import write_durably
from samestep.system.seals import home_folder

_LARGEST = 64 << 10
_SECRET = re.compile(
    r"^\.|\.(env|pem)$|(?<![a-z])(token|key|secret|credential|password)s?(?![a-z])"
)


def keep_inputs(start: Start) -> None:
    """It may block. With no home to write to, a later proof merely needs the files unchanged."""
    for name, digest in start.inputs.items():
        with suppress(OSError, RuntimeError, ValueError):
            path, kept = _path(start, name), _kept(start, name)
            is_small = path.is_file() and path.stat().st_size <= _LARGEST
            is_new = is_small and not (kept.exists() or _SECRET.search(path.name.lower()))
            if is_new and digest_of_source(content := path.read_bytes()) == digest:
                kept.parent.mkdir(0o700, parents=True, exist_ok=True)
                write_durably(kept, content)


def earlier_inputs(start: Start, written: Collection[str]) -> dict[str, bytes]:
    """By path, what this program read from the files that have changed since, if that was kept."""
    found = {}
    for name, digest in (x for x in start.inputs.items() if x[0] not in written):
        with suppress(OSError, RuntimeError, ValueError):
            path, content = _path(start, name), _kept(start, name).read_bytes()
            is_same = path.is_file() and path.stat().st_size == len(content)
            if digest_of_source(content) == digest and not (
                is_same and path.read_bytes() == content
            ):
                found[str(path)] = content
    return found


def _path(start: Start, name: str) -> Path:
    return Path(os.path.join(as_given(start.directory), name.encode().decode("unicode_escape")))


def _kept(start: Start, name: str) -> Path:
    facts = start.directory, name, start.inputs[name]
    return home_folder() / "inputs" / sha256(msgspec.msgpack.encode(facts)).hexdigest()

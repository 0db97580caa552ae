"""The variables of the environment that the program names, and so may take settings from."""

import glob
import hmac
import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest, xxh3_128

from samestep.worker.start.reach import modules_reached

# Any quoted name in capitals, since it may reach the environment through a function or a table.
_CAPITALS = re.compile(rb"""["']([A-Z][A-Z\d_]*)(?=["'])""")
_LOOKED_UP = re.compile(rb"""(?:environ(?:\[|\.\w+\()|getenv\()\s*["'](\w+)["']""")
_OF_THE_HOST = re.compile(
    rb"_|HOME|(OLD)?PWD|USER|LOGNAME|SHELL|SHLVL|(COLOR)?TERM|COLUMNS|LINES|DISPLAY|LANG|TMUX\w*"
    rb"|(LC|SSH|XDG|CONDA|SAMESTEP)_\w+|(PYTHON|LD_LIBRARY_)?PATH|VIRTUAL_ENV"
    rb"|HOST(NAME)?|[A-Z]+_VISIBLE_DEVICES"
    rb"|((LOCAL|NODE|GROUP|GLOBAL|MACHINE)_)?RANK|(PMIX?|OMPI)_\w+|SLURMD?_(?!ARRAY_TASK_ID)\w+"
    rb"|JOB_COMPLETION_INDEX|(POD|NODE)_(NAME|IP)"
)
_SCRATCH_FOLDER = re.compile(rb"(TE?MP(DIR)?|(LOCAL_)?SCRATCH)=/")
_ENTRIES, _PIECES, _PIECE = 1000, 4, 1 << 16  # How much of a folder is read, and of each file.


def named_variables(script: str, secret: bytes) -> tuple[tuple[str, int], ...]:
    """Each one that is set, with a digest of its value that tells nothing without the secret.

    A path comes a second time, with a digest of what it holds.
    """
    words: set[bytes] = set()

    def read(_module: str, path: str) -> bytes:
        source = Path(path).read_bytes()
        words.update(_CAPITALS.findall(source), _LOOKED_UP.findall(source))
        return source

    with suppress(OSError):  # The agent will say what is wrong.
        modules_reached(read("", script), "", read, [os.path.dirname(os.path.realpath(script))])
    return tuple(
        (name.decode(), xxh3_64_intdigest(hmac.digest(secret, meaning, "sha256")))
        for name in sorted(words & os.environb.keys())
        if not _OF_THE_HOST.fullmatch(name)
        if not _SCRATCH_FOLDER.match(name + b"=" + os.environb[name])
        for meaning in _meanings(os.environb[name])
    )


def _meanings(value: bytes) -> Iterator[bytes]:
    yield value
    with suppress(OSError):
        if _is_path(value) and (sample := _sample(Path(os.fsdecode(value)))):
            yield b"\0" + sample  # No value has that first byte.


def _is_path(value: bytes) -> bool:
    """Of a file or a folder, or of one that the program may yet make."""
    if os.path.exists(value):
        return b"/" in value and (os.path.isfile(value) or os.path.isdir(value))
    top = re.fullmatch(rb"(/[^/]+)/[\w./-]+", value)  # Neither a list nor a pattern.
    if top is None or not os.path.isdir(top[1]):
        return False
    return not glob.glob(value + b"[._-]*")  # Nor what the names of a corpus's files begin with.


def _sample(root: Path) -> bytes:
    """A digest of all entries, or nothing if they are too many. An empty folder is as none."""
    digest, paths = xxh3_128(), [root]
    for path in paths:
        digest.update(os.fsencode(path.relative_to(root)) + b"\0")
        if path.is_file():
            size = path.stat().st_size
            digest.update(b"%d\0" % size)
            with path.open("rb") as file:
                for at in *range(0, size, max(_PIECE, size // _PIECES)), max(size - _PIECE, 0):
                    digest.update(os.pread(file.fileno(), _PIECE, at))
        elif path.is_dir():
            names = sorted({*os.listdir(path)} - {"__pycache__", ".git"})
            digest.update(b"%d\0" % len(names) if names else b"")
            if len(paths) + len(names) > _ENTRIES:
                return b""
            paths += (path / name for name in names)
    return digest.digest()

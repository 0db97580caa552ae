"""The variables of the environment that the program names, and so may take settings from."""

import hmac
import os
import re
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest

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


def named_variables(script: str, secret: bytes) -> tuple[tuple[str, int], ...]:
    """Each one that is set, with a digest of its value that tells nothing without the secret."""
    words: set[bytes] = set()

    def read(_module: str, path: str) -> bytes:
        source = Path(path).read_bytes()
        words.update(_CAPITALS.findall(source), _LOOKED_UP.findall(source))
        return source

    with suppress(OSError):  # The agent will say what is wrong.
        modules_reached(read("", script), "", read, [os.path.dirname(os.path.realpath(script))])
    return tuple(
        (name.decode(), xxh3_64_intdigest(hmac.digest(secret, os.environb[name], "sha256")))
        for name in sorted(words & os.environb.keys())
        if not _OF_THE_HOST.fullmatch(name)
        if not _SCRATCH_FOLDER.match(name + b"=" + os.environb[name])
    )

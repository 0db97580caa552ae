"""The variables of the environment that the program names, and so may take settings from."""

import hmac
import os
import re
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest

from samestep.worker.start.reach import modules_reached

_QUOTED = re.compile(rb"""["'](\w+)(?=["'])""")
_OF_THE_HOST = re.compile(
    rb"HOME|PATH|PWD|USER|HOST(NAME)?|\w*(RANK|TMPDIR|SCRATCH|VISIBLE_DEVICES)|SAMESTEP_\w+"
    rb"|SLURM_(NODE|PROC|LOCAL)ID|SLURMD_NODENAME|JOB_COMPLETION_INDEX|(POD|NODE)_(NAME|IP)"
)


def named_variables(script: str, secret: bytes) -> tuple[tuple[str, int], ...]:
    """Each one that is set, with a digest of its value that tells nothing without the secret."""
    words: set[bytes] = set()

    def read(_module: str, path: str) -> bytes:
        words.update(_QUOTED.findall(source := Path(path).read_bytes()))
        return source

    with suppress(OSError):  # The agent will say what is wrong.
        modules_reached(read("", script), "", read, [os.path.dirname(os.path.realpath(script))])
    return tuple(
        (name.decode(), xxh3_64_intdigest(hmac.digest(secret, os.environb[name], "sha256")))
        for name in sorted(words & os.environb.keys())
        if not _OF_THE_HOST.fullmatch(name)
    )

"""Tells which of several folders holds a corpus, by a look at one of its files.

Names and sizes cannot tell: a training set and a held-out one may both have a `0.bin` of 200 MB.
"""

import os
from collections.abc import Iterator
from pathlib import PurePosixPath

import xxhash

from samestep.data import stand_ins
from samestep.data.retry import WRONG_PATH
from samestep.system.paths import is_url
from samestep.system.stores import Url

SAMPLE_BYTES = 4096


def sample_of(path: str, size: int) -> str:
    """A digest of the file's middle."""
    start = max(size - SAMPLE_BYTES, 0) // 2
    if is_url(path):
        return xxhash.xxh3_64_hexdigest(Url(path).read_range(start, start + SAMPLE_BYTES))
    with stand_ins.opened(path) as file:
        file.seek(start)
        return xxhash.xxh3_64_hexdigest(file.read(SAMPLE_BYTES))


def may_be(path: str, size: int, sample: str) -> bool:
    """Whether this may be the file with that size and, if it is known, that sample."""
    try:
        found = Url(path).stat().st_size if is_url(path) else os.path.getsize(path)
        return found == size and (not sample or sample == sample_of(path, size))
    except OSError as error:
        return error.errno not in WRONG_PATH  # An outage is the reader's to wait for.


def endings(path: str) -> Iterator[str]:
    """The last names of a path, as in `web`, `data/web` and `mnt/data/web`."""
    names = PurePosixPath(path.rpartition("://")[2].lstrip("/")).parts
    return ("/".join(names[-count:]) for count in range(1, len(names) + 1))

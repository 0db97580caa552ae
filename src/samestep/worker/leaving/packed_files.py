"""Finishes the compressed files that a program has left open, as a stop makes it do.

Python would close them in no order, and one whose own file is closed first cannot be read.
"""

import gc
import io
import logging
from contextlib import suppress

from samestep.state.outside.kinds import living
from samestep.state.outside.parts.streams import COMPRESSED

_WRAPPERS = io.TextIOWrapper, io.BufferedWriter


def close_packed_files() -> None:
    logging.shutdown()  # Its own exit handler may be older than this one, and so come later.
    gc.unfreeze()  # The collector lists nothing that is frozen.
    files = living(lambda kind: kind in _WRAPPERS or _is_packed(kind))
    for file in sorted(filter(_depth, files), key=_depth, reverse=True):
        with suppress(Exception):
            if file.writable():  # A thread that waits to read holds its file's lock.
                file.close()


def _is_packed(kind: type) -> bool:
    return io.IOBase in type.__getattribute__(kind, "__mro__") and kind.__module__ in COMPRESSED


def _depth(file: object) -> int:
    """1 for a compressed file, and one more for each wrapper around it. 0 for any other."""
    if type(file) not in _WRAPPERS:
        return int(_is_packed(type(file)))
    inner = _depth(getattr(file, "buffer", None) or getattr(file, "raw", None))
    return inner and inner + 1

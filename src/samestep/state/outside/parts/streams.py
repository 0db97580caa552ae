"""The parts of files that are being read, of files in memory, and of queues."""

import codecs
import gc
import io
import os
import stat
import sys
import threading
from contextlib import suppress
from queue import SimpleQueue
from traceback import walk_stack
from typing import Any

import numpy as np

from samestep.state.outside.frames import variables_of
from samestep.state.outside.interpreter import ABSENT, field
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts.base import (
    CONTENT,
    PLACE,
    UNREADABLE,
    Elements,
    Items,
    Kind,
    Parts,
)
from samestep.state.outside.saved import Saved

FILES = io.TextIOWrapper, io.BufferedReader, io.FileIO
COMPRESSED = "gzip", "bz2", "lzma"  # The modules whose files can be moved like those.
_DECODER, _NEWLINE, _DECODED, _DECODED_USED = 5, 6, 13, 14  # Fields of a `TextIOWrapper`.


def is_read(file: Any) -> bool:
    """Whether it is open, only for reading, on a file that another process could read too."""
    if file.closed or file.writable() or not file.seekable():
        return False
    return stat.S_ISREG(os.fstat(file.fileno()).st_mode)


def how_opened(file: Any) -> tuple[Any, ...]:
    """The arguments of `open`."""
    if type(file) is not io.TextIOWrapper:
        return file.name, "rb", -(type(file) is io.BufferedReader)
    newline = field(file, _NEWLINE).held
    return file.name, "r", -1, file.encoding, file.errors, None if newline is ABSENT else newline


class File(Kind):
    """A file that is written to is the program's own affair."""

    def read(self, value: Any, saved: Saved) -> Parts:
        if not is_read(value):
            return Parts()
        try:
            return Parts({PLACE: value.tell()})
        except OSError:
            return Parts({PLACE: _offset_of_next_line(value)})

    def put(self, value: Any, key: str, item: Any) -> None:
        value.seek(item)

    def form(self, value: Any) -> Any:
        with suppress(AttributeError, ValueError):
            return value.name
        return None


def _offset_of_next_line(file: Any) -> Any:
    """`next` turns `tell` off. So this takes back what has been decoded and not yet given out."""
    decoded, decoder = field(file, _DECODED).held, field(file, _DECODER).held
    rest = "" if decoded is ABSENT else decoded[field(file, _DECODED_USED).number :]
    undecoded, flags = decoder.getstate()
    if field(file, _NEWLINE).held is ABSENT:  # Line ends are translated.
        if type(file.newlines) is tuple:
            return UNREADABLE
        rest = rest.replace("\n", file.newlines or "\n")
    if type(decoder) is io.IncrementalNewlineDecoder and flags & 1:
        rest += "\r"
    encoding = codecs.lookup(file.encoding).name.removesuffix("-sig")
    if len("\n".encode(encoding)) > 1 or file.errors == "ignore" or "\ufffd" in rest:
        return UNREADABLE
    return file.buffer.tell() - len(undecoded) - len(rest.encode(encoding, file.errors))


class InMemory(Kind):
    """A `StringIO` or a `BytesIO`."""

    def read(self, value: Any, saved: Saved) -> Parts:
        if value.closed:
            return Parts()
        if type(value) is io.StringIO:
            return Parts({CONTENT: value.__getstate__()[:3]})  # type: ignore[index]
        content = Elements(np.frombuffer(value.getvalue(), np.uint8))
        return Parts({CONTENT: content, PLACE: value.tell()})

    def put(self, value: Any, key: str, item: Any) -> None:
        if key == PLACE:
            value.seek(item)
        else:
            state = item if type(item) is tuple else (item.tobytes(), value.tell())
            value.__setstate__((*state, None))


class Queue(Kind):
    """One that another thread has is the way to that thread, and chance decides what it holds."""

    def read(self, value: Any, saved: Saved) -> Parts:
        if is_served(value):
            return Parts()
        if type(value) is not SimpleQueue:
            return Parts({CONTENT: Items(value.queue), PLACE: value.unfinished_tasks})
        held, size = [x for x in gc.get_referents(value) if x is not SimpleQueue], value.qsize()
        items = held[0] if sys.version_info < (3, 13) else held
        return Parts({CONTENT: Items(items[len(items) - size :])})  # The first may be emptied.

    def put(self, value: Any, key: str, item: Any) -> None:
        if key == PLACE:
            value.unfinished_tasks = item
        elif type(value) is not SimpleQueue:
            with value.mutex:
                Items(value.queue).fill(item)
                value.not_empty.notify_all()
        else:
            while not value.empty():
                value.get()
            for each in item:
                value.put(each)


def is_served(queue: Any) -> bool:
    """Whether the code that another thread is running has it, or has an object that has it."""
    others = sys._current_frames()
    del others[threading.get_ident()]
    held: list[Any] = []
    for frame in (each for top in others.values() for each, _ in walk_stack(top)):
        if not str(frame.f_globals.get("__name__")).startswith("samestep."):
            held += (variables_of(frame) or {}).values()
            held += map(frame.f_globals.get, frame.f_code.co_names)
    for each in list(held):
        inner = each if is_a(each, dict | list | tuple) else attributes_of(each)
        held += Items(inner).ends() if is_a(inner, dict | list | tuple) else ()
    return any(each is queue for each in held)

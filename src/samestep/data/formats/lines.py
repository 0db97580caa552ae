"""Plain text and JSON Lines. A record is a line that is not blank, as `bytes`.

Only byte 0x0A ends a line, since U+2028 and its like may stand inside a JSON string. Carriage
returns before it and a byte order mark at the start are not part of the record.
"""

import codecs
import json
import os
import re
from collections.abc import Iterator
from typing import BinaryIO

import numpy as np

from samestep.core.reduce.tree import cut
from samestep.data import stand_ins
from samestep.data._records import scan_lines
from samestep.data.formats import base
from samestep.data.formats.base import Format, Scan, Survey, Unsound
from samestep.data.table import ENTRY, MAX_RECORD_BYTES

CHUNK_BYTES = 256 << 10  # A chunk this small is still in the CPU's cache when it is scanned.
LONE_CR = re.compile(rb"\r[^\r\n]")
MOST_STRAY_CRS = 15
"""A line with more carriage returns inside it is taken for many lines that end in them."""
CR_LINES = "it has lines that end in a carriage return alone. Save it with LF or CRLF"


class Text(Format):
    compressible = True
    is_json = False

    def survey(self, path: str, size: int) -> Survey:
        return Survey(layout=self.layout, pieces=size // base.PIECE_BYTES + 1)

    def scan(self, path: str, piece: int, pieces: int) -> Scan:
        found, entries, strays = bytearray(), np.empty(4096, ENTRY), 0
        with stand_ins.opened(path) as stream:
            if piece == 0:
                self._check_start(stream.readline(CHUNK_BYTES), stream.read(1))
            for offset, text in _chunks(stream, cut(stream.seek(0, os.SEEK_END), pieces, piece)):
                strays += _stray_returns(text)
                while text:
                    count, used, sound = scan_lines(text, entries, self.is_json)
                    if not sound:
                        start, length, _ = entries[count - 1].item()
                        if fault := self._fault(bytes(text[start : start + length])):
                            raise Unsound(f"line {_line_at(stream, offset + start):,} {fault}")
                    entries["offset"][:count] += offset
                    found += entries[:count].data
                    offset, text = offset + used, text[used:]
        if strays and strays >= len(found) // ENTRY.itemsize:
            raise Unsound(CR_LINES)
        return Scan(entries=bytes(found))

    def _check_start(self, head: bytes, after: bytes) -> None:
        base.refuse_other_types(head)
        if head.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE, codecs.BOM_UTF32_BE)):
            raise Unsound("it is UTF-16 or UTF-32. Save it as UTF-8")

    def _fault(self, line: bytes) -> str | None:
        if b"\0" in line:
            return "holds a NUL byte, so the file is binary, damaged or UTF-16. Save it as UTF-8"
        try:
            line.decode()
        except UnicodeDecodeError as error:
            return (
                f"is not UTF-8 (byte 0x{line[error.start]:02X} at column {error.start + 1}), so "
                "the file is damaged or in another encoding. Save it as UTF-8"
            )
        return None


class JsonLines(Text):
    is_json = True

    def _check_start(self, head: bytes, after: bytes) -> None:
        super()._check_start(head, after)
        if after and head.endswith(b"\n") and head.rstrip().endswith((b"[", b"{", b",")):
            raise Unsound(
                "line 1 starts a JSON array or object that runs over several lines, so the file "
                "is not JSON Lines. `jq -c '.[]'` converts an array, and `jq -c .` objects"
            )

    def _fault(self, line: bytes) -> str | None:
        if fault := super()._fault(line):
            return fault
        try:
            json.loads(line.decode(), parse_int=str)  # It takes NaN, which json.dumps writes.
        except json.JSONDecodeError as error:
            return (
                f"is not a whole JSON value ({error.msg.removesuffix(' at')} at column "
                f"{error.colno}), so the file is truncated, damaged or not JSON Lines. Repair it, "
                "or pass --format text to take its lines as they are"
            )
        except RecursionError:
            return "nests too deeply for Python's json module"
        return None


def _stray_returns(text: memoryview) -> int:
    """Counts the carriage returns inside these lines, and refuses those that seem to end lines."""
    if not (np.frombuffer(text, np.uint8) == ord("\r")).any() or not LONE_CR.search(text):
        return 0
    counts = [len(LONE_CR.findall(line.strip())) for line in bytes(text).split(b"\n")]
    if counts[-1] or max(counts) > MOST_STRAY_CRS:  # The last of them has no LF.
        raise Unsound(CR_LINES)
    return sum(counts)


def _chunks(stream: BinaryIO, span: range) -> Iterator[tuple[int, memoryview]]:
    """The lines that start within `span`, in chunks of whole lines, with their offsets."""
    stream.seek(max(span.start - 1, 0))
    if span.start:
        stream.readline(len(span) + 1)
    while (offset := stream.tell()) < span.stop:
        text = stream.read(min(CHUNK_BYTES, span.stop - offset))
        if not text:
            raise Unsound("it shrank while it was being indexed")
        whole = text.rfind(b"\n") + 1
        yield offset, memoryview(text)[:whole]
        if whole < len(text):
            line = text[whole:] + stream.readline(MAX_RECORD_BYTES)
            base.check_length(len(line), offset + whole)
            yield offset + whole, memoryview(line)


def _line_at(stream: BinaryIO, offset: int) -> int:
    stream.seek(0)
    sizes = (min(CHUNK_BYTES, left) for left in range(offset, 0, -CHUNK_BYTES))
    return 1 + sum(stream.read(size).count(b"\n") for size in sizes)

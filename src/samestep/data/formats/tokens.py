"""Flat files of tokens, laid end to end without their headers and cut into equal windows.

Window `i` starts at token `i * stride` of the whole corpus, and runs on into the next files if it
must. So only the tokens after the corpus's last whole window are in no record.
"""

import re
from collections.abc import Sequence
from typing import Any, ClassVar, cast

import numpy as np

from samestep.core.errors import DataError, UsageError
from samestep.core.reduce.tree import cut
from samestep.data import stand_ins
from samestep.data._records import checksum
from samestep.data.formats import base
from samestep.data.formats.bare_tokens import doubt_about
from samestep.data.formats.base import Format, Scan, Survey, Surveyed, Unsound
from samestep.data.formats.token_headers import Header, known_header, refuse_other_files
from samestep.data.formats.token_types import doubt_about_type, is_mask, spread_sample
from samestep.data.manifest import Layout
from samestep.data.table import ENTRY
from samestep.data.windows import JoinedFiles

BARE_FILES_SAMPLED = 100
READ_BYTES = 1 << 18
SURE_TOKENS = 1024
"""One file of so many tokens is enough to show that the type is wrong."""
NUMBER = re.compile(r"[0-9]+")
AS_THEY_ARE = "To take the files as they are, pass --as-is"


class Tokens(Format):
    options: ClassVar[tuple[str, ...]] = ("dtype", "window", "stride", "header_bytes", "as_is")

    def __init__(self, layout: Layout) -> None:
        super().__init__(layout)
        try:
            self.dtype = np.dtype(layout.dtype) if layout.dtype else None
        except (TypeError, SyntaxError, ValueError):
            self.dtype = np.dtype(object)
        if self.dtype is not None and self.dtype.kind not in "iuf":
            raise UsageError(f"--dtype takes a number type such as uint16, not {layout.dtype!r}")
        for name, value in (("window", layout.window), ("stride", layout.stride)):
            if value is not None and value < 1:
                raise UsageError(f"--{name} must be at least 1, not {value}")

    def survey(self, path: str, size: int) -> Survey:
        header = self.header(path, size)
        window = self.layout.window or header.row
        if not window:
            raise UsageError(
                f"{path} holds tokens. Say how many make a record, as in --window 1024"
            )
        self.check_dtype(header.dtype)
        stride = self.layout.stride or window
        layout = Layout(
            format=self.layout.format, dtype=str(header.dtype), window=window, stride=stride
        )
        pieces = size * -(-window // stride) // base.PIECE_BYTES + 1
        is_vouched_for = self.as_is or self.layout.header_bytes is not None
        mask = is_mask(path, header.start, needs_a_one=is_vouched_for)
        if header.is_assumed and self.layout.header_bytes != 0 and not (mask or self.as_is):
            _check_type(path, header)
        return Survey(layout=layout, pieces=pieces, header_bytes=header.start, is_mask=mask)

    @property
    def _may_be_bare(self) -> bool:
        """Whether nothing but --dtype vouches for a file that has no known header."""
        return "header_bytes" in self.options and self.layout.header_bytes is None

    def for_corpus(self, files: Sequence[Surveyed]) -> Format:
        _refuse_masks_among_tokens(files)
        self.check_corpus(files)
        scanner = type(self)(files[0].survey.layout)
        scanner._join(files)
        return scanner

    def check_corpus(self, files: Sequence[Surveyed]) -> None:
        if self._may_be_bare and not self.as_is:
            _check_bare([file for file in files if not file.survey.header_bytes])

    def _join(self, files: Sequence[Surveyed]) -> None:
        self._paths = [file.path for file in files]
        self._numbers = {path: number for number, path in enumerate(self._paths)}
        self._joined = JoinedFiles(
            [file.size for file in files], [file.survey.header_bytes or 0 for file in files]
        )

    def scan(self, path: str, piece: int, pieces: int) -> Scan:
        file, token_bytes = self._numbers[path], np.dtype(self.dtype).itemsize
        length = (self.layout.window or 0) * token_bytes
        offsets = self._joined.offsets(file, length, (self.layout.stride or 0) * token_bytes)
        mine = cut(len(offsets), pieces, piece)
        offsets = offsets[mine.start : mine.stop]
        # Windows are read in bunches, so that those at a file's end share one read of the next.
        bunch = READ_BYTES // max(offsets.step, length) + 1
        entries = np.empty(len(offsets), ENTRY)
        for at in range(0, len(offsets), bunch):
            some = offsets[at : at + bunch]
            base.check_length(length, some[0])
            data = self._read(file, some[0], some[-1] - some[0] + length)
            windows = (data[offset - some[0] :][:length] for offset in some)
            entries["offset"][at : at + bunch] = some
            entries["checksum"][at : at + bunch] = list(map(checksum, windows))
        entries["length"] = length
        return Scan(entries=entries.tobytes())

    def _read(self, file: int, offset: int, length: int) -> memoryview:
        parts = []
        for span in self._joined.spans(file, offset, length):
            with stand_ins.opened(self._paths[span.file]) as stream:
                stream.seek(span.offset)
                parts.append(stream.read(span.length))
        if len(data := b"".join(parts)) != length:
            raise Unsound("it, or a file after it, was cut short while it was being read")
        return memoryview(data)

    def decode(self, stored: Sequence[bytes]) -> Sequence[Any]:
        """One array, with a row for each window."""
        tokens = np.frombuffer(bytearray().join(stored), self.dtype)
        rows = tokens.reshape(len(stored), self.layout.window or 0)
        return cast(Sequence[Any], rows.astype(rows.dtype.newbyteorder("="), copy=False))

    def check_dtype(self, found: np.dtype[Any]) -> None:
        if self.dtype is not None and self.dtype != found:
            raise Unsound(f"its header says {found}, not {self.dtype}. Leave out --dtype")

    def header(self, path: str, size: int) -> Header:
        given = self.layout.header_bytes
        with stand_ins.opened(path) as stream:
            if header := known_header(stream, size):
                if given not in (None, header.start):
                    raise Unsound(f"its header has {header.start} bytes. Leave out --header-bytes")
                return header
            if given is None:
                refuse_other_files(stream, size)
        if self.dtype is None:
            raise UsageError(
                f"{path} has no header of a known kind. Give the type, as in --dtype uint16"
            )
        if (body := size - (given or 0)) < 0:
            raise Unsound(f"it has only {size:,} bytes, so --header-bytes is wrong")
        if body % self.dtype.itemsize:
            raise Unsound(
                f"its {body:,} bytes are not a whole number of {self.dtype} tokens, so it is "
                "truncated, or --dtype or --header-bytes is wrong"
            )
        return Header(given or 0, self.dtype, is_assumed=True)


def _refuse_masks_among_tokens(files: Sequence[Surveyed]) -> None:
    tokens = [file for file in files if not file.survey.is_mask]
    sizes, series = {x.size for x in tokens}, {NUMBER.sub("*", x.path) for x in tokens}

    def is_blank_shard(file: Surveyed) -> bool:
        """Its header gives it the others' type, so a mask would have the size of one of them."""
        start = file.survey.header_bytes
        if not start or file.size in sizes or NUMBER.sub("*", file.path) not in series:
            return False
        return not is_mask(file.path, start, needs_a_one=True)

    masks = [file.path for file in files if file.survey.is_mask and not is_blank_shard(file)]
    if masks and tokens:
        more = f" So do {len(masks) - 1:,} more." if masks[1:] else ""
        raise DataError(
            f"{masks[0]} holds only zeros and ones, as a mask does, and would be read as tokens."
            f"{more} Leave such files out of the command, or out of its folders with --exclude. "
            "To take files of zeros alone, pass --as-is"
        )


def _check_type(path: str, header: Header) -> None:
    sample, dtype = spread_sample(path, header.start), header.dtype
    if len(sample) >= SURE_TOKENS * dtype.itemsize and (doubt := doubt_about_type(sample, dtype)):
        raise Unsound(f"{doubt}. {AS_THEY_ARE}")


def _check_bare(bare: Sequence[Surveyed]) -> None:
    """Refuses files without a known header if a tenth of a sample of them seem to have one.

    A program that writes headers gives one to every file, whereas real tokens resemble a header
    only in a rare file.
    """
    sampled = bare[:: len(bare) // BARE_FILES_SAMPLED + 1]
    doubts = []
    for file in sampled:
        try:
            if doubt := doubt_about(file.path, np.dtype(file.survey.layout.dtype)):
                doubts.append(f"{file.path}: {doubt}")
        except OSError as error:
            raise DataError(f"cannot index {file.path}: {error.strerror}") from None
    if doubts and 10 * len(doubts) >= len(sampled):
        raise DataError(f"cannot index {doubts[0]}. {AS_THEY_ARE}")

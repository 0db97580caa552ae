"""A table of records (see table.py) while it is being written, so that indexing can resume.

A piece is the table's entries for one file, or for a part of a big one. Pieces are appended in
order, and each gets a line in a log. A later run keeps the first pieces, as far as they were made
from the same inputs and still match their hash, as must their copies. So the table needs no
syncing before the end.
"""

import fcntl
import os
from collections.abc import Iterable
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from samestep.core.errors import DataError, UsageError
from samestep.data.formats.base import Scan
from samestep.data.table import ENTRY, HEADER, seal_table
from samestep.system.trusted_files import keep_readers_out, open_no_link, refuse_links


class DraftPiece(msgspec.Struct, array_like=True):
    key: str
    """It changes with the file, its time stamps, the layout and the piece's number."""
    hash: int
    entries: int
    decoded_bytes: int
    copy: str


def copy_name(path: Path) -> str:
    """A copy is named by its content, so that its name vouches for it, and no other can take it."""
    digest = xxhash.xxh3_128()
    with path.open("rb") as stream:
        while chunk := stream.read(1 << 20):
            digest.update(chunk)
    return f"{digest.hexdigest()}.copy"


class Draft:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        folder.mkdir(exist_ok=True)
        log, table = folder / "draft.log", folder / "draft.table"
        refuse_links(log, table)
        self._log = open(log, "a+b", opener=partial(open_no_link, mode=0o622))  # noqa: SIM115
        keep_readers_out(self._log.fileno())
        try:
            # A lock of this kind is not passed on to the scanning processes.
            fcntl.lockf(self._log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            self._log.close()
            raise UsageError(f"another `samestep index` is writing {folder}; wait for it") from None
        except OSError as error:
            self._log.close()
            raise DataError(
                f"cannot write the index {folder}, as its file system has no file locks "
                f"({error.strerror}). Choose another place with -o"
            ) from None
        self._table = open(table, "a+b", opener=open_no_link)  # noqa: SIM115
        self._content, self._all = xxhash.xxh3_128(), xxhash.xxh3_64()
        self.pieces: list[DraftPiece] = []

    def resume(self, keys: Iterable[str]) -> None:
        """Keep an earlier run's first pieces, as far as they are sound and have these `keys`."""
        self._log.seek(0)
        self._table.seek(0)
        log_end = table_end = 0
        if self._table.read(len(HEADER)) == HEADER:
            for key, line in zip(keys, self._log, strict=False):
                try:
                    piece = msgspec.json.decode(line, type=DraftPiece)
                except (msgspec.DecodeError, UnicodeError):
                    break
                if piece.key != key or not line.endswith(b"\n"):
                    break
                entries = self._table.read(piece.entries * ENTRY.itemsize)
                if xxhash.xxh3_64_intdigest(entries) != piece.hash:
                    break
                copy = self._folder / piece.copy
                if piece.copy and not (copy.is_file() and copy_name(copy) == piece.copy):
                    break
                self._count(piece, entries)
                log_end, table_end = log_end + len(line), self._table.tell()
        for stream, end in ((self._log, log_end), (self._table, table_end)):
            stream.seek(end)
            stream.truncate()
        if not table_end:
            self._table.write(HEADER)

    def add(self, key: str, scan: Scan) -> None:
        lengths = np.frombuffer(scan.entries, ENTRY)["length"]
        size = int(lengths.sum()) if scan.decoded_bytes is None else scan.decoded_bytes
        piece = DraftPiece(
            key, xxhash.xxh3_64_intdigest(scan.entries), len(lengths), size, scan.copy
        )
        self._table.write(scan.entries)
        self._log.write(msgspec.json.encode(piece) + b"\n")
        self._count(piece, scan.entries)

    def flush(self) -> None:
        self._table.flush()
        self._log.flush()

    def finish(self) -> tuple[str, str]:
        """Seal the table, durably. Returns its path and the digest of the records' content."""
        self.flush()
        seal_table(self._table.name, self._content.hexdigest())
        # Named by content, so that a manifest can never be paired with another's table.
        path = self._folder / f"{self._all.hexdigest()}.table"
        os.replace(self._table.name, path)
        return str(path), self._content.hexdigest()

    def close(self) -> None:
        self._table.close()
        self._log.close()

    def _count(self, piece: DraftPiece, entries: bytes) -> None:
        self.pieces.append(piece)
        self._all.update(entries)
        # The digest of the content covers lengths and checksums, but not offsets.
        self._content.update(np.frombuffer(entries, "<u8")[1::2].tobytes())

"""WebDataset tar. A record is a run of members whose names agree up to the first dot.

It is given as `{"__key__": that name, extension: bytes, ...}`.
"""

import io
import os
import re
import tarfile
from collections.abc import Iterator, Sequence
from typing import Any

from samestep.data.formats import base
from samestep.data.formats.base import Format, Scan, Unsound

NAME = re.compile(r"((?:.*/)?[^./]+)\.([^/]*)", re.DOTALL)
METADATA = re.compile(r"__[^/]*__($|/)")


class Tar(Format):
    compressible = True

    def scan(self, path: str, piece: int, pieces: int) -> Scan:
        try:
            return base.scan_ranges(path, _samples(path) if os.path.getsize(path) else ())
        except tarfile.TarError as error:
            with open(path, "rb") as stream:
                base.refuse_other_types(stream.read(32))
            raise Unsound(f"it is truncated, damaged or not a tar archive ({error})") from None

    def decode(self, stored: Sequence[bytes]) -> Sequence[Any]:
        return [_sample(record) for record in stored]


def _fields(archive: tarfile.TarFile) -> Iterator[tuple[str, str, tarfile.TarInfo]]:
    """Each member that belongs to a sample. Folders and hidden files do not."""
    for member in archive:
        name = NAME.fullmatch(member.name)
        if name and not member.isdir() and not METADATA.match(member.name):
            yield name[1], name[2].lower(), member


def _samples(path: str) -> Iterator[tuple[int, int]]:
    spans: list[tuple[int, int]] = []
    current, seen = None, set[str]()
    with tarfile.open(path, "r:", encoding="utf-8") as archive:
        for key, extension, member in _fields(archive):
            if not member.isfile() or member.issparse():
                raise Unsound(
                    f"its member {member.name} is a link or sparse; store the file itself"
                )
            if key != current:
                current, seen = key, set()
                spans.append((member.offset, 0))
            if extension in seen:
                raise Unsound(f"its sample {key} has two .{extension} members")
            seen.add(extension)
            spans[-1] = (spans[-1][0], archive.offset - spans[-1][0])
        # tarfile takes a cut between members, or a damaged header, for the archive's end.
        archive.fileobj.seek(archive.offset)
        rest = archive.fileobj.read(1 << 20)
        if len(rest) < tarfile.BLOCKSIZE or rest.strip(b"\0"):
            raise Unsound(f"it is truncated or damaged at byte {archive.offset:,}")
    yield from spans


def _sample(record: bytes) -> dict[str, Any]:
    sample: dict[str, Any] = {}
    with tarfile.TarFile(fileobj=io.BytesIO(record), encoding="utf-8") as archive:
        for key, extension, member in _fields(archive):
            sample["__key__"] = key
            sample[extension] = record[member.offset_data : member.offset_data + member.size]
    return sample

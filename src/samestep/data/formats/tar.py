"""WebDataset tar. A record is a run of members whose names agree up to the first dot.

It is given as `{"__key__": that name, extension: bytes, ...}`.
"""

import io
import os
import re
import tarfile
from collections.abc import Iterator, Sequence
from typing import Any, ClassVar

from msgspec import Struct
from msgspec.structs import replace

from samestep.data import stand_ins
from samestep.data.formats import base
from samestep.data.formats.base import Format, Scan, Surveyed, Unsound

NAME = re.compile(r"((?:.*/)?[^./]+)\.([^/]*)", re.DOTALL)
METADATA = re.compile(r"__[^/]*__($|/)")
SHARD_EXTENSION = re.compile(r"(^|\.)(jsonl|ndjson|parquet|arrow|csv|tsv|tar)(\.\w+)?$")
BLOCKING_FACTORS = (20, 100, 126, 200, 400, 1000, 2000, *(1 << n for n in range(5, 14)))
RECORD_SIZES = [factor * tarfile.BLOCKSIZE for factor in BLOCKING_FACTORS]
"""Writers end an archive with two blocks of zeros, and fill it up to a multiple of such a size."""
# Of a file or of its attributes: the name, the size and the type, if the name has no prefix.
_HEADER = re.compile(rb"(.{100}).{24}([0-7]{11})[ \0].{20}([0x]).{188}\0", re.DOTALL)
_ONLY_TIMES = re.compile(rb"(?:\d+ [acm]time=[-\d.]+\n)*")


class _Sample(Struct):
    key: str
    start: int
    stop: int = 0
    sizes: dict[str, int] = {}
    """The size of each of its members, by extension."""


class Tar(Format):
    options: ClassVar[tuple[str, ...]] = ("as_is",)
    compressible = True

    def for_corpus(self, files: Sequence[Surveyed]) -> Format:
        return self

    def scan(self, path: str, piece: int, pieces: int) -> Scan:
        try:
            samples = _samples(path, self.as_is) if os.path.getsize(path) else []
        except (tarfile.TarError, ValueError, OverflowError, RecursionError) as error:
            with stand_ins.opened(path) as stream:
                base.refuse_other_types(stream.read(32))
            raise Unsound(f"it is truncated, damaged or not a tar archive ({error})") from None
        _refuse_halves(samples)
        _refuse_packed_corpus(samples)
        scan = base.scan_ranges(path, ((one.start, one.stop - one.start) for one in samples))
        return replace(scan, decoded_bytes=_size(samples))

    def decode(self, stored: Sequence[bytes]) -> Sequence[Any]:
        return [_unpack_plain(record) or _unpack(record) for record in stored]


def fields(archive: tarfile.TarFile) -> Iterator[tuple[str, str, tarfile.TarInfo]]:
    """Each member that belongs to a sample. Folders and hidden files do not."""
    for member in archive:
        if not member.isdir() and (field := _field(member.name)):
            yield *field, member


def _field(name: str) -> tuple[str, str] | None:
    parts = NAME.fullmatch(name)
    return (parts[1], parts[2].lower()) if parts and not METADATA.match(name) else None


def _samples(path: str, any_padding: bool) -> list[_Sample]:
    samples: list[_Sample] = []
    with (
        stand_ins.opened(path) as stream,
        tarfile.open(None, "r:", stream, encoding="utf-8") as archive,
    ):
        for key, extension, member in fields(archive):
            if not member.isfile() or member.issparse():
                raise Unsound(
                    f"its member {member.name} is a link or sparse; store the file itself"
                )
            if not samples or key != samples[-1].key:
                samples.append(_Sample(key, member.offset))
            if extension in samples[-1].sizes:
                raise Unsound(f"its sample {key} has two .{extension} members")
            samples[-1].sizes[extension] = member.size
            samples[-1].stop = archive.offset
    _check_end(path, archive.offset)
    if not any_padding:
        _check_padding(os.path.getsize(path), archive.offset, len(samples))
    return samples


def _check_end(path: str, end: int) -> None:
    """tarfile takes a cut between members, a damaged header or a hole for the archive's end."""
    size = os.path.getsize(path)
    with stand_ins.opened(path) as stream:
        stream.seek(end)
        chunks = iter(lambda: stream.read(1 << 20), b"")
        if size - end < tarfile.BLOCKSIZE or any(chunk.strip(b"\0") for chunk in chunks):
            raise Unsound(f"it is truncated or damaged at byte {end:,}")


def _check_padding(size: int, end: int, samples: int) -> None:
    """A tar records no length, so a tail that never arrived has the very bytes of long padding."""
    record = max((each for each in RECORD_SIZES if size % each == 0), default=0)
    if size - end > 2 * tarfile.BLOCKSIZE + max(record, tarfile.RECORDSIZE):
        raise Unsound(
            f"it is truncated or damaged at byte {end:,}, or else has more padding than is usual, "
            f"as after `tar -A`: only {size - end:,} zeros follow. If its {samples:,} samples are "
            "all that it should have, pass --as-is, or cut the padding "
            f"with `truncate -s {end + 2 * tarfile.BLOCKSIZE}`"
        )


def _refuse_halves(samples: list[_Sample]) -> None:
    """Refuses an archive in which the members of one sample are not next to each other.

    Two samples may have the same name. But if they share no extension, they are taken for two parts
    of one sample.
    """
    earlier: dict[str, _Sample] = {}
    for sample in samples:
        key = sample.key
        if key in earlier and sample.sizes.keys().isdisjoint(earlier[key].sizes):
            raise Unsound(
                f"the members of its sample {key} lie apart, so each would be a record. Pack it "
                "again with them together, as `tar --sort=name` does"
            )
        earlier[key] = sample


def _refuse_packed_corpus(samples: list[_Sample]) -> None:
    """Refuses an archive that is mostly whole files of records, as a downloaded corpus is."""
    shards = [sample for sample in samples if all(map(SHARD_EXTENSION.search, sample.sizes))]
    if 2 * _size(shards) > _size(samples):
        name = f"{shards[0].key}.{min(shards[0].sizes)}"
        raise Unsound(
            f"it holds files of many records, such as {name}, and not WebDataset samples. Unpack "
            "it, and index those files"
        )


def _size(samples: list[_Sample]) -> int:
    return sum(size for sample in samples for size in sample.sizes.values())


def _unpack_plain(record: bytes) -> dict[str, Any] | None:
    """Like `_unpack`, and several times as fast. None unless its headers are of the usual kinds."""
    sample: dict[str, Any] = {}
    at, end = 0, len(record)
    while at < end:
        if (header := _HEADER.match(record, at)) is None:
            return None
        name, size, kind = header.groups()
        start = at + tarfile.BLOCKSIZE
        stop = start + int(size, 8)
        at = stop + -stop % tarfile.BLOCKSIZE
        if kind == tarfile.XHDTYPE:
            if not _ONLY_TIMES.fullmatch(record, start, stop):
                return None
        elif field := _field(name.partition(b"\0")[0].decode(errors="surrogateescape")):
            sample["__key__"], sample[field[1]] = field[0], record[start:stop]
    return sample if at == end else None


def _unpack(record: bytes) -> dict[str, Any]:
    sample: dict[str, Any] = {}
    with tarfile.TarFile(fileobj=io.BytesIO(record), encoding="utf-8") as archive:
        for key, extension, member in fields(archive):
            sample["__key__"] = key
            sample[extension] = record[member.offset_data : member.offset_data + member.size]
    return sample

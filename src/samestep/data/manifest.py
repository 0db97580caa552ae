"""The manifest: which files hold the records, how many each has, and how to shuffle them.

Record ids number the files end to end, source after source. The fingerprint covers all that
decides what a step sees and nothing else: no path, no time stamp. So a corpus can be copied,
renamed or mounted elsewhere in the middle of a run.
"""

import math
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from samestep.core.errors import DataError, UsageError, trying_to
from samestep.core.order.shuffle import Blocks, Ids
from samestep.core.order.steps import whole_number
from samestep.data import stand_ins, whereabouts
from samestep.data.partitions import Values
from samestep.data.retry import ReadFailed, of_manifest, retrying
from samestep.system.atomic import replacing
from samestep.system.paths import Location, is_url, locate
from samestep.system.stores import Url

MANIFEST_VERSION = 2
"""Version 1 is read too. Its tables are not sealed (seal.py), and no token window spans files."""
MAX_RECORDS = 2**48
ROOT_VARIABLE = "SAMESTEP_DATA_ROOT"
_MARK = b'"samestep_manifest"'

Count = Annotated[int, msgspec.Meta(ge=0)]
StrPath = str | os.PathLike[str]


class Layout(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """How the bytes of a source's files become records."""

    format: str
    dtype: str | None = None
    window: int | None = None
    stride: int | None = None
    header_bytes: int | None = None
    """The value of --header-bytes. The size of each file's actual header is in `Files.headers`."""
    columns: tuple[str, ...] | None = None
    partitions: tuple[str, ...] | None = None
    """The columns that folders such as `lang=en/` give to the files in them."""
    revision: int | None = None
    """The version of the rules by which Parquet and Arrow blocks are checksummed and decoded."""


class Files(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Where a source's records are. Each list has one item for each file."""

    root: str
    table: str
    """The file of offsets and checksums. Seekable copies lie beside it."""
    layout: Layout
    digest: str
    """A digest of all the records' checksums, which therefore identifies their content."""
    paths: list[str]
    sizes: list[Count]
    """The size of each file that is read, which is the seekable copy if there is one."""
    entries: list[Count]
    """How many table entries each file has. There is one for each record, or for each block."""
    copies: dict[int, str] = {}
    headers: list[Count] = []
    """The bytes before each file's tokens. Empty unless records run on from file to file."""
    partitions: list[Values] = []
    """For each file, the values of the layout's partition columns. Empty if there are none."""
    record_bytes: Count | None = None
    """The size of all records together, as decoded. A manifest of version 1 does not say."""
    linked_root: str = ""
    """The root as the user named it, if that was through links. A copy has the files there."""
    linked_paths: list[str] = []
    """Their paths below it, if those differ from `paths`."""
    sample: str = ""
    """Of the `telltale` file. See whereabouts.py."""

    @property
    def telltale(self) -> int | None:
        """The first file that has content and is read where it lies."""
        return next((n for n, size in enumerate(self.sizes) if size and n not in self.copies), None)

    @property
    def columnar(self) -> bool:
        """Whether the table's entries are blocks of rows, and not records."""
        return self.layout.columns is not None

    @property
    def in_store(self) -> bool:
        return is_url(self.root) or is_url(self.table)

    def original(self, file: int) -> str:
        return os.path.join(self.root, self.paths[file])

    def stored(self, file: int) -> str:
        """The path that the file's records are read from."""
        if copy := self.copies.get(file):
            return os.path.join(os.path.dirname(self.table), copy)
        return self.original(file)


class Source(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    name: str
    weight: Annotated[float, msgspec.Meta(gt=0)] = 1.0
    blocks: Blocks | None = None
    """Which order applies: the block order with these settings, or else the full shuffle."""
    counts: list[Count]
    files: Files | None = None
    """None if records are just their ids."""


class _Version(msgspec.Struct):
    samestep_manifest: int


class _Stored(_Version):
    folder: str
    """The folder in which it was saved. A file that did not move with it is sought from there."""
    sources: list[Source]


@dataclass(frozen=True)
class Place:
    """Where a record is stored."""

    source: str
    file: int
    path: str | None
    """None if records are just their ids."""
    index: int
    """The record's position among those of its file, from 0."""


class Manifest:
    def __init__(self, sources: Iterable[Source]) -> None:
        self.sources = tuple(sources)
        self.path = ""  # The file that it was loaded from, if any.
        self.records = sum(sum(source.counts) for source in self.sources)
        if self.records > MAX_RECORDS:
            raise UsageError(f"a manifest holds at most 2**48 records, not {self.records}")

    @classmethod
    def from_counts(cls, counts: Iterable[int]) -> "Manifest":
        """A manifest with no files behind it, whose records are just their ids."""
        if not isinstance(counts, Iterable):
            raise UsageError(f"from_counts takes one count for each file, as in [{counts!r}]")
        return cls([Source(name="ids", counts=[whole_number("a count", n, 0) for n in counts])])

    @classmethod
    def mix(cls, weighted: Mapping[str, tuple["Manifest", float]]) -> "Manifest":
        """Interleave manifests, given as `{name: (manifest, weight)}`."""
        sources = []
        for name, (manifest, weight) in weighted.items():
            if len(manifest.sources) != 1:
                raise UsageError(f"{name} is a mixture itself; mix its sources directly")
            if not manifest.records:
                raise UsageError(f"{name} has no records; leave it out of the mixture")
            if not 0 < weight < math.inf:
                raise UsageError(f"the weight of {name} must be above 0 and finite, not {weight}")
            sources.append(replace(manifest.sources[0], name=name, weight=float(weight)))
        return cls(sources)

    @classmethod
    def load(cls, path: StrPath, *, root: StrPath | None = None) -> "Manifest":
        """Read a manifest. `root`, or $SAMESTEP_DATA_ROOT, says where its corpus is now."""
        place = locate(path)
        name = str(place) if is_url(path) else os.path.abspath(path)
        with of_manifest(name):
            stored = retrying(lambda: _read(place if is_url(path) else Path(path)))
        here = os.path.dirname(str(place) if is_url(path) else os.path.realpath(path))
        moved_to = root or os.environ.get(ROOT_VARIABLE)
        roots = [_join(stored.folder, s.files.root) for s in stored.sources if s.files]

        def places(files: Files) -> Iterator[Files]:
            """Where the corpus may be, with the likeliest first."""
            linked = replace(files, root=files.linked_root, paths=files.linked_paths or files.paths)
            forms = [files, replace(linked, linked_root="", linked_paths=[])][
                : 1 + bool(linked.root)
            ]
            if moved_to:
                shared = os.path.commonpath([os.path.abspath(each) for each in roots])
                top, inside = str(locate(moved_to)), _join(stored.folder, files.root)
                yield replace(files, root=_join(top, os.path.relpath(inside, shared)))
                for form in forms:  # It may be the folder that several manifests' corpora share.
                    for ending in (".", *whereabouts.endings(_join(stored.folder, form.root))):
                        yield replace(form, root=_join(top, ending))
            if root:
                return
            if is_url(here):  # An upload follows links, and leads only to its own store.
                yield from (replace(form, root=_join(here, form.root)) for form in forms[::-1])
                return
            for folder in here, stored.folder:
                yield from (replace(form, root=_join(folder, form.root)) for form in forms)

        def resolve(files: Files) -> Files:
            found = _likeliest(list(places(files)), insists=bool(moved_to))
            linked_root = found.linked_root and _join(here, found.linked_root)
            table = _follow(files.table, here, stored.folder)
            return replace(found, table=table, linked_root=linked_root)

        manifest = cls(replace(s, files=s.files and resolve(s.files)) for s in stored.sources)
        manifest.path = name
        return manifest

    def save(self, path: StrPath) -> None:
        """Write the manifest whole or not at all."""
        target = locate(path) if is_url(path) else Path(os.path.realpath(path))

        def relative(files: Files) -> Files:
            places = files.root, files.table, files.linked_root
            root, table, linked = (each and _seen_from(target, each) for each in places)
            return replace(files, root=root, table=table, linked_root=linked)

        sources = [replace(s, files=s.files and relative(s.files)) for s in self.sources]
        stored = _Stored(MANIFEST_VERSION, str(target.parent), sources)
        try:
            content = msgspec.json.encode(stored) + b"\n"
            if isinstance(target, Url):
                return target.write(content)
            with replacing(target, hidden=True) as draft:
                draft.write_bytes(content)
        except OSError as error:
            raise DataError(f"cannot write the manifest {path}: {error.strerror}") from error

    @cached_property
    def fingerprint(self) -> str:
        facts = [
            (s.name if len(self.sources) > 1 else "", s.weight, s.blocks, s.counts)
            + ((s.files.layout, s.files.digest) if s.files else ())
            + ((s.files.partitions,) if s.files and s.files.partitions else ())
            for s in self.sources
        ]
        return xxhash.xxh3_128_hexdigest(msgspec.json.encode(facts))

    @property
    def weights(self) -> Mapping[int, Mapping[int, float]]:
        """By the first step of each phase, the weights of its sources, by their numbers."""
        return {0: {number: source.weight for number, source in enumerate(self.sources)}}

    @property
    def lineages(self) -> Mapping[int, Mapping[int, tuple[int, int]]]:
        """In the same way, whose passes each source goes on with. See `Order`."""
        return {0: {number: (number, 1) for number in range(len(self.sources))}}

    def names_at(self, step: int) -> Mapping[int, str]:
        """The sources that this step draws from, by their numbers, with their names there."""
        return {number: source.name for number, source in enumerate(self.sources)}

    @cached_property
    def first_ids(self) -> Ids:
        """The id of each source's first record."""
        return starts([sum(source.counts) for source in self.sources])[:-1]

    @cached_property
    def _file_ids(self) -> list[Ids]:
        """For each source, the id of each file's first record."""
        pairs = zip(self.sources, self.first_ids, strict=True)
        return [starts(source.counts) + first for source, first in pairs]

    def source_names(self, ids: Ids, step: int = 0) -> NDArray[np.str_]:
        """The name of each record's source, as the manifest of this step has it."""
        own = self.names_at(step)
        names = [own.get(number, source.name) for number, source in enumerate(self.sources)]
        return np.array(names)[holding(self.first_ids, ids)]

    def place(self, record_id: int) -> Place:
        """The file in which a record starts. `table.record_offset` adds the byte offset."""
        if not 0 <= (record_id := whole_number("a record id", record_id)) < self.records:
            raise UsageError(f"record ids run from 0 to {self.records - 1}, not to {record_id}")
        number = int(holding(self.first_ids, np.array(record_id)))
        source = self.sources[number]
        firsts = self._file_ids[number]
        file = int(holding(firsts, np.array(record_id)))
        path = source.files.original(file) if source.files else None
        return Place(source.name, file, path, int(record_id - firsts[file]))


def starts(counts: Iterable[int]) -> Ids:
    """Where each of these consecutive runs starts, and then where the last one ends."""
    return np.cumsum([0, *counts], dtype=np.int64)


def holding(firsts: Ids, items: Ids) -> Ids:
    """The run that holds each item, given the runs' `starts`."""
    return firsts.searchsorted(items, side="right") - 1


def is_manifest(path: StrPath) -> bool:
    if not (os.path.isfile(path) and os.access(path, os.R_OK)):
        return False
    with stand_ins.opened(os.fspath(path)) as stream:
        return _MARK in stream.read(64)


def check_replaceable(path: StrPath) -> None:
    """Refuse an output path that would cost the user a file."""
    if isinstance(url := locate(path), Url):
        path, is_other = str(url), False
        with trying_to(f"read {url}"), suppress(FileNotFoundError):
            is_other = url.stat().st_size > 0 and _MARK not in url.read_range(0, 64)
    else:
        empty = os.path.isfile(path) and not os.path.getsize(path)
        is_other = os.path.exists(path) and not empty and not is_manifest(path)
    if is_other:
        raise UsageError(f"{path} exists and is not a manifest; choose another name with -o")


def _read(path: Location) -> _Stored:
    remedy = "`samestep index PATH -o corpus.json` makes one"
    try:
        text = path.read_bytes()
        version = msgspec.json.decode(text, type=_Version).samestep_manifest
        if not 1 <= version <= MANIFEST_VERSION:
            raise DataError(
                f"the manifest {path} has version {version} and this samestep reads versions 1 to "
                f"{MANIFEST_VERSION}; use the samestep that wrote it, or index the corpus again"
            )
        stored = msgspec.json.decode(text, type=_Stored)
    except OSError as error:
        message = f"cannot read the manifest {path}: {error.strerror}; {remedy}"
        raise ReadFailed(message, error.errno) from error
    except (msgspec.DecodeError, UnicodeError) as error:
        raise DataError(f"{path} is not a sound manifest ({error}); {remedy}") from error
    for source in stored.sources:
        if (files := source.files) and not (
            0 < len(source.counts) == len(files.paths) == len(files.sizes) == len(files.entries)
            and {len(files.headers), len(files.partitions), len(files.linked_paths)}
            <= {0, len(files.paths)}
            and (source.blocks if files.columnar else source.counts == files.entries)
        ):
            raise DataError(f"{path} is not a sound manifest (its lists disagree); {remedy}")
    return stored


def _seen_from(manifest: Location, place: str) -> str:
    """Relative wherever the two could be moved together."""
    if isinstance(manifest, Path):
        return place if is_url(place) else os.path.relpath(place, manifest.parent)
    if not is_url(place):
        raise UsageError(
            f"{manifest} is a URL, and its readers would not find {place}. Save the manifest on a "
            "disk, and upload it together with its corpus"
        )
    is_near = place.split("/")[:3] == manifest.text.split("/")[:3]
    return os.path.relpath(place, manifest.parent.text) if is_near else place


def _join(folder: str, relative: str) -> str:
    if "://" in relative:
        return relative
    if is_url(folder):
        return str(Url(folder) / relative)
    return os.path.normpath(os.path.join(folder, relative))


def _likeliest(places: Sequence[Files], *, insists: bool) -> Files:
    """The first of these that holds the corpus, or else the one that an error should name.

    That is the very first if the user `insists` on it, and otherwise the first that has files.
    """
    if (file := places[0].telltale) is not None and len({each.root for each in places}) > 1:
        for each in places:
            if whereabouts.may_be(each.original(file), each.sizes[file], each.sample):
                return each
    present = (each for each in places if os.path.exists(each.original(0)))
    return places[0] if insists else next(present, places[0])


def _follow(relative: str, here: str, saved_in: str) -> str:
    """Resolves a relative path from the manifest's folder, or else from where it was saved.

    From a manifest in an object store, paths lead only to that store.
    """
    for folder in () if is_url(here) else (here, saved_in):
        if os.path.exists(_join(folder, relative)):
            return _join(folder, relative)
    return _join(here, relative)

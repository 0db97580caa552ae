"""Turns files into a manifest: survey their headers, say what will be copied, scan, save.

Everything is written beside the manifest, never into the corpus. Tables and copies are named by
their content, and none is ever deleted, since a mixture or a running job may still read it. Nor is
one trusted for being there: each is written again, which mends any damage.
"""

import dataclasses
import os
import re
import shutil
from collections.abc import Iterator, Sequence
from contextlib import closing, nullcontext, suppress
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, cast

import msgspec
import xxhash
from msgspec.structs import replace

from samestep.core.errors import DataError, UsageError, trying_to
from samestep.data import compression, formats, pool, whereabouts
from samestep.data.block_plan import choose_blocks, choose_ranges
from samestep.data.discovery import OF_TOKENS, Found, discover, metadata, token_columns
from samestep.data.discovery.selection import INDEX_SUFFIX
from samestep.data.draft import Draft, copy_name
from samestep.data.formats.base import Format, NeedsCopy, Scan, Unsound
from samestep.data.manifest import (
    Files,
    Layout,
    Manifest,
    Source,
    StrPath,
    check_replaceable,
    is_manifest,
)
from samestep.data.stand_ins import standing_in
from samestep.data.survey import Input, may_crash, naming, survey_all
from samestep.data.table import read_entries
from samestep.system.atomic import replacing
from samestep.system.paths import locate
from samestep.system.stores import Url

if TYPE_CHECKING:
    from samestep.data.formats.columnar import Columnar

BATCH_BYTES, BATCH_FILES = 8 << 20, 64  # Small files go to a process this many at a time.


class Watcher:
    """Is told how indexing goes, so that a subclass can show it. Sizes are in bytes."""

    def found(self, found: Found) -> None: ...
    def will_copy(self, files: int, size: int, folder: Path) -> None: ...
    def started(self, total: int, resumed: int) -> None: ...
    def advanced(self, size: int) -> None: ...


class _Task(NamedTuple):
    file: Input
    piece: int

    @property
    def key(self) -> str:
        """Names this piece in the draft's log."""
        return f"{self.file.key} {self.piece}/{self.file.survey.pieces}"

    @property
    def size(self) -> int:
        return self.file.size // self.file.survey.pieces


def build(
    paths: Sequence[StrPath],
    output: StrPath,
    *,
    format: str | None = None,
    include: Sequence[str] = (),
    exclude: Sequence[str] = (),
    dtype: str | None = None,
    window: int | None = None,
    stride: int | None = None,
    header_bytes: int | None = None,
    columns: Sequence[str] = (),
    lanes: int | None = None,
    in_blocks: bool = False,
    as_is: bool = False,
    jobs: int | None = None,
    watcher: Watcher | None = None,
) -> Manifest:
    """Index files and folders and save their manifest. The options are `samestep index`'s."""
    check_replaceable(output)
    watcher, jobs = watcher or Watcher(), jobs or len(os.sched_getaffinity(0))
    urls = [each for each in map(locate, paths) if isinstance(each, Url)]
    upload = place if isinstance(place := locate(output), Url) else None
    if len(urls) < len(paths) and (urls or upload):
        raise UsageError(
            f"{urls[0] if urls else upload} is a URL, so all that is indexed must lie in that store"
        )
    if any(each.text.startswith(("http://", "https://")) for each in urls):
        raise UsageError("a web server lists no files, so download them and index that copy")
    with standing_in(urls, metadata.NAMES) if urls else nullcontext() as store:
        paths = store.paths if store else paths
        found = discover(
            paths, format=format, include=include, exclude=exclude, as_is=as_is, jobs=jobs
        )
        found = dataclasses.replace(found, url=store.url_in(found.root) if store else "")
        watcher.found(found)
        asked = Layout(
            format=found.format,
            dtype=dtype,
            window=window,
            stride=stride,
            header_bytes=header_bytes,
            columns=tuple(dict.fromkeys(columns)) or None,
        )
        inputs, scanner = _survey(found, asked, None if in_blocks else lanes, as_is, jobs)
        target = _draft_of(upload) if upload else Path(os.path.realpath(output))
        folder = target.with_name(target.name + INDEX_SUFFIX)
        try:
            with closing(Draft(folder)) as draft:
                _scan_all(inputs, scanner, folder, draft, jobs, watcher)
                name = Path(upload.name if upload else target).stem
                source = _source(name, found, inputs, draft, lanes, in_blocks)
                source = _with_whereabouts(source, () if store else paths, output)
                if store:
                    store.require_unchanged(found.paths)
                    source = _in_store(source, found.url, upload)
                _share_copies(target, source)
                (manifest := Manifest([source])).save(str(upload or target))
                (folder / "draft.log").unlink()
        except OSError as error:
            raise DataError(
                f"cannot write the index {folder}: {error.strerror}. Choose another place with -o"
            ) from None
    if upload:
        shutil.rmtree(folder)
    return manifest


def _survey(
    found: Found, asked: Layout, lanes: int | None, as_is: bool, jobs: int
) -> tuple[list[Input], Format]:
    surveyor = _checked(asked, lanes, as_is)
    if found.format in formats.COLUMNAR and (keys := found.partitions[0]):
        surveyor = formats.load(replace(asked, partitions=tuple(keys)))
    inputs = survey_all(found.paths, surveyor, jobs)
    scanner = surveyor.for_corpus(inputs)
    if found.format in OF_TOKENS and not as_is:
        token_columns.check(found.selection, inputs, jobs)
    return inputs, scanner


def _draft_of(manifest: Url) -> Path:
    """An index for a store is made in the current folder, where a second try finds it."""
    return Path(
        f"{manifest.name}-{xxhash.xxh3_64_hexdigest(os.fsencode(manifest.text))}"
    ).absolute()


def _in_store(source: Source, root: str, manifest: Url | None) -> Source:
    """Uploads the table and the copies too, if the manifest is to lie in the store."""
    files = replace(cast(Files, source.files), root=root)
    if manifest:
        table, folder = Path(files.table), Url(manifest.text + INDEX_SUFFIX)
        for name in {table.name, *files.copies.values()}:
            with trying_to(f"write to {folder}"):
                (folder / name).upload(table.with_name(name))
        files = replace(files, table=str(folder / table.name))
    return replace(source, files=files)


def _checked(asked: Layout, lanes: int | None, as_is: bool) -> Format:
    format = formats.load(asked)
    format.as_is = as_is
    given = {
        **msgspec.structs.asdict(asked),
        "lanes": lanes,
        "as_is": as_is or None,
        "format": None,
    }
    for option, value in given.items():
        if value is not None and option not in format.options:
            raise UsageError(f"--{option.replace('_', '-')} does not apply to {asked.format} files")
    return format


def _announce_copies(inputs: Sequence[Input], folder: Path, watcher: Watcher) -> None:
    for abandoned in folder.glob("*.copy.*"):
        abandoned.unlink()
    missing = [file for file in inputs if file.survey.copy_bytes is not None]
    if not missing:
        return
    # A copy that is there already is most likely replaced by an equal one.
    size, free = sum(f.survey.copy_bytes or 0 for f in missing), shutil.disk_usage(folder).free
    if size > free + sum(copy.stat().st_size for copy in folder.glob("*.copy")):
        raise DataError(
            f"seekable copies of {len(missing):,} files need about {size / 1e9:,.1f} GB, and "
            f"{folder} has {free / 1e9:,.1f} GB free. Choose a bigger disk with -o"
        )
    watcher.will_copy(len(missing), size, folder)


def _scan_all(
    inputs: Sequence[Input],
    format: Format,
    folder: Path,
    draft: Draft,
    jobs: int,
    watcher: Watcher,
) -> None:
    # Token windows run across files, so a change in any file must change every file's key.
    if inputs[0].survey.header_bytes is not None:
        facts = [(file.key, file.survey.header_bytes) for file in inputs]
        together = xxhash.xxh3_128_hexdigest(msgspec.json.encode(facts))
        for file in inputs:
            file.key += together
    tasks = [_Task(file, piece) for file in inputs for piece in range(file.survey.pieces)]
    draft.resume(task.key for task in tasks)
    kept = len(draft.pieces)
    _announce_copies([task.file for task in tasks[kept:]], folder, watcher)
    watcher.started(sum(task.size for task in tasks), sum(task.size for task in tasks[:kept]))
    batches = list(_batches(tasks[kept:], 1 if may_crash(format) else BATCH_FILES))
    scanned = pool.in_order(
        lambda number: [_scan(task, format, folder) for task in batches[number]],
        len(batches),
        list[Scan],
        jobs,
        lambda number: batches[number][0].file.path,
        may_crash(format),
    )
    with closing(scanned):
        for batch, scans in zip(batches, scanned, strict=True):
            for task, scan in zip(batch, scans, strict=True):
                draft.add(task.key, scan)
            draft.flush()
            watcher.advanced(sum(task.size for task in batch))


def _batches(tasks: Sequence[_Task], most: int) -> Iterator[Sequence[_Task]]:
    first = size = 0
    for stop, task in enumerate(tasks, start=1):
        size += task.size
        if size >= BATCH_BYTES or stop - first == most or stop == len(tasks):
            yield tasks[first:stop]
            first, size = stop, 0


def _scan(task: _Task, format: Format, folder: Path) -> Scan:
    file, scan = task.file, None
    with naming(file.path):
        if file.survey.copy_bytes is None:
            with suppress(NeedsCopy):
                scan = format.scan(file.path, task.piece, file.survey.pieces)
        scan = scan or _scan_a_copy(file.path, folder / f"{file.key}.copy.new", format)
        status = os.stat(file.path)
        if (status.st_size, status.st_mtime_ns) != (file.size, file.modified_ns):
            raise Unsound("it is still being written. Wait for that to end")
    return scan


def _scan_a_copy(path: str, copy: Path, format: Format) -> Scan:
    make = compression.unpack if format.compressible else cast("Columnar", format).copy
    with replacing(copy) as draft:
        make(path, str(draft))
        scan = replace(format.scan(str(draft), 0, 1), copy=copy_name(draft))
    copy.replace(copy.with_name(scan.copy))
    return scan


def _source(
    name: str,
    found: Found,
    inputs: Sequence[Input],
    draft: Draft,
    lanes: int | None,
    in_blocks: bool,
) -> Source:
    pieces = iter(draft.pieces)
    by_file = [list(islice(pieces, file.survey.pieces)) for file in inputs]
    entries = [sum(piece.entries for piece in own) for own in by_file]
    root, layout = found.root, inputs[0].survey.layout
    if not any(entries):
        why = (
            f"it has fewer than {layout.window:,} tokens"
            if layout.window
            else "it is empty or blank"
        )
        raise DataError(f"found no records in {inputs[0].path if not inputs[1:] else root}: {why}")
    table, digest = draft.finish()
    folder = Path(table).parent
    copies = {number: folder / own[0].copy for number, own in enumerate(by_file) if own[0].copy}
    partitions = found.partitions if layout.partitions else []
    files = Files(
        root=root,
        table=table,
        layout=layout,
        digest=digest,
        record_bytes=sum(piece.decoded_bytes for piece in draft.pieces),
        paths=[file.path.removeprefix(root).lstrip(os.sep) for file in inputs],
        sizes=[copies[n].stat().st_size if n in copies else f.size for n, f in enumerate(inputs)],
        entries=entries,
        copies={number: copy.name for number, copy in copies.items()},
        headers=[f.survey.header_bytes for f in inputs if f.survey.header_bytes is not None],
        partitions=[{key: each[key] for key in layout.partitions or ()} for each in partitions],
    )
    if not files.columnar:
        ranges = choose_ranges(sum(entries), sum(files.sizes), lanes) if in_blocks else None
        return Source(name=name, counts=entries, files=files, blocks=ranges)
    rows = read_entries(files, 0, sum(entries))["length"]
    counts, blocks = choose_blocks(rows, entries, files.record_bytes or 0, lanes)
    return Source(name=name, counts=counts, files=files, blocks=blocks)


def _with_whereabouts(source: Source, named: Sequence[StrPath], output: StrPath) -> Source:
    """Adds what a corpus is found by once it has moved."""
    files, here = cast(Files, source.files), os.path.dirname(os.path.abspath(output))
    if (file := files.telltale) is not None:
        with naming(path := files.original(file)):
            files = replace(files, sample=whereabouts.sample_of(path, files.sizes[file]))
    links = {}
    for folder in {os.path.abspath(p if os.path.isdir(p) else os.path.dirname(p)) for p in named}:
        spelled = os.path.normpath(Path(os.path.realpath(here), os.path.relpath(folder, here)))
        if spelled != (real := os.path.realpath(folder)) == os.path.realpath(spelled):
            links[os.path.join(real, "")] = spelled
    if links:
        linked = [_through(links, files.original(n)) for n in range(len(files.paths))]
        root = os.path.commonpath([*links.values(), *linked])
        paths = [os.path.relpath(path, root) for path in linked]
        files = replace(files, linked_root=root, linked_paths=[] if paths == files.paths else paths)
    return replace(source, files=files)


def _through(links: dict[str, str], path: str) -> str:
    real = max(filter(path.startswith, links), key=len, default="")
    return os.path.join(links[real], path.removeprefix(real)) if real else path


def _share_copies(target: Path, source: Source) -> None:
    """Links the copies that the manifest at `target` has under other names to the new ones.

    Earlier releases named a copy by its original's time stamps. A mixture may hold such a name.
    """
    if not (new := source.files) or not is_manifest(target):
        return
    folder = Path(new.table).parent
    with suppress(DataError, OSError):  # It is damaged, or the file system has no hard links.
        for old in (each.files for each in Manifest.load(target).sources if each.files):
            if (old.table, old.sizes) == (new.table, new.sizes):
                for number in old.copies.keys() & new.copies.keys():
                    if re.fullmatch(r"[0-9a-f]+\.copy", name := old.copies[number]):
                        with replacing(folder / name) as draft:
                            draft.hardlink_to(folder / new.copies[number])

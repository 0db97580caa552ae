"""What `samestep index` says at its end: what a manifest holds, and what is not in it."""

import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np
from rich.filesize import decimal

from samestep.data.discovery import Found
from samestep.data.discovery.series import gaps
from samestep.data.manifest import Files, Manifest, Source
from samestep.system.paths import Location

SHOWN = 5
PARTITION = re.compile(r"([^/=]+)=[^/]*/")


def describe(manifest: Manifest, output: Location) -> Iterator[str]:
    files = sum(len(source.counts) for source in manifest.sources)
    yield (
        f"{output}: {count(manifest.records, 'record')} in {count(files, 'file')}, "
        f"fingerprint {manifest.fingerprint}"
    )
    if len(manifest.sources) > 1:
        yield from _shares(manifest)
    elif (source := manifest.sources[0]).files:
        yield from _contents(source, source.files)
    if lanes := max(source.blocks.lanes if source.blocks else 0 for source in manifest.sources):
        yield f"  block order, which suits up to {lanes:,} workers (--lanes)"


def left_out(found: Found) -> Iterator[str]:
    by_reason = defaultdict(list)
    for path, reason in found.left_out.items():
        by_reason[reason].append(path)
    for reason, paths in by_reason.items():
        sizes = {path: os.path.getsize(path) if os.path.exists(path) else 0 for path in paths}
        largest = sorted(paths, key=lambda path: -sizes[path])[:SHOWN]
        names = ", ".join(_printable(os.path.relpath(path, found.root)) for path in largest)
        more = f" and {len(paths) - SHOWN:,} more" if len(paths) > SHOWN else ""
        yield f"  left out {reason}: {names}{more} ({decimal(sum(sizes.values()))})"


def missing(found: Found) -> Iterator[str]:
    paths, others = (
        [path.removeprefix(found.root).lstrip(os.sep) for path in each]
        for each in (found.paths, found.left_out)
    )
    incomplete = gaps(paths, others)
    for series, present, runs, unit, last in incomplete[:SHOWN]:
        whole = present + sum(run.stop - run.start for run in runs)
        listed = [f"{run[0]} to {run[-1]}" if run[1:] else str(run[0]) for run in runs[:SHOWN]]
        if last:
            listed[0] += f" (or {last}{' for 0' if runs[0][1:] else ''}, if it counts from 1)"
        more = ", ..." if runs[SHOWN:] else ""
        yield (
            f"  {_printable(series)} has {present:,} of its {whole:,} {unit}. "
            f"Absent numbers: {', '.join(listed)}{more}"
        )
    if incomplete[SHOWN:]:
        yield f"  {len(incomplete) - SHOWN:,} more series lack files"


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def _contents(source: Source, files: Files) -> Iterator[str]:
    records, layout = sum(source.counts), files.layout
    size, unit = _size(source)
    if layout.window:
        yield f"  {_windows(files, records)}"
    else:
        total = count(size, unit) if unit == "token" else decimal(size)
        yield f"  {total}, {count(round(size / records), unit)} a record"
    yield from _folders(source, files)
    if layout.columns is not None:
        yield f"  columns: {', '.join(layout.columns)}"
    elif keys := {key for path in files.paths for key in PARTITION.findall(path)}:
        yield f"  not in the records: the folders' partition columns ({', '.join(sorted(keys))})"
    # Token files, which have `headers`, are exempt. A window that runs across files is counted in
    # the first of them, so a file with no records of its own may still be in use.
    if 0 in source.counts and not files.headers:
        example = files.paths[source.counts.index(0)]
        yield f"  no records in {count(source.counts.count(0), 'file')}, such as {example}"


def _folders(source: Source, files: Files) -> Iterator[str]:
    """The number of records in each subfolder.

    No rule can tell that `v1/` and `v2/` are two versions of one corpus, but the user can see it at
    a glance.
    """
    top = os.path.commonpath(list({os.path.dirname(path) for path in files.paths}))
    records = Counter[str]()
    for path, number in zip(files.paths, source.counts, strict=True):
        folder = os.path.dirname(path).removeprefix(top).strip("/").partition("/")[0]
        records[os.path.join(top, folder) or "."] += number
    if len(records) > 1:
        shown = ", ".join(f"{number:,} in {name}" for name, number in records.most_common(SHOWN))
        more = f", the rest in {len(records) - SHOWN:,} more" if len(records) > SHOWN else ""
        yield f"  records by folder: {shown}{more}"


def _windows(files: Files, records: int) -> str:
    window, stride = files.layout.window or 0, files.layout.stride or 0
    if not files.headers:
        return f"{count(records * window, 'token')}, in windows of {window:,}"
    stored = (sum(files.sizes) - sum(files.headers)) // np.dtype(files.layout.dtype).itemsize
    unused = stored - (records - 1) * min(stride, window) - window
    return f"{count(stored, 'token')}, in windows of {window:,} that leave {unused:,} unused"


def _shares(manifest: Manifest) -> Iterator[str]:
    """Weights are shares of records, but a model learns from bytes, so both are shown."""
    sizes = [_size(source) for source in manifest.sources]
    if len({unit for _, unit in sizes}) > 1:
        sizes = [(_bytes(source), "byte") for source in manifest.sources]
    drawn = [
        source.weight * size / sum(source.counts)
        for source, (size, _) in zip(manifest.sources, sizes, strict=True)
    ]
    weights = sum(source.weight for source in manifest.sources)
    for source, amount in zip(manifest.sources, drawn, strict=True):
        share = source.weight / weights
        passes = share * manifest.records / sum(source.counts)
        of_size = f" and {amount / sum(drawn):.1%} of its {sizes[0][1]}s" if any(drawn) else ""
        yield (
            f"  {source.name}: {share:.1%} of each step's records{of_size}, "
            f"{passes:.3g} passes an epoch"
        )


def _size(source: Source) -> tuple[int, str]:
    """The total size of the source's records, and its unit, which is tokens or bytes."""
    if source.files and (dtype := source.files.layout.dtype):
        return _bytes(source) // np.dtype(dtype).itemsize, "token"
    return _bytes(source), "byte"


def _bytes(source: Source) -> int:
    if not (files := source.files):
        return 0
    if files.layout.window:
        return sum(source.counts) * files.layout.window * np.dtype(files.layout.dtype).itemsize
    return sum(files.sizes) if files.record_bytes is None else files.record_bytes


def _printable(name: str) -> str:
    return os.fsencode(name).decode(errors="backslashreplace")

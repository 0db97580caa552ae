"""Folders that say for themselves which of their files are data.

Libraries leave old versions, caches and other splits beside the data. Where a folder has such a
library's metadata, only the files that it lists are data. A layout that samestep knows but cannot
follow is refused by name. Metadata applies to a file wherever a link shows that file.
"""

import os
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from samestep.core.errors import DataError
from samestep.data.discovery import delta, huggingface
from samestep.data.discovery.description import Description, read_json, unsupported
from samestep.data.discovery.selection import Selection

READERS = {
    "_delta_log": delta.table,
    "dataset_dict.json": huggingface.saved_splits,
    "state.json": huggingface.saved_dataset,
    "dataset_info.json": huggingface.prepared_dataset,
    "snapshots": huggingface.snapshots,
    **dict.fromkeys(huggingface.CARDS, huggingface.card),
}
"""The reader of each name of metadata. The first reader that recognises a folder decides."""
READERS_ABOVE = READERS | dict.fromkeys(huggingface.CARDS, huggingface.card_above)
NAMES = {*READERS, "index.json"} - {"snapshots"}
"""Of the files, or their folder, that are read to tell which others are data."""
ICEBERG = "metadata/*.metadata.json*"
UNSUPPORTED = {
    ".hoodie": "a Hudi table",
    ".hoodie_partition_metadata": "part of a Hudi table",
    ".hoodie_partition_metadata.parquet": "part of a Hudi table",
    ICEBERG: "an Iceberg table",
    "snapshot/snapshot-[0-9]*": "a Paimon table",
    "_versions/*.manifest": "a Lance table",
    "_spark_metadata": "the output of a Spark stream",
}

Described = list[tuple[Description, set[str]]]
"""Each description, with all the files that were found below its folder."""


def follow(selection: Selection) -> Described:
    """Leave out what a library does not count among its files.

    The metadata beside a link's target has no say over a file that the user's own folder lists.
    """
    described = _follow(selection, selection.listed, through_links=False)
    listed = set[str]().union(*(each.files for each, _ in described if each.binding))
    return described + _follow(selection, selection.listed - listed, through_links=True)


def _follow(selection: Selection, paths: set[str], *, through_links: bool) -> Described:
    """Outer folders are asked first."""
    described = []
    below, chosen = _files_by_folder(selection, paths, through_links)
    for folder, names in sorted(below.items()):
        is_above = chosen.isdisjoint(_upwards(folder, "/"))
        files = {path for paths in names.values() for path in paths}
        if files.isdisjoint(selection.listed) or not (own := _describe(Path(folder), is_above)):
            continue
        description = own.renamed(names)
        picked = through_links and not description.files and all(map(os.path.islink, files))
        if picked and own.source.name != "_delta_log":
            continue  # Links to nothing but a result of `map`, say, are as good as naming it.
        described.append((description, files))
        if description.binding:
            for path in sorted(own.files - selection.listed):
                if not os.path.lexists(path):
                    raise DataError(f"{description.source} lists {path}, which is missing")
            _leave_out_unlisted(description, files, selection)
    return described


def choose_part(described: Described, selection: Selection) -> None:
    """Asks the user to choose if one choice of files spans several parts, such as two splits.

    It also refuses a file that its library reads with an option of its own.
    Call this once only data files remain. `selection.py` says what a choice is.
    """
    _choose_version(described, selection)
    for description, files in described:
        if description.files & selection.listed and not selection.has_patterns:
            _leave_out_unlisted(description, files, selection)
        for choice in selection.choices if len(description.parts) > 1 else ():
            parts = {name: part & choice for name, part in description.parts.items()}
            if description.files & choice not in parts.values():
                present = {name: part for name, part in parts.items() if part}
                selection.ask_to_choose(f"several {description.parts_are}", present)
        if path := min(description.options.keys() & selection.listed, default=None):
            raise DataError(
                f"{description.source} says to read {selection.relative(path)} with the option "
                f"`{description.options[path]}`, which samestep does not follow. Export the "
                "records with `datasets`, or name the files to read them as they are"
            )


def _choose_version(described: Described, selection: Selection) -> None:
    for choice in selection.choices:
        versions = defaultdict[str, dict[str, set[str]]](dict)
        for each, _ in described:
            if each.version_of and (chosen := each.files & choice):
                versions[each.version_of][selection.relative(str(each.source.parent))] = chosen
        for parts in versions.values():
            if len(parts) > 1:
                selection.ask_to_choose("several revisions or configurations of one dataset", parts)


def _leave_out_unlisted(description: Description, files: set[str], selection: Selection) -> None:
    if description.is_guess:
        return
    unlisted, source = files - description.files, description.source
    selection.forget(path for path in unlisted if Path(path).is_relative_to(source))
    selection.leave_out(unlisted, f"by {source.name}")


def _describe(folder: Path, is_above: bool) -> Description | None:
    names = set(os.listdir(folder)) if os.access(folder, os.R_OK) else set()
    for marker, layout in UNSUPPORTED.items():
        if marker.partition("/")[0] in names and any(folder.glob(marker)):
            raise unsupported(folder, layout)
    match read_json(folder / "index.json") if "index.json" in names else None:
        case {"shards": [{"raw_data": _}, *_]}:
            raise unsupported(folder, "a Mosaic Streaming (MDS) dataset")
        case {"chunks": [{"chunk_bytes": _}, *_]}:
            raise unsupported(folder, "a LitData dataset")
    readers = READERS_ABOVE if is_above else READERS
    descriptions = (read(folder / name) for name, read in readers.items() if name in names)
    return next(filter(None, descriptions), None)


def _files_by_folder(
    selection: Selection, paths: set[str], through_links: bool
) -> tuple[dict[str, dict[str, list[str]]], set[str]]:
    """Each folder whose metadata may apply, with all the files below it.

    Each file is given by its path in that folder, and then by the paths that it was found under.
    The second result has the folders that the user chose, by name or by a link.
    """
    top_of, is_link, real = cache(_top), cache(os.path.islink), cache(os.path.realpath)
    named, below = set(selection.folders), defaultdict[str, dict[str, list[str]]](dict)
    chosen = set[str]()
    for path in paths:
        start = min(named.intersection(_upwards(path, "/")), key=len)
        views = {} if through_links else {path: start}
        for link in filter(is_link, _upwards(path, start) if through_links else ()):
            if os.path.exists(target := real(link)):
                folder = os.path.dirname(target) if link == path else target
                views[target + path.removeprefix(link)] = folder
        chosen.update(views.values())
        for own, root in views.items():
            for folder in _upwards(os.path.dirname(own), top_of(root)):
                below[folder].setdefault(own, []).append(path)
    return below, chosen


def _upwards(path: str, top: str) -> Iterator[str]:
    yield path
    while path != top:
        yield (path := os.path.dirname(path))


def _top(folder: str) -> str:
    """The root of the table or the hub download that this folder is in, or else the folder."""
    root = Path(folder)
    while "=" in root.name:
        root = root.parent
    if root.name == "data" and any(root.parent.glob(ICEBERG)):
        root = root.parent  # Iceberg keeps its files one level down.
    if root.name == "snapshots" and root.with_name("blobs").is_dir():
        root = root.parent
    return str(next(filter(huggingface.has_card, (root, *root.parents)), root))

"""Decides which files are the corpus, and refuses what it does not recognise as one corpus.

A file that the user names is data. The files of a folder are narrowed down by --include and
--exclude, then by the folder's own metadata, and then by their endings. Those that remain must be
of one kind, and none may be there twice. They are sorted by path, folder by folder.
"""

import os
import re
from collections.abc import Sequence
from dataclasses import dataclass

from samestep.core.errors import DataError, UsageError
from samestep.data.discovery import endings, json_shapes, metadata, repeats, splits, tar_columns
from samestep.data.discovery.selection import Selection, in_order
from samestep.data.manifest import StrPath
from samestep.data.partitions import Values, partitions_of

OF_TOKENS = "tokens", "megatron"


@dataclass(frozen=True)
class Found:
    root: str
    format: str
    paths: list[str]
    left_out: dict[str, str]
    """Each file that is not data, with a reason that follows the words "left out"."""
    partitions: list[Values]
    """For each file, the columns that its folders add if it is a table."""
    selection: Selection
    url: str = ""
    """That of `root`, if the files only stand in for a store's objects."""


def discover(
    paths: Sequence[StrPath],
    *,
    format: str | None,
    include: Sequence[str],
    exclude: Sequence[str],
    as_is: bool,
    jobs: int,
) -> Found:
    selection = Selection(paths, include, exclude)
    described = metadata.follow(selection)
    endings.choose(selection, format)
    metadata.choose_part(described, selection)
    files = in_order(selection.files)
    left_out = {path: selection.left_out[path] for path in in_order(selection.left_out)}
    if not files:
        raise _no_data(selection, left_out)
    for path in files:
        if re.search("[\ud800-\udfff]", path):
            raise DataError(f"the name of {os.fsencode(path)!r} is not UTF-8; rename it")
    format = format or endings.one_format(files)
    splits.check(selection)
    repeats.check(selection)
    if format == "jsonl":
        json_shapes.check(selection, jobs)
    if format == "tar" and not as_is:
        tar_columns.check(selection, jobs)
    if format in OF_TOKENS and not as_is:
        splits.check_columns(selection)
    logged = {path: values for each, _ in described for path, values in each.partitions.items()}
    partitions = partitions_of(selection.root, files, logged)
    return Found(selection.root, format, files, left_out, partitions, selection)


def _no_data(selection: Selection, left_out: dict[str, str]) -> UsageError:
    example = ""
    if left_out:
        path = max(left_out, key=selection.size)
        example = f" It holds {selection.relative(path)}, left out {left_out[path]}."
    return UsageError(
        f"found no data files in {selection.root}.{example} Name the files, or choose them with "
        "--include, as in --include '*.py'"
    )

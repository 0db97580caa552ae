"""Finds archives that hold different members of the same samples, such as images and labels."""

import os
import tarfile
from collections import defaultdict
from contextlib import suppress
from itertools import islice

from samestep.data import compression, pool
from samestep.data.discovery.selection import Selection, in_order
from samestep.data.formats.base import Unsound
from samestep.data.formats.tar import fields

SAMPLED_MEMBERS = 32


def check(selection: Selection, jobs: int) -> None:
    """Asks the user to choose if two archives share a key and no extension."""
    paths = in_order(selection.listed)
    sampled = pool.for_files(_first_members, paths, list[tuple[str, str]], jobs) if paths else []
    members = dict(zip(paths, sampled, strict=True))
    for choice in selection.choices:
        files = defaultdict[frozenset[str], set[str]](set)
        for path in in_order(choice):
            files[frozenset(extension for _, extension in members[path])].add(path)
        kinds = dict[str, frozenset[str]]()
        for kind, own in files.items():
            for key in sorted({key for path in own for key, _ in members[path]}):
                if kind.isdisjoint(other := kinds.setdefault(key, kind)):
                    parts = {"." + " .".join(sorted(each)): files[each] for each in (kind, other)}
                    cause = f"different members of the same samples, such as {key!r}, apart"
                    selection.ask_to_choose(cause, parts)


def _first_members(path: str) -> list[tuple[str, str]]:
    """The key and the extension of each. The scan reports any fault."""
    if not os.path.isfile(path):
        return []
    with (
        suppress(Unsound, OSError, tarfile.TarError, ValueError, OverflowError, RecursionError),
        compression.opened(path) as stream,
        tarfile.open(fileobj=stream, mode="r|", encoding="utf-8")
        if compression.suffix(path)
        else tarfile.open(path, "r:", encoding="utf-8") as archive,
    ):
        return [(key, extension) for key, extension, _ in islice(fields(archive), SAMPLED_MEMBERS)]
    return []

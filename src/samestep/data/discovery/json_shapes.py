"""Checks, from their first lines, that JSON files hold records and that these are of one kind.

A whole JSON document on one line is valid JSON Lines, and so is a file of scores or other notes on
the records. Either would pass the scan of the files, so they are recognised here.
"""

import json
import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from itertools import combinations

import msgspec

from samestep.core.errors import DataError
from samestep.data import compression, pool, stand_ins
from samestep.data.discovery.selection import Selection, in_order
from samestep.data.formats.base import Unsound
from samestep.data.table import MAX_RECORD_BYTES

SAMPLE_LINES, SAMPLE_BYTES = 4, 8 << 10
FIELD_SEARCH_BYTES = 1 << 20
ARRAY_OF_OBJECTS = re.compile(rb"\[\s*\{")
_OBJECT = msgspec.json.Decoder(dict[str, msgspec.Raw])


class _Shape(msgspec.Struct, array_like=True):
    fields: set[str]
    nested: set[str]
    """The fields that hold an array or an object."""
    main_field: str | None
    """The field that takes the most bytes, apart from `id`. None if the lines are not objects."""
    has_more_lines: bool
    collection: str | None
    """If the file is one line that may hold many records, a description of it for the error."""


def main_field(paths: Iterable[str]) -> str | None:
    """The field that takes the most bytes in the first of these files that has lines."""
    return next((_shape(path).main_field for path in paths if _first_lines(path)), None)


def holds_records(path: str, field: str | None = None) -> bool:
    """Whether a plain file holds lines or an array of objects, with this field if one is given."""
    if not (lines := _first_lines(path)):
        return False
    is_array = ARRAY_OF_OBJECTS.match(b"".join(line[:64] for line in lines))
    if not is_array and not (lines[1:] and _fields(lines[0])):
        return False
    with stand_ins.opened(path) as stream:
        return not field or f'"{field}":'.encode() in stream.read(FIELD_SEARCH_BYTES)


def check(selection: Selection, jobs: int) -> None:
    paths = in_order(selection.files)
    shapes = dict(zip(paths, pool.for_files(_shape, paths, _Shape, jobs), strict=True))
    # A shard may hold a single record. Then other shards show what a record looks like.
    of_records = {
        (shape.main_field, shape.main_field in shape.nested)
        for shape in shapes.values()
        if shape.has_more_lines
    }
    for path, shape in shapes.items():
        own = {(field, field in shape.nested) for field in (*shape.fields, shape.main_field)}
        if shape.collection and own.isdisjoint(of_records):
            raise DataError(
                f"cannot index {path}: it is {shape.collection}, not JSON Lines, and would be one "
                "record. Write a record on each line, as `jq -c '.[]'` does for an array, or pass "
                "--format text to take each line as it is"
            )
    for choice in selection.choices:
        _check_one_kind(selection, {path: shapes[path] for path in choice})


def _check_one_kind(selection: Selection, shapes: dict[str, _Shape]) -> None:
    """Asks the user to choose if the files hold records of different kinds.

    Records may have optional fields. So two groups of files differ in kind only if each lacks the
    other's main field.
    """
    files, fields = defaultdict(set), defaultdict[str, set[str]](set)
    for path, shape in shapes.items():
        if shape.main_field is not None:
            files[shape.main_field].add(path)
            fields[shape.main_field] |= shape.fields
    if any(a not in fields[b] and b not in fields[a] for a, b in combinations(files, 2)):
        parts = {f"mainly {field!r}": paths for field, paths in files.items()}
        selection.ask_to_choose("records with different fields", parts)


def _shape(path: str) -> _Shape:
    lines = _first_lines(path)
    sizes, nested = Counter[str](), set[str]()
    for line in lines:
        for field, value in _fields(line).items():
            sizes[field] += 0 if field == "id" else len(value)
            if memoryview(value)[0] in b"[{":
                nested.add(field)
    main = max(sizes, key=sizes.__getitem__, default=None)
    collection = None
    if len(lines) == 1:
        if ARRAY_OF_OBJECTS.match(lines[0]) or lines[0][:1] + lines[0][-1:] == b"[]":
            collection = "one JSON array"
        elif main in nested:
            collection = f"one JSON document, with most of its content in {main!r}"
    return _Shape(set(sizes), nested, main, len(lines) > 1, collection)


def _fields(line: bytes) -> dict[str, msgspec.Raw]:
    """The fields of a JSON object, not yet decoded. Any other line has none."""
    if not line.startswith(b"{"):
        return {}
    with suppress(ValueError, RecursionError):
        return _OBJECT.decode(line)
    with suppress(ValueError, RecursionError):  # Only Python's slower parser takes NaN.
        return _OBJECT.decode(msgspec.json.encode(json.loads(line)))
    return {}


def _first_lines(path: str) -> list[bytes]:
    """At least two lines that are not blank, if the file has them. The scan reports any fault."""
    lines, size = list[bytes](), 0
    if not os.path.isfile(path):
        return lines
    try:
        with compression.opened(path) as stream:
            while len(lines) < (SAMPLE_LINES if size < SAMPLE_BYTES else 2):
                if not (line := stream.readline(MAX_RECORD_BYTES)):
                    break
                if line := line.removeprefix(b"\xef\xbb\xbf").strip():
                    lines.append(line)
                    size += len(line)
    except (Unsound, OSError):
        return []
    return lines

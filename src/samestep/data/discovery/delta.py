"""Finds the files of a Delta table. Deleted files stay on disk, so only its log can tell.

The log is replayed from its last checkpoint, or from its start. A table is refused if its rows are
not simply the rows of those files.
"""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import msgspec

from samestep.data import formats, pool
from samestep.data.discovery.description import Description, damaged, unsupported
from samestep.data.manifest import Layout
from samestep.data.partitions import PARSERS, Typed, Values, parsed

# Deletion vectors and column mapping may be switched on but unused, so their use is checked.
KNOWN_FEATURES = {"deletionVectors", "columnMapping", "timestampNtz", "vacuumProtocolCheck"}

Map = dict[str, str | None] | list[tuple[str, str | None]]
"""A map in the log. It is a dict in a JSON commit, and a list of pairs in a Parquet checkpoint."""


class _File(msgspec.Struct, rename="camel"):
    path: str
    partition_values: Map | None = None
    deletion_vector: dict[str, Any] | None = None


class _Settings(msgspec.Struct, rename="camel"):
    configuration: Map | None = None
    schema_string: str = ""


class _Field(msgspec.Struct):
    name: str
    type: str | dict[str, Any]


class _Schema(msgspec.Struct):
    fields: list[_Field]


class _Protocol(msgspec.Struct, rename="camel"):
    reader_features: list[str] | None = None


class _Action(msgspec.Struct, rename="camel"):
    add: _File | None = None
    remove: _File | None = None
    meta_data: _Settings | None = None
    protocol: _Protocol | None = None


def table(log: Path) -> Description | None:
    folder = log.parent
    live: dict[str, _File] = {}
    settings, protocol = _Settings(), _Protocol()
    for actions in _versions(log):
        for action in actions:  # One version may remove a file and add it again, in any order.
            if action.remove:
                live.pop(unquote(action.remove.path), None)
        for action in actions:
            if action.add:
                live[unquote(action.add.path)] = action.add
            settings, protocol = action.meta_data or settings, action.protocol or protocol
    if feature := next(_unread_features(live, settings, protocol), None):
        raise unsupported(folder, f"a Delta table with {feature}")
    try:
        fields = msgspec.json.decode(settings.schema_string, type=_Schema).fields
        types = {field.name: str(field.type).partition("(")[0] for field in fields}
        files = {
            str(folder / path): _partitions(file, types, folder) for path, file in live.items()
        }
    except (msgspec.DecodeError, ValueError, LookupError, ArithmeticError) as error:
        raise damaged(log, f"its schema does not fit its partitions: {error}") from None
    return Description(log, {"data": set(files)}, partitions=files)


def _partitions(file: _File, types: dict[str, str], folder: Path) -> Values:
    values: Values = {}
    for name, text in dict(file.partition_values or {}).items():
        if types[name] not in PARSERS:
            raise unsupported(folder, f"a Delta table with partitions of type {types[name]}")
        stored = Typed(types[name], text) if text else None  # An empty text is null, in any type.
        value = parsed(stored)
        values[name] = value if type(value) in (int, str) else stored
    return values


def _unread_features(
    live: dict[str, _File], settings: _Settings, protocol: _Protocol
) -> Iterator[str]:
    for feature in sorted(set(protocol.reader_features or ()) - KNOWN_FEATURES):
        yield f"the feature {feature}"
    if dict(settings.configuration or {}).get("delta.columnMapping.mode", "none") != "none":
        yield "column mapping"
    for path, file in live.items():
        if file.deletion_vector:
            yield "deletion vectors"
        if re.match(r"/|\.\./|\w+:/", path):
            yield "files outside its folder"
        if any(f"/{key}=" not in f"/{unquote(path)}" for key in dict(file.partition_values or {})):
            yield "partitions that its folders do not name"


def _versions(log: Path) -> Iterator[list[_Action]]:
    commits, checkpoints = _numbered(log, "json"), _numbered(log, "checkpoint.parquet")
    start = max(checkpoints, default=-1)
    if checkpoints:
        yield _checkpoint(checkpoints[start])
    for version in range(start + 1, max(commits, default=start) + 1):
        if version not in commits:
            raise unsupported(log.parent, f"a Delta table whose log lacks version {version}")
        try:
            yield msgspec.json.Decoder(_Action).decode_lines(commits[version].read_bytes())
        except (msgspec.DecodeError, UnicodeError) as error:
            raise damaged(commits[version], error) from None


def _numbered(log: Path, ending: str) -> dict[int, Path]:
    return {int(path.name[:20]): path for path in log.glob(f"{'[0-9]' * 20}.{ending}")}


def _checkpoint(path: Path) -> list[_Action]:
    formats.load(Layout(format="parquet"))  # Without pyarrow, this says how to install it.
    import pyarrow as pa
    import pyarrow.parquet as pq

    def read(name: str) -> list[_Action]:
        columns = ["add.path", "add.partitionValues", "add.deletionVector", "metaData", "protocol"]
        try:
            with pa.OSFile(name) as stream:
                rows = pq.ParquetFile(stream).read(columns, use_threads=False).to_pylist()
            return msgspec.convert(rows, list[_Action])
        except (pa.ArrowException, OSError, ValueError) as error:
            raise damaged(path, error) from None

    return pool.for_files(read, [str(path)], list[_Action], jobs=1, may_crash=True)[0]

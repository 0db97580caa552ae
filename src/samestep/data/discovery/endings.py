"""What the names of files say: which are data, and in what format."""

import os
import re
from collections import defaultdict
from collections.abc import Sequence

from samestep.core.errors import DataError, UsageError
from samestep.data import compression, stand_ins
from samestep.data.discovery import json_shapes
from samestep.data.discovery.selection import Selection
from samestep.data.formats import COLUMNAR
from samestep.data.formats.megatron import index_path

FORMATS = {
    ".jsonl": "jsonl",
    ".ndjson": "jsonl",
    ".json": "jsonl",
    ".txt": "text",
    ".text": "text",
    ".bin": "tokens",
    ".npy": "tokens",
    ".parquet": "parquet",
    ".pq": "parquet",
    ".arrow": "arrow",
    ".arrows": "arrow",
    ".feather": "arrow",
    ".ipc": "arrow",
    ".tar": "tar",
}
DELIMITED = (".csv", ".tsv", ".psv", ".tab")
UNREAD_DATA = (
    *DELIMITED,
    ".avro",
    ".orc",
    ".tfrecord",
    ".tfrecords",
    ".mds",
    ".h5",
    ".xlsx",
    ".warc",
)
SOURCE_CODE = re.compile(
    r"\.(c|cc|cpp|cs|css|cu|go|h|hpp|hs|html|ipynb|java|jl|jsx?|kt|lua|m|md|php|pl|pyi?|r|rb|rs|rst"
    r"|scala|sh|sql|swift|toml|tsx?|ya?ml)"
)
PAPERWORK = re.compile(
    r"(readme|licen[cs]e|copying|notice|changelog|(md5|sha\d+|check)sums?)([-_]\w+)?"
    r"(\.(txt|text|md|rst|json))?"
    r"|(dataset_infos?|dataset_dict|state|meta|metadata|config)\.json",
    re.IGNORECASE,
)
BESIDE_MEGATRON = re.compile(r".*_indexmap_.*\.npy|\w+-\w+Dataset-.*\.(npy|txt)|dict.*\.txt")
"""Megatron's caches of its shuffled orders, and fairseq's vocabulary."""
NOT_DATA = "as not data"
MUCH_BYTES = 1 << 20


def choose(selection: Selection, format: str | None) -> None:
    """Leave out the files whose names say that they are not the data."""
    has_megatron = _pair_megatron_indexes(selection)
    selection.leave_out(_unfinished(selection), "for a name that starts with _")
    if selection.has_patterns:
        return
    selection.leave_out(_named_like(PAPERWORK, selection.listed), NOT_DATA)
    unknown = {path for path in selection.listed if not _is_data(path)}
    selection.leave_out(unknown, NOT_DATA)
    if has_megatron:
        selection.leave_out(_named_like(BESIDE_MEGATRON, selection.listed), NOT_DATA)
    if format:
        selection.leave_out(_of_other_formats(selection.listed, format), "by --format")
    descriptions = _descriptions(selection.listed)
    selection.leave_out(descriptions, NOT_DATA)
    if not format:
        _refuse_notes_as_corpus(selection, unknown | descriptions)


def one_format(paths: Sequence[str]) -> str:
    """The format that all these files have. A file whose ending says nothing is text."""
    kinds = defaultdict(list)
    for path in paths:
        if (ending := compression.inner_ending(path)) in DELIMITED:
            raise UsageError(
                f"{path} is a table of delimited text, whose header and quoted line breaks would "
                "become records. Convert it to Parquet or JSON Lines, or pass --format text to "
                "take its lines as they are"
            )
        if ending in UNREAD_DATA:
            raise UsageError(
                f"samestep does not read {ending} files, such as {path}. Convert them to Parquet "
                "or JSON Lines"
            )
        is_megatron = ending == ".bin" and index_path(path)
        kinds["megatron" if is_megatron else format_of(path) or "text"].append(path)
    if len(kinds) > 1:
        kinds_seen = "; ".join(f"{len(of):,} {kind}, such as {of[0]}" for kind, of in kinds.items())
        raise UsageError(
            f"the files are of several formats ({kinds_seen}). Choose with --format or --include, "
            "or index each on its own and join them with --mix"
        )
    return next(iter(kinds))


def format_of(path: str) -> str | None:
    """By the name alone, so Megatron's `.bin` files count as tokens."""
    return FORMATS.get(compression.inner_ending(path))


def is_source_code(path: str) -> bool:
    """Among such files "test" marks no split, and equal ones are no mistake."""
    return bool(SOURCE_CODE.fullmatch(compression.inner_ending(path)))


def _named_like(pattern: re.Pattern[str], paths: set[str]) -> set[str]:
    return {path for path in paths if pattern.fullmatch(os.path.basename(path))}


def _is_data(path: str) -> bool:
    if (packed := compression.suffix(path)) in compression.UNREAD:
        # Such a file stops the index, unless the user has unpacked it already.
        return bool(format_of(path)) and not os.path.exists(path[: -len(packed)])
    return bool(format_of(path))


def _descriptions(paths: set[str]) -> set[str]:
    """The plain `.json` files that only describe the data beside them.

    A `.json` file is data itself if it holds records with the same main field as the JSON Lines
    files.
    """
    plain = {path for path in paths if path.lower().endswith(".json")}
    if not plain or plain == paths:
        return set()
    shards = sorted(path for path in paths - plain if format_of(path) == "jsonl")
    field = json_shapes.main_field(shards)
    return {path for path in plain if not (field and json_shapes.holds_records(path, field))}


def _of_other_formats(paths: set[str], format: str) -> set[str]:
    if format == "megatron":  # A .bin file without its .idx is kept, so that it is reported later.
        return {path for path in paths if compression.inner_ending(path) != ".bin"}
    kinds = {path: format_of(path) for path in paths}
    if format == "text" and "text" not in kinds.values():
        format = "jsonl"
    return {path for path, kind in kinds.items() if kind != format}


def _pair_megatron_indexes(selection: Selection) -> bool:
    """Drops each `.idx` file that belongs to a `.bin` file, and returns whether there were any."""
    seen = selection.files | set(selection.left_out)
    stems = {path[:-4] for path in seen if path.lower().endswith(".bin")}
    indexes = {path for path in seen if path.lower().endswith(".idx")}
    paired = {path for path in indexes if path[:-4] in stems}
    selection.forget(paired)
    for path in sorted(filter(os.path.isfile, indexes & selection.files)):
        with stand_ins.opened(path) as index:
            if index.read(7) == b"MMIDIDX":
                raise DataError(f"cannot index {path} without {path[:-4]}.bin")
    return bool(paired)


def _unfinished(selection: Selection) -> set[str]:
    """Hadoop's unfinished output, and Parquet or Arrow files under a name that starts with `_`.

    Spark and `pyarrow.dataset` ignore such files too.
    """
    ignored = set[str]()
    for folder, choice in selection.choices_by_folder:
        below = {path: path.removeprefix(folder) for path in choice}
        ignored.update(path for path in choice if "/_temporary/" in below[path])
        tables = {path for path in choice if format_of(path) in COLUMNAR}
        marked = {path for path in tables if re.search(r"/_[^/=]*(/|$)", below[path])}
        if marked != tables:  # If there are no others, the user has asked for these.
            ignored |= marked
    return ignored


def _refuse_notes_as_corpus(selection: Selection, others: set[str]) -> None:
    """Refuses `.txt` and `.json` files that seem to be only notes on the `others` beside them.

    The sign of this is that the files which were left out are larger than those which remain.
    """
    files = selection.listed
    if not files or not all(path.lower().endswith((".txt", ".json")) for path in files):
        return
    other_bytes = sum(map(selection.size, others))
    if selection.named or other_bytes <= sum(map(selection.size, files)):
        return
    largest = max(sorted(others), key=selection.size)
    ending = compression.inner_ending(largest)
    is_data = json_shapes.holds_records(largest) if ending == ".json" else ending in UNREAD_DATA
    if is_data or other_bytes >= MUCH_BYTES:
        raise UsageError(
            f"most of {selection.root} is in other files, such as {selection.relative(largest)}, "
            f"so {selection.relative(min(files))} may only describe them. Choose the data with "
            "--include, after converting it to Parquet or JSON Lines if need be"
        )

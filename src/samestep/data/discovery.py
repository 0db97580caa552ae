"""Which files are the corpus. Nothing becomes data, and nothing is left out, without saying so.

A file that is named is data. In a folder, a file is data if its ending names the format or it
matches `include`. Hidden files never are. The order is that of the paths, folder by folder.
"""

import os
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from fnmatch import fnmatchcase

from samestep.core.errors import DataError, UsageError
from samestep.data import compression
from samestep.data.manifest import StrPath, is_manifest

INDEX_SUFFIX = ".samestep"
ENDINGS = {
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
    ".tar": "tar",
}
PAPERWORK = re.compile(
    r"(readme|licen[cs]e|copying|notice|changelog|(md5|sha\d+|check)sums?)([-_]\w+)?(\.\w+)?"
    r"|(dataset_infos?|dataset_dict|state|meta|metadata|config)\.json",
    re.IGNORECASE,
)


@dataclass(frozen=True)
class Found:
    root: str
    format: str
    paths: list[str]
    left_out: list[str]


def discover(paths: Sequence[StrPath], format: str | None, include: Sequence[str]) -> Found:
    named, listed, folders = _gather(paths)
    root = os.path.commonpath(folders)
    everything = named | listed
    sidecars = {path for path in everything if _is_sidecar(path, everything)}
    chosen = named
    if include:
        chosen |= {path for path in listed if _matches(os.path.relpath(path, root), include)}
    else:
        chosen |= _by_ending(listed, format)
    chosen -= sidecars
    left_out = _in_order(everything - chosen - sidecars)
    if not chosen:
        example = f" It holds {os.path.relpath(left_out[0], root)}." if left_out else ""
        raise UsageError(
            f"found no data files in {root}.{example} Name the files, or choose them with "
            "--include, as in --include '*.py'"
        )
    ordered = _in_order(chosen)
    for path in ordered:
        if re.search("[\ud800-\udfff]", path):
            raise DataError(f"the name of {os.fsencode(path)!r} is not UTF-8; rename it")
    return Found(root, format or _one_format(ordered), ordered, left_out)


def _gather(paths: Sequence[StrPath]) -> tuple[set[str], set[str], list[str]]:
    if not paths:
        raise UsageError("name the files or folders to index")
    named, listed, folders = set[str](), set[str](), []
    for path in paths:
        if os.path.isdir(path):
            folders.append(os.path.realpath(path))
            listed.update(_walk(folders[-1], ()))
        elif os.path.lexists(path):
            folder, name = os.path.split(path)  # A link keeps its own name, which has the ending.
            folders.append(os.path.realpath(folder))
            named.add(os.path.join(folders[-1], name))
        else:
            raise DataError(f"cannot index {path}: there is no such file or folder")
    return named, listed, folders


def _walk(folder: str, above: tuple[str, ...]) -> Iterator[str]:
    if (real := os.path.realpath(folder)) in above:
        return  # A link back up the tree.
    try:
        entries = list(os.scandir(folder))
    except OSError as error:
        raise DataError(f"cannot list {folder}: {error.strerror}") from None
    for entry in entries:
        if entry.name.startswith(".") or entry.name.endswith(INDEX_SUFFIX):
            continue
        if entry.is_dir():
            yield from _walk(entry.path, (*above, real))
        elif not (entry.name.endswith(".json") and is_manifest(entry.path)):
            yield entry.path


def _by_ending(listed: set[str], format: str | None) -> set[str]:
    data = {path for path in listed if not PAPERWORK.fullmatch(os.path.basename(path))}
    kinds = {path: kind for path in data if (kind := _format_of(path))}
    if format:
        family = {"tokens", "megatron"} if format in ("tokens", "megatron") else {format}
        if format == "text" and "text" not in kinds.values():
            family = {"jsonl"}
        kinds = {path: kind for path, kind in kinds.items() if kind in family}
    # Beside other data, a plain .json file is a description of it far more often than a shard.
    return {path for path in kinds if not path.lower().endswith(".json")} or set(kinds)


def _format_of(path: str) -> str | None:
    name, packed = path.lower(), compression.suffix(path)
    ending = ".tar" if packed == ".tgz" else "." + name.removesuffix(packed).rpartition(".")[2]
    if ending == ".bin" and os.path.exists(path[:-4] + ".idx"):
        return "megatron"
    return ENDINGS.get(ending)


def _is_sidecar(path: str, files: set[str]) -> bool:
    if not path.endswith(".idx"):
        return False
    if path[:-4] + ".bin" not in files and os.path.isfile(path):
        with open(path, "rb") as index:
            if index.read(7) == b"MMIDIDX":
                raise DataError(f"cannot index {path} without {path[:-4]}.bin")
    return path[:-4] + ".bin" in files


def _matches(relative: str, patterns: Sequence[str]) -> bool:
    name = os.path.basename(relative)
    return any(fnmatchcase(relative if "/" in pattern else name, pattern) for pattern in patterns)


def _one_format(paths: Sequence[str]) -> str:
    kinds = defaultdict(list)
    for path in paths:
        kinds[_format_of(path) or "text"].append(path)
    if len(kinds) > 1:
        kinds_seen = "; ".join(f"{len(of):,} {kind}, such as {of[0]}" for kind, of in kinds.items())
        raise UsageError(
            f"the files are of several formats ({kinds_seen}). Choose with --format or --include, "
            "or index each on its own and join them with --mix"
        )
    return next(iter(kinds))


def _in_order(paths: set[str]) -> list[str]:
    return sorted(paths, key=lambda path: path.split(os.sep))

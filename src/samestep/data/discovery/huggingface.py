"""Reads the metadata in folders that Hugging Face's `datasets` or its hub has written.

Each function takes the path of the metadata. It returns None if the file or folder only happens to
have that name.
"""

import glob
import os
import re
from pathlib import Path
from typing import Any

import msgspec

from samestep.core.errors import DataError
from samestep.data.discovery.description import Description, damaged, read_json, unsupported

FRONT_MATTER = re.compile(rb"(?:\xef\xbb\xbf)?\s*---\r?\n(.*?)\n---", re.DOTALL)
CARDS = ".huggingface.yaml", "README.md"
PREPARED = re.compile(r"(.*?)-([^-]+)(?:-\d+-of-(\d+))?\.arrow")
"""A file in the cache: the dataset's name, the split, and the number of the split's shards."""


class _DataFile(msgspec.Struct):
    filename: str


class _Split(msgspec.Struct):
    split: str | int
    path: str | list[str]


class _Config(msgspec.Struct):
    config_name: Any = "default"
    data_dir: str | None = None
    data_files: str | list[str | _Split] | dict[str, str | list[str]] | None = None


# Any other key of a configuration goes to the library's reader, and may change the records.
_FOLLOWED = {*_Config.__struct_fields__, "default", "description", "version"}


class _Card(msgspec.Struct):
    configs: list[dict[str, Any] | str] = []  # Old cards list only names.
    dataset_info: Any = None


def saved_dataset(source: Path) -> Description | None:
    """`Dataset.save_to_disk` lists its files. Caches and older shards may lie beside them."""
    folder = source.parent
    if "_data_files" not in (state := read_json(source)):
        if (folder / "dataset_info.json").exists() and _arrow_files(folder):
            raise damaged(source, "it lists no files")
        return None
    if state.get("_indices_data_files"):
        raise unsupported(folder, "a Hugging Face dataset that selects among its stored rows")
    try:
        files = msgspec.convert(state["_data_files"], list[_DataFile])
    except msgspec.ValidationError as error:
        raise damaged(source, error) from None
    return Description(source, {"data": {str(folder / file.filename) for file in files}})


def saved_splits(source: Path) -> Description | None:
    """`DatasetDict.save_to_disk` makes a folder for each split."""
    folder = source.parent
    if not isinstance(splits := read_json(source).get("splits"), list):
        raise damaged(source, "it lists no splits")
    return Description(source, {str(name): _matching(folder / str(name), "**") for name in splits})


def prepared_dataset(source: Path) -> Description | None:
    """`load_dataset` keeps all splits in one folder, along with the results of each `map`."""
    folder = source.parent
    if not isinstance(splits := (info := read_json(source)).get("splits"), dict):
        return None
    dataset = _letters(info.get("dataset_name") or info.get("builder_name"))
    own: dict[str, set[str]] = {}
    alike: dict[str, set[str]] = {}
    for name in filter(None, map(PREPARED.fullmatch, _arrow_files(folder))):
        prefix, split, shards = name[1], name[2], int(name[3] or 0)
        if split not in splits:
            continue
        ends = [f"-{number:05}-of-{name[3]}" for number in range(shards)] or [""]
        series = {str(folder / f"{prefix}-{split}{end}.arrow") for end in ends}
        alike[f"{prefix}-{split}{ends[-1]}"] = series
        lengths = splits[split].get("shard_lengths") if isinstance(splits[split], dict) else None
        expected = len(lengths) if isinstance(lengths, list) else 1
        if _letters(prefix) == dataset and max(shards, 1) == expected:
            own[split] = series
    # If no file has the dataset's name, the user must say which series of files is the original.
    return Description(source, own or alike, version_of=dataset) if alike else None


def _letters(name: object) -> str:
    """The library turns a dataset's name into snake case for its files."""
    return str(name).replace("_", "").lower()


def snapshots(source: Path) -> Description | None:
    """The hub's cache has a folder of links for each revision that was downloaded."""
    if not (source.is_dir() and source.with_name("blobs").is_dir()):
        return None
    parts = {revision.name: _matching(revision, "**") for revision in source.iterdir()}
    return Description(source, parts, "revisions of one dataset")


def card(source: Path, is_above: bool = False) -> Description | None:
    """The files of each configuration and split, from a YAML file or the start of a README."""
    if not (text := _card_text(source)):
        return None
    try:
        read = msgspec.yaml.decode(text, type=_Card)
    except msgspec.ValidationError:
        return None
    except msgspec.DecodeError as error:
        raise damaged(source, error) from None
    if not (configs := [each for each in read.configs if isinstance(each, dict)]):
        return _splits_by_name(source, read.dataset_info)
    parts: dict[str, set[str]] = {}
    options: dict[str, str] = {}
    for given in configs:
        try:
            config = msgspec.convert(given, _Config)
        except msgspec.ValidationError as error:
            raise damaged(source, error) from None
        for split, pattern in _patterns(config):
            files = _matching(source.parent / (config.data_dir or ""), pattern)
            parts.setdefault(f"{config.config_name}, {split}", set()).update(files)
            option = min(given.keys() - _FOLLOWED, default=None)
            if option and (config.data_files or not is_above):
                options |= dict.fromkeys(files, option)
    return Description(source, parts, "configurations or splits", binding=False, options=options)


def card_above(source: Path) -> Description | None:
    """A card above the chosen folder may be about other data, so it refuses only what it names."""
    try:
        return card(source, is_above=True)
    except DataError:
        return None


def has_card(folder: Path) -> bool:
    return any(_card_text(folder / name) for name in CARDS)


def _card_text(source: Path) -> bytes:
    """The YAML of a card that may say something of the files. It is empty for any other file."""
    text = source.read_bytes() if os.path.isfile(source) and os.access(source, os.R_OK) else b""
    if source.suffix == ".md":
        text = front[1] if (front := FRONT_MATTER.match(text)) else b""
    return text if re.search(rb"^[\"']?(configs|dataset_info)\b", text, re.MULTILINE) else b""


def _splits_by_name(source: Path, info: Any) -> Description | None:
    """An older card only names its splits. A split's files, or their folder, have its name."""
    names = set[str]()
    for each in info if isinstance(info, list) else [info]:
        match each:
            case {"splits": list(splits)}:
                names |= {str(split.get("name")) for split in splits if isinstance(split, dict)}
    parts: dict[str, set[str]] = {}
    for path in _matching(source.parent, "**"):
        below = Path(path).relative_to(source.parent).parts
        named = [
            n for n in names for each in below if re.match(rf"{re.escape(n)}([-._\d]|$)", each)
        ]
        if split := max(sorted(named), key=len, default=None):
            parts.setdefault(split, set()).add(path)
    return Description(source, parts, binding=False, is_guess=True) if len(parts) > 1 else None


def _patterns(config: _Config) -> list[tuple[str, str]]:
    """Each pattern of a configuration, after the name of its split."""
    given = config.data_files or "**"
    if isinstance(given, dict):
        splits = [_Split(name, paths) for name, paths in given.items()]
    else:
        items = [given] if isinstance(given, str) else given
        splits = [_Split("train", item) if isinstance(item, str) else item for item in items]
    return [
        (str(split.split), path)
        for split in splits
        for path in ([split.path] if isinstance(split.path, str) else split.path)
    ]


def _matching(folder: Path, pattern: str) -> set[str]:
    names = glob.iglob(pattern, root_dir=folder, recursive=True)
    return set(filter(os.path.isfile, (os.path.normpath(folder / name) for name in names)))


def _arrow_files(folder: Path) -> list[str]:
    return glob.glob("*.arrow", root_dir=folder)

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

from samestep.data.discovery.description import Description, damaged, read_json, unsupported

FRONT_MATTER = re.compile(rb"(?:\xef\xbb\xbf)?\s*---\r?\n(.*?)\n---", re.DOTALL)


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
    if not isinstance(splits := read_json(source).get("splits"), dict):
        return None
    parts: dict[str, set[str]] = {}
    for path in _arrow_files(folder):
        name = re.search(r"-([^-]+)(?:-\d+-of-\d+)?\.arrow$", path)
        if name and name[1] in splits:
            parts.setdefault(name[1], set()).add(str(folder / path))
    return Description(source, parts) if parts else None


def snapshots(source: Path) -> Description | None:
    """The hub's cache has a folder of links for each revision that was downloaded."""
    if not (source.is_dir() and source.with_name("blobs").is_dir()):
        return None
    parts = {revision.name: _matching(revision, "**") for revision in source.iterdir()}
    return Description(source, parts, "revisions of one dataset")


def card(source: Path) -> Description | None:
    """The files of each configuration and split, from a YAML file or the start of a README."""
    text = source.read_bytes() if source.is_file() else b""
    if source.suffix == ".md":
        text = front[1] if (front := FRONT_MATTER.match(text)) else b""
    if not re.search(rb"^[\"']?configs\b", text, re.MULTILINE):
        return None
    try:
        configs = msgspec.yaml.decode(text, type=_Card).configs
    except msgspec.ValidationError:
        return None
    except msgspec.DecodeError as error:
        raise damaged(source, error) from None
    parts: dict[str, set[str]] = {}
    options: dict[str, str] = {}
    for given in (each for each in configs if isinstance(each, dict)):
        try:
            config = msgspec.convert(given, _Config)
        except msgspec.ValidationError as error:
            raise damaged(source, error) from None
        for split, pattern in _patterns(config):
            files = _matching(source.parent / (config.data_dir or ""), pattern)
            parts.setdefault(f"{config.config_name}, {split}", set()).update(files)
            if option := min(given.keys() - _FOLLOWED, default=None):
                options |= dict.fromkeys(files, option)
    return Description(source, parts, "configurations or splits", binding=False, options=options)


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

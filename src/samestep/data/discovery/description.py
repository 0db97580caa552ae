"""What a reader of a folder's metadata returns, and what such readers share."""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Any

from samestep.core.errors import DataError
from samestep.data.partitions import Values

MAX_METADATA_BYTES = 256 << 20


@dataclass(frozen=True)
class Description:
    source: Path
    """The metadata that was read."""
    parts: dict[str, set[str]]
    """The data files, in named sets that the library reads one at a time."""
    parts_are: str = "splits"
    binding: bool = True
    """Whether the library itself wrote the list, so that no other file there is data."""
    partitions: dict[str, Values] = field(default_factory=dict)
    """By file, the columns that the metadata adds to its rows."""
    options: dict[str, str] = field(default_factory=dict)
    """By file, an option with which the library reads it, and which samestep does not follow."""
    is_guess: bool = False
    """Whether the parts were made from names alone. They then leave no file out."""
    version_of: str = ""
    """The name of a dataset, if the library keeps its other versions in other folders."""

    @cached_property
    def files(self) -> set[str]:
        return set[str]().union(*self.parts.values())

    def renamed(self, names: Mapping[str, Sequence[str]]) -> "Description":
        """The same for the files in `names`, under the paths by which each of them was reached."""
        return replace(
            self,
            parts={
                name: {path for own in part for path in names.get(own, ())}
                for name, part in self.parts.items()
            },
            partitions={
                p: each for own, each in self.partitions.items() for p in names.get(own, ())
            },
            options={p: each for own, each in self.options.items() for p in names.get(own, ())},
        )


def read_json(path: Path) -> dict[str, Any]:
    """The JSON object in a file. It is empty if the file is absent or holds something else."""
    if not path.is_file() or path.stat().st_size > MAX_METADATA_BYTES:
        return {}
    try:
        value = json.loads(path.read_bytes())
    except (ValueError, RecursionError):
        return {}
    return value if isinstance(value, dict) else {}


def unsupported(folder: Path, layout: str) -> DataError:
    return DataError(
        f"cannot index {folder}: it is {layout}, which only its own library reads correctly. "
        "Export the records with that library, as plain Parquet or JSON Lines"
    )


def damaged(path: Path, cause: object) -> DataError:
    return DataError(
        f"cannot tell which files are data, since {path} is damaged ({cause}). Restore it, or "
        "name the data files"
    )

"""The columns that Hive's folders, such as `lang=en/year=2024/`, give to the files in them.

Spark, pyarrow, DuckDB and others leave such a column out of the files themselves. The values are
typed as pyarrow types them, without opening any file. A Delta table's log gives its own values and
types, which the names of its folders only resemble.
"""

import os
import re
from collections.abc import Callable, Mapping, Sequence
from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Any
from urllib.parse import unquote

import msgspec
import numpy as np

NULL = "__HIVE_DEFAULT_PARTITION__"


def _instant(text: str) -> datetime:
    moment = datetime.fromisoformat(text)
    return moment.astimezone(UTC) if moment.tzinfo else moment.replace(tzinfo=UTC)


PARSERS: dict[str, Callable[[str], Any]] = {
    "string": str,
    **dict.fromkeys(("byte", "short", "integer", "long"), int),
    "boolean": {"true": True, "false": False}.__getitem__,
    "float": lambda text: float(np.float32(text)),
    "double": float,
    "decimal": Decimal,
    "date": date.fromisoformat,
    "timestamp": _instant,
    "timestamp_ntz": datetime.fromisoformat,
}
"""How to read a value of each of Delta's types. Manifests hold these names."""


class Typed(msgspec.Struct, frozen=True, array_like=True):
    """A value that is neither an integer nor a string, as a manifest stores it."""

    type: str
    text: str


Values = dict[str, int | str | Typed | None]


def parsed(value: int | str | Typed | None) -> Any:
    return PARSERS[value.type](value.text) if isinstance(value, Typed) else value


def partitions_of(root: str, paths: Sequence[str], logged: Mapping[str, Values]) -> list[Values]:
    """For each file, a value for every key that any folder below `root` names.

    It is the one in `logged`, if that has it. Otherwise a key's values are integers if all of them
    fit in 32 bits, and strings if not.
    """
    named = [_named(os.path.relpath(os.path.dirname(path), root)) for path in paths]
    found: list[Values] = [{} for _ in paths]
    for key in sorted(set().union(*named)):
        texts = [each.get(key, NULL) for each in named]
        numbers = all(_is_int32(text) for text in set(texts) - {NULL})
        for values, text, path in zip(found, texts, paths, strict=True):
            inferred = None if text == NULL else int(text) if numbers else text
            values[key] = logged.get(path, {}).get(key, inferred)
    return found


def _named(folder: str) -> dict[str, str]:
    pairs = (name.partition("=") for name in folder.split(os.sep))
    return {unquote(key): unquote(text) for key, equals, text in pairs if key and equals}


def _is_int32(text: str) -> bool:
    return bool(re.fullmatch("-?[0-9]+", text)) and -(2**31) <= int(text) < 2**31

"""The columns that Hive's folders, such as `lang=en/year=2024/`, give to the files in them.

Spark, pyarrow, DuckDB and others leave such a column out of the files themselves. The values are
typed as pyarrow types them, without opening any file.
"""

import os
import re
from collections.abc import Sequence
from urllib.parse import unquote

NULL = "__HIVE_DEFAULT_PARTITION__"

Values = dict[str, int | str | None]


def partitions_of(root: str, paths: Sequence[str]) -> list[Values]:
    """For each file, a value for every key that any folder below `root` names.

    A key's values are integers if all of them fit in 32 bits, and otherwise strings.
    """
    named = [_named(os.path.relpath(os.path.dirname(path), root)) for path in paths]
    found: list[Values] = [{} for _ in paths]
    for key in sorted(set().union(*named)):
        texts = [each.get(key, NULL) for each in named]
        numbers = all(_is_int32(text) for text in set(texts) - {NULL})
        for values, text in zip(found, texts, strict=True):
            values[key] = None if text == NULL else int(text) if numbers else text
    return found


def _named(folder: str) -> dict[str, str]:
    pairs = (name.partition("=") for name in folder.split(os.sep))
    return {unquote(key): unquote(text) for key, equals, text in pairs if key and equals}


def _is_int32(text: str) -> bool:
    return bool(re.fullmatch("-?[0-9]+", text)) and -(2**31) <= int(text) < 2**31

"""Refuses a folder whose names show more than one corpus, as `train.jsonl` and `test.jsonl` do."""

import os
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from functools import cache
from typing import TypeVar

from samestep.data import compression
from samestep.data.discovery import endings
from samestep.data.discovery.selection import Selection, in_order
from samestep.data.formats.token_types import are_spread_alike

# The words that Hugging Face's `datasets` knows, and two more.
WORDS = {
    **dict.fromkeys(("train", "training"), "train"),
    **dict.fromkeys(("validation", "valid", "val", "dev"), "validation"),
    **dict.fromkeys(("test", "testing", "eval", "evaluation", "heldout", "holdout"), "test"),
}
# What a tokenizer gives beside the tokens, in arrays of the same type and shape.
COLUMN = re.compile(r"\b(label|target|position|segment|token type|type id|offset|length)s?\b")
# `np.save` writes one column to a file. A corpus about labels is rarely stored so.
SURE_COLUMN = re.compile(r"\b(offset|length)s?( bin| npy)?$|\b(label|target)s?\b.* npy$")
ROLE = re.compile(
    r"(id|token|input|output|source|src|tgt|encoder|decoder|[cm]?lm|class|feature|[xy])s?"
)
HEADER_BYTES = 128  # NumPy's, by which the sizes of two columns may be out of proportion.
ANY_WORD = re.compile("|".join(WORDS), re.IGNORECASE)
WORD_BREAK = re.compile(r"[\W_]+|(?<=[a-z])(?=[A-Z])")
SHARD = re.compile(r"(.*?)[-_.]?\d+[-_]of[-_](\d+)")
HUB_SHARD = re.compile(r"/data/\w+(\.\w+)*-\d{5}-of-\d{5}[^/]*$")
NEIGHBOURS = 8  # A table has few columns, and their names sort near one another.

T = TypeVar("T")


def check(selection: Selection) -> None:
    for choice in selection.choices:
        data = {path for path in choice if endings.format_of(path)}
        if _has_held_out(selection, choice - data):
            data = choice
        _check_splits(selection, data)
        _check_series(selection, data)
        if not selection.has_patterns:
            _check_set_aside_folders(selection, data)


def check_columns(selection: Selection) -> None:
    """Refuses `labels.npy` beside `input_ids.npy`. A mask is known by its values instead."""
    for choice in selection.choices:
        parts = defaultdict(set)
        for path in choice:
            words = set(COLUMN.findall(" ".join(_parse(selection.relative(path))[1])))
            parts[" ".join(f"{word}s" for word in sorted(words)) or "ids"].add(path)
        if len(parts) > 1 and any(
            _may_be_a_column(selection, part, choice - part)
            for name, part in parts.items()
            if name != "ids"
        ):
            selection.ask_to_choose("arrays of several kinds, by their names", parts, is_guess=True)


def words_of(name: str) -> tuple[str, ...]:
    """The shards of one series have the same."""
    return _parse(compression.without_suffix(name))[1]


def differ_by_role(one: str, other: str) -> bool:
    words = set(words_of(one)) ^ set(words_of(other))
    return any(ROLE.fullmatch(word) or COLUMN.fullmatch(word) for word in words)


def grouped(paths: Iterable[str], key: Callable[[str], Hashable]) -> list[tuple[str, ...]]:
    groups = defaultdict(list)
    for path in in_order(paths):
        groups[key(path)].append(path)
    return list(map(tuple, groups.values()))


def neighbours(series: Sequence[T]) -> Iterator[tuple[T, T]]:
    """The pairs that may be columns of one table."""
    for at, one in enumerate(series, start=1):
        yield from ((one, other) for other in series[at : at + NEIGHBOURS])


def _may_be_a_column(selection: Selection, part: set[str], others: set[str]) -> bool:
    """Whether anything but one word suggests that these files describe the others.

    `drug_labels.bin` is a corpus of its own only if its size is unrelated to theirs, its name has a
    subject, no name tells the two apart by a role in training, and its values are like theirs.
    """
    own, sizes = list(map(selection.size, part)), sorted(map(selection.size, others))
    if 16 * sum(own) / len(own) < sum(sizes) / len(sizes):
        return True
    if _is_in_proportion(sum(own), [sum(sizes)]) or any(_is_in_proportion(n, sizes) for n in own):
        return True
    words, common = (
        {word for path in files for word in _parse(selection.relative(path))[1]}
        for files in (part, others)
    )
    if any(map(ROLE.fullmatch, words ^ common)):
        return True
    for path in part:
        names = [" ".join(_parse(name)[1]) for name in selection.relative(path).split(os.sep)]
        rest = COLUMN.sub("", " ".join(names)).split()
        if common.issuperset(rest) or any(map(SURE_COLUMN.search, [*names, " ".join(names)])):
            return True
    return not are_spread_alike(*(max(sorted(x), key=selection.size) for x in (part, others)))


def _is_in_proportion(size: int, sizes: list[int]) -> bool:
    """Whether one of the sorted `sizes` holds as many numbers, of any width."""
    for ratio in (2.0**power for power in range(-3, 4)):
        slack = HEADER_BYTES * max(ratio, 1)
        if bisect_left(sizes, size * ratio - slack) < bisect_left(sizes, size * ratio + slack + 1):
            return True
    return False


def _has_held_out(selection: Selection, files: set[str]) -> bool:
    """Whether these files of unknown endings name such a split. Among source code, none does."""
    names = {name for path in files for name in selection.relative(path).split(os.sep)}
    splits = {split for name in names for split in _parse(name)[0]}
    return bool(splits - {"train"}) and not any(map(endings.is_source_code, files))


def _check_splits(selection: Selection, files: set[str]) -> None:
    """Held-out data must not join other data. But `acid_test.txt` among books is a book.

    So among text files a word marks a split only if it is all that a name says, or if another
    name differs from it in that word alone, or if every file has such a word.
    """
    if not any(ANY_WORD.search(selection.relative(path)) for path in files):
        return
    top = os.path.join(os.path.commonpath(list(files)), "")
    parse = cache(_parse)
    parts, splits_by_rest = defaultdict(set), defaultdict(set)
    for path in files:
        stem = compression.without_suffix(path.removeprefix(top))
        stem = os.path.splitext(stem)[0] if endings.format_of(path) else stem
        names = [parse(name) for name in stem.split(os.sep)]
        parts[frozenset[str]().union(*(splits for splits, _ in names))].add(path)
        for splits, rest in names:
            splits_by_rest[rest].add(splits)
    is_marked = (
        endings.format_of(min(files)) != "text"
        or any(splits_by_rest[()])
        or any(len(splits) > 1 for splits in splits_by_rest.values())
        or frozenset() not in parts
    )
    if is_marked and len(parts) > 1 and any(splits - {"train"} for splits in parts):
        named = {" ".join(sorted(splits)) or "others": part for splits, part in parts.items()}
        selection.ask_to_choose("several splits", named)


def _parse(name: str) -> tuple[frozenset[str], tuple[str, ...]]:
    """The splits that a name mentions, and its other words, without numbers and hashes."""
    words = [word.lower().strip("0123456789") for word in WORD_BREAK.split(name)]
    rest = tuple(word for word in words if word.isalpha() and word not in WORDS and word != "of")
    return frozenset(WORDS[word] for word in words if word in WORDS), rest


def _check_series(selection: Selection, files: set[str]) -> None:
    """Refuses shards such as `NAME-00000-of-00002` that come from several splits or versions.

    Hugging Face's hub names the shards of each split in this way. In a folder `data`, its library
    takes any such name for a split's.
    """
    by_name = defaultdict[str, dict[str, set[str]]](dict)
    by_count = defaultdict[tuple[str, str], dict[str, set[str]]](dict)
    for path in files:
        folder, name = os.path.split(path)
        if "of" in name and (shard := SHARD.match(name)):
            by_name[folder].setdefault(shard[1], set()).add(path)
            by_count[folder, shard[1]].setdefault(f"of {int(shard[2])}", set()).add(path)
    for _, parts in sorted(by_name.items()):
        on_the_hub = all(HUB_SHARD.search(min(part)) for part in parts.values())
        named = any(name.partition("_")[0] in WORDS for name in parts)  # As `train_sft` is.
        if len(parts) > 1 and (on_the_hub or named):
            selection.ask_to_choose("several splits", parts)
    for _, parts in sorted(by_count.items()):
        if len(parts) > 1:
            selection.ask_to_choose("the shards of several versions", parts)


def _check_set_aside_folders(selection: Selection, files: set[str]) -> None:
    """Spark and pyarrow ignore a folder whose name starts with `_`, and other readers do not."""
    aside = {path for path in files if re.search(r"(^|/)_[^/=]*/", selection.relative(path))}
    if aside and aside != files:
        parts = {"in such folders": aside, "others": files - aside}
        selection.ask_to_choose("folders whose names start with _, which many tools skip", parts)

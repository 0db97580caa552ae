"""The restored texts that a pass made from a setting for which this process has another value.

The program may read at such a path, as a fork does at its parent's best model. But to write there
is to write into another run's output. See `former_outputs.py`.
"""

import os
import re
from collections.abc import Iterable
from functools import cached_property
from pathlib import PurePath
from typing import Any, NamedTuple

from xxhash import xxh3_64_intdigest

from samestep.core.entries import digest_of
from samestep.state.outside.merging import Made
from samestep.state.outside.relative import own_sources

NAMES_A_RUN = re.compile(r"(?<![a-z])(dir|fold|id|name|out|output|run|seed|tag|trial|version)$")
_MOST_PARTS = 16


class FormerPath(NamedTuple):
    name: str  # Of the data that holds it.
    setting: str  # What this process has in place of a part of it.
    is_parents: bool  # Whether another job made it.


class FormerPaths:
    """Each setting is a place and a text. A place that is a `str` is of `argv` or `environ`."""

    def __init__(
        self, settings: Iterable[tuple[Any, str]], job: str, inputs: Iterable[bytes] = ()
    ) -> None:
        self._inputs = sorted(inputs)
        self.found: dict[str, FormerPath] = {}
        self._job, self._restored = job, dict[int, Made]()
        self._settings = {
            (digest_of(ascii(place)), digest_of(ascii(text))): (place, text)
            for place, text in ((place, os.path.normpath(x)) for place, x in settings)
        }

    def record(self, texts: list[str]) -> list[Made]:
        found = []
        for text in texts:
            digest = digest_of(ascii(text))
            parts = [key for key, (_, each) in self._settings.items() if _is_part(each, text)]
            made = Made(digest, self._job, parts[:_MOST_PARTS], self._digest_of_inputs)
            found.append(self._restored.get(digest) or made)
        return [each for each in found if each.parts]

    def restore(self, name: str, texts: list[str], records: list[Made]) -> None:
        self._restored |= {each.text: each for each in records}
        for text in texts:
            if made := self._restored.get(digest_of(ascii(text))):
                places = {part[0] for part in made.parts if part not in self._settings}
                is_parents = made.job != self._job
                for place, now in (x for key, x in self._settings.items() if key[0] in places):
                    if _is_the_same_folder(now, text, made):
                        continue
                    is_chosen = self._is_chosen(place, now) or self._is_from_an_edit(now, made)
                    if (is_parents or is_chosen) and not self._is_literal(text):
                        self.found.setdefault(text, FormerPath(name, now, is_parents))

    def _is_chosen(self, place: Any, text: str) -> bool:
        """One job keeps an output that is named by the time, by chance, or after its length."""
        if text.isdigit():
            return str(place).startswith("-") and bool(NAMES_A_RUN.search(place))
        return type(place) is str or self._is_literal(text)

    def _is_from_an_edit(self, setting: str, made: Made) -> bool:
        """Whether the files of settings have changed since then, and one of them has it."""
        if setting.isdigit() or made.inputs == self._digest_of_inputs:
            return False
        return any(_is_word_of(setting, os.fsdecode(each)) for each in self._inputs)

    @cached_property
    def _digest_of_inputs(self) -> int:
        return xxh3_64_intdigest(b"\0".join(self._inputs))

    def _is_literal(self, text: str) -> bool:
        return f"'{text}'" in self._source or f'"{text}"' in self._source

    @cached_property
    def _source(self) -> str:
        return "".join(own_sources().values())


def _is_the_same_folder(setting: str, text: str, made: Made) -> bool:
    """Whether the text begins with a former setting that only spelled this one in another way."""
    values = {value for _, value in made.parts}
    starts = (
        x for x in (PurePath(text), *PurePath(text).parents) if digest_of(ascii(str(x))) in values
    )
    return any(os.path.realpath(each) == os.path.realpath(setting) for each in starts)


def _is_part(setting: str, text: str) -> bool:
    return (" " not in text or "/" in text) and _is_word_of(setting, text)


def _is_word_of(setting: str, text: str) -> bool:
    if setting not in text:
        return False
    beside = r"\d" if setting.isdigit() else r"[^\W_]"
    return bool(re.search(rf"(?<!{beside}){re.escape(setting)}(?!{beside})", text))

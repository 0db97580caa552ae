"""Refuses carried data that may be a stranger's, if it could choose what the program runs.

Numbers may go wherever the program has neither a text nor a function. Texts and objects may go only
where the loop's own source writes. Functions go nowhere. Sealed data never comes here, so a
needless refusal costs a job only in another home. See journal/trusting-a-folder.md.
"""

from argparse import Namespace
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from pathlib import PurePath
from types import ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from samestep.core.carried import MOST_NAMED, listed
from samestep.core.errors import UsageError
from samestep.state.outside.census import Path
from samestep.state.outside.changes import Change
from samestep.state.outside.decoding import Decoder
from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import attributes_of, is_a, is_own_code
from samestep.state.outside.loop_words import Words
from samestep.state.outside.parts import containers, process
from samestep.state.outside.parts.base import BASES, KEYS, Items
from samestep.state.outside.parts.running import Gone
from samestep.state.outside.plain import Node
from samestep.state.outside.restoring import Finder
from samestep.state.outside.saved import Saved
from samestep.state.tensors import is_module

_TEXTS = str, bytes, bytearray, PurePath
_PLAIN_CLASSES = *BASES, int, float, defaultdict, Counter, SimpleNamespace, Namespace
# The tags of `encoding.py` that make a value without opening a file or binding a call.
_INERT = {"object", "record", "array", "tensor", "view", "jax", "buffer", "random", "token"}
_INERT |= {"iter", "reversed", "blank"}
_REFERENCES = "same", "first", "state", "member"


def require_harmless(
    changes: list[Change],
    finder: Finder,
    saved: Saved,
    words: Words,
    is_link: Callable[[Change], bool],
) -> None:
    """Raises `UsageError`. It changes nothing of the program's."""
    decoder, refused = _Wary(saved, finder.value_at, words.named), set()
    for change in changes:
        try:
            is_harmless = is_link(change) or _fits(change, decoder, finder, words.written)
        except Exception:  # What cannot be read here has not been shown to be harmless.
            is_harmless = False
        if not is_harmless:
            refused.add(change.name if change.name.isprintable() else ascii(change.name))
    if refused:
        raise UsageError(
            f"the checkpoint would set {listed(sorted(refused)[:MOST_NAMED])}, outside `state`, "
            "which could choose what this script runs, and it was saved with another home or "
            "secret. If the folder is yours, or you would run its author's script, give --trust. "
            "Or rebuild that data from the first step, with --recover origin"
        )


def _fits(change: Change, decoder: "_Wary", finder: Finder, written: set[str]) -> bool:
    key, decoder.has_only_numbers = change.key, True
    decoder.decode(change.node, change.label)
    try:
        kind = type(finder.find(change.path)[1])
    except Gone:
        return True  # Nothing is set.
    if kind is process.Process:
        word = key if key.startswith("os.") else key.rpartition(".")[2]
        return process.is_mode(key) or word in written
    if kind is containers.Random or key == KEYS:
        return True
    if key.startswith("__"):
        return False
    if any(str(each).removeprefix("[") in written for each in (*change.path[1:], key)):
        return True
    try:
        return decoder.has_only_numbers and not _has_text(finder.value_at((*change.path, key)))
    except Gone:
        return decoder.has_only_numbers and not key.startswith("[")  # A new key is a text.


def _has_text(value: Any) -> bool:
    """Or a function or an object. `eval` would take an array of numbers in place of a text."""
    if type(value) is Items or is_a(value, BASES):
        return any(map(_has_text, (value if type(value) is Items else Items(value)).all()))
    if is_a(value, np.ndarray):
        return value.dtype.kind in "OSU"
    return is_a(value, _TEXTS) or callable(value) or bool(attributes_of(value))


class _Wary(Decoder):
    """Raises `CannotSave` before it would make anything that runs code which the loop does not."""

    def __init__(self, saved: Saved, find: Callable[[Path], Any], named: Collection[str]) -> None:
        super().__init__(saved, find)
        self._named, self.has_only_numbers = named, True

    def _value(self, node: Node) -> Any:
        value = super()._value(node)
        if any(value is each for each in _PLAIN_CLASSES):
            return value
        if is_a(value, type):
            if not (is_own_code(value) and value.__name__ in self._named):
                raise CannotSave
        elif is_a(value, ModuleType) or (callable(value) and not is_module(value)):
            raise CannotSave
        is_tagged = type(node) is list  # Then the items of a container have come through here.
        if is_tagged and node[0] in _REFERENCES:
            self.has_only_numbers = False
        elif not (is_tagged and is_a(value, BASES)):
            self.has_only_numbers &= not _has_text(value)
        return value

    def _new(self, node: Node, key: tuple[str, int]) -> Any:
        if node[0] not in _INERT or node[:2] == ["blank", "file"]:
            raise CannotSave
        return super()._new(node, key)

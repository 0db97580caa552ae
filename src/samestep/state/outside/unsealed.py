"""Carried data that may be a stranger's supplies only numbers, where the loop itself writes them.

A place is judged by the path and the kind that this process has for it, and by nothing that the
checkpoint says of it. Sealed data never comes here. See journal/trusting-a-folder.md.
"""

import io
import re
import sys
from array import ArrayType
from collections import defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any, cast

from samestep.core.carried import MOST_NAMED, listed
from samestep.core.errors import UsageError
from samestep.state import generators
from samestep.state.outside.changes import Change
from samestep.state.outside.interpreter import ABSENT
from samestep.state.outside.kinds import has_state_dict, is_a
from samestep.state.outside.loop_places import ANY_KEY, VARIABLE, Places
from samestep.state.outside.methods import library_words
from samestep.state.outside.only_numbers import Numbers, holds_numbers
from samestep.state.outside.parts import containers, iterators, objects, process, running
from samestep.state.outside.parts.base import BASES, CONTENT, KEYS, Items
from samestep.state.outside.plain import NOT_PLAIN, Node, plain_node
from samestep.state.outside.restoring import Finder
from samestep.state.outside.saved import Saved

_SETS_LEVELS = re.compile(r"setLevel|(basic|dict|file)Config|set_verbosity\w*|set_logs")


def harmless(
    changes: list[Change],
    finder: Finder,
    saved: Saved,
    places: Places,
    is_link: Callable[[Change], bool],
    declared: Collection[str],
) -> list[Change]:
    """Those to restore, or `UsageError`. It builds nothing, and changes nothing of the program's.

    `declared` are the keys that the program's own state had at `join`.
    """
    rule, refused = _Rule(finder, saved, places, declared), set()
    changes = [each for each in changes if not rule.passes_over(each)]
    for change in changes:
        try:
            is_harmless = is_link(change) or rule.allows(change)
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
    return changes


class _Rule:
    def __init__(
        self, finder: Finder, saved: Saved, places: Places, declared: Collection[str]
    ) -> None:
        self._finder, self._saved, self._places = finder, saved, places
        # A copy of a `state_dict`, or a table by parameter, has the last parts of these as keys.
        names = [each.split(".") for each in (*saved.arrays, *saved.mutable, *saved.code)]
        ends = (x[at:] for x in names for at in range(len(x)))
        own = {word for each in declared for word in each.split(".")}
        self._keys = {*places.spelled, *declared}
        self._keys |= {".".join(x) for x in ends if all(w in own or _is_index(w) for w in x)}
        self._numbers = Numbers(self._keys, finder.value_at, saved)
        self._sets_levels = any(map(_SETS_LEVELS.fullmatch, places.named))

    def passes_over(self, change: Change) -> bool:
        """Whether it is a logger's level that the loop cannot have set, so a library has."""
        if self._sets_levels or process.logger_of(change.key) is None:
            return False
        with suppress(Exception):  # `allows` meets it too.
            return type(self._finder.find(change.path)[1]) is process.Process
        return False

    def allows(self, change: Change) -> bool:
        (owner, kind, known), key, node = self._finder.find(change.path), change.key, change.node
        if known is None or (key == CONTENT and _holds_text(owner)):
            return False
        if type(kind) is process.Process:
            if (name := process.logger_of(key)) is not None:
                is_own = name in self._places.spelled or name in sys.modules
                return (is_own or process.has_logger(name)) and type(node) is int
            is_assigned = tuple(key.split(".")[-2:]) in self._places.assigned
            return (is_assigned or process.is_mode(key)) and type(node) in (bool, int, float)
        if type(kind) is containers.Random:
            return self._numbers.are_a_draw(generators.kind_of(owner), node, change.label)
        if key.startswith(running.FOR) and node == ["first", [*known.path, ".0"]]:
            return type(kind) is running.Generator  # An expression has begun on its own source.
        parts = kind.read(owner, self._saved).values
        words = [str(x) for x in known.path[1:] if _is_word(x)]
        # The loop reaches a key that it does not name through the dict, as in `history[key]`.
        words = [x.removeprefix("[") for x in words if x[0] != "[" or x[1:] in self._places.named]

        def is_open(key: str) -> bool:
            now = parts.get(key, ABSENT)
            fits = holds_numbers(now) or iterators.is_iterator(now)
            return fits and self._is_written(owner, type(kind), words, key, is_new=key not in parts)

        if key == KEYS and key in parts:  # It only orders the keys that are there, or drops some.
            tag, kept = node
            is_plain = tag == "tuple" and all(type(each) is str for each in kept)
            return is_plain and all(is_open(f"[{each}") for each in set(parts[KEYS]) - set(kept))
        if key == CONTENT and not all(is_open(f"[{each}") for each in parts.get(KEYS, ())):
            return False
        if not is_open(key) or node == ["absent"]:
            return is_open(key)
        is_content = key == CONTENT and is_a(owner, BASES)
        if is_content or key == iterators.TAKEN or type(parts.get(key)) is Items:
            is_dict = is_content and is_a(owner, dict)
            return self._numbers.are_items(node, change.label, is_dict=is_dict)
        return self._is_taken(key, words, node) or self._numbers.are_all(node, change.label)

    def _is_taken(self, key: str, words: list[str], node: Node) -> bool:
        """After `counts = state["counts"]`, the loop has that table's keys there in any case."""
        match node:
            case ["state", str(name)]:
                place = key.removeprefix("[") if _is_word(key) else "".join(words[-1:])
                is_taken = self._places.is_part_of(place, self._is_states)
                return is_taken and holds_numbers(self._saved.by_name[name])
        return False

    def _is_states(self, value: Any) -> bool:
        return plain_node(value) is NOT_PLAIN and self._saved.has(value)

    def _is_written(
        self, owner: Any, kind: type, words: list[str], key: str, *, is_new: bool
    ) -> bool:
        """`words` are the variables, attributes and keys that lead to the owner."""
        assigned, last = self._places.assigned, words[-1] if words else "(root)"
        is_named = not words or last in self._places.named
        if kind is objects.Cell:
            return not is_new and (VARIABLE, last) in assigned
        if kind in (running.Frame, objects.Globals) and _is_word(key):
            return (VARIABLE, key) in assigned
        if kind in (running.Frame, running.Generator):  # Its loops, or a generator's own variables.
            is_loop = key == running.LOOPS or key.startswith((running.FOR, running.OPERAND))
            return is_named and (is_loop or not is_new or kind is running.Generator)
        grows = (last, ANY_KEY) in assigned or (is_named and is_a(owner, defaultdict))
        if not _is_word(key):  # What it holds, or how far it has come.
            return key == CONTENT and grows if is_new else is_named
        if key.startswith("["):
            is_spelled = not is_new or key[1:] in self._keys
            return (last, key) in assigned or (grows and is_spelled)
        if has_state_dict(type(owner)) and key in library_words(cast(Any, type(owner))):
            return not is_new  # As a scheduler's own method counts its steps.
        classes = (each.__name__ for each in type(owner).__mro__)
        return any((each, key) in assigned for each in (last, *classes))


def _holds_text(owner: Any) -> bool:
    """Its content is saved as an array of numbers, but may be a command or a pickle."""
    return is_a(owner, bytearray | io.BytesIO) or (
        is_a(owner, ArrayType) and owner.typecode in "uw"
    )


def _is_index(word: str) -> bool:
    return word.isascii() and word.isdigit()


def _is_word(step: str | int) -> bool:
    return type(step) is str and not step.startswith(("(", "."))

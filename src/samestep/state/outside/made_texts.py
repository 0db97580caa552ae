"""A path or a name that a pass has made from a setting is not restored in a fork with another.

The fork would write to its parent's folder, or delete from it. So a change records the first texts
that are a part of its own. A text that the program only keeps, or makes anew, is restored.
"""

import ast
import os
import re
import sys
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import islice, pairwise
from pathlib import PurePath
from types import ModuleType
from typing import Any

from samestep.core.entries import digest_of
from samestep.state.outside.census import Census, has_identity
from samestep.state.outside.changes import Change, Search
from samestep.state.outside.former_paths import NAMES_A_RUN, FormerPaths
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts.base import BASES, Items
from samestep.state.outside.plain import plain_value
from samestep.state.outside.relative import own_sources, scopes_in, word_of
from samestep.state.outside.saved import Saved

_LONGEST, _MOST_SETTINGS = 300, 2000
_VARIABLE = re.compile(r"""(?:environ(?:\.get)?|getenv)[(\[]["'](\w+)""")
_RANK = re.compile("^((get|global|local|my)_)?(rank|process_index)$", re.IGNORECASE)
_FRACTION, _CLOCK = r"-?\d+\.\d+(e[-+]\d+)?%?", r"\d\d?:\d\d(:\d\d(\.\d+)?)?(Z|[-+]\d\d:\d\d)?"
# Whole texts that name nothing: a number, a row of numbers, a time and a date.
_FIGURES = re.compile(
    rf"{_FRACTION}|[-+.\de%]*([,;\t][-+.\de%]*)+\n?|{_CLOCK}|\d{{4}}-\d\d-\d\d(T{_CLOCK})?"
)
_RATIO = re.compile(r"(?<=[ \[(])\d+/\d+(?![\w/])|(?<=[ \d])(\w+/s|s/it)(?![\w/-])")
_ZERO, _FIRST = re.compile("0"), re.compile(r"0|(?<!\d)1(?!\d)")
_DELETING = "remove", "rmtree", "unlink"


class MadeTexts:
    """Make it when the loop begins. `job` is the job's id, which a fork does not inherit."""

    def __init__(self, census: Census, job: str, inputs: Iterable[bytes]) -> None:
        self._job, self._census = job, census
        settings = list(islice(_settings(census), _MOST_SETTINGS))
        self.former = FormerPaths(settings, job, inputs)
        self._settings = {  # By a digest of each with its place.
            digest_of(ascii(each)): os.path.normpath(each[1])
            for each in settings
            if not _is_a_count(*each)
        }
        self._sources: dict[str, tuple[list[str], list[int]]] = {}  # Of each change's texts.

    def note(self, search: Search) -> None:
        """Gives each change its sources."""
        for change in search.changes:
            if change.base and (texts := _texts_in(search.items.get(change.label))):
                old, sources = self._sources.get(change.label, ([], []))
                if texts != old:
                    sources = self._parts_of(texts) if self._is_acted_on(change) else []
                self._sources[change.label] = texts, sources
                change.base.sources, change.base.job = sources, self._job * bool(sources)
                change.base.made = self.former.record(texts)

    def fit(self, change: Change, item: Any) -> bool:
        """Whether this process may be given the change, which holds that item."""
        if change.base and change.base.made:
            self.former.restore(change.name, _texts_in(item), change.base.made)
        if not (change.base and change.base.sources):
            return True
        self._sources[change.label] = _texts_in(item), change.base.sources
        return change.base.job == self._job or self._settings.keys() >= {*change.base.sources}

    def maybe_of_rank_0(self, change: Change, item: Any, saved: Saved) -> set[str]:
        """The words and paths in it that have a 0, which none of this process's settings explains.

        So does a 1 count, in what the source fills from a rank, since it may count ranks from one.
        What the program began with is not opened, since its changes come by themselves.
        """
        todo, seen, found = [item], set[int](), set[str]()
        for each in todo:
            if is_a(each, str | PurePath):
                found.add(os.fspath(each))
            elif type(each) is Items:
                todo += each.all()[-each.size :]
            elif has_identity(each) and id(each) not in seen and not self._census.find(each, saved):
                seen.add(id(each))
                todo += [Items(each)] if is_a(each, BASES) else []
                todo += () if is_a(each, type | ModuleType) else attributes_of(each).values()
        digit = _FIRST if change.word in self._of_a_rank else _ZERO
        words = (x for x in found if digit.search(x) and _is_a_word_or_a_path(x))
        return {x for x in words if digit.search(self._with_a_zero.sub("", x))}

    @cached_property
    def _of_a_rank(self) -> set[str]:
        return {word for asked, made in _guards() for word in asked | made} | _past_a_rank()

    @cached_property
    def _with_a_zero(self) -> re.Pattern[str]:
        texts = {x for x in self._settings.values() if "0" in x and x.strip("0")}
        choices = "|".join(map(re.escape, sorted(texts, key=len, reverse=True)))
        return re.compile(rf"(?<![^\W_])(?:{choices})(?![^\W_])")

    def _parts_of(self, texts: list[str]) -> list[int]:
        whole = re.sub(r" \d+(?!\S)", " ", "\n".join(texts))  # "epoch 2" is no file's name.
        inside = ((key, re.escape(x)) for key, x in self._settings.items() if x in whole)
        return [key for key, x in inside if re.search(rf"(?<![^\W_]){x}(?![^\W_])", whole)]

    def _is_acted_on(self, change: Change) -> bool:
        return not self._acted_on.isdisjoint([change.word, change.name.rpartition(".")[2]])

    @cached_property
    def _acted_on(self) -> set[str]:
        """The words that the program may set only once, and those whose files it deletes."""
        found = set[str]()
        for node in (x for text in own_sources().values() for x in ast.walk(scopes_in(text)[0])):
            match node:
                case ast.If(test) if _may_hold_once(test):
                    found |= _stored(node)
                case ast.Try(handlers=handlers):
                    found.update(*map(_stored, handlers))
                case ast.Assign(_, ast.BoolOp() | ast.IfExp()):
                    found |= _stored(node)
                case ast.Call(ast.Attribute(owner, "setdefault")):
                    found.add(word_of(owner))
                case ast.Call(called) if word_of(called) in _DELETING:
                    found.update(map(word_of, ast.walk(node)))
                case ast.For(_, items) if any(word_of(x) in _DELETING for x in ast.walk(node)):
                    found.update(map(word_of, ast.walk(items)))
        return found


def _is_a_word_or_a_path(text: str) -> bool:
    """A line of a log is neither, though it may have "step 3/100" or "9 it/s"."""
    return "/" in _RATIO.sub("", text) if " " in text else not _FIGURES.fullmatch(text)


def _may_hold_once(test: ast.AST) -> bool:
    """A better score comes again, and so does an interval."""
    return not any(
        isinstance(x, ast.Lt | ast.LtE | ast.Gt | ast.GtE | ast.Mod) for x in ast.walk(test)
    )


def _stored(node: ast.AST) -> set[str]:
    targets = (x for x in ast.walk(node) if type(getattr(x, "ctx", None)) is ast.Store)
    return {word_of(x) or word_of(getattr(x, "value", x)) for x in targets}


def _is_a_count(place: Any, text: str) -> bool:
    """Such an argument is in any text."""
    is_argument = type(place) is str and place not in os.environ
    return is_argument and text.isdigit() and not NAMES_A_RUN.search(place)


def made_for_one_rank(changes: list[Change]) -> set[str]:
    """The texts with a 0 or a 1 that the source makes from a rank if it lacks them, by name."""
    words = {word for asked, made in _guards() for word in asked & made}
    return {x.name for x in changes if x.word in words and _FIRST.search(_text_of(x.node))}


def _guards() -> Iterator[tuple[set[str], set[str]]]:
    """The words that a test asks for, and those that are made from a rank behind it."""
    for node in (x for text in own_sources().values() for x in ast.walk(scopes_in(text)[0])):
        tests: Sequence[ast.AST]
        guarded: Sequence[ast.AST]
        match node:
            case ast.If(test) | ast.Assign(_, test) | ast.AugAssign(_, _, test) | ast.Expr(test):
                tests, guarded = [test], [node]
            case ast.Try(tests, guarded):
                pass
            case _:
                continue
        for each in (x for top in guarded for x in ast.walk(top)):
            if made := _made_from_a_rank(each):
                asked = {_asked_for(x) for top in tests for x in ast.walk(top)}
                yield asked if type(node) in (ast.If, ast.Try) else asked & made, made


def _past_a_rank() -> set[str]:
    """The words that are given a rank plus something, or what is made from one of these words."""
    given: list[tuple[set[str], ast.AST]] = []
    for node in (x for text in own_sources().values() for x in ast.walk(scopes_in(text)[0])):
        match node:
            case ast.Assign(_, value) | ast.AugAssign(_, _, value) | ast.NamedExpr(_, value):
                given.append((_stored(node), value))
            case ast.Call(ast.Attribute(owner, "append" | "add" | "extend" | "insert"), [*_, last]):
                given.append(({word_of(owner)}, last))
            case ast.FunctionDef(name):
                given += (({name}, x) for x in ast.walk(node) if type(x) is ast.Return)
    sources = [(words - {""}, {*map(_term_of, ast.walk(value))}) for words, value in given]
    found = {"+"}
    while more := {x for words, terms in sources if terms & found for x in words} - found:
        found |= more
    return found


def _term_of(node: ast.AST) -> str:
    is_sum = type(node) is ast.BinOp and type(node.op) is ast.Add
    has_rank = is_sum and any(_RANK.search(word_of(x)) for x in ast.walk(node))
    return "+" if has_rank else word_of(node)


def _made_from_a_rank(node: ast.AST) -> set[str]:
    match node:
        case ast.Assign(_, value) | ast.AugAssign(_, _, value):
            words = _stored(node)
        case ast.Call(ast.Attribute(owner, "append" | "add" | "extend" | "insert")):
            words, value = {word_of(owner)}, node
        case _:
            return set()
    return words if any(map(_RANK.search, _formatted(value))) else set()


def _asked_for(node: ast.AST) -> str:
    match node:
        case (
            ast.Call(ast.Name("hasattr" | "getattr"), [_, ast.Constant(str(word)), *_])
            | ast.Call(ast.Attribute(_, "get"), [ast.Constant(str(word)), *_])
            | ast.Compare(ast.Constant(str(word)), [ast.In() | ast.NotIn()])
        ):
            return word
    return "" if type(getattr(node, "ctx", None)) is ast.Store else word_of(node)


def _formatted(value: ast.AST) -> Iterator[str]:
    for node in ast.walk(value):
        match node:
            case ast.FormattedValue(inner) | ast.BinOp(ast.Constant(str()), ast.Mod(), inner):
                yield from map(word_of, ast.walk(inner))
            case ast.Call(called) if word_of(called) in ("format", "str"):
                yield from map(word_of, ast.walk(node))


def _text_of(node: Any) -> str:
    match node:
        case str() | ["str", _] | ["text", "PosixPath" | "PurePosixPath", _]:
            return str(plain_value(node))
    return ""


def _settings(census: Census) -> Iterator[tuple[Any, str]]:
    """The arguments, and the texts that a variable, an attribute or a key began with."""
    words = [x for each in sys.argv[1:] for x in each.split("=", 1)]
    for option, word in pairwise(["", *words]):
        if word:
            yield option, word
    for name in sorted({x for text in own_sources().values() for x in _VARIABLE.findall(text)}):
        if not name.endswith(("RANK", "WORLD_SIZE")) and os.environ.get(name):
            yield name, os.environ[name]
    for known in (*census.roots.values(), *census.all()):
        for key, mark in known.marks.items():
            match mark:
                case [node] if 0 < len(text := _text_of(node)) <= _LONGEST:
                    yield (*known.path, key), text


def _texts_in(item: Any) -> list[str]:
    """A container is judged by its ends."""
    values = (
        item.ends()
        if type(item) is Items
        else Items(item).ends()
        if type(item) in BASES
        else [item]
    )
    return [str(x)[:_LONGEST] for x in values if type(x) is str or is_a(x, PurePath)]

"""Names what a resume would lack, though it restores all the data that the search finds.

Carried data may say that a call has been made, as in `if not done: library.switch(); done = True`.
Restored, it keeps the new process from making that call. So the call's effect counts as data that
cannot be saved. See journal/bugs/unseen-data-lost-at-resume.md.
"""

import ast
import linecache
import re
import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

from samestep.core.carried import EFFECT, PLACE_IN, listed
from samestep.state.outside.changes import Change, Search
from samestep.state.outside.effects.calls import Calls
from samestep.state.outside.effects.libraries import is_harmless
from samestep.state.outside.effects.loop import Loop
from samestep.state.outside.effects.outlets import Outlets
from samestep.state.outside.effects.places import MAY_HAVE_PLACES, lost_places
from samestep.state.outside.effects.source import Source, variable
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.parts.held import Named, Table, Written
from samestep.state.outside.parts.process import Stack
from samestep.state.outside.parts.running import FOR, variables
from samestep.state.outside.relative import Place
from samestep.system.own_code import is_own_file

_LONGEST = 80
_IMPORT = re.compile(r"(?:from (\.*)([\w.]*) )?import (.*)")


class LostEffects:
    """It judges each name once for each loop. What it has named stays named."""

    def __init__(self, held: Mapping[str, Named]) -> None:
        self.names: set[str] = set()
        self.deciders: dict[str, set[str]] = defaultdict(set)  # Of each word's assignment.
        self.has_left = False  # Whether the program has left its loop.
        self._held = held
        self._source = Source({})
        self._judged: set[tuple[str, str]] = set()
        self._waits: set[tuple[tuple[CodeType, int], ...]] = set()
        self._loop, self._knows_places = Loop(), False

    def look(self, search: Search, stack: Stack, *, has_run: bool) -> None:
        """`has_run` says whether a pass has begun."""
        wait = tuple((each.f_code, each.f_lineno) for each in stack.frames)
        if not self.has_left and wait not in self._waits:
            self._waits.add(wait)
            self._judged, self._knows_places = set(), False
        changes = {(x.name, x.key): x for x in search.changes if not x.is_quiet}
        if changes.keys() <= self._judged and self._knows_places == has_run:
            return
        files = _own_files(stack.frames, search)
        texts = {x: "".join(linecache.getlines(x, files[x])) for x in files}
        if has_run and not any(map(MAY_HAVE_PLACES.search, texts.values())):
            self._knows_places = True
            if not changes:  # A large program takes seconds to parse.
                return
        if not texts.keys() <= self._source.scopes.keys():
            self._source = Source(self._source.texts | texts)
        scopes = self._variables(files, stack.frames)
        for each in self._waits:
            self._loop.add(self._source, each)
        calls = Calls(self._source, self._loop, scopes, set(self._seen(search, stack)))
        outlets = Outlets(self._source, self._loop, calls)
        for change in (changes[key] for key in changes.keys() - self._judged):
            places = self._places(change, search.owners[change.path][0], scopes)
            call, assigned = calls.first_unseen(self._decided_by(places, change.name), outlets)
            for word in assigned:
                self.deciders[word].add(change.name)
            if call:
                self.names.add(f"{EFFECT}`{call[-_LONGEST:]}` behind {listed([change.name])}")
        if has_run and not self._knows_places:
            moved = lost_places(self._source, self._loop, calls)
            self.names.update(f"{PLACE_IN}`{each[-_LONGEST:]}`" for each in moved)
        self._judged, self._knows_places = set(changes), has_run

    def _seen(self, search: Search, stack: Stack) -> Iterator[int | str]:
        """An unknown library's method that has not changed its object may have done anything."""
        changed = {each.path[0] for each in search.changes}
        for key, named in self._held.items():
            value = named.find(stack)
            if type(named) in (Table, Written):
                yield ".".join(named.name)
            if key in changed or is_harmless(f"{type(value).__module__}()", is_used=True):
                yield id(value)

    def _decided_by(self, places: set[Place], name: str) -> Iterator[ast.AST]:
        source, loop = self._source, self._loop
        for guard in source.decided_by(places, re.findall(r"\w+", name), loop.decides):
            yield from guard.decides
        for stage in loop.stages:  # A new process has run only its first round.
            nodes = (x for x in loop.walk(stage) if type(getattr(x, "ctx", None)) is ast.Store)
            if not places.isdisjoint(map(source.place_of, nodes)):
                yield stage

    def _variables(
        self, files: dict[str, dict[str, Any]], frames: list[FrameType]
    ) -> dict[ast.AST, Mapping[str, Any]]:
        """Those of each module and running function."""
        running = {
            x: variables(each) for each in frames for x in self._source.functions_at(each.f_code)
        }
        return {**{self._source.scopes[x][0]: each for x, each in files.items()}, **running}

    def _places(
        self, change: Change, owner: Any, scopes: Mapping[ast.AST, Mapping[str, Any]]
    ) -> set[Place]:
        """Those by which the source may read it."""
        words, homes = set(), list(scopes)
        if change.name.startswith("the count in "):
            heads = (each.target for each in self._loop.passes if type(each) is ast.For)
            for node in (x for each in heads for x in ast.walk(each)):
                held = scopes.get(self._source.scope_of(node), {})
                if type(node) is ast.Name and type(held.get(node.id)) in (int, float, bool, str):
                    words.add(node.id)
        elif change.name.startswith(PLACE_IN):
            words.update(re.findall(r"\w+", change.name.partition("`for")[2]))
        else:
            words.add(re.sub(r"\[.*?\]", "", change.name).rpartition(".")[2])
            words.update([change.key[1:]] if change.key.startswith("[") else ())
        words.update(k for each in scopes.values() for k, x in list(each.items()) if x is owner)
        # All that lies in a generator goes by its name, so the path must give the variable.
        keys = (x for x in (change.key, *change.path[:0:-1]) if type(x) is str)
        inner = next((x for x in keys if x.isidentifier() or x.startswith(FOR)), "")
        if more := set(re.findall(r"[^\W\d]\w*", inner.removeprefix(FOR))) - words:
            words |= more
            homes += self._source.generators
        return {place for x in words for place in ((None, x), *(variable(at, x) for at in homes))}


def _own_files(frames: list[FrameType], search: Search) -> dict[str, dict[str, Any]]:
    """Those to which the running code or the changed data leads, each with its globals.

    A process may hold much else that counts as its own, as when a test runs the program.
    """
    files = {each.f_code.co_filename: each.f_globals for each in frames}
    owners = [owner for owner, _ in search.owners.values()]
    values = [*owners, *(x for each in frames for x in variables(each).values())]
    todo = [*map(_home, values), *(x for each in files.items() for x in _imported(*each))]
    for name in todo:
        held = attributes_of(sys.modules.get(name)) if type(name) is str else {}
        file = str(held.get("__file__"))
        if file not in files and file.endswith(".py") and is_own_file(file):
            files[file] = held
            todo += _imported(file, held)
    return files


def _imported(file: str, values: dict[str, Any]) -> set[str]:
    """A function's own imports show only in the text."""
    found = set(map(_home, list(values.values())))
    for dots, first, rest in _IMPORT.findall("".join(linecache.getlines(file, values))):
        package = str(values.get("__package__")).rsplit(".", len(dots) - 1)[0] if dots else ""
        top = f"{package}.{first}".strip(".")
        found.update([top], (f"{top}.{each}".strip(".") for each in re.findall(r"[\w.]+", rest)))
    return found


def _home(value: Any) -> str:
    """The name of a module, or of the one that defines this."""
    if type(value) is dict or is_a(value, ModuleType):
        name = (value if type(value) is dict else attributes_of(value)).get("__name__")
    else:
        name = value.__module__ if is_a(value, type | FunctionType) else type(value).__module__
    return name if type(name) is str else ""

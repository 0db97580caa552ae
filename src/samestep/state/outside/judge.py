"""Gives each change that a search has found its fate: it is saved, or it is named as unsaved.

`exempt.py` has the exceptions. A cache of the step function's is saved whole, or not at all.
"""

import ast
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import cached_property
from types import FunctionType
from typing import Any

from samestep.core.carried import BESIDE_FIRST, GATHERED, UNKNOWN_PYTHON, WAIT
from samestep.state.outside import clocks, waits
from samestep.state.outside.census import Census
from samestep.state.outside.changes import Change, Search
from samestep.state.outside.effects.lost import LostEffects
from samestep.state.outside.flags import Flags
from samestep.state.outside.frames import names_read, open_loops, running_frames, temporaries
from samestep.state.outside.interpreter import IS_KNOWN
from samestep.state.outside.kinds import is_own_code
from samestep.state.outside.parts.base import CANNOT_BE_SET
from samestep.state.outside.parts.held import Bar, is_held
from samestep.state.outside.parts.iterators import TAKEN
from samestep.state.outside.parts.process import codes_in
from samestep.state.outside.parts.running import FOR, LOOPS, variables
from samestep.state.outside.relative import FirstStep, Term, own_sources, uses_results
from samestep.state.outside.resolving import values_of
from samestep.state.outside.roots import Root, stack_of, waiting_frames
from samestep.system.own_code import is_own


class Judge:
    """`first` is where the program waited when its loop began."""

    def __init__(
        self,
        census: Census,
        first: waits.Waits,
        first_step: FirstStep,
        effects: LostEffects,
        handlers: Callable[[], Iterable[Any]],
        tallies: Callable[[], Collection[str]],
    ) -> None:
        self.place: list[Change] = []  # Where a program waits that chooses that by its first step.
        self._census, self._first, self._first_step = census, first, first_step
        self._effects, self._handlers, self._tallies = effects, handlers, tallies
        self._of_frames: set[str] = set()
        self._has_moved = False

    def uses_results(self) -> bool:
        return self._uses_results

    @cached_property
    def _uses_results(self) -> bool:
        return uses_results(own_sources().values())

    def exempt(self, search: Search, is_timing: Callable[[str], bool]) -> None:
        """Takes out what a new process keeps as its own."""
        flags, counts = Flags(self._handlers()), self._first_step.attributes

        def stays(change: Change) -> bool:
            owner = search.owners[change.path][0]
            is_count = type(change.node) is int and _are_of(counts.get(change.word, ()), owner)
            return is_count or flags.has(owner, change.key, search.items[change.label])

        search.changes = [each for each in search.changes if not stays(each)]
        for change in (each for each in search.changes if each.first_reading):
            change.is_quiet |= clocks.has_passed(search.items[change.label]) or is_timing(
                change.name
            )

    def settle(self, search: Search, roots: dict[str, Root]) -> None:
        """Fills `unsaved`. Call it once the changes of the step function are marked."""
        dropped = {each.label for each in self.caches_with(search.refused, search.changes)}
        search.changes = [each for each in search.changes if each.label not in dropped]
        search.unsaved |= {each.name for each in search.refused if each.label not in dropped}
        names = {each.name for each in search.changes}
        for sink in [x for x in search.sinks if names & self._effects.deciders[x.word]]:
            search.sinks.remove(sink)
            if sink.node is None:
                search.unsaved.add(sink.name)
            else:
                sink.is_quiet = True
                search.changes.append(sink)
        if not self._effects.has_left:
            self._of_frames = self._judge_frames(search, roots) if IS_KNOWN else {UNKNOWN_PYTHON}
        search.unsaved |= self._effects.names | self._of_frames

    def is_cache(self, change: Change) -> bool:
        """Whether only the step function changes it, no other code names it, and it is no tally."""
        word = change.name.rpartition(".")[2]
        is_private = change.is_bodys and word not in self._wanted and change.key != TAKEN
        return is_private and {word, change.word}.isdisjoint(self._tallies())

    def caches_with(self, lacking: list[Change], changes: list[Change]) -> list[Change]:
        """Those of the lacking that may begin afresh, with all that could say they are there."""
        found = []
        for one in (x for x in lacking if self.is_cache(x) and not x.key.endswith(CANNOT_BE_SET)):
            top, deciders = one.name.partition(".")[0], self._effects.deciders[one.word]
            beside = (x for x in changes if self.is_cache(x) or x.name in deciders)
            group = [
                one,
                *beside,
                *(x for x in changes if x.is_bodys and x.name.partition(".")[0] == top),
            ]
            found += group if all(map(self.is_cache, group)) else []
        return found

    def waits_as(self, saved: Iterable[Change]) -> bool:
        """Whether this process waits where the one did that saved these."""
        marks = [each.node for each in saved if each.name == WAIT]
        self._has_moved = bool(marks)
        return all(each == waits.mark_of(self._first) for each in marks)

    def _judge_frames(self, search: Search, roots: dict[str, Root]) -> set[str]:
        frames, own = waiting_frames(running_frames()), stack_of(roots).frames
        found = (
            {GATHERED} if waits.is_gathered_unseen(running_frames()[: len(frames) + 1]) else set()
        )
        now = waits.waits_of(own)
        if not waits.is_same(self._first, now):
            between = waits.names_on_the_way(self._first, frames)
            if between is None and self._first_step.may_choose:
                self._has_moved = True
            elif between is None or self._with_functions(between) & self._words(search, roots):
                found.add(WAIT)
        if self._has_moved:
            self.place = [Change(WAIT, (WAIT,), "", waits.mark_of(now), is_quiet=True)]
        for change in (x for x in search.changes if is_held(x.path)):
            bar = roots[str(change.path[0])].kind
            if type(bar) is Bar and self._first_step.counts_from(bar.name[-1]) is None:
                found.add(f"{BESIDE_FIRST}`{change.name}`")
        if joined := self._first_step.joined:
            counts = {
                x.word: x.name
                for x in search.changes
                if type(x.node) is int
                if _are_of(self._first_step.terms(x.word), search.owners[x.path][0]) is not False
            }
            for frame in (
                own if any(x.name.startswith("the count in") for x in search.changes) else ()
            ):
                loops = (x for x in open_loops(frame.f_code, frame.f_lasti) if x.waits)
                counts |= {x: x for loop in loops for x in loop.targets[:1]}
            beside = (counts[x] for first, x in joined if x in counts and first not in counts)
            found.update(f"{BESIDE_FIRST}`{name}`" for name in beside)
        return found

    def _words(self, search: Search, roots: dict[str, Root]) -> set[str]:
        """Those of the carried data, and of the variables that a function has made since."""
        data = (x for x in search.changes if not (x.is_quiet or x.key.startswith((FOR, LOOPS))))
        found = {
            re.findall(r"\w+|$", x.name.rpartition(".")[2])[0] for x in data if not self.is_cache(x)
        }
        for frame in stack_of(roots).frames[len(self._first) :]:
            given = frame.f_code.co_varnames[: frame.f_code.co_argcount]
            found.update(
                variables(frame).keys()
                - temporaries(frame.f_code, frame.f_lasti, frozenset())
                - {*given}
            )
        return found

    @cached_property
    def _wanted(self) -> set[str]:
        return self._with_functions(x for each in self._first for x in names_read(*each))

    def _with_functions(self, names: Iterable[str]) -> set[str]:
        """These, and all that the program's functions of such names use."""
        found = set(todo := list(names))
        for name in todo:
            todo += (more := self._used_by.get(name, set()) - found)
            found |= more
        return found

    @cached_property
    def _used_by(self) -> dict[str, set[str]]:
        found = defaultdict[str, set[str]](set)
        for value in (each.itself() for each in self._census.all() if each.itself):
            if type(value) is FunctionType and is_own_code(value):
                for code in codes_in(value.__code__):
                    found[value.__name__].update(code.co_names, code.co_freevars)
        return found


def _are_of(terms: Iterable[Term], owner: Any) -> bool | None:
    """Whether one of these is an attribute or a key of that object. None if that does not show."""
    is_known = True
    for node, home in terms:
        frames = [each for each in running_frames() if is_own(each.f_code)]
        scopes = [x for each in frames for x in (variables(each), each.f_globals)]
        outer = getattr(node, "value", ast.Pass())
        is_method = home and getattr(outer, "id", "") == "self"
        found = values_of(outer, scopes)
        if is_method and not found and home in (each.__name__ for each in type(owner).__mro__):
            return True
        if any(each is owner for each in found):
            return True
        is_known &= bool(found or is_method)
    return False if is_known else None

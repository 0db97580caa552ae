"""Finds the data that the loop or the step function may change on one rank, and not on the rest.

No other process would know of such a change if that rank were lost just after making it.
"""

import ast
import linecache
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from functools import cached_property
from itertools import accumulate
from types import CodeType
from typing import Any, NamedTuple

from samestep.core.keepers import WITNESS
from samestep.state.outside.census import Census, Known
from samestep.state.outside.foresight.branches import Branches, Runs
from samestep.state.outside.foresight.options import Options, staying_off
from samestep.state.outside.foresight.source import Function, Source
from samestep.state.outside.foresight.tallies import tallies_in
from samestep.state.outside.foresight.targets import Targets, classes_of
from samestep.state.outside.kinds import has_state_dict, is_own_code
from samestep.state.outside.parts import containers, objects, running
from samestep.state.outside.relative import nodes_of, own_sources, scopes_in, scopes_of

_MOST_CHARACTERS = 500_000  # Of source. The files of the loop and the step function always count.
_CHANGING = {
    *("add", "append", "appendleft", "clear", "discard", "extend", "extendleft", "fill", "insert"),
    *("move_to_end", "pop", "popitem", "popleft", "remove", "reverse", "rotate", "setdefault"),
    *("sort", "subtract", "update"),
}
_CHANGING_ITS_FIRST = {
    *("at", "copyto", "fill_diagonal", "place", "put", "put_along_axis", "putmask", "shuffle"),
    *("heapify", "heappop", "heappush", "heappushpop", "heapreplace"),
    *("delitem", "iadd", "insort", "insort_left", "insort_right", "setitem"),
}
_CHANGING_NO_DATA = re.compile(  # They tell the user, use a file by its name, or end the process.
    r"print|len|int|float|str|round|time\.\w+|(open|Path)(\([^()]*\)\.\w+)?|os\.path\.\w+"
    r"|os\.(kill|getpp?id|_exit|abort)|sys\.exit|signal\.raise_signal"
)
_LONGEST_NAME = 200


class Wait(NamedTuple):
    """Where a running function of the program waits for a step."""

    code: CodeType
    line: int
    known: Known
    off: dict[tuple[str, str], Any]


class Foresight:
    def __init__(self, census: Census, waits: list[Wait], bodies: Collection[CodeType]) -> None:
        """`bodies` has the code of the step function, and of the program's that it can reach."""
        self._census = census
        near = {each.co_filename for each in (*(x.code for x in waits), *bodies)}
        texts = {file: "".join(linecache.getlines(file)) for file in near} | own_sources()
        sizes = zip(texts, accumulate(map(len, texts.values())), strict=True)
        files = {
            x: scopes_in(texts[x]) for x, size in sizes if x in near or size < _MOST_CHARACTERS
        }
        self._source = Source(each[0] for each in files.values())
        self._frames: dict[ast.AST, Known] = {}
        self._loops: list[ast.AST] = []
        self._off: dict[ast.AST, Any] = {}
        for code, line, known, off in waits:
            for scope in scopes_of(code, files[code.co_filename]):
                self._frames[scope] = known
                loops = (x for x in nodes_of(scope) if isinstance(x, ast.For | ast.While))
                self._loops += [x for x in loops if x.lineno <= line <= (x.end_lineno or 0)][:1]
                self._off.update(staying_off(self._source, scope, off, self._loops))
        self._bodies = {x for code in bodies for x in scopes_of(code, files[code.co_filename])}
        self._bodies -= self._frames.keys()

    def names(self, rank: int, size: int, wanted: Collection[str]) -> set[str]:
        """What only the step function changes is a cache, unless its last word is `wanted`."""
        of_body = self._written(self._run_apart(self._bodies, Runs.APART, rank, size))
        found = {name for name in of_body if name.rpartition(".")[2] in wanted}
        of_loop = set(self._run_apart(self._loops, Runs.ALIKE, rank, size))
        return found.union(self._written(of_loop), [WITNESS] * self._is_witness(of_loop, size))

    def calls_apart(self, rank: int, size: int) -> bool:
        """Whether the loop has a call that could change data, and that only some ranks make."""
        nodes = self._run_apart(self._loops, Runs.ALIKE, rank, size, any_call=True)
        return not all(map(_changes_no_data, nodes))

    def tallies(self) -> set[str]:
        return tallies_in(self._source, self._targets, self._bodies)

    @cached_property
    def _targets(self) -> Targets:
        return Targets(self._source, self._census, self._frames)

    def _is_witness(self, own: set[ast.AST], size: int) -> bool:
        """Whether two other ranks may agree on a change of the state that this one never makes."""
        ranks = {0, 1, 2, size - 2, size - 1} if size > 2 else ()
        theirs = (set(self._run_apart(self._loops, Runs.ALIKE, x, size)) - own for x in ranks)
        counts = Counter(node for each in theirs for node in each)
        return any(count > 1 and self._changes_state(node) for node, count in counts.items())

    def _written(self, nodes: Iterable[ast.AST]) -> Iterator[str]:
        return (_name_of(x)[:_LONGEST_NAME] for x in map(self._changed_by, nodes) if x)

    def _run_apart(
        self, first: Iterable[ast.AST], how: Runs, rank: int, size: int, *, any_call: bool = False
    ) -> Iterator[ast.AST]:
        """The changes and calls that this rank may make when others do not."""
        branches = Branches(self._source, rank, size, self._bodies)
        options = Options(self._source, rank, size, self._off)
        todo = [(each, how) for each in first]
        seen = set(todo)
        for code, by_caller in todo:
            ways = set(map(branches.runs, self._source.calls_by_decorators(code)))
            if ways == {Runs.NEVER}:
                continue
            outer = Runs.APART if Runs.APART in ways else by_caller
            for node in nodes_of(code):
                called = self._functions_at(node)
                if any_call and getattr(self._source.parents[node], "func", None) is not node:
                    called = [x for x in called if x not in self._bodies]  # No pass runs them.
                counts = called or self._changed_by(node) or self._changes_state(node)
                counts = counts or (any_call and type(node) is ast.Call)
                if not counts or (runs := branches.runs(node, code)) is Runs.NEVER:
                    continue
                if options.runs(node, code) is Runs.NEVER:
                    continue
                runs = outer if runs is Runs.ALIKE else runs
                if runs is Runs.APART:
                    yield node
                todo += (more := {(x, runs) for x in called if x not in self._frames} - seen)
                seen |= more

    def _functions_at(self, node: ast.AST) -> list[Function]:
        """The program's own that it calls, or names for another to call."""
        source = self._source
        match node:
            case ast.Name(_, ast.Load()):
                return source.named_by(node)
            case ast.Attribute(owner, _, ast.Load()):
                functions = source.named_by(node)
            case ast.Call(owner):
                functions = source.functions["__call__"] + source.functions["forward"]
            case _:
                return []
        owners = self._targets.of(owner) if functions else set()
        classes = {name for each in owners for name in classes_of(each)}
        classes |= {"" for each in owners if type(each.kind) is objects.Module}
        return [each for each in functions if source.class_of(each) in classes]

    def _changes_state(self, node: ast.AST) -> bool:
        match node:
            case (
                ast.AugAssign(changed)
                | ast.Subscript(changed, _, ast.Store())
                | ast.Attribute(changed, _, ast.Store())
            ):
                return any(each.was_held for each in self._targets.of(changed))
        return False

    def _changed_by(self, node: ast.AST) -> ast.AST | None:
        """The variable, attribute or container outside the state that it writes to, if any."""
        of = self._targets.of
        if type(self._source.parents[node]) is ast.AugAssign and any(x.was_held for x in of(node)):
            return None  # It changes a part of the state in place.
        match node:
            case ast.Name(_, ast.Store() | ast.Del()) if self._is_carried(node):
                return node
            case ast.Attribute(owner, name, ast.Store() | ast.Del()):
                return node if any(_has_attribute(each, name) for each in of(owner)) else None
            case ast.Subscript(owner, _, ast.Store() | ast.Del()) | ast.keyword("out", owner):
                changed = of(owner)
            case ast.Call(ast.Name("next"), [owner, *_]):
                return owner if any(x.marks and not x.was_held for x in of(owner)) else None
            case ast.Call(verb, [owner, *_]) if self._source.place(verb)[1] in _CHANGING_ITS_FIRST:
                changed = of(owner)
            case ast.Call(ast.Attribute(owner, word)):
                changes = word in _CHANGING or (word.endswith("_") and not word.endswith("__"))
                changed = {x for x in of(owner) if changes or type(x.kind) is containers.Random}
            case _:
                return None
        is_data = (containers.is_container(x.kind) and x.marks and not x.was_held for x in changed)
        return owner if any(is_data) else None

    def _is_carried(self, variable: ast.Name) -> bool:
        scope, name = self._source.place(variable)
        if scope and scope not in self._frames:  # It outlasts a call only in a closure.
            return scope is not self._source.scopes[variable] and bool(self._targets.cells(name))
        homes = [scope] if scope else [each for each in self._frames if type(each) is ast.Module]
        kinds = (self._frames[each].kind for each in homes)
        return not any(isinstance(x, running.Frame) and name in x.temporaries for x in kinds)


def _changes_no_data(node: ast.AST) -> bool:
    """`*rows` may use up an iterator, and a `file` may be a buffer."""
    given = [*node.args, *node.keywords] if type(node) is ast.Call else []
    verb = ast.unparse(node.func if type(node) is ast.Call else node)
    is_odd = any(re.match(r"\*|file=(?!sys\.std(out|err)$)", ast.unparse(x)) for x in given)
    return bool(_CHANGING_NO_DATA.fullmatch(verb)) and not is_odd


def _has_attribute(owner: Known, name: str) -> bool:
    """Whether it would be carried data, and neither a library's nor a part of the state."""
    if type(owner.kind) not in (objects.Instance, objects.Class, objects.Module, objects.Function):
        return False
    if not has_state_dict(owner.form[0]):
        return not owner.was_held
    return name in owner.marks and any(map(is_own_code, owner.form[0].__mro__))


def _name_of(node: ast.AST) -> str:
    match node:
        case ast.Subscript(owner) | ast.Call(ast.Attribute(owner)):
            return _name_of(owner)
    return ast.unparse(node)

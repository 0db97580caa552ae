"""Where the job's loop lies in the program's source, and so which code a pass may run."""

import ast
from collections.abc import Iterable, Iterator
from types import CodeType

from samestep.state.outside.effects.source import FUNCTIONS, Guard, Source
from samestep.state.outside.relative import nodes_of


class Loop:
    def __init__(self) -> None:
        self.passes: set[ast.AST] = set()  # The loops that take a step in each round,
        self.stages: set[ast.AST] = set()  # those around them, as of epochs,
        self.running: set[ast.AST] = set()  # and the functions that lead there.
        self._once: set[ast.AST] = set()  # Those of the last that no loop has called.

    def add(self, source: Source, wait: Iterable[tuple[CodeType, int]]) -> None:
        """`wait` has the line at which each running function waits for a step."""
        self._source, is_inside, last = source, False, list[ast.AST]()
        for code, line in wait:
            for scope in source.functions_at(code):
                self.running.add(scope)
                self._once.update([] if is_inside else [scope])
                for each in (x for x in nodes_of(scope) if isinstance(x, ast.For | ast.While)):
                    if each.lineno <= line <= (each.end_lineno or 0):
                        (self.passes if line < each.body[0].lineno else self.stages).add(each)
                        is_inside, last = True, [each]
        self.passes.update(last)
        self.stages -= self.passes

    def walk(self, top: ast.AST) -> Iterator[ast.AST]:
        """Like `ast.walk`, but without the loops that take steps."""
        todo = [top]
        for node in todo:
            if node not in self.passes:
                yield node
                todo += ast.iter_child_nodes(node)

    def decides(self, guard: Guard) -> bool:
        """Whether this condition is one of a pass, and not that of the loop itself."""
        if guard.ends in self.passes or guard.ends in self.stages:
            return False
        return self._source.parents[guard.test] not in self.passes and self.may_run(guard.test)

    def may_run(self, node: ast.AST) -> bool:
        source, todo, seen = self._source, [node], set(self._once)
        inside = self.passes | self.stages | (self.running - self._once)
        for each in todo:
            if any(x in inside or type(x) is ast.Lambda for x in source.around(each)):
                return True
            if (scope := source.scope_of(each)) not in seen and isinstance(scope, FUNCTIONS):
                seen.add(scope)
                uses = source.mentions.get(scope.name, [])
                is_given = any(getattr(source.parents[x], "func", None) is not x for x in uses)
                is_method = type(source.parents[scope]) is ast.ClassDef
                if is_given or is_method or scope.decorator_list or scope in source.generators:
                    return True  # It may run at any time.
                todo += uses
        return False

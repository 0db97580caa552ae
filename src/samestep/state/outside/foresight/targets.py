"""The objects of the census for which an expression of the source may stand."""

import ast
from collections import defaultdict
from collections.abc import Iterable

from samestep.state.outside.census import Census, Known
from samestep.state.outside.foresight.source import Function, Source
from samestep.state.outside.parts import containers, objects
from samestep.state.outside.relative import Place

_GETTING = {"get", "items", "setdefault", "values"}


class Targets:
    def __init__(self, source: Source, census: Census, frames: dict[ast.AST, Known]) -> None:
        """`frames` has the running functions and modules."""
        self._source, self._frames = source, frames
        self._found: dict[Place, set[Known]] = {}
        self._by_path = {each.path: each for each in census.all() if each.kind}
        self._by_kind: dict[type, list[Known]] = defaultdict(list)
        for each in self._by_path.values():
            self._by_kind[type(each.kind)].append(each)
        self._by_kind[objects.Globals] += (x for at, x in frames.items() if type(at) is ast.Module)

    def of(self, node: ast.AST) -> set[Known]:
        match node:
            case ast.Name():
                if (place := self._source.place(node)) not in self._found:
                    self._found[place] = set()
                    others = (x for y, _ in self._source.given.get(place, ()) for x in self.of(y))
                    self._found[place] = self._in_variable(*place) or set(others)
                return self._found[place]
            case ast.Attribute(owner, name):
                return {x for each in self.of(owner) for x in self._in_attribute(each, name)}
            case ast.Subscript(owner, ast.Constant(str(key))):
                return _inside(self.of(owner), f"[{key}") or self._items(owner)
            case ast.Subscript(owner) | ast.Starred(owner):
                return self._items(owner)
            case ast.Call(ast.Attribute(owner, verb)) if verb in _GETTING:
                return self._items(owner)
            case ast.IfExp() | ast.BoolOp() | ast.Tuple():
                return {x for each in ast.iter_child_nodes(node) for x in self.of(each)}
        return set()

    def cells(self, name: str) -> list[Known]:
        return [each for each in self._by_kind[objects.Cell] if each.path[-1] == name]

    def outlasts(self, scope: ast.AST, name: str) -> bool:
        """Whether this variable of a function was there when the loop began."""
        return scope in self._frames or bool(self.cells(name))

    def _in_variable(self, scope: ast.AST | None, name: str) -> set[Known]:
        if scope is None:
            return _inside(self._by_kind[objects.Globals], name)
        if scope in self._frames:
            return _inside([self._frames[scope]], name)
        if name == "self" and isinstance(scope, Function):
            owner = self._source.class_of(scope)
            return {each for each in self._by_kind[objects.Instance] if owner in classes_of(each)}
        return _inside(self.cells(name), "(value)")

    def _in_attribute(self, owner: Known, name: str) -> set[Known]:
        if type(owner.kind) is objects.Module:
            return self._in_variable(None, name)
        if inner := self._by_path.get((*owner.path, name)):  # A layer has no mark in its model.
            return {inner}
        return _inside([owner], name) or _inside(self._by_kind[objects.Class], name)

    def _items(self, node: ast.AST) -> set[Known]:
        """A container stands for those of its items that the census lacks."""
        found = self.of(node)
        for each in [x for x in found if containers.is_container(x.kind)]:
            if inner := {x for key in each.marks for x in _inside([each], key)}:
                found = found - {each} | inner
        return found


def classes_of(known: Known) -> set[str]:
    return {each.__name__ for each in known.form[0].__mro__}


def _inside(owners: Iterable[Known], key: str) -> set[Known]:
    marks = (each.marks.get(key) for each in owners)
    return {each for mark in marks if type(mark) is list for each in mark if type(each) is Known}

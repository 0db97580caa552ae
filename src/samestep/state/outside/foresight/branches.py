"""Which branches one rank takes, as far as that follows from its number."""

import ast
import operator
from contextlib import suppress
from enum import Enum, auto
from typing import Any, NamedTuple

from samestep.state.outside.foresight.source import RESULT, Source
from samestep.state.outside.relative import Place

_OPEN = object()  # A value that the source does not settle.
_DEEPEST = 100
_OPERATORS: dict[type, Any] = {
    ast.Eq: operator.eq,
    ast.NotEq: operator.ne,
    ast.Is: operator.is_,
    ast.IsNot: operator.is_not,
    ast.Lt: operator.lt,
    ast.LtE: operator.le,
    ast.Gt: operator.gt,
    ast.GtE: operator.ge,
    ast.In: lambda item, items: item in items,
    ast.NotIn: lambda item, items: item not in items,
    ast.Sub: operator.sub,
    ast.Not: operator.not_,
    ast.USub: operator.neg,
}


class Runs(Enum):
    NEVER = auto()
    ALIKE = auto()  # On this rank just when on the others.
    APART = auto()  # Perhaps on this rank alone.


class Value(NamedTuple):
    held: Any = _OPEN
    varies: bool = False  # Whether it may be another on another rank.


class Branches:
    def __init__(self, source: Source, rank: int, size: int, bodies: set[ast.AST]) -> None:
        """`bodies` are the functions that work on a rank's own records."""
        self._source, self._bodies, self._depth = source, bodies, 0
        self._values: dict[ast.AST | Place, Value] = {}
        self._words = {
            **dict.fromkeys(("rank", "get_rank", "process_index"), Value(rank, True)),
            **dict.fromkeys(("is_main_process", "is_world_process_zero"), Value(rank == 0, True)),
            **dict.fromkeys(("local_rank", "is_local_process_zero"), Value(varies=True)),
            **dict.fromkeys(("gethostname", "getfqdn", "uname", "getpid"), Value(varies=True)),
            "world_size": Value(size),
        }
        self._environment = {"RANK": Value(str(rank), True), "LOCAL_RANK": Value(varies=True)}

    def runs(self, node: ast.AST, within: ast.AST | None = None) -> Runs:
        """Once its function has been called, or a pass of the loop `within` has begun."""
        found = Runs.ALIKE
        for test, outcome in self._source.conditions(node):
            if self._source.parents.get(test, test) is within:
                continue
            held, varies = self._value(test)
            if held is not _OPEN and bool(held) != outcome:
                return Runs.NEVER
            found = Runs.APART if varies else found
        return found

    def _value(self, key: ast.AST | Place) -> Value:
        if key not in self._values and self._depth < _DEEPEST:
            self._values[key] = Value()  # For a variable that is computed from itself.
            self._depth += 1
            self._values[key] = self._of(key) if isinstance(key, ast.AST) else self._at(key)
            self._depth -= 1
        return self._values.get(key, Value(varies=True))

    def _at(self, place: Place) -> Value:
        """Code that is not in the source may set it too, so only the rank settles its value."""
        values, varies = [], False
        for value, site in self._source.given.get(place, ()):
            scope, runs = self._source.scopes[site], self.runs(site)
            varies |= runs is not Runs.ALIKE or (scope in self._bodies and scope is not place[0])
            values += [] if runs is Runs.NEVER else [self._value(value)]
        varies |= any(each.varies for each in values)
        is_settled = varies and len({each.held for each in values}) == 1
        return Value(values[0].held if is_settled else _OPEN, varies)

    def _of(self, node: ast.AST) -> Value:
        match node:
            case ast.Constant(held):
                return Value(held)
            case ast.Attribute(attr=x) | ast.Call(ast.Attribute(attr=x)) if x in self._words:
                return self._words[x]
            case ast.Subscript(_, ast.Constant(str(key))) | ast.Call(
                _, [ast.Constant(str(key)), *_]
            ) if key in self._environment:
                return self._environment[key]
            case ast.Lambda():
                return Value()
            case ast.Name():
                return self._value(self._source.place(node))
            case ast.Attribute() | ast.Subscript():
                own = self._one_of([self._source.place(node), *self._results(node)])
                return own if own.varies else self._made_of(node)
        return self._computed(node)

    def _computed(self, node: ast.AST) -> Value:
        match node:
            case ast.Call(ast.Name("int"), [one]):
                return self._apply(int, one)
            case ast.Call(called) if (result := self._one_of(self._results(called))).varies:
                return result
            case ast.Tuple(items) | ast.List(items):
                return self._apply(lambda *each: each, *items)
            case ast.Compare(ast.Tuple(ours), [ast.Eq()], [ast.Tuple(theirs)]):
                pairs = zip(ours, theirs, strict=False)
                return _joined([self._apply(operator.eq, *each) for each in pairs], ends_at=False)
            case ast.Compare(one, [op], [other]) | ast.BinOp(one, op, other):
                return self._apply(_OPERATORS.get(type(op)), one, other)
            case ast.UnaryOp(sign, one):
                return self._apply(_OPERATORS.get(type(sign)), one)
            case ast.BoolOp(word, items):
                return _joined(list(map(self._value, items)), ends_at=type(word) is ast.Or)
            case ast.IfExp(test, one, other) if (choice := self._value(test)).held is not _OPEN:
                held, varies = self._value(one if choice.held else other)
                return Value(held, varies or choice.varies)
        return self._made_of(node)

    def _results(self, node: ast.AST) -> list[Place]:
        return [(each, RESULT) for each in self._source.named_by(node)]

    def _one_of(self, places: list[Place]) -> Value:
        values = {self._value(each) for each in places if each in self._source.given}
        return values.pop() if len(values) == 1 else Value(varies=any(x.varies for x in values))

    def _made_of(self, node: ast.AST) -> Value:
        return Value(varies=any(self._value(each).varies for each in ast.iter_child_nodes(node)))

    def _apply(self, function: Any, *nodes: ast.AST) -> Value:
        values, held = list(map(self._value, nodes)), _OPEN
        if function and all(each.held is not _OPEN for each in values):
            with suppress(TypeError, ValueError, OverflowError):
                held = function(*(each.held for each in values))
        return Value(held, any(each.varies for each in values))


def _joined(values: list[Value], *, ends_at: bool) -> Value:
    """By `and`, which ends at a false value, or by `or`. Only its truth is right."""
    truths = {_OPEN if each.held is _OPEN else bool(each.held) for each in values}
    held = ends_at if ends_at in truths else _OPEN if _OPEN in truths else not ends_at
    return Value(held, any(each.varies for each in values))

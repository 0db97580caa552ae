"""What a piece of the program's source may call. Finding out runs none of the program's code.

A name stands for what it holds now. If it holds nothing, for all that the source gives it.
"""

import ast
import builtins
import io
import sys
from collections import defaultdict, deque
from collections.abc import Collection, Container, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cached_property, partial
from inspect import getattr_static
from logging import Logger, LoggerAdapter
from pathlib import Path
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from samestep.state.outside.effects.libraries import (
    GIVE_HANDLES,
    SUMMARIES,
    UNDOES,
    is_harmless,
    is_unknown,
    may_be_assigned,
    only_computes,
    sets_up,
)
from samestep.state.outside.effects.loop import Loop
from samestep.state.outside.effects.source import FUNCTIONS, Source, last_word
from samestep.state.outside.kinds import attributes_of, is_a, is_own_code, is_scratch
from samestep.state.outside.library_code import globals_set_by
from samestep.state.outside.parts import is_all_parts, kind_of
from samestep.state.outside.parts.base import BASES, Items
from samestep.state.outside.parts.objects import Instance, named
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.tensors import imported_torch

_UNNAMED = "__init__", "__call__", "__enter__", "__exit__", "forward"
_OF_DATA = str, list, dict, set, deque, np.ndarray, io.TextIOWrapper, Path, Logger
_TAKE_A_FUNCTION = "map", "partial", "submit", "apply", "Thread"


class Library(NamedTuple):
    name: str


class Own(NamedTuple):
    """A value that the search looks into."""

    value: Any


Meaning = Library | Own | ast.AST  # The last is a function of the program's.
_DATA = Own(None)


class Calls:
    """`variables` has those of each module and running function.

    `held` has the ids of the libraries' objects that the search sees, and the names of such dicts.
    """

    def __init__(
        self,
        source: Source,
        loop: Loop,
        variables: Mapping[ast.AST, Mapping[str, Any]],
        held: Collection[int | str],
    ) -> None:
        self._source, self._loop, self._variables, self._held = source, loop, variables, held
        self._meanings: dict[ast.AST, list[Meaning]] = {}

    def first_unseen(
        self, code: Iterable[ast.AST], outlets: Container[str]
    ) -> tuple[str, set[str]]:
        """What in this code may leave something unseen, and the words that it assigns."""
        seen, found, assigned = set(code), set[str](), set[str]()
        todo, setting_up = list(seen), dict[ast.AST, ast.expr]()
        for node in (x for each in todo for x in self._loop.walk(each)):
            if type(getattr(node, "ctx", None)) is ast.Store:
                assigned.add(self._source.target(node)[1])
            if self._sets_a_library(node):
                found.add(f"{ast.unparse(node)} =")
            for called, meaning in self._called_by(node):
                is_used = type(self._source.parents[node]) is not ast.Expr
                if isinstance(meaning, ast.AST):
                    todo += {meaning} - seen
                    seen.add(meaning)
                elif sets_up(meaning.name if type(meaning) is Library else "", last_word(called)):
                    setting_up[node] = called
                elif not _is_seen(meaning, called, is_used=is_used) or self._is_in_memory(meaning):
                    is_sent = isinstance(meaning, Library) and meaning.name in outlets
                    found.update(() if is_sent else [f"{ast.unparse(called)}()"])
        walked = {x for each in todo for x in self._loop.walk(each)} if setting_up else set()
        lasting = (x for call, x in setting_up.items() if self._lasts(call, last_word(x), walked))
        return min(found | {f"{ast.unparse(x)}()" for x in lasting}, default=""), assigned

    def _lasts(self, call: ast.AST, word: str, code: set[ast.AST]) -> bool:
        """Whether what this call sets up may be needed beyond the code that has it."""
        source, parent = self._source, self._source.parents[call]
        if word in GIVE_HANDLES:
            if type(parent) is not ast.Assign or type(name := parent.targets[0]) is not ast.Name:
                return not (type(parent) is ast.Expr or _only_uses(parent))
            place = source.place_of(name)
            uses = (x for x in source.mentions[name.id] if source.place_of(x) == place)
            takers = {source.parents[x] for x in uses if x is not name}
            return not all(x in code and _only_uses(x) for x in takers)
        beside = (x for x in code if type(x) is ast.Call and last_word(x.func) == UNDOES.get(word))
        later = (x for x in beside if _start(x) > _start(call))
        is_undone = source.scope_of(call) in map(source.scope_of, later)
        return not (is_undone or type(parent) is ast.withitem)

    def _is_in_memory(self, meaning: Meaning | None) -> bool:
        """What is written to such a database is no output."""
        is_sqlite = isinstance(meaning, Library) and "sqlite3" in meaning.name
        return is_sqlite and any(getattr(x, "value", 0) == ":memory:" for x in self._source.nodes)

    def _value_of(self, node: ast.AST) -> Any:
        """What a variable holds now, or None."""
        name, (owner, _) = last_word(node), self._source.place_of(node)
        scopes = [owner] if owner else self._source.around(node)
        tables = (self._variables.get(each, {}) for each in scopes)
        return next((each[name] for each in tables if name in each), None)

    def _sets_a_library(self, node: ast.AST) -> bool:
        if not (isinstance(node, ast.Attribute | ast.Subscript) and type(node.ctx) is ast.Store):
            return False
        # `process.py` and `held.py` follow these in the running code.
        is_followed = type(node) is ast.Attribute or ast.unparse(node.value) in self._held
        if is_followed and not self._loop.running.isdisjoint(self._source.around(node)):
            return False
        if type(self._data_at(node.value)) in (dict, list):
            return False
        names = [x.name for x in self.meanings(node.value) if type(x) is Library]
        if all("()" in x or may_be_assigned(x) for x in names):
            return False
        # The search answers for a variable that a pass gives a new object.
        first = next((x for x in ast.walk(node.value) if type(x) is ast.Name), node)
        given = self._source.given.get(self._source.place_of(first), ())
        return not any(type(each) is ast.Call and self._is_bound_in_a_pass(each) for each in given)

    def _data_at(self, node: ast.AST) -> Any:
        """What it holds now, if the way from its variable leads only through containers."""
        with suppress(LookupError, TypeError):
            match node:
                case ast.Name():
                    return self._value_of(node)
                case ast.Subscript(outer, ast.Constant(key)):
                    owner = self._data_at(outer)
                    return owner[key] if type(owner) in (dict, list, tuple) else None
                case ast.Attribute(outer, name) if is_a(owner := self._data_at(outer), tuple):
                    fields = getattr_static(owner, "_fields", ())
                    return dict(zip(fields, Items(owner).all(), strict=False))[name]
        return None

    def _is_bound_in_a_pass(self, value: ast.AST) -> bool:
        targets = getattr(self._source.parents[value], "targets", ())
        return ast.Name in map(type, targets) and self._loop.may_run(value)

    def _called_by(self, node: ast.AST) -> Iterator[tuple[ast.expr, Meaning | None]]:
        if type(node) is not ast.Call:
            return
        meanings = self.meanings(node.func) or (None, *self._by_type(node.func))
        yield from ((node.func, each) for each in meanings)
        for value in (x.value for x in self.meanings(node.func) if type(x) is Own):
            methods = (x for name in _UNNAMED for x in self._attribute(Own(value), name))
            own = (x for x in methods if isinstance(x, FUNCTIONS))
            yield from ((node.func, x) for x in own if is_a(value, type) or x.name != "__init__")
        if last_word(node.func) in (*_TAKE_A_FUNCTION, "setattr"):
            for given in (*node.args[:1], *(x.value for x in node.keywords if x.arg == "target")):
                yield from ((given, each) for each in self.meanings(given))

    def _by_type(self, method: ast.expr) -> Iterator[Meaning]:
        """The source hides its object, which may be any of the program's whose type has it."""
        if type(method) is ast.Attribute:
            fitting = (x for x in self._strangers if getattr_static(type(x), method.attr, None))
            owners = (x for each in fitting for x in self._of_value(each) if type(x) is Library)
            yield from (x for each in owners for x in self._attribute(each, method.attr))

    def meanings(self, node: ast.AST) -> list[Meaning]:
        if node not in self._meanings:
            self._meanings[node] = []  # A name may be given what is computed from it.
            found = {id(x.value) if type(x) is Own else x: x for x in self._find(node)}
            self._meanings[node] = list(found.values())
        return self._meanings[node]

    def _of_all(self, nodes: Iterable[ast.AST]) -> list[Meaning]:
        return [each for node in nodes for each in self.meanings(node)]

    def _given(self, word: str) -> list[Meaning]:
        return self._of_all(self._source.given.get((None, word), ()))

    def _find(self, node: ast.AST) -> list[Meaning]:
        match node:
            case ast.Name(name):
                given = self._source.given.get(self._source.place_of(node), ())
                if (value := self._value_of(node)) is not None:
                    return self._of_value(value)
                if name == "cls" and not given:
                    return self._classes(node)
                if name == "self":
                    return self._instances(node)
                if not given and name in vars(builtins):
                    return [Library(name) if name in ("eval", "exec", "__import__") else _DATA]
                return self._of_all(given) or self._mapped(node)
            case ast.Attribute(owner, name):
                found = [x for each in self.meanings(owner) for x in self._attribute(each, name)]
                return found or self._given(name)
            case ast.Call(ast.Name("getattr"), [owner, key, *_]):
                owners = ((x, name) for x in self.meanings(owner) for name in _chosen_by(key, x))
                return [x for each, name in owners for x in self._attribute(each, name)]
            case ast.Call(function, [inner, *_]) if last_word(function) == "partial":
                return self.meanings(inner)
            case ast.Call(function, values):
                found = [x for each in self.meanings(function) for x in self._result(each)]
                if any(each is _DATA for each in self.meanings(function)):  # As `next` or `pop` is.
                    sources = [function.value] if type(function) is ast.Attribute else values
                    found += (x for each in sources for x in self._items(each))
                return found
            case ast.Subscript(ast.Name() as owner, ast.Constant(str(key))) if self._has_keywords(
                owner
            ):
                return self._items(owner) or self._given(key)
            case ast.Subscript(owner) | ast.Starred(owner):
                return self._items(owner)
            case ast.alias(name, other):
                module = getattr(self._source.parents[node], "module", None)
                whole = f"{module}.{name}" if module else name if other else name.partition(".")[0]
                if whole in sys.modules:
                    return self._of_value(sys.modules[whole])
                if module in sys.modules and is_own_code(home := sys.modules[module]):
                    return self._attribute(Own(home), name)
                own = self._source.given.get((None, name), ())
                return [x for x in own if isinstance(x, FUNCTIONS)] or [Library(whole)]
            case ast.Lambda() | ast.FunctionDef() | ast.AsyncFunctionDef():
                return [node]
            case ast.Tuple(items) | ast.List(items) | ast.Dict(_, items) | ast.BoolOp(_, items):
                return self._of_all(items)
            case ast.IfExp(_, one, other):
                return self._of_all([one, other])
            case ast.Constant(None):
                return []
        return [_DATA]

    def _mapped(self, node: ast.Name) -> list[Meaning]:
        """What a call such as `map` or `sorted` may give to this argument of its lambda."""
        outer: ast.AST = node
        while not isinstance(outer := self._source.parents[outer], ast.stmt):
            if type(outer) is ast.Lambda and any(x.arg == node.id for x in outer.args.args):
                call = self._source.parents[outer]
                call = self._source.parents[call] if type(call) is ast.keyword else call
                given = call.args if type(call) is ast.Call else []
                return [x for each in given if each is not outer for x in self._items(each)]
        return []

    def _has_keywords(self, node: ast.Name) -> bool:
        functions = (x for x in self._source.around(node) if isinstance(x, FUNCTIONS))
        return any(x.args.kwarg and x.args.kwarg.arg == node.id for x in functions)

    def _classes(self, node: ast.AST) -> list[Meaning]:
        """The class around it, and its subclasses."""
        names = {each.name for each in self._source.around(node) if type(each) is ast.ClassDef}
        held = (x for each in self._variables.values() for x in list(each.values()))
        kinds = (each for each in held if is_a(each, type))
        return [Own(each) for each in kinds if any(x.__name__ in names for x in each.__mro__)]

    def _instances(self, node: ast.AST) -> list[Meaning]:
        """Those of the class around it that a variable holds, or an attribute of one."""
        names = {each.name for each in self._source.around(node) if type(each) is ast.ClassDef}
        return [x for name in names for each in self._by_class[name] for x in self._of_value(each)]

    @cached_property
    def _values(self) -> list[Any]:
        """Those of the variables, and of their attributes."""
        values = [x for each in self._variables.values() for x in list(each.values())]
        owners = [each for each in values if type(kind_of(each)) is Instance]
        return values + [x for each in owners for x in list(attributes_of(each).values())]

    @cached_property
    def _strangers(self) -> list[Any]:
        """One object of each unlisted library's type, among the values and their items."""
        items = (x for each in self._values if is_a(each, BASES) for x in Items(each).ends())
        samples = {id(type(each)): each for each in (*self._values, *items)}.values()
        return [each for each in samples if is_unknown(str(type(each).__module__))]

    @cached_property
    def _by_class(self) -> dict[str, list[Any]]:
        found = defaultdict(list)
        for value in self._values:
            for base in type(value).__mro__:
                found[base.__name__].append(value)
        return found

    def _items(self, node: ast.AST) -> list[Meaning]:
        """Of a container, with those that the source gave it and that it has lost since."""
        found: list[Meaning] = []
        for each in self.meanings(node):
            if type(each) is Own and is_a(each.value, BASES):
                found += (x for item in Items(each.value).ends() for x in self._of_value(item))
                found += self._of_all(self._source.given.get(self._source.place_of(node), ()))
            else:
                found.append(each)
        return found

    def _result(self, called: Meaning) -> list[Meaning]:
        if isinstance(called, Library):  # All that comes of it is that library's too.
            return [Library(called.name.partition("()")[0] + "()")]
        if isinstance(called, Own):
            return [] if is_a(called.value, type) else [_DATA]
        if isinstance(called, ast.Lambda):
            return self.meanings(called.body)
        return self._given(f"{getattr(called, 'name', '')}()")

    def _attribute(self, owner: Meaning, name: str) -> list[Meaning]:
        if isinstance(owner, Library):
            value = attributes_of(sys.modules.get(owner.name)).get(name)
            is_seen = type(value) is FunctionType and id(value) in self._held
            if is_seen or _is_pure(value):
                return [_DATA]
            return [owner if "()" in owner.name else Library(f"{owner.name}.{name}")]
        if not isinstance(owner, Own):
            return []
        if owner.value is None:
            return [_DATA] if owner is _DATA else []
        held = attributes_of(owner.value)
        layers = held["_modules"] if is_a(held.get("_modules"), dict) else {}
        value = getattr_static(owner.value, name, layers.get(name))
        if value is None or name == "__new__":
            return []
        found = self._of_value(value)
        # The search sees what a library's method does to such a value.
        of_type = getattr_static(type(owner.value), name, None)
        is_method = hasattr(type(value), "__get__") and (name not in held or _wraps(value, of_type))
        return [_DATA if is_method and type(x) is Library else x for x in found]

    def _of_value(self, value: Any) -> list[Meaning]:
        kind = type(value)
        if is_scratch(value) or id(value) in self._held or _is_pure(value):
            return [_DATA]
        if kind in (MethodType, BuiltinFunctionType) and not is_a(
            value.__self__, ModuleType | None
        ):
            owners = self._of_value(value.__self__)
            if value.__name__ in attributes_of(value.__self__):
                # That name would lead back here, or to a wrapper of this.
                found = self._of_value(value.__func__) if kind is MethodType else [_DATA]
                is_seen = all(type(each) is Own for each in owners)
                return [_DATA if is_seen and type(x) is Library else x for x in found]
            return [x for each in owners for x in self._attribute(each, value.__name__)]
        if kind in (partial, staticmethod, classmethod):
            return self._of_value(value.func if kind is partial else value.__func__)
        inner = attributes_of(value).get("__wrapped__")
        wrapped = [] if inner is None else self._of_value(inner)
        if kind is FunctionType and is_own_code(value):
            source: list[Meaning] = [*self._source.functions_at(value.__code__)]
            return (source or [Library(f"{value.__module__}.{value.__name__}")]) + wrapped
        if is_a(value, (ModuleType, type, FunctionType, BuiltinFunctionType)):
            if kind is not BuiltinFunctionType and is_own_code(value):
                return [Own(value)]
            module = "" if is_a(value, ModuleType) else f"{value.__module__}."
            return wrapped or [_DATA if module == "builtins." else Library(module + value.__name__)]
        is_data = is_all_parts(value) or is_a(value, BASES) or plain_node(value) is not NOT_PLAIN
        if is_data or is_own_code(kind):
            return [Own(value)]
        kind = Logger if is_a(value, Logger | LoggerAdapter) else kind
        return wrapped or [Library(f"{kind.__module__}.{kind.__name__}")]


def _chosen_by(key: ast.expr, owner: Meaning) -> list[str]:
    """The attributes that `getattr` may give. "set" stands for any that a library has."""
    if type(key) is ast.Constant:
        return [str(key.value)]
    if type(owner) is not Own or type(kind_of(owner.value)) is not Instance:
        return ["set"]
    classes = filter(is_own_code, type(owner.value).__mro__)
    held = (
        x for each in (*map(vars, classes), attributes_of(owner.value)) for x in named(each).items()
    )
    return ["set", *(name for name, x in held if callable(x) or type(x) is classmethod)]


def _wraps(value: Any, method: Any) -> bool:
    """As a scheduler's wrapper of its optimizer's `step` does."""
    return method is not None and _innermost(value) is _innermost(method)


def _innermost(function: Any) -> Any:
    inner = attributes_of(function).get("__wrapped__")
    return function if inner is None else _innermost(inner)


def _is_pure(value: Any) -> bool:
    is_unlisted = type(value) is FunctionType and is_unknown(str(value.__module__))
    return is_unlisted and globals_set_by(value) == set()


def _start(node: Any) -> tuple[int, int]:
    return node.lineno, node.col_offset


def _only_uses(taker: ast.AST) -> bool:
    return type(taker) is ast.Call and last_word(taker.func) not in ("append", "add")


def _is_seen(meaning: Library | Own | None, called: ast.expr, *, is_used: bool) -> bool:
    if meaning is not None:
        return isinstance(meaning, Own) or is_harmless(meaning.name, is_used=is_used)
    # Nothing shows whose method it is, as with an argument that a library gives to a callback.
    torch, word = imported_torch(), last_word(called)
    kinds = *_OF_DATA, *((torch.Tensor, torch.nn.Module, torch.optim.Optimizer) if torch else ())
    # Of a bar or a writer that this rank lacks.
    if word.startswith(("set_description", "set_postfix")) or SUMMARIES.fullmatch(word):
        return True
    is_known = any(hasattr(each, word) for each in kinds) or only_computes(word, is_used=is_used)
    return type(called) is ast.Attribute and is_known

"""Finds, from the source, the data that a program computes from readings of a clock.

No replay gives such data back, so such a number needs no keeper. A variable or an attribute
counts only if all that the source puts there is arithmetic on readings. See journal/keepers.md.
"""

import ast
import builtins
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial

from samestep.state.outside.effects.source import last_word
from samestep.state.outside.relative import Place, nodes_of, own_sources, place_of, scopes_in

_CLOCK = re.compile(r"((process_)?time|monotonic|perf_counter)(_ns)?|default_timer|now")
_ARITHMETIC = {"abs", "float", "int", "max", "mean", "median", "min", "round", "sum"}
_FILLING = {"add", "append", "update"}
_EMPTYING = {"clear", "pop", "popleft", "reset"}
_MEASURING = {"len", "percentile", "print", "std", "str"}
_USING = ast.BinOp, ast.Compare, ast.Expr, ast.FormattedValue, ast.If, ast.UnaryOp, ast.While
# Each rank's has its own measurements. The stock Trainer too saves only that of rank 0.
_TRAINERS_LOG = ".state.log_history"
_UNKNOWN = ast.Name("")
_Locate = Callable[[ast.AST], Place]


class Timings:
    def __init__(self, sources: Iterable[str]) -> None:
        writes: dict[Place, list[tuple[ast.expr, _Locate]]] = defaultdict(list)
        self._shared: set[str] = set()  # Other code may put more into what these names hold.
        mixed: set[Place] = set()
        modules = list(map(scopes_in, sources))
        blanks = {name for scopes in modules for name in _blank_classes(scopes[0])}
        for scopes in modules:
            for scope in scopes.values():
                locate = partial(place_of, scope=scope, module=scopes[0])
                for target, value in _writes(scope):
                    if not _is_blank(value, blanks):
                        writes[locate(_container(target))].append((value, locate))
                if getattr(scope, "name", "") in _FILLING and _has_other_data(scope, scopes[0]):
                    mixed.update(locate(_container(target)) for target, _ in _writes(scope))
                self._shared.update(locate(_container(each))[1] for each in _shared(scope))
        timed: set[Place] = set()
        while more := {
            place
            for place in writes.keys() - timed
            if any(_is_timed(*each, timed) for each in writes[place])
            and all(_is_timed(*each, timed | {place}) for each in writes[place])
        }:
            timed |= more
        self._keys: dict[str, set[str]] = {}
        for (_, name), rows in writes.items():
            for row in (each for each in rows if type(each[0]) is not _Parameter):
                keys = _timed_keys(*row, timed)
                self._keys[name] = self._keys.get(name, keys) & keys
        self._readings: set[str] = set()
        for _ in range(2):  # The second round finds `last = now`.
            known = [(name, x) for (_, name), each in writes.items() for x, _ in each]
            others = {name for name, x in known if not _is_reading(x, name, self._readings)}
            self._readings = {name for name, _ in known} - others
        self._mixed = {(True, name) for scope, name in mixed - timed if scope is None}
        self._with_some = {
            name
            for (_, name), each in writes.items()
            for value, locate in each
            for x in ast.walk(value)
            if locate(x) in timed or (type(x) is ast.Call and _CLOCK.fullmatch(last_word(x.func)))
        }
        # A name that the search gives does not say which function's variable it is.
        self._names = {(scope is None, name) for scope, name in timed}
        self._names -= {
            (scope is None, name)
            for scope, name in writes.keys() - timed
            if any(type(value) is not _Parameter for value, _ in writes[scope, name])
        }

    @classmethod
    def of_program(cls) -> "Timings":
        return cls(own_sources().values())

    def has_number(self, name: str) -> bool:
        """Of a name whose last variable or attribute holds a number."""
        return _words(name)[-1] in self._names

    def is_reading(self, name: str) -> bool:
        """Whether it only ever gets the time of the monotonic clock, which begins with a boot."""
        return _words(name)[-1][1] in self._readings

    def has_some(self, name: str) -> bool:
        """Whether it gets timings, perhaps beside other values."""
        return _words(name)[-1][1] in self._with_some

    def keys_in(self, name: str) -> set[str]:
        """Those under which each dict that the source puts there has a timing."""
        return self._keys.get(_words(name)[-1][1], set())

    def may_hold(self, name: str) -> bool:
        """Of a container or an object. Code that this cannot follow may put more into it."""
        if name.endswith(_TRAINERS_LOG):
            return True
        if not self._mixed.isdisjoint(words := _words(name)):
            return False
        return any(each in self._names and each[1] not in self._shared for each in words)


def _is_reading(node: ast.expr, name: str, readings: set[str]) -> bool:
    if type(node) is ast.Call:
        return last_word(node.func) in ("monotonic", "perf_counter")
    if isinstance(node, ast.IfExp | ast.BoolOp):
        ways = node.values if isinstance(node, ast.BoolOp) else [node.body, node.orelse]
        others = [x for x in ways if type(x) is not ast.Constant and last_word(x) != name]
        return bool(others) and all(_is_reading(each, name, readings) for each in others)
    return last_word(node) in readings


def _has_other_data(method: ast.AST, module: ast.AST) -> bool:
    """Whether it reads more than its arguments, its object's own numbers, and libraries."""
    aliases = (x for x in ast.walk(module) if type(x) is ast.alias)
    libraries = {(x.asname or x.name).partition(".")[0] for x in aliases} | vars(builtins).keys()
    called = {each.func for each in nodes_of(method) if type(each) is ast.Call}
    for node in nodes_of(method):
        match node:
            case ast.Name(name) if place_of(node, method, module)[0] is module:
                if name not in libraries:
                    return True
            case ast.Attribute(ast.Attribute(ast.Name("self"))) if node not in called:
                return True
    return False


def _blank_classes(module: ast.AST) -> Iterator[str]:
    """Those whose new objects hold nothing but their arguments."""
    for node in ast.walk(module):
        if type(node) is ast.ClassDef and all(last_word(x) == "object" for x in node.bases):
            methods = (x for x in node.body if type(x) is ast.FunctionDef)
            if not any(_has_other_data(each, module) for each in methods):
                yield node.name


def _is_blank(node: ast.expr, classes: set[str]) -> bool:
    if type(node) is not ast.Call or last_word(node.func) not in classes:
        return False
    return all(type(x) is ast.Constant for x in (*node.args, *(x.value for x in node.keywords)))


def _timed_keys(row: ast.expr, locate: _Locate, timed: set[Place]) -> set[str]:
    pairs: list[tuple[object, ast.expr]] = []
    match row:
        case ast.Dict(keys, values):
            pairs += zip((getattr(key, "value", None) for key in keys), values, strict=True)
        case ast.Call(ast.Name("dict"), [], keywords):
            pairs += ((each.arg, each.value) for each in keywords)
    return {key for key, value in pairs if type(key) is str and _is_timed(value, locate, timed)}


def _words(name: str) -> list[tuple[bool, str]]:
    """Each with whether it is an attribute."""
    return [(at > 0, word) for at, word in enumerate(re.sub(r"\[.*?\]", "", name).split("."))]


class _Parameter(ast.expr):
    """Stands for whatever a caller gives."""


def _writes(scope: ast.AST) -> Iterator[tuple[ast.expr, ast.expr]]:
    """Each target with what is put there, but for constants and objects that are only set up."""
    nodes, given = list(nodes_of(scope)), dict[ast.AST, ast.expr]()
    looped = {x for each in nodes if isinstance(each, ast.For | ast.While) for x in ast.walk(each)}
    for node in nodes:  # A statement comes before its targets.
        pairs: list[tuple[ast.expr, ast.expr]] = []
        match node:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                given.update(zip(targets, values, strict=False))
            case ast.Assign(targets, value):
                given.update({x: value for x in targets if not _has_data_for_key(x)})
            case (
                ast.AugAssign(value=ast.expr() as value) | ast.AnnAssign(value=ast.expr() as value)
            ):
                given[node.target] = ast.UnaryOp(ast.UAdd(), value)
            case ast.arg(name):
                yield ast.Name(name, ast.Store()), _Parameter()
            case ast.Call(ast.Attribute(owner, verb), values, keywords) if verb in _FILLING:
                values = [*values, *(each.value for each in keywords)]
                pairs += ((owner, x) for x in values or [_UNKNOWN])
            case ast.Expr(ast.Call(ast.Attribute(owner, verb))) if verb not in _FILLING | _EMPTYING:
                pairs.append((owner, _UNKNOWN))
            case ast.Name() | ast.Attribute() | ast.Subscript() if type(node.ctx) is ast.Store:
                value = given.get(node, _UNKNOWN)
                if node in looped or not _is_new_object(value):
                    pairs.append((node, value))
        yield from (pair for pair in pairs if not _adds_nothing(*pair))


def _has_data_for_key(target: ast.expr) -> bool:
    match target:
        case ast.Subscript(_, ast.Constant() | ast.Slice() | ast.Attribute(_, "number" | "epoch")):
            return False
    return type(target) is ast.Subscript


def _adds_nothing(target: ast.expr, value: ast.expr) -> bool:
    """A constant under a key of its own may be a count or a flag, unless it is zero."""
    if type(target) is ast.Subscript:
        return type(value) is ast.Constant and value.value == 0
    return not any(type(each) is ast.Name for each in ast.walk(value))


def _shared(scope: ast.AST) -> Iterator[ast.expr]:
    """Each mention that may lead to a write which `_writes` does not list under that name."""
    nodes = list(nodes_of(scope))
    parents = {child: node for node in (scope, *nodes) for child in ast.iter_child_nodes(node)}
    filled = {last_word(_container(x)) for x, _ in _writes(scope) if _is_filled(x)}
    stored = {
        ast.unparse(x) for x in nodes if type(x) is ast.Subscript and type(x.ctx) is ast.Store
    }

    def is_only_read(node: ast.AST, *, is_listed: bool) -> bool:
        match parent := parents.get(node), parents.get(parent or node):
            case ast.Subscript(value, _, ast.Store()), _:
                return is_listed or value is not node
            case ast.Subscript(value) as item, _:
                is_timing = type(item.slice) is ast.UnaryOp or ast.unparse(item) in stored
                return value is not node or is_timing or is_only_read(item, is_listed=is_listed)
            case ast.Attribute(_, verb), ast.Call(function) as call if function is parent:
                if verb in _FILLING:
                    return is_listed
                is_reading = verb == "get" or not (call.args or call.keywords)
                return verb in _EMPTYING or (is_reading and is_only_read(call, is_listed=False))
            case ast.Attribute(_, word, how), outer:  # Its value goes by the attribute's own name.
                return type(how) is ast.Load and not {word, getattr(outer, "attr", "")} & _FILLING
            case (ast.Call(function) as call, _) | (ast.keyword(), ast.Call(function) as call):
                if (name := last_word(function)) in _ARITHMETIC | _MEASURING:
                    return True
                return name in vars(builtins) and is_only_read(call, is_listed=False)
            case ast.BoolOp() | ast.IfExp() as choice, _:
                is_test = getattr(choice, "test", None) is node
                return is_test or is_only_read(choice, is_listed=False)
            case ast.For(target) | ast.comprehension(target), _:
                return filled.isdisjoint(getattr(each, "id", None) for each in ast.walk(target))
        return isinstance(parent, _USING)

    mentions = (x for x in nodes if isinstance(x, ast.Name | ast.Attribute))
    return (x for x in mentions if type(x.ctx) is ast.Load and not is_only_read(x, is_listed=True))


def _is_filled(target: ast.expr) -> bool:
    return type(target) is ast.Subscript or type(getattr(target, "ctx", None)) is ast.Load


def _is_timed(node: ast.expr, locate: _Locate, timed: set[Place]) -> bool:
    inner: list[ast.expr] = []
    match node:
        case ast.Name() | ast.Attribute():
            return locate(node) in timed
        case (
            ast.Call(ast.Attribute(one, "total_seconds")) | ast.UnaryOp(_, one) | ast.Subscript(one)
        ):
            inner = [one]
        case ast.BinOp(one, _, other):
            inner = [one, other]
        case ast.IfExp(_, one, other):
            inner = [each for each in (one, other) if type(each) is not ast.Constant]
            if not all(_is_timed(each, locate, timed) for each in inner):
                return False
        case ast.Call(function, []):
            return bool(_CLOCK.fullmatch(last_word(function)))
        case ast.Call(function, values) if last_word(function) in _ARITHMETIC:
            inner = values
    has_rows = any(isinstance(each, ast.List | ast.Tuple | ast.Dict | ast.Set) for each in inner)
    return not has_rows and any(_is_timed(each, locate, timed) for each in inner)


def _is_new_object(node: ast.expr) -> bool:
    name = last_word(node.func) if type(node) is ast.Call else ""
    return name[:1].isupper() or name in ("defaultdict", "deque", "dict", "list", "zeros")


def _container(node: ast.expr) -> ast.expr:
    return _container(node.value) if type(node) is ast.Subscript else node

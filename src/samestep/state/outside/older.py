"""What a checkpoint lacks if version 0.5 wrote it, though it does not name that as unsaved.

That version saved nothing of a statement that waited for a step. And it left out what it took for
no data, such as a list of tables, with only a name in the same list as the sinks.
"""

import ast
import linecache
from collections.abc import Collection, Iterator
from types import CodeType

from samestep.core.carried import OLDER, listed
from samestep.state.outside.census import Census, Reached, parts_of
from samestep.state.outside.exempt import MAKERS_OF_SINKS
from samestep.state.outside.frames import instruction_at
from samestep.state.outside.parts.base import Elements
from samestep.state.outside.parts.foreign import ContextVariable, ThreadLocal
from samestep.state.outside.parts.handlers import Handler
from samestep.state.outside.parts.mappings import Mapping
from samestep.state.outside.parts.native import Database
from samestep.state.outside.parts.tables import Table
from samestep.state.outside.relative import nodes_of, own_sources, scopes_in, uses_results, word_of
from samestep.state.outside.samples import Sampler
from samestep.state.outside.waits import Waits

Calls = dict[ast.AST, list[tuple[ast.Call, ast.AST]]]  # Of each function, with their scopes.
_MAKERS_OF_TABLES = "DataFrame", "Series", "copy", "deepcopy", "concat", "merge", "assign"


def lacking(waits: Waits, left: Collection[str], restored: Collection[str]) -> list[str]:
    """`left` has the names in that list, and `restored` the last words of what it did save."""
    found = [listed([name]) for name in left if not _holds_sinks(name.rpartition(".")[2])]
    for code, offset in waits:
        at = instruction_at(code, offset).positions
        end = (at and at.end_lineno) or 0, (at and at.end_col_offset) or 0
        tree = scopes_in("".join(linecache.getlines(code.co_filename)))[0]
        start = (at and at.lineno) or 0, (at and at.col_offset) or 0
        if lines := list(_begun(tree, start, end, restored)):
            found.append(f"the statement in line {lines[0]}")
        found += (
            listed([word]) for word in sorted(_out_of_step(tree, start[0]).intersection(restored))
        )
    return [OLDER + each for each in found]


def unseen(waits: Waits, census: Census) -> list[str]:
    """The tables and the thread's own values that the loop writes into. It saw no such write."""
    kinds = Table, ThreadLocal, ContextVariable
    paths = (each.path for each in census.all() if type(each.kind) in kinds and not each.was_held)
    words = {str(path[-1]).removeprefix("[") for path in paths}
    todo: list[ast.AST] = []
    for code, offset in waits if words else ():
        at = instruction_at(code, offset).positions
        nodes = ast.walk(scopes_in("".join(linecache.getlines(code.co_filename)))[0])
        loops = (each for each in nodes if isinstance(each, ast.For | ast.While))
        todo += (x for x in loops if x.lineno <= ((at and at.lineno) or 0) <= (x.end_lineno or 0))
    functions = [x for x in (_nodes_with("def ") if todo else ()) if type(x) is ast.FunctionDef]
    calls: Calls = {each: [] for each in todo}
    written: list[tuple[ast.AST, ast.AST]] = []
    for scope, node in ((each, x) for each in todo for x in ast.walk(each)):
        match node:
            case (
                ast.Subscript(owner, _, ast.Store())
                | ast.Attribute(owner, _, ast.Store())
                | ast.Call(ast.Attribute(owner, "set"))
            ):
                written += ((each, scope) for each in ast.walk(owner))
            case ast.Call(called):
                for each in (x for x in functions if x.name == word_of(called)):
                    todo += [each] * (each not in calls)
                    calls.setdefault(each, []).append((node, scope))
    found, seen = set[str](), set[ast.AST]()
    for node, scope in written:
        origins = [] if node in seen else _origins(node, scope, calls)
        seen.add(node)
        if origins is None or not all(word_of(x) or _is_new(x) for x, _ in origins):
            found.add(word_of(node))
        written += origins or ()
    aliases = list(_aliases()) if found else []
    while more := {value for name, value in aliases if name in found} - found:
        found |= more
    return [OLDER + listed([word]) for word in sorted(words & found)]


def _aliases() -> Iterator[tuple[str, str]]:
    """The names of each `y = x` and `for y in [x]`."""
    for node in (x for text in own_sources().values() for x in ast.walk(scopes_in(text)[0])):
        match node:
            case ast.Assign([ast.Name(name)], ast.Name() | ast.Attribute() as value):
                yield name, word_of(value)
            case ast.For(ast.Name(name), ast.List(values) | ast.Tuple(values)):
                yield from ((name, word_of(each)) for each in values)


def never_saved(reached: Reached, sampler: Sampler) -> list[str]:
    """It saw none of these kinds. They are rare, so it is enough that one holds any data."""
    names = set()
    for value, known in reached:
        if type(known.kind) in (Mapping, Database, Handler) and not known.was_held:
            parts = parts_of(value, known.kind, sampler.saved)
            held = (x for key, x in parts.values.items() if key not in (*parts.quiet, "lock"))
            if any(type(x) is not Elements or sampler.readable(x.array) is not None for x in held):
                name = ".".join(x for x in map(str, known.path[1:]) if x.isidentifier())
                names.add(name or type(value).__name__)
    return [OLDER + listed([name]) for name in sorted(names)]


def _origins(name: ast.AST, scope: ast.AST, calls: Calls) -> list[tuple[ast.AST, ast.AST]] | None:
    """What a function's own variable is given, and in which scopes. None if that does not show."""
    if type(name) is not ast.Name or type(scope) is not ast.FunctionDef:
        return None
    nodes = list(ast.walk(scope))
    if any(name.id in x.names for x in nodes if isinstance(x, ast.Global | ast.Nonlocal)):
        return None
    given = {y: x for x in nodes_of(scope) if type(x) is ast.Assign for y in x.targets}
    names = (x for x in nodes if type(x) is ast.Name and x.id == name.id)
    stores = [x for x in names if type(x.ctx) is ast.Store]
    if not given.keys() >= set(stores):
        return None
    found: list[tuple[ast.AST, ast.AST]] = [(given[x].value, scope) for x in stores]
    earlier = (x for x in stores if x.lineno <= name.lineno)
    if last := max(earlier, key=lambda x: (x.lineno, x.col_offset), default=None):
        if given[last] in scope.body:
            return [(given[last].value, scope)]
        if _is_new(given[last].value):
            return None
    if not any(type(x) is ast.arg and x.arg == name.id for x in nodes):
        return found or None
    for call, caller in calls[scope]:
        if (value := _passed(scope, call).get(name.id)) is None:
            return None
        found.append((value, caller))
    return found


def _is_new(value: ast.AST) -> bool:
    if type(value) is ast.Call:
        return word_of(value.func) in _MAKERS_OF_TABLES
    return isinstance(value, ast.Dict | ast.List | ast.Constant)


def _passed(
    function: ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda, call: ast.Call
) -> dict[str, ast.AST]:
    names = [x.arg for x in function.args.args if x.arg not in ("self", "cls")]
    given: dict[str, ast.AST] = dict(zip(names, call.args, strict=False))
    return given | {each.arg or "": each.value for each in call.keywords}


def collected(callback: Collection[CodeType], restored: Collection[str]) -> list[str]:
    """What the code that `on_metrics` reaches may have filled, in whichever file that lies."""
    words = {word for code in callback for word in (*code.co_names, *code.co_freevars)}
    return [OLDER + listed([word]) for word in sorted(words.intersection(restored))]


def _out_of_step(tree: ast.AST, line: int) -> set[str]:
    """The words of `on_metrics`, which lags behind the loop, and of a `groupby`, which is ahead."""
    found = set[str]()
    for node in ast.walk(tree):
        match node:
            case ast.FunctionDef(decorator_list=[head, *_]) | ast.Call(head):
                is_ours = word_of(head) == "on_metrics"
            case ast.keyword(name):
                is_ours = name == "on_metrics"
            case ast.For(_, ast.Call(head)):
                is_ours = word_of(head) == "groupby" and node.lineno <= line <= (
                    node.end_lineno or 0
                )
            case _:
                is_ours = False
        found.update(map(word_of, ast.walk(node)) if is_ours else ())
    called = [x for x in ast.walk(tree) if type(x) is ast.FunctionDef and x.name in found]
    return found | {word_of(x) for each in called for x in ast.walk(each)}


def _begun(
    outer: ast.AST, start: tuple[int, int], end: tuple[int, int], changing: Collection[str]
) -> Iterator[int]:
    """The lines of the expressions around this span that hold a value from earlier passes."""
    for node in ast.iter_child_nodes(outer):
        if isinstance(node, ast.expr | ast.stmt):
            last = node.end_lineno or 0, node.end_col_offset or 0
            if (node.lineno, node.col_offset) > start or last < end:
                continue
        match node:
            case ast.ListComp() | ast.SetComp() | ast.DictComp() if type(outer) is not ast.Expr:
                yield node.lineno
            case ast.AugAssign():
                yield node.lineno
            case ast.BinOp(first) if (first.end_lineno or 0, first.end_col_offset or 0) <= start:
                if any(word_of(each) in changing for each in ast.walk(first) if word_of(each)):
                    yield node.lineno
        targets = map(word_of, getattr(node, "targets", ()))
        yield from _begun(node, start, end, {*changing, *targets})


def _holds_sinks(word: str, takers: tuple[str, ...] = ()) -> bool:
    """Whether the source gives it sinks, and nothing else. `takers` are given its value."""
    nodes = _nodes_with(word)
    if word in takers:
        return False
    given: dict[ast.AST, ast.AST] = {}
    for node in nodes:  # An outer one comes first.
        match node:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                given.update(zip(targets, values, strict=False))
            case ast.Assign(targets, value):
                given.update(dict.fromkeys(targets, value))
            case ast.For(ast.Name() as target, ast.Name(items)) if items in takers:
                given[target] = ast.Constant(None)  # It only gets back what the taker holds.
            case ast.withitem(value, ast.expr() as target):
                given[target] = value
            case ast.Call(ast.Attribute(target, "append" | "add" | "extend"), [value]):
                given[target] = value
            case _ if type(getattr(node, "ctx", None)) is ast.Store:
                given.setdefault(node, node)
    ours = (x for x in given if word in map(word_of, ast.walk(x)) and word_of(x) != "daemon")
    put: list[ast.AST] = [given[target] for target in ours]
    put += _arguments(word) if takers or not put else ()
    return _are_sinks(put, (*takers, word))


def _are_sinks(values: list[ast.AST], takers: tuple[str, ...]) -> bool:
    makers = MAKERS_OF_SINKS - ({"submit"} if uses_results(own_sources().values()) else set())

    def is_sink(value: ast.AST) -> bool:
        if type(value) is not ast.Call:
            return type(value) is ast.Name and _holds_sinks(value.id, takers)
        if (name := word_of(value.func)) in makers or name in takers:
            return name in makers
        own = (x for x in _nodes_with(name) if type(x) is ast.FunctionDef and x.name == name)
        ends = (x for each in own for x in nodes_of(each) if type(x) is ast.Return)
        return _are_sinks([x.value for x in ends if x.value], (*takers, name))

    choices = (each for value in values for each in _choices(value))
    made = [each for each in choices if ast.unparse(each) not in ("None", "[]", "{}")]
    return bool(made) and all(map(is_sink, made))


def _arguments(word: str) -> Iterator[ast.AST]:
    """What each parameter of this name is given. Where that does not show, it yields no call."""
    for function in _nodes_with(word):
        if not isinstance(function, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda):
            continue
        if not any(type(x) is ast.arg and x.arg == word for x in ast.walk(function.args)):
            continue
        nodes = _nodes_with(name := getattr(function, "name", "lambda"))
        calls = [x for x in nodes if type(x) is ast.Call and word_of(x.func) == name]
        if not calls or len(calls) != sum(word_of(x) == name for x in nodes):
            yield function
        for call in calls:
            if getattr(value := _passed(function, call).get(word, function), "id", "") != word:
                yield value


def _nodes_with(word: str) -> list[ast.AST]:
    texts = (text for text in own_sources().values() if word in text)
    return [node for text in texts for node in ast.walk(scopes_in(text)[0])]


def writers_in(left: Collection[str]) -> list[str]:
    """Those of these names to which the source assigns a writer of one file."""
    return [
        name
        for name in left
        if any(
            word_of(x.func) in ("writer", "DictWriter")
            for node in _nodes_with(name.rpartition(".")[2])
            if type(node) is ast.Assign and name.rpartition(".")[2] in map(word_of, node.targets)
            for x in _choices(node.value)
            if type(x) is ast.Call
        )
    ]


def _choices(value: ast.AST) -> list[ast.AST]:
    return _choices(value.body) + _choices(value.orelse) if type(value) is ast.IfExp else [value]

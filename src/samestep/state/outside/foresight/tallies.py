"""Finds what the step function adds to, and reads back, such as a count of its calls.

Such a *tally* is no cache. It depends on how often the function has run, and so may the model.
A needless find costs a replay at each fault, and the job's audits.
"""

import ast
from collections import defaultdict
from collections.abc import Collection

from samestep.state.outside.foresight.source import Source
from samestep.state.outside.foresight.targets import Targets
from samestep.state.outside.parts import containers
from samestep.state.outside.relative import Place, nodes_of

_ADDING = "add", "append", "appendleft", "extend", "add_", "sub_", "mul_", "lerp_", "update"
_RESETTING = (
    "clear",
    "seed",
    "manual_seed",
    "set_state",
    "setstate",
    "zero_",
    "fill",
    "fill_",
    "copy_",
)
_LOOKING_UP = "get", "setdefault", "pop", "popleft", "popitem", "index"
_OUTPUT = "print", "debug", "info", "warning", "log", "write"


def tallies_in(source: Source, targets: Targets, bodies: Collection[ast.AST]) -> set[str]:
    """Their last words. `bodies` are the functions that the step function can reach."""
    uses: dict[Place, set[str]] = defaultdict(set)
    for node in (x for each in _called(source, bodies) for x in nodes_of(each)):
        if (place := source.place(node))[1] and _lasts(node, source, targets):
            uses[place] |= _uses(node, source, targets)
    return {word for (_, word), each in uses.items() if each == {"adds", "reads"}}


def _called(source: Source, bodies: Collection[ast.AST]) -> list[ast.AST]:
    """A method is reached by any attribute of its name, as by `part.step`, but may never run."""
    unnamed, methods = ("__call__", "forward", "__getitem__"), defaultdict[str, list[ast.AST]](list)
    attributes = {x.attr for each in bodies for x in nodes_of(each) if type(x) is ast.Attribute}
    todo: list[ast.AST] = []
    for each in bodies:
        name = getattr(each, "name", "")
        is_in_doubt = source.class_of(each) and name in attributes and name not in unnamed
        (methods[name] if is_in_doubt else todo).append(each)
    for call in (x for each in todo for x in nodes_of(each) if type(x) is ast.Call):
        todo += methods.pop(source.place(call.func)[1], ())
    return todo


def _lasts(node: ast.AST, source: Source, targets: Targets) -> bool:
    """Whether it outlasts a call, and lies outside the state."""
    if any(each.was_held for each in targets.of(node)):
        return False
    scope, word = source.place(node)
    if isinstance(node, ast.Attribute | ast.Subscript):
        keys = word, f"[{word}"
        return any(key in each.marks for each in targets.of(node.value) for key in keys)
    return scope is None or (scope is not source.scopes[node] and targets.outlasts(scope, word))


def _uses(node: ast.AST, source: Source, targets: Targets) -> set[str]:
    held, whole, parent = targets.of(node), node, source.parents[node]
    while type(parent) is ast.Subscript and parent.value is node:
        if source.place(parent)[1]:
            return set()  # That key is a place of its own.
        node, parent = parent, source.parents[parent]
    is_random = any(type(each.kind) is containers.Random and each.marks for each in held)
    is_container = any(containers.is_container(each.kind) for each in held)
    is_dict = any(each.form[0] is dict for each in held)
    reads = {"reads"} if _is_taken(node, source) else set()
    match parent:
        case ast.AugAssign(target) if target is node:
            return {"adds"}
        case ast.Assign(_, value) if value is not node and _has(value, node):
            return {"adds"}
        case _ if type(vars(node)["ctx"]) is not ast.Load:
            return {"resets"}
        case ast.Attribute(_, verb) if verb in _RESETTING or verb == "bit_generator":
            return {"resets"}
        case ast.Call(ast.Name("next")) if any(hasattr(x.form[0], "__next__") for x in held):
            return {"adds"} | reads
        case _ if is_random:
            return {"adds"} | reads
        case ast.Attribute(_, verb) if verb in _ADDING and is_container:
            return set() if is_dict and node is whole else {"adds"}
        case ast.Attribute(_, verb) if verb in _LOOKING_UP:
            return set()
        case ast.Compare(_, [ast.In() | ast.NotIn()], [right]) if right is node:
            return set()
    return reads


def _has(value: ast.AST, node: ast.AST) -> bool:
    """Whether arithmetic computes the value from this."""
    if type(value) is ast.BinOp:
        return _has(value.left, node) or _has(value.right, node)
    return ast.unparse(value) == ast.unparse(node)


def _is_taken(node: ast.AST, source: Source) -> bool:
    """False if it only goes into output or into itself, or decides calls with no result."""
    read, is_test = node, False
    while not isinstance(node, ast.stmt | ast.Lambda):
        is_test, node = getattr(source.parents[node], "test", None) is node, source.parents[node]
        if type(node) is ast.Call and source.place(node.func)[1] in _OUTPUT:
            return False
    if type(node) is ast.Assign and all(_has(each, read) for each in node.targets):
        return False
    inner = (x for x in ast.walk(node) if isinstance(x, ast.stmt) and x is not node)
    return not (is_test and all(isinstance(x, ast.Expr | ast.Delete | ast.If) for x in inner))

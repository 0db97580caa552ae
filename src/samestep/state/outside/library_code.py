"""What a library's Python code does, where its source shows that."""

import ast
import linecache
import re
from collections import Counter
from collections.abc import Iterable
from inspect import getattr_static
from types import FunctionType, ModuleType
from typing import Any

from samestep.state.outside.kinds import is_own_code
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.relative import scopes_in, scopes_of

# None of these calls a function that it is given, or keeps anything.
_BUILTINS = {
    *("abs", "all", "any", "bool", "dict", "divmod", "enumerate", "float", "int", "isinstance"),
    *("len", "list", "max", "min", "pow", "range", "round", "set", "sorted", "str", "sum", "tuple"),
    *("zip", "TypeError", "ValueError"),
}
_METHODS = {"append", "count", "items", "join", "keys", "lower", "mean", "split", "strip", "sum"}
_MODULES = "math", "statistics"
_UNREAD = ast.Import, ast.ImportFrom, ast.With, ast.Lambda, ast.ClassDef, ast.Nonlocal, ast.keyword
_ADVANCES = re.compile(r"\bself\.\w+( [-+*]= |\.append\()|\bnext\(self\.")


def globals_set_by(function: Any) -> set[str] | None:
    """Those of its module, if a call leaves nothing else, and they hold plain values. Else None."""
    if type(function) is not FunctionType or is_own_code(function):
        return None
    scope, todo, found = function.__globals__, [function], set[str]()
    for each in todo:
        defaults = *(each.__defaults__ or ()), *(each.__kwdefaults__ or {}).values()
        named = (scope.get(name) for name in each.__code__.co_names)
        if each.__closure__ or each.__globals__ is not scope or not all(map(_is_plain, defaults)):
            return None
        if not all(type(x) is FunctionType or _is_inert(x) for x in named):  # This needs no source.
            return None
        code = each.__code__
        tops = scopes_of(code, scopes_in("".join(linecache.getlines(code.co_filename))))
        if len(tops) != 1 or type(tops[0]) is not ast.FunctionDef:
            return None
        for node in (x for statement in tops[0].body for x in ast.walk(statement)):
            match node:
                case ast.Global(names):
                    found.update(names)
                case ast.Name(name) if type(scope.get(name)) is FunctionType:
                    todo += [scope[name]] * (scope[name] not in todo)
                case _ if not _leaves_nothing(node, scope, code.co_varnames + code.co_cellvars):
                    return None
    return found if all(name in scope and _is_plain(scope[name]) for name in found) else None


def _leaves_nothing(node: ast.AST, scope: dict[str, Any], variables: tuple[str, ...]) -> bool:
    match node:
        case ast.Name(name):
            return _is_inert(scope.get(name))
        case ast.Call(ast.Name(name)):
            return name not in variables and (name in scope or name in _BUILTINS)
        case ast.Call(ast.Attribute(owner, name)):
            top = getattr(owner, "id", "")
            return name in _METHODS or (top in scope and top not in variables)
        case ast.Attribute(ctx=use) | ast.Subscript(ctx=use):
            return type(use) is ast.Load
    return not isinstance(node, (ast.Call, ast.FunctionDef, *_UNREAD))


def _is_plain(value: Any) -> bool:
    return plain_node(value) is not NOT_PLAIN


def _is_inert(value: Any) -> bool:
    is_arithmetic = type(value) is ModuleType and value.__name__ in _MODULES
    return is_arithmetic or value is Counter or _is_plain(value)


def advances(kind: type, names: Iterable[str]) -> bool:
    """Whether a method of one of these names, or one that it calls, adds to its object."""
    seen = set(todo := list(names))
    for name in todo:
        if type(method := getattr_static(kind, name, None)) is FunctionType:
            code = method.__code__
            last = max(line or 0 for _, _, line in code.co_lines())
            text = "".join(linecache.getlines(code.co_filename)[code.co_firstlineno - 1 : last])
            if name != "__init__" and _ADVANCES.search(text):
                return True
            todo += (more := set(re.findall(r"\bself\.(\w+)\(", text)) - seen)
            seen |= more
    return False

"""Finds a `compute_loss` that asks for its rank only so that one rank calls `self.log`.

Such logs are among a slot's sums, which must not depend on who computes it. So every worker passes
for rank 0 in that loss. Any other use of the rank, such as for a logger that only rank 0 has begun,
leaves each worker its own.
"""

import ast
import inspect
import textwrap
from contextlib import suppress
from functools import partial
from types import FunctionType
from typing import Any

import torch

from samestep.state.outside.kinds import is_own_code
from samestep.state.outside.parts.process import codes_in
from samestep.worker.function_digests import walk_from

_OF_THE_RANK = {
    *("is_world_process_zero", "is_main_process", "process_index"),
    *("is_local_process_zero", "is_local_main_process", "local_process_index"),
    *("should_log", "should_save"),
}
_PURE = {"dict", "len", "items", "keys", "get", "zip", "enumerate"}
_PURE |= {x for x in dir(torch.Tensor) if not x.endswith("_")} - {"add", "put", "backward", "log"}


def only_logs_by_rank(trainer: Any) -> bool:
    reached = walk_from([trainer.compute_loss, trainer.compute_loss_func]).objects.values()
    asking = [
        each
        for each in reached
        if type(each) is FunctionType and is_own_code(each)
        if any(_OF_THE_RANK.intersection(code.co_names) for code in codes_in(each.__code__))
    ]
    try:
        trees = list(map(_tree_of, asking))
    except (OSError, SyntaxError):
        return False
    return bool(trees) and not any(_has_other_use(type(trainer), each) for each in trees)


def _tree_of(function: FunctionType) -> ast.Module:
    return ast.parse(textwrap.dedent(inspect.getsource(function.__code__)))


def _has_other_use(kind: type, node: ast.AST) -> bool:
    has_other_use = partial(_has_other_use, kind)
    match node:
        case ast.If(test, body, []) if all(_is_log(kind, each) for each in body):
            return any(map(has_other_use, body)) or not _is_pure(test, _OF_THE_RANK)
        case ast.Attribute(_, name) | ast.Name(name) if name in _OF_THE_RANK:
            return True
    return any(map(has_other_use, ast.iter_child_nodes(node)))


def _is_log(kind: type, statement: ast.stmt) -> bool:
    match statement:
        case ast.Expr(ast.Call(ast.Attribute(ast.Name("self"), name), arguments, keywords)):
            is_pure = all(_is_pure(each, set()) for each in (*arguments, *keywords))
            return is_pure and (name == "log" or _only_logs(inspect.getattr_static(kind, name, 0)))
        case ast.Expr(ast.Constant()):
            return True
        case ast.If(test, body, others):
            return _is_pure(test, set()) and all(_is_log(kind, each) for each in body + others)
    return False


def _only_logs(method: object) -> bool:
    """Whether it does nothing but call `self.log`, and that through no further method."""
    with suppress(OSError, SyntaxError):
        match _tree_of(method).body if type(method) is FunctionType else None:
            case [ast.FunctionDef(body=body)]:
                return all(_is_log(object, each) for each in body)
    return False


def _is_pure(node: ast.AST, also: set[str]) -> bool:
    called = (each.func for each in ast.walk(node) if isinstance(each, ast.Call))
    names = {getattr(each, "attr", None) or getattr(each, "id", None) for each in called}
    return names - also <= _PURE and not any(isinstance(x, ast.NamedExpr) for x in ast.walk(node))

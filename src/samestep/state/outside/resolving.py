"""The objects for which an expression of the source stands now. It runs none of the program."""

import ast
from collections.abc import Iterable, Mapping
from typing import Any

from samestep.state.outside.kinds import attributes_of, is_a


def values_of(node: ast.AST, scopes: Iterable[Mapping[str, Any]]) -> list[Any]:
    """Of a name, with attributes and keys after it. It has one for each scope with that name."""
    match node:
        case ast.Name(key):
            tables = list(scopes)
        case ast.Attribute(owner, key):
            tables = [attributes_of(each) for each in values_of(owner, scopes)]
        case ast.Subscript(owner, ast.Constant(str(key))):
            tables = [dict.copy(each) for each in values_of(owner, scopes) if is_a(each, dict)]
        case _:
            return []
    return [each[key] for each in tables if key in each]

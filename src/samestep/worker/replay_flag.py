"""Whether the program uses `step.replayed`. Every rank is then a keeper, so no pass is lost.

Its own code counts as soon as it names the flag, since the first read may lie in the very pass that
is lost. A library's code counts from its first read. See journal/assuming-a-read.md.
"""

import ast
from functools import cache

from samestep.state.outside.relative import own_sources, scopes_in

_FLAG = "replayed"
_was_read = False


def note_read() -> None:
    global _was_read
    _was_read = True


def is_used() -> bool:
    return _was_read or _is_named()


@cache
def _is_named() -> bool:
    modules = (scopes_in(text)[0] for text in own_sources().values() if _FLAG in text)
    return any(_names_flag(node) for module in modules for node in ast.walk(module))


def _names_flag(node: ast.AST) -> bool:
    match node:
        case ast.Attribute(attr=name) | ast.Call(ast.Name("getattr"), [_, ast.Constant(name), *_]):
            return name == _FLAG
    return False

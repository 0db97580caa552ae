"""Standbys that run the leading imports before they have a rank. See ../starting-workers.md.

Only the script's leading imports are loaded, since no code of the program could have come before
them. Any later library might see other variables than it does in a first worker, and compute other
bits. This module imports only the standard library, so that a program may configure NumPy.
"""

import ast
import importlib.util
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import takewhile
from pathlib import Path
from typing import Any

SHARED = "numpy", "torch"
"""All that is loaded before a fork, with samestep itself. Any other library might keep a file, a
random name or its rank from the time of its import, so each worker imports its own."""

_PLACE = "RANK", "LOCAL_RANK", "WORLD_SIZE"


def load_shared(script: Path) -> None:
    """Imports those of `SHARED` that the script imports before any other installed library."""
    known = {*sys.stdlib_module_names, *SHARED, "samestep"}
    early = takewhile(lambda name: name.partition(".")[0] in known, _imported(_leading(script)))
    packages = (name.removeprefix("samestep.").partition(".")[0] for name in early)
    if shared := [name for name in packages if name in SHARED]:
        _load(*shared, "numpy.random", "samestep.worker.job")


def load_leading(script: Path, limit: int | None, too_far: Callable[[int], object]) -> None:
    """Runs the script's first `limit` imports.

    If one asks for its place in the job, `too_far` gets the number of those before it.
    """
    for count, statement in enumerate(_leading(script)[:limit]):
        with _watching_place(partial(too_far, count)), suppress(Exception, SystemExit):
            exec(compile(ast.Module([statement], []), script, "exec"), {})
    if "numpy" in sys.modules:
        _load("samestep.worker.job")  # The package itself loads lazily.
    # The first optimizer imports this, which takes as long as torch did. It reads variables that
    # change what compiled code computes.
    if limit is None and "torch" in sys.modules and _leaves_variables_alone(script):
        _load("torch._dynamo")


def _load(*names: str) -> None:
    for name in names:
        with suppress(Exception, SystemExit):  # The program will meet it too, and report it.
            importlib.import_module(name)


@contextmanager
def _watching_place(asked: Callable[[], object]) -> Iterator[None]:
    plain: Any = type(os.environ)

    class Watched(plain):  # type: ignore[misc]
        def __getitem__(self, name: str) -> object:
            return asked() if name in _PLACE else super().__getitem__(name)

        def keys(self) -> object:  # How every copy of the variables is made.
            return asked()

    os.environ.__class__ = Watched
    yield
    os.environ.__class__ = plain


def _leading(script: Path) -> list[ast.stmt]:
    """The statements that import libraries before the script runs any code of its own."""
    module = _parse(script)
    found: list[ast.stmt] = []
    for node in module.body[ast.get_docstring(module) is not None :]:
        for each in [ast.Import([a]) for a in node.names] if type(node) is ast.Import else [node]:
            if not any(_is_library(name, script) for name in _imported([each])):
                return found
            found.append(ast.copy_location(each, node))
    return found


def _leaves_variables_alone(script: Path) -> bool:
    """Whether it has only its leading imports, and names nothing like `environ` or `putenv`."""
    module = _parse(script)
    only_leading = list(_imported(ast.walk(module))) == list(_imported(_leading(script)))
    return only_leading and "env" not in ast.unparse(module).lower()


def _parse(script: Path) -> ast.Module:
    with suppress(OSError, SyntaxError, ValueError):  # The program's own run will report it.
        return ast.parse(script.read_bytes())
    return ast.Module([], [])


def _imported(nodes: Iterable[ast.AST]) -> Iterator[str]:
    for node in nodes:
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module:
            yield node.module


def _is_library(name: str, script: Path) -> bool:
    if name.endswith("__main__"):
        return False
    spec = importlib.util.find_spec(name.partition(".")[0])
    if spec is None or spec.origin is None:
        return False
    origin = Path(spec.origin)
    own = origin.is_relative_to(script.parent) and "site-packages" not in origin.parts
    return spec.name == "samestep" or not own

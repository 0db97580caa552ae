"""The libraries that the template loads, and so that every worker has before its program begins.

Nothing is ever loaded for some workers only: a library that a replacement got by another way than
the first workers did could compute other bits. This module imports only the standard library.
"""

import ast
import importlib.util
import sys
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, takewhile

from samestep.system.own_code import is_own_file

SHARED = "numpy", "torch"
"""The template loads only these and samestep.

Any other library might keep an open file, a random name or a rank from the time of its import. So
each worker imports those itself.
"""


def opening_libraries(script: list[ast.stmt]) -> list[str]:
    """The modules that the script imports before any code could configure them."""
    known = {*sys.stdlib_module_names, *SHARED, "samestep"}
    early = takewhile(
        lambda name: name.partition(".")[0] in known and _is_library(name), _leading(script)
    )
    return list(early)


def load_shared(libraries: list[str]) -> None:
    """Imports each as the script has it, in the script's order."""
    if shared := [x for x in libraries if x.removeprefix("samestep.").partition(".")[0] in SHARED]:
        for name in *shared, "numpy.random", "samestep.worker.job":
            # The program's own import will fail too, and report it.
            with suppress(Exception, SystemExit):
                importlib.import_module(name)


def _leading(script: list[ast.stmt]) -> Iterator[str]:
    """The modules that the script imports before any other statement."""
    has_docstring = ast.get_docstring(ast.Module(script, [])) is not None
    return chain.from_iterable(takewhile(bool, map(_imported_by, script[has_docstring:])))


def _imported_by(node: ast.AST) -> list[str]:
    if isinstance(node, ast.Import):
        return [alias.name for alias in node.names]
    is_absolute = isinstance(node, ast.ImportFrom) and not node.level
    return [vars(node)["module"]] if is_absolute else []


def _is_library(name: str) -> bool:
    spec = None if name.endswith("__main__") else importlib.util.find_spec(name.partition(".")[0])
    if spec is None or spec.origin is None:
        return False
    return not (spec.has_location and is_own_file(spec.origin))

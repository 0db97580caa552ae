"""The libraries that the template loads, and so that every worker has before its program begins.

Nothing is ever loaded for some workers only: a library that a replacement got by another way than
the first workers did could compute other bits. This module imports only the standard library.
"""

import ast
import importlib.util
import sys
from collections.abc import Iterator
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

SHARED = "numpy", "torch"
"""With samestep itself. Any other library might keep a file, a random name or its rank from the
time of its import, so each worker imports its own."""


def load_shared(script: Path) -> None:
    """Imports those of `SHARED` that the script imports before any code could configure them."""
    known = {*sys.stdlib_module_names, *SHARED, "samestep"}
    early = takewhile(
        lambda name: name.partition(".")[0] in known and _is_library(name, script), _leading(script)
    )
    packages = (name.removeprefix("samestep.").partition(".")[0] for name in early)
    if shared := [name for name in packages if name in SHARED]:
        for name in *shared, "numpy.random", "samestep.worker.job":
            with suppress(Exception, SystemExit):  # The program will meet it too, and report it.
                importlib.import_module(name)


def _leading(script: Path) -> Iterator[str]:
    """The modules that the script imports before any other statement."""
    with suppress(OSError, SyntaxError, ValueError):  # The program's own run will report it.
        module = ast.parse(script.read_bytes())
        for node in module.body[ast.get_docstring(module) is not None :]:
            if isinstance(node, ast.Import):
                yield from (alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom) and node.module:
                yield node.module
            else:
                return


def _is_library(name: str, script: Path) -> bool:
    if name.endswith("__main__"):
        return False
    spec = importlib.util.find_spec(name.partition(".")[0])
    if spec is None or spec.origin is None:
        return False
    origin = Path(spec.origin)
    own = origin.is_relative_to(script.parent) and "site-packages" not in origin.parts
    return spec.name == "samestep" or not own

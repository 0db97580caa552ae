"""Loading a program's libraries early, each with the variables that the program would have set.

What to load comes from the script's text and from this machine's own workers: no name comes over
the network, and only a worker runs any of the program. This module imports only the standard
library, so that a program may set variables before NumPy loads.
"""

import ast
import importlib
import importlib.util
import os
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

from samestep.worker import notes

SHARED = "numpy", "torch"
"""All that is loaded before a fork, with samestep itself. Any other library might keep a file, a
random name or its rank from the time of its import, so each worker imports its own."""

_IMPORTS = ast.Import, ast.ImportFrom


def load_shared(script: Path) -> None:
    """Imports those of `SHARED` that the script imports before any code could set a variable."""
    known = {*sys.stdlib_module_names, *SHARED, "samestep"}
    early = takewhile(lambda name: name.partition(".")[0] in known, _leading_imports(script))
    packages = (name.removeprefix("samestep.").partition(".")[0] for name in early)
    if shared := [name for name in packages if name in SHARED]:
        _load(script, *shared, "numpy.random", "samestep.worker.job")


class Preloaded:
    """Imports every library that the program is known to need, but none of its own modules."""

    def __init__(self, script: Path) -> None:
        self._followed = notes.of_every_rank()
        for name, variables in self._followed.items():
            if name not in sys.modules:
                self._load_with(variables, script, name)

    def suits_rank(self) -> bool:
        """Once it has a rank. The program's variables may depend on that."""
        own = notes.of_this_rank()
        return all(own.get(name) == variables for name, variables in self._followed.items())

    def _load_with(self, wanted: notes.Variables, script: Path, name: str) -> None:
        """The program will set its variables again. Those that a library sets must stay."""
        now = notes.variables_now()
        if now == wanted:
            return _load(script, name)
        first = notes.first_variables()
        changed = {key for key, _ in now.items() ^ wanted.items()}
        _assign(changed, {**first, **wanted})
        _load(script, name)
        _assign(changed, {**first, **now})


def load_leading(script: Path) -> None:
    """Imports what any rank would before it could set a variable."""
    _load(script, *_leading_imports(script))
    if "numpy" in sys.modules:
        _load(script, "samestep.worker.job")  # The package itself loads lazily.
    # The first optimizer imports this, which takes as long as torch did. It reads variables that
    # change what compiled code computes.
    if "torch" in sys.modules and _leaves_variables_alone(script):
        _load(script, "torch._dynamo")


def _load(script: Path, *names: str) -> None:
    for name in names:
        with suppress(Exception, SystemExit):  # The program will meet it too, and report it.
            if _is_library(name, script):
                importlib.import_module(name)


def _assign(names: Iterable[str], values: notes.Variables) -> None:
    for name in names:
        if (value := values.get(name)) is None:
            os.environ.pop(name, None)
            os.unsetenv(name)
        else:
            os.environ[name] = value


def _leading_imports(script: Path) -> list[str]:
    """The libraries that the script imports before it runs any code of its own."""
    module = _parse(script)
    statements = module.body[ast.get_docstring(module) is not None :]
    leading = takewhile(lambda node: isinstance(node, _IMPORTS), statements)
    return list(takewhile(lambda name: _is_library(name, script), _imported(leading)))


def _leaves_variables_alone(script: Path) -> bool:
    """Whether it has only its leading imports, and names nothing like `environ` or `putenv`."""
    module = _parse(script)
    imported = list(_imported(ast.walk(module)))
    return imported == _leading_imports(script) and "env" not in ast.unparse(module).lower()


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

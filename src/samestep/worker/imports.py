"""Learning which libraries a program imports, and with which variables set, to load them early.

All of it is learned on this machine, from the script's text and from real workers: no name comes
over the network, and only a worker runs any of the program. This module imports only the standard
library, so that a program may set variables before NumPy loads.
"""

import ast
import ctypes
import importlib
import importlib.util
import json
import os
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import count, takewhile
from pathlib import Path

Variables = dict[str, str | None]  # None for one that is unset.

SHARED = "numpy", "torch", "torch._dynamo"
"""All that is loaded before a fork, with samestep itself. Any other library might keep a file, a
random name or its rank from the time of its import, so each worker imports its own."""

_IMPORTS = ast.Import, ast.ImportFrom
_IDENTITY = "RANK", "LOCAL_RANK", "WORLD_SIZE", "SAMESTEP_AGENT_FD"


def record_imports() -> None:
    """Notes what this process has imported, and how its variables differ from the agent's."""
    lines = ctypes.POINTER(ctypes.c_char_p).in_dll(ctypes.CDLL(None), "environ")
    now = _variables(takewhile(bool, (lines[at] for at in count())))  # `os.environ` misses putenv.
    first = _variables(Path("/proc/self/environ").read_bytes().split(b"\0"))
    changed = {name: now.get(name) for name in now | first if now.get(name) != first.get(name)}
    draft = _notes().with_suffix(".draft")
    with suppress(OSError):  # On a full disk, replacements are only slower.
        draft.touch(0o600)
        draft.write_text(json.dumps([changed, list(sys.modules)]))
        draft.replace(_notes())


def load_first(script: Path) -> None:
    """Imports those of `SHARED` that the script imports before any code could set a variable."""
    names = _leading_imports(script)
    known = {*sys.stdlib_module_names, *SHARED, "samestep"}
    early = takewhile(lambda name: name.partition(".")[0] in known, names)
    packages = (name.removeprefix("samestep.").partition(".")[0] for name in early)
    _share(script, {}, packages)


def load_shared(script: Path) -> None:
    """Imports those of `SHARED` that a worker has been seen to import."""
    _share(script, *_read_notes())


def load_all(script: Path) -> None:
    """Imports every library that the program is known to need, but none of its own modules."""
    variables, modules = _read_notes()
    # The notes list modules as their imports ended. These come first, in the program's own order.
    _load(script, variables, [*_leading_imports(script), *modules])
    if not modules and "torch" in sys.modules and _leaves_variables_alone(script):
        # The first optimizer imports it, which takes as long as torch did. It reads variables
        # that change what compiled code computes.
        _load(script, {}, ["torch._dynamo"])
    if not modules and "numpy" in sys.modules:
        _load(script, {}, ["samestep.worker.job"])  # The package itself loads lazily.


def _share(script: Path, variables: Variables, names: Iterable[str]) -> None:
    if new := [name for name in names if name in SHARED and name not in sys.modules]:
        _load(script, variables, [*new, "numpy.random", "samestep.worker.job"])


def _notes() -> Path:
    return Path(os.environ["SAMESTEP_IMPORTS"])


def _variables(lines: Iterable[bytes]) -> dict[str, str]:
    pairs = (os.fsdecode(line).partition("=") for line in lines)
    return {name: value for name, _, value in pairs if name and name not in _IDENTITY}


def _read_notes() -> tuple[Variables, list[str]]:
    try:
        variables, modules = json.loads(_notes().read_bytes())
    except (OSError, ValueError):
        return {}, []
    return variables, modules


def _load(script: Path, variables: Variables, names: list[str]) -> None:
    with _set(variables):
        for name in names:
            with suppress(Exception, SystemExit):  # The program will meet it too, and report it.
                if name not in sys.modules and _is_library(name, script):
                    importlib.import_module(name)


@contextmanager
def _set(variables: Variables) -> Iterator[None]:
    def assign(values: Variables) -> None:
        for name, value in values.items():
            os.environ.pop(name, None) if value is None else os.environ.update({name: value})

    before = {name: os.environ.get(name) for name in variables}
    assign(variables)
    yield
    assign(before)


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

"""Learning which libraries a program imports, and with which variables set, to load them early.

All of it is learned on this machine, by watching the program: no name comes over the network. This
module imports only the standard library, so that a program may set variables before NumPy loads.
"""

import ast
import ctypes
import importlib
import importlib.util
import json
import os
import signal
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import count, takewhile
from pathlib import Path
from types import SimpleNamespace

from samestep.worker.rehearsal import IDENTITY, end, rehearse

Variables = dict[str, str | None]  # None for one that is unset.

SHARED = "numpy", "torch", "torch._dynamo"
"""All that is loaded before a fork, with samestep itself. Any other library might keep a file, a
random name or its rank from the time of its import, so each worker imports its own."""

_IMPORTS = ast.Import, ast.ImportFrom
_SCOUT_S = 3  # The start of the job waits for a scout, so one that takes longer is ended.


def notes() -> Path:
    return Path(os.environ["SAMESTEP_IMPORTS"])


def record_imports(path: Path | None = None, also: Iterable[str] = ()) -> None:
    """Notes what this process has imported, and how its variables differ from the agent's."""
    lines = ctypes.POINTER(ctypes.c_char_p).in_dll(ctypes.CDLL(None), "environ")
    now = _variables(takewhile(bool, (lines[at] for at in count())))  # `os.environ` misses putenv.
    first = _variables(Path("/proc/self/environ").read_bytes().split(b"\0"))
    changed = {name: now.get(name) for name in now | first if now.get(name) != first.get(name)}
    path = path or notes()
    draft = path.with_suffix(".draft")
    with suppress(OSError):  # On a full disk, replacements are only slower.
        draft.touch(0o600)
        draft.write_text(json.dumps([changed, [*sys.modules, *also]]))
        draft.replace(path)


def load_shared(script: Path, path: Path) -> bool:
    """Imports those of `SHARED` that the notes name. Returns whether they were new, and loaded."""
    variables, modules = _read(path)
    names = [name for name in modules if name in SHARED and name not in sys.modules]
    if names:
        _load(script, variables, [*names, "numpy.random", "samestep.worker.job"])
    return bool(names) and all(name in sys.modules for name in names)


def load_all(script: Path) -> None:
    """Imports every library that the program is known to need, but none of its own modules."""
    variables, modules = _read(notes())
    # The notes list modules as their imports ended. These come first, in the program's own order.
    leading = takewhile(lambda node: isinstance(node, _IMPORTS), _statements(script))
    first = takewhile(lambda name: _is_library(name, script), _imported(leading))
    _load(script, variables, [*first, *modules])


def load_first(script: Path, program: Callable[[], object], fork: Callable[[], int]) -> None:
    """Imports NumPy, and torch if the script's top level does, just as the program would.

    It may set variables for them first. So a fork rehearses it, up to the import of each.
    """
    wanted, path = {"numpy"}, notes().with_suffix(".first")
    if any("torch" in name.split(".") for name in _imported(_statements(script))):
        wanted.add("torch")
    search_path = list(sys.path)

    def stop_at_shared(name: str, *_: object) -> None:
        if name in SHARED:
            end(lambda: record_imports(path, [name]) if sys.path == search_path else None)

    def scout() -> None:
        signal.alarm(_SCOUT_S)
        sys.meta_path.insert(0, SimpleNamespace(find_spec=stop_at_shared))
        program()

    while wanted:
        path.unlink(missing_ok=True)
        os.waitpid(fork() or rehearse(scout, lambda: None), 0)
        if not load_shared(script, path):
            break
        wanted -= sys.modules.keys()
    path.unlink(missing_ok=True)


def _variables(lines: Iterable[bytes]) -> dict[str, str]:
    pairs = (os.fsdecode(line).partition("=") for line in lines)
    return {name: value for name, _, value in pairs if name and name not in IDENTITY}


def _read(path: Path) -> tuple[Variables, list[str]]:
    try:
        variables, modules = json.loads(path.read_bytes())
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


def _statements(script: Path) -> list[ast.stmt]:
    with suppress(OSError, SyntaxError, ValueError):  # The program's own run will report it.
        module = ast.parse(script.read_bytes())
        return module.body[ast.get_docstring(module) is not None :]
    return []


def _imported(statements: Iterable[ast.stmt]) -> Iterator[str]:
    for node in statements:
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

"""The way of starting workers that lost to the template: each is a new interpreter, run from here.

The agent kept one in standby mode, and a spare one for each seat. journal/starting-workers.md has
the comparison, and commit 7d32c6c has the agent that goes with it.
"""

import ast
import ctypes
import faulthandler
import importlib
import importlib.util
import json
import os
import runpy
import signal
import sys
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

_SET_PARENT_DEATH_SIGNAL = 1


def main() -> None:
    _, agent, mode, *sys.argv = sys.argv
    ctypes.CDLL(None).prctl(_SET_PARENT_DEATH_SIGNAL, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != int(agent):
        return
    # A scheduler sends SIGTERM to every process. The agent answers it, with a checkpoint.
    signal.signal(signal.SIGTERM, lambda *_: None)
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    faulthandler.enable()
    faulthandler.register(signal.SIGUSR2)
    script = Path(sys.argv[0]).resolve()
    sys.path.insert(0, str(script.parent))
    if mode == "standby":
        _preload(script)
    os.environ.update(json.load(sys.stdin))
    try:
        runpy.run_path(sys.argv[0], run_name="__main__")
    except Exception as error:
        from samestep.worker.session import report_crash

        report_crash(error)


def _preload(script: Path) -> None:
    environment = dict(os.environ)
    with suppress(Exception):  # The program will meet the same error, and report it.
        learned = Path(os.environ["SAMESTEP_IMPORTS"])
        variables, modules = json.loads(learned.read_bytes()) if learned.exists() else ({}, [])
        os.environ.update(variables)
        for name in _leading_imports(script) + modules:
            with suppress(Exception, SystemExit):
                if name not in sys.modules and _is_library(name, script.parent):
                    importlib.import_module(name)
        if "samestep" in sys.modules:
            importlib.import_module("samestep.worker.job")  # The package itself loads lazily.
    os.environ.clear()
    os.environ.update(environment)


def _leading_imports(script: Path) -> list[str]:
    """The imports that come before any statement that could affect them."""
    module = ast.parse(script.read_bytes())
    statements = module.body[ast.get_docstring(module) is not None :]
    names = []
    for node in takewhile(lambda each: isinstance(each, ast.Import | ast.ImportFrom), statements):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom) and node.module:
            names.append(node.module)
    return list(takewhile(lambda name: _is_library(name, script.parent), names))


def _is_library(name: str, program_folder: Path) -> bool:
    spec = importlib.util.find_spec(name.partition(".")[0])
    if spec is None or spec.origin is None or name.endswith("__main__"):
        return False
    origin = Path(spec.origin)
    own = origin.is_relative_to(program_folder) and "site-packages" not in origin.parts
    return spec.name == "samestep" or not own


if __name__ == "__main__":
    main()

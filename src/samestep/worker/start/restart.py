"""Under plain `python`, starts the interpreter again with the variables that a worker has.

The order of a set of strings and the number of threads can both change a result. The first is fixed
when Python starts, and the second when a library is loaded. This module imports only the standard
library. See journal/no-launcher.md.
"""

import ast
import os
import signal
import stat
import sys
from contextlib import suppress
from functools import cache
from pathlib import Path
from traceback import walk_stack
from typing import Any

from samestep.system.cores import THREAD_VARIABLES
from samestep.worker.leaving import signals

_INSTALLED = os.path.dirname(os.__file__), f"{Path(__file__).parents[2]}/"
_PID, _DIRECTORY = os.getpid(), os.path.realpath("/proc/self/cwd")
_earlier_children: set[int] = set()  # They may be the shell's, as for `> >(tee log)`.


@cache
def first_variables() -> dict[str, str]:
    """The environment as it was before the program could change it."""
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    found = dict(each.split("=", 1) for each in entries if "=" in each[1:])
    return found or dict(os.environ)  # `setproctitle` writes over them.


def threads_in(variables: dict[str, str]) -> int:
    given = variables.get("OMP_NUM_THREADS", "")
    return int(given) if given.isdecimal() and int(given) else 1


def started_as_worker() -> bool:
    return _with_workers_settings(first := first_variables()) == first


def threads() -> int:
    """What `--threads` is, or what stands for it. The program may have set the variable since."""
    return threads_in(first_variables() if started_as_worker() else dict(os.environ))


def first_command() -> tuple[tuple[str, ...], str]:
    """The script with its arguments, and the working folder, before the program changed them."""
    line, main = sys.orig_argv, _script() or ""
    places = (at for at in range(1, len(line)) if os.path.join(_DIRECTORY, line[at]) == main)
    return tuple(sys.argv if (at := next(places, None)) is None else line[at:]), _DIRECTORY


def begin_script() -> None:
    """Call when samestep is imported, since little of the script has run by then."""
    if (script := _script()) is None:
        return
    signals.listen()
    _earlier_children.update(_children())
    if "SAMESTEP_AGENT_FD" in os.environ:
        return  # It is a worker, which has replaced itself with variables of its own choice.
    with suppress(OSError, SyntaxError, ValueError):
        if not started_as_worker() and _calls_join(tree := ast.parse(Path(script).read_bytes())):
            is_unread = _has_only_imported(tree)
            if is_unread or _rewind_input():
                _restart()


def restart_at_join() -> None:
    """It returns only if there is no need, or no way, to run the script's start again."""
    if _script() and not started_as_worker() and _rewind_input():
        print(
            "samestep: the script starts again, with a worker's threads and hash seed. Set "
            f"PYTHONHASHSEED=0 and {'=1 '.join(THREAD_VARIABLES)}=1 to avoid that",
            file=sys.stderr,
        )
        _restart()


def _rewind_input() -> bool:
    """Returns False if the script may have read from a pipe, since that cannot be read again."""
    for path in "/dev/stdin", *(each.rpartition("=")[2] for each in sys.orig_argv[1:]):
        with suppress(OSError, ValueError):
            if stat.S_ISFIFO(mode := os.stat(path).st_mode) or stat.S_ISSOCK(mode):
                return False
    with suppress(OSError):
        os.lseek(0, 0, os.SEEK_SET)
    return True


def _has_only_imported(script: ast.Module) -> bool:
    """Whether the script has so far run nothing but imports of installed libraries."""
    main = sys.modules["__main__"]
    lines = [at for frame, at in walk_stack(sys._getframe()) if frame.f_globals is vars(main)]
    line = max(lines, default=sys.maxsize)
    run = [x for x in script.body[ast.get_docstring(script) is not None :] if x.lineno <= line]
    others = (each for each in list(sys.modules.values()) if each is not main)
    files = (getattr(each, "__dict__", {}).get("__file__") for each in others)
    return all(isinstance(each, ast.Import | ast.ImportFrom) for each in run) and all(
        _is_installed(each)
        for each in files
        if isinstance(each, str) and os.path.isabs(each) and each != main.__file__
    )


def _is_installed(file: str) -> bool:
    return "-packages/" in file or file.startswith(_INSTALLED)


def _script() -> str | None:
    """The script's file. None in a notebook, a debugger, another tool, or a script's child."""
    file = getattr(sys.modules.get("__main__"), "__file__", None)
    if not isinstance(file, str) or not file.endswith(".py") or sys.gettrace() is not None:
        return None
    parent = getattr(sys.modules.get("multiprocessing"), "parent_process", lambda: None)()
    if _is_installed(file) or parent is not None or os.getpid() != _PID:
        return None
    spec = getattr(sys.modules["__main__"], "__spec__", None)
    names = [spec.name] if spec else []
    is_named = any(
        each in names or os.path.join(_DIRECTORY, each) == file for each in sys.orig_argv
    )
    return file if is_named else None


def _calls_join(script: ast.AST) -> bool:
    nodes = list(ast.walk(script))
    aliases = [each for each in nodes if isinstance(each, ast.alias) and each.name == "samestep"]
    names = {"samestep", *(each.asname for each in aliases)}
    for node in nodes:
        match node:
            case ast.Attribute(value=ast.Name(id=name), attr="join") if name in names:
                return True
            case ast.ImportFrom(module="samestep") if any(x.name == "join" for x in node.names):
                return True
    return False


def _with_workers_settings(variables: dict[str, str]) -> dict[str, str]:
    threads = dict.fromkeys(THREAD_VARIABLES, str(threads_in(variables)))
    return {"PYTHONHASHSEED": "0"} | variables | threads


def _children() -> set[int]:
    found: set[int] = set()
    for listing in Path("/proc/self/task").glob("*/children"):
        with suppress(OSError):
            found.update(map(int, listing.read_text().split()))
    return found


def _restart() -> None:
    for stream in sys.stdout, sys.stderr:
        with suppress(OSError, ValueError, AttributeError):
            stream.flush()
    pools: list[Any] = getattr(sys.modules.get("multiprocessing"), "active_children", list)()
    for child in (_children() - _earlier_children) | {each.pid for each in pools}:
        with suppress(OSError):  # The script is about to start it again.
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)
    os.chdir(_DIRECTORY)
    os.execve(sys.executable, sys.orig_argv, _with_workers_settings(first_variables()))

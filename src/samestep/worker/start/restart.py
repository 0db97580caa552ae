"""Under plain `python`, starts the interpreter again with the variables that a worker has.

The order of a set of strings and the number of threads can both change a result. The first is fixed
when Python starts, and the second when a library is loaded. This module imports only the standard
library. See journal/no-launcher.md.
"""

import ast
import os
import stat
import sys
from contextlib import suppress
from functools import cache
from pathlib import Path
from traceback import walk_stack
from typing import NoReturn

from samestep.system.pools import POOLS, with_threads
from samestep.worker.leaving import signals

_INSTALLED = os.path.dirname(os.__file__), f"{Path(__file__).parents[2]}/"


def _scripts_directory() -> str | None:
    """The folder in which Python began, if it has put that before a relative script's name."""
    main = sys.modules.get("__main__")
    file = str(getattr(main, "__file__", ""))
    for each in () if getattr(main, "__spec__", None) else sys.orig_argv[1:]:
        if each == file:
            break
        if each.endswith(".py") and file.endswith(f"/{each}"):
            return file.removesuffix(f"/{each}") or "/"
    return None


_PID, _DIRECTORY = os.getpid(), _scripts_directory() or os.path.realpath("/proc/self/cwd")
_began_in_directory = False  # Whether that is known.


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
    return not _missed()


def hash_seed() -> str:
    """A number, or "random" if the user says that any will do, or else this process's own mark."""
    given = first_variables().get("PYTHONHASHSEED", "")
    if os.environ.get("PYTHONHASHSEED") == "random":  # A notebook can still say that.
        return "random"
    if not sys.flags.hash_randomization:
        return "0"
    if given.isdecimal() and int(given) and not sys.flags.ignore_environment:
        return str(int(given))
    return f"one that Python drew ({hash('samestep') & 0xFFFF_FFFF:08x})"


def _missed() -> dict[str, str]:
    """The variables of a worker that this process began without, and has had a use for."""
    first = first_variables()
    return {
        name: value
        for name, value in _with_workers_settings(first).items()
        if first.get(name) != value and (name not in POOLS or POOLS[name] in sys.modules)
    }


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
    global _began_in_directory
    if (script := _script()) is None:
        return
    signals.listen()
    if "SAMESTEP_AGENT_FD" in os.environ:
        return  # It is a worker, which has replaced itself with variables of its own choice.
    with suppress(OSError, SyntaxError, ValueError):
        is_untouched = _has_only_imported(tree := ast.parse(Path(script).read_bytes()))
        _began_in_directory = is_untouched or _knows_first_directory(script)
        if _missed() and _calls_join(tree) and (is_untouched or _is_harmless()):
            start_again({})


def restart_at_join() -> None:
    """It returns only if there is no need, or no way, to run the script's start again."""
    if not (missed := _missed()):
        return
    is_harmless = is_possible()
    what = "starts again, with" if is_harmless else "cannot start again, so it began without"
    settings = " ".join(f"{name}={value}" for name, value in missed.items())
    print(
        f"samestep: the script {what} a worker's threads and hash seed, on which its bits may "
        f"depend. Start Python with {settings} to avoid that",
        file=sys.stderr,
    )
    if is_harmless:
        start_again({})


def is_possible() -> bool:
    return _script() is not None and _is_harmless()


def _is_harmless() -> bool:
    """Whether a second start would get what the first got: folder, input, output and no child.

    Nothing is rewound or killed to make it so, since what the process has may be the shell's too.
    """
    return _began_in_directory and not (_may_have_read() or _reads_own_output() or _has_child())


def _knows_first_directory(script: str) -> bool:
    if _scripts_directory():
        return True
    if sys.modules["__main__"].__spec__ and _DIRECTORY not in sys.path:
        return False  # `-m` puts the first folder there.
    if os.path.realpath(first_variables().get("PWD", "/proc/self")) == _DIRECTORY:
        return True
    # Only shells keep $PWD right.
    return not any(b"chdir" in Path(each).read_bytes() for each in (script, *_own_modules()))


def _may_have_read() -> bool:
    """Whether some input may be gone: a pipe, a socket, or a file that is not at its start."""
    for path in "/dev/stdin", *(each.rpartition("=")[2] for each in sys.orig_argv[1:]):
        with suppress(OSError, ValueError):
            if stat.S_ISFIFO(mode := os.stat(path).st_mode) or stat.S_ISSOCK(mode):
                return True
    with suppress(OSError):
        return os.lseek(0, 0, os.SEEK_CUR) != 0
    return False


def _reads_own_output() -> bool:
    """Whether the other end of its output may be among the descriptors that `execve` closes."""
    outputs = {os.path.realpath(f"/proc/self/fd/{each}") for each in (1, 2)}
    ends = {each for each in outputs if "pipe:[" in each} | {"/dev/ptmx", "/dev/pts/ptmx"}
    for each in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if not os.get_inheritable(each) and os.path.realpath(f"/proc/self/fd/{each}") in ends:
                return True
    return False


def _has_child() -> bool:
    with suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return False


def _has_only_imported(script: ast.Module) -> bool:
    """Whether the script has so far run nothing but imports of installed libraries."""
    main = sys.modules["__main__"]
    lines = [at for frame, at in walk_stack(sys._getframe()) if frame.f_globals is vars(main)]
    line = max(lines, default=sys.maxsize)
    run = [x for x in script.body[ast.get_docstring(script) is not None :] if x.lineno <= line]
    return all(isinstance(x, ast.Import | ast.ImportFrom) for x in run) and not _own_modules()


def _own_modules() -> list[str]:
    """The files of the loaded modules that are neither installed nor the script."""
    main = sys.modules["__main__"]
    files = (getattr(x, "__dict__", {}).get("__file__") for x in list(sys.modules.values()))
    paths = (each for each in files if isinstance(each, str) and os.path.isabs(each))
    return [each for each in paths if each != main.__file__ and not _is_installed(each)]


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
            case ast.ImportFrom(module="samestep.transformers"):
                return True
    return False


def _with_workers_settings(variables: dict[str, str]) -> dict[str, str]:
    return {"PYTHONHASHSEED": "0"} | with_threads(variables, threads_in(variables))


def start_again(more: dict[str, str]) -> NoReturn:
    for stream in sys.stdout, sys.stderr:
        with suppress(OSError, ValueError, AttributeError):
            stream.flush()
    os.chdir(_DIRECTORY)
    os.execve(sys.executable, sys.orig_argv, _with_workers_settings(first_variables()) | more)

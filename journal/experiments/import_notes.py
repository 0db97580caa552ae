"""Preloading whatever earlier workers imported. It lost: see ../starting-workers.md.

Each rank's notes hold the modules that its worker imported, in order, and with which
variables set.

A library may read a variable as it loads, so a replacement that loaded it under another value might
compute other bits. This module imports only the standard library.
"""

import ctypes
import importlib
import json
import os
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from itertools import count, takewhile
from pathlib import Path

from samestep.worker.imports import _is_library

Variables = dict[str, str | None]  # How they differ from the agent's. None for one that is unset.
Notes = dict[str, Variables]  # By module, as their imports began.

_OURS = "RANK", "LOCAL_RANK", "WORLD_SIZE", "SAMESTEP_AGENT_FD", "SAMESTEP_ROLE"
_ENVIRON = ctypes.POINTER(ctypes.c_char_p).in_dll(ctypes.CDLL(None), "environ")
_seen: Notes = {}


class _Watcher:
    @staticmethod
    def find_spec(name: str, *_: object) -> None:
        _seen.pop(name, None)  # The program had only asked whether it is installed.
        _seen[name] = variables_now()


def watch_imports() -> None:
    sys.meta_path.insert(0, _Watcher)


def record_imports() -> None:
    """Ends the watch. Only a rank's first worker on this machine leaves notes."""
    if _Watcher not in sys.meta_path:
        return
    sys.meta_path.remove(_Watcher)
    path = _own_path()
    draft = path.with_suffix(".draft")
    with suppress(OSError):  # On a full disk, replacements are only slower.
        if not path.exists():
            path.parent.mkdir(0o700, exist_ok=True)
            imported = {name: _seen[name] for name in list(_seen) if name in sys.modules}
            draft.write_text(json.dumps(imported))
            draft.replace(path)


def of_every_rank() -> Notes:
    """The modules that all of this machine's ranks imported, as one of them did."""
    first, *others = [_read(path) for path in sorted(_folder().glob("*.json"))] or [{}]
    return {name: first[name] for name in first if all(name in other for other in others)}


def of_this_rank() -> Notes:
    return _read(_own_path())


def variables_now() -> Variables:
    """From the C library, since `os.environ` misses `putenv`."""
    return _changes(tuple(takewhile(bool, map(_ENVIRON.__getitem__, count()))))


def first_variables() -> dict[str, str]:
    return _parse(tuple(Path("/proc/self/environ").read_bytes().split(b"\0")))


@cache
def _changes(lines: tuple[bytes, ...]) -> Variables:
    now, first = _parse(lines), first_variables()
    return {name: now.get(name) for name in now | first if now.get(name) != first.get(name)}


def _parse(lines: tuple[bytes, ...]) -> dict[str, str]:
    pairs = (os.fsdecode(line).partition("=") for line in lines)
    return {name: value for name, _, value in pairs if name and name not in _OURS}


def _folder() -> Path:
    return Path(os.environ["SAMESTEP_IMPORTS"])


def _own_path() -> Path:
    return _folder() / f"{os.environ['RANK']}-of-{os.environ['WORLD_SIZE']}.json"


def _read(path: Path) -> Notes:
    with suppress(OSError, ValueError):
        return dict(json.loads(path.read_bytes()))
    return {}


class Preloaded:
    """Imports every library that the program is known to need, but none of its own modules."""

    def __init__(self, script: Path) -> None:
        self._followed = of_every_rank()
        for name, variables in self._followed.items():
            if name not in sys.modules:
                self._load_with(variables, script, name)

    def suits_rank(self) -> bool:
        """Once it has a rank. The program's variables may depend on that."""
        own = of_this_rank()
        return all(own.get(name) == variables for name, variables in self._followed.items())

    def _load_with(self, wanted: Variables, script: Path, name: str) -> None:
        """The program will set its variables again. Those that a library sets must stay."""
        now = variables_now()
        if now == wanted:
            return _load(script, name)
        first = first_variables()
        changed = {key for key, _ in now.items() ^ wanted.items()}
        _assign(changed, {**first, **wanted})
        _load(script, name)
        _assign(changed, {**first, **now})


def _load(script: Path, *names: str) -> None:
    for name in names:
        with suppress(Exception, SystemExit):  # The program will meet it too, and report it.
            if _is_library(name, script):
                importlib.import_module(name)


def _assign(names: Iterable[str], values: Variables) -> None:
    for name in names:
        if (value := values.get(name)) is None:
            os.environ.pop(name, None)
            os.unsetenv(name)
        else:
            os.environ[name] = value

"""Modules that the template loads sooner than the program would, so that no worker waits for them.

An optimizer imports `torch._dynamo`, and a model of `transformers` imports most of that library.
The template is the process that every worker is forked from, so loading them there serves first
workers and replacements alike. But they read environment variables as they load, and a program may
set one of those before its own import, which is too late for the template. So the variables that
they read are noted, and a program that sets one runs without the template's copy.

This module imports only the standard library. See journal/starting-workers.md.
"""

import importlib
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from importlib.machinery import SourceFileLoader
from types import CodeType
from typing import Any, NoReturn

from samestep.system.own_code import is_own_file

_FOR_OPTIMIZERS = "torch._dynamo", "samestep.torch"
_FOR_TRANSFORMERS = (
    "transformers.modeling_utils",
    "transformers.models.auto.modeling_auto",
    "transformers.models.auto.tokenization_auto",
)
_SET_FOR_EACH_WORKER = {"RANK", "LOCAL_RANK", "WORLD_SIZE"}
_PUTENV, _UNSETENV = os.putenv, os.unsetenv


class TooEarly(BaseException):
    """What was loaded might differ from what the program would have loaded itself."""


def groups_for(libraries: Sequence[str]) -> list[Sequence[str]]:
    """The groups of modules that go with the libraries that the script imports first."""
    if "torch" not in libraries:
        return []
    return (
        [_FOR_OPTIMIZERS, _FOR_TRANSFORMERS] if "transformers" in libraries else [_FOR_OPTIMIZERS]
    )


def load(modules: Sequence[str], spelled: set[str]) -> set[str]:
    """Imports the modules, and returns the names of the environment variables that they read.

    Raises `TooEarly` if the program's own import of them might have had another result, as when
    one of those names is among the words that the program has `spelled` out.
    """
    with _variables_read() as names, _no_own_code():
        try:
            for module in modules:
                importlib.import_module(module)
        except (Exception, SystemExit) as error:
            raise TooEarly from error
    # `watch` would catch a variable that the program sets, but only by starting the worker again.
    if names & (_SET_FOR_EACH_WORKER | spelled):
        raise TooEarly
    return names


def watch(names: set[str], on_change: Callable[[str], None]) -> None:
    """Calls `on_change` before this process changes one of these variables."""
    values, pid = {name: os.environ.get(name) for name in names}, os.getpid()

    def check(key: Any, value: Any) -> None:
        name, text = os.fsdecode(key), value if value is None else os.fsdecode(value)
        if values.get(name, text) != text and os.getpid() == pid and os.putenv is putenv:
            on_change(name)

    def putenv(key: Any, value: Any, /) -> None:
        check(key, value)
        _PUTENV(key, value)

    def unsetenv(key: Any, /) -> None:
        check(key, None)
        _UNSETENV(key)

    os.putenv, os.unsetenv = putenv, unsetenv  # `os.environ` makes each change through these.


def stop_watching() -> None:
    """Ends `watch`. Call at `join`, when the program has built its model and made its imports."""
    os.putenv, os.unsetenv = _PUTENV, _UNSETENV


@contextmanager
def _variables_read() -> Iterator[set[str]]:
    names: set[str] = set()
    plain: Any = type(os.environ)

    class Noting(plain):  # type: ignore[misc]
        def __getitem__(self, key: Any) -> Any:
            names.add(os.fsdecode(key))
            return super().__getitem__(key)

        def __iter__(self) -> NoReturn:
            # A module that lists all variables would see those that are set later, such as the
            # rank.
            raise TooEarly

    os.environ.__class__ = os.environb.__class__ = Noting
    try:
        yield names
    finally:
        os.environ.__class__ = os.environb.__class__ = plain


@contextmanager
def _no_own_code() -> Iterator[None]:
    """Raises `TooEarly` if an import inside the block would run one of the program's own files.

    That happens if a file beside the script has the name of a module that a library imports.
    """
    from_disk = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        if is_own_file(os.fspath(loader.path)):
            raise TooEarly
        return from_disk(loader, name)

    SourceFileLoader.get_code = get_code  # type: ignore[method-assign, assignment]
    try:
        yield
    finally:
        SourceFileLoader.get_code = from_disk  # type: ignore[method-assign]

"""What a pass has set in the process or in a library. A flag may say that it has been done.

There are three sources: the settings that are changed by a call, the environment variables that the
program's own code sets, and each attribute of a library's object to which that code assigns.
See journal/bugs/unseen-data-lost-at-resume.md.
"""

import decimal
import dis
import logging
import os
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, lru_cache, partial
from importlib import import_module
from inspect import getattr_static
from operator import attrgetter
from traceback import walk_stack
from types import CodeType, FrameType
from typing import Any, NamedTuple

import numpy as np

from samestep.state.outside.interpreter import ABSENT
from samestep.state.outside.kinds import attributes_of, is_scratch
from samestep.state.outside.parts import is_all_parts, is_ours
from samestep.state.outside.parts.base import UNREADABLE, Parts
from samestep.state.outside.parts.running import Frame, Gone, variables
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.saved import Saved
from samestep.state.tensors import imported_torch
from samestep.system.own_code import is_own

Dotted = tuple[str, ...]


class Stack(NamedTuple):
    frames: list[FrameType]  # The program's own, outside its step function.
    is_in_body: bool


class Setting(NamedTuple):
    get: Callable[[], Any]
    set: Callable[[Any], object]


def _torch() -> Any:
    return import_module("torch")


def _of_torch(getter: str, setter: str) -> tuple[str, Setting]:
    def call(name: str, *arguments: Any) -> Any:
        return attrgetter(name)(imported_torch() or _torch())(*arguments)

    return f"torch.{getter}()", Setting(partial(call, getter), partial(call, setter))


_CONTEXT = "prec", "rounding"
_SETTINGS = {
    "numpy.geterr()": Setting(lambda: tuple(np.geterr().items()), lambda x: np.seterr(**dict(x))),
    "os.getcwd()": Setting(os.getcwd, os.chdir),
    "sys.getrecursionlimit()": Setting(sys.getrecursionlimit, sys.setrecursionlimit),
    "decimal.getcontext()": Setting(
        lambda: tuple(getattr(decimal.getcontext(), name) for name in _CONTEXT),
        lambda x: list(map(partial(setattr, decimal.getcontext()), _CONTEXT, x)),
    ),
}
_TORCH = {
    "torch.get_default_dtype()": Setting(
        lambda: str(_torch().get_default_dtype()).removeprefix("torch."),
        lambda name: _torch().set_default_dtype(vars(_torch())[name]),
    ),
} | dict(
    [
        _of_torch("is_grad_enabled", "set_grad_enabled"),
        _of_torch("is_anomaly_enabled", "set_anomaly_enabled"),
        _of_torch("get_num_threads", "set_num_threads"),
        _of_torch("get_deterministic_debug_mode", "set_deterministic_debug_mode"),
        _of_torch("get_float32_matmul_precision", "set_float32_matmul_precision"),
        *(
            _of_torch(f"backends.cuda.{each}_sdp_enabled", f"backends.cuda.enable_{each}_sdp")
            for each in ("flash", "mem_efficient", "math", "cudnn")
        ),
    ]
)
_GRAD_MODE = "torch.is_grad_enabled()"
_ENVIRON, _LOGGER = "os.environ.", "logging."
_CREDENTIAL = re.compile(
    r"os\.environ\..*(TOKEN|SECRET|PASS(WORD|WD|PHRASE)|CREDENTIALS?|AUTH|CONNECTION_STRING"
    r"|(API|ACCESS|ACCOUNT|PRIVATE|SECRET|SIGNING|STORAGE)_?KEY(_ID)?)",
    re.IGNORECASE,
)
_LOADS = "LOAD_NAME", "LOAD_GLOBAL", "LOAD_FAST", "LOAD_DEREF"


class Process(Frame):
    """Its parts are those settings that differ from what they were when the loop began."""

    deletes = False

    def __init__(self) -> None:
        super().__init__()
        self._first: dict[str, Any] | None = None
        self._owners: dict[str, int] = {}  # The addresses of the objects that are assigned to.
        self._last: dict[str, Any] = {}

    def read(self, value: Stack, saved: Saved) -> Parts:
        if self._first is None:
            self._begin(value, saved)
        changed = self.changed(value)
        if value.is_in_body or self.has_left:
            # Nothing shows whether a pass made a new change, or the code that is running now. But
            # grad mode is that code's own, as in an evaluation under `no_grad`.
            changed = {k: x for k, x in changed.items() if k != _GRAD_MODE}
            changed |= {k: x for k, x in self._last.items() if k == _GRAD_MODE}
            same = {k for k, x in changed.items() if _is_same(x, self._last.get(k, UNREADABLE))}
            changed = {k: changed[k] if k in same else UNREADABLE for k in changed | self._last}
        else:
            self._last = changed
        assert self._first is not None
        # Libraries set the levels of their loggers, and torch may have been imported by a pass.
        late = _TORCH.keys() - self._first.keys()
        return Parts(changed, quiet=[k for k in changed if k.startswith(_LOGGER) or k in late])

    def put(self, value: Stack, key: str, item: Any) -> None:
        if setting := (_SETTINGS | _TORCH).get(key):
            setting.set(item)
        elif key.startswith(_LOGGER):
            logging.getLogger(key.removeprefix(_LOGGER)).setLevel(item)
        elif key.startswith(_ENVIRON):
            _own_variables().add(name := key.removeprefix(_ENVIRON))
            os.environ.pop(name, None) if item is ABSENT else os.environ.update({name: item})
        elif key not in (places := dict(_assigned(value.frames))):
            raise Gone
        elif item is ABSENT:
            delattr(*places[key])
        else:
            setattr(*places[key], item)

    def first_credential(self, key: str) -> str | None:
        """What this variable began as, if it is named like one that holds a credential."""
        assert self._first is not None
        return self._first.get(key) if _CREDENTIAL.fullmatch(key) else None

    def _begin(self, stack: Stack, saved: Saved) -> None:
        _own_variables()
        self._first = _settings() | {_ENVIRON + name: x for name, x in os.environ.items()}
        self._first |= _of_jax()
        for key, (owner, name) in _assigned(stack.frames):
            if is_all_parts(owner) or is_ours(owner) or is_scratch(owner) or saved.holds(owner):
                continue
            if _is_same(first := _attribute(owner, name), _attribute(owner, name)):
                self._first[key], self._owners[key] = first, id(owner)

    def changed(self, stack: Stack, *, with_loggers: bool = True) -> dict[str, Any]:
        assert self._first is not None
        now = _settings(with_loggers=with_loggers)
        now |= {_ENVIRON + name: os.environ.get(name, ABSENT) for name in sorted(_own_variables())}
        for key, (owner, name) in _assigned(stack.frames) if self._owners else ():
            if self._owners.get(key) == id(owner):
                now[key] = _attribute(owner, name)
        # None can be restored, since the arrays that depend on them are restored first.
        of_jax = (k for k, x in _of_jax().items() if not _is_same(x, self._first.get(k, x)))
        now |= dict.fromkeys(of_jax, UNREADABLE)
        unset = {key: logging.NOTSET if key.startswith(_LOGGER) else ABSENT for key in now}
        return {k: x for k, x in now.items() if not _is_same(x, self._first.get(k, unset[k]))}


def is_mode(key: str) -> bool:
    """Whether this part is a setting that names no file and no program."""
    return key != "os.getcwd()" and key in _SETTINGS | _TORCH


def logger_of(key: str) -> str | None:
    """The name of the logger whose level this part is."""
    return key.removeprefix(_LOGGER) if key.startswith(_LOGGER) else None


def has_logger(name: str) -> bool:
    return name == "root" or name in logging.root.manager.loggerDict


def _is_same(one: Any, other: Any) -> bool:
    if one is not other and type(one) is type(other) is tuple:
        return len(one) == len(other) and all(map(_is_same, one, other))
    node = NOT_PLAIN if one is other else plain_node(one)
    return one is other or (node is not NOT_PLAIN and repr(node) == repr(plain_node(other)))


def _settings(*, with_loggers: bool = True) -> dict[str, Any]:
    found = {}
    for key, setting in (_SETTINGS | (_TORCH if imported_torch() else {})).items():
        # The folder may be gone, and torch has no one precision once its backends differ in it.
        with suppress(OSError, RuntimeError):
            found[key] = setting.get()
    loggers = {"root": logging.root} | logging.root.manager.loggerDict if with_loggers else {}
    return found | {_LOGGER + k: x.level for k, x in loggers.items() if hasattr(x, "level")}


def _of_jax() -> dict[str, Any]:
    config = attributes_of(sys.modules.get("jax")).get("config")
    return {f"jax.config.{name}": x for name, x in config.values.items()} if config else {}


@cache
def _own_variables() -> set[str]:
    """The names that the program has set in `os.environ`, from the first call on.

    Those that a library sets often name a port or a folder of this process.
    """
    names: set[str] = set()

    def noting(call: Callable[..., None], name: Any, *value: Any) -> None:
        call(name, *value)
        callers = (frame for frame, _ in walk_stack(sys._getframe(1)))
        outer = (x for x in callers if x.f_globals.get("__name__") not in ("os", "collections.abc"))
        if (caller := next(outer, None)) and is_own(caller.f_code):
            names.add(os.fsdecode(name))

    os.putenv, os.unsetenv = partial(noting, os.putenv), partial(noting, os.unsetenv)
    return names


def _assigned(frames: list[FrameType]) -> Iterator[tuple[str, tuple[Any, str]]]:
    """Each `a.b.c` that stands before an `=`, with the object `a.b` and the name `c`."""
    for frame in frames:
        targets = _targets(frame.f_code)
        scope = frame.f_globals | variables(frame) if targets else {}
        for first, *way, last in targets:
            owner = scope.get(first, ABSENT)
            for name in way:
                owner = _attribute(owner, name)
            if plain_node(owner) is NOT_PLAIN:
                yield ".".join((first, *way, last)), (owner, last)


def _attribute(owner: Any, name: str) -> Any:
    """It runs no property of the program's, and no `__getattr__` that could ask a server."""
    if name in (held := attributes_of(owner)):
        return held[name]
    is_declared = getattr_static(owner, name, ABSENT) is not ABSENT
    if not is_all_parts(owner) and (
        is_declared or type(owner).__module__.startswith("torch.backends")
    ):
        with suppress(Exception):  # A library's object may be in any condition.
            return getattr(owner, name)
    return ABSENT


@lru_cache(256)
def _targets(outer: CodeType) -> list[Dotted]:
    """The dotted names whose last attribute this code, or a function in it, assigns somewhere."""
    found = set[Dotted]()
    for code in codes_in(outer):
        stored = {each.argval for each in dis.get_instructions(code) if each.opname == "STORE_ATTR"}
        for name in dotted_names(code):
            found |= {name[: at + 1] for at in range(1, len(name)) if name[at] in stored}
    return sorted(found)


def codes_in(code: CodeType) -> list[CodeType]:
    """It, and the functions in it."""
    return [code, *(x for each in code.co_consts if type(each) is CodeType for x in codes_in(each))]


@lru_cache(256)
def dotted_names(code: CodeType) -> list[Dotted]:
    """Each `a` or `a.b.c` of this code, in order."""
    found: list[Dotted] = [()]
    for each in dis.get_instructions(code):
        if "LOAD_FAST" in each.opname or each.opname in _LOADS:
            found.append((each.argval[-1] if type(each.argval) is tuple else each.argval,))
        elif each.opname in ("LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR"):
            found[-1] = (*found[-1], each.argval) if found[-1] else ()
        elif each.opname not in ("EXTENDED_ARG", "COPY"):  # `a.b += 1` has a `COPY` after `a`.
            found.append(())
    return list(filter(None, found))

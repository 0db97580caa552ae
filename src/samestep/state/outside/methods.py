"""What a class's methods say of its attributes, read from their code without running it."""

import dis
import inspect
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import pairwise
from types import CodeType, FunctionType

from samestep.state.outside.kinds import is_own_code


def methods_of(kind: type) -> list[tuple[str, FunctionType]]:
    """Its bases' too, and its properties. `torch.nn.Module` knows nothing of a layer's data."""
    found = []
    for base in kind.__mro__:
        if base.__module__ != "torch.nn.modules.module":
            for name, each in vars(base).items():
                parts = (each.fget, each.fset) if type(each) is property else (each,)
                found += [(name, inspect.unwrap(x)) for x in parts if type(x) is FunctionType]
    return [(name, each) for name, each in found if type(each) is FunctionType]


def reached_from(kind: type, *names: str) -> set[FunctionType]:
    """These methods, and all the others that they call on `self` or its `super()`."""
    methods, wanted, found = methods_of(kind), set(names), set[FunctionType]()
    while more := {each for name, each in methods if name in wanted} - found:
        found |= more
        wanted |= {name for each in more for name in _taken_from_self(each.__code__)}
    return found


@lru_cache(4096)
def saved_words(kind: type) -> frozenset[str]:
    """The names and strings that are mentioned both where it is saved and where it is loaded."""
    saving = _words(reached_from(kind, "state_dict", "_save_to_state_dict"))
    return saving & _words(reached_from(kind, "load_state_dict", "_load_from_state_dict"))


@lru_cache(4096)
def extra_words(kind: type) -> frozenset[str] | None:
    """Those that a layer's `set_extra_state` mentions. None if it may set any attribute."""
    words = _words(methods := reached_from(kind, "set_extra_state"))
    is_open = not words.isdisjoint(["__dict__", "__setstate__", "setattr", "vars"])
    return None if is_open or not any(map(is_own_code, methods)) else words


@lru_cache(4096)
def library_words(kind: type) -> frozenset[str]:
    """Those that the constructors of its installed bases mention."""
    bases = [base for base in kind.__mro__ if not is_own_code(base)]
    return _words(each for base in bases for name, each in methods_of(base) if name == "__init__")


def _taken_from_self(code: CodeType, own: str = "") -> Iterator[str]:
    own = own or "".join(code.co_varnames[:1])
    real = (each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG")
    for before, each in pairwise(real):
        loaded = (
            before.argval[-1] if type(before.argval) is tuple and before.argval else before.argval
        )
        is_own = ("_FAST" in before.opname or "_DEREF" in before.opname) and loaded == own
        is_super = before.opname == "CALL" and "super" in code.co_names  # As Python 3.11 has it.
        if each.opcode in dis.hasname and (is_own or is_super) and "GLOBAL" not in each.opname:
            yield each.argval
    for inner in code.co_consts:
        if type(inner) is CodeType:
            yield from _taken_from_self(inner, own)


def _words(functions: Iterable[FunctionType]) -> frozenset[str]:
    return frozenset(word for each in functions for word in _words_in(each.__code__))


def _words_in(value: object) -> Iterator[str]:
    if type(value) is str:
        yield value
    elif type(value) is CodeType:
        yield from _words_in((*value.co_names, *value.co_consts))
    elif type(value) is tuple:
        for each in value:
            yield from _words_in(each)

"""The variables of the functions that are running, and which of them are only temporary."""

import dis
import re
import sys
from collections.abc import Iterable, Iterator
from functools import cache
from inspect import CO_OPTIMIZED
from itertools import takewhile
from traceback import walk_stack
from types import CodeType, FrameType
from typing import Any

_DEAD_END = re.compile("RETURN_|RAISE_|RERAISE|JUMP_(FOR|BACK)WARD")
_UNPACKING = re.compile("UNPACK_|STORE_|EXTENDED_ARG")
_OF_A_VARIABLE = re.compile("_(FAST|NAME|GLOBAL|DEREF)(?!_AND_CLEAR)")


def running_frames() -> list[FrameType]:
    """The caller's callers, the outermost first."""
    return [frame for frame, _ in walk_stack(sys._getframe(2))][::-1]


def variables_of(frame: FrameType) -> dict[str, Any] | None:
    """The frame's own variables, or None if reading them would disturb the program.

    Before Python 3.13, reading them fills the very dict that `locals()` returns. The frame keeps
    that dict, and so would keep the values alive after their variables have moved on.
    """
    if sys.version_info >= (3, 13) or not frame.f_code.co_flags & CO_OPTIMIZED:
        return dict(frame.f_locals)
    if "locals" in frame.f_code.co_names:
        return None
    kept = frame.f_locals
    variables = dict(kept)
    if sys.getrefcount(kept) == 3:  # The frame, this function and this call.
        code = frame.f_code
        for name in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
            kept.pop(
                name, None
            )  # Any other name is from `exec` or a debugger, and lives only here.
    return variables


@cache
def temporaries(code: CodeType, offset: int) -> frozenset[str]:
    """The variables that code which waits at `offset` is sure to set before it reads them again.

    They carry nothing. If a `for` is waiting, it is taken to have at least one more pass.
    """
    listing = _listing(code)
    places = {each.offset: place for place, each in enumerate(listing)}
    uses, jumps = list(map(_uses, listing)), {*dis.hasjrel, *dis.hasjabs}
    start = max(place for at, place in places.items() if at <= offset) + 1

    def reached(unless_set: str = "") -> Iterator[int]:
        todo, seen = [start], {start}
        for place in todo:
            yield place
            if not (unless_set and ("STORE", unless_set) in uses[place]):
                each = listing[place]
                following = set() if _DEAD_END.match(each.opname) else {place + 1}
                following |= {places[each.argval]} if each.opcode in jumps else set()
                todo += following - seen
                seen |= following

    def names(verb: str, where: Iterable[int]) -> set[str]:
        return {name for place in where for found, name in uses[place] if found == verb}

    ahead = set(reached())
    # A function that was defined earlier may be called at any time, and read a variable then.
    functions = (x for x in range(len(listing)) if isinstance(listing[x].argval, CodeType))
    candidates = names("STORE", ahead) - names("LOAD", set(functions) - ahead)
    targets = takewhile(lambda x: _UNPACKING.match(listing[x].opname), range(start, len(listing)))
    unread = (
        name
        for name in candidates
        if not any(_reads_first(uses[place], name) for place in reached(name))
    )
    return frozenset([*unread, *names("STORE", targets)])


@cache
def _listing(code: CodeType) -> list[dis.Instruction]:
    return list(dis.get_instructions(code))


def _reads_first(uses: list[tuple[str, str]], name: str) -> bool:
    return next((verb for verb, used in uses if used == name), None) == "LOAD"


def _uses(instruction: dis.Instruction) -> list[tuple[str, str]]:
    """What it does with variables, in order. Making a function counts as all that it may load."""
    argument = instruction.argval
    if isinstance(argument, CodeType):
        inner = (use for each in _listing(argument) for use in _uses(each))
        return [(verb, x) for verb, x in inner if verb == "LOAD" and x not in argument.co_varnames]
    if not _OF_A_VARIABLE.search(instruction.opname):
        return []
    # Since Python 3.13 one instruction may do two things, as STORE_FAST_LOAD_FAST does.
    names = argument if isinstance(argument, tuple) else [argument]
    return list(zip(re.findall("LOAD|STORE", instruction.opname), names, strict=False))

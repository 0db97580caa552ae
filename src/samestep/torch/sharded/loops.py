"""What a running `for` loop can carry from one round to the next, or to the code after it."""

import dis
import inspect
from functools import cache
from types import CodeType

_COLLECTS = {"LIST_APPEND", "SET_ADD", "MAP_ADD"}
_ENDS = ("RETURN_VALUE", "RETURN_CONST", "RAISE_", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD")
_CLOSES = "LOAD_CLOSURE", "LOAD_FAST"  # These load a cell as it is.
_VARIABLES = {*dis.haslocal, *dis.hasfree} - {dis.opmap.get("LOAD_FAST_AND_CLEAR")}
_JUMPS = {*dis.hasjrel, *dis.hasjabs}


@cache
def carried(code: CodeType, offset: int) -> frozenset[str] | None:
    """The variables that may be read before they are set again, by the loop that begins there.

    None if that is no plain `for` statement. A comprehension, a generator and a call such as
    `enumerate` keep values where no variable shows them.
    """
    every = list(dis.get_instructions(code))
    rest = [each for each in every if each.offset >= offset and each.opname != "EXTENDED_ARG"]
    is_loop = [each.opname for each in rest[:2]] == ["GET_ITER", "FOR_ITER"]
    if not is_loop or code.co_flags & inspect.CO_GENERATOR:
        return None
    body = [each for each in rest[2:] if each.offset < rest[1].argval]
    inner = [range(each.offset, each.argval) for each in body if each.opname == "FOR_ITER"]
    for each in body:  # The argument says how many iterators lie on top of the collection.
        if each.opname in _COLLECTS and each.argval > 1 + sum(each.offset in x for x in inner):
            return None
    # A function that was made outside the loop may read its variables at any time.
    outside = (x for x in every if not rest[1].offset <= x.offset < rest[1].argval)
    shared = {y for x in outside if x.opname.startswith(_CLOSES) for y in _names(x)}
    shared &= {*code.co_cellvars}
    return _live(code, every)[rest[1].offset].union(shared, code.co_freevars)


def _names(instruction: dis.Instruction) -> tuple[str, ...]:
    return instruction.argval if isinstance(instruction.argval, tuple) else (instruction.argval,)


def _live(code: CodeType, every: list[dis.Instruction]) -> dict[int, frozenset[str]]:
    handlers = dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
    following = dict(zip((x.offset for x in every), (x.offset for x in every[1:]), strict=False))
    live: dict[int, frozenset[str]] = {each.offset: frozenset() for each in every}
    before = None
    while before != live:
        before = dict(live)
        for each in reversed(every):
            names = live[each.argval] if each.opcode in _JUMPS else frozenset()
            if not each.opname.startswith(_ENDS) and each.offset in following:
                names |= live[following[each.offset]]
            if each.opcode in _VARIABLES:
                used = _names(each)
                stores = each.opname.count("STORE_")  # Of two names, these come first.
                names = names.union(used[stores:]).difference(used[:stores])
            caught = (live[x.target] for x in handlers if x.start <= each.offset < x.end)
            live[each.offset] = names.union(*caught)
    return live

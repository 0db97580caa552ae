"""The variables and loops of the functions that are running, and which are only temporary."""

import dis
import re
import sys
from collections.abc import Iterable, Iterator
from functools import cache
from inspect import CO_OPTIMIZED
from itertools import takewhile
from traceback import walk_stack
from types import CodeType, FrameType
from typing import Any, NamedTuple

Span = tuple[tuple[int, int], tuple[int, int]]  # Of source, by line and column.

_DEAD_END = re.compile("RETURN_|RAISE_|RERAISE|JUMP_(FOR|BACK)WARD")
_UNPACKING = re.compile("UNPACK_|STORE_|EXTENDED_ARG")
_ITERATOR_BELOW = {"FOR_ITER": 1, "SEND": 2}  # How far below the top of the stack it lies.
_CANNOT_RAISE = re.compile("STORE_(FAST|NAME|GLOBAL|DEREF)|UNPACK_|LOAD_CONST|NOP|EXTENDED_ARG")
_BLOCK = -1  # In place of a loop's head, for what a `with` or an `except` keeps on the stack.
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
def temporaries(code: CodeType, offset: int, flags: frozenset[str]) -> frozenset[str]:
    """The variables that code which waits at `offset` is sure to set before it reads them again.

    They carry nothing. If a `for` is waiting, it is taken to have at least one more pass.
    `flags` hold a bool, so two tests of one agree unless it is set in between.
    """
    listing = _listing(code)
    places = {each.offset: place for place, each in enumerate(listing)}
    uses, jumps = _own_uses(listing), {*dis.hasjrel, *dis.hasjabs}
    start, handlers = place_at(code, offset) + 1, _handlers(code)
    swallows = "suppress" in code.co_names

    def caught(place: int) -> set[tuple[int, bool | None]]:
        may_raise = place in handlers and not _CANNOT_RAISE.match(listing[place].opname)
        return {(places[handlers[place].target], None)} if may_raise else set()

    tests = dict(_tests(listing, uses))
    inner = (x for each in code.co_consts if isinstance(each, CodeType) for x in _set_outside(each))
    flags = flags.intersection(name for name, _ in tests.values()).difference(inner)

    def reached(unless_set: str = "", flag: str = "") -> Iterator[int]:
        todo: list[tuple[int, bool | None]] = [(start, None)]  # With the flag's value, if known.
        todo += caught(start - 1)
        seen = set(todo)
        for place, known in todo:
            yield place
            if not (unless_set and ("STORE", unless_set) in uses[place]):
                each = listing[place]
                value = None if ("STORE", flag) in uses[place] else known
                following = set() if _DEAD_END.match(each.opname) else {(place + 1, value)}
                following |= {(places[each.argval], value)} if each.opcode in jumps else set()
                if place in tests and tests[place][0] == flag:
                    jumps_if = tests[place][1]
                    ways = (places[each.argval], jumps_if), (place + 1, not jumps_if)
                    following = {way for way in ways if value in (None, way[1])}
                if each.opname == "WITH_EXCEPT_START" and not swallows:
                    following = set()
                following |= caught(place)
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
        for flag in flags or [""]
        if not any(_reads_first(uses[place], name) for place in reached(name, flag))
    )
    return frozenset([*unread, *names("STORE", targets)])


@cache
def names_read(code: CodeType, offset: int, but: tuple[Span, ...] = ()) -> frozenset[str]:
    """The variables and attributes that code which waits at `offset` may still load."""
    listing = _listing(code)
    targets = (x.argval for x in listing if x.opcode in dis.hasjrel and x.offset > offset)
    start = min([offset, *targets])
    ahead = [x for x in listing if x.offset >= start and not _lies_in(x, but)]
    attributes = (x.argval for x in ahead if x.opname in ("LOAD_ATTR", "LOAD_METHOD"))
    variables = (name for x in ahead for verb, name in _uses(x) if verb == "LOAD")
    return frozenset([*attributes, *variables])


def names_read_after_loop(code: CodeType, offset: int) -> frozenset[str]:
    jumps = (x for x in _listing(code) if x.opcode in dis.hasjrel and x.argval <= offset)
    return names_read(code, max([offset, *(x.offset for x in jumps)]))


def _own_uses(listing: list[dis.Instruction]) -> list[list[tuple[str, str]]]:
    """From Python 3.12 on, a comprehension's variable hides its namesake in the same code."""
    uses = list(map(_uses, listing))
    for head, hides in enumerate(listing):
        if hides.opname == "LOAD_FAST_AND_CLEAR" and (at := hides.positions):
            line, last, column, end = (each or 0 for each in at)
            for place, each in enumerate(listing[head:], head):
                if _lies_in(each, [((line, column), (last, end))]):
                    verbs = ["STORE"] if each.positions == at else ["STORE", "LOAD"]
                    hidden = [(verb, hides.argval) for verb in verbs]
                    uses[place] = [use for use in uses[place] if use not in hidden]
    return uses


def may_be_unbound(code: CodeType, name: str) -> bool:
    """From Python 3.12 on, code that never deletes a variable may load it with no check."""
    checks = "DELETE_FAST", "LOAD_FAST_CHECK"
    has_check = any(each.opname in checks and each.argval == name for each in _listing(code))
    return has_check or sys.version_info < (3, 12)


def names_between(code: CodeType, start: int, end: int) -> set[str]:
    """The variables and attributes that the code between these offsets uses."""
    between = [each for each in _listing(code) if start < each.offset < end]
    names = {each.argval for each in between if each.opcode in dis.hasname}
    return names.union(name for each in between for _, name in _uses(each))


def _lies_in(instruction: dis.Instruction, spans: Iterable[Span]) -> bool:
    at = instruction.positions or dis.Positions()
    return any(first <= (at.lineno or 0, at.col_offset or 0) < end for first, end in spans)


class OpenLoop(NamedTuple):
    """A `for` or a `yield from` whose iterator lies on a frame's stack."""

    depth: int
    number: int  # Among those of its function.
    targets: tuple[str, ...]
    waits: bool  # Whether the frame is asking that iterator for an item.
    unpacks: bool  # Whether it takes each item apart, and so does not keep it.


@cache
def open_loops(code: CodeType, offset: int) -> tuple[OpenLoop, ...]:
    """Those of code that waits at `offset`, the outermost first."""
    listing = _listing(code)
    here = place_at(code, offset)
    heads = [place for place, each in enumerate(listing) if each.opname in _ITERATOR_BELOW]

    def targets(head: int) -> tuple[str, ...]:
        stores = takewhile(lambda each: _UNPACKING.match(each.opname), listing[head + 1 :])
        return tuple(name for each in stores for verb, name in _uses(each) if verb == "STORE")

    def unpacks(head: int) -> bool:
        return listing[head + 1].opname.startswith("UNPACK_")

    return tuple(
        OpenLoop(depth, heads.index(head), targets(head), head == here, unpacks(head))
        for depth, head in _stacks(code).get(here, _Stack(0, {})).heads.items()
        if head != _BLOCK
    )


@cache
def place_at(code: CodeType, offset: int) -> int:
    """The instruction that is running. Python 3.11 may make a call in the one before its own."""
    listing = _listing(code)
    here = max(place for place, each in enumerate(listing) if each.offset <= offset)
    while listing[here].opname in ("PRECALL", "EXTENDED_ARG"):
        here += 1
    return here


def instruction_at(code: CodeType, offset: int) -> dis.Instruction:
    return _listing(code)[place_at(code, offset)]


def is_dropped(code: CodeType, offset: int) -> bool:
    """Whether nothing takes the running instruction's result."""
    return _listing(code)[place_at(code, offset) + 1].opname == "POP_TOP"


def result_depth(code: CodeType, offset: int) -> int:
    """Where the running instruction's own values begin on the stack."""
    each = instruction_at(code, offset)
    before = _stacks(code).get(place_at(code, offset), _Stack(0, {})).depth
    return before + min(0, dis.stack_effect(each.opcode, each.arg, jump=False)) - 1


@cache
def operands(code: CodeType, offset: int) -> tuple[int, ...]:
    """The depths of what the statement has computed so far, as `k` in `k += train_epoch()`."""
    heads = _stacks(code).get(place_at(code, offset), _Stack(0, {})).heads
    return tuple(depth for depth in range(result_depth(code, offset)) if depth not in heads)


def yields_before(code: CodeType, offset: int) -> int:
    """How many of its `yield`s stand at or before `offset`."""
    return sum(each.opname == "YIELD_VALUE" and each.offset <= offset for each in _listing(code))


class _Stack(NamedTuple):
    depth: int
    heads: dict[int, int]  # The depths that hold an iterator, each with its loop's head.


@cache
def _handlers(code: CodeType) -> dict[int, Any]:
    """The entry of the table of exceptions for each place that has one."""
    entries = vars(dis.Bytecode(code))["exception_entries"]
    by_offset = {at: each for each in entries for at in range(each.start, each.end, 2)}
    places = enumerate(_listing(code))
    return {place: by_offset[each.offset] for place, each in places if each.offset in by_offset}


@cache
def _stacks(code: CodeType) -> dict[int, _Stack]:
    """The stack before each place."""
    listing, handlers = _listing(code), _handlers(code)
    places = {each.offset: place for place, each in enumerate(listing)}
    first = next(place for place, each in enumerate(listing) if each.opname == "RESUME")
    found: dict[int, _Stack] = {}
    todo: list[tuple[int, int, dict[int, int]]] = [(first, 0, {})]
    for place, depth, before in todo:
        if place in found:
            continue
        each = listing[place]
        held = {at: head for at, head in before.items() if at < depth}
        found[place] = _Stack(depth, held)
        if each.opname in ("BEFORE_WITH", "BEFORE_ASYNC_WITH", "PUSH_EXC_INFO"):
            held[depth - 1] = _BLOCK
        elif each.opname == "LOAD_SPECIAL" and each.argrepr.endswith("exit__"):
            held[depth - 2] = held[depth - 1] = _BLOCK
        if each.opname in _ITERATOR_BELOW:
            held[depth - _ITERATOR_BELOW[each.opname]] = place
        if not _DEAD_END.match(each.opname):
            todo += [(place + 1, depth + dis.stack_effect(each.opcode, each.arg, jump=False), held)]
        if each.opcode in dis.hasjrel:
            effect = dis.stack_effect(each.opcode, each.arg, jump=True)
            rest = {at: head for at, head in held.items() if head != place}
            todo += [(places[each.argval], depth + effect, rest)]
        if handler := handlers.get(place):
            rest = {at: head for at, head in held.items() if at < handler.depth}
            todo += [(places[handler.target], handler.depth + handler.lasti + 1, rest)]
    return found


@cache
def _listing(code: CodeType) -> list[dis.Instruction]:
    return list(dis.get_instructions(code))


def _tests(
    listing: list[dis.Instruction], uses: list[list[tuple[str, str]]]
) -> Iterator[tuple[int, tuple[str, bool]]]:
    """The place of each jump that one variable decides, its name, and the value that jumps."""
    name = ""
    for place, each in enumerate(listing):
        name = "" if each.is_jump_target else name
        if name and (test := re.search("JUMP.*_IF_(TRUE|FALSE)", each.opname)):
            yield place, (name, test[1] == "TRUE")
        if each.opname not in ("EXTENDED_ARG", "TO_BOOL"):
            verb, used = (uses[place] or [("", "")])[-1]
            name = used if verb == "LOAD" and not isinstance(each.argval, CodeType) else ""


def _set_outside(function: CodeType) -> Iterator[str]:
    for each in _listing(function):
        if isinstance(each.argval, CodeType):
            yield from _set_outside(each.argval)
        elif each.opname in ("STORE_GLOBAL", "STORE_DEREF"):
            yield each.argval


def _reads_first(uses: list[tuple[str, str]], name: str) -> bool:
    return next((verb for verb, used in uses if used == name), None) == "LOAD"


def _uses(instruction: dis.Instruction) -> list[tuple[str, str]]:
    """What it does with variables, in order. Making a function counts as all that it may load."""
    argument = instruction.argval
    if isinstance(argument, CodeType):
        inner = (use for each in _listing(argument) for use in _uses(each))
        own = argument.co_varnames + argument.co_cellvars
        return [(verb, x) for verb, x in inner if verb == "LOAD" and x not in own]
    if not _OF_A_VARIABLE.search(instruction.opname):
        return []
    # Since Python 3.13 one instruction may do two things, as STORE_FAST_LOAD_FAST does.
    names = argument if isinstance(argument, tuple) else [argument]
    return list(zip(re.findall("LOAD|STORE", instruction.opname), names, strict=False))

"""What the program's source and bytecode say about where a frame is."""

import ast
import dis
import inspect
import linecache
from collections.abc import Iterator
from enum import Enum, auto
from functools import cache
from types import CodeType, FrameType

from samestep.system.own_code import is_own
from samestep.worker.leaving.cycles import LoopLines, loop_lines

_SCOPES = ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef
_COMPREHENSIONS = ast.ListComp | ast.SetComp | ast.DictComp | ast.GeneratorExp


def loops_around(frame: FrameType) -> list[LoopLines]:
    """The loops that hold the frame's line, outermost first. Only the program's own code counts."""
    return [each for each in _loops_of(frame.f_code) if frame.f_lineno in each.whole]


class Taken(Enum):
    """How a frame gets an iterator."""

    BY_FOR = auto()  # Which drops it as soon as it is left.
    BY_WRAPPER = auto()  # One that is built in, and goes straight to such a `for`.
    OTHERWISE = auto()


def how_taken(frame: FrameType) -> Taken:
    if frame.f_code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR):
        return Taken.OTHERWISE  # A generator can be left suspended in its `for`.
    rest = (each for each in dis.get_instructions(frame.f_code) if each.offset >= frame.f_lasti)
    names = [each.opname for each in rest if each.opname not in ("EXTENDED_ARG", "PRECALL")]
    is_call = names[0] in ("CALL", "CALL_KW")
    if names[is_call:][:2] != ["GET_ITER", "FOR_ITER"]:
        return Taken.OTHERWISE
    return Taken.BY_WRAPPER if is_call else Taken.BY_FOR


def is_lazy(frame: FrameType) -> bool:
    """Whether it is a generator's or a comprehension's, and so runs at another frame's bidding."""
    code = frame.f_code
    return bool(code.co_flags & inspect.CO_GENERATOR) or code.co_name.endswith("comp>")


def calls_next(frame: FrameType) -> bool:
    """Whether its line takes a single item, so that the code after it is that item's pass."""
    return frame.f_lineno in _lines_with_next(frame.f_code)


def is_program(code: CodeType) -> bool:
    """The program's own code, with that from `exec`, `python -c` or a prompt."""
    name = code.co_filename
    return is_own(code) or (name.startswith("<") and not name.startswith("<frozen"))


def is_a_prompts(code: CodeType) -> bool:
    """Whether it may be one statement of many, as at a prompt or in a notebook."""
    return code.co_name == "<module>" and _loops_in_source(code) is None


def instruction(frame: FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]


def enters_handler(frame: FrameType) -> bool:
    """Whether an exception has just brought the frame to where it is."""
    entries = dis.Bytecode(frame.f_code).exception_entries  # type: ignore[attr-defined]
    return any(entry.target == frame.f_lasti for entry in entries)


@cache
def may_repeat(code: CodeType, offset: int) -> bool:
    """Whether a jump leads back over this instruction. It serves for a library's code."""
    jumps = (each for each in dis.get_instructions(code) if "JUMP_BACKWARD" in each.opname)
    return any(each.argval <= offset < each.offset for each in jumps)


@cache
def _lines_with_next(code: CodeType) -> set[int | None]:
    named = (each for each in dis.get_instructions(code) if each.opcode in dis.hasname)
    calls = (each.positions for each in named if each.argval in ("next", "__next__", "send"))
    return {where.lineno for where in calls if where}


@cache
def _loops_of(code: CodeType) -> list[LoopLines]:
    if not is_program(code):
        return []
    if (loops := _loops_in_source(code)) is not None:
        return loops
    found = loop_lines(code)
    return sorted(found, key=lambda loop: (loop.whole.start, -loop.whole.stop, not loop.body))


@cache
def _loops_in_source(code: CodeType) -> list[LoopLines] | None:
    """None if the source is not at hand, or has been edited since it was compiled."""
    try:
        tree = ast.parse("".join(linecache.getlines(code.co_filename)))
        module = compile(tree, code.co_filename, "exec", dont_inherit=True)
    except (SyntaxError, ValueError):
        return None
    if code not in _codes_in(module):
        return None
    scopes = [tree] if code == module else [x for x in ast.walk(tree) if _defines(x, code)]
    return [loop for scope in scopes for loop in _loops_in(scope)]


def _codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _codes_in(constant)


def _defines(node: ast.AST, code: CodeType) -> bool:
    if not isinstance(node, _SCOPES) or node.name != code.co_name:
        return False
    return code.co_firstlineno == min([node.lineno, *(each.lineno for each in node.decorator_list)])


def _loops_in(parent: ast.AST) -> Iterator[LoopLines]:
    for node in ast.iter_child_nodes(parent):
        if isinstance(node, ast.For | ast.AsyncFor | ast.While):
            stop = (node.body[-1].end_lineno or 0) + 1
            yield LoopLines(range(node.lineno, stop), range(node.body[0].lineno, stop))
        elif isinstance(node, _COMPREHENSIONS):
            yield LoopLines(range(node.lineno, (node.end_lineno or 0) + 1), range(0))
        if not isinstance(node, _SCOPES):
            yield from _loops_in(node)

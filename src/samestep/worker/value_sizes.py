"""Runs eagerly what a compiled function does with sizes that come from a tensor's values.

Each size gets a kernel of its own (see `compilers`), so the experts behind a router would be
compiled again in nearly every step. Instead, the function that makes such a size keeps the graph
up to there, and runs the rest as written, with all that it calls. That is part of the code which
torch keeps under the call's guards, so no earlier call has a say. See journal/sizes-from-values.md.
"""

import sys
from functools import partial
from inspect import CO_VARARGS, CO_VARKEYWORDS
from traceback import walk_stack
from types import CellType, CodeType, FunctionType
from typing import Any


def is_at_one() -> bool:
    """Whether the trace is giving up at such a size, in the traced function itself.

    If that is in a call, torch goes on to compile the called function by itself.
    """
    torch, stack = (
        sys.modules["torch"],
        {x.f_code.co_name: x for x, _ in walk_stack(sys._getframe())},
    )
    if "inline_call_" in stack:
        return False
    if listing := stack.get("method_tolist"):
        return listing.f_locals["self"].dtype in (torch.int32, torch.int64)
    unknown_shape, error = (
        torch._subclasses.fake_tensor.DynamicOutputShapeException,
        sys.exception(),
    )
    while error is not None and not isinstance(error, unknown_shape):
        error = error.__context__
    return error is not None


def with_eager_calls(code: CodeType, original: CodeType) -> CodeType:
    """Code with the same variables, which hands them to `code` while torch compiles no frame.

    It is rewritten from the `original`, since torch hashes that, and `code` may hold a slice.
    """
    tools = sys.modules["torch._dynamo.bytecode_transformation"]
    make, starred = tools.create_instruction, code.co_flags & (CO_VARARGS | CO_VARKEYWORDS)
    count = code.co_argcount + code.co_kwonlyargcount + starred.bit_count()
    flat = code.replace(
        co_argcount=count,
        co_posonlyargcount=0,
        co_kwonlyargcount=0,
        co_flags=code.co_flags ^ starred,
    )
    run = sys.modules["torch._dynamo"].disable(partial(_run, flat))
    load_cell = "LOAD_FAST" if sys.version_info >= (3, 13) else "LOAD_CLOSURE"

    def write(instructions: list[Any], options: dict[str, Any]) -> None:
        options["co_consts"] = run, globals
        instructions[:] = [
            *[make("COPY_FREE_VARS", arg=len(code.co_freevars))] * bool(code.co_freevars),
            make("RESUME", arg=0),
            make("LOAD_CONST", argval=run),
            make("LOAD_CONST", argval=globals),
            *tools.create_call_function(0, True),
            *(make(load_cell, argval=name) for name in code.co_freevars),
            make("BUILD_TUPLE", arg=len(code.co_freevars)),
            *(make("LOAD_FAST", argval=name) for name in code.co_varnames[:count]),
            make("BUILD_TUPLE", arg=count),
            *tools.create_call_function(3, True),
            make("RETURN_VALUE"),
        ]

    made = tools.transform_code_object(original, write)
    stub: CodeType = made[0] if isinstance(made, tuple) else made  # By the version of torch.
    return stub


def _run(code: CodeType, names: dict[str, Any], cells: tuple[CellType, ...], given: Any) -> Any:
    return FunctionType(code, names, closure=cells)(*given)

"""The functions that a pass makes. A checkpoint names their code, which the program must have."""

import sys
from collections import Counter
from collections.abc import Iterable
from types import CellType, CodeType, FunctionType, GeneratorType

from xxhash import xxh3_64_intdigest

from samestep.state.outside.census import Census
from samestep.state.outside.frames import running_frames
from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import is_a, living
from samestep.state.outside.parts.process import codes_in
from samestep.state.outside.parts.running import Frame, cells_of
from samestep.system.own_code import is_own


def digest_of_code(code: CodeType) -> int:
    """It does not depend on where the code stands in its file."""
    constants = [digest_of_code(x) if type(x) is CodeType else x for x in code.co_consts]
    names = code.co_qualname, code.co_names, code.co_varnames, code.co_freevars
    return xxh3_64_intdigest(ascii((code.co_code, constants, names)).encode())


def function_from(module: str, digest: int, cells: Iterable[CellType]) -> FunctionType:
    homes = [(each.f_code, each.f_globals) for each in running_frames()]
    held = [x for _, names in homes[:] for x in names.values()]
    held += vars(sys.modules[module]).values() if module in sys.modules else ()
    held += [x for each in held if is_a(each, type) for x in vars(each).values()]
    held += living(lambda kind: kind is FunctionType)
    homes += ((x.__code__, x.__globals__) for x in held if type(x) is FunctionType)
    for outer, names in homes:
        for code in codes_in(outer) if names.get("__name__") == module and is_own(outer) else ():
            if digest_of_code(code) == digest:
                return FunctionType(code, names, closure=tuple(cells))
    raise CannotSave


def running_cells() -> dict[str, CellType]:
    """Those of the program's running functions, by keys that are the same in each process."""
    found, counts = dict[str, CellType](), Counter[str]()
    for frame in (each for each in running_frames() if is_own(each.f_code)):
        counts[label := frame.f_code.co_qualname] += 1
        found |= {f"{label} {counts[label]} {name}": x for name, x in cells_of(frame).items()}
    return found


def paused_cells(census: Census) -> set[int]:
    """The ids of those that a generator shares."""
    values = (each.itself() for each in census.all() if each.itself)
    frames = (each.gi_frame for each in values if type(each) is GeneratorType)
    return {id(cell) for frame in frames if frame for cell in cells_of(frame).values()}


def temporaries_in(function: FunctionType, census: Census) -> set[str]:
    """The variables that it may read before the next pass has set them. No frame saves those."""
    codes = codes_in(function.__code__)
    names = {name for code in codes for name in (*code.co_names, *code.co_freevars)}
    kinds = (each.kind for each in census.roots.values())
    return {name for kind in kinds if type(kind) is Frame for name in kind.temporaries & names}

"""The parts of a running function or a paused generator: its variables, loops and operands."""

import gc
import sys
import time
from collections.abc import Collection
from inspect import CO_OPTIMIZED
from types import BuiltinMethodType, CellType, FrameType, GeneratorType, MethodType
from typing import Any

from samestep.state.outside.frames import (
    OpenLoop,
    may_be_unbound,
    open_loops,
    operands,
    temporaries,
    yields_before,
)
from samestep.state.outside.interpreter import ABSENT, IS_KNOWN, CannotSave, Word, slot, slot_names
from samestep.state.outside.parts.base import FIXED, UNREADABLE, YIELD, Kind, Parts
from samestep.state.outside.parts.iterators import is_iterator, wrapped_by, wraps_the_loop
from samestep.state.outside.parts.objects import Cell, named, set_item
from samestep.state.outside.parts.places import has_unsaved_place
from samestep.state.outside.saved import Saved
from samestep.system.own_code import is_own

LOOPS = "(loops)"  # Which loops a frame is in. It cannot be set, but it may be the same by itself.
FOR = "(for "
OPERAND = "(operand "
LONGEST_SKIP_S = 60.0  # A generator may never come to that `yield` again.


def iterator_of(frame: FrameType, loop: OpenLoop) -> Word:
    return on_stack(frame, loop.depth)


def cells_of(frame: FrameType) -> dict[str, CellType]:
    """Those that hold the variables which it shares with other functions."""
    code = frame.f_code
    shared = (*code.co_cellvars, *code.co_freevars) if IS_KNOWN else ()
    held = {x: slot(frame, at).held for at, x in enumerate(slot_names(code)) if x in shared}
    return {name: cell for name, cell in held.items() if type(cell) is CellType}


def variables(frame: FrameType) -> dict[str, Any]:
    """Before Python 3.13, reading `f_locals` would fill the very dict that `locals()` returns."""
    if (code := frame.f_code).co_name == "<module>" and code.co_varnames:
        return named(frame.f_globals)  # In a comprehension, `f_locals` has only that one's own.
    if _has_f_locals(frame):
        return named(frame.f_locals)
    found = {name: slot(frame, at).held for at, name in enumerate(slot_names(frame.f_code))}
    found |= {name: (*gc.get_referents(x), ABSENT)[0] for name, x in cells_of(frame).items()}
    return {name: value for name, value in named(found).items() if value is not ABSENT}


def variable(frame: FrameType, name: str) -> Any:
    """One of `variables`, without the cost of the others. Raises `Gone`."""
    if not (code := frame.f_code).co_flags & CO_OPTIMIZED:
        value = (frame.f_globals if code.co_varnames else frame.f_locals).get(name, ABSENT)
    elif IS_KNOWN and name in code.co_varnames and name not in code.co_cellvars:
        value = slot(frame, code.co_varnames.index(name)).held
    else:
        value = variables(frame).get(name, ABSENT)
    if value is ABSENT:
        raise Gone
    return value


def _has_f_locals(frame: FrameType) -> bool:
    return sys.version_info >= (3, 13) or not frame.f_code.co_flags & CO_OPTIMIZED


def _key(loop: OpenLoop) -> str:
    return f"{FOR}{', '.join(loop.targets)} {loop.depth})"


def on_stack(frame: FrameType, depth: int) -> Word:
    return slot(frame, len(slot_names(frame.f_code)) + depth)


def _operands(frame: FrameType) -> dict[str, Any]:
    found = {}
    # A script's only slots are its comprehensions' variables, which lie just below the stack.
    hidden = 0 if frame.f_code.co_flags & CO_OPTIMIZED else len(slot_names(frame.f_code))
    waiting = {
        x for loop in open_loops(frame.f_code, frame.f_lasti) if loop.waits for x in loop.targets
    }
    below = (at for at in range(-hidden, 0) if slot_names(frame.f_code)[at] not in waiting)
    for depth in (*below, *operands(frame.f_code, frame.f_lasti)):
        if type(item := on_stack(frame, depth).held) in (MethodType, BuiltinMethodType):
            found[f"{OPERAND}{depth}){FIXED}"] = item.__self__, item.__name__  # It is bound anew.
        elif item is not ABSENT:
            found[f"{OPERAND}{depth})"] = item
    return found


def _set_operand(frame: FrameType, key: str, item: Any) -> None:
    """The interpreter does not check the types of what it has begun to build."""
    kinds = {type(_operands(frame)[key]), type(item)}
    if item is ABSENT or (len(kinds) > 1 and kinds & {list, set, dict, tuple, str, CellType}):
        raise CannotSave
    on_stack(frame, int(key[len(OPERAND) : -1])).held = item


class Frame(Kind):
    """`relative` names the variables that count this process's own passes. They begin afresh."""

    deletes = True

    def __init__(self, relative: Collection[str] = ()) -> None:
        self._relative = frozenset(relative)
        self.has_left = False  # Whether the program has left its loop, as by a `break`.
        self._waited: tuple[frozenset[str], list[OpenLoop]] = frozenset(), []

    @property
    def temporaries(self) -> frozenset[str]:
        """The variables that carried nothing when it last waited for a step."""
        return self._waited[0]

    def read(self, value: Any, saved: Saved) -> Parts:
        found = variables(value)
        flags = frozenset(name for name, item in found.items() if type(item) is bool)
        skipped = temporaries(value.f_code, value.f_lasti, flags) | self._relative
        skipped = self._waited[0] if self.has_left else skipped
        found = {name: item for name, item in found.items() if name not in skipped}
        try:
            loops = self._loops(value)
        except CannotSave:
            return Parts(found | {LOOPS + FIXED: UNREADABLE}, skipped=skipped)
        if not self.has_left:
            self._waited = skipped, loops
        found[LOOPS] = tuple(loop.number for loop in loops)
        found |= {_key(loop): iterator_of(value, loop).held for loop in loops}
        depths = range(value.f_code.co_stacksize)  # An operand that has gone is no change.
        skipped |= {f"{OPERAND}{at}){end}" for at in depths for end in ("", FIXED)}
        if is_own(value.f_code) and not self.has_left:
            found |= _operands(value)
        return Parts(found, skipped=skipped)

    def put(self, value: Any, key: str, item: Any) -> None:
        if key == LOOPS:
            if item != tuple(loop.number for loop in self._loops(value)):
                raise CannotSave
        elif key.startswith(OPERAND):
            _set_operand(value, key, item)
        elif key.startswith(FOR):
            if is_iterator(item):  # Otherwise that loop has ended, which `LOOPS` answers for.
                (loop,) = (each for each in self._loops(value) if _key(each) == key)
                iterator_of(value, loop).held = item
        elif not value.f_code.co_flags & CO_OPTIMIZED:
            set_item(value.f_globals if value.f_code.co_varnames else value.f_locals, key, item)
        elif key not in (names := slot_names(value.f_code)):
            raise Gone
        elif cell := cells_of(value).get(key):
            Cell().put(cell, key, item)
        elif key in value.f_code.co_cellvars + value.f_code.co_freevars:
            raise CannotSave
        elif item is not ABSENT or key not in variables(value) or may_be_unbound(value.f_code, key):
            slot(value, names.index(key)).held = item
        else:
            raise CannotSave

    def _loops(self, frame: FrameType) -> list[OpenLoop]:
        """Those that count something other than the job's steps.

        A fork goes on from where the program last waited for a step, so after its loop only those
        of that time count. An exit may have freed the others' iterators.
        """
        return [
            loop
            for loop in open_loops(frame.f_code, frame.f_lasti)
            if not self.has_left or loop in self._waited[1]
            if not loop.waits and self._relative.isdisjoint(loop.targets)
            if not wraps_the_loop(iterator_of(frame, loop).held)
        ]


class Gone(Exception):
    """The program has no such variable any more."""


class Generator(Frame):
    """To be restored, it is run as far as the `yield` at which it was, and then given its parts.

    Of a progress bar's generator, only the loop is restored.
    """

    def read(self, value: Any, saved: Saved) -> Parts:
        if value.gi_running:
            return Parts(skipped=_Everything())
        if (frame := value.gi_frame) is None:
            return Parts({YIELD: None}, skipped=_Everything())
        parts = super().read(frame, saved)
        parts.values.pop(LOOPS, None)
        if not is_own(value.gi_code):
            # A hidden bar has another loop than a shown one. Both get one path.
            loops = {key: x for key, x in parts.values.items() if key.startswith(FOR)}
            parts.values = {f"{FOR}obj 0)": x for x in loops.values()}
            parts.passages = {key: x for key, x in loops.items() if key not in parts.values}
        if takes_from_unsaved_place(value):  # Only its latest item shows that it has moved.
            targets = (x for each in open_loops(frame.f_code, frame.f_lasti) for x in each.targets)
            parts.values[FIXED] = tuple(map(variables(frame).get, targets))
        parts.values[YIELD] = at = _yield_of(value)
        # One that has only come to its first `yield` would come there again by itself.
        parts.quiet = parts.private = [YIELD] * (at == 1 == _yield_of(value, 1 << 30))
        return parts

    def put(self, value: Any, key: str, item: Any) -> None:
        if key != YIELD:
            super().put(value.gi_frame, key, item)
        elif item is None:
            value.close()
        else:
            deadline = time.monotonic() + LONGEST_SKIP_S
            while self.move_towards(value, item):
                if time.monotonic() > deadline:
                    raise CannotSave

    def move_towards(self, value: Any, place: int) -> bool:
        """Takes one item, unless it is at that `yield`. Returns whether it has."""
        if is_elsewhere := _yield_of(value) != (place if is_own(value.gi_code) else min(place, 1)):
            next(value)
        return is_elsewhere


def takes_from_unsaved_place(iterator: Any) -> bool:
    """Whether a generator behind it is paused in a loop over a cursor, or the like."""
    for each in wrapped_by(iterator) if IS_KNOWN else ():
        frame = each.gi_frame if type(each) is GeneratorType and each.gi_suspended else None
        if frame and is_own(frame.f_code):
            sources = [iterator_of(frame, x).held for x in open_loops(frame.f_code, frame.f_lasti)]
            if any(has_unsaved_place(x) or takes_from_unsaved_place(x) for x in sources):
                return True
    return False


def _yield_of(generator: Any, offset: int = 0) -> int:
    """A bar has one `yield` for when it is shown and one for when it is hidden. They are alike."""
    count = yields_before(generator.gi_code, offset or generator.gi_frame.f_lasti)
    return count if is_own(generator.gi_code) else min(count, 1)


class _Everything(frozenset[str]):
    def __contains__(self, key: object) -> bool:
        return True

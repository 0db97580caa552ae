"""What CPython keeps of a running program, and gives no way to read or set.

That is the iterator of a `for`, a function's variables before Python 3.13, and the fields of
iterators such as `enumerate`. Only this module and `set_tables.py` touch the interpreter's memory.
On a Python whose layouts are not known, each function raises `CannotSave`.
"""

import ctypes
import sys
import sysconfig
from types import CodeType, FrameType
from typing import Any

# The words of `_PyInterpreterFrame`.
_FRAME_HEADER = {(3, 11): 9, (3, 12): 9, (3, 13): 9, (3, 14): 10}
_WORD = 8
IS_KNOWN = (
    sys.version_info[:2] in _FRAME_HEADER
    and ctypes.sizeof(ctypes.c_void_p) == _WORD
    and not sysconfig.get_config_var("Py_GIL_DISABLED")
)


class CannotSave(Exception):
    """A value cannot be read or rebuilt."""


class _Absent:
    """Stands for a variable that is unbound, a key that is missing, or a null pointer."""


ABSENT = _Absent()


class Word:
    """A field of a C struct. Use it at once: a frame's memory moves when its function returns."""

    def __init__(self, address: int) -> None:
        if not IS_KNOWN:
            raise CannotSave
        self._memory = ctypes.c_ssize_t.from_address(address)

    @property
    def number(self) -> int:
        return self._memory.value

    @number.setter
    def number(self, number: int) -> None:
        self._memory.value = number

    @property
    def held(self) -> Any:
        """The object that it points to. The field must be a pointer to one."""
        return ctypes.cast(self.number, ctypes.py_object).value if self.number else ABSENT

    @held.setter
    def held(self, value: Any) -> None:
        old = self.held
        if value is not ABSENT:
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(value))
        self.number = 0 if value is ABSENT else id(value)
        if old is not ABSENT:
            ctypes.pythonapi.Py_DecRef(ctypes.py_object(old))


class _TaggedWord(Word):
    """From Python 3.14 on, the last bit of a frame's word says that it does not own its object."""

    @property
    def number(self) -> int:
        return 0 if (bits := self._memory.value) & 2 else bits & ~1  # The other marks a number.

    @number.setter
    def number(self, number: int) -> None:
        if self.number:  # Any running frame may have borrowed the old object, so it must live on.
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(self.held))
        self._memory.value = number or 1


def field(value: object, index: int) -> Word:
    """The word at this index after the object's header."""
    offset = object.__basicsize__ + index * _WORD
    if not object.__basicsize__ <= offset < type(value).__basicsize__:
        raise CannotSave
    return Word(id(value) + offset)


def item_of(items: tuple[Any, ...], index: int) -> Word:
    if type(items) is not tuple or not 0 <= index < len(items):
        raise CannotSave
    return Word(id(items) + tuple.__basicsize__ + index * _WORD)


def copy_fields(target: object, source: object) -> None:
    """Both are of one type, whose fields are all numbers."""
    if type(target) is not type(source):
        raise CannotSave
    for index in range((type(source).__basicsize__ - object.__basicsize__) // _WORD):
        field(target, index).number = field(source, index).number


def slot_names(code: CodeType) -> list[str]:
    """The variables of a function, in the order of their slots. Its stack lies after them."""
    cells = (name for name in code.co_cellvars if name not in code.co_varnames)
    return [*code.co_varnames, *cells, *code.co_freevars]


def slot(frame: FrameType, index: int) -> Word:
    """The frame must be one of this thread's, or that of a paused generator."""
    if not 0 <= index < len(slot_names(frame.f_code)) + frame.f_code.co_stacksize:
        raise CannotSave
    address = field(frame, 1).number + (_FRAME_HEADER[sys.version_info[:2]] + index) * _WORD
    return _TaggedWord(address) if sys.version_info >= (3, 14) else Word(address)

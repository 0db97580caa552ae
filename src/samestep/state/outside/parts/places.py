"""Iterators whose place can be neither saved nor reached again by taking items."""

import gc
import io
from types import GeneratorType
from typing import Any

from samestep.state.outside.frames import variables_of
from samestep.state.outside.kinds import is_a, is_own_code
from samestep.state.outside.parts.base import FIXED, Parts
from samestep.state.outside.parts.iterators import wrapped_by
from samestep.state.outside.parts.native import Native
from samestep.state.outside.saved import Saved


def has_unsaved_place(value: Any) -> bool:
    """Whether it is or wraps a database's cursor, or a file that can be written to."""
    return any(map(_is_unsaved, [value, *wrapped_by(value)]))


def _is_unsaved(value: Any) -> bool:
    if is_a(value, io.TextIOWrapper | io.BufferedRandom | io.FileIO):
        return bool(not value.closed and value.writable() and value.seekable())
    return any("fetchone" in vars(x) and not is_own_code(x) for x in type(value).__mro__)


def is_parsing(kind: type) -> bool:
    return (kind.__module__, kind.__name__) == ("xml.etree.ElementTree", "IterParseIterator")


class Parsing(Native):
    """ElementTree's `iterparse`, whose class holds its generator.

    Taking its items again would not repeat what passes did to them, such as `clear`, and later
    items hold the earlier ones.
    """

    def read(self, value: Any, saved: Saved) -> Parts:
        generator: GeneratorType[Any, None, None] = vars(type(value))["__next__"].__self__
        if (frame := generator.gi_frame) is None:
            return Parts({FIXED: None})
        waiting = len((variables_of(frame) or {})["pullparser"]._events_queue)
        last = (x for x in gc.get_referents(generator.gi_yieldfrom) if type(x) is tuple)
        return Parts({FIXED: (waiting, *last)})

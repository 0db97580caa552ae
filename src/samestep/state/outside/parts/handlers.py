"""The parts of the program's own handlers of `logging`."""

import io
import logging
import sys
from typing import Any

from samestep.state.outside.kinds import attributes_of, is_a, is_own_code
from samestep.state.outside.methods import library_words
from samestep.state.outside.parts.base import Kind, Parts
from samestep.state.outside.parts.native import Native
from samestep.state.outside.parts.objects import named, set_attribute
from samestep.state.outside.saved import Saved


def is_own_handler(kind: type) -> bool:
    return issubclass(kind, logging.Handler) and any(map(is_own_code, kind.__mro__))


class Handler(Native):
    """What its installed bases keep, such as a lock or a file, belongs to the process.

    Rows in memory do not, unless they only wait for a target.
    """

    deletes = True

    def read(self, value: Any, saved: Saved) -> Parts:
        kind: type = type(value)
        held = named(attributes_of(value))
        own = {key: x for key, x in held.items() if key not in library_words(kind)}
        if type(held.get("buffer")) is list and held.get("target") is None:
            own["buffer"] = held["buffer"]
        if type(held.get("stream")) is io.StringIO and held["stream"] not in (
            sys.stdout,
            sys.stderr,
        ):
            own["stream"] = held["stream"]
        return Parts(own, {"(class)": kind})

    def put(self, value: Any, key: str, item: Any) -> None:
        set_attribute(value, key, item)


class OfLoggers(Kind):
    """Leads to the handlers that no variable has. Each is counted among those of its class."""

    def read(self, value: Any, saved: Saved) -> Parts:
        found: dict[str, tuple[Any, ...]] = {}
        loggers: dict[str, Any] = {"root": logging.root} | logging.root.manager.loggerDict
        for name, logger in loggers.items():
            for each in list(logger.handlers) if is_a(logger, logging.Logger) else ():
                if is_own_handler(type(each)):
                    key = f"{name}.{type(each).__name__}"
                    found[key] = *found.get(key, ()), each
        return Parts(passages=dict(sorted(found.items())))

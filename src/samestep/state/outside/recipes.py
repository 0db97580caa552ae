"""Values that are more than their attributes, each with the arguments that make it again.

A recipe runs only its own code here, and imports only the library that it names.
"""

import builtins
import logging
import re
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from importlib import import_module
from types import SimpleNamespace
from typing import Any

from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import is_a, is_of
from samestep.state.outside.parts import tables

STEP = "step"
_XML = "xml.etree.ElementTree"


def recipe_of(value: Any) -> tuple[str, tuple[Any, ...]] | None:
    """A key of `MAKERS`, and the arguments for it."""
    kind = type(value)
    if tables.is_table(kind):
        return "table", tables.parts_of_table(value)
    if is_of(value, "pandas", "Index"):
        return "index", tables.parts_of_index(value)
    if is_of(value, "pandas", "NAType", "NaTType"):
        return "missing", (kind.__name__ == "NaTType",)
    if is_of(value, "pandas", "Timestamp", "Timedelta"):
        zone = getattr(value, "tz", None)
        return "moment", (value.to_numpy(), zone and str(zone))
    if is_of(value, "PIL", "Image") and getattr(value, "fp", None) is None:
        mode = value.palette and value.palette.mode
        palette = mode and (bytes(value.getpalette(mode)), mode)
        return "image", (value.mode, value.size, value.tobytes(), palette, value.info)
    if is_of(value, "samestep", "Step"):
        return STEP, (value.number, value.epoch, value.slots, value.metrics)
    if is_of(value, "flax", "TraceState"):
        return "trace", ()
    if (kind.__module__, kind.__name__) == (_XML, "Element"):
        return "element", (value.tag, value.attrib, value.text, value.tail, *value)
    if kind is re.Pattern:
        return "pattern", (value.pattern, value.flags)
    if kind is weakref.ref and value() is not None and value.__callback__ is None:
        return "reference", (value(),)
    if is_a(value, Exception) and vars(builtins).get(kind.__name__) is kind and not vars(value):
        return "error", (kind.__name__, *value.__reduce__()[1])
    if kind is Future and value.done() and not (value.cancelled() or value.exception()):
        return "future", (value.result(),)
    if kind in (logging.Logger, logging.RootLogger):
        return "logger", (value.name,)
    if is_of(value, "tqdm", "tqdm") and value.iterable is None:
        return "bar", (value.total, value.n, getattr(value, "desc", ""), bool(value.disable))
    return (
        ("thread", ())
        if kind is threading.Thread and value.ident and not (value.daemon and value.is_alive())
        else None
    )


def _with_pandas(make: Callable[..., Any]) -> Callable[..., Any]:
    return lambda *parts: import_module("pandas") and make(*parts)


def _moment(value: Any, zone: str | None) -> Any:
    pandas = import_module("pandas")
    if value.dtype.kind == "m":
        return pandas.Timedelta(value)
    return pandas.Timestamp(value, tz="UTC").tz_convert(zone)


def _image(mode: str, size: Any, pixels: bytes, palette: Any, notes: Any) -> Any:
    image = import_module("PIL.Image").frombytes(mode, size, pixels)
    if palette:
        image.putpalette(*palette)
    image.info = notes
    return image


def _element(tag: Any, attributes: Any, text: Any, tail: Any, *children: Any) -> Any:
    element = import_module(_XML).Element(tag)
    element.attrib, element.text, element.tail, element[:] = attributes, text, tail, children
    return element


def _error(name: str, *arguments: Any) -> Any:
    if not issubclass(kind := vars(builtins)[name], Exception):
        raise CannotSave
    return kind(*arguments)


def _future(result: Any) -> Any:
    (future := Future[Any]()).set_result(result)
    return future


def _bar(total: Any, done: Any, title: str, is_hidden: bool) -> Any:
    return import_module("tqdm").tqdm(total=total, initial=done, desc=title, disable=is_hidden)


def _ended_thread() -> Any:
    (thread := threading.Thread()).start()
    thread.join()
    return thread


MAKERS: dict[str, Callable[..., Any]] = {
    "table": _with_pandas(tables.table_from),
    "index": _with_pandas(tables.index_from),
    "missing": lambda is_time: getattr(import_module("pandas"), "NaT" if is_time else "NA"),
    "moment": _moment,
    "image": _image,
    STEP: lambda *x: SimpleNamespace(number=x[0], epoch=x[1], slots=x[2], metrics=x[3]),
    "trace": lambda: import_module("flax.nnx.tracers").TraceState(),
    "pattern": re.compile,
    "reference": weakref.ref,
    "element": _element,
    "error": _error,
    "future": _future,
    "logger": logging.getLogger,
    "bar": _bar,
    "thread": _ended_thread,
}

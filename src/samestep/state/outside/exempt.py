"""All that a pass may change and a resumed process yet keeps as its own. The list is closed.

Any other change is saved, or is named as unsaved. See journal/whole-restore.md.

- A *sink*, which gives the program no value, unless carried data decides whether it is made.
- The job, its loop, and what is marked `samestep_scratch`.
- What the handler of a signal has set (`flags.py`).
- A reading of a clock (`clocks.py`), and a count that is added to the first step (`relative.py`).
"""

import dis
import io
import logging
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from subprocess import Popen
from types import FunctionType
from typing import Any

from samestep.state.outside.kinds import attributes_of, is_a, is_of, is_own_code, is_scratch
from samestep.state.outside.parts import is_ours, iterators
from samestep.state.outside.parts.base import BASES, Items
from samestep.state.outside.parts.process import dotted_names

_SINKS = threading.Thread, Executor, Popen, logging.Logger, logging.Handler
_SINKS_BY_PACKAGE = {
    "_csv": ["writer"],
    "csv": ["DictWriter"],
    "multiprocessing": ["BaseProcess", "Pool"],
    "rich": ["Progress", "Live", "Console"],
    "tensorboardX": ["SummaryWriter"],
    "torch": ["SummaryWriter", "profile"],
    "tqdm": ["tqdm"],
    "wandb": ["Run"],
}
MAKERS_OF_SINKS = {  # The last words of the calls that give one.
    *(each.__name__ for each in _SINKS),
    *(name for names in _SINKS_BY_PACKAGE.values() for name in names),
    *("FileHandler", "Process", "ThreadPoolExecutor", "getLogger", "submit", "trange"),
}


def is_sink(item: Any, uses_results: Callable[[], bool]) -> bool:
    """Or a container of sinks. `uses_results` says whether the program reads any future's."""
    if type(item) is not Items and type(item) not in BASES:
        return _is_sink(item, uses_results)
    items = item if type(item) is Items else Items(item)

    def are_sinks(values: list[Any]) -> bool:
        made = [each for each in values if each is not None]
        return bool(made) and all(_is_sink(each, uses_results) for each in made)

    return are_sinks(items.ends()) and are_sinks(items.all()[-items.size :])


def _is_sink(item: Any, uses_results: Callable[[], bool]) -> bool:
    if is_a(item, io.IOBase):
        return bool(item.closed or not item.readable())
    if is_a(item, threading.Thread | logging.Handler) and is_own_code(type(item)):
        methods = (x for name, x in vars(type(item)).items() if name != "__init__")
        if any(_set_by(each) & attributes_of(item).keys() for each in methods):
            return False  # It gathers results.
    if is_a(item, _SINKS) or (is_a(item, Future) and not uses_results()):
        return True
    return any(is_of(item, package, *names) for package, names in _SINKS_BY_PACKAGE.items())


def is_the_jobs(item: Any, counters: set[int]) -> bool:
    """A wrapper of the loop may count steps. `counters` has the ids of those that are saved."""
    if iterators.is_iterator(item) and iterators.wraps_the_loop(item):
        counting = (x for x in iterators.wrapped_by(item) if type(x) in iterators.COUNTERS[:3])
        return all(id(each) in counters for each in counting)
    is_data = type(item).__module__.startswith(__package__) or is_of(item, "samestep", "Part")
    return (is_ours(item) and not is_data) or is_scratch(item)


def _set_by(function: Any) -> set[str]:
    if type(function) is not FunctionType or not is_own_code(function):
        return set()
    listing = list(dis.get_instructions(code := function.__code__))
    found = {x.argval for x in listing if x.opname in ("STORE_GLOBAL", "STORE_DEREF", "STORE_ATTR")}
    found.update(x[-2] for x in dotted_names(code) if x[1:] and x[-1] in ("append", "add"))
    for owner, key, store in zip(listing, listing[1:], listing[2:], strict=False):
        if store.opname == "STORE_SUBSCR":
            found.add(
                str(
                    key.argval
                    if key.argval in code.co_consts and type(key.argval) is str
                    else owner.argval
                )
            )
    if {"setattr", "update"} & {*code.co_names}:
        found.update(
            x
            for each in code.co_consts
            for x in (each if type(each) is tuple else [each])
            if type(x) is str
        )
    return found

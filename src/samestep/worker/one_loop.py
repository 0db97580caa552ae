"""The iterator of a program's `for`. It says when it is dropped, even if a variable holds it."""

import gc
import sys
import weakref
from collections.abc import Callable, Generator, Iterator
from functools import wraps
from typing import ParamSpec, TypeVar, cast

from samestep.worker.leaving.loop_end import LoopEnd
from samestep.worker.leaving.statements import Taken, how_taken
from samestep.worker.loop import second_loop

Arguments = ParamSpec("Arguments")
Item = TypeVar("Item")
_building = False


class OneLoop(Iterator[Item]):
    def __init__(self, steps: Iterator[Item]) -> None:
        self._steps, self._end = cast(Generator[Item, None, None], steps), LoopEnd.current
        self._entered = self._will_drop = self._dropped = False

    def __next__(self) -> Item:
        return self._end.next(self._steps, will_drop=self._will_drop)

    def __iter__(self) -> Iterator[Item]:
        if self._entered:
            raise second_loop()
        self._entered, held = True, self._held_by_for(how_taken(sys._getframe(1)))
        self._held = weakref.ref(held)
        return held

    def _held_by_for(self, taken: Taken) -> Iterator[Item]:
        """A generator that only the `for` refers to, so that a `break` closes it."""
        # Other wrappers may give it away, as `groupby` does to its groups.
        self._will_drop = taken is Taken.BY_FOR or (
            taken is Taken.BY_WRAPPER and enumerate in map(type, gc.get_referrers(self._held()))
        )
        try:
            yield from cast(Iterator[Item], iter(self.__next__, self))
        except GeneratorExit:
            self._drop()
            raise

    def _drop(self) -> None:
        """Call it directly from the finalizer."""
        if not self._dropped and (caller := sys._getframe(1).f_back):
            self._dropped = True
            self._end.dropped(self._steps, caller)

    def __del__(self) -> None:
        self._drop()


def one_loop(steps: Callable[Arguments, Iterator[Item]]) -> Callable[Arguments, Iterator[Item]]:
    """Decorates each function that gives a program its loop, so that it returns a `OneLoop`.

    If one such function calls another, it gets the plain generator.
    """

    @wraps(steps)
    def wrapped(*arguments: Arguments.args, **keywords: Arguments.kwargs) -> Iterator[Item]:
        global _building
        if _building:
            return steps(*arguments, **keywords)
        _building = True
        try:
            return OneLoop(steps(*arguments, **keywords))
        finally:
            _building = False

    return wrapped

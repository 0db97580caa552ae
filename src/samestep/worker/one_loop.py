"""The iterator of a program's `for`. It notices a `break`, even if a variable still holds it."""

from collections.abc import Callable, Iterator
from functools import wraps
from typing import ParamSpec, TypeVar

from samestep.core.errors import UsageError

Arguments = ParamSpec("Arguments")
Item = TypeVar("Item")


class OneLoop(Iterator[Item]):
    def __init__(self, steps: Iterator[Item]) -> None:
        self._steps = steps
        self._entered = False

    def __next__(self) -> Item:
        return next(self._steps)

    def __iter__(self) -> Iterator[Item]:
        """A generator that only the `for` refers to. A `break` closes it, and so the steps too."""
        if self._entered:
            raise second_loop()
        self._entered = True
        yield from self._steps


def one_loop(steps: Callable[Arguments, Iterator[Item]]) -> Callable[Arguments, Iterator[Item]]:
    """Decorates each function that gives a program its loop, so that it returns a `OneLoop`."""

    @wraps(steps)
    def wrapped(*arguments: Arguments.args, **keywords: Arguments.kwargs) -> Iterator[Item]:
        return OneLoop(steps(*arguments, **keywords))

    return wrapped


def second_loop() -> UsageError:
    return UsageError(
        "a job has one loop, since a restarted worker could not tell which of several to begin "
        "in. Pass `epochs` to `join`, and choose the phase by `step.number`"
    )

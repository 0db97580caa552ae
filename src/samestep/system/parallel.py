"""Blocking work on a few threads, which do not hold up the exit if a disk hangs."""

from collections import deque
from collections.abc import Callable, Iterable
from threading import Thread
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def in_threads(work: Callable[[Item], Result], items: Iterable[Item], count: int) -> list[Result]:
    """After an error no further item is begun, and it is raised once the threads have ended."""
    left = deque(enumerate(items))
    results: dict[int, Result] = {}
    errors: list[Exception] = []

    def serve() -> None:
        while not errors:
            try:
                number, item = left.popleft()
            except IndexError:
                return
            try:
                results[number] = work(item)
            except Exception as error:
                errors.append(error)

    others = [Thread(target=serve, daemon=True) for _ in range(min(count, len(left)) - 1)]
    for thread in others:
        thread.start()
    serve()
    for thread in others:
        thread.join()
    if errors:
        try:
            raise errors[0]
        finally:
            errors.clear()  # A cycle would keep the items, which may be gigabytes.
    return [results[number] for number in range(len(results))]

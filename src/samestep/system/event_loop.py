"""The event loop of a long-lived role, and its clock."""

import asyncio
import gc
import threading
import time
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

Result = TypeVar("Result")
_LONGEST_GAP_S = 0.25
_YOUNG_COLLECTIONS, _NEVER = 10, 1 << 30


def run(main: Coroutine[Any, Any, Result]) -> Result:
    """Runs `main` on a new event loop. An exception in any callback ends the process.

    A restart is safe, while going on with a half-changed state is not.
    """

    async def guarded() -> Result:
        task, errors = asyncio.current_task(), []

        def crash(_loop: object, context: dict[str, Any]) -> None:
            errors.append(context.get("exception") or RuntimeError(context["message"]))
            assert task is not None
            task.cancel()

        asyncio.get_running_loop().set_exception_handler(crash)
        try:
            return await main
        except asyncio.CancelledError:
            if errors:
                raise errors[0] from None
            raise

    gc.freeze()  # A full collection of all the imported modules would show in the slowest steps.
    return asyncio.run(guarded())


def collect_between_steps() -> None:
    """Call at each step's start. From then on, Python makes no full collection within a step.

    One would walk all that the step's keys have made, and no heartbeat could leave meanwhile.
    """
    gc.set_threshold(*gc.get_threshold()[:2], _NEVER)
    if gc.get_count()[2] > _YOUNG_COLLECTIONS:
        gc.collect()


def on_a_thread(work: Callable[[], Result]) -> asyncio.Future[Result]:
    """Unlike a pool's, this thread holds up neither other work nor the exit if a disk hangs."""
    perform, outcome = _task(work)
    threading.Thread(target=perform, daemon=True).start()
    return outcome


class SerialThread:
    """Does work in order. Unlike a pool's, this thread does not hold up the exit."""

    def __init__(self, name: str) -> None:
        self._tasks: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self.is_open = True  # Set it to False to put off `gated` work, until `open`.
        self._put_off: deque[Callable[[], None]] = deque()  # Only the thread touches it.
        (thread := threading.Thread(target=self._serve, name=name, daemon=True)).start()
        self.id = thread.native_id

    def do(self, work: Callable[[], Result], *, gated: bool = False) -> asyncio.Future[Result]:
        """Work that is put off keeps its order, and other work passes it."""
        perform, outcome = _task(work)
        self._tasks.put(partial(self._let_through, perform) if gated else perform)
        return outcome

    def open(self) -> None:
        self.is_open = True
        self._tasks.put(self._let_through)

    def _let_through(self, *more: Callable[[], None]) -> None:
        self._put_off.extend(more)
        while self._put_off and self.is_open:
            self._put_off.popleft()()

    def _serve(self) -> None:
        while True:
            self._tasks.get()()


def _task(work: Callable[[], Result]) -> tuple[Callable[[], None], asyncio.Future[Result]]:
    outcome: Future[Result] = Future()
    outcome.set_running_or_notify_cancel()

    def perform() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    return perform, asyncio.wrap_future(outcome)


class SteadyClock:
    """Seconds that this process was awake for, if it is read several times a second.

    A process that was paused must not blame others for its own absence.
    """

    def __init__(self) -> None:
        self._read_at = time.monotonic()
        self._seconds = 0.0

    def __call__(self) -> float:
        last, self._read_at = self._read_at, time.monotonic()
        self._seconds += min(self._read_at - last, _LONGEST_GAP_S)
        return self._seconds

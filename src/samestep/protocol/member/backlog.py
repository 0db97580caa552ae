"""Work that grows with a step's keys is done a little at a time, so heartbeats leave in between."""

from collections import deque
from collections.abc import Callable, Iterable

from samestep.protocol.ports import MemberPort

_TASKS_IN_A_TURN = 128

Task = Callable[[], object]


class Backlog:
    """Runs tasks in order, and at once unless there are many. `moved` hears of later progress."""

    def __init__(self, port: MemberPort, moved: Callable[[], None]) -> None:
        self._port, self._moved = port, moved
        self._tasks: deque[Task] = deque()
        self._working = False

    def add(self, tasks: Iterable[Task]) -> None:
        self._tasks += tasks
        if not self._working:
            self._work()

    def clear(self) -> None:
        self._tasks.clear()

    def _work(self) -> None:
        self._working = True
        for _ in range(_TASKS_IN_A_TURN):
            if not self._tasks:
                self._working = False
                return
            self._tasks.popleft()()
        self._moved()
        self._port.soon(self._work)

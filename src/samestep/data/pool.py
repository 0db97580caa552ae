"""Runs numbered tasks in forked processes and gives their results in order.

The standard library's pools use pickle, can hang if a process dies in the middle of a task, and can
outlive a parent that is killed. Here each process has one socket to the parent, so when either dies
the other sees the socket close.
"""

import os
import selectors
import signal
import socket
import traceback
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import suppress
from types import GenericAlias
from typing import TypeVar, cast

import msgspec

from samestep.core.errors import DataError, UsageError

T = TypeVar("T")
BACKLOG = 16
"""How many finished results, for each process, may wait for an earlier task that is slow."""
BATCH_FILES = 128
_ERRORS = (DataError, UsageError)


def in_order(
    task: Callable[[int], T],
    count: int,
    result: type[T],
    jobs: int,
    name: Callable[[int], str],
    may_crash: bool = False,
) -> Generator[T, None, None]:
    """Yields `task(0)`, `task(1)` and so on. Closing the generator kills the processes.

    A task's error is raised when its result is due. `name` says which file a task reads, for the
    message if its process dies. A task that `may_crash` never runs in the caller's process, which
    must live to report it.
    """
    if min(jobs, count) <= 1 and not may_crash:
        yield from map(task, range(count))
        return
    pipes: list[_Pipe] = []
    children = []
    try:
        for _ in range(min(jobs, count)):
            ours, theirs = map(_Pipe, socket.socketpair())
            pipes.append(ours)
            if not (child := os.fork()):
                _serve(task, theirs, pipes)
            children.append(child)
            theirs.close()
        for reply in _replies(pipes, count, name):
            body = memoryview(reply)[1:]
            if reply[0]:
                raise _ERRORS[reply[0] - 1](msgspec.msgpack.decode(body))
            yield msgspec.msgpack.decode(body, type=result)
    finally:
        for child in children:
            os.kill(child, signal.SIGKILL)
        for child in children:
            os.waitpid(child, 0)
        for pipe in pipes:
            pipe.close()


def for_files(
    task: Callable[[str], T],
    paths: Sequence[str],
    result: type[T],
    jobs: int,
    may_crash: bool = False,
) -> list[T]:
    """Runs a quick task on each file, and returns the results in order.

    Files are sent in batches. If the task `may_crash` they go one at a time, so that the error can
    name the file.
    """
    most = 1 if may_crash else BATCH_FILES
    batches = [paths[at : at + most] for at in range(0, len(paths), most)]
    results = in_order(
        lambda number: [task(path) for path in batches[number]],
        len(batches),
        cast(type[list[T]], GenericAlias(list, result)),
        jobs,
        lambda number: batches[number][0] + ("" if may_crash else " or a file after it"),
        may_crash,
    )
    return [one for batch in results for one in batch]


class _Pipe:
    """A socket that carries messages, each after its length.

    Only one message is under way at a time. So none can be left in the read buffer, where a
    selector would not see it.
    """

    def __init__(self, end: socket.socket) -> None:
        self.end = end
        end.setblocking(True)  # The program may have set a default time-out.
        self._reader = end.makefile("rb")

    def send(self, message: bytes) -> None:
        self.end.sendall(len(message).to_bytes(8) + message)

    def receive(self) -> bytes:
        return self._read(int.from_bytes(self._read(8)))

    def close(self) -> None:
        self._reader.close()
        self.end.close()

    def _read(self, size: int) -> bytes:
        if len(data := self._reader.read(size)) < size:
            raise ConnectionResetError
        return data


def _replies(pipes: list[_Pipe], count: int, name: Callable[[int], str]) -> Iterator[bytes]:
    idle, done, sent = list(pipes), dict[int, bytes](), 0
    with selectors.PollSelector() as busy:
        for turn in range(count):
            number = turn
            try:
                while turn not in done:
                    while idle and sent < min(count, turn + BACKLOG * len(pipes)):
                        pipe, number, sent = idle.pop(), sent, sent + 1
                        pipe.send(b"%d" % number)
                        busy.register(pipe.end, selectors.EVENT_READ, (pipe, number))
                    for key, _ in busy.select():
                        pipe, number = key.data
                        done[number] = pipe.receive()
                        busy.unregister(pipe.end)
                        idle.append(pipe)
            except ConnectionError:
                raise DataError(
                    f"the process that was reading {name(number)} died. If memory ran out, lower "
                    "--jobs and run the command again. Otherwise the file is probably damaged"
                ) from None
            yield done.pop(turn)


def _serve(task: Callable[[int], object], pipe: _Pipe, parents: list[_Pipe]) -> None:
    try:
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent, which ends us.
        for inherited in parents:
            inherited.close()
        with suppress(ConnectionError):  # The parent is gone.
            while True:
                pipe.send(_attempt(task, int(pipe.receive())))
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(1)  # Exit at once, since the clean-up code up the stack is the parent's to run.


def _attempt(task: Callable[[int], object], number: int) -> bytes:
    try:
        return b"\0" + msgspec.msgpack.encode(task(number))
    except _ERRORS as error:
        return bytes([1 + _ERRORS.index(type(error))]) + msgspec.msgpack.encode(str(error))

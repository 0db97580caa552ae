"""Runs numbered tasks in forked processes and gives their results in order.

The standard pools hang if a process dies in mid-task or outlive a killed parent. Here each
process has one pipe to the parent, so either side sees the other's death as the end of a file.
"""

import multiprocessing
import signal
from collections.abc import Callable, Generator, Iterator
from multiprocessing.connection import Connection, wait
from typing import TypeVar

import msgspec

from samestep.core.errors import DataError, UsageError

T = TypeVar("T")
BACKLOG = 16
"""Results for each process that may wait behind a slow task."""
_ERRORS = (DataError, UsageError)


def in_order(
    task: Callable[[int], T], count: int, result: type[T], jobs: int, name: Callable[[int], str]
) -> Generator[T, None, None]:
    """`task(0)`, `task(1)`, ... A task's error is raised in its turn. Close this to stop them."""
    if min(jobs, count) <= 1:
        yield from map(task, range(count))
        return
    context = multiprocessing.get_context("fork")
    pipes: list[Connection] = []
    processes = []
    try:
        for _ in range(min(jobs, count)):
            ours, theirs = context.Pipe()
            pipes.append(ours)
            processes.append(context.Process(target=_serve, args=(task, theirs, pipes)))
            processes[-1].start()
            theirs.close()
        for kind, body in _replies(pipes, count, name):
            if kind:
                raise _ERRORS[kind - 1](msgspec.msgpack.decode(body))
            yield msgspec.msgpack.decode(body, type=result)
    finally:
        for process in filter(lambda process: process.pid, processes):
            process.kill()
            process.join()
        for pipe in pipes:
            pipe.close()


def _replies(
    pipes: list[Connection], count: int, name: Callable[[int], str]
) -> Iterator[tuple[int, memoryview]]:
    idle, busy, done, sent = list(pipes), dict[Connection, int](), dict[int, bytes](), 0
    for turn in range(count):
        while turn not in done:
            try:
                while idle and sent < min(count, turn + BACKLOG * len(pipes)):
                    busy[pipe := idle.pop()] = sent
                    pipe.send_bytes(str(sent).encode())
                    sent += 1
                ready = wait(list(busy))
                for pipe in [pipe for pipe in busy if pipe in ready]:
                    reply = pipe.recv_bytes()
                    done[busy.pop(pipe)] = reply
                    idle.append(pipe)
            except (EOFError, OSError):
                raise DataError(
                    f"the process that was reading {name(busy[pipe])} died. If memory ran out, "
                    "lower --jobs and run the command again"
                ) from None
        reply = done.pop(turn)
        yield reply[0], memoryview(reply)[1:]


def _serve(task: Callable[[int], object], pipe: Connection, parents: list[Connection]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent, which ends us.
    for inherited in parents:
        inherited.close()
    try:
        while True:
            try:
                reply = b"\0" + msgspec.msgpack.encode(task(int(pipe.recv_bytes())))
            except _ERRORS as error:
                reply = bytes([1 + _ERRORS.index(type(error))]) + msgspec.msgpack.encode(str(error))
            pipe.send_bytes(reply)
    except (EOFError, ConnectionError):
        return  # The parent is gone.

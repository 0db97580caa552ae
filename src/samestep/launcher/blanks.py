"""Forks of the launcher that wait to become a coordinator or an agent.

A new interpreter spends half a second on imports that the launcher has made already. A blank must
be what that interpreter would be, so it is forked before the launcher has an event loop or a
connection. Whatever starts later is a new interpreter. See journal/quick-start.md.
"""

import atexit
import gc
import json
import os
import runpy
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Collection, Sequence
from contextlib import suppress
from typing import NamedTuple, NoReturn

from samestep.core.errors import Exit
from samestep.system.linux import die_with, set_command_line


class Blank(NamedTuple):
    pid: int
    link: socket.socket

    def become(self, line: list[str], streams: Sequence[int], named: dict[str, int]) -> bool:
        """False if it has died. `named` has descriptors, by the variables that tell them."""
        with suppress(ConnectionError), self.link:
            socket.send_fds(self.link, [b" "], [*streams, *named.values()])
            self.link.sendall(json.dumps([line, list(named)]).encode())
            return True
        return False


def fork_blanks(count: int, inherit: Collection[int]) -> list[Blank]:
    """None if this process has a thread, or a hook that expects to run in each new process."""
    hook = getattr(sys.modules.get("sitecustomize"), "__file__", None) or os.__file__
    if threading.active_count() > 1 or os.path.dirname(hook) != os.path.dirname(os.__file__):
        return []
    gc.freeze()  # Or each fork's first collection would copy every page.
    _flush()
    blanks, launcher = [], os.getpid()
    for _ in range(count):
        ours, theirs = socket.socketpair()
        if not (pid := os.fork()):
            _live(launcher, theirs, inherit)
        theirs.close()
        blanks.append(Blank(pid, ours))
    return blanks


def _live(launcher: int, link: socket.socket, inherit: Collection[int]) -> NoReturn:
    """It ends as Python does, but for the clean-up code up the stack, which is the launcher's."""
    code: int = Exit.BUG
    try:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        die_with(launcher)
        os.setsid()
        atexit._clear()  # One of these may delete a temporary folder that the launcher still needs.
        for each in {*map(int, os.listdir("/proc/self/fd"))} - {0, 1, 2, link.fileno(), *inherit}:
            os.closerange(each, each + 1)
        try:
            _take_role(link, inherit)
            code = 0
        except SystemExit as end:
            code = int(end.code or 0)
        threading._shutdown()  # type: ignore[attr-defined]
        atexit._run_exitfuncs()
        _flush()
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(code)


def _take_role(link: socket.socket, inherit: Collection[int]) -> None:
    with link, link.makefile("rb") as order:
        descriptors = socket.recv_fds(link, 1, 16)[1]
        if not (text := order.read()):
            return
    line, names = json.loads(text)
    for number, stream in enumerate(descriptors[:3]):
        os.dup2(stream, number)
        os.close(stream)
    os.environ.update(zip(names, map(str, descriptors[3:]), strict=True))
    if not set_command_line(line):  # People and tools tell the roles apart by it.
        for each in *descriptors[3:], *inherit:
            os.set_inheritable(each, True)
        os.execv(line[0], line)
    sys.orig_argv, sys.argv = line, line[line.index("-m") + 1 :]
    runpy.run_module("samestep", run_name="__main__")


def _flush() -> None:
    for stream in sys.stdout, sys.stderr:
        with suppress(OSError, ValueError, AttributeError):
            stream.flush()

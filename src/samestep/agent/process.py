"""Starts the agent's child processes, passes their output on, and notices when they end.

The template is a process that has imported the program's libraries, and every worker is forked from
it. A worker is orphaned on purpose, so that the agent adopts it and can see its exit. The template
may be busy with an import, so the agent never waits for a fork. The worker sends its pid later.
"""

import json
import os
import signal
import socket
import subprocess
import sys
from asyncio import AbstractEventLoop
from collections.abc import Callable
from contextlib import suppress
from importlib.resources import files

from samestep.agent.output import Relay
from samestep.device import visible
from samestep.storage import sources
from samestep.system import preloads
from samestep.system.linux import adopt_orphans, pidfd_open, tie_group
from samestep.system.log_files import LogFiles
from samestep.system.pools import with_threads

_BOOT = str(files("samestep") / "worker" / "start" / "boot.py")


class Process:
    """A subclass starts the process with `_streams` as its standard streams, and closes them."""

    def __init__(self, loop: AbstractEventLoop, kind: socket.SocketKind, logs: LogFiles) -> None:
        self.pid = 0
        self.on_exit: Callable[[int], None] = lambda code: None
        self.label: Callable[[], str] = lambda: "template"
        self.exited = loop.create_future()
        self._loop, self.logs = loop, logs
        self._input, theirs = socket.socketpair(type=kind)
        self._streams = [theirs.detach()]
        self.relays = []
        for target in 1, 2:
            source, sink = os.pipe()
            self._streams.append(sink)
            self.relays.append(Relay(source, target, lambda: self.label(), logs))

    @property
    def done(self) -> bool:
        """Whether it has exited, and all of its output has been passed on."""
        return self.exited.done() and not any(relay.is_alive() for relay in self.relays)

    def kill(self, *, show_stack: bool = False) -> None:
        self.on_exit = lambda code: None
        if self.exited.done():
            return
        if show_stack:
            os.kill(self.pid, signal.SIGUSR2)
            os.kill(self.pid, signal.SIGCONT)
            self._loop.call_later(0.2, self.kill)
        else:
            os.killpg(self.pid, signal.SIGKILL)

    def _watch(self, pid: int) -> None:
        try:
            self.pid, pidfd = pid, pidfd_open(pid)
            tie = tie_group(pid)  # Its process group must end even if the agent is killed.
        except OSError:
            self.exited.set_result(-signal.SIGKILL)  # It dies with the agent, which this ends.
            raise

        def reap() -> None:
            self._loop.remove_reader(pidfd)
            _close([pidfd, *tie])
            with suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)  # End any children that it has left behind.
            self._end(self._wait())

        self._loop.add_reader(pidfd, reap)

    def _wait(self) -> int:
        return os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])

    def _end(self, code: int) -> None:
        self._input.close()
        self.exited.set_result(code)
        self.on_exit(code)


class Template(Process):
    def __init__(
        self,
        loop: AbstractEventLoop,
        command: list[str],
        *,
        threads: int,
        source_log: int,
        logs: LogFiles,
    ) -> None:
        super().__init__(loop, socket.SOCK_SEQPACKET, logs)
        adopt_orphans()
        environment = {
            "PYTHONHASHSEED": "0",  # So that sets of strings have one order in every process.
            # Each step frees and allocates the same arrays. Keep their memory mapped.
            "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
            "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
            **visible.DEFAULTS,
            **with_threads(os.environ, threads),
            sources.VARIABLE: str(source_log),
            preloads.VARIABLE: preloads.preloaded(),
        }
        stdin, stdout, stderr = self._streams
        self._child = subprocess.Popen(
            [sys.executable, "-u", "-P", _BOOT, str(os.getpid()), *command],
            stdin=stdin,
            stdout=stdout,
            stderr=stderr,
            env=environment,
            pass_fds=[source_log],
            start_new_session=True,
        )
        _close(self._streams)
        self._watch(self._child.pid)
        self._input.setblocking(False)
        self._requests: list[list[int]] = []

    def request(self, descriptors: list[int]) -> None:
        """Asks for a fork with these descriptors, and closes them even if the template has died."""
        self._requests.append(descriptors)
        self._send()

    def _send(self) -> None:
        while self._requests:
            try:
                socket.send_fds(self._input, [b"fork"], self._requests[0])
            except BlockingIOError:
                self._loop.call_later(0.01, self._send)
                return
            except OSError:
                pass
            _close(self._requests.pop(0))

    def _wait(self) -> int:
        return self._child.wait()


class WorkerProcess(Process):
    """A worker. It waits until `begin` gives it a rank."""

    def __init__(self, loop: AbstractEventLoop, template: Template) -> None:
        super().__init__(loop, socket.SOCK_STREAM, template.logs)
        self.socket, theirs = socket.socketpair()
        self.template = template
        self._once_born: Callable[[], None] = lambda: None
        template.request([*self._streams, theirs.detach()])
        loop.add_reader(self._input, self._hear_pid)

    def begin(self, variables: dict[str, str], prepare: Callable[[int], None]) -> None:
        """Calls `prepare` with the worker's pid, and then lets it run with these variables set."""
        if not self.pid:
            self._once_born = lambda: self.begin(variables, prepare)
            return
        prepare(self.pid)
        with suppress(OSError), self._input:  # If it has died, its exit is reported anyway.
            self._input.sendall(json.dumps(variables).encode())

    def kill(self, *, show_stack: bool = False) -> None:
        if self.pid or self.exited.done():
            super().kill(show_stack=show_stack)
            return
        self.on_exit, self._once_born = lambda code: None, self.kill

    def _hear_pid(self) -> None:
        self._loop.remove_reader(self._input)
        if pid := self._input.recv(100):
            self._watch(int(pid))
            self._once_born()
        else:
            self._end(-signal.SIGKILL)


def _close(descriptors: list[int]) -> None:
    for descriptor in descriptors:
        os.close(descriptor)

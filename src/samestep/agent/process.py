"""One worker process: starting it, labelling its output, and noticing its end."""

import json
import os
import signal
import socket
import subprocess
import sys
import threading
from asyncio import AbstractEventLoop
from collections.abc import Callable
from contextlib import suppress
from importlib.resources import files
from pathlib import Path
from typing import IO

_BOOT = str(files("samestep") / "worker" / "boot.py")
_THREAD_VARIABLES = "OMP_NUM_THREADS", "MKL_NUM_THREADS", "OPENBLAS_NUM_THREADS"
_LONGEST_LINE = 1 << 16


class Process:
    """It waits, with its imports loaded if `standby`, until `begin` gives it a rank."""

    def __init__(
        self,
        loop: AbstractEventLoop,
        command: list[str],
        *,
        imports: Path,
        threads: int,
        standby: bool,
    ) -> None:
        self.on_exit: Callable[[int], None] = lambda code: None
        self.label: Callable[[], str] = lambda: "standby"
        self.socket, theirs = socket.socketpair()
        self.exited = loop.create_future()
        self._loop = loop
        environment = {
            "PYTHONHASHSEED": "0",  # Or a set of strings has another order in each process.
            # Each step frees and allocates the same arrays. Keep their memory mapped.
            "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
            "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
            **os.environ,
            **dict.fromkeys(_THREAD_VARIABLES, str(threads)),
            "SAMESTEP_AGENT_FD": str(theirs.fileno()),
            "SAMESTEP_IMPORTS": str(imports),
        }
        with theirs:
            mode = "standby" if standby else "now"
            self._child = subprocess.Popen(
                [sys.executable, "-u", "-P", _BOOT, str(os.getpid()), mode, *command],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                env=environment,
                pass_fds=[theirs.fileno()],
                start_new_session=True,
            )
        self.pid = self._child.pid
        self._pidfd = os.pidfd_open(self.pid)
        loop.add_reader(self._pidfd, self._reap)
        self.relays = [
            threading.Thread(target=self._relay, args=streams, name="output", daemon=True)
            for streams in ((self._child.stdout, 1), (self._child.stderr, 2))
        ]
        for relay in self.relays:
            relay.start()

    def begin(self, variables: dict[str, str]) -> None:
        assert self._child.stdin is not None
        with suppress(BrokenPipeError), self._child.stdin as instructions:
            instructions.write(json.dumps(variables).encode())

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

    def _reap(self) -> None:
        self._loop.remove_reader(self._pidfd)
        os.close(self._pidfd)
        with suppress(ProcessLookupError):
            os.killpg(self.pid, signal.SIGKILL)  # Whatever it started and left behind.
        code = self._child.wait()
        self.exited.set_result(code)
        self.on_exit(code)

    def _relay(self, source: IO[bytes], target: int) -> None:
        """On a thread, since whoever reads the agent's output may stop reading."""
        with source:
            while line := source.readline(_LONGEST_LINE):
                labelled = b"[%s] %s\n" % (self.label().encode(), line.removesuffix(b"\n"))
                with suppress(OSError):
                    while labelled:
                        labelled = labelled[os.write(target, labelled) :]

"""Child processes that cannot outlive their parent, however it ends.

The kernel kills each child when the parent dies. The parent also adopts its children's orphans,
so that when it ends in good order it can wait until the last of them is gone.
"""

import asyncio
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

from samestep.launcher.blanks import Blank
from samestep.storage import sources
from samestep.system import notice, unread
from samestep.system.linux import adopt_orphans, die_with


class Processes:
    """Starts and reaps children. It takes over SIGCHLD, so a program can have only one of these."""

    def __init__(
        self, stdout: int | None, stderr: int | None, inherit: Sequence[int], blanks: list[Blank]
    ) -> None:
        self._stdout, self._stderr, self._inherit, self._blanks = stdout, stderr, inherit, blanks
        self._children: dict[int, Callable[[int], None]] = {}
        # All children share one record of the program's source files as they were first read. So a
        # restarted agent runs the same program, even if the files have since been edited.
        self._source_log = sources.inherited_log()
        self.on_notice: Callable[[int], None] = lambda pid: None
        self.on_drain: Callable[[int], None] = lambda pid: None
        self.agent_ids: dict[int, int] = {}  # By pid, as each agent has told its own.
        self._notices = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        asyncio.get_running_loop().add_reader(self._notices[0], self._hear)
        adopt_orphans()
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._reap)

    def start(self, arguments: list[str], on_exit: Callable[[int], None]) -> int:
        """Runs `samestep ARGUMENTS`. `on_exit` gets its exit code, or minus its signal."""
        shared = {sources.VARIABLE: self._source_log, notice.VARIABLE: self._notices[1]}
        shared[unread.VARIABLE] = unread.own_file()
        line = [sys.executable, "-P", "-m", "samestep", *arguments]
        pid = self._use_blank(line, shared) or self._start_interpreter(line, shared)
        self._children[pid] = on_exit
        return pid

    def _use_blank(self, line: list[str], shared: dict[str, int]) -> int | None:
        if not self._blanks:
            return None
        with open(os.devnull) as nothing:
            streams = nothing.fileno(), self._stdout or 1, self._stderr or 2
            blank = self._blanks.pop(0)
            return blank.pid if blank.become(line, streams, shared) else None

    def _start_interpreter(self, line: list[str], shared: dict[str, int]) -> int:
        child = subprocess.Popen(
            line,
            stdin=subprocess.DEVNULL,
            stdout=self._stdout,
            stderr=self._stderr,
            env=os.environ | {name: str(each) for name, each in shared.items()},
            pass_fds=[*self._inherit, *shared.values()],
            start_new_session=True,  # Ctrl-C reaches the parent alone.
            preexec_fn=partial(die_with, os.getpid()),
        )
        child.returncode = 0  # `_reap` waits for it, so `subprocess` must not.
        return child.pid

    def close(self) -> None:
        """Kills every descendant, and returns when none is left. No `on_exit` is called."""
        for blank in self._blanks:
            blank.link.close()
        self._children.clear()
        asyncio.get_running_loop().remove_reader(self._notices[0])
        for descriptor in self._source_log, *self._notices:
            os.close(descriptor)
        while pids := _own_children():
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            for pid in pids:
                os.waitpid(pid, 0)

    def _hear(self) -> None:
        for pid, own_id in notice.read_notices(self._notices[0]):
            if own_id == notice.DRAIN:
                self.on_drain(pid)
            elif own_id:
                self.agent_ids[pid] = own_id
            else:
                self.on_notice(pid)

    def _reap(self) -> None:
        with suppress(ChildProcessError):
            while (found := os.waitpid(-1, os.WNOHANG))[0]:
                if on_exit := self._children.pop(found[0], None):
                    self._hear()  # Its last words come first.
                    on_exit(os.waitstatus_to_exitcode(found[1]))


def _own_children() -> list[int]:
    own, found = os.getpid(), []
    for pid in filter(str.isdecimal, os.listdir("/proc")):
        with suppress(OSError, IndexError):
            if int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1]) == own:
                found.append(int(pid))
    return found

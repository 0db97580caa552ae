"""A worker's conversation with its agent. It all happens inside the program's own calls.

The agent is heard only while the program is blocked in the library. That is also when the state is
sure to be that of the current step, so that is when it is given to those who ask.
"""

import os
import sys
import time
import traceback
from collections import deque
from functools import cache
from pathlib import Path
from typing import NoReturn

from samestep.core.entries import digest_of
from samestep.core.errors import Exit, JobFailed, UsageError
from samestep.core.evaluation import Answer, Grant
from samestep.core.messages import Farewell
from samestep.core.worker_messages import Crashing, Donate, Donation, FromWorker, Go, ToWorker
from samestep.transport import memory
from samestep.transport.channel import Channel
from samestep.transport.memory import Bytes
from samestep.transport.post import Envelope, Post
from samestep.transport.vigil import SHORT_STEP_S
from samestep.worker.own_code import is_own
from samestep.worker.state import State

_LONGEST_TEXT = 20_000


class Abandoned(BaseException):
    """Unwinds a run of the body whose slots have changed. Programs must let it pass."""


class Session:
    def __init__(self, descriptor: int) -> None:
        self.pool = memory.Pool()
        self.state: State | None = None
        self.waited_s = 0.0
        self.in_body = False  # It stays set if the body raises.
        self._channel = Channel(descriptor, Envelope[ToWorker])
        self._post = Post(private=True)
        self._put_back: deque[tuple[ToWorker, Bytes | None]] = deque()

    def queue(self, message: FromWorker, data: Bytes | None = None) -> None:
        self._channel.queue(*self._post.wrap(message, data))

    def step_took(self, seconds: float) -> None:
        """Waking up costs a fifth of a very short step, so after one, wait awake."""
        self._channel.spin_s = SHORT_STEP_S if seconds < SHORT_STEP_S else 0.0

    def flush(self) -> None:
        self._channel.flush()

    def receive(self) -> tuple[ToWorker, Bytes | None]:
        """The next message. Serves requests for the state, and raises when the job ends."""
        began = time.perf_counter()
        while True:
            message, data = self._put_back.popleft() if self._put_back else self._read()
            if isinstance(message, Donate):
                assert self.state is not None
                self.queue(Donation(message.step), self.state.snapshot(memory.allocate))
                self.flush()  # The order to finish may be here already, and nothing follows that.
            else:
                self.waited_s += time.perf_counter() - began
                return message, data

    def receive_in_run(self) -> tuple[ToWorker, Bytes | None]:
        """Like `receive`, but a new order to run abandons the current run."""
        self._channel.flush()
        self._post.tidy()  # While the agent works on what was just sent.
        message, data = self.receive()
        if isinstance(message, Go):
            self._put_back.appendleft((message, data))
            raise Abandoned
        return message, data

    def receive_reply(self, key: int) -> Grant | Answer:
        """The next word on an evaluation. All else must wait, since the state is mid-update."""
        while True:
            message, data = self._read()
            if not isinstance(message, Grant | Answer):
                self._put_back.append((message, data))
            elif message.key == key:
                return message

    def _read(self) -> tuple[ToWorker, Bytes | None]:
        envelope = self._channel.receive()
        if isinstance(envelope.message, Farewell):
            _leave(envelope.message)
        return envelope.message, self._post.unwrap(envelope, self._channel.descriptors)


@cache
def session() -> Session:
    descriptor = os.environ.pop("SAMESTEP_AGENT_FD", None)
    if descriptor is None:
        raise UsageError(
            "this program must be started by samestep: samestep run --workers 4 --dir RUN "
            + Path(sys.argv[0]).name
        )
    return Session(int(descriptor))


def report_crash(error: Exception) -> NoReturn:
    """Ends the process after an exception that the program did not catch."""
    if not isinstance(error, JobFailed):  # The agent prints that reason, once.
        frames = error.__traceback__
        while frames and frames.tb_next and frames.tb_frame.f_code.co_filename != sys.argv[0]:
            frames = frames.tb_next
        story = _sendable(traceback.format_exception(type(error), error, frames))
        line = None if session().in_body else _place_of(error)
        words = Crashing(_sendable(traceback.format_exception_only(error)), None, story, line)
        if isinstance(error, UsageError):
            words = Crashing(_sendable([str(error)]), Exit.USAGE, story)
        try:
            session().queue(words)  # The agent prints it, unless it has seen the like.
            session().flush()
        except OSError:
            print(story, file=sys.stderr)
    sys.stdout.flush()
    os._exit(Exit.FAILED)  # A thread that the program left running must not delay the recovery.


def _place_of(error: Exception) -> int:
    """A digest of the file and the number of the innermost line that is the program's own."""
    frames = traceback.walk_tb(error.__traceback__)
    own = [(frame.f_code.co_filename, line) for frame, line in frames if is_own(frame.f_code)]
    return digest_of(ascii(own[-1:]))


def _sendable(lines: list[str]) -> str:
    """Valid UTF-8 of a size that the ledger can keep. The middle of a long text says least."""
    text = "".join(lines).rstrip().encode(errors="replace").decode()
    half = _LONGEST_TEXT // 2
    return text if len(text) <= _LONGEST_TEXT else f"{text[:half]}\n[...]\n{text[-half:]}"


def _leave(farewell: Farewell) -> NoReturn:
    if farewell.code in (Exit.FINISHED, Exit.STOPPED, Exit.INTERRUPTED):
        raise SystemExit(int(farewell.code))  # What follows the loop is for a finished model.
    raise JobFailed(farewell.reason)

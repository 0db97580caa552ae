"""Looks at connections now and then, to tell a dead one from one that crosses a full link.

A connection is dead when it has had bytes to send for a whole time-out, and has delivered none.
Linux's TCP_USER_TIMEOUT cannot say so: it counts from the start of a run of losses, and so ends
connections that are delivering bytes. On a full link one connection may also lose every try, so
before its peer is blamed, new connections test the way there. See journal/full-links.md.
"""

import socket
from asyncio import AbstractEventLoop
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from samestep.transport.flow import Flow, drop_unsent, flow_of, is_connected, yield_to_losses

_LOOKS = 20  # In each time-out.
_MOST_PARDONS = 4  # Each adds half a time-out. A way may let a handshake through, and no chunk.
_FLOODING = 0.1  # A connection floods its link if it sends more than this part of its bytes twice,
_SAMPLE_BYTES = 64 << 10  # over this many at least.


@dataclass(slots=True)
class Watched:
    sock: socket.socket
    on_death: Callable[[], None]
    way: tuple[str, int] | None = None  # Where to test the way to, if anywhere.
    awaits_answer: Callable[[], bool] = bool
    _last: Flow = field(default_factory=Flow)
    _sampled: Flow = field(default_factory=Flow)
    _stuck_looks: int = 0
    _pardons: int = 0
    _tests: list[socket.socket] = field(default_factory=list)

    def look(self) -> bool:
        """Returns whether the connection is dead."""
        last, self._last = self._last, (flow := flow_of(self.sock))
        self._stop_flooding(flow)
        waiting = flow.waiting or self.awaits_answer()
        if not waiting or flow.delivered != last.delivered:
            self._stuck_looks, self._pardons = int(waiting), 0
            self.end_tests()
            return False
        self._stuck_looks += 1
        if any(map(is_connected, self._tests)):
            self._stuck_looks, self._pardons = 0, self._pardons + 1
            self.end_tests()
        elif self.way and self._stuck_looks >= _LOOKS // 2 and self._pardons < _MOST_PARDONS:
            with suppress(OSError):  # A test that cannot be made has failed.
                self._tests.append(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
                self._tests[-1].connect(self.way)
        return self._stuck_looks >= _LOOKS

    def end_tests(self) -> None:
        while self._tests:
            self._tests.pop().close()

    def _stop_flooding(self, flow: Flow) -> None:
        if (sent := flow.sent_bytes - self._sampled.sent_bytes) >= _SAMPLE_BYTES:
            if flow.resent_bytes - self._sampled.resent_bytes > _FLOODING * sent:
                yield_to_losses(self.sock)
            self._sampled = flow


class Watch:
    def __init__(self, loop: AbstractEventLoop, timeout_s: float) -> None:
        self._loop, self._period_s = loop, timeout_s / _LOOKS
        self._all: list[Watched] = []

    def add(self, watched: Watched) -> None:
        """Watches the socket until it is closed, or found dead."""
        if not self._all:
            self._loop.call_later(self._period_s, self._look)
        self._all.append(watched)

    def _look(self) -> None:
        everyone, self._all = self._all, []
        for watched in everyone:
            if watched.sock.fileno() < 0:
                watched.end_tests()
            elif watched.look():
                watched.end_tests()
                drop_unsent(watched.sock)
                watched.on_death()
            else:
                self.add(watched)

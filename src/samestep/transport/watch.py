"""Looks at connections now and then, to tell a dead one from one that crosses a full link.

A connection is dead when it has had bytes to send for a whole time-out, and has delivered none.
Linux's TCP_USER_TIMEOUT cannot say so: it counts from the start of a run of losses, and so ends
connections that are delivering bytes. On a full link one connection may also lose every try, so
before its peer is blamed, new connections test the way there, each with one full packet, since a
broken way may still pass small ones. See journal/full-links.md.
"""

import socket
from asyncio import AbstractEventLoop
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from samestep.transport.flow import (
    Flow,
    carries_full_packet,
    drop_unsent,
    flow_of,
    swap_congestion_control,
)

_LOOKS = 20  # In each time-out.
_TESTED_FROM = 4  # The way is tested when a connection has been stuck for this many looks.
_MOST_PARDONS = 7  # Each adds about a third of a time-out.
_SAMPLE_PACKETS = 64
_FLOODING = 0.1  # A connection floods its link if it sends more than this part of a sample twice.
_CALM_SAMPLES = 16  # So many in a row without a loss show that the link is no longer full.


@dataclass(slots=True)
class Watched:
    sock: socket.socket
    on_death: Callable[[], None]
    way: tuple[str, int] | None = None  # Where to test the way to, if anywhere.
    awaits_answer: Callable[[], bool] = bool
    _last: Flow = field(default_factory=Flow)
    _sampled: Flow = field(default_factory=Flow)
    _calm_samples: int = 0
    _usual_control: bytes = b""  # Set while the connection uses another.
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
        if any(map(carries_full_packet, self._tests)):
            self._stuck_looks, self._pardons = 0, self._pardons + 1
            self.end_tests()
        elif self.way and self._stuck_looks >= _TESTED_FROM and self._pardons < _MOST_PARDONS:
            with suppress(OSError):  # A test that cannot be made has failed.
                self._tests.append(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
                self._tests[-1].connect(self.way)
        return self._stuck_looks >= _LOOKS

    def end_tests(self) -> None:
        while self._tests:
            self._tests.pop().close()

    def _stop_flooding(self, flow: Flow) -> None:
        """Uses Reno while the link is full. Unlike BBR, it slows down when it loses packets."""
        sent = (flow.sent_packets - self._sampled.sent_packets) % 2**32
        resent = (flow.resent_packets - self._sampled.resent_packets) % 2**32
        if sent < _SAMPLE_PACKETS:
            return
        self._sampled, self._calm_samples = flow, 0 if resent else self._calm_samples + 1
        if resent > _FLOODING * sent and not self._usual_control:
            self._usual_control = swap_congestion_control(self.sock, b"reno")
        elif self._calm_samples >= _CALM_SAMPLES and self._usual_control:
            swap_congestion_control(self.sock, self._usual_control)
            self._usual_control = b""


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

"""Answers the clients that ask for the job's status, in a bounded share of the leader's time.

A status lists every process, so for a large job it takes milliseconds to make. A client that waits
asks again, so making one for each request would keep the leader from its heartbeats. All who are
waiting therefore share one, and the next is made only after a rest. See journal/sound-leader.md.
"""

from asyncio import AbstractEventLoop
from collections.abc import Callable
from functools import cache
from typing import cast

import msgspec

from samestep.coordinator.status import live
from samestep.core.launches import Launch
from samestep.core.messages.status import AT_THE_END, Report, Status, StatusRequest
from samestep.core.os_text import storable
from samestep.protocol.leader.leader import Leader
from samestep.transport.frames import encode_compactly
from samestep.transport.link import Link

_REST = 9  # Times as long as the last answers took.
_LONGEST_REST_S = 0.5


class Watchers:
    """`leader()` gives the job's leader, if that is this coordinator, and `shared()` its folder.

    While it `expects_run()`, the next is about to be opened, so the job does not read as over.
    """

    def __init__(
        self,
        loop: AbstractEventLoop,
        address: str,
        leader: Callable[[], Leader | None],
        shared: Callable[[], str] = str,
        *,
        expects_run: Callable[[], bool] = bool,
        entries: Callable[[], int] = int,
        launch: Callable[[], Launch | None] = lambda: None,
    ) -> None:
        self._loop, self._address, self._leader, self._shared = loop, address, leader, shared
        self._expects_run, self._entries, self._launch = expects_run, entries, launch
        self._waiting: dict[Link, StatusRequest] = {}
        self._rested_at = 0.0
        self.listeners: set[Link] = set()  # Those that have asked for a report `AT_THE_END`.

    def tell_end(self) -> None:
        """A client that polls would miss the end, since the coordinators may exit right away."""
        self._report(dict.fromkeys(self.listeners, StatusRequest(AT_THE_END, False)))

    def add(self, link: Link, request: StatusRequest) -> None:
        """Call once a majority has confirmed the lead anew, so that no answer is stale."""
        if not self._waiting:
            self._loop.call_at(self._rested_at, self._answer)
        self._waiting[link] = request

    def _answer(self) -> None:
        began_at, waiting, self._waiting = self._loop.time(), self._waiting, {}
        # A client that has yet to take its last answer gets no other.
        self._report({link: each for link, each in waiting.items() if link.queued_bytes < 1024})
        now = self._loop.time()
        self._rested_at = now + min(_REST * (now - began_at), _LONGEST_REST_S)

    def _report(self, requests: dict[Link, StatusRequest]) -> None:
        if (leader := self._leader()) is None:
            return

        @cache
        def status(with_workers: bool) -> Status:
            made = live(leader, with_workers=with_workers)
            made.checkpoint_dir = storable(self._shared())
            if made.over and self._expects_run():
                made.state, made.waiting_for = "waiting", "agents"
            encoded = msgspec.msgpack.encode(made)
            return cast(Status, msgspec.Raw(encoded))  # It goes into each report as it is.

        @cache
        def frame(request: StatusRequest) -> bytes:
            made = status(request.with_workers)
            report = Report(request.serial, self._address, made, self._entries(), self._launch())
            return encode_compactly(report)

        for link, request in requests.items():
            if not link.closed:
                link.send_frame(frame(request))
                link.flush()

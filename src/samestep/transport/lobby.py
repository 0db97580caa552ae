"""The connections that a listener has accepted, and that have yet to prove the secret.

They get a small share of the process's descriptors, and ten seconds each. When the lobby is full,
the oldest makes room, so that strangers who came first cannot keep the job's own processes out.
"""

import resource
from asyncio import AbstractEventLoop, TimerHandle

from samestep.transport.link import Link

PROOF_S = 10.0
_LEAST_STAY_S = 0.5  # A crowd of the job's own must not push each other out.
_SHARE, _MOST = 8, 4096


class Lobby:
    def __init__(self, loop: AbstractEventLoop) -> None:
        self._loop = loop
        self._places = min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _SHARE, _MOST)
        self._came_at: dict[Link, float] = {}
        self._timer: TimerHandle | None = None

    def add(self, link: Link) -> None:
        self._came_at[link] = self._loop.time()
        self._timer = self._timer or self._loop.call_later(PROOF_S, self._dismiss_late)

    def make_room(self) -> float:
        """Returns 0 if there is a place now, or else the seconds until there can be one."""
        if len(self._came_at) >= self._places:
            everyone = self._came_at.items()
            self._came_at = {link: at for link, at in everyone if not (link.proven or link.closed)}
        return self._dismiss_oldest(_LEAST_STAY_S) if len(self._came_at) >= self._places else 0

    def _dismiss_late(self) -> None:
        self._timer = None
        while self._came_at and not self._timer:
            if left_s := self._dismiss_oldest(PROOF_S):
                self._timer = self._loop.call_later(left_s, self._dismiss_late)

    def _dismiss_oldest(self, stay_s: float) -> float:
        """Returns 0, or the seconds that are left if it has yet to stay for so long."""
        link, came_at = next(iter(self._came_at.items()))
        if not (left_s := max(came_at + stay_s - self._loop.time(), 0)):
            del self._came_at[link]
            link.require_proof()
        return left_s

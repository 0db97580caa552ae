"""Passes descriptors over a Unix socket, a few at a time.

Linux counts those that are on their way, for all of a user's processes together, against the
sender's limit on open files. So a peer that does not read must not be sent many. The user's other
programs count too, and a refusal lasts only until someone has read.
"""

import errno
import fcntl
import resource
import socket
import termios
from collections.abc import Sequence

RETRY_S = 0.001
"""How long to wait when there is no room, since no event says that there is again."""

MOST_AT_ONCE = 250  # Linux allows 253.
_EMPTY = bytes(4)


class Rights:
    def __init__(self, sock: socket.socket) -> None:
        self._socket, self._unread = sock, 0
        # The manual gives an agent six descriptors for each worker.
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self.window = min(max(limit // 1024, 2), MOST_AT_ONCE)

    def send(self, buffers: Sequence[bytes | memoryview], descriptors: list[int]) -> int:
        """Sends at most `window` descriptors. Returns the bytes sent, which is 0 with no room."""
        if self._unread + len(descriptors) > self.window:
            if fcntl.ioctl(self._socket, termios.TIOCOUTQ, _EMPTY) != _EMPTY:
                return 0
            self._unread = 0
        try:
            sent = socket.send_fds(self._socket, buffers, descriptors)
        except OSError as error:
            if error.errno != errno.ETOOMANYREFS:
                raise
            return 0
        self._unread += len(descriptors)
        return sent

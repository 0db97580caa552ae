"""A host runs one `launch` for each job, and a job's ports are its own.

A second job with the same hosts and ports would find the first one's leader there, and its agents
would pass for spares. So it is refused before it writes or starts anything.
"""

import errno
import os
import socket
import struct
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import count

from samestep.core.entries import digest_of
from samestep.core.errors import UsageError
from samestep.transport.tcp import split_address

_PATIENCE_S = 3.0  # The processes of a run that was killed take a moment to exit.
_PEER = struct.Struct("iII")


@contextmanager
def occupy(host: str, addresses: Sequence[str], own: Sequence[int]) -> Iterator[None]:
    """`own` are the indexes in `addresses` of the coordinators that this host will run."""
    remedy = "Stop that job, or give this one another --port on every host"
    with socket.socket(socket.AF_UNIX) as mark:
        name = f"\0samestep-launch-{digest_of((host, addresses[0])):x}"
        refusal = f"{host} already runs a launch for the job at {addresses[0]}. {remedy}"
        next(number for number in count() if _take(mark, f"{name}-{number}", refusal))
        for address in (addresses[number] for number in own):
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                refusal = f"cannot listen on {address}, as another job may be using it. {remedy}"
                _bind(probe, split_address(address), refusal)
        yield


def _take(mark: socket.socket, name: str, refusal: str) -> bool:
    """Anyone may take such a name. Returns False if it is held, but not by this user's launch."""
    is_strangers = False
    while _is_taken(mark, name):
        if is_strangers:
            return False
        with socket.socket(socket.AF_UNIX) as probe:
            probe.settimeout(_PATIENCE_S)
            is_strangers = bool(probe.connect_ex(name)) or _peers_user(probe) != os.geteuid()
            if not is_strangers:
                try:
                    probe.recv(1)  # Nobody accepts the call, and it fails when the holder exits.
                except TimeoutError:
                    raise UsageError(refusal) from None
                except ConnectionError:
                    pass
    with suppress(OSError):
        mark.listen(socket.SOMAXCONN)
    return True


def _peers_user(probe: socket.socket) -> int:
    _, user, _ = _PEER.unpack(probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size))
    return int(user)


def _bind(holder: socket.socket, address: tuple[str, int], refusal: str) -> None:
    give_up = time.monotonic() + _PATIENCE_S
    while _is_taken(holder, address):
        if time.monotonic() >= give_up:
            raise UsageError(refusal)
        time.sleep(0.05)


def _is_taken(holder: socket.socket, address: str | tuple[str, int]) -> bool:
    """Binds it if it can. Any other trouble with an address is for its coordinator to report."""
    try:
        holder.bind(address)
    except OSError as error:
        return error.errno == errno.EADDRINUSE
    return False

"""A host runs one `launch` for each job, and a job's ports are its own.

A second job with the same hosts and ports would find the first one's leader there, and its agents
would pass for spares. So it is refused before it writes or starts anything.
"""

import errno
import socket
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from samestep.core.entries import digest_of
from samestep.core.errors import UsageError
from samestep.transport.tcp import split_address

_PATIENCE_S = 3.0  # The processes of a run that was killed take a moment to exit.


@contextmanager
def occupy(host: str, addresses: Sequence[str], own: Sequence[int]) -> Iterator[None]:
    """`own` are the indexes in `addresses` of the coordinators that this host will run."""
    remedy = "Stop that job, or give this one another --port on every host"
    with socket.socket(socket.AF_UNIX) as mark:
        name = f"\0samestep-launch-{digest_of((host, addresses[0])):x}"
        _bind(mark, name, f"{host} already runs a launch for the job at {addresses[0]}. {remedy}")
        for address in (addresses[number] for number in own):
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                refusal = f"cannot listen on {address}, as another job may be using it. {remedy}"
                _bind(probe, split_address(address), refusal)
        yield


def _bind(holder: socket.socket, address: str | tuple[str, int], refusal: str) -> None:
    """Any other trouble with an address is left for its coordinator to report."""
    give_up = time.monotonic() + _PATIENCE_S
    while True:
        try:
            return holder.bind(address)
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                return
            if time.monotonic() >= give_up:
                raise UsageError(refusal) from None
            time.sleep(0.05)

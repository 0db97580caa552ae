"""What the kernel knows of a connection's sending, and the options that steer it."""

import socket
import struct
from contextlib import suppress
from functools import cache
from typing import NamedTuple

# Of Linux's `struct tcp_info`: unacked, rtt, total_retrans, bytes_acked, notsent_bytes, min_rtt,
# data_segs_out, busy_time, rwnd_limited and delivered.
_TCP_INFO = struct.Struct("=24xI40xI28xI16xQ16xII4xI8xQQ8xI")
_NO_ROUND_TRIP = 2**32 - 1
_TCP_RTO_MAX_MS = 44


class Flow(NamedTuple):
    waiting: bool = False  # Whether some byte has yet to be acknowledged.
    acknowledged_bytes: int = 0
    delivered: int = 0  # It rises with every packet that arrives, even one after a gap.
    sent_packets: int = 0  # This and the next start again at 2**32.
    resent_packets: int = 0
    round_trip_s: float = 0.0  # The shortest of late, so it leaves out the time in queues.
    wire_s: float = 0.0  # How long bytes have waited for the network, and not for the peer to read.
    delay_s: float = 0.0  # The usual round trip of late, with the time in queues.


def flow_of(sock: socket.socket) -> Flow:
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    fields = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
    unacked, usual_us, resent, acked, unsent, least_us, sent, busy_us, unread_us, packets = fields
    times_s = least_us % _NO_ROUND_TRIP / 1e6, (busy_us - unread_us) / 1e6, usual_us / 1e6
    return Flow(bool(unacked or unsent), acked, acked + packets, sent, resent, *times_s)


def carries_full_packet(sock: socket.socket) -> bool:
    """Whether a new connection has delivered a packet of the largest size. It sends one first."""
    with suppress(OSError):
        flow = flow_of(sock)
        if flow.acknowledged_bytes > 1:  # Its opening counts as one.
            return True
        if not flow.waiting:
            sock.send(bytes(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)))
    return False


def leaves_host(sock: socket.socket) -> bool:
    with suppress(OSError):
        return bool(sock.getpeername()[0] != sock.getsockname()[0])
    return False


def retry_steadily(sock: socket.socket) -> None:
    """Stops the pauses between a lost packet's tries from doubling past two seconds."""
    with suppress(OSError):  # It came with Linux 6.15. Before that, a full link costs more time.
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 2000)


def swap_congestion_control(sock: socket.socket, name: bytes) -> bytes:
    """Returns the name of the algorithm that the connection had."""
    former = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
    with suppress(OSError):  # A route may lock its algorithm.
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
    return former


def limit_in_flight(sock: socket.socket, size: int) -> None:
    """Lets at most `size` bytes be unacknowledged, unless the system allows no buffer so large."""
    if size <= _largest_buffer():
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, size // 2)  # Linux doubles it.


@cache
def _largest_buffer() -> int:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 29)
        return probe.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)


def drop_unsent(sock: socket.socket) -> None:
    """Makes closing reset the connection. Otherwise the kernel would go on sending what it has."""
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

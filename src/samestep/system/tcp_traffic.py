"""The bytes that each TCP connection has carried, as `ss --info` shows them.

Linux leaves `send` and `recv` out of a process's own counts.
"""

import os
import socket
import struct
from collections.abc import Iterator
from contextlib import suppress

_NETLINK_SOCK_DIAG, _BY_FAMILY, _DUMP, _INFO = 4, 20, 0x301, 2
_CONNECTED = sum(1 << state for state in (1, 4, 5, 8))  # Open in one direction at least.
_REQUEST = struct.Struct("=IHH8xBBBxI48x")  # nlmsghdr and inet_diag_req_v2.
_HEADER, _ATTRIBUTE = struct.Struct("=IH"), struct.Struct("=HH")  # A length and a type.
_INODE = struct.Struct("=84xI")  # nlmsghdr and inet_diag_msg, which attributes follow.
_COUNTS = struct.Struct("=124xQQ")  # An attribute with tcp_info: bytes acknowledged and received.


def carried() -> dict[str, int]:
    """By what a descriptor of the socket links to. Empty where the kernel does not tell."""
    counts = {}
    # A dump can pass over a socket if others close meanwhile, so each is made twice.
    for family in (socket.AF_INET, socket.AF_INET6) * 2:
        with suppress(OSError, struct.error):
            for message in _dump(family):
                counts[f"socket:[{_INODE.unpack_from(message)[0]}]"] = _count(message)
    return counts


def opened_by(pid: int) -> Iterator[str]:
    """What each descriptor of the process links to."""
    with suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with suppress(FileNotFoundError):
                yield os.readlink(f"/proc/{pid}/fd/{descriptor}")


def _dump(family: int) -> Iterator[bytes]:
    query = family, socket.IPPROTO_TCP, 1 << (_INFO - 1), _CONNECTED
    kind = socket.SOCK_RAW | socket.SOCK_NONBLOCK  # The kernel answers within each call.
    with socket.socket(socket.AF_NETLINK, kind, _NETLINK_SOCK_DIAG) as link:
        link.send(_REQUEST.pack(_REQUEST.size, _BY_FAMILY, _DUMP, *query))
        while data := link.recv(1 << 16):
            at = 0
            while at < len(data):
                size, what = _HEADER.unpack_from(data, at)
                if what != _BY_FAMILY:  # The end, or an error.
                    return
                yield data[at : at + size]
                at += _aligned(size)


def _count(message: bytes) -> int:
    at = _INODE.size
    while at < len(message):
        size, what = _ATTRIBUTE.unpack_from(message, at)
        if what == _INFO:
            return int(sum(_COUNTS.unpack_from(message, at)))
        at += _aligned(size)
    return 0


def _aligned(size: int) -> int:
    return max(4, (size + 3) & ~3)

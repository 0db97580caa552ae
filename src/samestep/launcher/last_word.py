"""Tells a program that started its own job why the job has ended.

Its agent says so too, and the program reads only the first. But a job can end with no agent alive.
"""

import socket
from contextlib import suppress

from samestep.core.errors import Exit
from samestep.core.messages.agents import ExitOrder
from samestep.transport.array_lender import Envelope
from samestep.transport.frames import encode


def tell_caller(descriptor: int, code: Exit, reason: str) -> None:
    with socket.socket(fileno=descriptor) as link, suppress(OSError):
        link.send(encode(Envelope(ExitOrder(code, reason))), socket.MSG_DONTWAIT)

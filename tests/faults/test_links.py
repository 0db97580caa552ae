"""A fault that is too narrow to aim at a whole job, so it is aimed at one link."""

import asyncio
import select
import socket

from samestep.transport.frames import encode
from samestep.transport.link import Link


def test_a_reset_behind_unread_frames_still_closes_the_link():
    ours, theirs = socket.socketpair()
    ours.send(b"closing with this unread makes a reset")
    frames = [f"{number:1000}" for number in range(50)]  # More than one read takes.
    theirs.sendall(b"".join(map(encode, frames)))
    theirs.close()
    poller = select.poll()
    poller.register(ours)
    assert poller.poll()[0][1] & select.POLLERR

    async def main():
        loop, heard = asyncio.get_running_loop(), []
        closed = loop.create_future()
        link = Link(
            loop,
            ours,
            str,
            lambda _link, message, _payload: heard.append(message),
            lambda _link, reason: closed.set_result(reason),
        )
        await asyncio.wait_for(closed, 20)
        assert link.closed
        return heard

    assert asyncio.run(main()) == frames

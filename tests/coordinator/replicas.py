"""Real replicas on loopback, each with the listening socket that a coordinator would give it."""

import asyncio
from contextlib import ExitStack

from samestep.coordinator.replica import Replica
from samestep.launcher.local import reserve_port
from samestep.protocol.consensus import Message
from samestep.transport.tcp import Endpoint

SECRET = b"the secret of the ledger's tests"
_PORTS = ExitStack()


def free_addresses(count):
    """They stay reserved, so that no other test takes one while its replica is down."""
    return sorted(reserve_port(_PORTS) for _ in range(count))


class Served:
    """A replica, its server and its listener."""

    def __init__(self, me, coordinators, folder):
        self.entries, self.terms, self.leading = [], [], False
        self._loop = asyncio.get_running_loop()
        self._senders = {}
        self.replica = Replica(
            self._loop,
            me=me,
            coordinators=coordinators,
            folder=folder,
            secret=SECRET,
            listener=self,
        )
        self._server = Endpoint(self._loop, SECRET, Message, self._receive, self._closed).listen(me)

    def learned(self, index, payload):
        assert index == len(self.entries)
        self.entries.append(payload)

    def lead(self, term):
        self.leading = True
        self.terms.append(term)

    def follow(self):
        self.leading = False

    def close(self):
        self.replica.close()
        self._loop.remove_reader(self._server.fileno())
        self._server.close()
        for link in self._senders:
            link.close()

    def _receive(self, link, message, _payload):
        self._senders[link] = message.sender
        self.replica.receive(message)

    def _closed(self, link, _reason):
        if link in self._senders:
            self.replica.peer_closed(self._senders.pop(link))


async def until(condition, limit_s=30):
    async with asyncio.timeout(limit_s):
        while not (result := condition()):
            await asyncio.sleep(0.002)
    return result

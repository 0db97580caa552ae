"""A leader that is busy with its agents is not taken for a dead one."""

import asyncio
import time
from contextlib import ExitStack, closing

import pytest
from replicas import SECRET, free_addresses, until

from samestep.coordinator.main import Coordinator
from samestep.core.messages.agents import StopRequest
from samestep.protocol.consensus import TICK_S, PeerStatus
from samestep.storage.rollback_guard import remove_note


@pytest.mark.parametrize("work", ["sending", "receiving"])
def test_the_peers_hear_from_it_throughout_one_long_turn_of_its_loop(tmp_path, work, monkeypatch):
    async def main(stack):
        loop, addresses, sent = asyncio.get_running_loop(), free_addresses(2), []
        busy, _ = (
            stack.enter_context(closing(Coordinator(loop, it, addresses, tmp_path / it, SECRET)))
            for it in addresses
        )
        for address in addresses:
            stack.callback(remove_note, address)
        await until(lambda: busy.replica._node.peers.reachable)
        monkeypatch.setattr(busy.replica, "send", lambda _, message: sent.append(message))
        monkeypatch.setattr(busy, "_leader", None)
        for _ in range(5):
            time.sleep(2 * TICK_S)
            if work == "sending":
                busy.send(0, StopRequest())
            else:
                busy._receive(None, StopRequest(), None)
        stack.close()
        return sent

    with ExitStack() as stack:
        assert sum(isinstance(message, PeerStatus) for message in asyncio.run(main(stack))) == 5

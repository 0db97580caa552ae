"""A take-up that is cut short, at any block, still ends in its marker."""

import asyncio

import pytest

from samestep.coordinator.shared_history import SharedFolder, SharedHistory
from samestep.core import entries
from samestep.protocol.consensus.lineage import digests_of
from samestep.protocol.consensus.log import BLOCK_ENTRIES, fill_block
from samestep.protocol.history import History
from samestep.storage.archive import Archive


class MortalLedger:
    """Its leader is lost after each block that it has stored."""

    def __init__(self):
        self.payloads = []

    @property
    def learned(self):
        return len(self.payloads)

    def digest_of_first(self, count):
        return digests_of(self.payloads)[count]

    def read_range(self, start, stop):
        return list(enumerate(self.payloads[start:stop], start))

    def append(self, page):
        self.payloads += fill_block(page)
        raise InterruptedError


@pytest.mark.parametrize("length", [1, BLOCK_ENTRIES - 1, BLOCK_ENTRIES, BLOCK_ENTRIES + 1])
def test_a_history_without_a_halt_is_marked(tmp_path, length):
    history = [entries.encode(entries.Resize(number, 1)) for number in range(length)]
    Archive(tmp_path).create(history)
    shared, ledger = SharedFolder(tmp_path, ["a:1"], tmp_path, remembered=False), MortalLedger()
    while ledger.learned < length:
        with pytest.raises(InterruptedError):
            asyncio.run(SharedHistory(shared, History(), ledger).take_up(ledger.append, bool))
    assert ledger.payloads == [*history, entries.encode(entries.TakeUp())]

"""An archivist whose ledger is a list."""

import asyncio

from samestep.coordinator.archivist import Archivist
from samestep.protocol.consensus.lineage import settled_digests


class Keeper:
    def __init__(self, folder, payloads, **options):
        self._payloads, self._digests = payloads, settled_digests([*payloads, b""])
        self.learned = len(payloads)
        self._archivist = Archivist(folder, self, job=lambda: 1, **options)

    def digest_of_first(self, count):
        return self._digests[count]

    def read_range(self, start, stop):
        return list(enumerate(self._payloads[start:stop], start))

    def save(self, *counts, audited=True):
        async def main():
            for count in counts or [self.learned]:
                self.learned = count
                await self._archivist.save(count, audited=audited)

        asyncio.run(main())

    def missing(self):
        async def main():
            return await self._archivist.missing() if await self._archivist.is_ahead() else []

        return asyncio.run(main())

"""What it costs to extend the ledger's shared copy after each of 400 checkpoints."""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from samestep.coordinator.archivist import Archivist
from samestep.protocol.consensus.lineage import settled_digests

ENTRY, ENTRIES_PER_SAVE, SAVES = bytes(130), 300, 400


async def main(folder):
    digests = settled_digests([ENTRY] * (ENTRIES_PER_SAVE * SAVES + 1))
    ledger = SimpleNamespace(
        learned=0,
        digest_of_first=digests.__getitem__,
        read_range=lambda start, stop: [(at, ENTRY) for at in range(start, stop)],
    )
    archivist = Archivist(folder, ledger, job=lambda: 1)
    sizes, times_ms, written, rewritten, most_files = {}, [], 0, 0, 0
    for _ in range(SAVES):
        ledger.learned += ENTRIES_PER_SAVE
        began = time.perf_counter()
        await archivist.save(ledger.learned, audited=True)
        times_ms.append((time.perf_counter() - began) * 1e3)
        old, sizes = sizes, {path: path.stat().st_size for path in folder.glob("history/*")}
        written += sum(size for path, size in sizes.items() if path not in old)
        rewritten += sum(sizes.values())
        most_files = max(most_files, len(sizes))
    print(f"{written / 1e6:.0f} MB in at most {most_files} files; whole: {rewritten / 1e6:.0f} MB")
    print(f"median {statistics.median(times_ms):.0f} ms, longest {max(times_ms):.0f} ms")


with tempfile.TemporaryDirectory() as name:
    asyncio.run(main(Path(name)))

"""Commit latency of the real ledger with one thing changed at a time.

Run: PYTHONPATH=tests/ledger python journal/experiments/ledger_variants.py --entries 0 --dir FOLDER
"""

from contextlib import nullcontext
from unittest.mock import patch

import measure

from samestep.coordinator import replica
from samestep.storage import ledger

check = ledger.Ledger._check


def pages_of(size):
    def checked(self, database, coordinators):
        database.execute(f"PRAGMA page_size = {size}")
        database.execute("PRAGMA journal_mode = WAL")  # Fixes the page size.
        return check(self, database, coordinators)

    return patch.object(ledger.Ledger, "_check", checked)


def sync_on_the_loop():
    return patch.object(replica._Disk, "write", lambda self, write: self._sync([write]))


VARIANTS = {
    "as shipped": nullcontext,
    "1 KiB pages": lambda: pages_of(1024),
    "2 KiB pages": lambda: pages_of(2048),
    "4 KiB pages": lambda: pages_of(4096),
    "sync on the loop": sync_on_the_loop,
}

if __name__ == "__main__":
    for _ in range(3):
        for name, variant in VARIANTS.items():
            print(f"{name:18}", end="", flush=True)
            with variant():
                measure.main()

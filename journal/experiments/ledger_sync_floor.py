"""What the disk allows: three processes start a synced write together, and two must finish.

Run: python journal/experiments/ledger_sync_floor.py FOLDER
"""

import mmap
import multiprocessing
import os
import sqlite3
import statistics
import sys
import tempfile
import time

ROUNDS, PERIOD_S = 800, 0.0015


def plain_file(path, flags=0):
    with open(path, "wb") as file:
        file.write(bytes(4096 * ROUNDS))
        os.fsync(file.fileno())
    descriptor, page = os.open(path, os.O_WRONLY | flags), mmap.mmap(-1, 4096)

    def write(number):
        os.pwrite(descriptor, page, 4096 * number)
        if not flags:
            os.fdatasync(descriptor)

    return write


def sqlite(path, page_size=4096, head=True):
    database = sqlite3.connect(path, isolation_level=None)
    database.executescript(
        f"PRAGMA page_size = {page_size}; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
        "PRAGMA wal_autocheckpoint = 256; CREATE TABLE head (n); INSERT INTO head VALUES (-1);"
        "CREATE TABLE entries (n INTEGER PRIMARY KEY, payload)"
    )

    def write(number):
        database.execute("BEGIN")
        database.execute("INSERT INTO entries VALUES (?, ?)", (number, bytes(100)))
        if head:
            database.execute("UPDATE head SET n = ?", (number,))
        database.execute("COMMIT")

    return write


WAYS = {
    "file, fdatasync": plain_file,
    "file, O_DIRECT and O_DSYNC": lambda path: plain_file(path, os.O_DIRECT | os.O_DSYNC),
    "SQLite, entry and head": sqlite,
    "SQLite, entry only": lambda path: sqlite(path, head=False),
    "SQLite, entry and head, 1 KiB pages": lambda path: sqlite(path, 1024),
}


def measure(way, path, begin):
    write, spent = WAYS[way](path), []
    for number in range(ROUNDS):
        time.sleep(max(0, begin + number * PERIOD_S - time.monotonic()))
        started = time.perf_counter()
        write(number)
        spent.append(time.perf_counter() - started)
    return spent


if __name__ == "__main__":
    for way in WAYS:
        medians = []
        for writers in 1, 2, 3:
            with tempfile.TemporaryDirectory(dir=sys.argv[1]) as root, multiprocessing.Pool(3) as p:
                begin = time.monotonic() + 0.2
                runs = p.starmap(measure, [(way, f"{root}/{n}", begin) for n in range(writers)], 1)
            majority = [sorted(each)[writers // 2] for each in zip(*runs, strict=True)]
            medians.append(f"{writers} writing: {1000 * statistics.median(majority):.2f} ms")
        print(f"{way:38}", *medians, sep="   ")

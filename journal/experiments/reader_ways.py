"""Other ways to read shuffled records, beside the reader's batched pread.

Run on a manifest that benchmarks/data/reads.py made: python reader_ways.py MANIFEST
"""

import mmap
import os
import sys
import threading
import time
from pathlib import Path

import numpy as np

from samestep.data import reader
from samestep.data._records import checksum
from samestep.data.manifest import Manifest, holding, starts
from samestep.data.reader import Reader
from samestep.data.table import ENTRY, HEADER

reader.MAX_TABLE_BYTES = 0  # As at full size, where the table stays on disk.
manifest = Manifest.load(sys.argv[1])
files = manifest.sources[0].files
firsts = starts(files.entries)
descriptors = [os.open(files.stored(file), os.O_RDONLY) for file in range(len(files.paths))]
table = os.open(files.table, os.O_RDONLY)
maps = [mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) for descriptor in descriptors]
mapped_table = np.memmap(files.table, ENTRY, "r", len(HEADER))


def python_pread(ids):
    records = []
    for record, file in zip(ids.tolist(), holding(firsts, ids).tolist(), strict=True):
        offset, length, crc = np.frombuffer(os.pread(table, 16, 16 + 16 * record), ENTRY).item()
        records.append(os.pread(descriptors[file], length, offset))
        assert checksum(records[-1]) == crc
    return records


def mapped(ids):
    records = []
    pairs = zip(holding(firsts, ids).tolist(), mapped_table[ids].tolist(), strict=True)
    for file, (offset, length, crc) in pairs:
        records.append(maps[file][offset : offset + length])
        assert checksum(records[-1]) == crc
    return records


def resident_megabytes():
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE / 1e6


batches = np.random.default_rng(0).permutation(manifest.records)[:200_000].reshape(100, -1)
for way in (python_pread, Reader(manifest).fetch, mapped):
    before, start = resident_megabytes(), time.process_time()
    for batch in batches:
        kept = way(batch)
    rate = batches.size / (time.process_time() - start)
    print(f"{way.__name__}: {rate:,.0f} records/s, {resident_megabytes() - before:,.0f} MB more")


def beside_python(way, batch):
    """As a prefetch thread runs: while the program's own thread is busy in Python."""
    thread, start = threading.Thread(target=way, args=(batch,)), time.perf_counter()
    thread.start()
    while thread.is_alive():
        pass
    return len(batch) / (time.perf_counter() - start)


for way in (python_pread, Reader(manifest).fetch):
    rate = beside_python(way, batches[:5].ravel())
    print(f"{way.__name__}, beside a busy thread: {rate:,.0f} records/s")

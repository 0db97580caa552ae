"""Grain's side of the data benchmarks. It runs under a Python that has grain and array_record."""

import sys
import time
from itertools import islice
from pathlib import Path

import corpora
import grain
from array_record.python.array_record_module import ArrayRecordWriter


def ids():
    corpora.use_one_core()
    shuffled = grain.MapDataset.range(corpora.TARGET_RECORDS).shuffle(seed=7)
    return 50_000 / corpora.seconds(lambda: [shuffled[at] for at in range(50_000)])


def convert(source, target):
    """The same records in the same files, stored as Grain advises for random access."""
    Path(target).mkdir()
    for path in sorted(Path(source).iterdir()):
        if records := path.read_bytes().splitlines():
            writer = ArrayRecordWriter(f"{target}/{path.stem}", "group_size:1,uncompressed")
            for record in records:
                writer.write(record)
            writer.close()
    return 0


def read(folder, count, threads):
    """Records a second, by plain indexing (`threads` 0) or through Grain's prefetch threads."""
    source = grain.sources.ArrayRecordDataSource(sorted(map(str, Path(folder).iterdir())))
    shuffled, count = grain.MapDataset.source(source).shuffle(seed=7), int(count)
    corpora.use_one_core()
    if int(threads):
        records = iter(shuffled.to_iter_dataset(grain.ReadOptions(num_threads=int(threads))))
    else:
        records = map(shuffled.__getitem__, range(len(shuffled)))
    for _ in islice(records, count // 4):
        pass
    start = time.perf_counter()
    return sum(1 for _ in islice(records, count)) / (time.perf_counter() - start)


if __name__ == "__main__":
    print({"ids": ids, "convert": convert, "read": read}[sys.argv[1]](*sys.argv[2:]))

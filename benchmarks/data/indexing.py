"""How fast JSON Lines is indexed: validated, checksummed, and saved with its manifest."""

import argparse
import shutil
from pathlib import Path

import corpora

from samestep.data.index import build


def cases():
    """Name, records, files, texts, whether to escape, and the numbers of processes to try."""
    code, cjk = corpora.documents(1900), corpora.documents(650)
    cjk = ["".join(chr(0x4E00 + ord(c)) if c.isalpha() else c for c in text) for text in cjk]
    yield "2 KB of source code, one file", 2_000_000, 1, code, False, (1, 2, 4, 8, 16)
    yield "2 KB, 48,000 files", 1_000_000, corpora.TARGET_FILES, code, False, (1, 8)
    yield "CJK as UTF-8", 700_000, 1, cjk, False, (1,)
    yield "CJK as escapes", 400_000, 1, cjk, True, (1,)
    yield "130-byte lines", 8_000_000, 1, corpora.documents(100), False, (1,)


def measure(data, all_jobs):
    size, output = sum(path.stat().st_size for path in data.iterdir()), data.with_suffix(".json")
    corpora.evict(data)
    cold = corpora.seconds(lambda: build([data], output, jobs=all_jobs[-1]), 1)
    yield f"cold on {all_jobs[-1]}: {size / cold / 1e9:.2f}"
    for jobs in all_jobs:
        warm = corpora.seconds(lambda jobs=jobs: build([data], output, jobs=jobs), 3)
        yield f"warm on {jobs}: {size / warm / 1e9:.2f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for 4 GB of scratch files")
    scratch = parser.parse_args().folder / "indexing"
    for name, records, files, texts, escape, all_jobs in cases():
        corpora.write_jsonl(scratch / "data", corpora.uneven(records, files), texts, escape)
        try:
            print(f"{name}, GB/s:", ", ".join(measure(scratch / "data", all_jobs)), flush=True)
        finally:
            shutil.rmtree(scratch)


if __name__ == "__main__":
    main()

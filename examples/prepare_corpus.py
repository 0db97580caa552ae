"""Copy Python's own library sources into a folder, as a corpus that every machine can make.

The files run from a few bytes to hundreds of kilobytes. With --tokens each becomes a file of
uint16 tokens, one for each byte, in the layout that nanoGPT uses. With --jsonl each becomes a line
of one JSON Lines file.
"""

import argparse
import json
import sysconfig
from pathlib import Path

import numpy as np

# Installed packages differ from machine to machine, and the tests hold broken text on purpose.
SKIPPED = {"site-packages", "dist-packages", "test", "tests", "idle_test"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    form = parser.add_mutually_exclusive_group()
    form.add_argument("--tokens", action="store_true", help="write .bin files, not .txt")
    form.add_argument("--jsonl", action="store_true", help="write sources.jsonl, not .txt files")
    args = parser.parse_args()

    library = Path(sysconfig.get_path("stdlib"))
    sources = [path.relative_to(library) for path in library.rglob("*.py")]
    sources = sorted(path for path in sources if SKIPPED.isdisjoint(path.parts))
    args.folder.mkdir(parents=True, exist_ok=True)
    if args.jsonl:
        texts = ((library / source).read_text("utf-8") for source in sources)
        lines = "".join(json.dumps({"text": text}) + "\n" for text in texts)
        (args.folder / "sources.jsonl").write_text(lines)
        print(f"wrote {len(sources)} documents to {args.folder}")
        return
    for source in sources:
        text = (library / source).read_bytes()
        name = ".".join(source.with_suffix("").parts)
        if args.tokens:
            np.frombuffer(text, np.uint8).astype("<u2").tofile(args.folder / f"{name}.bin")
        else:
            (args.folder / f"{name}.txt").write_bytes(text)
    print(f"wrote {len(sources)} files to {args.folder}")


if __name__ == "__main__":
    main()

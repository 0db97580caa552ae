"""How often stricter rules for splits and copies would stop an ordinary corpus.

Each folder of Python's library, tests included, stands for a corpus of titled text files.
"""

import re
import sysconfig
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from samestep.core.errors import UsageError
from samestep.data.discovery import discover
from samestep.data.discovery.splits import WORDS

HELD_OUT = {word for word, split in WORDS.items() if split != "train"}


def any_word(files):
    marks = {not HELD_OUT.isdisjoint(re.split(r"[-._ 0-9]", file.stem)) for file in files}
    return len(marks) > 1


def any_equal_content(files):
    return max(Counter(filter(None, map(Path.read_bytes, files))).values(), default=0) > 1


def chosen(files):
    with tempfile.TemporaryDirectory() as folder:
        for file in files:
            Path(folder, f"{file.stem}.txt").write_bytes(file.read_bytes())
        try:
            discover([folder], format=None, include=(), exclude=(), jobs=1)
        except UsageError:
            return True
    return False


folders = defaultdict(list)
for path in Path(sysconfig.get_path("stdlib")).rglob("*.py"):
    if "site-packages" not in path.parts:
        folders[path.parent].append(path)
corpora = [files for files in folders.values() if len(files) > 1]
for rule in (any_word, any_equal_content, chosen):
    print(f"{rule.__name__}: stops {sum(map(rule, corpora))} of {len(corpora)}")

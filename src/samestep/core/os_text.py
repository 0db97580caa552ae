"""Paths and arguments, which need not be UTF-8, as text that messages and files can hold.

Python gives each stray byte as a lone surrogate. It is spelled out here behind a NUL, which no path
or argument has. So valid text stays as it is.
"""

import re


def storable(text: str) -> str:
    return re.sub("[\udc80-\udcff]", lambda found: f"\0\\x{ord(found[0]) - 0xDC00:x}", text)


def as_given(stored: str) -> str:
    return re.sub(r"\0\\x([89a-f][0-9a-f])", lambda found: chr(0xDC00 + int(found[1], 16)), stored)

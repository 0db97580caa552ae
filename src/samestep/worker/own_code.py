"""Tells the program's own code from that of Python, of installed libraries and of samestep."""

import sys
import sysconfig
from functools import cache
from pathlib import Path
from types import CodeType

_NOT_OWN = Path(sysconfig.get_path("stdlib")), Path(__file__).parents[1]


def is_own(code: CodeType) -> bool:
    return _is_own_file(code.co_filename)


@cache
def _is_own_file(name: str) -> bool:
    if name == sys.argv[0]:
        return True
    path = Path(name)
    # Names such as <string> are those of generated or frozen code.
    if name.startswith("<") or {"site-packages", "dist-packages"} & set(path.parts):
        return False
    return not any(path.is_relative_to(folder) for folder in _NOT_OWN)

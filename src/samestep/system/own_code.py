"""Tells the program's own code from that of Python, of installed libraries and of samestep.

An editable install counts as the program's own, since it is there to be edited.
"""

import re
import sysconfig
from functools import cache
from pathlib import Path
from types import CodeType

_NOT_OWN = Path(sysconfig.get_path("stdlib")), Path(__file__).parents[1]
# Inductor's cache may lie anywhere, even beside the script. It names each module by its hash.
_GENERATED = re.compile(r"/([a-z2-7]{2})/c\1[a-z2-7]{49}\.py$")
_script, _script_path = "", Path()


def name_script(path: str) -> None:
    """The script is the program's own wherever it lies. Call this before the program begins."""
    global _script, _script_path
    _script, _script_path = path, Path(path).resolve()


def is_own(code: CodeType) -> bool:
    return is_own_file(code.co_filename)


@cache
def is_own_file(name: str) -> bool:
    # Names such as <string> are those of generated or frozen code.
    is_generated = name.startswith("<") or _GENERATED.search(name)
    return name == _script or not (is_generated or _holds_libraries(Path(name).parent))


@cache
def _holds_libraries(folder: Path) -> bool:
    if folder in _NOT_OWN or folder.name in ("site-packages", "dist-packages"):
        return True
    if folder != folder.parent and _holds_libraries(folder.parent):
        return True
    # `pip install --target` leaves `.dist-info` folders beside the packages.
    return not _script_path.is_relative_to(folder) and any(folder.glob("*.dist-info"))

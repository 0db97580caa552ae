"""The libraries that stand in front of libc in a worker. This imports only the standard library."""

import os
from functools import cache
from importlib.util import find_spec

VARIABLE = "LD_PRELOAD"
_NAMES = "_opens", "_kept"


@cache
def preloaded() -> str:
    """The variable's value for a worker. The user's libraries come first, as sanitizers must."""
    paths = [os.environ.get(VARIABLE)]
    for path in map(path_of, _NAMES):
        is_cut = {" ", ":"} & set(path)  # The loader would cut it there.
        paths.append(f"/proc/{os.getpid()}/fd/{os.open(path, os.O_RDONLY)}" if is_cut else path)
    return ":".join(filter(None, paths))


def hide_from_children() -> None:
    """Undoes `preloaded` in a worker's environment."""
    if users := ":".join(os.environ.pop(VARIABLE, "").split(":")[: -len(_NAMES)]):
        os.environ[VARIABLE] = users


def path_of(name: str) -> str:
    spec = find_spec(f"samestep.system.{name}")
    assert spec is not None and spec.origin is not None, "samestep's C modules are not built"
    return spec.origin

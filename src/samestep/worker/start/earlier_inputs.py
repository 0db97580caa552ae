"""In a rerun, has Python's `open` give what the job read from a file that has changed since.

Any other way to read it finds the file as it is, and `Files` then notes an edit as usual.
This module imports only the standard library.
"""

import builtins
import io
import os
from functools import wraps
from typing import Any

from samestep.storage.sources import Sources
from samestep.system.linux import memfd_create


def serve(sources: Sources) -> None:
    plain = io.open

    @wraps(plain)
    def open_earlier(file: Any, mode: str = "r", *rest: Any, **keywords: Any) -> Any:
        path = "" if isinstance(file, int) else os.path.abspath(os.fsdecode(file))
        if path not in sources.earlier or path in sources.written or set(mode) - set("rbt"):
            return plain(file, mode, *rest, **keywords)
        with plain(memfd_create("input"), "wb", buffering=0) as copy:
            copy.write(sources.earlier[path])
            opened = plain(f"/proc/self/fd/{copy.fileno()}", mode, *rest, **keywords)
        binary: Any = getattr(opened, "buffer", opened)
        getattr(binary, "raw", binary).name = os.fspath(file)
        return opened

    for module in builtins, io:
        vars(module)["open"] = open_earlier

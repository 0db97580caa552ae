"""Has Python's `open` give what the job read from a file that has changed since.

Any other way to read it finds the file as it is, and `Files` then notes an edit as usual.
This module imports only the standard library.
"""

import builtins
import io
import os
from collections.abc import Callable
from functools import wraps
from typing import Any

from samestep.system.linux import memfd_create


def serve(content_of: Callable[[str], bytes | None]) -> Callable[[], None]:
    """`content_of` gets an absolute path. Returns a function that ends this."""
    plain = io.open

    @wraps(plain)
    def open_earlier(file: Any, mode: str = "r", *rest: Any, **keywords: Any) -> Any:
        path = "" if isinstance(file, int) else os.path.abspath(os.fsdecode(file))
        if set(mode) - set("rbt") or (content := content_of(path)) is None:
            return plain(file, mode, *rest, **keywords)
        with plain(memfd_create("input"), "wb", buffering=0) as copy:
            copy.write(content)
            opened = plain(f"/proc/self/fd/{copy.fileno()}", mode, *rest, **keywords)
        binary: Any = getattr(opened, "buffer", opened)
        getattr(binary, "raw", binary).name = os.fspath(file)
        return opened

    def swap(old: object, new: object) -> None:
        for module in builtins, io:
            if module.open is old:
                vars(module)["open"] = new

    swap(plain, open_earlier)
    return lambda: swap(open_earlier, plain)

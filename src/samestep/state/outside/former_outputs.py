"""Refuses a write to a restored path that a pass made for another output, before it happens.

It hears Python's own calls, and the native writers of weights. A job may delete its own files.
"""

import os
from typing import Any

from samestep.core.errors import UsageError
from samestep.state.outside.former_paths import FormerPath
from samestep.state.outside.frames import running_frames
from samestep.system import audit
from samestep.system.own_code import is_own


class FormerOutputs:
    def __init__(self, paths: dict[str, FormerPath]) -> None:
        self._paths = {os.path.abspath(text): (text, each) for text, each in paths.items()}

    def watch(self) -> None:
        if self._paths:
            audit.listen(
                ("open", "os.rename", "os.remove", "shutil.rmtree", audit.NATIVE_WRITE), self._hear
            )

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        match event, arguments:
            case "open", (path, _, flags) if flags & os.O_ACCMODE:
                self._check(path)
            case audit.NATIVE_WRITE, (path,):
                self._check(path, is_native=True)
            case "os.remove" | "shutil.rmtree", (path, -1 | None):
                self._check(path, deletes=True)
            case "os.rename", (old, new, -1, -1):
                self._check(old, deletes=True)
                self._check(new)

    def _check(self, given: object, *, deletes: bool = False, is_native: bool = False) -> None:
        if not isinstance(given, str | bytes | os.PathLike):
            return
        path = os.path.abspath(os.fsdecode(given))
        for former, (text, (name, setting, is_parents)) in self._paths.items():
            own = os.path.abspath(setting)  # The new output may lie in the former one.
            if not _is_in(path, former) or (_is_in(path, own) and _is_in(own, former)):
                continue
            if (is_parents or not deletes) and (is_native or not _is_samesteps_write()):
                raise UsageError(
                    f"`{name}` holds {text!r}, which a pass made from a setting that is now "
                    f"{setting!r}, so the program may not change {path}. Give `--recover origin` "
                    "to make that path again, or give the former setting"
                )


def _is_in(path: str, folder: str) -> bool:
    return f"{path}/".startswith(f"{folder}/")


def _is_samesteps_write() -> bool:
    for frame in reversed(running_frames()):
        if is_own(frame.f_code):
            break
        name = str(frame.f_globals.get("__name__"))
        if name.startswith("samestep.") and name not in (
            __name__,
            audit.__name__,
        ):
            return True
    return False

"""Refuses a write to a restored path that a pass made for another output, before it happens.

It hears Python's own calls, and the native writers of weights. A job may delete its own files.
A command does not show whether it reads a path or writes it, so none may be given such a path.
"""

import os
import re
from typing import Any, NoReturn

from samestep.core.errors import UsageError
from samestep.state.outside.former_paths import FormerPath
from samestep.state.outside.frames import running_frames
from samestep.system import audit
from samestep.system.own_code import is_own

_COMMANDS = "os.system", "os.posix_spawn", "subprocess.Popen"
# It begins a word, or follows a short option or the current folder.
_PATH_IN_A_COMMAND = r"(?:(?<![\w./-])(?:-\w|\./|//)?|(?<=PWD/)|(?<=pwd\)/))((?:{})[\w./-]*)"


class FormerOutputs:
    def __init__(self, paths: dict[str, FormerPath]) -> None:
        self._paths = {os.path.abspath(text): (text, each) for text, each in paths.items()}

    def watch(self) -> None:
        if self._paths:
            audit.listen(
                ("open", "os.rename", "os.remove", "shutil.rmtree", audit.NATIVE_WRITE), self._hear
            )
            audit.listen(_COMMANDS, self._hear_command)

    def _hear_command(self, _: str, arguments: tuple[Any, ...]) -> None:
        """Its words, its folder and its environment may each have the path."""
        todo: list[Any] = [*arguments, *os.environ.values()]
        for each in todo:
            if isinstance(each, dict | list | tuple):
                todo += each.values() if isinstance(each, dict) else each
        words = "\0".join(os.fsdecode(x) for x in todo if isinstance(x, str | bytes | os.PathLike))
        for former, (text, found) in self._paths.items():
            spellings = "|".join(map(re.escape, (former, os.path.normpath(text))))
            paths = re.findall(_PATH_IN_A_COMMAND.format(spellings), words)
            if any(_is_of(os.path.abspath(x), former, found) for x in paths):
                _refuse(text, found, "give it to a command, which might write there")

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
        for former, (text, found) in self._paths.items():
            is_changed = _is_of(path, former, found) and (found.is_parents or not deletes)
            if is_changed and (is_native or not _is_samesteps_write()):
                _refuse(text, found, f"change {path}")


def _is_of(path: str, former: str, found: FormerPath) -> bool:
    own = os.path.abspath(found.setting)  # The new output may lie in the former one.
    return _is_in(path, former) and not (_is_in(path, own) and _is_in(own, former))


def _refuse(text: str, found: FormerPath, act: str) -> NoReturn:
    raise UsageError(
        f"`{found.name}` holds {text!r}, which a pass made from a setting that is now "
        f"{found.setting!r}, so the program may not {act}. Give `--recover origin` "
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

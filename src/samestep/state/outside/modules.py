"""The program's own modules. Each is searched, even if no variable leads to it."""

import sys
import weakref
from collections.abc import Callable
from contextlib import suppress
from importlib import import_module
from importlib.machinery import ModuleSpec
from importlib.util import find_spec
from itertools import accumulate
from types import ModuleType
from typing import Any

from samestep.state.outside.parts.base import Kind, Parts
from samestep.state.outside.saved import Saved
from samestep.system.own_code import is_own_file

ROOT = "modules"


def own_modules() -> dict[str, ModuleType]:
    found = ((name, x) for name, x in list(sys.modules.items()) if type(x) is ModuleType)
    files = ((name, x, vars(x).get("__file__")) for name, x in found)
    return {name: x for name, x, file in files if type(file) is str and is_own_file(file)}


class Modules(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts(passages=dict(sorted(own_modules().items())))


def import_own(name: str) -> None:
    """Imports what a pass of the saver had. If that fails, its data has no place, and is named."""
    with suppress(Exception):
        for each in accumulate(name.split("."), "{}.{}".format):
            if each not in sys.modules:
                if not (spec := find_spec(each)) or (spec.origin and not _is_own(spec)):
                    return
                import_module(each)


def _is_own(spec: ModuleSpec) -> bool:
    return spec.has_location and is_own_file(str(spec.origin))


class ImportWatch:
    """Tells of each such module once its import has ended, before any other code can change it."""

    def __init__(self, method: Callable[[str, ModuleType], None]) -> None:
        self._method = weakref.WeakMethod(method)
        sys.meta_path[:] = [self, *(x for x in sys.meta_path if type(x) is not ImportWatch)]

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if self not in sys.meta_path or not self._method():
            return None
        rest = sys.meta_path[sys.meta_path.index(self) + 1 :]
        specs = (x.find_spec(name, path, target) for x in rest if hasattr(x, "find_spec"))
        spec = next(filter(None, specs), None)
        if spec and _is_own(spec) and getattr(spec.loader, "name", None) == name:
            self._follow(name, spec.loader)  # That loader serves no other module.
        return spec

    def _follow(self, name: str, loader: Any) -> None:
        run = loader.exec_module

        def exec_module(module: ModuleType) -> None:
            del loader.exec_module
            run(module)
            if tell := self._method():
                tell(name, module)

        loader.exec_module = exec_module

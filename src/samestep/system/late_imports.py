"""Acts on a library at the moment when the program imports it, if it ever does."""

import sys
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

_waiting: dict[str, Callable[[], AbstractContextManager[None]]] = {}


def around_import(name: str, manager: Callable[[], AbstractContextManager[None]]) -> None:
    """This module, which has not been imported yet, will run inside `manager()`."""
    _waiting[name] = manager
    if _Finder not in sys.meta_path:
        sys.meta_path.insert(0, _Finder)


class _Finder:
    @classmethod
    def find_spec(
        cls, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name not in _waiting:
            return None
        rest = sys.meta_path[sys.meta_path.index(cls) + 1 :]  # An earlier one may be asking this.
        specs = (each.find_spec(name, path, target) for each in rest)
        if (spec := next(filter(None, specs), None)) is None or spec.loader is None:
            return spec
        loader: Any = spec.loader
        run = loader.exec_module

        def exec_module(module: ModuleType) -> None:
            vars(loader).pop("exec_module", None)
            with _waiting[name]():
                run(module)

        loader.exec_module = exec_module
        return spec

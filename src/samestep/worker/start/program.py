"""Runs the user's program as it was when the job started, whatever is on disk by now.

The script and each of the program's own modules come from `Files`. They are compiled afresh,
since a .pyc file may be of another version. This module imports only the standard library.
"""

import ast
import builtins
import linecache
import os
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import decode_source, spec_from_file_location
from pathlib import Path
from types import CodeType, ModuleType
from typing import ClassVar

from samestep.storage.sources import Sources
from samestep.system.own_code import is_own_file, name_script
from samestep.worker.start.files import Files
from samestep.worker.start.patches import Patches
from samestep.worker.start.unported import Unported


class Program:
    running: ClassVar["Program | None"] = None

    def __init__(self, command: list[str], sources: Sources) -> None:
        """Prepares this process for the program, and runs none of it."""
        self.command, self.directory, script = tuple(command), os.getcwd(), command[0]
        self._calls = Patches()
        self.link: int | None = None  # The descriptor of the link to the agent.
        self.former_files = ""  # The agent's folder for them.
        self._script, self.sources = script, sources
        self._path = os.path.abspath(script)
        self._loaded: set[tuple[str, str]] = set()
        name_script(script)
        try:
            self.statements = ast.parse(sources.read("__main__", self._path)).body
        except (OSError, SyntaxError, ValueError):  # `run` will hit the same error, and report it.
            self.statements = []
        self._package = _set_search_path(Path(script).resolve().parent, self.statements)
        self.files = Files(sources, self._path, self._package, command[1:])
        self.unported = Unported(self._calls, self.files.reached_sources)
        if self.statements:
            self.files.copy()

    def run(self) -> None:
        Program.running = self
        self._take_over_imports()
        self.files.watch(self._calls)
        self._calls.apply()
        main = sys.modules["__main__"] = ModuleType("__main__")
        vars(main).update(
            __file__=self._path, __package__=self._package or None, __builtins__=builtins
        )
        if self._package:  # `multiprocessing` imports it by this name in the processes it spawns.
            main.__spec__ = ModuleSpec(f"{self._package}.{Path(self._path).stem}", None)
        code = self._compile("__main__", self._script)
        self.unported.note_loaded("__main__", code)
        exec(code, vars(main))

    def find_spec(
        self, name: str, folders: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        """Finds a module where it was first read, though it may since have been moved."""
        for path in self.sources.paths(name):
            file = Path(path)
            place = file.parent if file.name == "__init__.py" else file.with_suffix("")
            searched = [os.path.abspath(each) for each in folders or sys.path]
            if place.name == name.rpartition(".")[2] and str(place.parent) in searched:
                earlier = PathFinder.find_spec(name, searched[: searched.index(str(place.parent))])
                if earlier is None or earlier.origin is None:
                    return spec_from_file_location(name, path)
        return None

    def _take_over_imports(self) -> None:
        """Makes imports of the program's own modules read from `Files`.

        It patches the loader's class, so that it also covers modules that are loaded by path.
        """
        from_disk = SourceFileLoader.get_code

        def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
            path = os.fspath(loader.path)
            code = self._compile(name, path) if is_own_file(path) else from_disk(loader, name)
            self.unported.note_loaded(name, code)
            self._calls.apply()
            return code

        SourceFileLoader.get_code = get_code  # type: ignore[method-assign, assignment]
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)

    def _compile(self, name: str, file: str) -> CodeType:
        path = os.path.abspath(file)
        if (name, path) in self._loaded:  # A reload asks for what is on disk now.
            source = Path(path).read_bytes()
        else:
            source = self.files.read(name, path)
        self._loaded.add((name, path))
        code = compile(source, file, "exec", dont_inherit=True)
        # Tracebacks, and compilers such as TorchScript that call `inspect`, read these lines.
        lines = [f"{line}\n" for line in decode_source(source).removesuffix("\n").split("\n")]
        linecache.cache[file] = linecache.cache[path] = len(source), None, lines, path
        return code


def _set_search_path(folder: Path, script: list[ast.stmt]) -> str:
    """Sets up `sys.path` for the script, and returns the package that it runs in, or "".

    It runs in a package only if it has a relative import.
    """
    levels = max((each.level for each in script if isinstance(each, ast.ImportFrom)), default=0)
    root = folder
    while root != root.parent and (
        len(folder.relative_to(root).parts) < levels or os.path.exists(root / "__init__.py")
    ):
        root = root.parent
    if levels:
        sys.path.insert(0, str(root))  # As `python -m` would there.
        return ".".join(folder.relative_to(root).parts)
    sys.path.insert(0, str(folder))
    if root != folder:
        # The script may import its own package by name. At the end of the path, this hides nothing.
        sys.path.append(str(root))
    return ""

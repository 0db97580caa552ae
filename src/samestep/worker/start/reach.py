"""The program's own modules that its script may come to import, found without running any of it.

This module imports only the standard library.
"""

import ast
import os
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from itertools import islice
from warnings import catch_warnings

from samestep.system.own_code import is_own_file

_MOST_BYTES = 4 << 20  # An editable install of a large library would take a minute to parse.
_MOST_ENTRIES = 200


def modules_reached(
    script: bytes, package: str, read: Callable[[str, str], bytes], further: Sequence[str] = ()
) -> dict[str, str]:
    """Each module's file. `read` is given a module and its file, and `package` is the script's.

    A module that is not on `sys.path` is looked for in the `further` folders.
    """
    found: dict[str, str] = {}
    wanted, size = list(_imports(script, package)), 0
    folders = {"": list(further)}  # Where each package that has been looked for has its parts.
    for name in wanted:
        if name in folders or size > _MOST_BYTES:
            continue
        path, folders[name] = _find(name, folders)
        if path is not None:
            with suppress(OSError):
                source, found[name] = read(name, path), path
                size += len(source)
                wanted += _imports(source, name if folders[name] else name.rpartition(".")[0])
    return found


def neighbours(modules: dict[str, str]) -> Iterator[tuple[str, str]]:
    """The modules that lie beside these, which a program may import by a computed name."""
    packages = {
        os.path.dirname(path): name if path.endswith("/__init__.py") else name.rpartition(".")[0]
        for name, path in modules.items()
    }
    size = 0
    for folder, package in packages.items():
        with suppress(OSError), os.scandir(folder) as entries:
            for entry in entries:
                if entry.name.endswith(".py") and entry.name != "__init__.py" and entry.is_file():
                    if (size := size + entry.stat().st_size) > _MOST_BYTES:
                        return
                    yield f"{package}.{entry.name[:-3]}".lstrip("."), entry.path


def folders_around(script: str) -> list[str]:
    """The folders that a program is likely to add to `sys.path`."""
    roots = dict.fromkeys([home := os.path.dirname(script), os.getcwd(), os.path.dirname(home)])
    found = list(roots)
    for root in roots:
        with suppress(OSError), os.scandir(root) as entries:
            found += (x.path for x in islice(entries, _MOST_ENTRIES) if x.is_dir())
    return found


def _find(name: str, folders: dict[str, list[str]]) -> tuple[str | None, list[str]]:
    """The module's file and a package's folders, if they are the program's own."""
    parent, _, last = name.rpartition(".")
    specs = (each.find_spec(name, None) for each in sys.meta_path if _is_plain(each))
    if not parent and (spec := next(filter(None, specs), None)):
        if spec.origin and not (spec.has_location and is_own_file(spec.origin)):
            return None, []
        path = os.path.abspath(spec.origin) if spec.origin and spec.origin[-3:] == ".py" else None
        inner = map(os.path.abspath, spec.submodule_search_locations or ())
        return path, [each for each in inner if is_own_file(f"{each}/__init__.py")]
    places = [os.path.join(folder, last) for folder in folders.get(parent, ())]
    for place in places:
        if os.path.isfile(f"{place}/__init__.py"):
            return f"{place}/__init__.py", [place]
        if os.path.isfile(f"{place}.py"):
            return f"{place}.py", []
    return None, list(filter(os.path.isdir, places))


def _is_plain(finder: object) -> bool:
    """Whether it is Python's, samestep's or an editable install's. Others may run modules."""
    return getattr(finder, "__module__", "").startswith(("_frozen", "__editable__", "samestep."))


@cache
def _imports(source: bytes, package: str) -> list[str]:
    """Every name that the source imports anywhere, each after its parents."""
    try:
        with catch_warnings(action="ignore"):
            nodes = list(ast.walk(ast.parse(source)))
    except (SyntaxError, ValueError, RecursionError):
        return []
    names = [name.split(".") for node in nodes for name in _imported_by(node, package)]
    parents = (".".join(parts[: count + 1]) for parts in names for count in range(len(parts)))
    return [name for name in parents if all(map(str.isidentifier, name.split(".")))]


def _imported_by(node: ast.AST, package: str) -> list[str]:
    match node:
        case ast.Import(names=names):
            return [alias.name for alias in names]
        case ast.ImportFrom(module=module, names=names, level=level):
            base = package.rsplit(".", level - 1)[0] if level else ""
            return [".".join(filter(None, [base, module, alias.name])) for alias in names]
        case ast.Call(func=function, args=[ast.Constant(value=str(name)), *_]):
            called = getattr(function, "attr", None) or getattr(function, "id", None)
            return [name] if called in ("import_module", "__import__") else []
    return []

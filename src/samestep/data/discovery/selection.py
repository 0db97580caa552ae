"""The files that the user's paths and patterns reach, as discovery narrows them down.

A choice is the set of files that one `--include` pattern matches in one of the user's folders, or
all of that folder's files if there is no pattern. The files of one choice must belong together. Two
choices may differ in kind, since the user has asked for each of them.
"""

import os
import re
import shlex
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from typing import NoReturn

from samestep.core.errors import DataError, UsageError
from samestep.data.manifest import StrPath, is_manifest

INDEX_SUFFIX = ".samestep"
SHOWN_PARTS = 4


class Selection:
    def __init__(
        self, paths: Sequence[StrPath], include: Sequence[str], exclude: Sequence[str]
    ) -> None:
        self.named, self.folders = _resolve(paths)
        self.root = os.path.commonpath([*self.folders, *map(os.path.dirname, self.named)])
        self.has_patterns = bool(include)
        self.left_out: dict[str, str] = {}
        self._statuses: dict[str, os.stat_result | None] = {}
        listings = {folder: set(_walk(folder, ())) - self.named for folder in self.folders}
        self.listed = set[str]().union(*listings.values())
        """The files that were found in folders, and have not been left out so far."""
        self._choices = [
            (folder, self._matching(files, glob) if glob else files)
            for folder, files in listings.items()
            for glob in include or [""]
        ]
        self.leave_out(self.listed.difference(*self.choices), "by --include")
        for glob in exclude:
            self.leave_out(self._matching(self.listed, glob), "by --exclude")
        for glob in (*include, *exclude):
            self._refuse_near_miss(glob)

    @property
    def files(self) -> set[str]:
        return self.named | self.listed

    @property
    def choices(self) -> list[set[str]]:
        return [choice for _, choice in self.choices_by_folder]

    @property
    def choices_by_folder(self) -> list[tuple[str, set[str]]]:
        return [(folder, choice & self.listed) for folder, choice in self._choices]

    def leave_out(self, paths: Iterable[str], reason: str) -> None:
        """Leave these files out of the corpus, apart from any that the user has named."""
        dropped = self.listed.intersection(paths)
        self.listed -= dropped
        self.left_out.update(dict.fromkeys(dropped, reason))

    def forget(self, paths: Iterable[str]) -> None:
        """Drop files that are read along with the data, and so are neither data nor left out."""
        for path in list(paths):
            self.named.discard(path)
            self.listed.discard(path)
            self.left_out.pop(path, None)

    def relative(self, path: str) -> str:
        return path.removeprefix(self.root).lstrip(os.sep)

    def status(self, path: str) -> os.stat_result | None:
        """None for a file that cannot be reached. If it is data, reading it reports why."""
        if path not in self._statuses:
            try:
                self._statuses[path] = os.stat(path)
            except OSError:
                self._statuses[path] = None
        return self._statuses[path]

    def size(self, path: str) -> int:
        return status.st_size if (status := self.status(path)) else 0

    def ask_to_choose(
        self, cause: str, parts: Mapping[str, Collection[str]], *, is_guess: bool = False
    ) -> NoReturn:
        """Stop, because these named sets of files should not be joined unless the user says so."""
        sizes = {name: sum(map(self.size, paths)) for name, paths in parts.items()}
        names = sorted(parts, key=lambda name: ("train" not in name, -sizes[name], name))
        lines = [f"{self.root} holds {cause}:"]
        for name in names[:SHOWN_PARTS]:
            first, *others = in_order(parts[name])
            more = f" and {len(others):,} more" if others else ""
            lines.append(f"  {name}: {self.relative(first)}{more}")
        if names[SHOWN_PARTS:]:
            lines.append(f"  and {len(names) - SHOWN_PARTS:,} more")
        glob = self._glob_for(set(parts[names[0]]))
        example = f", as in --include {shlex.quote(glob)}" if glob else ""
        lines.append(
            f"Choose with --include or --exclude{example}. To join them on purpose, name each "
            "file or folder, or give --include once for each" + ", or pass --as-is" * is_guess
        )
        raise UsageError("\n".join(lines))

    def _glob_for(self, wanted: set[str]) -> str | None:
        """A pattern that takes these files and no others, if there is a simple one."""
        path = self.relative(min(wanted))
        ending = os.path.splitext(path)[1]
        starts = [word.end() for word in re.finditer(r"\w+\W", path)]
        words = re.findall(r"[^\W\d_]+", path)
        globs = [f"{path[:end]}*{ending}" for end in starts if path[end - 1 :] != ending]
        globs += [path, *(f"{at}{word}*{ending}" for word in words for at in ("*", "*/*"))]
        everything = self.listed | set(self.left_out)
        return next((glob for glob in globs if self._matching(everything, glob) == wanted), None)

    def _matching(self, paths: Collection[str], glob: str) -> set[str]:
        """A path is matched within each named folder, and within the one that they all share."""
        if "/" not in glob:
            return {path for path in paths if fnmatchcase(os.path.basename(path), glob)}
        return {
            path
            for top in {os.path.join(folder, "") for folder in (self.root, *self.folders)}
            for path in paths
            if path.startswith(top) and fnmatchcase(path[len(top) :], glob.removeprefix("./"))
        }

    def _refuse_near_miss(self, glob: str) -> None:
        """A pattern may match nothing, unless it names a folder or starts from another place."""
        if self._matching(everything := self.listed | set(self.left_out), glob):
            return
        tail = glob.removeprefix("./").rstrip("/")
        places = [f"{self.root}*/{tail}", *([os.path.abspath(tail)] if "/" in glob else [])]
        readings = [place + below for place in places for below in ("", "/*")]
        if meant := [path for path in everything if any(fnmatchcase(path, r) for r in readings)]:
            raise UsageError(
                f"the pattern {shlex.quote(glob)} matches no file in {self.root}. For files such "
                f"as {self.relative(min(meant))}, give a pattern for that whole path"
            )


def in_order(paths: Iterable[str]) -> list[str]:
    return sorted(paths, key=lambda path: path.split(os.sep))


def _resolve(paths: Sequence[StrPath]) -> tuple[set[str], list[str]]:
    """The files and the folders among `paths`."""
    if not paths:
        raise UsageError("name the files or folders to index")
    files, folders = set[str](), []
    for path in paths:
        if os.path.isdir(path):
            folders.append(os.path.realpath(path))
        elif os.path.lexists(path):
            folder, name = os.path.split(path)  # A link keeps its own name, which has the ending.
            files.add(os.path.join(os.path.realpath(folder), name))
        else:
            raise DataError(f"cannot index {path}: there is no such file or folder")
    return files, folders


def _walk(folder: str, above: tuple[str, ...]) -> Iterator[str]:
    if (real := os.path.realpath(folder)) in above:
        return  # A link back up the tree.
    try:
        entries = list(os.scandir(folder))
    except OSError as error:
        raise DataError(f"cannot list {folder}: {error.strerror}") from None
    for entry in entries:
        if entry.name.startswith(".") or entry.name.endswith(INDEX_SUFFIX):
            continue
        if entry.is_dir():
            yield from _walk(entry.path, (*above, real))
        elif not (entry.name.endswith(".json") and is_manifest(entry.path)):
            yield entry.path

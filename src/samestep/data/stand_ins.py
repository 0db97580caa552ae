"""Lets indexing treat a store's objects as files, without downloading them.

A scratch folder gets a sparse file of the right name and size for each object, and a true copy of
those that describe the others. So discovery has one set of rules for disks and stores. Whatever
reads a corpus's content to index it must use `opened`, which leads from a stand-in to its object.
"""

import io
import os
import posixpath
import re
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from shutil import copyfileobj
from tempfile import TemporaryDirectory

from samestep.core.errors import DataError, UsageError, trying_to
from samestep.system.stores import Listed, RangeFile, Url

_LEAST_READ, _MOST_READ = 64 << 10, 8 << 20
_REQUESTS_AT_ONCE = 16
_objects: dict[str, Listed] = {}  # By the path of its stand-in.


def opened(path: str, buffering: int = io.DEFAULT_BUFFER_SIZE) -> io.BufferedReader:
    if (listed := _objects.get(path)) is None:
        return io.BufferedReader(io.FileIO(path), buffering)
    return io.BufferedReader(RangeFile(listed.size, _ReadAhead(listed.url).read), buffering)


def stands_in(path: str) -> bool:
    return path in _objects


def version_of(path: str, status: os.stat_result) -> tuple[object, ...]:
    """It changes with the content, and is the same in the next run otherwise."""
    if listed := _objects.get(path):
        return str(listed.url), listed.size, listed.version
    return path, status.st_size, status.st_mtime_ns, status.st_ctime_ns


class _ReadAhead:
    """Each request that goes on from the last one, or nearly, is twice as long."""

    def __init__(self, url: Url) -> None:
        self._url, self._start, self._held = url, 0, b""

    def read(self, start: int, stop: int) -> bytes:
        held = len(self._held)
        if not 0 <= start - self._start < held:
            goes_on = 0 <= start - self._start < 2 * held
            ahead = max(min(2 * held, _MOST_READ) * goes_on, _LEAST_READ)
            self._start, self._held = start, self._url.read_range(start, max(stop, start + ahead))
        return self._held[start - self._start : stop - self._start]


class StandIns:
    def __init__(self, scratch: str, named: Sequence[Url], metadata: Collection[str]) -> None:
        self._named, self._metadata = named, metadata
        self._scratch = os.path.join(os.path.realpath(scratch), "")
        self._scheme = named[0].text.partition("://")[0]
        self._listed = self._list()
        self.paths = [self._path(url) for url in named]

    def url_in(self, text: str) -> str:
        """With the path of each stand-in replaced by its object's URL."""
        return text.replace(self._scratch, f"{self._scheme}://")

    def require_unchanged(self, paths: Sequence[str]) -> None:
        now = self._list()
        if path := next((x for x in paths if now.get(x) != self._listed[x]), None):
            raise DataError(f"cannot index {path}: it is still being written. Wait for that to end")

    def make(self) -> None:
        _objects.update(self._listed)
        with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as threads:
            list(threads.map(self._make, self._listed))

    def _make(self, path: str) -> None:
        listed, file = self._listed[path], Path(path)
        is_metadata = any(name in self._metadata for name in (file.name, file.parent.name))
        with trying_to(f"index {listed.url}"):
            file.parent.mkdir(parents=True, exist_ok=True)
            with file.open("xb") as stand_in:
                if is_metadata or file.suffix.lower() == ".idx":
                    copyfileobj(opened(path), stand_in, _MOST_READ)
                stand_in.truncate(listed.size)

    def _list(self) -> dict[str, Listed]:
        found: list[Listed] = []
        for url in self._named:
            with trying_to(f"list {url}"):
                own = url.below()
            if not own:
                raise DataError(f"cannot index {url}: there is no such object or folder")
            found += own
            for other in self._around(url, is_file=own[0].url == url):
                with trying_to(f"list {other}"), suppress(PermissionError):
                    found += other.below()
        by_path = {self._path(each.url): each for each in found}
        folders = {posixpath.dirname(path) for path in by_path}
        # Hadoop and some consoles mark a folder with an empty object.
        return {path: x for path, x in by_path.items() if x.size or path not in folders}

    def _around(self, url: Url, *, is_file: bool) -> Iterator[Url]:
        """What else has a say in which files are data. See `discovery.metadata._top`."""
        if is_file:
            stem = posixpath.splitext(url.text)[0]
            yield from (Url(stem + ending) for ending in (".idx", ".IDX"))
            return
        if (table := Url(re.sub(r"(/[^/]*=[^/]*)+$", "", url.text))) != url:
            yield table
        if table.name == "data":
            yield table.parent / "metadata"
        while "/" in table.text.partition("://")[2]:
            table = table.parent
            yield from (table / name for name in ("README.md", ".huggingface.yaml"))

    def _path(self, url: Url) -> str:
        key = url.text.partition("://")[2].strip("/")
        if posixpath.normpath(key) != key or key.startswith("../"):
            raise DataError(f"cannot index {url}: no file could have that name. Rename it")
        return self._scratch + key


@contextmanager
def standing_in(named: Sequence[Url], metadata: Collection[str]) -> Iterator[StandIns]:
    """Files with a name in `metadata`, or in a folder of such a name, are copied."""
    if len({tuple(url.text.split("/")[:3]) for url in named}) > 1:
        raise UsageError("a corpus lies in one bucket. Index each by itself, and --mix them")
    with TemporaryDirectory(prefix="samestep-index-") as scratch:
        stand_ins = StandIns(scratch, named, metadata)
        try:
            stand_ins.make()
            yield stand_ins
        except (DataError, UsageError) as error:
            error.args = (stand_ins.url_in(str(error)),)
            raise
        finally:
            _objects.clear()

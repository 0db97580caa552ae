"""Reads a corpus that lies in an object store, by pages, through the machine's cache.

Records are checked as they are on a local disk, so the cache cannot change one.
"""

import io
import os
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, lru_cache, partial
from typing import TypeVar

from xxhash import xxh3_64_intdigest

from samestep.core.errors import DataError
from samestep.data import stand_ins
from samestep.data.page_cache import PAGE_BYTES, PageCache
from samestep.data.retry import ReadFailed
from samestep.system.paths import is_url
from samestep.system.stores import RangeFile, Url

REQUESTS_AT_ONCE, REQUEST_PAGES = 16, 32
Range = tuple[str, int, int]
"""A URL, an offset and a length."""
Page = tuple[str, int]
T = TypeVar("T")


def machine_cache() -> PageCache:
    return _opened_cache(os.getpid())


@cache
def _opened_cache(_pid: int) -> PageCache:
    """A preparer opens it again, since it can only read the files that it has inherited."""
    return PageCache()


def past_the_cache(read: Callable[[], T]) -> T:
    """Calls `read`, and again with an empty cache if it meets bytes that fail their check.

    The cache outlives a job, so it may hold pages of an earlier or a damaged object at that URL.
    """
    try:
        return read()
    except ReadFailed:
        raise
    except DataError:
        machine_cache().clear()
        _stored_size.cache_clear()
        return read()


def read_ranges(ranges: Sequence[Range]) -> list[bytes]:
    """A range that passes its object's end comes back short. An OSError names the URL."""
    pages = dict(_read_pages(ranges))
    return [
        b"".join(
            pages[url, page][max(at - page * PAGE_BYTES, 0) : at + length - page * PAGE_BYTES]
            for page in _pages(at, length)
        )
        for url, at, length in ranges
    ]


def cache_ranges(ranges: Sequence[Range]) -> None:
    """Brings them into the machine's cache."""
    deque(_read_pages(ranges), maxlen=0)


def open_file(path: str) -> io.BufferedReader:
    """Opens a local file or an object for reading."""
    if not is_url(path):
        return stand_ins.opened(path)
    return io.BufferedReader(RangeFile(size_of(path), partial(_read_range, path)))


def size_of(path: str) -> int:
    return _stored_size(path) if is_url(path) else os.path.getsize(path)


@lru_cache(1 << 16)
def _stored_size(url: str) -> int:
    return Url(url).stat().st_size


def _read_range(url: str, start: int, stop: int) -> bytes:
    return read_ranges([(url, start, stop - start)])[0]


def _read_pages(ranges: Sequence[Range]) -> Iterator[tuple[Page, bytes]]:
    missing = []
    for page in sorted({(url, page) for url, *span in ranges for page in _pages(*span)}):
        if held := machine_cache().get(_key(page)):
            yield page, held
        else:
            missing.append(page)
    with ThreadPoolExecutor(REQUESTS_AT_ONCE, "samestep-store") as threads:
        for fetched in threads.map(_fetch, _requests(missing)):
            yield from fetched.items()


def _pages(offset: int, length: int) -> range:
    return range(offset // PAGE_BYTES, -(-(offset + length) // PAGE_BYTES) if length else 0)


def _key(page: Page) -> int:
    return xxh3_64_intdigest(os.fsencode(page[0]), page[1])


def _requests(missing: list[Page]) -> Iterator[list[Page]]:
    """Pages that follow one another share a request."""
    run: list[Page] = []
    for url, page in missing:
        if run and (run[-1] != (url, page - 1) or len(run) == REQUEST_PAGES):
            yield run
            run = []
        run.append((url, page))
    if run:
        yield run


def _fetch(run: list[Page]) -> dict[Page, bytes]:
    url, first = run[0]
    start, stop = first * PAGE_BYTES, (first + len(run)) * PAGE_BYTES
    if is_url(url):
        data = Url(url).read_range(start, stop)
    else:  # An unpacked copy lies beside the manifest, which need not be in the store.
        with open(url, "rb") as file:
            data = os.pread(file.fileno(), stop - start, start)
    pages = {page: data[n * PAGE_BYTES : (n + 1) * PAGE_BYTES] for n, page in enumerate(run)}
    for page, content in pages.items():
        machine_cache().put(_key(page), content)
    return pages

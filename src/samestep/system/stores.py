"""Files in an object store, reached through fsspec, which is imported only for a URL.

A `Url` has those methods of `Path` that samestep uses, and like them raises only OSError. Errors
that may pass are retried. An object appears whole or not at all, so a write needs no draft.
"""

import errno
import io
import os
import posixpath
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple

from samestep.core.errors import UsageError
from samestep.system.credentials import put_back, scrubbed
from samestep.system.own_draws import own_draws
from samestep.system.patience import tries

_LASTING = {
    FileNotFoundError: errno.ENOENT,
    FileExistsError: errno.EEXIST,
    PermissionError: errno.EACCES,
}
_RIGHTS = {
    "ls": "list",
    "find": "list",
    "pipe_file": "write",
    "put_file": "write",
    "rm_file": "delete",
}
_VERSIONS = "ETag", "etag", "mtime"  # Each store's library has one of these.
_REQUEST_BYTES = 32 << 20
_SILENCE_S, _SILENCES = 240.0, ("ReadTimeoutError", "AioReadTimeoutError", "FSTimeoutError")
_S3 = "s3", "s3a"
_WRITE_S, _LEAST_BYTES_PER_S = 60.0, 16 << 10
_clients: dict[tuple[str, int], Any] = {}  # A fork must not close its parent's connections.


class Stat(NamedTuple):
    st_size: int


class Listed(NamedTuple):
    url: "Url"
    size: int
    version: str  # It changes when the object is written again.


@dataclass(frozen=True)
class Url:
    text: str

    def __str__(self) -> str:
        return self.text

    def __truediv__(self, relative: str) -> "Url":
        scheme, _, path = self.text.partition("://")
        return Url(f"{scheme}://{posixpath.normpath(posixpath.join(path, relative))}")

    @property
    def name(self) -> str:
        return posixpath.basename(self.text)

    @property
    def parent(self) -> "Url":
        return Url(posixpath.dirname(self.text))

    def iterdir(self) -> list["Url"]:
        return [self / posixpath.basename(name) for name in self._call("ls", detail=False)]

    def below(self) -> list[Listed]:
        """This object, or else all those in this folder and in any below it."""
        scheme = self.text.partition("://")[0]
        return [
            Listed(Url(f"{scheme}://{name}"), x["size"], str([x.get(key) for key in _VERSIONS]))
            for name, x in sorted(self._call("find", detail=True).items())
            if x["type"] == "file" and not name.endswith("/")
        ]

    def stat(self) -> Stat:
        return Stat(self._call("size"))

    def open(self, _mode: str) -> io.BufferedReader:
        """For reading only."""
        return io.BufferedReader(RangeFile(self.stat().st_size, self.read_range), _REQUEST_BYTES)

    def read_bytes(self) -> bytes:
        return bytes(self._call("cat_file"))

    def read_range(self, start: int, stop: int) -> bytes:
        return bytes(self._call("cat_file", start=start, end=stop))

    def write(self, content: bytes | memoryview, *, exclusive: bool = False) -> None:
        """With `exclusive`, raises FileExistsError rather than replace an object."""
        options: dict[str, object] = {"mode": "create" if exclusive else "overwrite"}
        if self.text.partition("://")[0] in _S3:  # Its time-out runs only once all is sent.
            options["timeout"] = _WRITE_S + memoryview(content).nbytes / _LEAST_BYTES_PER_S
        self._call("pipe_file", bytes(content), **options)

    def upload(self, file: os.PathLike[str]) -> None:
        """Like `write`, for what may not fit in memory."""
        self._call("put_file", os.fspath(file))

    def unlink(self, missing_ok: bool = False) -> None:
        try:
            self._call("rm_file")
        except FileNotFoundError:
            if not missing_ok:
                raise

    def _call(self, method: str, *arguments: object, **options: object) -> Any:
        give_up = time.monotonic() + _SILENCE_S
        while True:
            try:
                return self._call_patiently(method, *arguments, **options)
            except OSError as error:
                if not str(error.strerror).startswith(_SILENCES) or time.monotonic() > give_up:
                    raise

    @own_draws()
    def _call_patiently(self, method: str, *arguments: object, **options: object) -> Any:
        scheme, url = self.text.partition("://")[0], put_back(self.text)
        store, is_renewed = file_system(scheme), False
        for _ in tries():
            try:
                return _request(store, method, url, *arguments, **options)
            except Exception as error:  # Each store's library has errors of its own.
                code = next((c for kind, c in _LASTING.items() if isinstance(error, kind)), None)
                number = getattr(error, "errno", None)
                code = number if number == errno.ENOSYS else code
                reason = scrubbed(f"{type(error).__name__}: {error}")
                if code == errno.EACCES:
                    reason += f" (it needs the right to {_RIGHTS.get(method, 'read')} there)"
                failure = OSError(code or errno.EIO, reason, self.text)
                if (code == errno.EACCES or number == errno.EINVAL) and not is_renewed:
                    store, is_renewed = file_system(scheme, refused=store), True
                elif code:
                    break
        raise failure


def _request(store: Any, method: str, url: str, *arguments: object, **options: object) -> Any:
    """S3 refuses an expired token with 400. To a HEAD it cannot say why, so a GET then asks.

    That also finds the object for which a store has refused an exclusive write without saying so.
    """
    try:
        ordered = (*arguments, url) if method == "put_file" else (url, *arguments)
        return getattr(store, method)(*ordered, **options)
    except OSError as error:
        if error.errno == errno.EINVAL:
            with suppress(FileNotFoundError):
                store.cat_file(url, start=0, end=1)
                if options.get("mode") == "create":
                    raise FileExistsError(errno.EEXIST, "it exists") from None
        raise


class RangeFile(io.RawIOBase):
    """A file of `size` bytes, which gets them from `read_range(start, stop)`."""

    def __init__(self, size: int, read_range: Callable[[int, int], bytes]) -> None:
        self._size, self._read_range, self._at = size, read_range, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._size)[whence]
        return self._at

    def readinto(self, buffer: Any) -> int:
        into = memoryview(buffer).cast("B")
        stop = min(self._at + min(len(into), _REQUEST_BYTES), self._size)
        data = self._read_range(self._at, stop) if self._at < stop else b""
        into[: len(data)] = data
        self._at += len(data)
        return len(data)


def file_system(scheme: str, refused: object = None) -> Any:
    """Raises `UsageError` if no installed library serves the scheme.

    The client `refused` is replaced, since only a new one reads credentials that have been rotated.
    """
    key = scheme, os.getpid()
    if _clients.get(key) is refused:
        _clients[key] = _new_client(scheme)
    return _clients[key]


@own_draws()
def _new_client(scheme: str) -> Any:
    try:
        import fsspec

        # Other machines write there, so no listing is kept.
        client = fsspec.filesystem(scheme, use_listings_cache=False, skip_instance_cache=True)
    except (ImportError, ValueError) as error:
        raise UsageError(
            f"cannot use {scheme}:// URLs: {error}. They need fsspec and the store's own package, "
            "such as s3fs, which samestep's `s3` extra installs"
        ) from None
    if scheme in _S3:
        # `Url._call` retries. Three nested layers of five tries would hold one call for half an
        # hour. A second try is left for the parts of an upload.
        client.retries = 2
        client.config_kwargs = {"retries": {"total_max_attempts": 1}} | client.config_kwargs
    return client

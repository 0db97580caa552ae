"""Paths that a user gives. Some may be URLs of an object store, and the rest must be mounted."""

import os
import re
from pathlib import Path

from samestep.core.errors import UsageError
from samestep.system.credentials import split_off
from samestep.system.stores import Url, file_system

_SCHEME = re.compile(r"([A-Za-z][\w+.:-]*)://?")  # `Path` makes one slash of a URL's two.
Location = Path | Url


def is_url(path: str | os.PathLike[str]) -> bool:
    return _SCHEME.match(os.fspath(path)) is not None


def locate(given: str | os.PathLike[str] | Url) -> Location:
    """An absolute path, or a URL of a kind that can be reached, without its credentials."""
    if isinstance(given, Url):
        return given
    text = os.fspath(given)
    if not (scheme := _SCHEME.match(text)):
        return Path(text).absolute()
    if scheme[0] == "file:/":  # This is what `Path` has left of file:///.
        return Path(text.removeprefix("file:"))
    file_system(scheme[1])
    return Url(split_off(f"{scheme[1]}://{text[scheme.end() :].rstrip('/')}"))


def refuse_url(path: Path) -> None:
    """Otherwise `s3://bucket` would be taken for a local folder that is named `s3:`."""
    if scheme := _SCHEME.match(str(path)):
        url = split_off(f"{scheme[1]}://{str(path)[scheme.end() :]}")
        raise UsageError(
            f"{url} is a URL, and this must be a path on a "
            f"mounted file system. If you do mean a local folder named '{scheme[1]}:', give its "
            "absolute path"
        )

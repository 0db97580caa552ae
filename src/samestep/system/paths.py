"""Paths that a user gives. samestep reads and writes only file systems that are mounted."""

import re
from pathlib import Path

from samestep.core.errors import UsageError

_SCHEME = re.compile(r"[A-Za-z][\w+.:-]*:(?=/)")  # `Path` has made one slash of a URL's two.


def refuse_url(path: Path) -> None:
    """Otherwise `s3://bucket` would be taken for a local folder that is named `s3:`."""
    if scheme := _SCHEME.match(str(path)):
        raise UsageError(
            f"{scheme[0]}/{str(path)[scheme.end() :]} is a URL, and samestep uses only mounted "
            "file systems. Mount the store, and give the folder's path. If you do mean a local "
            f"folder named {scheme[0]!r}, give its absolute path"
        )

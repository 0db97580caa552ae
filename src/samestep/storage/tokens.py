"""A run's token in the shared folder. Two hosts that both find it have one and the same folder.

It is written before the ledger names it, and each has a file of its own. So no host has ever looked
for that name in vain, which a file server's client would remember. Everything here may block.
"""

import re
from collections.abc import Callable
from contextlib import suppress

from samestep.core.entries import Run
from samestep.core.errors import trying_to
from samestep.system.anchors import anchor
from samestep.system.atomic import write_durably
from samestep.system.paths import Location

_NAME = re.compile(r"samestep\.run-(\d+)-([0-9a-f]{16})")


def file_name(run: Run) -> str:
    return f"samestep.run-{run.number}-{run.token:016x}"


def write_token(folder: Location, run: Run) -> None:
    with trying_to(f"write to {folder}"):
        write_durably(folder / file_name(run), _content(run))


def has_token(folder: Location, run: Run) -> bool:
    with trying_to(f"read {folder}"), suppress(FileNotFoundError, NotADirectoryError):
        return (folder / file_name(run)).read_bytes() == _content(run)
    return False


def anchor_by_token(folder: Location, run: Run) -> bool:
    """Like `has_token`. If so, this process writes to no other folder at that path."""
    if not has_token(folder, run):
        return False
    with trying_to(f"read {folder}"):
        anchor(folder, folder / file_name(run))
    return True


def latest_run(folder: Location) -> int:
    """The highest number of a run that has a token there, or 0."""
    return max((number for number, _ in _files(folder)), default=0)


def remove_tokens(folder: Location, is_spent: Callable[[int, int], bool]) -> None:
    """`is_spent` is given the number and the token of each."""
    for key, file in _files(folder).items():
        if is_spent(*key):
            with trying_to(f"write to {folder}"):
                file.unlink(missing_ok=True)


def _content(run: Run) -> bytes:
    return b"%016x\n" % run.token


def _files(folder: Location) -> dict[tuple[int, int], Location]:
    with trying_to(f"read {folder}"), suppress(FileNotFoundError, NotADirectoryError):
        names = (_NAME.fullmatch(file.name) for file in folder.iterdir())
        return {(int(x[1]), int(x[2], 16)): folder / x[0] for x in names if x}
    return {}

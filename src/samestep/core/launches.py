"""What makes the `samestep launch` commands of several hosts one job's.

A job has no id before its first view, and a spare's folder is empty. So only what the user typed
can tell a spare from a host that has gone on to the next job. See journal/job-identity.md.
"""

import shlex
from collections.abc import Sequence
from pathlib import PurePath

from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from samestep.core.os_text import storable

_LONGEST = 300  # Every view, and every question of a launcher, has a copy.


class Launch(Struct, frozen=True, array_like=True, tag=True):
    """It is also the first message from a launched coordinator to another."""

    words: str  # The script and its arguments, or else the name that the user has given.
    folder: str | None = None  # The --checkpoint-dir, which may be empty. None if any will do.
    is_pool: bool = False
    # The random name of a pool's own set of coordinators, whose addresses another pool may get.
    own_set: str = ""
    # With neither a name nor a shared folder: the --dir, and the variables that the program names.
    home: str = ""
    variables: tuple[tuple[str, int], ...] = ()

    @classmethod
    def of(
        cls, name: str | None, command: Sequence[str], folder: str | None, *, is_pool: bool = False
    ) -> "Launch":
        typed = ("--job-name", name) if name else (str(PurePath(command[0])), *command[1:])
        words = storable(shlex.join(typed))
        if len(words) > _LONGEST:
            words = f"{words[:_LONGEST]}... (digest {xxh3_64_hexdigest(words.encode())})"
        return cls(words, None if name else folder and storable(folder), is_pool)

    def differs_from(self, other: "Launch | None") -> bool:
        if other is None:
            return False
        has_two_folders = len({self.folder, other.folder} - {None}) > 1
        return self.words != other.words or has_two_folders or bool(self.settings_unlike(other))

    def settings_unlike(self, other: "Launch | None") -> list[str]:
        """Two jobs cannot have one --dir on a host, so variables count only where that differs."""
        if other is None or len({self.home, other.home} - {""}) < 2:
            return []
        alike = {name for name, _ in {*self.variables} & {*other.variables}}
        return sorted({name for name, _ in (*self.variables, *other.variables)} - alike)

    def as_recorded(self) -> "Launch":
        return replace(self, home="", variables=())

    def __str__(self) -> str:
        return f"`{self.words}`" + (f" and --checkpoint-dir {self.folder}" if self.folder else "")

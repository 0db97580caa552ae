"""Refuses a rerun in which a folder from someone else would choose the code that runs."""

import shlex
from collections.abc import Sequence

from samestep.core.entries import SourceFile, Start
from samestep.core.errors import UsageError
from samestep.storage.own_jobs import is_own

_REMEDY = "If the folder is yours, or you would run its author's script, give --trust"


def require_own_program(job: int, start: Start, stored: Sequence[SourceFile]) -> None:
    if not is_own(job, start, stored):
        raise UsageError(
            f"this would run {'its own copy of ' * bool(stored)}the program that the folder names, "
            f"{shlex.join(start.command)!r} in {start.directory!r}, and there is no note on this "
            f"machine that you have run that. {_REMEDY}. Or name a script of your own"
        )

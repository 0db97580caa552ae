"""Brings a job's checkpoints from the shared folders that it has left.

It may have left one because that is broken, so no wait for one is without a limit.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from samestep.core.errors import DataError, UsageError
from samestep.protocol.history import History
from samestep.protocol.retention import File
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.claims import claim_shared
from samestep.storage.own_jobs import objection_to_former
from samestep.storage.programs import Programs
from samestep.storage.traffic import Traffic, Unreadable
from samestep.system.event_loop import on_a_thread
from samestep.system.paths import Location, locate
from samestep.system.patience import PATIENCE_S

log = logging.getLogger(__name__)
Value = TypeVar("Value")
_LOOKS = 16  # At a read's progress, within the time that it may go without any.


async def unless_hung(
    what: str, work: Callable[[], Value], progress: Callable[[], object] = lambda: None
) -> Value:
    """Raises `Unreadable` once `progress` has stood still for long. The thread is left behind."""
    working, last, still = on_a_thread(work), progress(), 0
    while not (await asyncio.wait([working], timeout=PATIENCE_S / _LOOKS))[0]:
        still, last = (still + 1) * ((now := progress()) == last), now
        if still == _LOOKS:
            working.cancel()
            raise Unreadable(f"{what} has not answered for {PATIENCE_S:g} s")
    return working.result()


async def require_readable(former: str) -> None:
    if objection := await on_a_thread(partial(objection_to_former, former)):
        raise UsageError(objection)


async def bring_checkpoints(
    history: History, formers: list[str], folder: Location, *, is_moving: bool
) -> None:
    """Copies those that the job keeps and `folder` lacks. Raises `DataError`.

    A store that the user has not named is passed over, but while the job `is_moving` to this
    folder it raises `UsageError`, since the checkpoints would be left behind.
    """
    kept, job = [each.files for each in history.retention.kept.values()], history.job

    async def lacking() -> set[File]:
        present = (await on_a_thread(Checkpoints([folder]).paths)).keys()
        return {file for files in kept if present.isdisjoint(files) for file in files}

    unread: dict[File, DataError] = {}
    for former in reversed(formers):
        if (wanted := await lacking()) and is_moving:
            await require_readable(former)
        if wanted and (found := wanted & await _files_in(former)):
            log.warning("copying the job's checkpoints from %s to %s", former, folder)
            await on_a_thread(partial(claim_shared, folder, job))
            with suppress(DataError):  # Only a replay of edited steps would miss them.
                await unless_hung(former, Programs([folder, locate(former)]).gather)
            for file in sorted(found):
                for problem in (await _fetch(file, locate(former), folder, job)).values():
                    log.warning("a checkpoint was not copied: %s", problem)
                    if isinstance(problem, Unreadable):
                        unread[file] = problem
    if unread and (left := unread.keys() & await lacking()):
        raise _with_remedy(unread[max(left)])


async def _fetch(file: File, former: Location, folder: Location, job: int) -> dict[File, DataError]:
    """Only reads are timed, since a store shows nothing of a write until it ends."""
    source, here = Checkpoints([former], Traffic(PATIENCE_S / _LOOKS)), Checkpoints([folder])
    try:
        return await unless_hung(
            f"the checkpoint of step {file[0]} in {former}",
            partial(here.fetch, [file], source, job=job),
            lambda: object() if here.traffic.writers else source.traffic.moved,
        )
    except Unreadable as error:
        raise _with_remedy(error) from None


async def _files_in(former: str) -> set[File]:
    try:
        await require_readable(former)
        return set(await unless_hung(former, Checkpoints([locate(former)]).paths))
    except (DataError, UsageError) as error:
        log.warning("the job's former shared folder is passed over: %s", error)
        return set()


def _with_remedy(problem: DataError) -> DataError:
    return DataError(
        f"{problem}. Mend that, and run the same command again. To go on without that checkpoint, "
        "delete its file"
    )

"""Finds the run's shared folder on this machine: the one that holds the run's token."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial

from samestep.core.entries import Run
from samestep.core.errors import DataError, Exit, UsageError
from samestep.core.messages.agents import ExitOrder
from samestep.core.os_text import as_given, storable
from samestep.storage.tokens import anchor_by_token, file_name
from samestep.system import patience
from samestep.system.event_loop import on_a_thread
from samestep.system.paths import Location, locate

log = logging.getLogger(__name__)
_CACHED_S = 65.0  # A file server's client may remember for a minute that a folder did not exist.
_QUIET_S = 2.0


async def find_folder(
    run: Run, given: Location | None, silent: Callable[[], None], *, is_pool: bool = False
) -> Location | ExitOrder:
    """Machines may mount one folder at different paths, so `given` is tried after the leader's.

    A folder that fails or hangs may only be away, and gets as long as a leader that is away, or in
    a pool any time. `silent` is called if it does so for the first seconds.
    """
    began_at, problem, has_warned = time.monotonic(), "it does not answer", False
    with ExitStack() as cleanup, suppress(TimeoutError):
        silence = asyncio.get_running_loop().call_later(_QUIET_S, silent)
        cleanup.callback(silence.cancel)
        async with asyncio.timeout(None if is_pool else patience.CUT_OFF_S):
            while True:
                waited_s = time.monotonic() - began_at
                try:
                    if folder := await on_a_thread(partial(_look, run, given)):
                        return folder
                    silence.cancel()
                    problem = f"it has no {file_name(run)}"
                    if waited_s > _CACHED_S:
                        return _other_folder(run)
                except UsageError as error:
                    return ExitOrder(Exit.USAGE, storable(str(error)))
                except DataError as error:
                    problem = storable(str(error))
                if waited_s > _QUIET_S and not has_warned:
                    log.warning("waiting for the shared folder %s: %s", run.shared, problem)
                    has_warned = True
                await asyncio.sleep(min(patience.FIRST_PAUSE_S + waited_s, 1.0))
    return ExitOrder(
        Exit.UNAVAILABLE,
        f"the shared folder {run.shared} was out of reach for {patience.CUT_OFF_S:g} s: {problem}",
    )


def _look(run: Run, given: Location | None) -> Location | None:
    """Raises `UsageError` if this machine may not read it, and `DataError` if it fails."""
    failure = None
    for name in dict.fromkeys([as_given(run.shared), *([str(given)] if given else [])]):
        try:
            if anchor_by_token(folder := locate(name), run):
                return folder
        except (DataError, UsageError) as error:
            failure = error
    if failure and isinstance(failure.__cause__, PermissionError):
        raise UsageError(f"{failure}. Every machine must be able to read the job's shared folder")
    if failure:
        raise failure
    return None


def _other_folder(run: Run) -> ExitOrder:
    return ExitOrder(
        Exit.USAGE,
        f"this machine does not find the file {file_name(run)}, which the leader has put in the "
        f"shared folder {run.shared}, so the two see different folders. Mount it on every host, "
        "and run the same command again",
    )

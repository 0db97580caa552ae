"""A coordinator that the user has started does for itself what a launcher does for rule 9."""

import asyncio
from contextlib import suppress
from functools import partial
from pathlib import Path

from samestep.coordinator.replica import Replica
from samestep.core.errors import DataError, UsageError
from samestep.core.os_text import storable
from samestep.protocol.consensus.messages import Heritage
from samestep.storage import adoption
from samestep.storage.archive import Archive
from samestep.storage.company import mark_company, notice_rollback, once_settled, read_company
from samestep.storage.run_files import RunFiles
from samestep.system.event_loop import on_a_thread
from samestep.system.paths import Location

_REVIEW_S, _RETRY_S = 0.05, 1.0


def heritage_of(ledger: Path) -> Heritage:
    company, is_adopted = "", False
    with suppress(OSError, DataError, UsageError):  # Opening the ledger will say what is wrong.
        company = read_company(ledger)
        if adoption.may_be_adopted(ledger):
            is_adopted = adoption.is_adopted(ledger, RunFiles(ledger).history())
    notice_rollback(ledger)
    remedy = storable(adoption.command(ledger))
    return Heritage(company, (), is_adopted, remedy, once_settled(ledger))


async def keep_heritage(replica: Replica, ledger: Path, shared: Location | None) -> None:
    """Runs until it is cancelled. A shared folder that hangs must not hold the start up."""

    async def look_for_history() -> None:
        while shared and not replica.learned:
            with suppress(DataError):
                if await on_a_thread(Archive(shared).length):
                    return replica.waive_heritage()
            await asyncio.sleep(_RETRY_S)

    async def mark() -> None:
        marked = ""
        while True:
            if replica.serves and marked != (marked := ",".join(replica.seats.lists[0])):
                await on_a_thread(partial(mark_company, ledger, marked))
            await asyncio.sleep(_REVIEW_S)

    await asyncio.gather(look_for_history(), mark())

"""Every copy of a job's ledger, from folders or from live coordinators, and whether they agree."""

import asyncio
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

from samestep.core.errors import DataError, Unavailable
from samestep.core.messages.status import Page, PageRequest
from samestep.storage.archive import Archive
from samestep.storage.ledger import DATABASE, read_log
from samestep.storage.run_files import first_difference
from samestep.system.paths import Location
from samestep.transport.tcp import RedialingLink

_REPEAT_S = 0.25


@dataclass
class Copies:
    # The entries of each readable copy, by its folder or address.
    sound: dict[str, list[bytes]] = field(default_factory=dict)
    damaged: list[str] = field(default_factory=list)
    unread: list[str] = field(default_factory=list)
    shared: str | None = None  # The shared copy's place. An empty one is not among `sound`.

    def add_folders(self, folders: list[Path]) -> None:
        terms = {}
        for folder in folders:
            try:
                if not (folder / DATABASE).exists():
                    raise DataError(f"{folder} has no ledger")
                log = read_log(folder)
                self.sound[str(folder)], terms[str(folder)] = list(log.payloads), log.position.term
            except DataError as error:
                self.damaged.append(str(error))
        for place, term in terms.items():
            if term < max(terms.values()):
                # A copy from an earlier term may end in an entry that was never committed, and that
                # a later leader has replaced. So that entry is not compared.
                del self.sound[place][-1:]

    def add_archive(self, checkpoint_dir: Location) -> None:
        archive = Archive(checkpoint_dir)
        self.shared = str(archive.path)
        try:
            if payloads := archive.read():
                # It has only committed entries. A lost leader's last one may never have been.
                for own in self.sound.values():
                    if len(own) <= len(payloads) and own[-1:] != payloads[len(own) - 1 : len(own)]:
                        del own[-1:]
                self.sound[self.shared] = payloads
        except DataError as error:
            self.damaged.append(str(error))

    def add_coordinators(self, addresses: tuple[str, ...], secret: bytes, timeout_s: float) -> None:
        async def download() -> list[list[bytes] | None]:
            return await asyncio.gather(*(_download(each, secret, timeout_s) for each in addresses))

        for address, payloads in zip(addresses, asyncio.run(download()), strict=True):
            if payloads is None:
                self.unread.append(address)
            else:
                self.sound[address] = payloads
        if 2 * len(self.unread) >= len(addresses):
            raise Unavailable(f"no majority answered: nothing came from {', '.join(self.unread)}")

    def longest(self) -> list[bytes]:
        """The copy to check further. `check_agreement` fails unless it continues every other."""
        return max(self.sound.values(), key=len, default=[])

    def check_agreement(self, owed: int = 0) -> str:
        """Any copy may lag, but the shared one must have `owed` entries."""
        if self.damaged:
            raise DataError("; ".join(self.damaged))
        longest = self.longest()
        source = next(place for place, payloads in self.sound.items() if payloads is longest)
        told = [f"{len(self.sound)} read, in agreement on up to {len(longest):,} entries"]
        for place, payloads in self.sound.items():
            if (at := first_difference(payloads, longest)) is not None:
                raise DataError(f"{place} and {source} differ at entry {at}")
            if len(payloads) < len(longest):
                told.append(f"{place} lacks the last {len(longest) - len(payloads):,}")
        if self.shared and (saved := len(self.sound.get(self.shared, ()))) < owed:
            raise DataError(
                f"{self.shared} lacks commits that it had when the job ended: it has {saved:,} of "
                f"{owed:,} entries. Mount or restore it, and keep the ledgers until then"
            )
        if self.shared and self.shared not in self.sound:
            told.append(f"{self.shared} has none")
        return "; ".join(told + [f"{place} was not reached" for place in self.unread])


async def _download(address: str, secret: bytes, timeout_s: float) -> list[bytes] | None:
    """The entries that one coordinator had when it first answered, or None if it falls silent."""
    pages: asyncio.Queue[Page] = asyncio.Queue()
    payloads: list[bytes] = []
    length = None
    loop = asyncio.get_running_loop()
    with closing(RedialingLink(loop, address, secret, Page, pages.put_nowait)) as link:
        give_up, ask = loop.time() + timeout_s, True
        while length is None or len(payloads) < length:
            if loop.time() > give_up:
                return None
            if ask:
                link.send(PageRequest(len(payloads)))
            try:
                page = await asyncio.wait_for(pages.get(), _REPEAT_S)
            except TimeoutError:
                ask = True
                continue
            ask = page.start == len(payloads) and bool(page.payloads)
            if ask:
                payloads += page.payloads
                length, give_up = length or page.length, loop.time() + timeout_s
    return payloads

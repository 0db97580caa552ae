"""A launcher's part in replacing coordinators: it runs those that the job seats on its host.

It offers its host to the leader, starts a spare when it is summoned, and ends a coordinator that
has lost its seat. Its folder notes the present set, so that commands know whom to call.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from itertools import cycle, islice
from math import inf
from pathlib import Path

from samestep.client import Client
from samestep.core.entries import digest_of
from samestep.core.errors import DataError, UsageError
from samestep.core.messages.seats import Evidence, Offer, Summons
from samestep.core.messages.status import Presence
from samestep.core.seats import Holding, Seats
from samestep.launcher.handover import note_company
from samestep.launcher.outdated import retire_for_a_seat
from samestep.launcher.renumber import former_name, host_of, mark_host
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.supervisor import Supervisor
from samestep.protocol.choice_of_seats import Outset, ports_of
from samestep.protocol.succession import host_in, moved_to
from samestep.storage.ledger import DATABASE, read_log
from samestep.system.event_loop import on_a_thread
from samestep.system.lock import is_locked
from samestep.transport.tcp import split_address

log = logging.getLogger(__name__)

_REVIEW_S = 0.1
_OFFERS_A_SECOND = 200  # From all hosts together.
_SUMMONS_S = 10.0  # A spare is ended if it has had no summons for so long.
_SEARCH_S = 3.0
_UNLED_S = 2.0  # An election takes less, so a host that waits longer looks for other seats.
_SEARCHED_HOSTS = 8  # At a time.


def in_order(seats: Seats) -> list[str]:
    """The addresses by their ports, which number the coordinators and their folders."""
    return sorted(seats.addresses, key=lambda address: split_address(address)[1])


def outset_of(home: RunFolder, listed: list[str], hosts: list[str], place: int) -> Outset:
    """It only reads. The noted set counts as an empty ledger's would, so any other overrules it."""
    note = home.note()
    holdings = [Holding(note.seats)]
    for folder in home.folders_of("coordinator"):
        with suppress(DataError, OSError):  # Its coordinator will say what is wrong.
            holdings.append(read_log(folder).holding)
    name = ""
    if hosts[place] in map(host_in, listed) and any(each.seats for each in holdings):
        name = note.former_name or former_name(home, hosts, place)
    is_same = note.hosts == digest_of(hosts)
    return Outset(Seats.of(listed), hosts, holdings, is_same, "" if name == hosts[place] else name)


class Seating:
    """A pool's machine has no `outset`, since its shared folder names the coordinators."""

    def __init__(
        self, supervisor: Supervisor, outset: Outset | None, start_over: Callable[[Seats], None]
    ) -> None:
        commands = supervisor.commands
        self._supervisor, self._host, self._outset = supervisor, commands.host, outset
        self._start_over = start_over
        self._hosts = list(outset.hosts if outset else ())
        self._unasked = cycle(self._hosts)
        self._home, self._listed = RunFolder(commands.folder), Seats.of(commands.addresses)
        self._seats = commands.seats or self._listed
        self._summoned: dict[str, float] = {}
        self._sorting: dict[Path, tuple[asyncio.Future[None], float]] = {}
        self._every_s = max(1.0, max(commands.crew, commands.machines) / _OFFERS_A_SECOND)
        self.attends = bool(commands.coordinators)  # Whether commands can reach the job by --dir.
        self._offered: tuple[Offer | None, float] = None, -inf
        self.evidence: Evidence | None = None
        self._shown_at = -inf

    async def serve(self, client: Client) -> None:
        """Runs until it is cancelled."""
        client.on_summons = self._hear
        searching = asyncio.create_task(self._search(client))
        try:
            while not searching.done():
                self.review(client)
                await asyncio.sleep(_REVIEW_S)
            searching.result()
        finally:
            searching.cancel()

    async def know_leader(self, client: Client) -> None:
        """A host that has only fallen silent counts as dead after a while, so this may wait."""
        give_up = time.monotonic() + self._offer_now().lasts_s
        self._choose(client, client.words.values())
        while client.stranger and (word := client.leaders_word) and time.monotonic() < give_up:
            if self._is_in_place_of_dead_hosts(word):
                client.call(word.seats)
            elif self._supervisor.commands.run or not self._has_most_of(word.seats):
                break
            else:
                await asyncio.sleep(_REVIEW_S)
                await client.is_led(_SEARCH_S)
        self.review(client)

    def review(self, client: Client) -> None:
        if client.seats != self._seats:
            self._enter(client.seats)
        now, addresses = time.monotonic(), in_order(self._seats)
        places = {
            place
            for place, address in enumerate(addresses)
            if host_in(address) == self._host
            or now < self._summoned.get(moved_to(self._host, address), -inf) + _SUMMONS_S
        }
        self._supervisor.keep_coordinators(places)
        self._offer(client, now)
        is_due = now > self._shown_at + client.repeat_s / 2
        if self.evidence and is_due and not self._supervisor.commands.run:
            self._shown_at = now
            client.send(self.evidence)

    def _offer_now(self) -> Offer:
        """A seat stays until the leader knows of the notice, since the job may stop for it."""
        supervisor, options = self._supervisor, self._supervisor.commands.options
        is_leaving = supervisor.is_going or (
            supervisor.stopping and not supervisor.commands.coordinators
        )
        lasts_s = 2 * self._every_s + options.machine_timeout
        return Offer(self._host, options.zone or "", lasts_s, is_leaving)

    def _offer(self, client: Client, now: float) -> None:
        offer = self._offer_now()
        is_due = offer != self._offered[0] or now > self._offered[1] + self._every_s
        is_accepted = bool(self._supervisor.commands.run)  # Its list may yet be refused.
        if is_due and is_accepted and self._host:
            self._offered = offer, now
            client.send(offer)

    def _hear(self, summons: Summons) -> None:
        own = [moved_to(self._host, address) for address in in_order(self._seats)]
        if summons.address not in own or self._offer_now().is_leaving:
            return
        folder = self._home.path / f"coordinator-{own.index(summons.address)}"
        is_running = time.monotonic() < self._summoned.get(summons.address, -inf) + _SUMMONS_S
        # Hosts may share a --dir. The leader then summons another, or waits until it is free.
        with suppress(OSError, DataError):
            if is_running or (not is_locked(folder) and self._is_sorted_out(folder)):
                mark_host(folder, self._host)
                self._summoned[summons.address] = time.monotonic()
                if not self.attends:  # Commands would take the spare's ledger for the job's.
                    self.note()

    def _is_sorted_out(self, ledger: Path) -> bool:
        """The shared history may have gone on without this ledger's last entries."""
        shared = self._supervisor.commands.options.checkpoint_dir
        if not (self._outset and shared and (ledger / DATABASE).exists()):
            return True
        if ledger not in self._sorting:
            sort = partial(retire_for_a_seat, ledger, shared)
            self._sorting[ledger] = on_a_thread(sort), time.monotonic() + _SUMMONS_S
        sorting, give_up = self._sorting[ledger]
        if is_done := sorting.done():
            del self._sorting[ledger]
        return is_done or time.monotonic() > give_up

    def _enter(self, seats: Seats) -> None:
        supervisor, addresses, before = self._supervisor, in_order(seats), self._seats
        is_same = addresses == in_order(before) and not (seats.number or before.number)
        if self._outset and not (is_same or supervisor.commands.run):
            return self._start_over(seats)
        if not (is_same or seats.succeeds(before)) or (
            before.number and seats.epoch > before.epoch
        ):
            supervisor.keep_coordinators(())  # They were started with a list that is nobody's.
        places = [at for at, address in enumerate(addresses) if host_in(address) == self._host]
        self._seats, self._offered = seats, (None, -inf)
        self._summoned = {x: at for x, at in self._summoned.items() if x not in addresses}
        supervisor.commands = replace(
            supervisor.commands, addresses=addresses, coordinators=places, seats=seats
        )
        if set(addresses).isdisjoint(before.addresses):  # Its agent has lost track of them too.
            supervisor.restart_agents()
        self.note()

    def note(self) -> None:
        """Records the present set in this host's folder."""
        commands, seats = self._supervisor.commands, self._seats
        places, addresses = commands.coordinators, commands.addresses
        with suppress(OSError, DataError, UsageError):  # The next launch then asks the others.
            if commands.run or not self._outset:
                moved = (seats, digest_of(self._hosts)) if seats.number else (None, 0)
                self._home.note_seats(*moved)
                if (places or self._summoned) and not self.attends:
                    self._home.attend()
                    self.attends = True
                if self.attends:
                    secret = str(commands.secret_file) if commands.secret_file else None
                    is_current = self._is_current(addresses)
                    self._home.follow_seats(addresses, secret, is_current=is_current)
            if commands.run:
                note_company(self._home, places, addresses)

    def _is_current(self, addresses: list[str]) -> bool:
        """Whether this --dir, which other hosts may share, has a seat's ledger or else none."""
        hosts = set(map(host_in, addresses))
        folders = self._home.folders_of("coordinator")
        return not folders or not hosts.isdisjoint([self._host, *(host_of(x, []) for x in folders)])

    def _has_most_of(self, seats: Seats) -> bool:
        return 2 * len({*seats.first, *seats.addresses} & {*self._listed.first}) > len(seats.first)

    def _is_in_place_of_dead_hosts(self, leader: Presence) -> bool:
        """Whether its list is another than the job's first, but only where that has dead hosts."""
        seats = leader.seats
        if seats.is_related(self._seats) or self._supervisor.commands.run:
            return False
        displaced = set(seats.first) - set(self._listed.first)
        return ports_of(seats) == ports_of(self._listed) and displaced <= set(leader.absent)

    async def _search(self, client: Client) -> None:
        """The seats may all have moved while this host was away."""
        while True:
            await asyncio.sleep(self._every_s)
            if self._outset and time.monotonic() > (client.unled_since or inf) + _UNLED_S:
                await self.look_around(client, _SEARCH_S)

    async def look_around(self, client: Client, patience_s: float) -> None:
        """Asks the first hosts, those with seats and a few others what their ledgers say."""
        if self._outset is None:
            return
        listed, commands = self._outset.listed.first, self._supervisor.commands
        hosts = {*islice(self._unasked, _SEARCHED_HOSTS), *map(host_in, listed)}
        hosts.update(map(host_in, self._seats.addresses))
        addresses = sorted(moved_to(host, each) for host in hosts for each in listed)
        secret, new_host = self._supervisor.secret, client.new_host
        with closing(Client(addresses, secret, new_host=new_host, launch=commands.launch)) as scout:
            await scout.is_led(patience_s)
        words = [word for word in scout.words.values() if word.holding]
        self._choose(client, words)
        for word in (each for each in words if each.leads):
            is_later = bool(commands.run) and word.seats.succeeds(client.seats)
            if is_later or self._is_in_place_of_dead_hosts(word):
                client.call(word.seats)
        self.review(client)
        # Hosts whose disks are empty learn of their seats from a coordinator, even one with none.
        is_unknown = words and not any(x.leads or x.seats == self._seats for x in words)
        is_listed = self._seats.first == listed and not self._seats.number
        if is_unknown and not is_listed and not (commands.run or commands.coordinators):
            for address in listed if client.seats == self._seats else ():
                self._hear(Summons(address))

    def _choose(self, client: Client, words: Collection[Presence]) -> None:
        """Once it has met a leader, a host only follows that one's successors."""
        if self._outset is None or self._supervisor.commands.run:
            return
        led = [word.seats for word in words if word.leads and word.holding]
        if own := [seats for seats in led if seats.lists[0] == client.seats.lists[0]]:
            chosen = max(own, key=lambda seats: seats.order)
        else:
            self._outset.hear(client.seats, words)
            chosen = self._outset.choose(words)
        if chosen != client.seats:
            client.call(chosen)

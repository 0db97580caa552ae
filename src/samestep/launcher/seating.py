"""A launcher's part in replacing coordinators: it runs those that the job seats on its host.

It offers its host to the leader, starts a spare when it is summoned, and ends a coordinator that
has lost its seat. Its folder notes the present set, for commands and for the next launch.
"""

import asyncio
import logging
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from dataclasses import replace
from itertools import cycle, islice
from math import inf
from typing import TYPE_CHECKING

from samestep.client import Client
from samestep.core.entries import digest_of
from samestep.core.errors import DataError, UsageError
from samestep.core.messages.seats import Offer, Summons
from samestep.core.messages.status import Presence
from samestep.core.seats import Seats
from samestep.launcher.handover import note_company
from samestep.launcher.renumber import host_of, mark_host
from samestep.launcher.run_folder import RunFolder
from samestep.protocol.succession import host_in, moved_to
from samestep.storage.ledger import forget_seats
from samestep.system.lock import is_locked
from samestep.transport.tcp import split_address

if TYPE_CHECKING:
    from samestep.launcher.supervisor import Supervisor

log = logging.getLogger(__name__)

_REVIEW_S = 0.1
_OFFERS_A_SECOND = 200  # From all hosts together.
_SUMMONS_S = 10.0  # A spare is ended if it has had no summons for so long.
_SEARCH_S = 3.0
_SEARCHED_HOSTS = 8  # At a time.


def in_order(seats: Seats) -> list[str]:
    """The addresses by their ports, which number the coordinators and their folders."""
    return sorted(seats.addresses, key=lambda address: split_address(address)[1])


def noted_seats(home: RunFolder, listed: list[str], hosts: list[str]) -> Seats:
    """The coordinators with which a launch begins: the job's last, or else those `listed`."""
    seats, first = (note := home.note()).seats, Seats.of(listed)
    if not (seats and seats.number) or _ports(seats) != _ports(first):
        return first
    are_there = set(map(host_in, seats.addresses)) <= set(hosts)
    # A host that was launched in a dead one's place has a seat, and is in no list but its own.
    is_same_command = seats.first == first.first and note.hosts == digest_of(hosts)
    return seats if are_there or is_same_command else first


def begin_with(home: RunFolder, seats: Seats, host: str, hosts: list[str]) -> None:
    """Call before a coordinator starts, which would otherwise go on with the set on its disk."""
    if (last := home.note().seats) and last.number and not seats.number:
        for folder in home.folders_of("coordinator"):
            with suppress(DataError, UsageError):  # Its coordinator will say what is wrong.
                if host_of(folder, []) == host:
                    forget_seats(folder, len(last.first))
    if last:
        home.note_seats(seats if seats.number else None, digest_of(hosts))


class Seating:
    """`hosts` are those among which it looks for coordinators, if it has lost track of them."""

    def __init__(self, supervisor: "Supervisor", host: str, hosts: Sequence[str] = ()) -> None:
        self._supervisor, self._host, self._hosts = supervisor, host, list(hosts)
        commands = supervisor.commands
        self._home, self._listed = RunFolder(commands.folder), Seats.of(commands.addresses)
        self._seats = commands.seats or self._listed
        self._summoned: dict[str, float] = {}
        self._every_s = max(1.0, max(commands.crew, commands.machines) / _OFFERS_A_SECOND)
        self.attends = bool(commands.coordinators)  # Whether commands can reach the job by --dir.
        self._offered: tuple[Offer | None, float] = None, -inf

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
            if is_running or not is_locked(folder):
                mark_host(folder, self._host)
                self._summoned[summons.address] = time.monotonic()

    def _enter(self, seats: Seats) -> None:
        supervisor, addresses, before = self._supervisor, in_order(seats), self._seats
        if not seats.succeeds(before):
            supervisor.keep_coordinators(())  # They were started with a list that is nobody's.
        places = [at for at, address in enumerate(addresses) if host_in(address) == self._host]
        self._seats, self._offered = seats, (None, -inf)
        self._summoned = {x: at for x, at in self._summoned.items() if x not in addresses}
        supervisor.commands = commands = replace(
            supervisor.commands, addresses=addresses, coordinators=places, seats=seats, heritages={}
        )
        if set(addresses).isdisjoint(before.addresses):  # Its agent has lost track of them too.
            supervisor.restart_agents()
        with suppress(OSError, DataError, UsageError):  # The next launch then asks the others.
            self._home.note_seats(seats, digest_of(self._hosts))
            if places and not self.attends:
                self._home.attend()
                self.attends = True
            if self.attends:
                secret = str(commands.secret_file) if commands.secret_file else None
                self._home.follow_seats(addresses, secret, is_current=self._is_current(addresses))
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
        return _ports(seats) == _ports(self._listed) and displaced <= set(leader.absent)

    async def _search(self, client: Client) -> None:
        """The seats may all have moved while this host was away."""
        hosts = cycle(self._hosts)
        while True:
            await asyncio.sleep(_SEARCH_S)
            if time.monotonic() < (client.unled_since or inf) + _SEARCH_S:
                continue
            some = set(islice(hosts, _SEARCHED_HOSTS))
            addresses = {moved_to(host, each) for host in some for each in self._seats.first}
            addresses -= set(self._seats.addresses)
            secret, launch = self._supervisor.secret, self._supervisor.commands.launch
            with closing(Client(sorted(addresses), secret, launch=launch)) as scout:
                await scout.is_led(_SEARCH_S)
            for word in (each for each in scout.words.values() if not each.other_job):
                # One that does not lead may be left over from before this run's set was formed.
                is_later = word.seats.succeeds(client.seats)
                is_trusted = word.leads or not self._supervisor.commands.run
                if (is_later and is_trusted) or (
                    word.leads and self._is_in_place_of_dead_hosts(word)
                ):
                    client.call(word.seats)


def _ports(seats: Seats) -> list[int]:
    return sorted(split_address(address)[1] for address in seats.first)

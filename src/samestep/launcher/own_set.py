"""Runs one machine of a pool whose coordinators are on its own machines.

It joins the set that the shared folder names. If there is none, or that shows no sign of a leader
for some time-outs, one machine forms the next, with every seat on itself. The leader then spreads
the seats. A wrong guess costs a replay and nothing else: see `storage.pool_sets`.
"""

import asyncio
import logging
import secrets
import signal
import sys
import time
from contextlib import suppress
from dataclasses import replace
from functools import partial

import msgspec

from samestep.core.entries import Halt
from samestep.core.errors import DataError, Exit, UsageError, trying_to
from samestep.core.messages.status import Status
from samestep.core.seats import Seats
from samestep.launcher import other_job
from samestep.launcher.cluster import OneMachine
from samestep.launcher.commands import Commands
from samestep.launcher.progress import Progress
from samestep.launcher.renumber import history_of, mark_host
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.seating import in_order
from samestep.launcher.supervisor import RunResult, Service
from samestep.protocol.succession import host_in
from samestep.storage import pool_sets
from samestep.storage.archive import Archive
from samestep.storage.claims import FolderClaim
from samestep.storage.ledger import retire
from samestep.storage.pool_sets import Latest, Sign
from samestep.storage.run_files import Note
from samestep.storage.tenancy import require_no_other_job
from samestep.system.event_loop import on_a_thread
from samestep.system.paths import Location
from samestep.transport import handshake

log = logging.getLogger(__name__)

_VACANT_TIMEOUTS = 3
_LOOKS_A_TIMEOUT = 4
# Each set has other ports than the last few, so that a machine which wakes meets none of the new.
_PORTS_A_SET, _ROUNDS = 5, 20
LAST_PORT = 65536 - _PORTS_A_SET * _ROUNDS
_SET_IS_GONE = RunResult(Exit.UNAVAILABLE, "the pool's coordinators are gone")


class Watch:
    """Counts only the time in which the folder could be read and written.

    So an outage deposes nobody. A set's claim is never removed, so a folder that lacks one which it
    has had is away too.
    """

    def __init__(self, shared: Location, timeout_s: float) -> None:
        self.every_s, self._limit_s = timeout_s / _LOOKS_A_TIMEOUT, _VACANT_TIMEOUTS * timeout_s
        self.shared, self.seen = shared, Latest(0, False, None)
        self._still_s, self._looked_at = 0.0, time.monotonic()

    @property
    def is_vacant(self) -> bool:
        sign = self.seen.sign
        return (
            not self.seen.claimed or self._still_s > self._limit_s or bool(sign and sign.is_closed)
        )

    def look(self, *, is_led: bool = False) -> None:
        """It may block. Raises `DataError`."""
        still_s, self._still_s = self._still_s, 0.0
        before, self.seen = self.seen, pool_sets.latest_since(self.shared, self.seen.claimed)
        if self.seen == before and before.claimed and not is_led:
            pool_sets.require_writable(self.shared)
            self._still_s = still_s + min(time.monotonic() - self._looked_at, 2 * self.every_s)
        self._looked_at = time.monotonic()


def serve_pool(commands: Commands, shared: Location, *, seats: int, port: int) -> RunResult:
    """Returns when the job is over for this machine. `commands` lack the coordinators."""
    home, watch = RunFolder(commands.folder), Watch(shared, commands.options.machine_timeout)
    if home.ledgers() and pool_sets.own_set(home.path)[0] is None:
        raise UsageError(f"{home.path} has the ledger of a job that is no pool: give another --dir")
    home.attend()
    trouble = ""
    while True:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(Exit.STOPPED))
        try:
            found = _find_set(commands, watch, seats=seats, port=port)
        except DataError as error:
            if trouble != (trouble := str(error)):
                log.warning("waiting for the shared folder: %s", error)
            found = None
        if isinstance(found, RunResult):
            return found
        if found and (end := _serve_set(commands, watch, found)):
            return end
        time.sleep(watch.every_s)


def _find_set(
    commands: Commands, watch: Watch, *, seats: int, port: int
) -> Sign | RunResult | None:
    """The set to join, which it may have just formed, or how the job has ended, or None to wait."""
    watch.look()
    home, shared, sign = RunFolder(commands.folder), watch.shared, watch.seen.sign
    if not watch.seen.claimed and (history := history_of(home)) and history.cursor:
        _require_history(home, shared)
    halt, is_resumed = pool_sets.last_halt(shared)
    if halt and not is_resumed:
        if why := other_job.by_history(shared, commands.launch):
            raise UsageError(why)
        how = f". To go on, give `samestep resume --checkpoint-dir {shared}`"
        return RunResult(halt.code, f"the job has ended: {halt.reason}{how * bool(halt.code)}")
    if sign and sign.protocol != handshake.PROTOCOL and not (is_resumed and watch.is_vacant):
        raise UsageError(
            f"the pool runs another version of samestep: its protocol is {sign.protocol}, not "
            f"{handshake.PROTOCOL}. To upgrade it, stop the job first"
        )
    if watch.is_vacant:
        number = watch.seen.claimed + 1
        first = port + _PORTS_A_SET * ((number - 1) % _ROUNDS)
        listed = Seats.of(f"{commands.host}:{first + seat}" for seat in range(seats))
        own = Sign(number, secrets.token_hex(8), listed, handshake.PROTOCOL)
        require_no_other_job(shared)
        if not pool_sets.form(shared, own):
            return None
        log.warning("this host begins set %d of the pool's coordinators", number)
        _enter(home, own)
        watch.look()
        return own
    if sign is None or not watch.seen.is_formed:
        return None
    if pool_sets.own_set(home.path)[1] != sign.name:
        # With empty disks in most seats it would begin a second ledger in that set's name.
        here = [each for each in sign.seats.addresses if host_in(each) == commands.host]
        if 2 * len(here) > len(sign.seats.addresses):
            return None
        _enter(home, sign)
    return sign


def _require_history(home: RunFolder, shared: Location) -> None:
    """A machine that starts while the folder is away must not begin the job again."""
    if not Archive(shared).segments():
        raise DataError(
            f"{shared} has nothing of the job whose ledger is in {home.path}. Mount it. To begin "
            "a new job there, give a new --dir"
        )


def _enter(home: RunFolder, sign: Sign) -> None:
    """An earlier set's ledgers are kept aside, since they may go on where this one's does not."""
    if pool_sets.own_set(home.path)[0] is not None:
        for ledger in home.ledgers():
            retire(ledger)
        with trying_to(f"write to {home.path}"):  # That set may have begun a job and saved none.
            FolderClaim(home.path / "agent-0").path.unlink(missing_ok=True)
    pool_sets.note_own_set(home.path, sign)


def _serve_set(commands: Commands, watch: Watch, sign: Sign) -> RunResult | None:
    """Returns None if this machine is to look for another set."""
    home, addresses = RunFolder(commands.folder), in_order(sign.seats)
    places = [at for at, each in enumerate(addresses) if host_in(each) == commands.host]
    for place in places:
        mark_host(home.path / f"coordinator-{place}", commands.host)
    seats = sign.seats if sign.seats.number else None
    assert commands.launch
    commands = replace(commands, launch=msgspec.structs.replace(commands.launch, own_set=sign.name))
    machine = _Machine(
        replace(commands, addresses=addresses, coordinators=places, seats=seats), watch, sign
    )
    machine.seating.attends = True
    secret = str(commands.secret_file) if commands.secret_file else None
    home.publish(Note(addresses, secret, launched=True))
    end = machine.supervise()
    is_superseded = False
    with suppress(DataError):
        is_superseded = pool_sets.latest(watch.shared).claimed > sign.number
        if end.status is not None and machine.commands.coordinators:
            pool_sets.show(watch.shared, _closed(sign, end.status))
    if end is _SET_IS_GONE or (is_superseded and end.code not in (Exit.FINISHED, Exit.INTERRUPTED)):
        return RunResult(Exit.STOPPED, end.reason) if machine.stopping else None
    if end.status is not None:
        home.note_end(0)
    if machine.is_unwelcome and end.status is None and not machine.stopping:
        return RunResult(Exit.USAGE, "this machine was turned away, as it says above")
    return end


def _closed(sign: Sign, status: Status) -> Sign:
    halt, stop = status.last_halt, None
    if halt and halt.code is Exit.STOPPED and not status.view:
        stop = Halt(halt.code, halt.reason, (), halt.time, halt.by_command)
    return msgspec.structs.replace(sign, is_closed=True, stop=stop)


class _Machine(OneMachine):
    def __init__(self, commands: Commands, watch: Watch, sign: Sign) -> None:
        super().__init__(commands, 0)
        self._watch, self._sign, self.is_unwelcome = watch, sign, False

    def turned_away(self, agent: Service) -> None:
        self.is_unwelcome = self.is_going = True
        super().turned_away(agent)

    async def first_status(self) -> Status:
        first = await self._status()
        self._entries_at_first = self.client.report.entries
        await self.require_own_job()
        if first.over:
            self._finish_by(first)
            await asyncio.Future()  # The end cancels this.
        return first

    async def keep_seats(self) -> None:
        await asyncio.gather(super().keep_seats(), self._keep_sign())

    def open_progress(self) -> Progress:
        return Progress(silent=True)

    async def _keep_sign(self) -> None:
        """Shows that the set has a leader, and ends this machine's part in one that has none."""
        watch, word = self._watch, None
        is_forming = len(self.commands.coordinators) == len(self.commands.addresses)
        while True:
            is_led = word is not (word := self.client.leaders_word)
            is_forming &= not is_led
            with suppress(DataError):
                if self.commands.coordinators and (is_led or is_forming):
                    sign = msgspec.structs.replace(self._sign, seats=self.client.seats)
                    await on_a_thread(partial(pool_sets.show, watch.shared, sign))
                await on_a_thread(partial(watch.look, is_led=is_led))
                seen = watch.seen.sign
                is_silent = watch.is_vacant and not (seen and seen.is_closed and self._has_started)
                is_another = seen is not None and seen.name != self._sign.name
                if watch.seen.claimed > self._sign.number or is_another or is_silent:
                    log.warning("set %d of the coordinators is gone", self._sign.number)
                    self.missed_end = True
                    return self.finish(_SET_IS_GONE)
                if seen and seen.seats.succeeds(self.client.seats):
                    self.client.call(seen.seats)
            await asyncio.sleep(watch.every_s)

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
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from itertools import count

import msgspec

from samestep.client import Client
from samestep.core.entries import Halt
from samestep.core.errors import DEPARTURE, Cause, DataError, Exit, UsageError
from samestep.core.launches import Launch
from samestep.core.messages.status import Status
from samestep.core.os_text import storable
from samestep.core.seats import Seats
from samestep.launcher import other_job
from samestep.launcher.cluster import SHARED_S, OneMachine
from samestep.launcher.commands import Commands
from samestep.launcher.pool_home import PoolHome
from samestep.launcher.progress import Progress, UntilJoined
from samestep.launcher.renumber import mark_host
from samestep.launcher.seating import in_order
from samestep.launcher.set_watch import Watch
from samestep.launcher.supervisor import RunResult, Service
from samestep.protocol.succession import host_in
from samestep.storage import pool_sets
from samestep.storage.pool_sets import Sign
from samestep.storage.run_files import Note
from samestep.storage.tenancy import require_no_other_job
from samestep.system import patience
from samestep.system.event_loop import on_a_thread
from samestep.system.paths import Location
from samestep.transport import handshake
from samestep.transport.access import read_secret

log = logging.getLogger(__name__)

# Each set has other ports than the last few, so that a machine which wakes meets none of the new.
_PORTS_A_SET, _ROUNDS = 5, 20
LAST_PORT = 65536 - _PORTS_A_SET * _ROUNDS
_SET_IS_GONE = RunResult(Exit.UNAVAILABLE, "the pool's coordinators are gone")


def serve_pool(commands: Commands, shared: Location, *, seats: int, port: int) -> RunResult:
    """Returns when the job is over for this machine. `commands` lack the coordinators."""
    least = commands.options.policy(commands.machines).min_machines or 1
    watch = Watch(shared, commands.options.machine_timeout, least=least, most=commands.machines)
    home = PoolHome(commands.folder)
    if home.ledgers() and pool_sets.own_set(home.path)[0] is None:
        raise UsageError(f"{home.path} has the ledger of a job that is no pool: give another --dir")
    home.attend()
    find = partial(_find_set, commands, watch, secrets.token_hex(8), seats=seats, port=port)
    while True:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(Exit.STOPPED))
        found = _await_set(commands, watch, find)
        if end := found if isinstance(found, RunResult) else _serve_set(commands, watch, found):
            return end


def _await_set(
    commands: Commands, watch: Watch, find: Callable[[], Sign | RunResult | None]
) -> Sign | RunResult:
    shared, trouble, looks = watch.shared, "", count()
    time.sleep(watch.first_pause_s())
    while True:
        try:
            found = asyncio.run(_await_folder(find, shared, commands.options.machine_timeout))
        except DataError as error:
            if trouble != (trouble := str(error)):
                log.warning("waiting for the shared folder: %s", error)
            found = None
        if found:
            return found
        asyncio.run(_pause(commands, watch, watch.newcomers_pause_s(next(looks))))


async def _pause(commands: Commands, watch: Watch, pause_s: float) -> None:
    """Meanwhile it asks a set that is late in showing itself, since the store may only be slow."""
    over_at, sign = time.monotonic() + pause_s, watch.seen.sign
    # A copy of the folder names the original's leader, whose answer says nothing of the copy.
    if watch.is_in_doubt and sign and sign.folder == storable(str(watch.shared)):
        secret, launch = read_secret(commands.secret_file), _launch_in(sign, commands)
        addresses = list(sign.seats.addresses)
        with closing(Client(addresses, secret, seats=sign.seats, launch=launch)) as client:
            if await client.is_led(pause_s):
                watch.spare()
    await asyncio.sleep(over_at - time.monotonic())


def _launch_in(sign: Sign, commands: Commands) -> Launch:
    assert commands.launch
    return msgspec.structs.replace(commands.launch, own_set=sign.name)


async def _await_folder(
    find: Callable[[], Sign | RunResult | None], shared: Location, timeout_s: float
) -> Sign | RunResult | None:
    """A mount that hangs holds only a thread, so the machine says so, and still heeds a signal."""
    finding, began_at = on_a_thread(find), time.monotonic()
    while not (await asyncio.wait([finding], timeout=timeout_s))[0]:
        timeout_s = time.monotonic() - began_at
        log.warning("waiting for the shared folder: %s has taken %.0f s so far", shared, timeout_s)
    return finding.result()


def _find_set(
    commands: Commands, watch: Watch, knock: str, *, seats: int, port: int
) -> Sign | RunResult | None:
    """The set to join, which it may have just formed, or how the job has ended, or None to wait."""
    home, shared = PoolHome(commands.folder), watch.shared
    home.require_own_folder(shared)
    home.hand_in_halt(shared)
    earlier = watch.seen.sign
    watch.look()
    sign = watch.seen.sign
    is_member = sign is not None and pool_sets.own_set(home.path).name == sign.name
    is_outside = earlier and sign and earlier.name == sign.name and knock not in sign.knocks
    # One that goes on waiting at the same door reads the history again when that opens.
    only_waits = is_outside and not (is_member or watch.is_vacant)
    halt, is_resumed = (None, False) if only_waits else pool_sets.last_halt(shared)
    if halt and not is_resumed:
        if why := other_job.by_history(shared, commands.launch):
            raise UsageError(why)
        how = f". To go on, give `samestep resume --dir {shared}`"
        return RunResult(halt.code, f"the job has ended: {halt.reason}{how}")
    if sign and sign.protocol != handshake.PROTOCOL and not watch.is_vacant:
        if earlier in (None, sign):  # Only a new sign shows that its machines are still there.
            return None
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
        if halt and pool_sets.last_halt(shared) == (halt, False):  # `stop` took the resume back.
            pool_sets.show(
                shared, msgspec.structs.replace(own, is_closed=True, stop=sign and sign.stop)
            )
            return None
        log.warning("this host begins set %d of the pool's coordinators", number)
        home.enter(shared, own)
        watch.look()
        return own
    if sign is None or watch.seen.formed != sign.number:
        return None
    if is_member and home.has_used(shared):
        return sign
    # With empty disks in most seats it would begin a second ledger in that set's name.
    here = [each for each in sign.seats.addresses if host_in(each) == commands.host]
    if not is_member and 2 * len(here) > len(sign.seats.addresses):
        return None
    if not _is_let_in(shared, sign, knock):
        return None
    if is_member:
        pool_sets.note_own_set(home.path, shared, sign)
    else:
        home.enter(shared, sign)
    return sign


def _is_let_in(shared: Location, sign: Sign, knock: str) -> bool:
    """Whether the set has shown that it has this very folder, and not one that was copied here."""
    try:
        if knock in sign.knocks:
            pool_sets.remove_knock(shared, knock)
        else:
            pool_sets.knock(shared, knock)
    except DataError:
        if sign.folder != storable(str(shared)):
            raise
        return True  # A pool takes machines in while its folder is full.
    return knock in sign.knocks


def _serve_set(commands: Commands, watch: Watch, sign: Sign) -> RunResult | None:
    """Returns None if this machine is to look for another set."""
    home, addresses = PoolHome(commands.folder), in_order(sign.seats)
    places = [at for at, each in enumerate(addresses) if host_in(each) == commands.host]
    for place in places:
        mark_host(home.path / f"coordinator-{place}", commands.host)
    seats = sign.seats if sign.seats.number else None
    commands = replace(commands, launch=_launch_in(sign, commands))
    machine = _Machine(
        replace(commands, addresses=addresses, coordinators=places, seats=seats), watch, sign
    )
    machine.seating.attends = True
    secret = str(commands.secret_file) if commands.secret_file else None
    home.publish(Note(addresses, secret, launched=True))
    end = machine.supervise()
    if end.status and end.status.last_halt and machine.commands.coordinators:
        home.note_halt(end.status.last_halt)
        home.note_end(0)  # So `stop` returns meanwhile.
        asyncio.run(_stay_for_folder(home, watch, is_leaving=machine.stopping))
    is_superseded = False
    with suppress(DataError):
        is_superseded = pool_sets.latest(watch.shared).claimed > sign.number
        is_there = pool_sets.has_had(watch.shared, sign.number, sign.name)
        if end.status is not None and machine.commands.coordinators and is_there:
            pool_sets.show(watch.shared, _closed(sign, end.status))
    if end is _SET_IS_GONE or (is_superseded and end.code not in (Exit.FINISHED, Exit.INTERRUPTED)):
        if machine.stopping:
            return RunResult(Exit.STOPPED, end.reason)
        is_drained = machine.is_going and not machine.is_unwelcome
        return RunResult(Exit.FINISHED, DEPARTURE, cause=Cause.DEPARTURE) if is_drained else None
    if end.status is not None:
        home.note_end(0)
    if machine.is_unwelcome and end.status is None and not machine.stopping:
        why = "this machine was turned away, as it says above"
        return RunResult(Exit.USAGE, why, cause=Cause.TURNED_AWAY)
    return end


async def _stay_for_folder(home: PoolHome, watch: Watch, *, is_leaving: bool) -> None:
    """Only the folder can keep the next machines from going on, so it must learn of the halt."""

    async def hand_in() -> None:
        trouble = ""
        while True:
            try:
                return await on_a_thread(partial(home.hand_in_halt, watch.shared))
            except DataError as error:
                if trouble != (trouble := str(error)):
                    log.warning("this host stays while the folder lacks the job's end: %s", error)
            await asyncio.sleep(watch.every_s)

    task = asyncio.create_task(hand_in())
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    with suppress(asyncio.CancelledError, TimeoutError, UsageError):
        await asyncio.wait_for(task, SHARED_S if is_leaving else patience.CUT_OFF_S)


def _closed(sign: Sign, status: Status) -> Sign:
    halt, stop = status.last_halt, None
    if halt and halt.code is Exit.STOPPED and not status.view:
        stop = Halt(halt.code, halt.reason, (), halt.time, halt.by_command, cause=halt.cause)
    return msgspec.structs.replace(sign, is_closed=True, stop=stop)


class _Machine(OneMachine):
    def __init__(self, commands: Commands, watch: Watch, sign: Sign) -> None:
        super().__init__(commands, 0)
        self._watch, self._sign, self.is_unwelcome = watch, sign, False
        self._machines: int | None = None  # As the leader last told.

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

    def _note(self, status: Status) -> None:
        super()._note(status)
        self._machines = len(status.agents)

    @property
    def _has_sound_leader(self) -> bool:
        """Whether one has answered this machine's last question, and can save the history."""
        word = self.client.leaders_word
        return bool(word and not word.coordinator.waiting_for and self.client.unled_since is None)

    async def keep_seats(self) -> None:
        await asyncio.gather(super().keep_seats(), self._keep_sign())

    def open_progress(self) -> Progress:
        return UntilJoined()

    def _show(self) -> None:
        shared = self._watch.shared
        sign = msgspec.structs.replace(
            self._sign,
            seats=self.client.seats,
            knocks=pool_sets.knocks(shared),
            folder=storable(str(shared)),
            is_short=self._machines is not None and self._machines < self._watch.least,
        )
        pool_sets.show(shared, sign)

    async def _keep_sign(self) -> None:
        """Shows that the set has a leader, and ends this machine's part in one that has none."""
        watch, answers = self._watch, 0
        is_forming = len(self.commands.coordinators) == len(self.commands.addresses)
        is_at_ease = False
        while True:
            is_led = answers != (answers := self.client.leaders_answers)
            is_forming &= not is_led
            # Hosts with seats watch the folder. One more look withdraws this one's doubt.
            was_at_ease, is_at_ease = is_at_ease, self._has_sound_leader
            if was_at_ease and is_at_ease and not self.commands.coordinators:
                await asyncio.sleep(watch.every_s / 4)
                continue
            with suppress(DataError):
                is_stranded = self.client.unled_since is not None
                await on_a_thread(partial(watch.look, is_led=is_led, is_stranded=is_stranded))
                seen = watch.seen.sign
                if seen and seen.is_closed:
                    is_silent = not self._has_started
                else:  # A leader may have answered during a slow look.
                    is_silent = watch.is_vacant and answers == self.client.leaders_answers
                is_another = seen is not None and seen.name != self._sign.name
                if watch.seen.claimed > self._sign.number or is_another or is_silent:
                    log.warning("set %d of the coordinators is gone", self._sign.number)
                    self.missed_end = True
                    return self.finish(_SET_IS_GONE)
                if seen and seen.seats.succeeds(self.client.seats):
                    self.client.call(seen.seats)
                if self.commands.coordinators and (is_led or is_forming):
                    await on_a_thread(self._show)
            has_seat, machines = self.commands.coordinators, self._machines or 0
            await asyncio.sleep(watch.every_s if has_seat else watch.members_pause_s(machines))

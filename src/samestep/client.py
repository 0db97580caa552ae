"""Asks a job for its status, or to stop, resume or resize, from the command line or from Python.

    from samestep.client import Target

    Target.of_run("runs/demo").status().committed_steps

Any coordinator may be down or deposed, so a question goes to all of them until a leader answers.
A client follows their seats as they change hands.
"""

import asyncio
import errno
import os
import time
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from samestep.coordinator.status import recorded
from samestep.core.entries import Run
from samestep.core.errors import JobFailed, Unavailable, UsageError
from samestep.core.launches import Launch
from samestep.core.messages.agents import Accepted, Drain, ResizeRequest, RunRequest, StopRequest
from samestep.core.messages.seats import ReplaceRequest, Replacing, Summons
from samestep.core.messages.status import (
    AT_THE_END,
    CoordinatorStatus,
    Presence,
    Report,
    Status,
    StatusRequest,
)
from samestep.core.os_text import as_given
from samestep.core.seats import Seats
from samestep.protocol.history import History
from samestep.protocol.leavers import Leavers
from samestep.storage.archive import Archive
from samestep.storage.claims import FolderClaim
from samestep.storage.holders import Holders, NeedsSecret
from samestep.storage.noted_addresses import are_vouched_for, not_vouched_for
from samestep.storage.pool_sets import last_halt, latest, take_back_resume
from samestep.storage.run_files import Note, RunFiles
from samestep.storage.tenancy import is_in_use, tenants
from samestep.storage.tokens import latest_run
from samestep.system.lock import is_locked
from samestep.system.paths import Location
from samestep.system.trusted_files import require_own
from samestep.transport.access import read_secret, split_addresses
from samestep.transport.tcp import RedialingLink

T = TypeVar("T")
TIMEOUT_S = 10.0
_REPEAT_S = 0.2
_ELECTION_S = 2.0
_TOKEN_S = 40.0  # A leader gives up on writing a run's token before this.
_CROWDS_REPEATS = 100  # In a second, from all who wait for an answer at once.
_Answer = Presence | Report | Accepted | Seats | Replacing | Summons


class NoLeader(Unavailable):
    def __init__(self, coordinators: list[CoordinatorStatus]) -> None:
        told = "; ".join(f"{it.address}: {it.waiting_for or 'up'}" for it in coordinators)
        super().__init__(f"no leader answered ({told or 'the run is still starting'})")
        self.coordinators = coordinators

    @property
    def are_all_gone(self) -> bool:
        """Whether nothing listens at any address. A host that is silent may still run the job."""
        return all(it.waiting_for == os.strerror(errno.ECONNREFUSED) for it in self.coordinators)


class Client:
    """Connections to every coordinator, on the running event loop. Ask one question at a time.

    `crowd` is how many clients may ask together. Their repeats must not swamp the coordinators.
    """

    def __init__(
        self,
        addresses: list[str],
        secret: bytes,
        crowd: int = 1,
        seats: Seats | None = None,
        new_host: str = "",
        *,
        launch: Launch | None = None,
    ) -> None:
        self.new_host, self._launch = new_host, launch  # As in `StatusRequest`.
        self.repeat_s = max(_REPEAT_S, crowd / _CROWDS_REPEATS)
        self.seats, self._secret = seats or Seats.of(addresses), secret
        self._peers = list(map(self._dial, addresses))
        self.on_summons: Callable[[Summons], None] = lambda _: None
        self._end: Report | None = None
        self._news = asyncio.Event()
        self._serial = 0
        self.words: dict[str | None, Presence] = {}  # The answers to the last question.
        self.leaders_word: Presence | None = None  # The last to any question.
        self.leaders_answers = 0  # Also those that came too late for their question.
        self.unled_since: float | None = None  # Since when it has asked, and no leader answered.
        self._replacing: Replacing | None = None
        self.has_leader = False  # Whether one has answered the last question, if only as busy.
        self._report: Report | None = None
        self._accepted: Accepted | None = None

    @property
    def connected(self) -> bool:
        return any(peer.connected for peer in self._peers)

    @property
    def report(self) -> Report:
        """The one that brought the last status."""
        assert self._report is not None
        return self._report

    @property
    def stranger(self) -> str | None:
        """The last leader's address, if it was started with another list of coordinators."""
        word = self.leaders_word
        return word.coordinator.address if word and not word.seats.is_related(self.seats) else None

    @property
    def refusals(self) -> list[str]:
        """Why its set may not begin. One that is still in an earlier epoch speaks for another."""
        words = (x for x in self.words.values() if x.seats.epoch >= self.seats.epoch or x.leads)
        return [word.coordinator.waiting_for for word in words if word.coordinator.refuses]

    def call(self, seats: Seats) -> None:
        """From now on it asks these coordinators."""
        self.seats, links = seats, {peer.address: peer for peer in self._peers}
        self._peers = [
            links.pop(each) if each in links else self._dial(each) for each in seats.addresses
        ]
        for link in links.values():
            link.close()
        if self._serial:  # The newcomers have yet to hear the last question.
            self.send(self._question(self._serial, with_report=False))

    async def status(self, timeout_s: float, *, full: bool = True) -> Status:
        """The job as it was at some moment during this call. `full` adds the lists of processes.

        Once the job has halted while this client was connected, it is the job as it was then.
        """
        self._serial += 1
        self.words, self.has_leader, self._report = {}, False, self._end
        self.unled_since = self.unled_since or time.monotonic()
        await self._ask(self._question(self._serial, full=full), lambda: self._report, timeout_s)
        assert self._report is not None
        # Wait briefly for the other coordinators. Only a paused one uses up this time, since a dead
        # one's connection is closed.
        if full:
            await self._until(self._all_present, _REPEAT_S)
        self._report.status.coordinators = self._coordinators()
        return self._report.status

    async def is_led(self, timeout_s: float) -> bool:
        """Whether a leader answers, and has told of no halt. That costs it no status."""
        self._serial, self.has_leader = self._serial + 1, False
        self.send(self._question(self._serial, with_report=False))
        await self._until(lambda: self.has_leader or self._end, timeout_s)
        return self.has_leader and not self._end

    async def request(
        self, request: RunRequest | StopRequest | ResizeRequest | Drain, timeout_s: float
    ) -> bool:
        """False if the job has halted without accepting it."""
        self._accepted = None
        await self._ask(request, lambda: self._accepted or self._end, timeout_s)
        return self._accepted is not None

    async def replace(self, request: ReplaceRequest, timeout_s: float) -> None:
        """Returns once the newcomer has its seat and the whole ledger."""
        give_up, self._replacing = time.monotonic() + timeout_s, None
        while not (last := self._replacing) or last.waiting_for:
            if last and last.refuses:
                raise UsageError(last.waiting_for)
            if time.monotonic() > give_up:
                why = last.waiting_for if last else "no leader answers"
                raise Unavailable(f"{why}. The same command goes on with the change")
            self.send(request)
            await asyncio.sleep(self.repeat_s / 4)

    def follow(self, run: int) -> None:
        """Forgets the end of any run before this one."""
        if self._end is not None and self._end.status.run < run:
            self._end = None

    def send(self, request: object, only: Collection[str] | None = None) -> None:
        for peer in (x for x in self._peers if only is None or x.address in only):
            peer.link.drain()  # A send that fails would discard a coordinator's last words.
            if peer.link.queued_bytes < 1024:  # Requests must not pile up for a paused coordinator.
                peer.send(request)

    def close(self) -> None:
        for peer in self._peers:
            peer.close()

    async def _ask(self, request: object, answered: Callable[[], object], timeout_s: float) -> None:
        give_up, pause_s = time.monotonic() + timeout_s, self.repeat_s / 4
        while not answered():
            if time.monotonic() >= give_up:
                raise NoLeader(self._coordinators())
            self.send(request)
            await self._until(answered, pause_s)
            pause_s = min(pause_s * 1.5, self.repeat_s)

    async def _until(self, done: Callable[[], object], timeout_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not done():
                    self._news.clear()
                    await self._news.wait()

    def _question(
        self, serial: int, *, full: bool = True, with_report: bool = True
    ) -> StatusRequest:
        return StatusRequest(serial, full, with_report, self.new_host, self._launch)

    def _dial(self, address: str) -> RedialingLink:
        loop, hello = asyncio.get_running_loop(), partial(self._question, AT_THE_END, full=False)
        return RedialingLink(loop, address, self._secret, _Answer, self._receive, hello=hello)

    def _receive(self, message: _Answer) -> None:
        if isinstance(message, Presence) and message.leads and not message.other_job:
            self.leaders_answers += 1
        if isinstance(message, Seats):
            if message.succeeds(self.seats):
                self.call(message)
        elif isinstance(message, Summons):
            self.on_summons(message)
        elif isinstance(message, Replacing):
            self._replacing = message
        elif isinstance(message, Accepted):
            self._accepted = message
        elif isinstance(message, Report) and message.serial == AT_THE_END and message.status.over:
            self._report = self._end = message
        elif message.serial != self._serial:
            return
        elif isinstance(message, Report):
            self._report = self._end or message
        else:
            self.words[message.coordinator.address] = message
            if message.leads and not message.other_job:
                self.has_leader, self.leaders_word, self.unled_since = True, message, None
        self._news.set()

    def _all_present(self) -> bool:
        return all(peer.address in self.words or peer.link.closed for peer in self._peers)

    def _coordinators(self) -> list[CoordinatorStatus]:
        found = []
        for peer in self._peers:
            problem = "no answer" if peer.connected else peer.problem
            word = self.words.get(peer.address)
            one = word.coordinator if word else CoordinatorStatus(peer.address, waiting_for=problem)
            one.leader = self._report is not None and self._report.leader == peer.address
            found.append(one)
        return found


@dataclass(frozen=True)
class Target:
    """A job, named by its --dir, by its shared folder, or by its coordinators and secret."""

    folder: RunFiles | None = None
    addresses: tuple[str, ...] = ()
    secret: bytes = b""
    _line: tuple[asyncio.Runner, Client] | None = field(default=None, repr=False, compare=False)
    # The last set that it has heard of, so that it can outlast all of `addresses`.
    _heard: list[Seats] = field(default_factory=list, repr=False, compare=False)
    _holders: Holders | None = field(default=None, repr=False, compare=False)

    @classmethod
    def of_run(cls, folder: Path | str, secret_file: Path | None = None) -> "Target":
        """Only a shared folder needs to be given the secret, here or in the environment."""
        (files := RunFiles(Path(folder))).look_for_launcher()
        return cls(files, _holders=Holders(files.location, secret_file))

    @classmethod
    def of_options(
        cls, folder: Path | None, coordinators: str | None, secret_file: Path | None
    ) -> "Target":
        if folder is not None and coordinators is None:
            return cls.of_run(folder, secret_file)
        if folder is None and coordinators is not None:
            return cls(None, tuple(split_addresses(coordinators)), read_secret(secret_file))
        raise UsageError("name the job with either --dir or --coordinators")

    @contextmanager
    def connected(self) -> Iterator["Target"]:
        """Gives a target that hears of the job's end, even if its coordinators are gone by then."""
        if self.folder is not None:  # Its ledgers tell.
            yield self
            return

        async def connect() -> Client:
            return self._client()

        with asyncio.Runner() as runner, closing(runner.run(connect())) as client:
            yield Target(None, self.addresses, self.secret, (runner, client))

    def status(self, timeout_s: float = TIMEOUT_S) -> Status:
        """Asks the leader, or reads the ledgers of a run that is over. Raises `NoLeader`.

        A shared folder whose job is out of reach gives its own copy instead.
        """
        if not self._through_shared:
            return self._true_status(timeout_s)
        try:
            asked = self._run(self._own_status, timeout_s / 2)
            return asked or self._forming_status("no leader answers") or self._stored_status()
        except (NeedsSecret, NoLeader) as error:
            status = self._forming_status(str(error)) or self._stored_status()
            if status.state == "interrupted" and self.is_held(status):
                status.state, status.unreached = "running", str(error)
            return status

    def _forming_status(self, why: str) -> Status | None:
        """That of a pool whose machines have begun a set of coordinators, and no history yet."""
        assert self.folder is not None
        if Archive(self.folder.location).length():
            return None
        claimed, _, sign = latest(self.folder.location)
        if not claimed or (sign and sign.is_closed):
            return None
        status = recorded(History(), ())
        status.state, status.run, status.run_is_open = "waiting", 1, True
        status.waiting_for = f"the pool to form, with set {claimed} of its coordinators: {why}"
        return status

    def is_held(self, status: Status) -> bool:
        """Whether that job's coordinators are at work in the shared folder."""
        if (shared := self._own_shared()) is None:
            return False
        return f"{FolderClaim(shared).owner():016x}" == status.job and is_in_use(shared)

    def _true_status(self, timeout_s: float) -> Status:
        return self._run(self._own_status, timeout_s) or self._stored_status()

    def _stored_status(self) -> Status:
        assert self.folder is not None
        # A single coordinator's folder has no checkpoints, though its job has.
        alone = self.folder.ledgers() == [self.folder.path]
        files = None if alone else self.folder.checkpoints().paths()
        status = recorded(self.folder.history(), files)
        if not self.folder.ledgers():  # The history gets a run only once that has got further.
            number = latest_run(self.folder.shared() or self.folder.location)
            if number > status.run:
                status.state, status.run, status.run_is_open = "interrupted", number, True
        status.coordinators = [CoordinatorStatus(None, dir=str(d)) for d in self.folder.ledgers()]
        return status

    @property
    def _through_shared(self) -> Holders | None:
        """How to find the job, if the folder is no machine's own."""
        home = self.folder
        is_own = home is None or home.live or home.ledgers() or home.note() != Note()
        return None if is_own else self._holders

    def coordinators(self, timeout_s: float = TIMEOUT_S) -> tuple[str, ...]:
        """The present ones, as a leader knows them. With none, as far as any coordinator does."""

        async def ask(client: Client, left_s: float) -> tuple[str, ...]:
            await client.is_led(min(left_s, _ELECTION_S))
            return client.seats.addresses if client.seats.number else self.addresses

        return self._run(ask, timeout_s) or ()

    def ended(self, status: Status) -> bool:
        """Whether the job is over, and its folder, if it was named by one, is free again."""
        is_read = not any(each.address for each in status.coordinators)
        return status.over and (is_read or not (self.folder and self.folder.live))

    def request(
        self, request: StopRequest | ResizeRequest | Drain, timeout_s: float = TIMEOUT_S
    ) -> bool:
        """Returns once the leader has accepted it, or False if the run is over."""
        self._refuse_copy()

        async def ask(client: Client, left_s: float) -> bool:
            if (status := await self._own_status(client, left_s)) is None:
                return False
            named = replace(request, job=status.job)
            if isinstance(named, StopRequest):
                named = replace(named, run=named.run or status.run)
            return await client.request(named, left_s)

        return bool(self._run(ask, timeout_s))

    def replace_coordinator(self, old: str, new: str, timeout_s: float = 60.0) -> tuple[str, ...]:
        """Returns the job's coordinators, once `new` has the seat of `old` and the whole ledger."""
        self._refuse_copy()

        async def ask(client: Client, left_s: float) -> tuple[str, ...] | None:
            if (status := await self._own_status(client, left_s)) is None:
                return None
            await client.replace(ReplaceRequest(old, new, status.job), left_s)
            return client.seats.addresses

        if (addresses := self._run(ask, timeout_s)) is None:
            raise UsageError("the job is not running, so there is no coordinator to replace")
        return addresses

    def resume(self, machines: int = 0, timeout_s: float = TIMEOUT_S) -> int:
        """Opens the next run, unless one is open, for agents that are started by hand.

        Returns its number, or 0 if no coordinators hold the shared folder that names the job. With
        `machines`, it begins only with agents of that `--machines`.
        """

        async def ask(client: Client, left_s: float) -> int:
            before = await client.status(left_s, full=False)
            client.follow(number := before.next_run)
            await client.request(RunRequest(Run(number, machines), before.job), left_s + _TOKEN_S)
            now = await client.status(left_s, full=False)
            if now.next_run > number and now.last_halt:
                raise JobFailed(f"run {number} has ended at once: {now.last_halt.reason}")
            return number

        if self.folder is not None and not self._through_shared:
            if self.folder.noted_shared() == self.folder.location and not self.folder.live:
                return 0  # A fork's folder is both.
            raise UsageError(
                f"{self.folder.given} is a machine's own folder, so its `run` or `launch` resumes "
                "the job. For a pool, give the shared folder"
            )
        return self._run(ask, timeout_s) or 0

    def stop(self, timeout_s: float = TIMEOUT_S) -> Status:
        """Asks the job to save a checkpoint and stop, and returns its status once it has."""
        self._refuse_copy()
        self._refuse_if_sitting_out(timeout_s)
        self._await_forming(timeout_s)
        with self._that_hears_the_end(timeout_s).connected() as target:
            return target._stop(timeout_s)

    def drain(self, machine: str, within_s: float, timeout_s: float = TIMEOUT_S) -> bool:
        """Gives notice to the agents at an address or host, and returns once they have left.

        It returns False if the job has no such agent. It raises `DataError` if one has left with
        the last copy of a checkpoint, and `Unavailable` if one fell silent with no notice.
        """
        self._refuse_copy()
        end, order = time.monotonic() + within_s, Drain(machine, within_s)
        may_lose = self.folder is not None and not self.folder.shared()
        with (self._by_addresses(timeout_s) if may_lose else self).connected() as target:
            status = target._true_status(timeout_s)
            leavers = Leavers(order, status, time.monotonic(), patience_s=timeout_s)
            while (untold := leavers.review(status, time.monotonic())) is not None:
                for agent in untold:
                    target.request(Drain(agent.address, end - time.monotonic()), timeout_s)
                time.sleep(0.1)
                status = target._true_status(timeout_s)
        return bool(leavers.named)

    def _await_forming(self, timeout_s: float) -> None:
        """A pool's first coordinators hold their folder only a moment after it has a status."""
        give_up = time.monotonic() + timeout_s
        while (holders := self._through_shared) and (status := self._forming_status("none is up")):
            if holders.find():
                return
            if time.monotonic() > give_up:
                raise Unavailable(f"the job waits for {status.waiting_for}. Give the stop again")
            time.sleep(_REPEAT_S)

    def _that_hears_the_end(self, timeout_s: float) -> "Target":
        """A host that has lost its seat will have no record of the halt to read.

        Nor will a pool's machine with no seat, if the job has not begun.
        """
        folder = self.folder
        if folder and (self._through_shared or (folder.note().launched and not folder.ledgers())):
            status = self._run(self._own_status, timeout_s)
            if status and not status.job:
                return self._by_addresses(timeout_s)
        if folder is None or not folder.note().successors or folder.shared():
            return self
        return self._by_addresses(timeout_s)

    def _by_addresses(self, timeout_s: float) -> "Target":
        """The same job, named so that a connection gets the leader's last report."""
        if self.folder is None or self._run(self._own_status, timeout_s) is None:
            return self
        if holders := self._through_shared:
            return Target(None, tuple(holders.addresses), holders.secret)
        note = self.folder.note()
        secret = read_secret(Path(note.secret_file) if note.secret_file else None)
        return Target(None, tuple(note.coordinators), secret)

    def _stop(self, timeout_s: float) -> Status:
        while not self.ended(status := self._true_status(timeout_s)):
            # The request is repeated, because a launcher may only now be opening its run.
            self.request(StopRequest(), timeout_s)
            time.sleep(0.1)
        is_bare = status.state == "interrupted" and self.folder and not self.folder.ledgers()
        if self.folder and is_bare and not self._through_shared:
            option = f"--coordinators {','.join(self._tenants())}".strip()
            raise UsageError(
                f"the job cannot be reached through {self.folder.given}. If it is running, give "
                f"its shared folder or its {option}"
            )
        if not self._through_shared:
            self._refuse_if_elsewhere()
        if shared := self._own_shared():
            take_back_resume(shared)
            if status.state == "interrupted" and latest(shared).formed and not last_halt(shared)[0]:
                raise UsageError(
                    "no machine is left to take the stop, so the next one to start goes on with "
                    "this pool. Give the stop again once one is up"
                )
        if self.folder and is_bare:
            raise UsageError(
                f"no coordinators hold the shared folder {self.folder.given}, so nothing has taken "
                "the stop. If the job is running with another, give its --dir or its --coordinators"
            )
        return status

    def _refuse_if_sitting_out(self, timeout_s: float) -> None:
        """The other hosts of a launch may have resumed its job, or may only be slow to leave."""
        if self.folder is None or self.folder.live or not self.folder.has_fellows:
            return
        if not self.folder.shared() and (last := self.status(timeout_s)).state != "finished":
            raise UsageError(
                f"the job is not running on the host of {self.folder.given}, where it was last "
                f"{last.state} after {last.committed_steps} steps. With no shared folder, this "
                "host cannot tell whether others have resumed it. If so, give one of their --dirs"
            )
        give_up = time.monotonic() + timeout_s
        while not self.folder.live and (found := self._tenants()):
            if time.monotonic() > give_up:
                raise self._unreachable(found)
            time.sleep(_REPEAT_S)

    def _refuse_if_elsewhere(self) -> None:
        """The job may have been resumed from its shared folder, by other coordinators."""
        found = self._tenants()
        if self.folder and found and found != sorted(self.folder.note().coordinators):
            raise self._unreachable(found)

    def _own_shared(self) -> Location | None:
        return None if self.folder is None or self.folder.original() else self.folder.shared()

    def _tenants(self) -> list[str]:
        return tenants(shared) if (shared := self._own_shared()) else []

    def _unreachable(self, found: list[str]) -> UsageError:
        assert self.folder is not None
        return UsageError(
            f"the job cannot be reached through {self.folder.given}, and its shared folder is "
            f"held by other coordinators. To stop it, give --coordinators {','.join(found)}"
        )

    def _refuse_copy(self) -> None:
        """Otherwise the copy would say that the job is over, while it may be running."""
        if self.folder is None or self.folder.live:
            return
        self.folder.refuse_if_left_behind("Give those with --coordinators")
        if (note := self.folder.note()).launched and self.folder.is_copied(note):
            raise UsageError(
                f"{self.folder.given} is a copy of a launched job's folder, and is not in use. "
                "To reach the original's job, give its --dir or its --coordinators"
            )

    async def _own_status(self, client: Client, timeout_s: float) -> Status | None:
        """None if another job now has the addresses that an interrupted `launch` has noted."""
        status = await client.status(timeout_s)
        if self.folder and self._through_shared:
            owner = FolderClaim(self.folder.location).owner()
            return status if not owner or status.job in ("", f"{owner:016x}") else None
        if self.folder is None or not self.folder.note().launched:
            return status
        path = self.folder.path
        jobs = {FolderClaim(agent).owner() for agent in path.glob("agent-*/")} - {0}
        # Until its agent has entered a view, only a process that runs here shows the job.
        homes = {
            Path(as_given(each.dir)).parent.resolve() for each in status.coordinators if each.dir
        }
        if not status.job and not jobs:
            homes |= {
                Path(as_given("/" + each.home.partition("/")[2])).parent.resolve()
                for each in status.agents
            }
        return status if int(status.job or "0", 16) in jobs or path.resolve() in homes else None

    def _is_gone(self, error: BaseException | None) -> bool:
        """Whether a `launch` was ended with no halt."""
        assert self.folder is not None
        if not isinstance(error, NoLeader) or is_locked(self.folder.path, shared=True):
            return False
        return error.are_all_gone

    def _client(self) -> Client:
        seats = next(iter(self._heard), None)
        return Client(list(seats.addresses if seats else self.addresses), self.secret, seats=seats)

    def _run(self, ask: Callable[[Client, float], Awaitable[T]], timeout_s: float) -> T | None:
        run = self._line[0].run if self._line else asyncio.run
        return run(self._call(ask, timeout_s))

    async def _call(
        self, ask: Callable[[Client, float], Awaitable[T]], timeout_s: float
    ) -> T | None:
        if self._line is not None:
            return await ask(self._line[1], timeout_s)
        if self.folder is None:
            with closing(self._client()) as client:
                try:
                    return await ask(client, timeout_s)
                finally:  # If none knows that set, the job may have begun anew with its first.
                    known = {each.seats for each in client.words.values()} & {client.seats}
                    self._heard[:] = [each for each in known if each.number]
        if holders := self._through_shared:
            return await _ask_holders(holders, ask, timeout_s)
        give_up = time.monotonic() + timeout_s
        while self.folder.live:
            require_own(self.folder.path, self.folder.path / "run.json")
            note = self.folder.note()
            if not self.folder.live:  # A launch that has just ended no longer names its secret.
                break
            file = Path(note.secret_file) if note.secret_file else None
            # A run that is starting in a copy has yet to replace the original's addresses.
            # And one that follows a launch has yet to name its own secret.
            is_over = note.ended_with and not (note.launched or file)
            addresses = [] if is_over or self.folder.is_copied(note) else note.coordinators
            secret = read_secret(file) if addresses else b""
            may_prove = partial(are_vouched_for, self.folder.path, addresses, secret)
            is_own = not addresses or may_prove()
            # Any secret serves to show that nothing listens there, as after a kill.
            with closing(Client(addresses, secret if is_own else os.urandom(32))) as client:
                asking = asyncio.ensure_future(ask(client, give_up - time.monotonic()))
                # During the wait the run may end, or a new run may begin on other ports.
                while self.folder.live and self.folder.note() == note:
                    if (await asyncio.wait([asking], timeout=_REPEAT_S / 4))[0]:
                        if self._is_gone(asking.exception()):
                            return None
                        if not is_own:
                            raise not_vouched_for(self.folder.path, addresses)
                        return asking.result()
                    if not is_own and may_prove():  # A launcher has come.
                        break
                asking.cancel()
        return None


async def _ask_holders(
    holders: Holders, ask: Callable[[Client, float], Awaitable[T]], timeout_s: float
) -> T | None:
    """None if there are none. While it waits they may leave, or others may take their place."""
    while addresses := holders.find():
        with closing(Client(addresses, holders.secret)) as client:
            asking = asyncio.ensure_future(ask(client, timeout_s))
            while not (await asyncio.wait([asking], timeout=_REPEAT_S))[0]:
                if not holders.are_unchanged():
                    break
            if asking.done() and not isinstance(asking.exception(), NoLeader):
                return asking.result()
            holders.forget()
            if not asking.cancel() and holders.find() == addresses:
                return asking.result()
    return None

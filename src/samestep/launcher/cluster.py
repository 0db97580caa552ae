"""Runs one machine's share of a job on a cluster, as `samestep launch` does.

Every machine in the host list runs an agent, and a few also run a coordinator. Only those
few keep asking the leader for the job's status, so its load does not grow with the cluster.
"""

import asyncio
import logging
import signal
import time
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec

from samestep.core.entries import Halt
from samestep.core.errors import (
    DEPARTURE,
    DISMISSAL,
    Cause,
    DataError,
    Exit,
    UsageError,
    trying_to,
)
from samestep.core.launches import Launch
from samestep.core.messages.status import Status
from samestep.core.os_text import storable
from samestep.core.seats import Seats
from samestep.launcher import other_job
from samestep.launcher.commands import Commands
from samestep.launcher.early_stop import stop_at_sigterm
from samestep.launcher.evidence import evidence_of, give_up_checkpoints
from samestep.launcher.handover import (
    hand_over,
    heritages,
    leave_former_coordinators,
    note_company,
    require_adopted_steps,
)
from samestep.launcher.hosts import await_own_name
from samestep.launcher.logs import log_as
from samestep.launcher.missed_end import note_missed_end, shared_halt
from samestep.launcher.mounts import require_ledgers_folder
from samestep.launcher.occupancy import occupy
from samestep.launcher.options import AgentOptions, check_coordinator_count
from samestep.launcher.outdated import retire_outdated_ledgers
from samestep.launcher.progress import Progress
from samestep.launcher.renumber import note_new_name, renumber
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.seating import Seating, in_order, outset_of
from samestep.launcher.settings import named_variables
from samestep.launcher.supervisor import RunResult, Service, Supervisor
from samestep.protocol.choice_of_seats import Outset
from samestep.protocol.succession import host_in
from samestep.storage.archive import Archive
from samestep.storage.company import notice_rollback
from samestep.storage.run_files import Note
from samestep.storage.tenancy import require_own_shared
from samestep.system.event_loop import on_a_thread
from samestep.system.lock import make_lock
from samestep.system.paths import Location, locate
from samestep.transport.access import read_secret

log = logging.getLogger(__name__)

_POLL_S = 0.5
SHARED_S = 10.0  # A shared folder that is silent for so long has hung.
_LOOK_S = 5.0  # Between two looks at the shared history, while no leader answers.
_PING_S = 5.0  # Between two questions of a host with no coordinator, to see if there is a leader.
_LAST_LOOK_S = 1.0  # For other seats, before a start is refused.
_LATE_TIMEOUTS = 6  # For so long a host that has just missed a halt waits for a next launch.
_COMPARISON_S = 30.0  # A coordinator that takes longer is copying the ledger, or has a bad disk.
_DISMISSED = RunResult(Exit.FINISHED, DISMISSAL, cause=Cause.DISMISSAL)
_OTHER_SEATS = RunResult(
    Exit.UNAVAILABLE, "the job has other coordinators", cause=Cause.OTHER_SEATS
)


def run_one_machine(
    options: AgentOptions,
    folder: Path,
    names: list[str],
    place: int,
    *,
    spares: int,
    coordinators: int,
    port: int,
    secret_file: Path | None,
    job_name: str | None,
) -> RunResult:
    """Returns when the job is over for this machine, which is the host `names[place]`."""
    check_coordinator_count(coordinators)
    if spares >= len(names):
        raise UsageError(f"{spares} spares leave none of the {len(names)} hosts to do the work")
    options.policy(len(names) - spares)  # This refuses bad options before anything starts.
    log_as(names[place], verbose=options.verbose)
    # With fewer hosts than coordinators, some coordinators share a host. So their number, which a
    # job cannot change, does not depend on the number of hosts.
    listed = [f"{names[number % len(names)]}:{port + number}" for number in range(coordinators)]
    home = RunFolder(folder)
    given = str(locate(options.checkpoint_dir)) if options.checkpoint_dir else ""
    shared, remembered = home.choose_shared(options.checkpoint_dir)
    options = replace(options, checkpoint_dir=shared)
    launch = Launch.of(job_name, options.command, given)
    if not (job_name or given) and len(names) > 1:
        variables = named_variables(options.command[0], read_secret(secret_file))
        launch = msgspec.structs.replace(launch, home=storable(str(home.path)), variables=variables)
    commands = Commands(
        options=options,
        folder=home.path,
        secret_file=secret_file and secret_file.absolute(),
        addresses=listed,
        coordinators=[],
        host=names[place],
        launch=launch,
        machines=len(names) - spares,
        host_number=place,
        crew=len(names),
        remembered=remembered,
    )
    outset = outset_of(home, listed, names, place)
    seats, attends = outset.choose(), False
    while True:
        addresses = in_order(seats)
        places = [at for at, each in enumerate(addresses) if host_in(each) == names[place]]
        among = None if seats.is_plain else seats
        supervisor = OneMachine(
            replace(commands, addresses=addresses, coordinators=places, seats=among), place, outset
        )
        supervisor.seating.attends = attends = attends or bool(places)
        end = _serve(supervisor, home, names)
        if end.cause is not Cause.OTHER_SEATS:
            return end
        stop_at_sigterm()
        seats = supervisor.next_seats


def _serve(supervisor: "OneMachine", home: RunFolder, names: list[str]) -> RunResult:
    """Makes this host's folder ready for one set of coordinators, and runs its share."""
    commands = supervisor.commands
    place, shared = commands.host_number, commands.options.checkpoint_dir
    # With the same coordinators, nothing here needs the shared folder. They check it themselves.
    is_same = not home.folders_of("coordinator") or home.note().elected == commands.addresses
    if not asyncio.run(answers(shared, SHARED_S if is_same else None)):
        log.warning("%s does not answer, so this host starts without looking at it", shared)
        shared = None
    note = Note(
        commands.addresses,
        str(commands.secret_file) if commands.secret_file else None,
        launched=True,
    )
    if commands.coordinators:
        await_own_name(names[place])
    with occupy(names[place], commands.addresses, commands.coordinators):
        ledgers = (home.path / f"coordinator-{number}" for number in commands.coordinators)
        home.refuse_if_used(home.path, home.path / f"agent-{place}", *ledgers)
        with trying_to(f"use {home.path}"):
            make_lock(home.path)
        if commands.coordinators:
            require_ledgers_folder(home, shared)
        for ledger in home.folders_of("coordinator"):
            notice_rollback(ledger)
        note_new_name(home, names, place)
        retire_outdated_ledgers(home, shared, has_new_company=not is_same)
        leave_former_coordinators(home, names[place], commands.addresses, shared)
        renumber(home, names, place=place, coordinators=commands.coordinators)
        if commands.coordinators:
            found = heritages(home, commands.coordinators, commands.addresses, shared)
            supervisor.commands = replace(commands, heritages=found)
            home.attend()
            home.publish(note)
        supervisor.seating.evidence = evidence_of(home, commands)
        end = supervisor.supervise()
        if (
            end.code is Exit.UNAVAILABLE
            and end is not _OTHER_SEATS
            and shared
            and (stop := asyncio.run(supervisor.missed_stop(shared)))
        ):
            end = RunResult(stop.code, f"{end.reason}. Its shared folder says: {stop.reason}")
        if supervisor.seating.attends and end.status is not None:
            home.note_end(end.entries)
        elif supervisor.commands.coordinators and supervisor.missed_end:
            note_missed_end(home, supervisor.commands.run)
    is_told = any(agent.has_spoken for agent in supervisor.agents.values())
    return end._replace(is_untold=not is_told and end.code not in (Exit.FINISHED, Exit.STOPPED))


async def answers(shared: Location | None, patience_s: float | None) -> bool:
    """Raises `UsageError` if the folder is another user's."""

    def look() -> None:
        require_own_shared(shared)
        if shared is not None:
            with suppress(DataError):  # Whoever needs it says what is wrong.
                Archive(shared).segments()

    with suppress(TimeoutError):
        await asyncio.wait_for(on_a_thread(look), patience_s)
        return True
    return False


class OneMachine(Supervisor):
    """Runs one agent, and whichever coordinators belong on this machine."""

    LEAVES_ALONE = True

    def __init__(self, commands: Commands, place: int, outset: Outset | None = None) -> None:
        super().__init__(commands, fresh=False)
        self.seating = Seating(self, outset, self.start_over)
        self._place = place
        self._began_at = self._heard_at = time.monotonic()
        self.missed_end = False  # Whether it has learned of the job's end, but not from a leader.
        self._looking: asyncio.Future[Halt | None] | None = None
        self._looked_at, self._entries_at_first = 0.0, 0
        self._shared_halt: Halt | None = None
        self._gone_at: float | None = None  # When the notice of a SIGTERM runs out.
        self._is_early = False  # Whether it has met coordinators whose run had ended.
        self._is_refused = False  # Whether it has met those of another job.

    async def first_status(self) -> Status:
        first = await super().first_status()
        while first.over and self.client.report.leader not in self.commands.own_addresses:
            self._come_early()
            self.client.follow(first.next_run)
            await asyncio.sleep(self.client.repeat_s)
            first = await super().first_status()
        if not first.over and (evidence := self.seating.evidence):
            self.client.send(evidence)  # So the next answer is one to it.
            if (first := await self._status()).over:
                self._finish_by(first)
                await self._unless_ended()
        first = await self._await_other_hosts(first)
        self._entries_at_first, self.client.new_host = self.client.report.entries, ""
        await self.require_own_job()
        if (home := RunFolder(self.commands.folder)).is_adopted():
            require_adopted_steps(home, await self._once_compared(), self.commands.own_addresses)
        return first

    async def _once_compared(self) -> Status:
        """The status, when the ledgers here have been found to agree with the leader's, or not."""
        give_up = time.monotonic() + _COMPARISON_S
        while True:
            status = await self._status()
            own = (x for x in status.coordinators if x.address in self.commands.own_addresses)
            is_known = all(x.refuses or not x.waiting_for for x in own)
            if is_known or status.over or time.monotonic() > give_up:
                return status
            await asyncio.sleep(self.client.repeat_s)

    async def _await_other_hosts(self, first: Status) -> Status:
        """No job begins while the hosts that are missing could have most seats of an earlier one.

        A shared folder would tell of that job. So would its agents, unless all may be spares.
        """
        commands, client, has_said = self.commands, self.client, False
        needed = commands.crew - len(commands.addresses) // 2
        may_have_moved = len(commands.addresses) > 1 and needed > commands.machines
        while may_have_moved and not (client.report.entries or first.checkpoint_dir):
            if (word := client.leaders_word) and word.hosts >= needed:
                break
            if not has_said and time.monotonic() > self._began_at + _PING_S:
                why = (
                    "since the others may have its ledgers. With --checkpoint-dir it does not wait"
                )
                log.warning("a new job waits for %d of its hosts, %s", needed, why)
                has_said = True
            await asyncio.sleep(max(_POLL_S, client.repeat_s))
            if (first := await self._status()).over:
                self._finish_by(first)
                await self._unless_ended()
        return first

    async def require_own_job(self) -> None:
        """Call after the first status. It does not return if that was another job's."""
        report, commands = self.client.report, self.commands
        folder = commands.folder / f"agent-{self._place}"
        if why := other_job.by_report(report, commands.launch, folder):
            self._refuse(why)
            await asyncio.Future()  # The end cancels this.

    def _refuse(self, why: str) -> None:
        self._is_refused = True
        self.finish(RunResult(Exit.USAGE, why))

    def _come_early(self) -> None:
        if not self._is_early:
            log.warning("the coordinators' run has ended, so this host waits for the next launch")
        self._is_early = True

    async def keep_seats(self) -> None:
        await self.seating.serve(self.client)

    async def know_leader(self) -> None:
        await self.seating.know_leader(self.client)
        word = self.client.words.get(self.client.report.leader)
        if word and word.leads and word.coordinator.refuses and not self.client.stranger:
            if not self._has_started:
                await self.look_around()
            self._refuse(word.coordinator.waiting_for)
        await self._unless_ended()

    async def look_around(self) -> None:
        await self.seating.look_around(self.client, _LAST_LOOK_S)
        await self._unless_ended()

    async def _unless_ended(self) -> None:
        if self._end.done():
            await asyncio.Future()  # The end cancels this.

    def start_over(self, seats: Seats) -> None:
        """Call before any agent has started. The folder is then made ready for those seats."""
        assert not self._has_started
        self.next_seats = seats
        self.finish(_OTHER_SEATS)

    def meet_leader(self, first: Status | None) -> None:
        self.commands = commands = replace(self.commands, heritages={})
        home = RunFolder(commands.folder)
        note_company(home, commands.coordinators, commands.addresses)
        if first is not None and not self.seating.attends:
            hand_over(home, commands.addresses, first)
        if first and (shown := self.seating.evidence) and shown.steps > first.committed_steps:
            give_up_checkpoints(home, commands, first.committed_steps)
        super().meet_leader(first)
        if not commands.options.pool:
            self.seating.note()

    def ensure_agents(self, machines: int) -> None:
        if not self._has_started:
            self.start_agent(self._place)
        elif not self.agents and not self.commands.coordinators:
            drained = RunResult(Exit.FINISHED, DEPARTURE, cause=Cause.DEPARTURE)
            self.finish(drained if self.is_going else _DISMISSED)

    def leave(self, status: Status | None) -> None:
        """The leader decides when the agent goes. A seat that none takes serves out the notice."""
        self._gone_at = self._gone_at or time.monotonic() + self.commands.options.notice
        for agent in self.agents.values():
            if agent.pid in self._processes.agent_ids and not agent.has_notice:
                agent.has_notice = True
                agent.signal(signal.SIGTERM)
        if status is None or not all(x.has_stopped and not x.pid for x in self.agents.values()):
            return
        is_over = time.monotonic() > self._gone_at or not status.agents
        if self.commands.coordinators:  # The job may be saving for others.
            may_go = is_over and not any(each.leaving for each in status.agents)
        else:  # A job that turns out to lack machines is to stop.
            may_go = is_over or status.state != "waiting" or bool(self.commands.options.pool)
        if may_go:
            self.finish(RunResult(Exit.STOPPED, DEPARTURE, cause=Cause.DEPARTURE))

    def restart(self, service: Service, code: int) -> None:
        if not service.is_drained:
            return super().restart(service, code)
        log.warning("%s has ended during its drain, and is not started again", service)
        service.is_dismissed, service.unexplained, self.is_going = True, 0, True

    def turned_away(self, agent: Service) -> None:
        if self.commands.coordinators:
            log.warning("this host runs no workers, and stays for its coordinator")
            del self.agents[agent.number]
        else:
            super().turned_away(agent)

    async def pause(self) -> None:
        ping_at = time.monotonic() + _PING_S
        while True:
            await asyncio.sleep(_POLL_S)
            # A machine without a coordinator asks the leader only when it has a reason to: it is
            # stopping, it has lost its connections, or its agent is down or has yet to be seen.
            settled = all(agent.pid and agent.agent_id for agent in self.agents.values())
            quiet = settled and self.client.connected and not self.stopping
            shows_progress = self._place == 0 and not self.commands.options.pool
            if self.commands.coordinators or shows_progress or not (quiet and self.agents):
                return
            if time.monotonic() > ping_at:  # A link that has fallen silent still counts as up.
                if not await self.client.is_led(_PING_S):
                    return
                ping_at = time.monotonic() + _PING_S

    def leaderless(self) -> None:
        words = self.client.words.values()
        # Its own coordinator counts, since the next run may need that seat.
        self._heard_at = time.monotonic() if words else self._heard_at
        if any(word.is_spent for word in words):
            if not self._has_started:
                self._come_early()
        elif why := other_job.by_coordinators(words, self.commands, has_joined=self._has_started):
            self._refuse(why)
        for agent in self.agents.values():
            if agent.is_dismissed:
                if not self.commands.coordinators:
                    self.finish(_DISMISSED)
            elif agent.unexplained in list(Exit):  # A coordinator has told it how the job ended.
                is_stop = agent.unexplained == Exit.STOPPED and not self.stopping  # Not its own.
                self.missed_end = is_stop or agent.unexplained == Exit.FINISHED
                self.finish(
                    RunResult(Exit(agent.unexplained), f"{agent} has ended, and so has the job")
                )
            # The coordinators may have had SIGTERM too. But one here may be needed for their save.
            serves = self.commands.coordinators and time.monotonic() < (self._gone_at or 0.0)
            if self.stopping and agent.has_stopped and not serves:
                self.finish(RunResult(Exit.STOPPED, f"{agent} has stopped, and no leader answers"))
        self._look_for_halt()

    def _look_for_halt(self) -> None:
        """A halt counts at the second look, since its leader tells the agents just after saving."""
        shared, looking = self.commands.options.checkpoint_dir, self._looking
        if looking and looking.done():
            halt, self._looking = looking.result(), None
            if (
                halt
                and halt == self._shared_halt
                and (self._has_started or self._just_missed(halt))
            ):
                self.missed_end = True
                self.finish(RunResult(halt.code, halt.reason, cause=halt.cause))
            self._shared_halt = halt
        # All hosts may be waiting for a leader, so a large job's look less often.
        is_due = time.monotonic() > self._looked_at + max(_LOOK_S, self.commands.machines / 2)
        if shared and (self._has_started or self._finds_nobody) and is_due and not self._looking:
            self._looked_at = time.monotonic()
            self._looking = on_a_thread(partial(shared_halt, shared, self._entries_at_first))

    @property
    def _finds_nobody(self) -> bool:
        """Whether no coordinator has answered for longer than a next launch would need to come."""
        options = self.commands.options
        silent_s = time.monotonic() - self._heard_at
        return not options.pool and silent_s > _LATE_TIMEOUTS * options.machine_timeout

    def _just_missed(self, halt: Halt) -> bool:
        """A host that was launched long after a halt is an early one of the next run."""
        late_s = time.time() - (time.monotonic() - self._began_at) - halt.time
        return late_s < _LATE_TIMEOUTS / 2 * self.commands.options.machine_timeout

    async def missed_stop(self, shared: Location) -> Halt | None:
        """For a host that has kept its seat ready for a next launch, and met no other host."""
        if self.commands.run or not self.client.words.keys() <= {*self.commands.own_addresses}:
            return None
        with suppress(TimeoutError):
            halt = await asyncio.wait_for(on_a_thread(partial(shared_halt, shared, 0)), SHARED_S)
            if halt and halt.code is Exit.STOPPED and self._just_missed(halt):
                return halt
        return None

    def open_progress(self) -> Progress:
        return super().open_progress() if self._place == 0 else Progress(silent=True)

    async def wind_down(self, end: RunResult) -> None:
        if self.commands.coordinators and (end.status is not None or end.code is Exit.USAGE):
            # The coordinators stay a little longer, since other machines may still ask them how the
            # job ended.
            await asyncio.sleep(3 * _POLL_S)
        # One that has missed the halt would wait for agents whose links have only fallen silent.
        is_cut_off = self.missed_end or end.code is Exit.UNAVAILABLE or end.cause is Cause.DEPARTURE
        # And one that is refused would wait for the other job's.
        for service in self._coordinators if is_cut_off or self._is_refused else ():
            service.signal(signal.SIGINT)
        await super().wind_down(end)

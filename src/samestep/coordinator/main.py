"""The coordinator's process: a copy of the ledger, and the job's leader whenever it is elected."""

import asyncio
import logging
import os
import signal
import time
from collections.abc import Callable, Coroutine, Iterator
from functools import partial
from math import inf
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from samestep.coordinator.by_hand import heritage_of, keep_heritage
from samestep.coordinator.launches import Launches
from samestep.coordinator.replica import Replica
from samestep.coordinator.seating import Seating
from samestep.coordinator.shared_history import GOOD, SharedFolder, SharedHistory
from samestep.coordinator.watchers import Watchers
from samestep.core import entries
from samestep.core.entries import (
    Checkpoint,
    Commit,
    Compared,
    Entry,
    Evaluation,
    Finish,
    Halt,
    Resize,
    Run,
    View,
)
from samestep.core.errors import Exit, UsageError
from samestep.core.launches import Launch
from samestep.core.messages.agents import (
    Accepted,
    Busy,
    Drain,
    FromLeader,
    Heartbeat,
    HeartbeatReply,
    ResizeRequest,
    ResultList,
    RunRequest,
    StopRequest,
    ToLeader,
    Vote,
)
from samestep.core.messages.evaluation import Ask
from samestep.core.messages.seats import Evidence, Offer, ReplaceRequest
from samestep.core.messages.status import (
    AT_THE_END,
    CoordinatorStatus,
    FarStop,
    Knock,
    Page,
    PageRequest,
    Presence,
    StatusRequest,
)
from samestep.core.next_views import shortened
from samestep.core.os_text import storable
from samestep.core.seats import Seats
from samestep.protocol import evidence
from samestep.protocol.consensus import Message
from samestep.protocol.consensus.log import fill_block
from samestep.protocol.consensus.messages import Heritage, Prepare
from samestep.protocol.history import History
from samestep.protocol.leader.leader import Leader
from samestep.protocol.leader.membership.abdication import Abdication
from samestep.protocol.leader.membership.takeover import Takeover
from samestep.protocol.leader.steps.evaluations import EvaluationScheduler
from samestep.protocol.succession import host_in
from samestep.system.event_loop import SteadyClock, run
from samestep.system.paths import Location
from samestep.transport.frames import encode_compactly
from samestep.transport.link import Link
from samestep.transport.memory import raise_descriptor_limit
from samestep.transport.tcp import Endpoint

log = logging.getLogger(__name__)
_TICK_S = 0.05
_LINGER_S = 30.0
# How long to wait for agents to leave after a halt. A live agent has left by then, while a dead
# machine's link stays open for longer.
_EXIT_ORDER_S = 5.0
_REFUSAL_S = 5.0  # How long it tells every launcher that asks why it refuses, before it exits.
_PAGE_ENTRIES = 512  # Few enough that commits and heartbeats pass between two pages.
_READ_ENTRIES = 32
_Request = RunRequest | StopRequest | FarStop | ResizeRequest | Drain | ReplaceRequest
_FromLauncher = Knock | Offer | Evidence
_Inbound = Message | ToLeader | StatusRequest | PageRequest | _FromLauncher | Launch | _Request


def serve(
    *,
    listen: str,
    coordinators: list[str],
    folder: Path,
    secret: bytes,
    checkpoint_dir: Location | None,
    remembered: bool,
    former: Location | None,
    launched: bool,
    launch: Launch | None,
    heritage: Heritage | None,
    seats: Seats,
) -> None:
    """Runs until SIGINT, or after SIGTERM until the last agent has left."""

    async def main() -> None:
        loop = asyncio.get_running_loop()
        shared = SharedFolder(
            checkpoint_dir,
            coordinators,
            folder,
            remembered=remembered,
            former=former,
            launched=launched,
            by_pool=bool(launch and launch.own_set),
            secret=secret,
        )
        is_by_hand = not launched and len(coordinators) > 1
        coordinator = Coordinator(
            loop,
            listen,
            coordinators,
            folder,
            secret,
            shared,
            launched=launched,
            launch=launch,
            heritage=heritage_of(folder) if is_by_hand else heritage,
            seats=seats,
        )
        keeping = None
        if is_by_hand:
            keeping = loop.create_task(keep_heritage(coordinator.replica, folder, checkpoint_dir))
        leave_at = float("inf")

        def leave(within_s: float) -> None:
            nonlocal leave_at
            leave_at = min(leave_at, loop.time() + within_s)

        loop.add_signal_handler(signal.SIGINT, leave, 0.0)
        loop.add_signal_handler(signal.SIGTERM, leave, _LINGER_S)
        try:
            while loop.time() < leave_at and (leave_at == float("inf") or coordinator.needed):
                await asyncio.sleep(coordinator.rest_s)
                coordinator.tick()
                if keeping and keeping.done():
                    keeping.result()
        finally:
            coordinator.close()

    raise_descriptor_limit()
    run(main())


class Coordinator:
    """Joins the ledger's replica to the job's leader.

    It passes on the entries that the replica learns, and gives the leader its network and clocks.
    """

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        address: str,
        coordinators: list[str],
        folder: Path,
        secret: bytes,
        shared: SharedFolder | None = None,
        *,
        launched: bool = False,
        launch: Launch | None = None,
        heritage: Heritage | None = None,
        seats: Seats | None = None,
    ) -> None:
        self.agents: dict[int, Link] = {}
        self.now = SteadyClock()
        self.date = time.time
        self._address, self._folder = address, folder
        self._history = History()
        self._leader: Leader | None = None
        self._last_leader = address
        self._takeover = Takeover(self._history, address, coordinators)
        self._abdication = Abdication()
        self._evaluations = EvaluationScheduler(self, self._history)
        self._callers: dict[Link, int | str] = {}  # An agent's id, or a coordinator's address.
        self._resizers: list[tuple[Link, int]] = []  # In the order of their entries, with sizes.
        # The run that was last asked for. A launcher is about to say which that is.
        self._launched, self._launched_for = launched, inf if launched else 0
        self._launches = Launches(launch, self._history)
        self._watchers = Watchers(
            loop,
            address,
            lambda: self._leader,
            lambda: self._shared_name,
            expects_run=lambda: self._history.runs.number < self._launched_for,
            entries=lambda: self._history.length,
            launch=self._launches.of_job,
        )
        self._last_sent: tuple[FromLeader | None, bytes] = None, b""
        self.replica = Replica(
            loop,
            me=address,
            coordinators=coordinators,
            folder=folder,
            secret=secret,
            listener=self,
            heritage=heritage,
            seats=seats,
            launch=launch,
        )
        self._seating = Seating(address, self.replica, self.now, launched=launched)
        self._learned = 0
        self._halted_at = 0.0
        self._shared = shared or SharedFolder(None, coordinators, folder, remembered=False)
        self._copy: SharedHistory | None = None  # While it leads a job that has a shared folder.
        self._tasks: set[asyncio.Task[None]] = set()  # They are cancelled when the lead is lost.
        self._refusal = ""
        self._evidence: dict[Link, Evidence] = {}  # Of the launchers that have yet to be accepted.
        self._passed_on: dict[str, Evidence] = {}  # By those that were asked to elect this one.
        self._lack = ""  # Why this launch may not begin, by rule 14.
        self._is_outbidding = False
        if self.replica.seats.number:
            self.seated(self.replica.seats)
        self._server = Endpoint(
            loop, secret, _Inbound, self._receive, self._closed, on_awaiting=self.replica.expect
        ).listen(address)

    @property
    def needed(self) -> bool:
        """Whether an agent is connected that is still at work, or may have yet to hear the end."""
        if self._has_agents_at_work:
            return True
        return bool(self.agents) and self.now() - self._halted_at < _EXIT_ORDER_S

    @property
    def _has_agents_at_work(self) -> bool:
        history = self._history
        return history.runs.is_open and bool(self.agents.keys() - history.exit_orders.keys())

    @property
    def _is_spent(self) -> bool:
        """Whether the run that it was launched for has ended, so that it is about to be ended too.

        Other hosts may by now have launched another job at the same addresses. So it talks to no
        new peer, which would take up its ledger, and tells no new launch of its job.
        """
        runs = self._history.runs
        return self._launched and not runs.is_open and runs.number >= self._launched_for

    @property
    def rest_s(self) -> float:
        """The seconds until the next tick, which comes early if a machine is about to time out."""
        if self._leader is None:
            return _TICK_S
        return min(max(self._leader.term.roster.next_expiry - self.now(), 0.0) + 0.001, _TICK_S)

    def tick(self) -> None:
        self.now()
        if self._leader is not None:
            self._leader.tick()
        if (lead := self.replica.lead) and lead.is_heard:
            self._last_leader = lead.address
            self._passed_on.clear()
        is_in_step = bool(self._leader and not self._leader.is_between_views)
        self._seating.tick(
            self._machine_timeout_s, is_in_step=is_in_step, spreads=not self._history.finished
        )
        self.replica.announce(
            lacks_machines=bool(self._leader and self._leader.lacks_machines),
            is_reluctant=self._abdication.is_reluctant(self.now()),
        )
        if self._abdication.is_due(self.entries_everywhere(), self.now(), is_behind=self._lags):
            log.warning("giving up the lead, since the shared folder takes nothing from this host")
            self.replica.outbid(0)

    @property
    def _lags(self) -> bool:
        """Whether a pool's shared history is behind, and another coordinator might do better."""
        leader, copy = self._leader, self._copy
        if not (leader and copy and self._history.runs.outlasts_store and self._job_is_running()):
            return False
        has_hope = len(self.replica.voters) > 1 and not leader.term.checkpoint_schedule.trouble
        return has_hope and (bool(copy.trouble) or self._shared.wanted > copy.saved)

    @property
    def _machine_timeout_s(self) -> float | None:
        """None unless it leads a run that is to go on."""
        leader, history = self._leader, self._history
        if not (leader and history.runs.is_open) or history.runs.is_stopping:
            return None
        policy = leader.term.roster.policy
        return None if leader.term.stop_requested and not policy.pool else policy.machine_timeout_s

    def close(self) -> None:
        self._pass_on_halt()
        self.follow()
        self.replica.close()
        self._shared.close()

    def _pass_on_halt(self) -> None:
        """An agent that is cut from the leader may have nobody else to hear of the end from.

        Until a member has left, the leader may still be saving the halt to the shared folder.
        """
        history = self._history
        members = {machine.id for machine in history.view.machines} if history.view else set()
        if history.halt and not members <= self.agents.keys():
            for agent in self.agents.keys() & history.exit_orders.keys():
                self.send(agent, history.exit_orders[agent])

    # The replica's listener.

    def learned(self, index: int, payload: bytes) -> None:
        entry = self._history.whole(entries.decode(payload))
        self._history.apply(index, entry)
        self._learned = index + 1
        self.replica.seal(is_sealed=self._is_spent)
        if isinstance(entry, Commit) and len(self.replica.seats.addresses) > 1:
            self.replica.settle()
        if isinstance(entry, Halt):
            self._halted_at = self.now()
            self._resizers.clear()
        self._evaluations.learned(index, entry)
        self._shared.learned(index, entry, self._history)
        if self._leader is None:
            return
        if self._copy and isinstance(entry, Halt):
            # Machines may be shut down as soon as they hear of the halt. So the leader is set
            # aside, and tells them nothing, until the halt is in the shared folder.
            leader, self._leader = self._leader, None
            self._begin(self._share_halt(self._copy, leader, entry))
            return
        if self._copy and isinstance(entry, Checkpoint | Compared | Finish):
            self._copy.save_soon()
        self._tell(self._leader, entry)
        if isinstance(entry, Commit) and self._seating.waits_for_commit:
            self.replica.soon(self._seating.pass_lead)
        if isinstance(entry, View):
            log.info("view %d from step %d: %s", entry.number, entry.start, entry.reason)
        if isinstance(entry, Resize) and self._resizers:
            self._resizers.pop(0)[0].send(Accepted())

    def lead(self, term: int) -> None:
        log.info("leading term %d", term)
        if self._shared.is_used(self._history):
            self._copy = SharedHistory(self._shared, self._history, self.replica)
            self._begin(self._copy.stay())
            self._begin(self._keep(self._copy, term))
        else:
            self._become_leader(term)

    def follow(self) -> None:
        self._leader = self._copy = None
        self._is_outbidding, self._lack = False, ""
        self._resizers.clear()
        self._evaluations.start_over()
        for task in self._tasks:
            task.cancel()

    def seated(self, seats: Seats) -> None:
        """The one place that hears of each later set of coordinators, also at a restart."""
        (log.warning if self._leader else log.info)(
            "the coordinators are %s", ",".join(seats.addresses)
        )
        self._takeover.seated(seats.addresses)
        self._shared.seated(seats)
        for link in *self.agents.values(), *self._watchers.listeners:
            link.send(seats)

    def _tell(self, leader: Leader, entry: Entry) -> None:
        leader.learned(entry)
        if isinstance(entry, Halt):
            self._launched_for = 0
            self.replica.seal(is_sealed=self._is_spent)
            self._watchers.tell_end()

    def _become_leader(self, term: int, *, needs_token: bool = False) -> None:
        is_heir = self._last_leader not in self.replica.seats.addresses
        self._leader = Leader(self, self._history, term, needs_token=needs_token, is_heir=is_heir)
        self._last_leader = self._address
        for shown in *self._evidence.values(), *self._passed_on.values():
            self._weigh(shown)
        self._passed_on.clear()
        for agent in self.agents:
            self.send(agent, HeartbeatReply(self._leader.term.directive))

    def _objection(self, shown: Evidence | None) -> str:
        """A shared history overrules the hosts' disks, and an adoption their checkpoints."""
        history = self._history
        if not (shown and self._leader) or (history.job and history.shared_folders):
            return ""
        return evidence.objection(
            replace(shown, steps=0) if self.replica.had_minority else shown,
            job=history.job,
            steps=history.cursor,
            entries=self._learned,
            digest_of_first=self.replica.digest_of_first,
        )

    def _weigh(self, shown: Evidence) -> None:
        """Only that host is refused if it comes to a running job, or a ledger was adopted."""
        if not (self._lack or self._job_is_running() or self.replica.had_minority):
            self._lack = self._objection(shown)

    # The ledger's copy in the shared folder.

    @property
    def _shared_name(self) -> str:
        return (self._copy and self._copy.name) or "".join(self._history.shared_folders[-1:])

    def _job_is_running(self) -> bool:
        view = None if self._history.halt else self._history.view
        return view is not None and any(machine.id in self.agents for machine in view.machines)

    async def _keep(self, copy: SharedHistory, term: int) -> None:
        try:
            await copy.take_up(self.replica.append, self._job_is_running)
        except UsageError as error:
            self._refusal = str(error)
            await asyncio.sleep(_REFUSAL_S)
            raise
        self._refusal = ""
        if self.replica.had_minority and not self._job_is_running():
            await copy.note_doubt(self.replica.append)
        if self._history.halt:
            await copy.share_halt(insist=False)  # The last leader may have died first.
        # A folder may have been copied with its token while no process ran, so that is renewed.
        run = self._history.runs.entry
        copy.run = run if run and run.token and self._job_is_running() else None
        self._become_leader(term, needs_token=copy.run is None)
        await copy.follow(lambda why: self._leader.request_halt(why) if self._leader else None)

    async def _open_if_shared(self, copy: SharedHistory, run: Run) -> None:
        if isinstance(outcome := await copy.give_token(run), Run):
            self.replica.append([entries.encode(outcome)])
        elif self._leader is not None:
            self._leader.halt_instead(outcome)

    async def _halt_if_shared(self, copy: SharedHistory, halt: Halt) -> None:
        if objection := await copy.objection(halt):
            halt = replace(
                halt, code=objection.code, reason=objection.reason, cause=objection.cause
            )
        by_command = bool(self._leader and self._leader.stops_by_command)  # It may be news.
        halt = replace(halt, time=self.date(), by_command=by_command)
        self.replica.append([entries.encode(halt)])

    async def _commit_if_shared(self, copy: SharedHistory, commit: Commit) -> None:
        if (objection := await copy.share_resume()) is None:
            self.replica.append([entries.encode(commit)])
        elif self._leader is not None:
            self._leader.halt_instead(objection)

    async def _share_halt(self, copy: SharedHistory, leader: Leader, halt: Halt) -> None:
        await copy.share_halt(insist=halt.code in GOOD)
        self._leader = leader
        self._tell(leader, halt)

    def _begin(self, work: Coroutine[Any, Any, None]) -> None:
        def ended(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            if not task.cancelled():
                task.result()  # An error ends the process.

        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(ended)

    # The leader's port, and the evaluation scheduler's.

    def send(self, agent: int, message: FromLeader) -> None:
        self.replica.stay_heard()
        if link := self.agents.get(agent):
            # A view lists every machine and goes to every machine, so it is encoded only once.
            if message != self._last_sent[0]:
                self._last_sent = message, encode_compactly(message)
            link.send_frame(self._last_sent[1])
            link.flush()

    def append(self, entry: Entry) -> None:
        if isinstance(entry, View):
            shared, launch = storable(self._shared_name), self._launches.of_job()
            entry = replace(entry, shared=shared, launch=launch and launch.as_recorded())
            entry = shortened(self._history.view, entry)
        if isinstance(entry, Halt) and entry.code is Exit.USAGE and not self._learned:
            self.replica.confirm(partial(self._refuse_unrecorded, entry))
        elif isinstance(entry, Halt) and entry.code in GOOD and self._copy:
            self._begin(self._halt_if_shared(self._copy, entry))
        elif isinstance(entry, Run) and self._copy:
            self._begin(self._open_if_shared(self._copy, entry))
        elif isinstance(entry, Commit) and self._shared.must_catch_up and self._copy:
            self._begin(self._commit_if_shared(self._copy, entry))
        else:
            self.replica.append([entries.encode(entry)])

    def _refuse_unrecorded(self, halt: Halt) -> None:
        """An empty ledger stays empty, so that it can still take up any history."""
        self._history.apply(0, halt)
        self._halted_at = self.now()
        if self._leader is not None:
            self._tell(self._leader, halt)

    def confirm(self, then: Callable[[], None]) -> None:
        self.replica.confirm(lambda: then() if self._leader else None)

    def record(self, entry: Evaluation) -> None:
        if self._leader is not None:
            self._leader.record(entry)

    def warn(self, text: str) -> None:
        log.warning("%s", text)

    def note(self, text: str) -> None:
        log.info("%s", text)

    def read(self, index: int) -> Entry:
        return entries.decode(self.replica.read(index))

    def entries_everywhere(self) -> int:
        return self._copy.saved if self._copy else self._learned

    # The network.

    def _receive(self, link: Link, message: Any, _payload: object) -> None:
        self.replica.stay_heard()
        leader = self._leader
        if isinstance(message, StatusRequest) and message.launch:
            if self._launches.is_for_another_set(message.launch):
                return
            self._launches.hear_launcher(link, message.launch)
        match message:
            case _ if link in self._launches.strangers:
                if isinstance(message, StatusRequest):
                    self._put_off(link, message)
            case Heartbeat() | RunRequest() if self._lack:
                pass  # No ledger may change.
            case Vote() | ResultList():
                if leader is not None:
                    leader.vote(message)
            case Heartbeat():
                if link not in self._callers and self.replica.has_news:
                    link.send(self.replica.seats)
                self.agents[message.machine.id], self._callers[link] = link, message.machine.id
                if leader is not None:
                    self._hear(leader, message)
                elif self._copy:
                    link.send(Busy())  # Otherwise the agent would have a follower take over.
                elif self._takeover.hear(message, self.replica.lead, self.now()):
                    self.replica.challenge()
            case Knock():
                is_follower = leader is None and not self._copy
                if is_follower and self._takeover.knock(message, self.replica.lead, self.now()):
                    self.replica.challenge()
            case Ask():
                if leader is not None:
                    self._evaluations.ask(message, self.now(), leader.term.roster.policy.deadline_s)
            case StatusRequest(serial) if serial == AT_THE_END:
                self._watchers.listeners.add(link)
                if self.replica.has_news and not self._is_of_next_launch(message):
                    link.send(self.replica.seats)
            case StatusRequest() if self._is_of_next_launch(message):
                self._put_off(link, message)
            case StatusRequest():
                leads = bool(leader or self._copy)
                seats, absent = self.replica.seats, self._seating.absent if leads else ()
                own, holding = self._own_status(link), self.replica.holding
                hosts = len(self._seating.callers)
                link.send(Presence(message.serial, own, seats, leads, absent, None, holding, hosts))
                if message.with_report:
                    self.replica.confirm(partial(self._watchers.add, link, message))
            case PageRequest(start):
                link.send(Page(start, fill_block(self._payloads_from(start)), self._learned))
            case Launch():
                self._launches.hear_coordinator(link, message)
            case Evidence() if link in self._callers:
                self._passed_on[message.host] = message
            case Evidence():
                self._evidence[link] = message
                self._seating.callers.add(message.host)
                self._weigh(message)
            case Offer():
                self._evidence.pop(link, None)
                self._seating.hear(link, message)
            case _ if isinstance(message, _Request) and self._is_other_job(message.job):
                pass
            case RunRequest(asked):
                self._launched_for = asked.number
                self.replica.seal(is_sealed=self._is_spent)
                if leader is not None and leader.request_run(asked):
                    link.send(Accepted())
            case StopRequest():
                if leader is not None and self._hear_stop(leader, message):
                    link.send(Accepted())
            case FarStop():
                self._hear_far_stop(message)
            case Drain():
                if leader is not None:
                    leader.pass_on(message)
                    link.send(Accepted())
            case ReplaceRequest():
                if leader is not None:
                    link.send(self._seating.answer(message))
            case ResizeRequest():
                is_repeat = (link, message.machines) in self._resizers
                if leader is not None and leader.term.roster.heartbeats and not is_repeat:
                    self._resizers.append((link, message.machines))
                    leader.request_resize(message.machines)
            case _ if link in self._callers or not self._is_spent:
                self._callers[link] = message.sender
                for shown in self._evidence.values() if isinstance(message, Prepare) else ():
                    self.replica.send(message.sender, shown)  # It may have only just started.
                self.replica.receive(message)

    def _hear(self, leader: Leader, heartbeat: Heartbeat) -> None:
        """An agent heeds no directive that is older than the last that it heard.

        If a majority confirms this leader all the same, that one came from other coordinators,
        whose history these have taken up. The terms must then go on from above it.
        """
        if heartbeat.heard <= (leader.term.directive.term, leader.term.directive.serial):
            leader.heartbeat(heartbeat)
        elif not self._is_outbidding:
            self._is_outbidding = True
            self.replica.confirm(partial(self.replica.outbid, heartbeat.heard[0]))

    def _hear_stop(self, leader: Leader, stop: StopRequest) -> bool:
        """Returns whether the ledger has the request, or the end of its run."""
        runs = self._history.runs
        if stop.run == runs.number:
            leader.request_stop(by_command=not stop.is_signal, if_short=stop.if_short)
        return stop.run < runs.next or (stop.run == runs.number and runs.is_stopping)

    def _hear_far_stop(self, stop: FarStop) -> None:
        lead = self.replica.lead
        if self._leader is None:
            if lead and not stop.is_passed_on:
                self.replica.send(lead.address, replace(stop, is_passed_on=True))
        elif stop.run == self._history.runs.number:
            self._leader.request_stop(if_short=stop.if_short)

    def _put_off(self, link: Link, request: StatusRequest) -> None:
        """Answers a launch that is to learn nothing of this job, not even where its seats are."""
        other = None if self._is_of_next_launch(request) else self._launches.own
        why = "it is another job's" if other else "its run has ended"
        own = CoordinatorStatus(self._address, os.getpid(), waiting_for=why)
        seats, leads = Seats.of(self.replica.seats.first), bool(other and self._leader)
        link.send(Presence(request.serial, own, seats, leads, other_job=other, is_spent=not other))

    def _is_of_next_launch(self, request: StatusRequest) -> bool:
        return self._is_spent and request.new_host not in ("", host_in(self._address))

    def _is_other_job(self, job: str) -> bool:
        return job not in ("", f"{self._history.job:016x}")

    def _own_status(self, asker: Link) -> CoordinatorStatus:
        refusal = self._refusal or self._lack or self._objection(self._evidence.get(asker))
        trouble = self._copy.trouble if self._copy else ""
        return CoordinatorStatus(
            self._address,
            os.getpid(),
            str(self._folder),
            waiting_for=refusal or self.replica.waiting_for or trouble,
            refuses=bool(refusal) or self.replica.refuses,
        )

    def _payloads_from(self, start: int) -> Iterator[bytes]:
        """Reads a few at a time, because evaluations can be large enough to fill a page early."""
        for at in range(start, min(start + _PAGE_ENTRIES, self._learned), _READ_ENTRIES):
            yield from (payload for _, payload in self.replica.read_range(at, at + _READ_ENTRIES))

    def _closed(self, link: Link, _reason: str) -> None:
        self._watchers.listeners.discard(link)
        self._evidence.pop(link, None)
        self._seating.closed(link)
        self._launches.closed(link)
        caller = self._callers.pop(link, None)
        if isinstance(caller, str):
            self.replica.peer_closed(caller)
        elif caller is not None and self.agents.get(caller) is link:
            del self.agents[caller]
            self._takeover.forget(caller)

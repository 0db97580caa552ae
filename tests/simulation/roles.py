"""The production `Member` and `Leader`, with every port filled by the simulated world."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from samestep.core import entries
from samestep.core.blocks import block_of
from samestep.core.entries import Machine, Run
from samestep.core.errors import Exit
from samestep.core.listing import Listing
from samestep.core.messages.agents import ExitOrder, FromLeader, Heartbeat, ResultList, Vote
from samestep.core.messages.following import Fetch, Piece
from samestep.core.messages.peers import Chunk
from samestep.core.messages.saving import Saved
from samestep.core.next_views import shortened
from samestep.core.reduce.arithmetic import checksum
from samestep.protocol.history import History
from samestep.protocol.leader.leader import Leader
from samestep.protocol.member.member import Member
from samestep.protocol.member.reduction import Garbled, Reduction

from .ledger import Coordinator
from .state_waits import StateWait
from .worker import Worker
from .world import Process, require

_TICK_S = 0.05


class Agent(Process):
    """Its own `MemberPort`, and that port's network and workers."""

    folder = ""  # What tells it from earlier machines at its address.

    def __init__(self, job, home):
        super().__init__(job.world, home.address)
        self.job, self.home = job, home
        self.tokens = {0}  # Those that it has found in the shared folder.
        self.network, self.workers, self.disk = self, self, Disk(self)
        cores = 2 if home.workers > 2 and not job.start.limit % 2 else 0
        self.machine = Machine(
            next(job.ids),
            home.address,
            home.workers,
            home.address + self.folder,
            home.zone,
            cores=cores,
            hardware="",
        )
        self.local_workers = {}
        self.written = {}  # By step, the shares of the update that its workers have written.
        self.data = DataPath(self)
        self.member = Member(self, self.machine, job.policy, 0 if job.by_hand else job.run)
        self._state_wait = StateWait(self)
        job.addresses_by_id[self.machine.id] = self.address
        self.after(0, self.member.heartbeats.send)
        self.after(_TICK_S * self.world.random.random(), self._tick)

    def die(self):
        super().die()
        for worker in self.local_workers.values():
            worker.die()

    def receive(self, _sender, message, recipient, payload=None, lost=lambda: None):
        if recipient != self.machine.id:
            self.world.disturb()
            lost()
        elif isinstance(message, FromLeader):
            self.member.from_leader(message)
        elif isinstance(message, Chunk) and _key(message) in self.job.large:
            self.data.receive(message, payload)
        elif payload is None:
            self.member.from_peer(message)
        else:
            self.member.from_peer(message, payload)

    def from_worker(self, worker, message, *data):
        if self.local_workers.get(worker.local_rank) is worker:
            self.world.announce(worker.address, self.address, message)
            self.member.from_worker(worker.local_rank, message, *data)

    def exited(self, worker, how):
        if self.local_workers.get(worker.local_rank) is worker:
            self.local_workers.pop(worker.local_rank).die()
            self.member.worker_exited(worker.local_rank, how, killed=how == "was killed")

    def _tick(self):
        self.after(self.job.policy.heartbeat_s / 2, self._tick)
        self.member.tick()
        self._check_nobody_is_forgotten()
        self._state_wait.check()

    def _check_nobody_is_forgotten(self):
        """A deadline would end such a wait, so the job's result alone does not show it."""
        for known in self.member.context.local_workers.all:
            worker = self.local_workers.get(known.local_rank)
            if worker and known.run and known.busy and worker.waits:
                worker.idle_ticks += 1
                require(worker.idle_ticks < 5, f"{worker.address} waits, and is taken to be busy")

    def _check_workers(self):
        context = self.member.context
        holders = (each for each in context.local_workers.all if each.can_donate)
        kept = {each.step + len(each.backlog) - each.ahead for each in holders}
        require(kept <= {context.step}, f"{self.address} kept a worker of another step")

    def _note_vote(self):
        if (attempt := self.member.context.attempt) and attempt.vote:
            self.job.referee.voted(self, attempt.vote)

    # MemberPort.

    def now(self):
        return self.world.now + self.machine.id  # No two clocks agree.

    def step_began(self):
        pass

    def allocate(self, size):
        return np.full(size, 0xA5, np.uint8)

    def soon(self, task):
        self.after(1e-4, task)

    def compute(self, work, then):
        self._check_workers()
        self.after(self.world.duration(0.01), lambda: then(work()))

    def note_last_copies(self, steps):
        self.last_copies = steps

    def leave(self, exit_order):
        self.world.note("agent leaves", self.address, exit_order)
        self.die()
        self.job.left(self, exit_order)

    # Network.

    def to_leader(self, message):
        self._note_vote()
        if isinstance(message, Heartbeat) and not message.failure:
            self._check_workers()
        self.call(message)

    def call(self, message):
        for coordinator in self.job.ledger.running():
            if coordinator.leader:  # Deposed ones too, until they know it.
                self.world.send(self.address, coordinator.address, message)

    def to_peer(self, machine, message, payload=None):
        def lost():
            self.after(self.world.duration(1), self.member.unreachable, machine, "lost")

        self._note_vote()
        if isinstance(message, Fetch) and message.step is not None:
            self.job.referee.following(self.member.context.local_workers.present)
        elif isinstance(message, Fetch):
            self._state_wait.check()
        if isinstance(message, Piece):
            self.job.referee.supplied(self, machine, message)
        self.world.events["state for a follower"] += isinstance(message, Fetch) and not message.step
        self.world.events["uneven counts"] += bool(self.member.context.directive.counts)
        routing = self.member.context.directive.routing
        self.world.events["uneven shares"] += bool(routing.shares)
        self.world.events["inferred border"] += bool(routing.schedule.borders)
        if routing.trial:
            kind = "probe of a schedule" if routing.trial.parts > 1 else "trial of a schedule"
            self.world.events[kind] += 1
        payload = None if payload is None else payload.copy()
        self.world.send(
            self.address, machine.address, message, machine.id, payload, lost, lost=lost
        )

    def enter(self, view):
        """Frames of older views stay in flight, which is the harder case."""

    # Workers.

    def start(self, local_rank, rank, world_size):
        self.local_workers[local_rank] = Worker(self, local_rank)

    def kill(self, local_rank, *, show_stack=False):
        if local_rank in self.local_workers:
            self.local_workers.pop(local_rank).die()
        if show_stack:
            self.world.note("eviction", self.address, local_rank)

    def retire(self, local_rank):
        self.kill(local_rank)

    def lender(self, local_rank):
        return self.local_workers[local_rank].lenders.popleft()

    def is_paused(self, local_rank):
        return False

    def is_at_work(self, local_rank):
        return False

    def send(self, local_rank, message, data=None):
        if worker := self.local_workers.get(local_rank):
            self.world.announce(self.address, worker.address, message)
            worker.after(0, worker.hear, message, data)


def _key(chunk):
    return chunk.dealing, chunk.step, chunk.spec


class Arena:
    """Stands in for the arena, which now and then has to grow."""

    def __init__(self, agent):
        self.take, self._agent, self._orders = agent.allocate, agent, 0

    def order(self, sizes, then):
        self._orders += 1
        answer = partial(then, list(map(self.take, sizes)))
        answer() if self._orders % 5 else self._agent.after(0.003, answer)

    def prepare(self, size, largest):
        pass

    def resize(self, limit):
        pass


class DataPath:
    """Stands in for the data threads. It follows each plan as a small reduction would, but late."""

    def __init__(self, agent):
        self.now, self.allocate, self._agent = agent.now, agent.allocate, agent
        self._running, self._early, self._moved = {}, [], False
        self.arena = Arena(agent)

    def move_to(self, dealing, step):
        self._early = [
            each for each in self._early if (each[0].dealing, each[0].step) >= (dealing, step)
        ]

    def start(self, attempt, plan, own, done, spent):
        agent, key = self._agent, (*attempt, plan.spec)

        def begin():
            if key in self._running:
                reduction.start(own)
                if spent and own:
                    agent.after(0.001, lambda: key in self._running and spent())

        def report(*result):
            agent.after(agent.world.duration(0.01), lambda: key in self._running and done(*result))

        agent.world.events["large reductions"] += 1
        agent.job.large.add(key)
        reduction = self._running[key] = Reduction(agent, attempt, plan, report)
        reduction.cancel = lambda: self._running.pop(key)
        agent.after(agent.world.duration(0.01), begin)
        early, self._early = self._early, []
        for chunk, payload in early:
            self.receive(chunk, payload)
        return reduction

    def receive(self, chunk, payload):
        self._moved = True
        if reduction := self._running.get(_key(chunk)):
            try:
                reduction.receive(chunk, payload)
            except Garbled as garbled:
                agent = self._agent
                agent.after(0, agent.member.damaged, (chunk.dealing, chunk.step), garbled.sender.id)
        else:
            self._early.append((chunk, payload))

    def has_moved(self):
        moved, self._moved = self._moved, False
        return moved

    def link_rate(self):
        return 0.0

    def delays(self):
        """Every other job looks as if a narrow link parted its first two homes from the rest."""
        job, side = self._agent.job, self._agent.address < "a2"
        far = job.start.limit % 2 * 0.1
        return {id_: 0.001 + far * (side != (at < "a2")) for id_, at in job.addresses_by_id.items()}


class Disk:
    """An agent's folder. A file's content is None once it has rotted."""

    is_shared = False

    def __init__(self, agent):
        self.home, self.world, self.after = agent.home, agent.world, agent.after
        self._referee, self._keeper = agent.job.referee, agent.job.keeper
        self._agent = agent
        self._tokens = agent.tokens

    @property
    def job(self):
        return self.home.job

    @property
    def spare(self):
        return self.home.spare

    def claim(self, job, *, spare):
        require(self.home.job in (0, job), f"{self.home.address} entered another job's view")
        self.home.job, self.home.spare = job, spare

    def read_back(self, run, then, silent):
        def finish():
            if self.home.share_hangs:
                silent()
                return self.after(1.0, finish)
            self._tokens.update([run.token] * self.home.is_mounted)
            then(None if self.home.is_mounted else ExitOrder(Exit.USAGE, "it is not mounted"))

        self.after(self.world.duration(0.3), finish)

    def share(self):
        pass

    def note_newest(self, files):
        pass

    def files(self):
        return list(self.home.files)

    def load(self, step, digest, then):
        def finish():
            state = self.home.files.get((step, digest))
            if state is None:
                self.home.files.pop((step, digest), None)
            then(state)

        if not self.home.reads_hang:
            self.after(self.world.duration(0.3), finish)

    def listing(self, step, digest, then):
        def cut(state):
            return Listing(
                tuple(block_of(state[at : at + 256]) for at in range(0, len(state), 256))
            )

        self.load(step, digest, lambda state: then(None if state is None else cut(state)))

    def get(self, step, digest, block, offset, into, then):
        def take(state):
            if state is not None:
                into[:] = state[offset : offset + block.size]
                require(block_of(into) == block, "a block was asked for at another's place")
            then(state is not None)

        self.load(step, digest, take)

    def stored(self, file, _block, then):
        self.load(*file, then)

    def lacking(self, _order, _file, then):
        self.after(0, then, (), "")

    def add(self, order, _block, parts, then):
        if checksum(state := np.concatenate(parts)) == order.file[1]:
            self.world.events["checkpoint copied"] += 1
            self.write(order.file[0], state, lambda _, error: then(error))
        else:
            then("it was damaged on its way")

    def is_saved_as(self, state, digest):
        return checksum(state) == digest

    def loose(self):
        return ()

    def save(self, order, then):
        file = self._agent.job.carried.file(self._agent, order)
        self.write(order.step, file, lambda *outcome: then(Saved(*order[:2], *outcome)))

    def write(self, step, state, then):
        def finish():
            if self.world.now < self.home.full_until:
                then(0, "no space left")
                return
            self.home.files[step, checksum(state)] = state.copy()
            self._referee.saved.add((step, checksum(state)))
            self._keeper.saved((step, checksum(state)))
            self._keeper.written_to(self.home.address, (step, checksum(state)))
            then(checksum(state), "")

        self.after(self.world.duration(0.3), finish)

    def discard(self, files, _needed, _before):
        for file in files:
            self._referee.discarded(file)
            self._keeper.discarded(file)
            self._keeper.deleted_from(self.home.address, file)
            self.home.files.pop(file, None)


class JobCoordinator(Coordinator):
    def __init__(self, job, ledger, host):
        super().__init__(ledger, host)
        self.job, self.history, self.leader = job, History(), None
        self.after(_TICK_S, self._tick_leader)

    def receive(self, sender, message):
        if not isinstance(message, Heartbeat | Vote | ResultList):
            super().receive(sender, message)
        elif self.leader:
            (self.leader.heartbeat if isinstance(message, Heartbeat) else self.leader.vote)(message)

    def learned(self, index, payload):
        entry = self.history.whole(entries.decode(payload))
        if index == len(self.ledger.reported):
            self.job.referee.reported(index, entry)
            self.job.keeper.reported(entry)
        super().learned(index, payload)
        self.history.apply(index, entry)
        if self.leader:
            self.leader.learned(entry)

    def lead(self, term):
        super().lead(term)
        self.leader = Leader(_LeaderPort(self), self.history, term, needs_token=not term % 4)

    def follow(self):
        super().follow()
        self.leader = None

    def _tick_leader(self):
        self.after(_TICK_S, self._tick_leader)
        if self.leader:  # A launcher repeats its request for as long as it lives.
            self.leader.request_run(Run(self.job.run, self.job.policy.machines))
        if self.leader:
            self.leader.tick()


class _LeaderPort:
    def __init__(self, coordinator):
        self._coordinator, self._world = coordinator, coordinator.world
        self._skew_s = self._world.random.uniform(0, 100)

    def now(self):
        return self._world.now

    def date(self):
        return 1e9 + self._world.now + self._skew_s

    def send(self, agent, message):
        address = self._coordinator.job.addresses_by_id[agent]
        self._world.send(self._coordinator.address, address, message, agent)

    def warn(self, text):
        self._world.note("warning", text)

    def note(self, text):
        self._world.note("late machine covered" if "others cover" in text else "note", text)

    def confirm(self, then):
        self._coordinator.node.confirm(then)

    def append(self, entry):
        if isinstance(entry, Run):
            entry = replace(entry, shared="shared", token=next(self._coordinator.job.tokens))
        if isinstance(entry, entries.View) and self._coordinator.job.keeper.folder is not None:
            entry = replace(entry, shared="shared")
        if isinstance(entry, entries.View):
            entry = shortened(self._coordinator.history.view, entry)
        self._coordinator.node.append([entries.encode(entry)])

    def entries_everywhere(self):
        return self._coordinator.job.keeper.shared

    def read(self, index):
        return entries.decode(self._coordinator.node.read_range(index, index + 1)[0][1])

"""Production consensus nodes on simulated disks, and a referee who sees all of them."""

from itertools import takewhile
from random import Random
from zlib import crc32

from samestep.protocol.consensus import TICK_S, Node, Outline, Write
from samestep.protocol.consensus.lineage import settled_digests
from samestep.protocol.consensus.replication import LogLeader

from .world import Process, require

EMPTY = Write(0, Outline(), False)


class Host:
    """What outlives a coordinator's process: its disk, and the rollback guard in memory."""

    def __init__(self, address):
        self.address = address
        self.database_id, self.head, self.rows = crc32(address.encode()), EMPTY, {}
        self.backups = []
        self.rollback_guard = None
        self.damaged = False
        self.sync_s = 0.001

    def apply(self, write):
        if write.block:
            for index, payload in enumerate(write.block.payloads, write.block.start):
                self.rows[write.block.term, index] = payload
        if write.outline.term != self.head.outline.term:
            outline = write.outline
            self.rows = {
                (term, index): payload
                for (term, index), payload in self.rows.items()
                if term >= outline.term or outline.term_at(index)[0] == term
            }
        self.head = write

    def holds(self, index, payload):
        outline = self.head.outline
        return index < outline.length and self.rows[outline.term_at(index)[0], index] == payload

    def payloads(self):
        outline = self.head.outline
        return [self.rows[outline.term_at(index)[0], index] for index in range(outline.length)]

    def back_up(self):
        self.backups.append((self.database_id, self.head, dict(self.rows)))

    def damage(self, random):
        """Roll the disk back, or empty it."""
        blank = (random.getrandbits(32), EMPTY, {})
        self.database_id, self.head, rows = random.choice([blank, *self.backups[-3:]])
        self.rows = dict(rows)
        self.damaged = True

    def guard_vouches(self):
        database_id, promised, position = self.rollback_guard or (None, 0, 0)
        return (
            database_id == self.database_id
            and self.head.promised >= promised
            and self.head.outline.position >= position
        )


class Coordinator(Process):
    """The host and the disk of a node, as `Replica` is in production. Subclasses are the user."""

    def __init__(self, ledger, host):
        super().__init__(ledger.world, host.address)
        self.ledger, self.host = ledger, host
        self._unsynced, self._syncing = [], False
        voter = host.guard_vouches()
        if voter:
            host.damaged = False
        else:
            host.rollback_guard = None
        self.node = Node(
            me=self.address,
            coordinators=self.first_list(),
            ledger_id=host.database_id,
            disk=self,
            host=self,
            listener=self,
            random=Random(self.world.random.getrandbits(64)),
            settled=self.settled(),
            **self.found(voter),
        )
        self._tick_s = TICK_S * self.world.random.uniform(0.9, 1.1)
        self.after(0, self._tick)

    def found(self, voter):
        head = self.host.head
        return {"found": Write(head.promised, head.outline, voter, None, head.seats, head.lists)}

    def first_list(self):
        return self.ledger.addresses

    def settled(self):
        """The real rule needs a leader that appends one entry at a time, and some here do not."""
        pairs = zip(self.host.payloads(), self.ledger.reported, strict=False)
        common = [held for held, _ in takewhile(lambda pair: pair[0] == pair[1], pairs)]
        return settled_digests([*common, b""])

    def receive(self, _sender, message):
        self.node.receive(message)

    def die(self):
        super().die()
        for write in self._unsynced[: self.world.random.randint(0, len(self._unsynced))]:
            self.host.apply(write)  # It reached the disk, but not the rollback guard.

    def _tick(self):
        self.after(self._tick_s, self._tick)
        self.node.tick()

    # The node's ports.

    def send(self, address, message):
        self.world.send(self.address, address, message)

    def soon(self, callback):
        self.after(0, callback)

    def read(self, term, start, stop):
        return [self.host.rows[term, index] for index in range(start, stop)]

    def write(self, write):
        self._unsynced.append(write)
        self._sync()

    def learned(self, index, payload):
        self.ledger.check_report(self, index, payload)

    def lead(self, term):
        self.world.note("lead", self.address, term)

    def follow(self):
        self.world.note("follow", self.address)

    def _sync(self):
        if self._unsynced and not self._syncing:
            self._syncing = True
            self.after(self.host.sync_s * self.world.random.random(), self._synced)

    def _synced(self):
        host, count = self.host, self.world.random.randint(1, len(self._unsynced))
        for write in self._unsynced[:count]:
            host.apply(write)
            self.ledger.check_write(self, write)
        del self._unsynced[:count]
        if host.head.voter:
            host.rollback_guard = (host.database_id, host.head.promised, host.head.outline.position)
            host.damaged = False
        self.ledger.check_disks()
        self._syncing = False
        self._sync()
        self.node.synced(count)


class Ledger:
    """Some coordinators, the faults that they must survive, and the checks on what they report."""

    def __init__(self, world, size, program):
        self.world = world
        self.addresses = [f"c{number}" for number in range(size)]
        self.hosts = {address: Host(address) for address in self.addresses}
        self.reported = []
        self._program = program
        self._winners = {}

    def running(self):
        processes = (self.world.processes.get(address) for address in self.addresses)
        return [process for process in processes if process and process.alive]

    def leaders(self):
        return [each for each in self.running() if isinstance(each.node.role, LogLeader)]

    def start(self, *addresses):
        running = [each.address for each in self.running()]
        for address in addresses or self.addresses:
            if address not in running:
                self._program(self, self.hosts[address])

    def crash(self, address, *, reboot=False, damage=False):
        world, host = self.world, self.hosts[address]
        if world.processes[address].alive:
            world.processes[address].die()
            world.note("coordinator crash", address)
        if reboot:
            host.rollback_guard = None
            world.note("coordinator reboot", address)
        else:  # Its kernel closes its sockets.
            for peer in self.running():
                if (address, peer.address) not in world.cuts:
                    peer.after(0.002, peer.node.peer_closed, address)
        damaged = {each.address for each in self.hosts.values() if each.damaged} | {address}
        if damage and self.can_spare(damaged):
            host.damage(world.random)
            world.note("disk rollback", address, host.head)
        elif world.random.random() < 0.5:
            host.back_up()

    def can_spare(self, damaged):
        return len(damaged) <= len(self.hosts) // 2

    def seated(self):
        """The hosts that vouch for what is reported, and how many of them may lack it."""
        return self.hosts.values(), len(self.hosts) // 2

    def check_write(self, coordinator, write):
        if write.voter and write.block is None and isinstance(coordinator.node.role, LogLeader):
            ballot = coordinator.node.role.ballot
            winner = self._winners.setdefault(ballot.term, ballot)
            require(winner == ballot, f"term {ballot.term} was won twice")

    def check_report(self, coordinator, index, payload):
        if index < len(self.reported):
            require(
                self.reported[index] == payload,
                f"{coordinator.address} learned another entry {index} than was reported before",
            )
            return
        require(index == len(self.reported), f"{coordinator.address} skipped to entry {index}")
        self.reported.append(payload)
        self.check_disks()

    def check_disks(self):
        """Whatever was reported or won, a majority remembers. Only damaged disks are excused.

        This fails one or two faults sooner than an entry would be seen to be lost.
        """
        hosts, spare = self.seated()
        sound = [host for host in hosts if not host.damaged]
        term = max(self._winners, default=0)
        forgetful = sum(host.head.promised < term for host in sound)
        require(forgetful <= spare, f"term {term} was won, but a majority has not promised it")
        if self.reported:
            last = len(self.reported) - 1
            lacking = sum(not host.holds(last, self.reported[last]) for host in sound)
            require(lacking <= spare, f"entry {last} was reported, but a majority lacks it")

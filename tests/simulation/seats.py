"""The ledger alone, under all its faults, while its seats pass among two more hosts than it has.

Those that lose a seat keep running, with their disks, and may be given any seat later.
"""

from samestep.core.seats import Seats
from samestep.protocol.consensus.election import Candidate
from samestep.protocol.consensus.log import Log
from samestep.protocol.consensus.messages import Append, Prepare, Promise, Stored
from samestep.protocol.consensus.node import Node
from samestep.protocol.consensus.peers import Peers
from samestep.protocol.consensus.replication import LogFollower, LogLeader

from . import wrappers
from .consensus import Scribe, small_blocks
from .faults import Faults
from .ledger import Host, Ledger
from .world import require

SEAT_BUGS = {
    "a newcomer votes at once": (Log.enter, wrappers.enters_as_a_voter),
    "one that comes back keeps its vote": (Log.enter, wrappers.keeps_its_vote),
    "the last set's rosters hold": (Node._enter, "self._random.getrandbits(63)", "self.boot"),
    "another set is heard": (Peers.hear, "status.seats != self.seats or ", ""),
    "a change is in force at once": (Node._deliver, "l and role.reported is not None", "l"),
    "entries follow a proposal": (Node._become_leader, "not proposal", "True"),
    "a new leader drops a change": (Node._proposal, "if adopted.proposal and", "if False and"),
    "a follower drops a change": (LogFollower.take, ", copy.target.proposal", ""),
    "the one who leaves is counted": (LogLeader._count, "not self.proposal or", "True or"),
}


class SeatHost(Host):
    """Its rollback guard also notes the set in which it voted."""

    def __init__(self, address, first):
        super().__init__(address)
        self._first, self._noted = first, 0

    @property
    def seats(self):
        return self.head.seats or self._first

    def note_set(self):
        self._noted = self.seats.number

    def guard_vouches(self):
        return super().guard_vouches() and self._noted in self.seats.tenure(self.address)


class Seated(Scribe):
    def __init__(self, ledger, host):
        self.among, self._void_term = host.seats.number, None
        super().__init__(ledger, host)

    def first_list(self):
        return self.ledger.sets[0].first

    def seated(self, seats):
        self.ledger.check_set(self, seats)
        held = [
            self.address in x.addresses for x in self.ledger.sets[self.among : seats.number + 1]
        ]
        require(all(held) or not self.node.log.voter, "a seat that was another's has a vote")
        self.among = seats.number

    def send(self, address, message):
        if isinstance(message, Prepare | Append | Promise | Stored):
            among = self.ledger.ballots.setdefault(message.ballot, self.among)
            require(among == self.among, f"{self.address} takes part in another set's term")
        super().send(address, message)

    def write(self, write):
        if write.voter and write.outline.proposal:
            require(write.outline.length == write.outline.openings[-1][1], "an entry follows it")
        role, later = self.node.role, self.ledger.sets[self.among + 1 :]
        is_opening = isinstance(role, Candidate) and write.outline.term == write.promised
        if is_opening and later and write.outline.proposal != later[0]:
            # One that was paused may yet hear that it had won a term before the set's last.
            is_late = role.ballot in self.ledger.overtaken
            require(is_late, "a set that has ended takes entries again")
            self.world.note("overtaken term won", self.address)
            self._void_term = write.promised
        super().write(write)

    def receive(self, sender, message):
        super().receive(sender, message)
        if isinstance(role := self.node.role, LogLeader) and role.ballot.term == self._void_term:
            require(role.reported is None, "a set that has ended reports entries again")

    def _work(self):
        super()._work()
        if self.expected is not None and self.world.random.random() < self.ledger.zeal:
            self.ledger.replace(self)


class Pool(Ledger):
    def __init__(self, world, size):
        super().__init__(world, size + 2, Seated)
        self.sets, self._minority = [Seats.of(self.addresses[:size])], size // 2
        self.hosts = {address: SeatHost(address, self.sets[0]) for address in self.addresses}
        self.zeal = world.random.choice([0.1, 0.3, 1])
        self.overtaken = set()  # Ballots that had begun when a later term ended their set.
        self.ballots = {}  # The number of each one's set.
        self._begun = set()  # The changes that may yet come into force.
        self._empty = {}  # The change by which each got a seat that it has yet to fill.

    def replace(self, leader):
        seats, choice = leader.node.peers.seats, self.world.random.choice
        old = choice(seats.addresses)
        new = choice([each for each in self.addresses if each not in seats.addresses])
        damaged = {each.address for each in self.hosts.values() if each.damaged}
        if self.can_spare(damaged, {(old, new)}) and not leader.node.replace(old, new):
            self._begun.add((old, new))
            self.world.note("change begun", old, new)

    def can_spare(self, damaged, changes=()):
        """A seat is damaged from when its change begins. Every earlier set has its limit too."""
        present, lacking = set(self.sets[-1].addresses), damaged | self._empty.keys()
        counts = [len(damaged.intersection(each.addresses)) for each in self.sets]
        counts += [len(present & lacking)]
        counts += [len(present & {*lacking, old}) for old, _ in self._begun.union(changes)]
        return max(counts) <= self._minority

    def seated(self):
        addresses = set(self.sets[-1].addresses) - self._empty.keys()
        return [self.hosts[each] for each in addresses], self._minority

    def check_write(self, coordinator, write):
        super().check_write(coordinator, write)
        host = coordinator.host
        if write.voter:
            host.note_set()
            if host.seats.number >= self._empty.get(host.address, 0):
                self._empty.pop(host.address, None)

    def check_set(self, coordinator, seats):
        if seats.number < len(self.sets):
            require(seats == self.sets[seats.number], f"there are two sets {seats.number}")
            self.world.events["sets passed over"] += (
                coordinator.host.seats.number < seats.number - 1
            )
            return
        before = set(self.sets[-1].addresses)
        (old,), (new,) = before - set(seats.addresses), set(seats.addresses) - before
        holders = [x for x in before - {old} if self.hosts[x].head.outline.proposal == seats]
        excused = [x for x in before - {old, *holders} if self.hosts[x].damaged]
        require(len(holders + excused) > self._minority, "most of those who stay lack the change")
        self.world.note("leader replaced" if old == coordinator.address else "replaced", old, new)
        self.world.events["seat regained"] += any(new in each.addresses for each in self.sets)
        ended = (ballot for ballot, among in self.ballots.items() if among == seats.number - 1)
        self.overtaken |= {x for x in ended if x.term < coordinator.node.log.outline.term}
        self.sets.append(seats)
        self._empty.pop(old, None)
        self._empty[new], self._begun = seats.number, set()


def simulate(world):
    pool = Pool(world, world.random.choice([3, 3, 3, 5]))

    def have_caught_up():
        return all(world.processes[x].count >= goal for x in pool.sets[-1].addresses)

    with small_blocks():
        pool.start()
        faults = Faults(world, pool, budget=world.random.choice([5, 15, 40]))
        world.run(3)
        faults.end()
        pool.zeal = 0
        world.run(0.1)
        goal = len(pool.reported) + 10
        recovered = world.run(8, have_caught_up)
        reasons = [each.node.waiting_for for each in pool.running()]
        require(recovered, f"no progress after the faults ended: {reasons}")
        pool.zeal, sets = 1, len(pool.sets)
        require(world.run(8, lambda: len(pool.sets) > sets), "no seat changes hands without faults")

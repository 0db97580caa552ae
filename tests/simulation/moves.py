"""A ledger moves among a pool of hosts, which keep their old disks, and through a shared copy.

Each start has any three of the hosts. So logs meet that were written by different majorities, in
terms of the same numbers. None may lose a committed entry, or be joined to another.
"""

from itertools import combinations

from xxhash import xxh3_64_digest

from samestep.protocol.consensus.lineage import settled_digests

from .consensus import small_blocks
from .faults import Faults
from .ledger import Coordinator, Host, Ledger
from .world import require


def seal(before):
    return xxh3_64_digest(b"".join(before))


def begins(shorter, longer):
    return longer[: len(shorter)] == shorter


class Mover(Coordinator):
    """As a job's leader does, it takes up the shared copy, and then appends one entry at a time."""

    def __init__(self, ledger, host):
        super().__init__(ledger, host)
        self.entries, self.expected = [], None
        self.after(0, self._work)

    def settled(self):
        return settled_digests(self.host.payloads())

    def learned(self, index, payload):
        require(payload[:8] == seal(self.entries), f"{self.address} joined two logs at {index}")
        self.entries.append(payload)
        super().learned(index, payload)

    def lead(self, term):
        super().lead(term)
        self.expected = len(self.entries)

    def follow(self):
        self.expected = None

    def _work(self):
        self.after(self.world.random.expovariate(30), self._work)
        if self.expected == len(self.entries):
            shared, at = self.ledger.shared, self.expected
            page = shared[at : at + 4] if begins(self.entries, shared) else []
            self.world.events["take-up"] += bool(page)
            page = page or [seal(self.entries) + self.world.random.randbytes(4)]
            self.expected += len(page)
            self.node.append(page)


class Start(Ledger):
    """One start of the job."""

    def __init__(self, world, hosts, shared):
        super().__init__(world, 3, Mover)
        self.addresses = [host.address for host in hosts]
        self.hosts, self.shared = dict(zip(self.addresses, hosts, strict=True)), shared
        self.found = [host.payloads() for host in hosts]
        self.diverged = any(
            not (begins(a[:-1], b[:-1]) or begins(b[:-1], a[:-1]))
            for a, b in combinations(self.found, 2)
        )
        for host in hosts:
            host.rollback_guard = None

    def check_disks(self):
        for host, found in zip(self.hosts.values(), self.found, strict=True):
            held = host.payloads()
            require(begins(found[:-1], held), f"{host.address} lost a committed entry")
            require(held == found or not self.diverged, f"{host.address} changed, though diverged")


class Upsets(Faults):
    KINDS = "crash", "reboot", "pause", "isolate", "cut", "slow_disk", "challenge"


def simulate(world):
    random, shared = world.random, []
    pool = [Host(f"c{number}") for number in range(6)]
    with small_blocks():
        for _ in range(6):
            start = Start(world, random.sample(pool, 3), shared)
            start.start()
            faults = Upsets(world, start, budget=random.choice([0, 3]))
            world.run(random.choice([0.1, 1]))
            faults.end()
            if start.diverged:
                world.events["diverged"] += 1
                named = world.run(8, lambda s=start: any(map(_says_so, s.running())))
                require(named, "no coordinator says that the logs have diverged")
            else:
                goal = max(map(len, (*start.found, start.reported))) + 1
                world.events["old log met"] += sum(map(bool, start.found)) > 1
                require(world.run(8, lambda s=start, n=goal: len(s.reported) >= n), "no progress")
            start.start = lambda *_: None  # Restarts that are still due belong to this start.
            for address in start.addresses:
                start.crash(address, reboot=True)
            world.run(20)
            for address in start.addresses:
                start.crash(address, reboot=True)
            if begins(shared, start.reported):
                shared = start.reported[: max(len(start.reported) - random.choice([0, 0, 1, 3]), 0)]


def _says_so(coordinator):
    return "diverged" in (coordinator.node.waiting_for or "")

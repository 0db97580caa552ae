"""The ledger alone: leaders append unique entries and ask for confirmations, under faults."""

from unittest.mock import patch

from samestep.protocol.consensus import log

from .faults import Faults
from .ledger import Coordinator, Ledger
from .world import require


class Scribe(Coordinator):
    def __init__(self, ledger, host):
        super().__init__(ledger, host)
        self.count = 0
        self.expected = None  # While leading: what it has appended and not yet learned.
        self.after(0, self._work)

    def learned(self, index, payload):
        super().learned(index, payload)
        require(index == self.count, f"{self.address} learned entry {index} out of turn")
        self.count += 1
        if self.expected is not None:
            require([payload] == self.expected[:1], "a leader learned what it did not append next")
            del self.expected[0]

    def lead(self, term):
        super().lead(term)
        require(self.expected is None, f"{self.address} was told twice that it leads")
        self.expected = []
        self.append()

    def follow(self):
        super().follow()
        self.expected = None

    def append(self):
        random = self.world.random
        payloads = [random.randbytes(8) for _ in range(random.choice([1, 1, 2, 7]))]
        self.expected += payloads
        self.node.append(payloads)

    def _work(self):
        self.after(self.world.random.expovariate(12), self._work)
        if self.expected is not None:
            self.append()
            known = len(self.ledger.reported)
            self.node.confirm(lambda: self._confirmed(known))

    def _confirmed(self, known):
        self.world.events["confirmed"] += 1
        require(self.count >= known, f"{self.address} was confirmed while it lacked an entry")


def small_blocks():
    """So that short logs are copied in several pieces too."""
    return patch.object(log, "BLOCK_ENTRIES", 5)


def simulate(world):
    ledger = Ledger(world, world.random.choice([1, 3, 3, 3, 3, 3, 5, 5]), Scribe)
    with small_blocks():
        ledger.start()
        faults = Faults(world, ledger, budget=world.random.choice([5, 15, 40]))
        world.run(3)
        faults.end()
        world.run(0.1)
        goal = len(ledger.reported) + 10
        recovered = world.run(8, lambda: all(each.count >= goal for each in ledger.running()))
    reasons = [each.node.waiting_for for each in ledger.running()]
    require(recovered, f"no progress after the faults ended: {reasons}")

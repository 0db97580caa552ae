"""Faults, drawn at random. Each seed has a few kinds only, and so goes deep into those.

Some strike at random times. Others are set off by a kind of message, which lands them in windows
of a millisecond that chance alone would seldom hit.
"""


class Faults:
    """Each method in `KINDS` takes the address of a victim."""

    KINDS = (
        *("crash", "reboot", "damage", "outage", "pause"),
        *("isolate", "cut", "split", "slow_disk", "challenge"),
    )
    TRIGGERS = ("Prepare", "Promise", "Confirm", "Confirmed", "Append", "Stored", "Fetched")

    def __init__(self, world, ledger, budget):
        self.world, self.ledger, self.budget = world, ledger, budget
        self.random = random = world.random
        self.kinds = random.sample(self.KINDS, random.randint(2, 5))
        self.mean_gap_s = random.choice([0.03, 0.2, 0.6])
        self.triggers = {
            name: random.choice([0.02, 0.1, 0.4]) for name in random.sample(self.TRIGGERS, 2)
        }
        world.loss, world.repeats, world.stragglers = (
            random.choice([0, 0, 0.01, 0.1]) for _ in range(3)
        )
        world.on_send = self._on_send
        world.after(random.expovariate(1 / self.mean_gap_s), self._on_time)

    def end(self):
        self.budget = 0
        self.world.calm()
        for host in self.ledger.hosts.values():
            host.sync_s = 0.001
        self.ledger.start()

    def addresses(self):
        return self.ledger.addresses

    def strike(self, victim):
        if self.budget > 0:
            self.budget -= 1
            getattr(self, self.random.choice(self.kinds))(victim)

    def crash(self, victim, **how):
        self.ledger.crash(victim, **how)
        self.world.after(self.world.duration(), self.ledger.start, victim)

    def reboot(self, victim):
        self.crash(victim, reboot=True)

    def damage(self, victim):
        self.crash(victim, reboot=self.random.random() < 0.5, damage=True)

    def outage(self, _victim):
        self.world.note("outage")
        for address in self.addresses():
            self.crash(address, reboot=True, damage=self.random.random() < 0.3)

    def pause(self, victim):
        self.world.note("pause", victim)
        self.world.processes[victim].pause(self.long())

    def isolate(self, victim):
        self._partition([victim], [each for each in self.addresses() if each != victim])

    def cut(self, victim):
        self._partition([victim], [self.random.choice(self.addresses())])

    def split(self, victim):
        side = [each for each in self.addresses() if each == victim or self.random.random() < 0.3]
        self._partition(side, [each for each in self.addresses() if each not in side])

    def slow_disk(self, victim):
        if host := self.ledger.hosts.get(victim):
            self.world.note("slow disk", victim)
            host.sync_s = self.world.duration()

    def challenge(self, victim):
        if victim in self.ledger.hosts:
            self.world.note("challenge", victim)
            coordinator = self.world.processes[victim]
            coordinator.after(0, coordinator.node.challenge)

    def long(self):
        """Often long enough for a time-out."""
        return self.random.choice([self.world.duration(), self.random.uniform(0.4, 1.5)])

    def _partition(self, side, others):
        out = [(a, b) for a in side for b in others if a != b]
        back = [(b, a) for a, b in out]
        links = self.random.choice([out, back, out + back, out + back])
        self.world.note("partition", links)
        self.world.cut(links, self.long())

    def _on_time(self):
        if self.budget > 0:
            self.world.after(self.random.expovariate(1 / self.mean_gap_s), self._on_time)
            leaders = [each.address for each in self.ledger.leaders()]
            self.strike(self.random.choice(self.addresses() + leaders))

    def _on_send(self, sender, recipient, message):
        chance = self.triggers.get(type(message).__name__)
        if chance and self.random.random() < chance:
            victim = self.random.choice([sender, recipient])
            self.world.after(self.random.choice([0, 0.001]), self.strike, victim)

"""A ledger is launched again and again, on any hosts and in any order, while its seats move.

Hosts keep their disks, and one at a time may come back with an old or an empty one. The launchers
choose their seats as the real ones do. There is no shared folder.

A launch may go on from an earlier history in just one case, which ends the seed: it lacks most of
the last sound ledgers, no disk or memory of any launched host has a sign of what it lacks, and its
ledgers are all empty or one is a backup. Those hosts are then as they were before the job went on,
when they had to resume or begin it. An emptied disk is no excuse.
"""

from msgspec.structs import replace

from samestep.core.messages.seats import Evidence
from samestep.core.messages.status import CoordinatorStatus, Presence
from samestep.core.seats import Holding, Seats
from samestep.protocol.choice_of_seats import Outset
from samestep.protocol.consensus import Write
from samestep.protocol.consensus.lineage import settled_digests
from samestep.protocol.consensus.messages import Heritage
from samestep.protocol.evidence import objection
from samestep.protocol.succession import host_in, moved_to
from samestep.storage.rollback_guard import company_of

from .ledger import Coordinator, Host, Ledger
from .world import Process, require


class NoSignIsLeft(Exception):
    pass


class Machine(Host):
    """Its one ledger follows it to whichever seat it has."""

    def __init__(self, name):
        super().__init__(name)
        self.name, self.among, self.noted_company = name, None, None
        self.note, self.mark = None, ""  # As in `run.json` and `samestep.coordinators`.
        self.once_settled = 0  # As in `samestep.once-had`.
        self.remembered = 0  # What its guard had shown at any launch since it last served.
        self.is_backup = False  # Whether it has stored no leader's log since it was put back.

    def notice_rollback(self):
        database_id, _, position = self.rollback_guard or (None, 0, None)
        if database_id == self.database_id and position.length > self.head.outline.length:
            self.remembered = max(self.remembered, position.length - 1)
        return self.remembered

    @property
    def evidence(self):
        digests = settled_digests(self.payloads())
        shown = Evidence(self.name, job_of(digests), 0, len(digests) - 1, digests[-1])
        return replace(shown, settled=self.once_settled, digest=0) if self.once_settled else shown

    @property
    def holding(self):
        return Holding(self.head.seats, max(self.head.outline.length - 1, 0))

    def back_up(self):
        self.backups.append((self.database_id, self.head, dict(self.rows), self.note, self.mark))

    def damage(self, random):
        blank = Machine(self.name)
        blank.database_id = random.getrandbits(32)
        blank.back_up()
        self.put_back(random.choice(blank.backups + self.backups[-1:]))

    def put_back(self, backup):
        *ledger, rows, self.note, self.mark = backup
        (self.database_id, self.head), self.rows = ledger, dict(rows)
        self.once_settled = self.remembered = 0
        self.is_backup = bool(self.head.outline.term)

    def guard_vouches(self):
        companies = (company_of(self.among, each) for each in self.among.tenure(self.address))
        return super().guard_vouches() and self.noted_company in companies


def job_of(digests):
    return digests[1] if len(digests) > 1 else 0


class Launched(Coordinator):
    def __init__(self, job, machine, given):
        self._given, self._expected, self.lack = given, None, ""
        is_spare = machine.address not in given.addresses
        machine.among = machine.holding.start_among(given, is_spare=is_spare)
        super().__init__(job, machine)

    def first_list(self):
        return self._given.addresses

    def found(self, voter):
        head, among = self.host.head, self.host.among
        stored = among if among.number else head.seats
        found = Write(head.promised, head.outline, voter, None, stored, head.lists)
        return {"found": found, "seats": among}

    def settled(self):
        return settled_digests(self.host.payloads())

    def seated(self, seats):
        self.world.note("seat moved" if seats.number else "epoch entered", self.address, seats)

    def lead(self, term):
        super().lead(term)
        self._expected = self.node.learned

    def weigh(self, shown):
        node, digests = self.node, self.node.lineage.digests
        history = {"job": job_of(digests), "steps": 0, "entries": node.learned}
        self.lack = self.lack or objection(shown, **history, digest_of_first=digests.__getitem__)

    def work(self):
        if self.node.leading and not self.lack and self._expected == self.node.learned:
            self._expected += 1
            self.node.append([self.world.random.randbytes(8)])

    @property
    def word(self):
        node, own = self.node, CoordinatorStatus(self.address)
        return Presence(0, own, node.peers.seats, node.leading, holding=node.holding)


class Launcher(Process):
    """What `launcher.seating` does with the choice, with no sockets between it and the answers."""

    HEEDS_SIGNS = True

    def __init__(self, job, machine, hosts):
        super().__init__(job.world, machine.name)
        self.job, self.machine, self.coordinator = job, machine, None
        listed = Seats.of(f"{host}:{port}" for port, host in enumerate(hosts[:3]))
        self.outset = Outset(listed, hosts, [Holding(machine.note), machine.holding])
        self.has_met_leader, self.summons = False, None
        machine.once_settled = self.HEEDS_SIGNS * machine.notice_rollback()
        self.was_in_time = not any(each.has_met_leader for each in job.launchers.values())
        self.signs = max(machine.holding.settled, machine.remembered)  # For the referee.
        self.was_empty, self.was_backup = not machine.head.outline.term, machine.is_backup
        self.seats = self.first_choice()
        self._review()

    def first_choice(self):
        return self.outset.choose()

    def search(self, words):
        if self.has_met_leader:
            later = (x.seats for x in words if x.leads and x.seats.succeeds(self.seats))
            return next(later, self.seats)
        self.outset.hear(self.seats, words)
        return self.outset.choose(words)

    def die(self):
        super().die()
        self._end_coordinator()

    def _end_coordinator(self):
        if self.coordinator:
            self.coordinator.die()
        self.coordinator = None

    def _review(self):
        self.after(self.world.random.uniform(0.05, 0.15), self._review)
        self._show_evidence()
        if any(each.lack for each in self.job.running()):
            return
        words = [x.word for x in self.job.running() if x.host.name in self.outset.hosts]
        called = [x for x in words if x.coordinator.address in self.seats.addresses]
        told = [x.seats for x in called if x.holding.seats == x.seats]
        seats = next((each for each in told if each.succeeds(self.seats)), self.seats)
        led = [x.seats for x in called if x.leads and x.seats.lists[0] == seats.lists[0]]
        if not led and self.world.random.random() < 0.2:
            seats = self.search(words)
        self._enter(led[0] if led else seats)
        self.has_met_leader |= bool(led)
        if self.has_met_leader:
            is_seated = self.machine.name in map(host_in, self.seats.addresses)
            self.machine.note = self.seats if self.seats.number else None
            self.machine.mark = ",".join(self.seats.lists[0]) if is_seated else self.machine.mark
            if is_seated:
                self.machine.once_settled = self.machine.remembered = 0
        if self.coordinator:
            self.coordinator.work()

    def _show_evidence(self):
        """Every launched host has called the leader by the time that any meets it."""
        launchers = self.job.launchers.values()
        if self.HEEDS_SIGNS and not any(each.has_met_leader for each in launchers):
            for leader in (each for each in self.job.running() if each.node.leading):
                for each in (x for x in launchers if not x.coordinator):
                    leader.weigh(each.machine.evidence)

    def _enter(self, seats):
        before, self.seats, machine = self.seats, seats, self.machine
        is_same = seats.first == before.first and not (seats.number or before.number)
        is_same |= seats == before
        address = next((x for x in seats.addresses if host_in(x) == machine.name), self.summons)
        if address != machine.address or not (is_same or self.has_met_leader):
            self._end_coordinator()
        if address and not self.coordinator:
            machine.address = address
            self.coordinator = Launched(self.job, machine, seats)
            if not self.has_met_leader:
                found = Heritage(machine.mark, (machine.name,), False, "", machine.once_settled)
                self.coordinator.node.heritage = found


class Job(Ledger):
    def __init__(self, world, names="abcde", launcher=Launcher):
        super().__init__(world, 0, None)
        self.machines = {name: Machine(name) for name in names}
        self.launchers, self._launcher = {}, launcher
        self.is_promised = True  # Whether the launch has most of the last sound ledgers.

    def running(self):
        return [each.coordinator for each in self.launchers.values() if each.coordinator]

    def launch(self, names, hosts):
        for name in names:
            self.launchers[name] = self._launcher(self, self.machines[name], list(hosts))

    def kill(self, names=None):
        for name in list(names or self.launchers):
            self.launchers.pop(name).die()
        self.world.run(0.1)  # No message outlives its connection.

    def goes_on(self, within_s=8):
        """Returns the set, once all its seats have new entries and every host follows it."""
        goal = len(self.reported) + 3

        def is_whole():
            sets = {x.seats if x.has_met_leader else None for x in self.launchers.values()}
            return len(sets) == 1 and sum(x.node.learned >= goal for x in self.running()) == 3

        if self.world.run(within_s, is_whole):
            self.world.run(0.3)
            return next(iter(self.launchers.values())).seats
        return None

    def move(self, old, host):
        launcher = self.launchers[host]
        launcher.summons = new = moved_to(host, old)
        for _ in range(40):
            self.world.run(0.2)
            for node in (each.node for each in self.leaders()):
                if old in node.peers.coordinators:
                    node.replace(old, new)
            if new in launcher.seats.addresses:
                break
        launcher.summons = None
        seats = self.goes_on()
        require(seats and new in seats.addresses, "a seat does not move")
        return seats

    def check_write(self, coordinator, write):
        if write.voter:
            seats = write.seats or Seats.of(coordinator.first_list())
            coordinator.host.noted_company = company_of(seats, seats.number)
            coordinator.host.is_backup = False

    def check_report(self, coordinator, index, payload):
        if self.reported[index : index + 1] not in ([], [payload]):
            signs = (each.signs for each in self.launchers.values() if each.was_in_time)
            launched = self.launchers.values()
            is_past = all(x.was_empty for x in launched) or any(x.was_backup for x in launched)
            if not self.is_promised and max(signs) <= index and is_past:
                raise NoSignIsLeft
        super().check_report(coordinator, index, payload)

    def check_disks(self):
        """Only what is reported is judged here."""


def simulate(world, launcher=Launcher):
    try:
        launch_again_and_again(world, Job(world, launcher=launcher))
    except NoSignIsLeft:
        world.note("no sign is left")


def launch_again_and_again(world, job):
    random = world.random
    names = list(job.machines)
    hosts, last, damaged = names, None, None
    for _ in range(6):
        holders = set(map(host_in, last.addresses)) if last else set(hosts)
        is_promised = len((holders - {damaged}) & set(hosts[:3])) >= 2
        is_promised |= bool(last and last.number and holders <= set(hosts))
        if last and not last.is_plain and len(holders & set(hosts[:3])) < 2:
            is_promised |= len((holders - {damaged}) & set(hosts)) >= 2
        job.is_promised = is_promised
        for name in random.sample(hosts, len(hosts)):
            job.launch(name, hosts)
            world.run(random.choice([0, 0, 0.2, 1.5]))
        seats = job.goes_on(8 if is_promised else 2)
        require(seats or not is_promised, f"no progress on {hosts} after {last}")
        world.note("resumed" if seats else "refused", hosts)
        if seats:
            for _ in range(random.choice([0, 1, 1, 2]) if len(hosts) > 3 else 0):
                free = sorted(set(hosts) - set(map(host_in, seats.addresses)))
                seats = job.move(random.choice(seats.addresses), random.choice(free))
            job.kill(victim := random.choice(hosts))
            world.run(random.choice([0.1, 1.5]))
            job.launch(victim, hosts)
            last, damaged = job.goes_on(), None
            require(last, f"{victim} does not find its way back")
        job.kill()
        has_rebooted = random.random() < 0.3
        for machine in job.machines.values():
            machine.rollback_guard = None if has_rebooted else machine.rollback_guard
            if random.random() < 0.3:
                machine.back_up()
        if not damaged and random.random() < 0.3:
            job.machines[damaged := random.choice(names)].damage(random)
            world.note("disk rollback", damaged)
        size = random.randint(3, len(names))
        hosts = names[:size] if random.random() < 0.7 else random.sample(names, size)


def simulate_lost_hosts(world, *, swaps=False):
    """Each launch loses a host within its election. Disks are emptied, and none is put back.

    With `swaps`, a host is often exchanged for its double, which has only its name in common.
    """
    job, random = Job(world, "abc" if swaps else "abcd"), world.random
    doubles = {name: Machine(name) for name in job.machines}
    for each in doubles.values():
        each.database_id += 1
    job.launch("abc", "abc")
    require(job.goes_on(), "no progress at the start")
    for _ in range(8):
        job.kill()
        if random.random() < 0.4:
            random.choice(list(job.machines.values())).damage(random)
            world.note("disk emptied")
        if random.random() < 0.3:
            for machine in job.machines.values():
                machine.rollback_guard = None
        if swaps and random.random() < 0.7:
            name = random.choice("abc")
            job.machines[name], doubles[name] = doubles[name], job.machines[name]
            world.note("host swapped", name)
        hosts = sorted(random.sample(list(job.machines), 3))
        if not any(job.machines[name].head.outline.term for name in hosts):
            return  # That would be a new job.
        if not launch_and_lose_one(job, hosts):
            world.note("refused", hosts)
        elif random.random() < 0.3:
            job.kill()
            job.launch(hosts, hosts)
            require(job.goes_on(), f"{hosts} have promised, and do not resume")


def launch_and_lose_one(job, hosts):
    """Kills a host once it has promised, any leads, or it has a log. False if that never comes."""
    world, victim = job.world, job.machines[job.world.random.choice(hosts)]
    before, goal = victim.head, len(job.reported) + 3
    moments = (
        lambda: victim.head.promised > before.promised,
        job.leaders,
        lambda: victim.head.outline.term > before.outline.term,
    )
    job.launch(hosts, hosts)
    if not world.run(2, world.random.choice(moments)):
        return False
    job.kill(victim.name)
    if world.run(2, lambda: len(job.reported) >= goal):
        world.note("went on without a host", victim.name)
    return True

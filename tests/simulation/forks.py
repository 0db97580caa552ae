"""A job is forked at some step, and the fork goes on under faults, with other machines and plans.

The referee holds the fork to its parent's states and results, as if they were one job. Besides, it
must never run a step of its parent's, and with fixed slots must end in an unbroken job's digest.
"""

from functools import partial

from msgspec.structs import replace

from samestep.core import entries
from samestep.core.entries import Checkpoint, Fork, Halt, Policy, View
from samestep.core.errors import Exit
from samestep.core.reduce.arithmetic import checksum
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.rerun import shared_entries
from samestep.postmortem.series import rows_of
from samestep.protocol.consensus import Block, Outline, Write

from .job import Job, JobFaults, run_to_the_end, shrunk
from .world import World, require


class ForkFaults(JobFaults):
    """A fork cannot do without its first checkpoint, so every disk keeps its files."""

    KINDS = tuple(each for each in JobFaults.KINDS if each not in ("rot", "misbehave"))

    def crash(self, victim, *, reboot=False, damage=False):
        super().crash(victim, reboot=reboot, damage=damage and victim not in self.job.homes)


def unbroken(*, balance=False, has_callback=False, **settings):
    job = Job(World(0), coordinators=1, workers=[2], policy=Policy(1), **settings)
    job.start = replace(job.start, balance=balance)
    job.habits.has_callback = has_callback
    require(job.world.run(60, job.ended), "a job without faults did not end")
    return job


def inherit(parent, at, job, *, has_first=True):
    """Gives the new job the ledger and the files that `fork` would write.

    A fork of 0.4.0 has no checkpoint of step 0.
    """
    ledger, state = LedgerReader.decode(parent.ledger.reported), parent.referee.state_at(at)
    last = {at - 1: rows_of(ledger.entries)[at - 1]} if parent.habits.has_callback else {}
    history = [*shared_entries(ledger.before(at)), Fork("parent", at, (), 1.0, metrics=last)]
    job.ids = parent.ids
    if not job.start.settings.stateless:
        first = parent.referee.state_at(0)
        if has_first:
            history.insert(-1, Checkpoint(0, checksum(first), 1.0, ledger.state(0)))
        history.append(Checkpoint(at, checksum(state), 1.0, ledger.state(at)))
        for step, each in [(0, first)] * has_first + [(at, state)]:
            job.referee.saved.add((step, checksum(each)))
            for home in job.homes.values():
                home.files[step, checksum(each)] = each.view("uint8").copy()
    history.append(Halt(Exit.STOPPED, "forked", (), 1.0))
    job.referee.inherit(parent.referee, at)
    for index, entry in enumerate(history):
        job.referee.history.apply(index, entry)
        job.keeper.reported(entry)
        if isinstance(entry, View):
            job.referee.passes.viewed(entry)
    payloads = list(map(entries.encode, history))
    job.ledger.reported += payloads
    for host in job.ledger.hosts.values():
        host.apply(Write(1, Outline(((1, 0),), len(payloads)), False, Block(1, 0, payloads)))


def simulate(world, *, has_callback=False):
    random = world.random
    settings = {"slots": random.choice([None, 2, 7]), "stateless": random.random() < 0.2}
    steps, machines = random.choice([3, 5]), random.randint(1, 3)
    at, limit = random.choice([steps, random.randint(1, steps)]), steps + random.choice([2, 5])
    world.note("fork at the end" if at == steps else "fork", at)
    balance = bool(settings["slots"]) and random.random() < 0.6
    parent = unbroken(
        steps=steps,
        balance=balance and random.random() < 0.7,
        has_callback=has_callback,
        **settings,
    )
    least = None if settings["slots"] else machines  # That allows another size than the parent's.
    has_first = (at + machines) % 3 > 0  # A draw would change what every other seed meets.
    with shrunk(random):
        job = Job(
            world,
            coordinators=random.choice([1, 3]),
            workers=[random.randint(1, 3) for _ in range(machines + random.randint(0, 1))],
            policy=Policy(machines, least, deadline_s=0.6, machine_timeout_s=1.0),
            steps=limit,
            compute_s=random.choice([0.002, 0.05]),
            prepare=partial(inherit, parent, at, has_first=has_first),
            **settings,
        )
        job.start = replace(job.start, balance=balance)
        job.habits.has_callback = has_callback
        run_to_the_end(job, ForkFaults)
    views = (x for x in LedgerReader.decode(job.ledger.reported).entries if isinstance(x, View))
    own = [view for view in views if view.job == job.referee.history.job]
    require(own and all(view.start >= at for view in own), "the fork ran a step of its parent's")
    if job.slots:
        expected = unbroken(steps=limit, **settings).referee.history.chain
        require(job.referee.history.chain == expected, "the fork ended in another digest")

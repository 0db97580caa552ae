"""The whole system: coordinators, agents and workers, and an operator who restarts what dies."""

from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from unittest.mock import patch

from msgspec.structs import replace

from samestep.core import blocks
from samestep.core.entries import Policy, Recover
from samestep.core.errors import NOTICE_S, TURNED_AWAY, Exit
from samestep.core.reduce import schedule, teams
from samestep.protocol import layout
from samestep.protocol.leader.membership import cover
from samestep.protocol.leader.steps import pace
from samestep.protocol.leader.steps.routing import candidates, search, slice_shares
from samestep.protocol.member import exchange, plans, state_transfer
from samestep.protocol.member.blocks import assembly, download
from samestep.protocol.member.blocks.routes import route
from samestep.protocol.member.following import parcels

from . import program
from .carried import Carried
from .consensus import small_blocks
from .faults import Faults
from .keeper import Keeper
from .ledger import Ledger
from .look_back import look_back
from .referee import Referee
from .roles import Agent, JobCoordinator
from .world import require


@dataclass
class Home:
    """What outlives an agent's process."""

    address: str
    workers: int
    zone: str = ""
    job: int = 0
    spare: bool = False
    slowness: float = 1.0
    files: dict = field(default_factory=dict)
    full_until: float = 0.0
    reads_hang: bool = False
    is_mounted: bool = True
    share_hangs: bool = False


class Job:
    compute_alone_s = 0  # All its steps on its slowest worker, if that can near the time limit.
    AGENT, COORDINATOR, REFEREE = Agent, JobCoordinator, Referee

    def __init__(
        self,
        world,
        *,
        coordinators,
        workers,
        policy,
        steps,
        slots,
        compute_s=0.001,
        stateless=False,
        zones=("",),
        prepare=lambda job: None,
    ):
        """`workers` has a count for each machine, spares included. `prepare` may fill the disks."""
        self.world, self.policy, self.slots, self.compute_s = world, policy, slots, compute_s
        self.start = program.start(steps, slots, stateless)
        self.homes = {
            f"a{n}": Home(f"a{n}", each, zones[n % len(zones)]) for n, each in enumerate(workers)
        }
        self.ids, self.addresses_by_id = count(1), {}
        self.large = set()  # The view, step and spec of each reduction on the data path.
        self._idle_s = self._computes_until = 0
        self.unseeded = False  # If so, each process draws another initial state.
        self.splits_grad = False  # If so, `grad` travels as two keys, which may be packed.
        self.by_hand = False  # If so, agents learn their run's number from a leader.
        self.run, self.tokens = 1, count(1)  # The run that the operator has last asked for.
        self.habits, self.carried = program.Habits(), Carried(self)
        self.referee, self.keeper = self.REFEREE(self), Keeper(self)
        self.ledger = Ledger(world, coordinators, partial(self.COORDINATOR, self))
        prepare(self)
        self.ledger.start()
        self.start_agents()

    def idle_s(self):
        """For how long in all no worker has been computing."""
        return self._idle_s + max(self.world.now - self._computes_until, 0)

    def note_compute(self, duration_s):
        self._idle_s = self.idle_s()
        self._computes_until = max(self._computes_until, self.world.now + duration_s)

    def errs(self, _worker, _slot):
        """Whether it gets the gradient that it now computes wrong. See `audits`."""
        return False

    def agents(self):
        processes = (self.world.processes.get(address) for address in self.homes)
        return [process for process in processes if process and process.alive]

    def start_agents(self, *addresses):
        for address in addresses or self.homes:
            process = self.world.processes.get(address)
            if not (process and process.alive) and not self.ended():
                self.run = self.referee.history.runs.next
                self.AGENT(self, self.homes[address])

    def extend(self, steps, machines):
        """Run the finished job again, with a higher limit and on another number of machines."""
        self.world.note("extension", steps, machines)
        for agent in self.agents():
            agent.die()
        if self.habits.breaks_at == self.start.limit:
            self.habits.breaks_at = None
        code = {"train.py": self.world.random.choice([1, 2])}
        self.start = replace(self.start, limit=self.start.limit + steps, code=code)
        self.policy = replace(self.policy, machines=machines)
        self.referee.ending = None
        self.start_agents()

    @property
    def end(self):
        return min(self.start.limit, self.habits.breaks_at or self.start.limit)

    def left(self, agent, exit_order):
        told = self.referee.history.exit_orders.get(agent.machine.id) == exit_order
        told |= self.referee.ends.get(agent.member.heartbeats.run.number) == exit_order
        has_other_bits = self.habits.forgets or Exit.NOT_REPRODUCIBLE in self.referee.excused
        has_other_bits = has_other_bits or self.referee.drifts.happened
        told |= bool(has_other_bits) and exit_order.reason.startswith(f"{TURNED_AWAY}it computes")
        require(
            told or exit_order.code is Exit.STOPPED, f"{agent.address} left: {exit_order.reason}"
        )
        self.world.after(self.world.duration(), self.start_agents, agent.address)

    def ended(self):
        return self.referee.ending is not None

    def stuck(self):
        leaders = [each.leader for each in self.ledger.running() if each.leader]
        return [(leader.term.directive, leader.waiting_for) for leader in leaders]


class JobFaults(Faults):
    KINDS = (
        *Faults.KINDS,
        *("kill_worker", "stall_worker", "misbehave", "rot", "fill_disk", "resize", "stop"),
        *("fail_in_pass", "stray_agent"),
    )
    TRIGGERS = (
        *(
            "Append",
            "Stored",
            "Chunk",
            "Vote",
            "Directive",
            "HeartbeatReply",
        ),
        *("ListRequest", "BlockList", "BlockRequest", "BlockPart", "Fill", "StateAt"),
        *("Joined", "Admit", "Go", "Result", "Done", "Committed", "Donate", "Donation"),
        *("Began", "Left", "Meet", "Met"),
        *("Fetch", "Piece"),
        *("GiveCarried", "BlobOffer"),
    )

    def __init__(self, job, budget):
        super().__init__(job.world, job.ledger, budget)
        self.job, self._failures = job, 0

    def end(self):
        super().end()
        self.job.start_agents()

    def addresses(self):
        return self.ledger.addresses + list(self.job.homes)

    def strike(self, victim):
        super().strike(victim.partition("/")[0])

    def crash(self, victim, *, reboot=False, damage=False):
        if victim not in self.job.homes:
            super().crash(victim, reboot=reboot, damage=damage)
            return
        self.world.note("agent crash", victim)
        self.world.processes[victim].die()
        if damage:
            self.world.note("checkpoints lost", victim)
            self.job.homes[victim].files.clear()
        self.world.after(self.long(), self.job.start_agents, victim)

    def kill_worker(self, victim):
        if worker := self._worker(victim):
            worker.crash()

    def stall_worker(self, victim):
        if worker := self._worker(victim):
            self.world.note("worker stall", worker.address)
            worker.pause(self.random.choice([self.long(), 12]))

    def misbehave(self, victim):
        """One worker's compute gives other bits from now on, or its state drifts."""
        if (worker := self._worker(victim)) and self.random.random() < 0.3:
            self.world.note("nondeterminism", worker.address)
            self.job.referee.tampered = True
            self.job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
            if self.random.random() < 0.5 or self.job.start.settings.stateless:
                worker.noise = self.random.uniform(1, 2)
                worker.dies_when_done = self.random.random() < 0.7  # So that a retry differs.
            else:
                worker.state = worker.state + 1

    def fail_in_pass(self, victim):
        if (worker := self._worker(victim)) and self._failures < 2:  # A third may stop the job.
            self._failures += 1
            worker.fails_in_pass = True

    def stray_agent(self, _victim):
        """A spare is restarted with other options, while the job's members live."""
        agents = self.job.agents()
        spares = [
            each
            for each in agents
            if each.member.context.place is None and each.member.heartbeats.enlisted
        ]
        for agent in spares[:1]:
            self.world.note("stray agent", agent.address)
            agent.member.heartbeats.own_policy = replace(
                self.job.policy, machines=1, keep_checkpoints=99
            )

    def rot(self, victim):
        if (home := self.job.homes.get(victim)) and home.files:
            self.world.note("checkpoint rot", victim)
            home.files[self.random.choice(list(home.files))] = None

    def fill_disk(self, victim):
        if home := self.job.homes.get(victim):
            self.world.note("full disk", victim)
            self.job.referee.excused.add(Exit.FAILED)
            home.full_until = self.world.now + self.long()

    def resize(self, _victim):
        machines = self.random.randint(1, len(self.job.homes))
        self._ask_leader(lambda leader: leader.request_resize(machines))

    def stop(self, victim):
        self.world.note("stop request", victim)
        self.job.referee.excused.add(Exit.STOPPED)
        if victim in self.job.homes:
            agent = self.world.processes[victim]
            agent.after(0, agent.member.take_notice, NOTICE_S)
        else:
            self._ask_leader(lambda leader: leader.request_stop())

    def _ask_leader(self, request):
        for each in self.ledger.running():
            each.after(0, lambda each=each: each.leader and request(each.leader))

    def _worker(self, victim):
        agents = [agent for agent in self.job.agents() if agent.local_workers]
        named = [agent for agent in agents if agent.address == victim]
        return agents and self.random.choice(
            [*self.random.choice(named or agents).local_workers.values()]
        )


class FollowerFaults(JobFaults):
    """Machines follow only while others go on, so these hold single ones up, for a few steps."""

    TRIGGERS = ("Fetch", "Piece", "Gone", "Donate", "Donation", "Admit", "Joined")

    def __init__(self, job, budget):
        super().__init__(job, budget)
        lateness = ["pause", "stall_worker", "kill_worker", "isolate", "crash"]
        self.kinds = [*self.random.sample(self.KINDS, 2), *self.random.choices(lateness, k=8)]
        self.triggers = {name: chance / 4 for name, chance in self.triggers.items()}
        self.step_s = max(job.compute_s * 4, 0.05)
        self.mean_gap_s = self.step_s * self.random.choice([1, 3])
        self.world.loss /= 10

    def long(self):
        return self.step_s * self.random.uniform(1, 12)


class LoneFaults(FollowerFaults):
    TRIGGERS = ("Donate", "Donation", "Admit", "Joined")

    def __init__(self, job, budget):
        super().__init__(job, budget)
        self.kinds = [*self.kinds[:2], "stall_worker", *["kill_worker"] * 5]
        self.mean_gap_s *= 3


class SurvivorFaults(JobFaults):
    """One worker changes its state in a pass, and often the others die before they can tell."""

    TRIGGERS = ("Committed", "Began", "Vote")

    def __init__(self, job, budget):
        super().__init__(job, budget)
        self.kinds = [each for each in self.kinds if each != "misbehave"]
        self.kinds += ["drift", "leave_one", self.random.choice(["crash", "resize", "stop"])]

    def drift(self, victim):
        worker, drifts = self.leave_one(victim), self.job.referee.drifts
        if not worker or not worker.step or self.job.start.settings.stateless:
            return
        if self.random.random() < 0.5 or not worker.go:
            drifts.once.add(worker)
        else:
            drifts.always = worker.go.assignment.rank, worker.step + self.random.randint(1, 3)

    def leave_one(self, victim):
        survivor = self._worker(victim)
        for agent in self.job.agents():
            for worker in [each for each in agent.local_workers.values() if each is not survivor]:
                worker.crash()
        return survivor


def route_with_a_shared_folder(view, me):
    return route(replace(view, shared="shared"), me)


def shrunk(random):
    """Limits so low that a few machines and a short vector take every path of a large job."""
    stack = ExitStack()
    stack.enter_context(small_blocks())
    stack.enter_context(patch.object(slice_shares, "_STEPS", 1))
    stack.enter_context(patch.multiple(pace, _SKIPPED_STEPS=0, _SAMPLE_S=0, _FIRST_PAUSE_S=0))
    stack.enter_context(patch.multiple(pace, _SLOW_STEPS=1, _TRIAL_STEPS=1))
    stack.enter_context(patch.object(exchange, "TIMED_BYTES", 256))
    stack.enter_context(patch.multiple(candidates, _LEAST_SAFE_TEAM=2, _SAFE_WIDTH=2))
    stack.enter_context(patch.multiple(search, _LEAST_SAMPLES=1, _MOST_SAMPLES=1, _BOUTS=1))
    stack.enter_context(patch.multiple(search, _REST_STEPS=0, _FIRST_PAUSE_STEPS=1, _BUDGET=1))
    for module, name, choices in [
        (schedule, "MIN_SLICE_BYTES", [256, 512, 65536]),
        (schedule, "CHUNK_BYTES", [512, 65536]),
        (plans, "LARGE_BYTES", [0, 2048, 1 << 20]),
        (teams, "TINY_BYTES", [0, 1024]),
        (layout, "VOTE_FAN_IN", [2, 32]),
        (layout, "CHECKPOINT_COPIES", [1, 3]),
        (blocks, "BLOCK_BYTES", [200, 400, 65536]),
        (assembly, "PART_BYTES", [256, 65536]),
        (download, "WINDOW_BYTES", [1, 65536]),
        (parcels, "PIECE_BYTES", [512, 65536]),
        (state_transfer, "route", [route, route_with_a_shared_folder]),
        (cover, "MOST_KEPT_STEPS", [2, 5, 10_000]),
    ]:
        stack.enter_context(patch.object(module, name, random.choice(choices)))
    return stack


def simulate(
    world,
    *,
    balance=False,
    alone=False,
    pair=False,
    has_callback=False,
    faults=None,
    job_class=Job,
    is_sound=False,
):
    """With `balance` the job always balances, and is long and patient enough to be followed.

    With `alone` it has one machine, whose workers are killed one at a time. With `pair`
    one fault can leave a single worker. If it `is_sound`, any worker gives a slot the same bits.
    """
    random = world.random
    machines = 1 if alone else random.choice([1, 2] if pair else [1, 2, 2, 3, 3, 4, 6])
    patience = 5 if balance else 1
    policy = Policy(
        machines,
        min_machines=random.choice([None, None, 1]),
        deadline_s=0.6 * patience,
        machine_timeout_s=1.0 * patience,
        checkpoint_every_s=random.choice([0.2, 300.0]),
        keep_every=random.choice([None, None, 11 if balance else 3]),
        self_test_new_job=random.random() < 0.6,
        recover=Recover.ORIGIN if random.random() < 0.1 else Recover.LATEST,
    )
    sizes = random.choice([[1, 1, 2, 3], [1, 1, 2, 3], [2]])  # A swap needs equal sizes.
    if pair:
        sizes = [2] if machines == 1 else random.choice([[1], [1], [1, 1, 2]])
    with shrunk(random), patch.object(cover, "KEPT_BYTES", random.choice([1, 1 << 30])):
        job = job_class(
            world,
            coordinators=random.choice([1, 3, 3, 3, 5]),
            workers=[random.choice(sizes) + alone for _ in range(machines + random.randint(0, 2))],
            policy=policy,
            steps=random.choice([20, 30] if balance else [5, 7, 10]),
            slots=random.choice([None, None, 2, 7, 16][2 * balance :]),
            compute_s=random.choice([0.002, 0.05, 0.05 if balance else 0.2]),
            stateless=random.random() < 0.15,
            zones=random.choice([("",), ("",), "ab", "aab"]),
        )
        job.unseeded = random.random() < 0.3 and not job.start.settings.stateless
        job.splits_grad = random.random() < 0.3
        job.start = replace(
            job.start, balance=balance or (bool(job.slots) and not pair and random.random() < 0.5)
        )
        job.homes[f"a{random.randrange(machines)}"].slowness = random.choice([1, 2, 3, 3])
        job.habits = program.Habits(
            period=random.choice([1, 1, 4]),
            breaks_at=random.choice([None, None, 15] if balance else [None, None, 1, 4, 5]),
            names_at=random.choice([None, 9, 14] if balance else [None, 1, 4]),
            shares_update=random.random() < 0.3,
            knows_rank=random.random() < 0.1,
            forgets=random.choice([""] * 8 + ["compute", "update"]),
            has_callback=has_callback,
        )
        job.keeper.lag_s = (0, 0, 0.3, 3.0)[job.start.limit * len(job.homes) % 4]
        if job.start.settings.stateless and job.habits.forgets == "update":
            job.habits.forgets = ""
        if is_sound:
            job.habits.forgets, job.habits.knows_rank = "", False
        kind = faults or (LoneFaults if alone else FollowerFaults if balance else JobFaults)
        run_to_the_end(job, kind)
        if job.referee.ending.code is Exit.FINISHED and random.random() < 0.2:
            job.extend(steps=3, machines=random.randint(1, len(job.homes)))
            run_to_the_end(job, kind)
        elif job.referee.ending.code is Exit.FINISHED and random.random() < 0.3:
            look_back(job, kind)


def simulate_with_callback(world):
    kinds = {}, {}, {"balance": True}, {"balance": True, "alone": True}, {"pair": True}
    simulate(world, has_callback=True, **world.random.choice(kinds))


def simulate_survivors(world):
    balance, pair = (world.random.random() < 0.5 for _ in range(2))
    simulate(world, balance=balance, pair=pair, faults=SurvivorFaults)


def run_to_the_end(job, kind):
    world, random, history = job.world, job.world.random, job.referee.history
    if random.random() < 0.8:  # Or else most faults would hit a job that has yet to begin.
        step = random.randint(history.cursor, job.end)
        world.run(5, lambda: job.ended() or (history.begun and history.cursor >= step))
    faults = kind(job, budget=random.choice([2, 6, 15, 30]))
    world.run(6 * job.policy.machine_timeout_s, job.ended)
    faults.end()
    usual_s, began, idle_s = 60 * max(job.start.limit // 10, 1), world.now, job.idle_s()
    limit_s, rounds = max(usual_s, 1.5 * job.compute_alone_s), 1
    calm_view = history.view.number if history.view else 0

    def starts_again():
        """Under `--recover origin`, growing back runs every step again. That is allowed once."""
        view = history.view
        is_origin = job.policy.recover is Recover.ORIGIN and view and view.number > calm_view
        return is_origin and view.start == 0 < history.cursor and view.reason.startswith("resizing")

    in_time = world.run(limit_s, lambda: job.ended() or starts_again())
    if in_time and not job.ended():  # Only the steps that are repeated get more time.
        rounds += history.cursor / job.start.limit
        in_time = world.run(began + rounds * limit_s - world.now, job.ended)
    require(in_time, f"no end after the faults ended: {job.stuck()}")
    if world.now - began > rounds * usual_s:  # Only compute excuses that.
        idle_s = job.idle_s() - idle_s
        require(idle_s <= rounds * usual_s / 4, f"a late end, with no compute for {idle_s:.0f} s")
    halted = job.referee.ending.agents
    gone = world.run(5, lambda: all(each.machine.id not in halted for each in job.agents()))
    require(gone, "an agent outlived the job")

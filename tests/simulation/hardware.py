"""One machine's memory changes its state or pieces, or the program changes one rank's state.

Only a faulty machine is named or kept out. A halt that names the first wrong step is right about
it. No job commits on top of a wrong step that it has reviewed, or past the program's mistake.
No logger gets a row from a state that is later found wrong, and the ledger keeps none.
"""

import re
from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from samestep.core.entries import Commit, Finding, Finish, Halt, Policy, Relogged, Tie
from samestep.core.errors import TURNED_AWAY
from samestep.core.messages.shards import NewWeights, Writing
from samestep.core.reduce.arithmetic import checksum
from samestep.core.shards.ends import Ends

from . import job as jobs
from . import program, shards
from .drifts import Drifts
from .referee import Referee
from .world import require


class Flips(Drifts):
    home, first, chance = None, 0, 0.0  # The faulty machine, and how often it errs after `first`.

    def passed(self, worker, task):
        if not isinstance(worker, Holder) and self.errs(worker, task.step):
            self.once.add(worker)
        super().passed(worker, task)

    def errs(self, worker, step):
        is_faulty = worker.agent.home is self.home and step >= self.first
        return is_faulty and (not self.happened or self._world.random.random() < self.chance)


class HardwareReferee(Referee):
    def __init__(self, job):
        super().__init__(job)
        self.drifts, self._in_doubt = Flips(job.world, self.history), False
        self._found_at = None  # The step of the first finding.

    def first_wrong_step(self):
        wrong = (
            step
            for step, results in self._applied.items()
            if results["grad"].tobytes() != self._results[step]["grad"].tobytes()
        )
        return min(wrong, default=None)

    def reported(self, index, entry):
        flips, events = self.drifts, self._world.events
        match entry:
            case Finding():
                is_faulty = flips.home and entry.machine.address == flips.home.address
                require(is_faulty or flips.always, "a sound machine is named")
                require(is_faulty or not entry.is_final, "a sound machine is kept out")
                events["faulty machine named"] += bool(is_faulty)
                events["faulty machine kept out"] += entry.is_final
                self._in_doubt = True
                events[f"wrong {entry.what}"] += 1
                self._found_at = self._found_at or entry.step
            case Relogged():
                events["row replaced"] += 1
            case Tie():
                self._in_doubt = True
            case Commit() | Finish() if self._in_doubt:
                require(not flips.always, "the job went on without the program's change")
                require(self.first_wrong_step() is None, "the job went on after a wrong step")
                events["review passed"] += 1
                self._in_doubt = False
            case Halt() if named := re.search(r"Step (\d+) is the first that is", entry.reason):
                require(int(named[1]) == self.first_wrong_step(), "another step is the first wrong")
                events["first wrong step named"] += 1
            case Halt():
                events["difference that follows the rank"] += "then went to" in entry.reason
        if self._found_at and len(flips.changed) == 1:  # Another may have died before a comparison.
            require(
                all("drift" not in row for row in self.deliveries.rows), "a wrong row was given"
            )
        super().reported(index, entry)


class HardwareJob(jobs.Job):
    REFEREE = HardwareReferee

    def left(self, agent, exit_order):
        if not exit_order.reason.startswith(f"{TURNED_AWAY}it had a wrong"):
            super().left(agent, exit_order)


class Holder(shards.ShardedWorker):
    def _update(self, piece, writing, state):
        if (flips := self.job.referee.drifts).errs(self, self.step):
            flips.happened, state = True, state if writing is Writing.IN_PLACE else state.copy()
            state[0] ^= 1
        super()._update(piece, writing, state)

    def hear(self, message, data):
        if isinstance(message, NewWeights):
            self.job.referee.published[self.step, message.piece] = Ends.of(data).result
        super().hear(message, data)


class HolderAgent(shards.ShardedAgent):
    def start(self, local_rank, rank, world_size):
        self.local_workers[local_rank] = Holder(self, local_rank)


class HolderReferee(HardwareReferee, shards.ShardedReferee):
    def __init__(self, job):
        super().__init__(job)
        self.published = {}

    def first_wrong_step(self):
        with patch.object(HolderReferee, "_sound", True):
            wrong = [
                step
                for (step, piece), weights in self.published.items()
                if weights != checksum(shards.weights_of(piece, self.piece_at(step + 1, piece)))
            ]
        return min(wrong, default=super().first_wrong_step())


class HolderJob(HardwareJob, shards.ShardedJob):
    AGENT, REFEREE = HolderAgent, HolderReferee


class HardwareFaults(jobs.JobFaults):
    def __init__(self, job, budget, most):
        super().__init__(job, min(budget, most))
        self.kinds = [each for each in self.kinds if each != "misbehave"] + ["kill_worker"]


def simulate_holders(world):
    with shards.with_pieces(is_shared=True):
        simulate(world, HolderJob)


def simulate(world, job_class=HardwareJob, *, has_callback=False):
    random = world.random
    machines = random.choice([3, 4, 6])
    policy = Policy(
        machines,
        min_machines=random.choice([None, None, 3]),
        deadline_s=0.6,
        machine_timeout_s=1.0,
        checkpoint_every_s=random.choice([0.2, 300.0]),
    )
    with jobs.shrunk(random):
        job = job_class(
            world,
            coordinators=random.choice([1, 3]),
            workers=[random.choice([1, 1, 2])] * (machines + 1),
            policy=policy,
            steps=12,
            slots=random.choice([None, 7, 16]),
        )
        job.start = replace(job.start, balance=bool(job.slots) and random.random() < 0.5)
        job.habits = program.Habits(period=random.choice([1, 1, 4]), has_callback=has_callback)
        flips, step = job.referee.drifts, random.randint(1, 11)
        if random.random() < 0.25:
            flips.always = random.randrange(machines), step
        else:
            flips.home, flips.first = job.homes[f"a{random.randrange(machines)}"], step
            flips.chance = random.choice([0, 0.25, 1])
        jobs.run_to_the_end(job, partial(HardwareFaults, most=random.choice([0, 2, 6])))

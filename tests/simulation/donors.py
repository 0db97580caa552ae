"""Jobs whose ranks all count their passes outside the state, and get that count from a donor.

One rank may set a mark as well. The source may show that, or only its digests. At the job's end
every count is whole, no other rank has the mark, and rank 0 has ended every pass.
"""

import re
from math import inf

import numpy as np
from msgspec.structs import replace

from samestep.core.common import Showing, Shown
from samestep.core.entries import Common
from samestep.core.keepers import Keepers
from samestep.core.messages.agents import Action
from samestep.core.messages.workers import Admit, Committed, Donate, Donation, Done, Go
from samestep.protocol.leader.recovery import donors
from samestep.protocol.leader.steps import commits

from . import job, wrappers
from .carried import Carried
from .roles import Agent
from .worker import Worker
from .world import require

BUGS = {
    "rank 0 is no keeper": (Common.keepers, "{0, *(", "{*("),
    "what a rank needs beside the common data is ignored": (
        Showing.common,
        "count > len(self.digests)",
        "False",
    ),
    "data is taken for equal by its name": (
        Showing.__and__,
        "self.digests.items() & other.digests.items()",
        "(self.digests | other.digests).items()",
    ),
    "only a check of the state compares the data": (
        commits.make_commit,
        "None if tally.checked or",
        "None if True or",
    ),
    "a copy is not compared": (donors.doubt, wrappers.gives("")),
    "a lone donor is believed": (donors.at_hand, "or has_witness", "or True"),
    "a replay forgets the last commit": (
        donors.found_in,
        "tally.step >= history.cursor or",
        "True or",
    ),
}


class CountingWorker(Worker):
    count, has_mark = 0, False
    _shows_mark, _voted_at = False, inf

    @property
    def rank(self):
        return self.agent.member.context.local_workers.all[self.local_rank].rank

    def _for_pieces(self, message, data):
        match message:
            case Admit() if data is not None:
                self._restore(message.rank, data.tobytes())
                is_bare = message.past.common and message.step and not self.count
                require(not is_bare, f"rank {message.rank} was given no count, and costs a replay")
            case Donate():
                self._asked = message
            case Committed():
                self.job.is_mark_known |= self._shows_mark
            case Go() if message.assignment.action is Action.FINISH:
                self.job.require_whole(self, message.assignment.rank)

    def _restore(self, rank, file):
        saved = {who: rest for who, *rest in re.findall(rb"<(\w+) (\d+) (True|False)>", file)}
        own = saved.get(b"donor") or saved.get(b"%d" % rank)
        if saved:
            self.count = int((own or next(iter(saved.values())))[0])
            self.has_mark = bool(own) and own[1] == b"True"
            self.world.events["count from a donor"] += b"donor" in saved
            is_replay = self.count < self.job.referee.history.cursor - 1
            self.world.events["copy in a replay"] += b"donor" in saved and is_replay

    def blob(self, who):
        return np.frombuffer(
            f"<{who} {self.count} {self.has_mark}>".encode() * bool(self.count), np.uint8
        )

    def _end_pass(self, fresh):
        self.count += 1
        if (self._rank, self.step) == self.job.mark:
            self.has_mark = True
            self.job.strike_near_mark(self)
        if self._rank and 2 < self.count < self.job.referee.history.cursor:
            self.job.strike_in_replay(self)
        super()._end_pass(fresh)

    def _say(self, message, array=None):
        if isinstance(message, Donation):
            common, is_told = self._asked.common, self._voted_at <= self._asked.checked_at
            is_enough = bool(self.count) if common else is_told or not self.count
            message = replace(message, is_enough=is_enough)
            array = np.concatenate([array.view(np.uint8), *[self.blob("donor")] * len(common)])
        if isinstance(message, Done):
            message = replace(message, findings=self._with_data(message.findings))
        super()._say(message, array)

    def _with_data(self, found):
        task, job = self.go.assignment, self.job
        is_shown = self.count and task.world_size > 1
        is_shown = is_shown and bool(job.is_cheap or self.go.shows or found.state)
        is_voter = self.agent.member.context.local_workers.all[self.local_rank].own_run
        self._shows_mark = self.has_mark and task.rank == job.mark[0] and task.shared != ()
        self._shows_mark &= bool(is_voter and not is_voter.follows)
        if is_shown:
            runs_apart = job.source_shows_mark and task.rank == job.mark[0]
            shown = Shown({"count": 2 * self.count + self.has_mark}, 1 + runs_apart)
            found = replace(found, shown=shown)
        if found.state and self.count:
            self._voted_at = min(self._voted_at, self.step)
            found = replace(
                found, keepers={"count": Keepers(task.rank, task.rank)}, saved=("count",)
            )
        return found


class CountingAgent(Agent):
    def start(self, local_rank, rank, world_size):
        self.local_workers[local_rank] = CountingWorker(self, local_rank)


class Counts(Carried):
    def of(self, worker):
        return worker.blob(worker.rank)


class CountingJob(job.Job):
    AGENT, _has_struck = CountingAgent, False

    def __init__(self, world, **layout):
        super().__init__(world, **layout)
        random, self.carried = world.random, Counts(self)
        # The rank and the step. From step 5 on, a check has named the count.
        self.mark = random.choice([0, 1, 1, 2]), random.randint(5, layout["steps"])
        self.source_shows_mark, self.is_cheap = random.random() < 0.4, random.random() < 0.8
        self.is_mark_known = False  # Whether a committed vote has shown it.
        self._struck_in_replay = set()

    def strike_near_mark(self, marker):
        """Once, as that pass ends or in the next steps. Random faults would seldom come then."""
        random, is_first, self._has_struck = self.world.random, not self._has_struck, True

        def strike():
            workers = [x for agent in self.agents() for x in agent.local_workers.values()]
            if workers := workers + [marker] * len(workers) * marker.alive:
                random.choice(workers).crash()

        if is_first:
            self.world.after(
                random.choice([0, 1]) * random.uniform(0, 0.1 + 4 * self.compute_s), strike
            )

    def strike_in_replay(self, worker):
        """Once in the pass that sets the mark again, and once in any other."""
        marks = (worker._rank, worker.step) == self.mark
        if marks not in self._struck_in_replay and (marks or self.world.random.random() < 0.2):
            self._struck_in_replay.add(marks)
            self.world.after(0, lambda: worker.alive and worker.crash())

    def require_whole(self, worker, rank):
        passes, (marker, step) = self.referee.passes, self.mark
        require(worker.count == worker.step, f"rank {rank} has counted {worker.count} passes")
        require(rank == marker or not worker.has_mark, f"rank {rank} has rank {marker}'s mark")
        has_stayed = all(each.world_size > marker for each in passes.views)
        is_due = self.is_mark_known or (
            (self.source_shows_mark or not marker) and step <= worker.step
        )
        if rank == marker and has_stayed and is_due:
            require(worker.has_mark, f"rank {rank} has lost its mark")
        for each in range(worker.step if rank == 0 else 0):
            require((0, each) in passes.ended, f"rank 0 has lost the pass of step {each}")


class FewFaults(job.JobFaults):
    """After many, a replay is likely to have mended whatever a wrong copy did."""

    def __init__(self, job, budget):
        super().__init__(job, budget // 15)
        job.habits.period = 4  # So most commits have no check of the state.


def simulate(world):
    kinds = {}, {}, {"balance": True}, {"balance": True, "alone": True}, {"pair": True}
    kind = world.random.choice(kinds) | world.random.choice([{}, {"faults": FewFaults}])
    job.simulate(world, job_class=CountingJob, is_sound=True, **kind)

"""Machines fall silent within a step, singly or together, and many wake when it is too late.

The program contributes only in its loop over the parts, so no survivor may compute a slot twice.
"""

from collections import Counter, defaultdict
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from samestep.core.entries import Commit, Policy, View
from samestep.core.messages.agents import Action, Findings, LayerSettings, Vote
from samestep.core.messages.workers import Done, SlotClaim
from samestep.core.reduce.arithmetic import checksum
from samestep.protocol import shared_slots
from samestep.protocol.leader.steps.pace import grain
from samestep.protocol.leader.term import Term
from samestep.protocol.member import assignments
from samestep.protocol.member.directives import Directives
from samestep.protocol.member.peer_router import PeerRouter
from samestep.protocol.tally import Tally

from . import program, wrappers
from .job import Job, JobFaults, run_to_the_end, shrunk
from .referee import Referee
from .roles import Agent
from .worker import Worker
from .world import require

BUGS = {
    "a frame of an older dealing counts": (
        PeerRouter._to_attempt,
        "(message.dealing, message.step)",
        "(context.dealing, message.step)",
    ),
    "a vote of an older dealing counts": (Tally.add, "(vote.dealing, ", "(self.dealing, "),
    "a dealing lacks the term": (Term.next_dealing, "self.directive.term << 32", "0"),
    "an older dealing is heeded": (
        Directives._hear,
        "<= (old.term, old.serial)",
        "== (old.term, old.serial)",
    ),
    "a result that was never committed is applied": (
        Directives._hear,
        " and attempt.vote.dealing == directive.committed",
        "",
    ),
    "a second loss deals all slots anew": (shared_slots.next_waves, "(*earlier, new)", "()"),
    "a body that has returned repeats its slots": (
        assignments._may_be_added_to,
        wrappers.gives(False),
    ),
}


class SlotReferee(Referee):
    def __init__(self, job):
        super().__init__(job)
        self.slots = defaultdict(Counter)  # By step and agent, how often it has computed each.
        self.may_repeat = set()  # Steps and agents, or None for all.
        self.unproven = set()  # The steps in which a worker that owed a proof had slots.
        self._agents = defaultdict(set)  # By dealing and step, those that have voted.

    def voted(self, agent, vote):
        self._agents[vote.dealing, vote.step].add(agent)
        super().voted(agent, vote)

    def reported(self, index, entry):
        if isinstance(entry, View):
            self.may_repeat.add((self.history.cursor, None))
        if isinstance(entry, Commit) and (entry.step, None) not in self.may_repeat:
            agents = sorted(self._agents[entry.dealing, entry.step], key=lambda x: x.address)
            exact = [each for each in agents if (entry.step, each) not in self.may_repeat]
            counts = sum((self.slots[entry.step, each] for each in exact), Counter())
            again = [slot for slot, count in counts.items() if count > 1]
            require(not again, f"survivors computed slots {again} of step {entry.step} twice")
        super().reported(index, entry)

    def applied(self, worker, results):
        super().applied(worker, results)
        task, commit = worker.go.assignment, self._commits[worker.step]
        is_own = task.shared != () and not task.replayed and self.slots[task.step, worker.agent]
        voters = self._agents[commit.dealing, commit.step]
        require(not is_own or worker.agent in voters, f"{worker.address} applied its own sum")


class PlainWorker(Worker):
    _returned_at = _left_loop_at = None

    def _say(self, message, array=None):
        is_claim = isinstance(message, SlotClaim)
        super()._say(replace(message, settle=False) if is_claim else message, array)

    def _run(self, go):
        task, held, self._checksums, referee = go.assignment, [], {}, self.job.referee
        if self._returned_at == self.step:
            self.world.events["slots added after the body had returned"] += task.shared != ()
        # The agent cannot know that a body which has left its loop will contribute no more.
        is_between = self._left_loop_at == self.step != self._returned_at
        if task.proof is not None and task.shared:
            referee.unproven.add(self.step)
        is_spoilt = self._returned_at == self.step and self.step in referee.unproven  # Its sums.
        if is_between or is_spoilt or task.hashes or task.proof is not None:
            referee.may_repeat.add((self.step, self.agent))
        self._returned_at = None
        if task.action is Action.RUN:
            for slots in self._claims(go):
                if slots is None:
                    yield None
                    continue
                yield self.job.compute_s * len(slots) * self.agent.home.slowness
                referee.slots[self.step, self.agent].update(slots)
                for key in "seen", "back", "grad":
                    self._contribute(key, slots)
                held += slots
            self._left_loop_at = self.step
            for key in ["grad"] if held else ["grad", "seen", "back"]:
                yield from self._wait(key)
        self._body, self._returned_at = None, self.step
        referee.done(self)
        is_due = go.thorough or go.save or go.check or self._digests_step == self.step
        state = {"weights": checksum(self.state)} if is_due else {}
        layers = {} if self._names is None else {"the loop": LayerSettings(frozenset(), {})}
        findings = Findings(state, (), self._names, self._work_digests(task, held), layers=layers)
        self._say(Done(go.run, findings, 0, round(self.job.compute_s * len(held) * 1e6)))


class PlainAgent(Agent):
    def start(self, local_rank, rank, world_size):
        self.local_workers[local_rank] = PlainWorker(self, local_rank)


class PlainJob(Job):
    AGENT, REFEREE = PlainAgent, SlotReferee


def freeze(agent, duration_s):
    for process in agent, *agent.local_workers.values():
        process.pause(duration_s)


class Silences(JobFaults):
    TRIGGERS = ("Chunk", "Vote", "Contribution", "Directive", "Done")

    def __init__(self, job, budget):
        super().__init__(job, budget)
        kinds = ["freeze", "burst", "isolate", "stall_worker", "crash", "challenge"]
        self.kinds = ["freeze", "lose_vote", *self.random.sample(kinds, 3)]
        self.triggers = {name: chance / 20 for name, chance in self.triggers.items()}
        self.mean_gap_s *= 5
        self.world.loss /= 10
        self._voter = None

    def lose_vote(self, victim):
        self._voter = victim

    def _on_send(self, sender, recipient, message):
        if sender == self._voter and isinstance(message, Vote):
            self._voter, others = None, [each for each in self.addresses() if each != sender]
            links = [pair for each in others for pair in ((sender, each), (each, sender))]
            self.world.note("vote lost", sender)
            self.world.cut(links, self.long())
        super()._on_send(sender, recipient, message)

    def freeze(self, victim):
        if victim in self.job.homes:
            self.world.note("freeze", victim)
            freeze(self.world.processes[victim], self.long())

    def burst(self, _victim):
        for victim in self.random.sample(list(self.job.homes), 3):
            self.world.after(self.world.duration(), self.freeze, victim)

    def long(self):
        return self.random.uniform(0.3, 4)


def plain_program():
    """No contribution depends on a result."""

    def leaf(key, state, results, *place, leaf=program.leaf):
        return leaf(key, state, {"mix": np.float32([1])} if key == "back" else results, *place)

    return patch.object(program, "leaf", leaf)


def balancing(world, workers, policy, **options):
    def prepare(job):
        job.start = replace(job.start, balance=True)

    policy = replace(policy, audit=0, self_test=False)
    return PlainJob(world, workers=workers, policy=policy, prepare=prepare, **options)


def simulate(world):
    random = world.random
    workers = [random.choice([1, 1, 2, 3]) for _ in range(random.randint(3, 9))]
    policy = Policy(
        len(workers), machine_timeout_s=5, deadline_s=6, checkpoint_every_s=random.choice([3, 300])
    )
    dear_vectors = patch.object(grain, "_OF_EXCHANGE", 1e9 * (len(workers) % 2))
    with shrunk(random), plain_program(), dear_vectors:
        job = balancing(
            world,
            workers,
            policy,
            coordinators=random.choice([1, 3]),
            steps=30,
            slots=random.choice([7, 24, 40]),
            compute_s=random.choice([0.05, 0.2]),
            zones=random.choice([("",), ("",), "ab"]),
        )
        job.splits_grad = random.random() < 0.3
        job.homes["a1"].slowness = random.choice([1, 1.5])
        job.compute_alone_s = job.end * job.slots * job.compute_s * job.homes["a1"].slowness
        run_to_the_end(job, Silences)

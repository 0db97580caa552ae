"""The evaluation protocol, simulated: messages are lost, repeated and reordered, workers die, and
leaders change with entries on their way to the ledger. Every sum includes a clock's reading, so a
sum that is computed twice cannot pass for a stored one.
"""

from itertools import count
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from samestep.core import entries
from samestep.core.entries import Commit, Evaluation, Fork, Machine, StateSource, Timing, View
from samestep.core.messages.evaluation import Answer, Ask, Call, Wanted
from samestep.core.reduce.tree_sum import Value
from samestep.protocol.history import History
from samestep.protocol.leader.steps.evaluations import EvaluationScheduler
from samestep.protocol.leader.steps.stored_sums import MAX_RESULTS
from samestep.protocol.member.evaluations import EvaluationRelay
from samestep.protocol.member.worker import Worker

DEADLINE_S = 60.0


def by_the_book(values):
    while len(values) > 1:
        values = [sum(values[at + 1 : at + 2], values[at]) for at in range(0, len(values), 2)]
    return values[0]


def value(number):
    return Value("float32", (), False, np.float32(number).tobytes())


class Cluster:
    """A real scheduler and relays. `faults` scales the chance of each fault, and 0 means none."""

    def __init__(self, seed, machines, workers, faults=1.0):
        self.random, self.faults, self.time = Random(seed), faults, 0.0
        self.machines, self.workers, self.world_size = machines, workers, machines * workers
        self.ledger, self.queued, self.wire, self.inbox = [], [], [], []
        self.computed = self.leaders = 0
        self._ids = count(1)
        self.elect()
        self.launch()
        self.commit()

    # The scheduler's port.

    def date(self):
        return self.time

    def read(self, index):
        return entries.decode(self.ledger[index])

    def record(self, entry):
        self.queued.append(entry)

    def send(self, agent, message):
        if isinstance(message, Answer) and self.all_are_stored and not message.error:
            assert any(entries.encode(message.sums) in entry.sums for entry in self.committed()), (
                "a rank was given sums that the ledger lacks"
            )
        self.wire.append((agent, message))

    # What happens to the job.

    def committed(self):
        every = map(entries.decode, self.ledger)
        return [entry for entry in every if isinstance(entry, Evaluation)]

    def append(self, entry):
        self.ledger.append(entries.encode(entry))
        self.history.apply(len(self.ledger) - 1, entry)
        self.evaluations.learned(len(self.ledger) - 1, entry)

    def drain(self):
        while self.queued:
            self.append(self.queued.pop(0))

    def commit(self):
        self.drain()
        self.append(Commit(self.history.cursor, 1, 1, 0, 0, 0, None, b"", {}, Timing(), 0.0))
        self.drain()

    def elect(self):
        """A new leader knows only the ledger, which may lack the old one's last entry."""
        self.ledger += map(entries.encode, self.queued[: self.random.randint(0, 1)])
        payloads, self.ledger, self.queued = self.ledger, [], []
        self.history = History()
        self.evaluations = EvaluationScheduler(self, self.history)
        for payload in payloads:
            self.append(entries.decode(payload))
        self.leaders += 1

    def launch(self):
        """Every agent and every worker is new."""
        self.agents, self.inbox = {}, []
        for place in range(self.machines):
            agent = next(self._ids)
            workers = [Worker(at, place * self.workers + at) for at in range(self.workers)]
            port = SimpleNamespace(
                now=self.date,
                network=SimpleNamespace(to_leader=lambda ask: self.wire.append((None, ask))),
                workers=SimpleNamespace(
                    send=lambda at, reply, workers=workers: self.inbox.append((workers[at], reply))
                ),
            )
            self.agents[agent] = EvaluationRelay(port, SimpleNamespace(all=workers), agent), workers
        machines = tuple(Machine(agent, "", self.workers, "") for agent in self.agents)
        self.append(View(1, machines, 0, StateSource.CHECKPOINT, None, (), (), (), "", 0.0))

    def chance(self, probability):
        return self.random.random() < probability * self.faults

    def deliver(self):
        agent, message = self.wire.pop(self.random.randrange(len(self.wire)) if self.faults else 0)
        for _ in range(1 - self.chance(0.2) + self.chance(0.2)):
            if isinstance(message, Ask):
                self.evaluations.ask(message, self.time, DEADLINE_S)
            elif agent in self.agents:
                self.agents[agent][0].hear(message)

    def evaluate(
        self,
        function,
        *,
        tasks=None,
        in_pass=True,
        ranks=None,
        key=lambda rank: 7,
        code=lambda rank: 1,
        reads=lambda rank: rank % 2,
    ):
        """Each rank's answer. With `tasks` the call has a name. A rank that dies calls again."""
        step, answers, calls = self.history.cursor, {}, {}
        self.all_are_stored = bool(tasks) or self.world_size <= MAX_RESULTS
        evaluations = {
            worker.rank: (each, worker)
            for each, workers in self.agents.values()
            for worker in workers
        }
        for rank in evaluations if ranks is None else ranks:
            alone = None if tasks else rank
            function_is = code(rank), reads(rank), ("clock",)
            calls[rank] = Call(
                step, key(rank), in_pass, 1, self.world_size, alone, rank, *function_is
            )
        late = list(calls)
        self.random.shuffle(late)
        for tick in range(200_000):
            self.time += 0.05
            if self.chance(0.002):
                self.elect()
            if self.queued and self.random.random() < 0.1:
                self.append(self.queued.pop(0))
            if late and self.random.random() < 0.05:
                agent, worker = evaluations[late.pop()]
                agent.want(worker, Wanted(calls[worker.rank], tasks or 1))
            if tick % 20 == 0:
                for agent, _ in self.agents.values():
                    agent.repeat()
            for _ in range(min(len(self.wire), 4)):
                self.deliver()
            if self.inbox and self.random.random() < 0.5:
                worker, reply = self.inbox.pop(0)
                if isinstance(reply, Answer):
                    answer = reply.error or reply.sums
                    assert answers.setdefault(worker.rank, answer) == answer or reply.error
                elif self.chance(0.05):
                    worker.set_ask(None)
                    late.append(worker.rank)
                else:
                    self.computed += 1
                    sums = function(worker.rank, reply.task)
                    wanted = Wanted(calls[worker.rank], tasks or 1, reply.task, sums)
                    evaluations[worker.rank][0].want(worker, wanted)
            if len(answers) == len(calls):
                return answers
        pytest.fail("some ranks never got an answer")

    def timed(self, function):
        return lambda rank, task: {"x": value(function(rank, task)), "clock": value(self.time)}

    def replay(self, **options):
        """Evaluates in a new launch, under a new leader. Returns None if anything was computed."""
        self.elect()
        self.launch()
        before = self.computed
        answers = self.evaluate(self.timed(lambda rank, task: -1), **options)
        return answers if self.computed == before else None

    def replay_a_step(self, function, **options):
        """Like `replay`, once a commit has stored which functions' totals have matched."""
        self.faults = 0
        self.evaluate(function, **options)
        self.commit()
        self.elect()
        self.history.cursor -= 1
        self.launch()
        before, answers = self.computed, self.evaluate(lambda *_: {"x": value(-1)}, **options)
        return answers if self.computed == before else None


def small_cluster(seed):
    random = Random(seed)
    return Cluster(seed, machines=random.randint(1, 2), workers=random.randint(1, 4))


@pytest.mark.parametrize("seed", range(60))
def test_with_a_name_every_rank_and_every_replay_gets_the_fixed_trees_sum(seed):
    cluster, random = small_cluster(seed), Random(seed)
    tasks = random.randint(1, 40)
    leaves = [np.float32(random.gauss() * 10 ** random.randint(0, 6)) for _ in range(tasks)]
    answers = cluster.evaluate(cluster.timed(lambda rank, task: leaves[task]), tasks=tasks)
    assert answers[0]["x"] == value(by_the_book(leaves))
    assert all(sums == answers[0] for sums in answers.values())
    assert len(cluster.committed()) == 1
    cluster.elect()
    cluster.launch()
    assert cluster.evaluate(cluster.timed(lambda rank, task: leaves[task]), tasks=tasks) == answers
    function = cluster.timed(lambda rank, task: leaves[task])
    assert cluster.replay_a_step(function, tasks=tasks) == answers
    cluster = small_cluster(seed)
    alike = {"tasks": tasks, "reads": lambda rank: 1}
    answers = cluster.evaluate(cluster.timed(lambda rank, task: leaves[task]), **alike)
    assert cluster.replay(**alike) == answers


@pytest.mark.parametrize("seed", range(60))
def test_without_a_name_every_rank_gets_its_own_sums_and_a_replay_gets_them_back(seed):
    cluster = small_cluster(seed)
    answers = cluster.evaluate(cluster.timed(lambda rank, task: rank))
    assert all(sums["x"] == value(rank) for rank, sums in answers.items())
    assert cluster.replay() == answers


@pytest.mark.parametrize("seed", range(60))
def test_a_rank_is_never_taken_for_one_that_agreed_with_the_others(seed):
    cluster = Cluster(seed, machines=3, workers=4)

    def function(rank, task):
        return {"x": value(rank // 5)}

    cluster.evaluate(function, ranks=Random(seed).sample(range(12), 6))
    cluster.elect()
    cluster.launch()
    assert cluster.evaluate(function) == {rank: function(rank, 0) for rank in range(12)}


@pytest.mark.parametrize("seed", range(40))
def test_a_rank_that_differs_in_one_part_neither_adds_to_the_sums_nor_gets_them(seed):
    cluster = Cluster(seed, machines=2, workers=2)
    function = cluster.timed(lambda rank, task: 100 ** (rank % 2) if task == seed % 9 else 0)
    for _ in "first", "replay":
        answers = cluster.evaluate(function, tasks=9)
        refused = [rank for rank, answer in answers.items() if isinstance(answer, str)]
        assert refused and all("key 'x' differs between" in answers.pop(x) for x in refused)
        assert all(sums["x"] == value(100 ** (rank % 2)) for rank, sums in answers.items())
        cluster.elect()
        cluster.launch()


@pytest.mark.parametrize("seed", range(40))
def test_functions_with_other_code_and_other_reads_are_summed_apart_and_replayed(seed):
    cluster, options = Cluster(seed, machines=2, workers=3), {"tasks": 3, "code": lambda x: x % 3}
    function = cluster.timed(lambda rank, task: rank % 3)
    answers = cluster.evaluate(function, **options)
    assert [answers[rank]["x"] for rank in range(6)] == [value(0), value(3), value(6)] * 2
    assert cluster.replay_a_step(function, **options) == answers


@pytest.mark.parametrize("seed", range(40))
def test_functions_with_one_name_and_other_code_are_summed_apart(seed):
    cluster, options = Cluster(seed, machines=2, workers=3), {"tasks": 3, "code": lambda x: x % 3}
    options["reads"] = lambda rank: 1
    answers = cluster.evaluate(cluster.timed(lambda rank, task: rank % 3), **options)
    assert [answers[rank]["x"] for rank in range(6)] == [value(0), value(3), value(6)] * 2
    assert cluster.replay(**options) == answers


@pytest.mark.parametrize("seed", range(20))
def test_ranks_whose_functions_read_the_same_are_never_tested(seed):
    cluster = small_cluster(seed)
    cluster.faults = 0
    answers = cluster.evaluate(lambda rank, task: {"x": value(1)}, tasks=9, reads=lambda rank: 1)
    assert cluster.computed == 9 and all(each == {"x": value(9)} for each in answers.values())


def test_a_replay_repeats_no_total_that_has_matched():
    cluster = Cluster(0, machines=8, workers=8, faults=0)
    answers = cluster.evaluate(lambda rank, task: {"x": value(1)}, tasks=3)
    cluster.commit()
    assert cluster.computed == 6 and len(cluster.committed()) == 2
    cluster.history.cursor -= 1
    cluster.computed = 0
    cluster.launch()
    assert cluster.evaluate(None, tasks=3) == answers and not cluster.computed


def test_the_simulation_changes_leaders_in_the_middle_of_evaluations():
    clusters = [small_cluster(seed) for seed in range(20)]
    for cluster in clusters:
        cluster.evaluate(cluster.timed(lambda rank, task: 1), tasks=40)
    assert sum(cluster.leaders > 1 for cluster in clusters) >= 5


@pytest.mark.parametrize("ranks", [range(512), range(1, 512, 2)])
def test_ranks_that_agree_cost_two_entries_and_replay_without_computing(ranks):
    cluster = Cluster(0, machines=64, workers=8, faults=0)
    answers = cluster.evaluate(lambda rank, task: {"x": value(1)}, ranks=ranks)
    cluster.commit()
    assert len(cluster.committed()) == 2
    cluster.history.cursor -= 1  # A replay is at the earlier step.
    cluster.launch()
    assert cluster.evaluate(None, ranks=ranks) == answers


@pytest.mark.parametrize("key", [lambda rank: 7, lambda rank: rank])
def test_ranks_that_all_differ_cost_a_bounded_number_of_entries(key):
    cluster = Cluster(0, machines=64, workers=8, faults=0)
    answers = cluster.evaluate(lambda rank, task: {"x": value(rank)}, key=key)
    cluster.commit()
    assert answers == {rank: {"x": value(rank)} for rank in range(512)}
    assert 0 < len(cluster.committed()) <= MAX_RESULTS


@pytest.mark.parametrize("tasks", [None, 3])
@pytest.mark.parametrize(("in_pass", "then"), [(False, None), (True, Fork("parent", 1, (), 0.0))])
@pytest.mark.parametrize("kinds", [1, 2])
def test_sums_that_are_no_part_of_the_history_last_for_one_launch(tasks, in_pass, then, kinds):
    cluster = Cluster(0, machines=1, workers=2)
    options = {"tasks": tasks, "in_pass": in_pass, "reads": lambda rank: rank % kinds}
    function = cluster.timed(lambda rank, task: 1)
    first = cluster.evaluate(function, **options)
    if then:
        cluster.append(then)
    cluster.elect()
    # A new leader may not know that the second total has matched. Its clock would be a later one.
    assert cluster.evaluate(function if tasks and kinds > 1 else None, **options) == first
    cluster.launch()
    second = cluster.evaluate(cluster.timed(lambda rank, task: 2), **options)
    assert [sums["x"] for sums in second.values()] == [value(2 * (tasks or 1))] * 2

"""Under faults, a worker that asks for the first state gets an answer, and never another state."""

from collections import Counter

import pytest

from samestep.core.messages.workers import Admit, FirstState, FirstWanted, Unhurried
from samestep.core.reduce.arithmetic import checksum
from samestep.protocol.member import first_state
from samestep.protocol.member.blocks.swarm import Swarm
from samestep.protocol.member.first_state import FirstStates

from .job import simulate
from .planted import plant
from .worker import Worker
from .world import Violation, World, require

pytestmark = pytest.mark.slow


@pytest.fixture
def answers(monkeypatch):
    """Makes each later worker ask. Counts the answers by whether they had the state."""
    plain, counts = Worker.hear, Counter()

    def hear(worker, message, data):
        if isinstance(message, FirstState):
            require(data is None or checksum(data) == worker.wanted, "another first state came")
            counts[data is not None] += 1
            worker._work(0, worker._say, Unhurried(False))
            return
        plain(worker, message, data)
        if isinstance(message, Admit) and message.step and message.past.first_checkpoint:
            worker._busy, worker.wanted = True, message.past.first_checkpoint
            worker._say(Unhurried(True))
            worker._say(FirstWanted())

    monkeypatch.setattr(Worker, "hear", hear)
    return counts


def run_seeds():
    for seed in range(40):
        simulate(World(seed))


def test_each_worker_that_asks_for_the_first_state_is_answered(answers):
    run_seeds()
    assert answers[True] > answers[False]


def test_a_request_that_is_forgotten_is_caught(answers):
    with plant(FirstStates.want, "self._waiting.append(worker)", "pass"), pytest.raises(Violation):
        run_seeds()


def test_a_machine_that_says_nothing_of_its_damaged_copy_is_given_up(answers, monkeypatch):
    monkeypatch.setattr(first_state, "PATIENCE_S", 10.0)
    monkeypatch.setattr(Swarm, "withdraw", lambda *_: None)
    run_seeds()
    assert answers[False]

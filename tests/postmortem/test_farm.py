"""The farm and the agents' errands, over a network that loses, repeats and reorders."""

from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from samestep.core.evaluation import Answer, Ask, Value, Wanted
from samestep.protocol.crew import Seat
from samestep.protocol.farm import Errands, Farm


def by_the_book(values):
    while len(values) > 1:
        values = [sum(values[at + 1 : at + 2], values[at]) for at in range(0, len(values), 2)]
    return values[0]


@pytest.mark.parametrize("seed", range(60))
def test_every_survivor_gets_the_fixed_trees_sum(seed):
    random = Random(seed)
    tasks = random.randint(1, 40)
    leaves = [np.float32(random.gauss() * 10 ** random.randint(0, 6)) for _ in range(tasks)]
    wire, inbox, answers = [], [], {}
    seats = [Seat(index, index) for index in range(random.randint(1, 6))]
    port = SimpleNamespace(
        network=SimpleNamespace(to_leader=wire.append),
        workers=SimpleNamespace(send=lambda seat, reply: inbox.append((seat, reply))),
    )
    errands = Errands(port, SimpleNamespace(seats=seats), agent=1)
    late, dead, farm = list(seats), set(), None
    for tick in range(100_000):
        if farm is None or random.random() < 0.001:
            farm = Farm(lambda _, reply: wire.append(reply))
        if late and random.random() < 0.05:
            errands.want(late.pop(), Wanted(7, tasks))
        if tick % 20 == 0:
            errands.repeat()
        if wire:
            message = wire.pop(random.randrange(len(wire)))
            for _ in range(random.choice([0, 1, 1, 1, 2])):
                farm.ask(message, tick / 20) if isinstance(message, Ask) else errands.hear(message)
        if inbox and random.random() < 0.5:
            index, reply = inbox.pop(0)
            if isinstance(reply, Answer):
                answers[index] = reply.sums["x"].data
            elif index and random.random() < 0.05:
                dead.add(index)
                seats[index] = Seat(index, index)
            else:
                sums = {"x": Value("float32", (), False, leaves[reply.task].tobytes())}
                errands.want(seats[index], Wanted(7, tasks, reply.task, sums))
        if len(answers.keys() | dead) == len(seats):
            break
    assert len(answers.keys() | dead) == len(seats)
    assert set(answers.values()) == {by_the_book(leaves).tobytes()}

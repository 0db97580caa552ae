"""Word of a withheld slot reaches every machine, in whatever order the messages come."""

import random

import pytest

from samestep.protocol.member.shards.withholding import Withholders


class Machines:
    def __init__(self, count, seed):
        self.random, self.messages = random.Random(seed), []
        self.all = [Withholders(place, count, self._sender(place)) for place in range(count)]

    def _sender(self, place):
        return lambda to, changes: self.messages.append((to, place, changes))

    def deliver(self, most=10**6):
        """In any order, and some twice."""
        while self.messages and (most := most - 1) >= 0:
            to, *message = self.messages[at := self.random.randrange(len(self.messages))]
            if self.random.random() < 0.8:
                del self.messages[at]
            self.all[to].hear(*message)


@pytest.mark.parametrize("count", [1, 2, 32, 33, 70])
def test_nobody_hears_that_all_have_the_state_until_the_last_has(count):
    for last in {0, count // 2, count - 1}:
        machines = Machines(count, last)
        for each in machines.all[:last] + machines.all[last + 1 :]:
            each.note_own(withholds=False)
        machines.deliver()
        assert not any(each.all_have_state for each in machines.all)
        machines.all[last].note_own(withholds=False)
        machines.deliver()
        assert all(each.all_have_state for each in machines.all)


@pytest.mark.parametrize("count", [1, 3, 33, 70])
@pytest.mark.parametrize("seed", range(3))
def test_all_come_to_know_whether_any_withholds(count, seed):
    machines, withholding = Machines(count, seed), set()
    for each in machines.all:
        each.note_own(withholds=False)
    for _ in range(30):
        for _ in range(machines.random.choice([1, 2, 4])):
            place = machines.random.choice([*withholding] * count + [*range(count)])
            withholding ^= {place}
            machines.all[place].note_own(withholds=place in withholding)
            machines.deliver(machines.random.randrange(count + 1))
        machines.deliver()
        assert {each.are_any for each in machines.all} == {bool(withholding)}

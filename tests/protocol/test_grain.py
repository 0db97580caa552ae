"""How many slots the leader deals at a time."""

import pytest

from samestep.core.entries import Machine
from samestep.protocol.leader.steps.pace.grain import Grain

MACHINES = [Machine(at, "", 4, "") for at in range(15)]


def learnt(*exchanges_s):
    grain = Grain()
    for exchange_s in exchanges_s:
        grain.learn([1.6] * 15, exchange_s, 240)  # A slot takes 0.1 s.
    return grain


@pytest.mark.parametrize(("exchange_s", "size"), [(0.01, 1), (0.5, 2), (1.5, 4), (100, 8)])
def test_a_lot_grows_with_a_vectors_time_up_to_half_a_share(exchange_s, size):
    assert learnt(exchange_s).of(240, MACHINES) == size


def test_slots_are_single_until_most_steps_say_otherwise():
    assert learnt().of(240, MACHINES) == learnt(100, 0.01).of(240, MACHINES) == 1


def test_the_least_machine_bounds_a_lot():
    assert learnt(100).of(240, [*MACHINES[1:], Machine(0, "", 1, "")]) == 2

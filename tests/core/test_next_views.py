from random import Random

import pytest
from msgspec.structs import replace

from samestep.core.entries import (
    Finish,
    Machine,
    NextView,
    Policy,
    StateSource,
    View,
    decode,
    encode,
)
from samestep.core.errors import DataError
from samestep.core.next_views import shortened, whole, with_whole_views


def view(number, ids, **more):
    machines = tuple(Machine(each, f"host{each}:1", 1, f"host{each}:/") for each in ids)
    more = {"policy": Policy(9), "shared": "/shared"} | more
    return View(number, machines, number, StateSource.LIVE, None, (), (), (), "why", 1.0, **more)


def test_any_views_come_back_from_their_differences():
    random, views, stored = Random(0), [], []
    for number in range(1, 300):
        ids = random.sample(range(12), random.randint(1, 12))
        ids = sorted(ids) if number % 3 else ids
        views.append(view(number, ids, shared=random.choice(["/a"] * 9 + ["/b"])))
        stored.append(encode(shortened(views[-2] if number > 1 else None, views[-1])))
    read = [each for payload in stored for each in (decode(payload), Finish(0))]
    assert sum(isinstance(each, NextView) for each in read) > 150
    assert list(with_whole_views(read))[::2] == views


def test_a_difference_is_as_long_at_any_width():
    def size(machines):
        return len(
            encode(shortened(view(1, range(machines)), view(2, [5000, *range(1, machines)])))
        )

    assert size(3) == size(1000)


@pytest.mark.parametrize("second", [view(2, [3, 4]), view(2, [1, 2], policy=Policy(2))])
def test_a_view_with_other_agents_or_options_stays_whole(second):
    assert shortened(view(1, [1, 2]), second) is second


def test_a_difference_is_not_applied_to_another_view():
    change = shortened(last := view(1, [1, 2]), view(2, [1]))
    for other in None, replace(last, number=2):
        with pytest.raises(DataError, match="lacks the view before view 2"):
            whole(other, change)

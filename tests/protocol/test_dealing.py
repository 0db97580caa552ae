"""The dealer and the counts, against workers and machines of known speeds."""

import heapq
import random

import numpy as np
import pytest

from samestep.core.reduce import tree
from samestep.protocol.layout import aligned_slots
from samestep.protocol.leader.pace import best_counts
from samestep.protocol.member.dealer import Dealer


def play(dealer, slots, costs, began=0.0):
    """One step. Returns each worker's slots, and how long the last took."""
    dealer.deal(slots, {}, ())
    done, ready, end = [[] for _ in costs], [(began, worker) for worker in range(len(costs))], began
    while ready:
        now, worker = heapq.heappop(ready)
        spans, last = dealer.claim(worker, now)
        done[worker] += [slot for span in spans for slot in range(*span)]
        now += tree.size(spans) * costs[worker]
        end = max(end, now)
        if not last:
            heapq.heappush(ready, (now, worker))
    return done, end - began


@pytest.mark.parametrize("seed", range(50))
def test_each_slot_is_dealt_once_and_each_worker_gets_one(seed):
    draw = random.Random(seed)
    costs = [draw.choice([1, 1, 4, 50]) for _ in range(draw.randint(1, 9))]
    slots = aligned_slots([draw.randint(0, 70), 13])[0]
    dealer = Dealer(len(costs))
    for step in range(5):
        done, _ = play(dealer, slots, costs, 1e4 * step)
        assert sorted(sum(done, [])) == [slot for span in slots for slot in range(*span)]  # noqa: RUF017
        assert sum(map(bool, done)) == min(len(costs), tree.size(slots))


@pytest.mark.parametrize("slots", [32, 64, 256])
def test_a_slow_worker_costs_little_more_than_its_lost_speed(slots):
    costs, dealer = [1, 1, 4, 1, 1, 1, 1, 1], Dealer(8)
    took = [play(dealer, ((0, slots),), costs, 1e4 * step)[1] for step in range(10)]
    assert took[-1] <= np.ceil(slots / 7.25)


@pytest.mark.parametrize("counts", [[8, 8, 8], [9, 8, 4, 11], [0, 1, 7], [6] * 5])
def test_a_machine_has_a_subtree_for_each_binary_digit_at_most(counts):
    table, total = aligned_slots(counts), sum(counts)
    assert tree.joined(span for spans in table for span in spans) == ((0, total),)
    for spans, count in zip(table, counts, strict=True):
        assert tree.size(spans) == count
        assert len(tree.cover_all(spans, total)) <= count.bit_count()


def test_slots_move_only_where_the_extra_vectors_pay():
    costs = np.array([1.0] * 7 + [2.0]), np.ones(8, int)
    assert sorted(best_counts(*costs, 0.5, 64).tolist()) == [4, 8, 8, 8, 9, 9, 9, 9]
    assert {count.bit_count() for count in best_counts(*costs, 20.0, 64).tolist()} == {1}

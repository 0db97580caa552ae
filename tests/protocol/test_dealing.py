"""The dealer and the counts, against workers and machines of known speeds."""

import heapq
import random

import numpy as np
import pytest

from samestep.core.entries import Machine
from samestep.core.reduce import tree
from samestep.core.reduce.teams import FEW_HOPS
from samestep.protocol.leader.steps.pace.counts import Forecast
from samestep.protocol.member.dealer import Dealer
from samestep.protocol.shared_slots import shared_slots


def aligned_slots(counts):
    machines = [Machine(at, "", 1, "") for at in range(len(counts))]
    return shared_slots(sum(counts), machines, counts, (), FEW_HOPS)


def play(dealer, slots, costs, began=0.0, cores=0):
    """One step. Returns each worker's slots, and how long the last took."""
    dealer.deal(slots, {}, (), cores)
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


@pytest.mark.parametrize(
    ("slots", "held"),
    [(3, [1] * 3), (8, [1] * 8), (9, [1, 2, 2, 2, 2]), (12, [2] * 6), (32, [4] * 8)],
)
def test_workers_that_outnumber_the_cores_work_in_rounds_of_one_size(slots, held):
    done, _ = play(Dealer(8), ((0, slots),), [1] * 8, cores=4)
    assert sorted(len(each) for each in done if each) == held


def test_slots_move_only_where_the_extra_vectors_pay():
    machines, round_s = [Machine(at, "", 1, "") for at in range(8)], np.array([1.0] * 7 + [2.0])
    cheap, dear = (
        Forecast(machines, round_s, send_s, 0.01).best_counts(64) for send_s in (0.5, 20)
    )
    assert sorted(cheap.tolist()) == [4, 8, 8, 8, 9, 9, 9, 9]
    assert {count.bit_count() for count in dear.tolist()} <= {0, 1}


def test_the_least_busy_machines_take_a_followers_odd_slots():
    machines, loads = [Machine(at, "", 8, "") for at in range(16)], bytes(range(100, 84, -1))
    table = shared_slots(128, machines, (), (0,), FEW_HOPS, loads)
    assert [tree.size(spans) for spans in table] == [8] * 7 + [9] * 8


def test_a_slow_machine_covers_only_in_proportion_to_its_own_slots():
    machines = [Machine(at, "", 1, "") for at in range(4)]
    table = shared_slots(130, machines, (40, 40, 10, 40), (0,), FEW_HOPS)
    assert [tree.size(spans) for spans in table] == [58, 15, 57]


def test_claims_are_whole_shares_only_while_the_slots_times_are_steady():
    dealer, draw = Dealer(8), random.Random(0)

    def first_claim(spread):
        for step in range(10):
            play(dealer, ((0, 64),), [draw.lognormvariate(0, spread) for _ in range(8)], 1e4 * step)
        dealer.deal(((0, 64),), {}, ())
        return min(tree.size(dealer.claim(worker, 0)[0]) for worker in range(8))

    assert first_claim(0.01) == 8
    assert first_claim(0.5) <= 4


def test_a_worker_that_turns_slow_with_a_whole_share_in_hand_is_relieved():
    dealer = Dealer(8)
    for costs in [1] * 8, [1] * 7 + [4]:
        took = [play(dealer, ((0, 64),), costs, 1e4 * step)[1] for step in range(10)]
    assert took[-1] == 9

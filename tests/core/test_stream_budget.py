"""The deal of a sharded job's slots, and the memory that it is chosen for."""

import random

import ml_dtypes
import numpy as np
import pytest

from samestep.core.blocks import BLOCK_BYTES
from samestep.core.entries import Footprint, Machine, Policy, Sharding, StateSource, Stock, View
from samestep.core.reduce import tree
from samestep.core.reduce.arithmetic import DTYPE_CODES
from samestep.core.reduce.spec import Spec
from samestep.core.shards.budget import Sizes, plan
from samestep.core.shards.placement import holders, place
from samestep.core.shards.turns import in_turns
from samestep.protocol.layout import MachineLayout
from samestep.protocol.member.dealer import Dealer
from samestep.protocol.member.shards.sums import IN_FLIGHT_BYTES
from samestep.protocol.shared_slots import _in_proportion
from samestep.transport.memory import Pool, region_of
from samestep.worker.body.subtrees import Subtrees

BFLOAT16 = np.dtype(ml_dtypes.bfloat16)
LENGTHS, MEMORY = (1_600_000_000 // 760,) * 760, int(15.68 * 2**30)


def sizes_of(length, *, rounds):
    return Sizes.of(Sharding(1, (length,), bytes([DTYPE_CODES[BFLOAT16]]), 3, rounds))


def test_each_machine_gets_its_count_in_the_fewest_subtrees():
    draws = random.Random(0)
    for _ in range(2000):
        counts = [draws.randrange(40) for _ in range(draws.randint(1, 9))]
        width, slots = 1 << draws.randrange(7), sum(counts)
        dealt = in_turns(counts, width)
        assert list(map(tree.size, dealt)) == counts
        assert tree.joined(x for spans in dealt for x in spans) == tree.joined([(0, slots)])
        for spans, count in zip(dealt, counts, strict=True):
            fewest = count // width + (count % width).bit_count()
            assert len(tree.cover_all(spans, slots, width)) <= fewest


@pytest.mark.parametrize("machines", range(15, 33))
def test_the_small_subtrees_come_first_and_neighbours_end_together(machines):
    dealt = in_turns(_in_proportion(288, [1] * machines), 4)
    ends = {}
    for spans in dealt:
        blocks = tree.cover_all(spans, 288, 4)
        ends |= {block: tree.size(blocks[: at + 1]) for at, block in enumerate(blocks)}
    times = [ends[block] for block in sorted(ends)]
    assert all(max(times[: at + 1]) <= time + 1 for at, time in enumerate(times))
    assert all(spans[-1][1] - spans[-1][0] >= 4 for spans in dealt)


@pytest.mark.parametrize("rounds", [False, True])
@pytest.mark.parametrize("width", [1, 2, 4, 8, 16])
def test_a_stack_is_what_a_worker_really_takes(width, rounds):
    pieces, length, pool, regions = 32, 1 << 13, Pool(), {}

    def allocate(size, allocate=pool.allocate):
        memory = allocate(size)
        regions[region_of(memory).id] = size
        return memory

    pool.allocate, sent = allocate, []
    spec = Spec("", "", "sum", "bfloat16", (length,), False, (), 0, 64, piece=0)
    sums = [
        Subtrees(spec, ((0, width),), pool, lambda *x: sent.append(x), rounds=rounds)
        for _ in range(pieces)
    ]
    for slot in range(width):
        for each in sums:
            each.add(slot, np.ones(length, BFLOAT16), None)
        stack = sizes_of(pieces * length, rounds=rounds).stack(slot + 1)
        assert sum(regions.values()) == pytest.approx(stack, rel=0.05)
    assert len(sent) == pieces


def large_target(pool, placement, stock=(), *, rounds=True):
    """Its budget, and all that the fullest machine may then hold beside the program's own."""
    sharding = Sharding(1, LENGTHS, bytes([DTYPE_CODES[BFLOAT16]] * len(LENGTHS)), 3, rounds)
    sizes = Sizes.of(sharding)
    footprint = Footprint(sizes.leaf, 6 * sizes.leaf, *sizes, 6 * sizes.leaf)
    budget = plan(sharding, footprint, placement, stock, tuple(pool), 288, balance=True)
    has = {x: set() for x in pool} | {x.machine: set(x.pieces) for x in stock if x.machine in pool}
    for piece, places in enumerate(holders(placement)):
        for each in places:
            has[pool[each]].add(piece)
    pieces = max(map(len, has.values())) * footprint.state / len(LENGTHS)
    assert budget.errands >= sizes.leaf / len(pool) + 3 * budget.batch + 8 * BLOCK_BYTES - 1
    accounts = budget.sending + budget.owning + budget.errands
    return budget, sizes.leaf + pieces + accounts + 2 * IN_FLIGHT_BYTES


@pytest.mark.parametrize("rounds", [False, True])
def test_the_large_target_fits_at_every_size(rounds):
    memory = int(15.6 * 2**30)  # A little less than its machines have.
    for machines in range(15, 33):
        pool = [Machine(at, "", 1, "", memory=memory) for at in range(machines)]
        budget, held = large_target(pool, place(dict(enumerate(pool)), 3, LENGTHS), rounds=rounds)
        assert held < memory - 2 * 2**30
        assert budget.width == 4 or not rounds or machines < 22


def test_the_fullest_machine_of_the_large_target_has_room_through_churn_and_saves():
    """Each change is planned for in its first step, when the pieces that leave are still there."""
    draws, pool, before, had, widths = random.Random(0), [], None, {}, set()
    for turn, size in enumerate([15, 32, 31, 25, 26, 15, 16, 24, 23, 22, 30, 20, 32, 32]):
        pool = draws.sample(pool, min(size, len(pool)))
        pool += [Machine(100 * turn + x, "", 1, "", memory=MEMORY) for x in range(size - len(pool))]
        placement = place(dict(enumerate(pool)), 3, LENGTHS, before, had)
        stock = tuple(Stock(x, tuple(pieces)) for x, pieces in had.items())
        budget, held = large_target(pool, placement, stock)
        assert held <= MEMORY * 5 / 6 + 9
        assert held + budget.kept <= MEMORY * 8 / 9 + 9
        assert budget.kept > 700 << 20  # The embedding's gradient, and those of a few layers.
        before, had = (placement, pool), {x: set() for x in pool}
        for piece, places in enumerate(holders(placement)):
            for each in places:
                had[pool[each]].add(piece)
        widths.add(budget.width)
    assert widths == {2, 4}


@pytest.mark.parametrize("workers", [1, 2, 3])
@pytest.mark.parametrize("survivor", [0, 5])
def test_ranks_take_turns_while_a_survivor_waits(workers, survivor):
    machines = tuple(Machine(at, "", workers, "") for at in range(15))
    view = View(1, machines, 1, StateSource.CHECKPOINT, None, (), (), (), "", 0.0, 0, Policy(15))
    layouts = [MachineLayout(view, at, 288, survivor=survivor, width=4) for at in range(15)]
    by_rank = [spans for each in layouts for spans in each.slots_by_local_rank]
    assert sorted(x for spans in by_rank for span in spans for x in range(*span)) == [*range(288)]
    assert not by_rank[survivor]
    sizes = [b - a for spans in by_rank for a, b in tree.cover_all(spans, 288)]
    assert max(sizes) <= 2 * (4 // workers)  # The survivor's neighbour may have two turns in a row.


@pytest.mark.parametrize("workers", [1, 2, 3, 4])
def test_a_machines_workers_claim_its_slots_in_order(workers):
    draws, dealer, slots = random.Random(workers), Dealer(workers), ((3, 4), (16, 24), (40, 56))
    dealer.deal(slots, {}, (), width=8)
    claimed, going = [], list(range(workers))
    for now in range(100):
        if going:
            worker = going[now] if now < workers else draws.choice(going)
            spans, is_last = dealer.claim(worker, now)
            assert tree.size(spans) <= 8 // workers
            claimed += (slot for span in spans for slot in range(*span))
            going = [each for each in going if each != worker or not is_last]
    assert claimed == [slot for span in slots for slot in range(*span)]

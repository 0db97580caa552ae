"""The cut of sharded state, its placement, and the order of its norm."""

import math
import random
import sys
from collections import Counter, defaultdict
from contextlib import contextmanager
from itertools import count

import ml_dtypes
import numpy as np
import pytest

from samestep.core.entries import Machine, digest_of, encode
from samestep.core.shards.cut import LONGEST, Tensor, cut, length
from samestep.core.shards.norm import norm, sum_of_squares
from samestep.core.shards.placement import holders, place

_ids = count()
LARGE_MODEL = [
    *(Tensor(name, "bfloat16", (128_256, 2048), False) for name in ("in", "out")),
    *(
        Tensor(f"{layer}.{index}", "bfloat16", shape, False)
        for layer in range(22)
        for index, shape in enumerate([(2048,), (8192, 2048), (2048,), (16_384, 2048)])
    ),
]
LENGTHS = [length(piece) for piece in cut(LARGE_MODEL)]


def machines(number, zones=("",)):
    return [
        Machine(next(_ids), "", 1, "", zones[at * len(zones) // number]) for at in range(number)
    ]


def stock_of(placement, pool):
    stock = defaultdict(set)
    for piece, places in enumerate(holders(placement)):
        for each in places:
            stock[pool[each]].add(piece)
    return stock


def owned(placement, lengths):
    loads = Counter()
    for size, places in zip(lengths, holders(placement), strict=True):
        loads[places[0]] += size
    return loads


def weight(pieces):
    return sum(LENGTHS[piece] for piece in pieces)


@pytest.mark.parametrize("seed", range(30))
def test_each_element_lies_in_one_piece(seed):
    draw = random.Random(seed)
    tensors = [
        Tensor(str(n), draw.choice("ab"), (int(10 ** draw.uniform(-1, 7.5)),), draw.random() < 0.2)
        for n in range(draw.randint(1, 60))
    ]
    pieces, found = cut(tensors), defaultdict(list)
    for piece in pieces:
        assert len({tensors[each.tensor].dtype for each in piece}) == 1
        assert [x.offset for x in piece] == [0, *(x.in_piece.stop for x in piece[:-1])]
        assert length(piece) <= LONGEST or (len(piece) == 1 and tensors[piece[0].tensor].whole)
        for each in piece:
            found[each.tensor].append(each)
    for index, tensor in enumerate(tensors):
        segments = sorted(found[index])
        assert [0, *(x.stop for x in segments)] == [*(x.start for x in segments), tensor.size]
        assert all(each.start % 16_384 == 0 for each in segments)
        assert len(segments) <= 1 or not tensor.whole


def test_the_cut_never_changes():
    small = [Tensor(str(n), "ab"[n % 2], (7**n,), n == 6) for n in range(9)]
    pinned = (779, 4316755329615170805, 7616120845581070498)
    assert (len(LENGTHS), digest_of(cut(LARGE_MODEL)), digest_of(cut(small))) == pinned


@pytest.mark.parametrize("seed", range(40))
def test_every_piece_has_its_copies_and_the_load_is_even(seed):
    draw = random.Random(seed)
    lengths = [draw.choice([100, 100, 100, draw.randint(1, 100)]) for _ in range(200)] + [900]
    zones, before, stock = draw.choice([("",), "ab", "abc"]), None, None
    pool = machines(draw.randint(1, 20), zones)
    for _ in range(8):
        copies = draw.choice([3, 3, 3, 1, 2])
        placement = place(dict(enumerate(pool)), copies, lengths, before, stock)
        loads, held = owned(placement, lengths), Counter()
        for size, places in zip(lengths, holders(placement), strict=True):
            assert len(set(places)) == len(places) == min(copies, len(pool))
            assert loads[places[0]] <= min(loads[each] for each in places) + size
            held.update(dict.fromkeys(places, size))
        even, first = sum(lengths) / len(pool), place(dict(enumerate(pool)), copies, lengths)
        assert max(owned(first, lengths).values()) <= max(even + 100, 900)
        share = 1.2 * even  # Only a placement that was mended may be so uneven.
        assert max(loads.values()) <= max(share + 100, 900)
        assert max(held.values()) <= math.ceil(share * min(copies, len(pool)))
        before, stock = (placement, pool), stock_of(placement, pool)
        assert place(dict(enumerate(pool)), copies, lengths, before, stock) == placement
        pool = draw.sample(pool, draw.randint(1, len(pool))) + machines(draw.randint(0, 6), zones)


def test_machines_that_go_back_to_a_checkpoint_sit_in_circles_again():
    old = machines(29)
    before, pool = (place(dict(enumerate(old)), 3, LENGTHS), old), old[::2]
    placement = place(dict(enumerate(pool)), 3, LENGTHS, before, {old[0]: ()})
    assert len(set(map(frozenset, holders(placement)))) == 5
    assert max(map(weight, stock_of(placement, pool).values())) < 1.02 * sum(LENGTHS) / 5


@pytest.mark.parametrize("size", range(22, 28))
@pytest.mark.parametrize(
    ("gone", "come", "most"), [(1, 1, 1), (0, 8, 1.2), (12, 0, 1.2), (1, 0, 1.1), (0, 1, 1.1)]
)
def test_a_change_moves_little_more_than_it_must(size, gone, come, most):
    old = machines(size)
    first = place(dict(enumerate(old)), 3, LENGTHS)
    had, lost = stock_of(first, old), random.Random(size).sample(old, gone)
    pool = [each for each in old if each not in lost] + (new := machines(come))
    has = stock_of(place(dict(enumerate(pool)), 3, LENGTHS, (first, old), had), pool)
    least = max(sum(weight(had[x]) for x in lost), sum(weight(has[x]) for x in new))
    assert sum(weight(has[each] - had[each]) for each in pool) <= most * least


@pytest.mark.parametrize(("zones", "copies"), [("ab", 2), ("ab", 3), ("abc", 3)])
@pytest.mark.parametrize("size", [2, 5, 7, 8])
def test_no_zone_has_all_copies_of_a_piece(zones, copies, size):
    pool, before = [], None
    for zone in zones:  # The job grows by one zone after another.
        pool = pool + machines(size, zone)
        before = place(dict(enumerate(pool)), copies, LENGTHS, before), pool
    spans = {len({pool[each].zone for each in places}) for places in holders(before[0])}
    assert spans == {len(zones)}


def test_copysets_are_few_and_the_ledger_has_a_byte_for_each_piece():
    placement = place(dict(enumerate(machines(32))), 3, LENGTHS)
    assert len(set(map(frozenset, holders(placement)))) == 9 + 5
    assert len(encode(placement)) < len(LENGTHS) + 200


@pytest.mark.parametrize("zones", ["a", "ab"])
def test_long_churn_leaves_few_copysets_and_moves_little(zones):
    draw, pool, before, had = random.Random(7), machines(26, zones), None, {}
    moved = least = 0
    for _ in range(60):
        before = place(dict(enumerate(pool)), 3, LENGTHS, before, had), pool
        has, sets = stock_of(*before), set(map(frozenset, holders(before[0])))
        assert len(sets) <= 1.25 * len(pool)
        assert all(len({pool[each].zone for each in places}) == len(zones) for places in sets)
        for one in has.keys() ^ had.keys() if had else ():
            least += weight(has.get(one) or had[one])
            moved += sum(weight(has[each] - had.get(each, set())) for each in pool)
        had, fewest = dict(has), min(zones, key=[each.zone for each in pool].count)
        goes = len(pool) == 32 or (len(pool) > 22 and draw.random() < 0.5)
        pool = draw.sample(pool, len(pool) - 1) if goes else pool + machines(1, fewest)
    assert moved <= 1.25 * least


@pytest.mark.parametrize("seed", range(12))
def test_a_machine_that_gives_pieces_to_a_newcomer_needs_no_more_room_for_the_move(seed):
    draw, pool, before, had = random.Random(seed), [], None, {}
    for size in 32, 26, 15, 16:
        pool = draw.sample(pool, min(size, len(pool))) + machines(size - len(pool))
        before = place(dict(enumerate(pool)), 3, [1] * 760, before, had), pool
        has = stock_of(*before)
        assert max(len(has[x] | had.get(x, set())) for x in pool) <= 1.2 * 3 * 760 / 15
        had = has


@contextmanager
def at_most_lines(limit):
    lines, before = count(), sys.gettrace()

    def trace(*_):
        assert next(lines) < limit, "too much work"
        return trace

    sys.settrace(trace)
    try:
        yield
    finally:
        sys.settrace(before)


@pytest.mark.parametrize("lengths", [LENGTHS, LENGTHS[:128]], ids=["many", "few"])
@pytest.mark.parametrize(
    ("size", "gone", "come", "zones"),
    [(1000, 1, 0, "a"), (1000, 500, 0, "abc"), (1000, 900, 900, "ab"), (100, 0, 900, "abc")],
)
def test_the_work_grows_with_the_machines_and_not_with_their_pairs(
    lengths, size, gone, come, zones
):
    old = machines(size, zones)
    first = place(dict(enumerate(old)), 3, lengths)
    pool = random.Random(gone).sample(old, size - gone) + machines(come, zones)
    had = stock_of(first, old)
    with at_most_lines(3000 * (len(pool) + len(lengths))):
        placement = place(dict(enumerate(pool)), 3, lengths, (first, old), had)
    assert {len(set(places)) for places in holders(placement)} == {3}


def by_pairs(values):
    while len(values) > 1:
        values = [sum(values[at + 1 : at + 2], values[at]) for at in range(0, len(values), 2)]
    return values[0]


@pytest.mark.parametrize("dtype", [np.float64, np.float32, ml_dtypes.bfloat16])
def test_the_norm_has_its_documented_order(dtype):
    draws, squares = np.random.default_rng(1), []
    pieces = [draws.lognormal(0, 3, size).astype(dtype) for size in (1, 77, 16_384, 50_001, 9)]
    for piece in pieces:
        lanes = [0.0] * min(len(piece), 16_384)
        for index, value in enumerate(map(float, piece)):
            lanes[index % 16_384] += value * value
        squares.append(by_pairs(lanes))
    assert [sum_of_squares(piece) for piece in pieces] == squares
    assert norm(np.array(squares)) == math.sqrt(by_pairs(squares))


def test_a_norm_that_is_not_finite_has_one_form():
    assert norm(np.array([sum_of_squares(np.array([1e200])), 1.0])) == math.inf
    assert np.float64(norm(np.array([-np.nan, 1.0]))).tobytes() == np.float64(math.nan).tobytes()

from collections import Counter
from itertools import pairwise

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from samestep.core.errors import UsageError
from samestep.core.order.order import Order
from samestep.core.order.shuffle import Blocks
from samestep.core.order.unread import Unread
from samestep.data.manifest import Manifest, Source
from samestep.data.phases import Phases

seeded = settings(derandomize=True, deadline=None, max_examples=40, database=None)
IN_SEQUENCE = {"web": [40, 31], "code": [17], "maths": [5, 0, 4]}
BLOCKS = Blocks(rows=4, window=2, lanes=5)


def mix(weights, blocks=None, counts=IN_SEQUENCE):
    return Manifest(
        Source(name=name, counts=counts[name], weight=weight, blocks=blocks)
        for name, weight in weights.items()
    )


def read(order, steps):
    return [order.slot_ids(step, 0, 1).tolist() for step in steps]


mixtures = st.dictionaries(
    st.sampled_from(list(IN_SEQUENCE)), st.sampled_from([0.2, 1, 3]), min_size=1
)
plans = st.builds(
    lambda first, later: [(0, first), *sorted(later.items())],
    mixtures,
    st.dictionaries(st.integers(1, 30), mixtures, min_size=1, max_size=3),
)
batches = st.sampled_from([7, 16, [(0, 3), (11, 9)]])


@seeded
@given(plans, batches)
def test_each_source_goes_on_with_its_own_passes(plan, batch):
    phases = Phases([(step, mix(weights)) for step, weights in plan])
    ids = np.concatenate(read(Order(phases, seed=3, global_batch=batch), range(40)))
    for name in set(phases.source_names(ids)):
        drawn, size = ids[phases.source_names(ids) == name], sum(IN_SEQUENCE[name])
        for start in range(0, len(drawn), size):
            one_pass = drawn[start : start + size]
            assert len(set(one_pass)) == len(one_pass)


@seeded
@given(st.lists(st.integers(1, 30), min_size=1, max_size=4, unique=True), batches)
def test_phases_that_cut_the_lanes_short_leave_no_record_out(steps, batch):
    data = mix({"web": 1}, BLOCKS, {"web": [301, 200]})
    order = Order(
        Phases([(step, data) for step in [0, *sorted(steps)]]), seed=3, global_batch=batch
    )
    last_epoch_ends = order.steps_in(order.epoch(max(steps)) + 1)
    counts = Counter(np.concatenate(read(order, range(last_epoch_ends))).tolist())
    assert len(counts) == 501
    assert max(counts.values()) <= 2


@seeded
@given(plans, batches, st.sampled_from([None, BLOCKS]))
def test_a_later_phase_changes_no_earlier_step(plan, batch, blocks):
    batch = 7 if blocks else batch  # Lanes are laid out for every batch size of their phase.
    plan = [(step, mix(weights, blocks)) for step, weights in plan]
    before, after = (Order(Phases(each), seed=3, global_batch=batch) for each in (plan[:-1], plan))
    plain = Order(plan[0][1], seed=3, global_batch=batch)
    assert read(before, range(plan[-1][0])) == read(after, range(plan[-1][0]))
    assert read(plain, range(plan[1][0])) == read(after, range(plan[1][0]))


@seeded
@given(plans, batches, st.sampled_from([None, BLOCKS]))
def test_every_record_leads_back_to_its_steps(plan, batch, blocks):
    phases = Phases([(step, mix(weights, blocks)) for step, weights in plan])
    order = Order(phases, seed=3, global_batch=batch)
    for epoch in {order.epoch(step) for step, _ in plan[-2:]}:
        steps = range(order.steps_in(epoch), order.steps_in(epoch + 1))
        assert {order.epoch(step) for step in steps} == {epoch}
        held = dict(zip(steps, read(order, steps), strict=True))
        for record in range(0, order.records, 9):
            expected = [(step, 0) for step, ids in held.items() for each in ids if each == record]
            assert order.occurrences(record, epoch, lambda _step: 1) == expected


@seeded
@given(st.lists(st.lists(st.integers(0, 30), min_size=2, max_size=8), max_size=4))
def test_unread_draws_are_those_that_a_list_would_keep(cuts):
    unread, kept = Unread(), list(range(200))
    for edges in map(sorted, cuts):
        runs = list(pairwise(edges))[::2]
        unread = unread.without(*np.array(runs).T)
        kept = [d for n, d in enumerate(kept) if not any(a <= n < b for a, b in runs)]
    assert unread.draws(np.arange(len(kept))).tolist() == kept
    assert unread.numbers(np.arange(200)).tolist() == list(range(len(kept)))


def test_a_phase_has_its_own_shares_and_rows_end_with_it():
    phases = Phases([(0, mix({"web": 1})), (3, mix({"code": 3, "web": 1}))])
    order = Order(phases, seed=1, global_batch=8)
    assert len(order.ahead(1, 100, range(1), 1)) == 2
    shares = [Counter(phases.source_names(np.array(ids))) for ids in read(order, [2, 3])]
    assert shares == [{"web": 8}, {"web": 2, "code": 6}]


@pytest.mark.parametrize(
    ("steps", "message"),
    [([], "1 to 100"), ([1], "begin at 0"), ([0, 5, 5], "rise"), ([0, 1.5], "whole number")],
)
def test_bad_phases_are_refused(steps, message):
    with pytest.raises(UsageError, match=message):
        Phases([(step, mix({"web": 1})) for step in steps])

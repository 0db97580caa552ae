import tracemalloc
from collections import Counter
from hashlib import sha256
from math import isqrt

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from samestep.core.errors import UsageError
from samestep.core.order.order import ORDER_VERSION, Order
from samestep.core.order.shuffle import Blocks, permute
from samestep.core.reduce.tree import cut
from samestep.data.manifest import Manifest, Source
from samestep.data.phases import Phases

seeded = settings(derandomize=True, deadline=None, max_examples=60, database=None)
TARGET = [1 + 133_333 * n // 48_000 for n in range(48_000)]


def in_blocks(counts, rows=10, window=2, lanes=8):
    blocks = Blocks(rows=rows, window=window, lanes=lanes)
    return Manifest([Source(name="rows", counts=counts, blocks=blocks)])


def mixture(*pairs):
    return Manifest.mix({f"source{n}": pair for n, pair in enumerate(pairs)})


def whole_steps(order, first_epoch, epochs=1):
    steps = range(order.steps_in(first_epoch), order.steps_in(first_epoch + epochs))
    return [order.slot_ids(step, 0, 1) for step in steps]


file_counts = st.lists(st.integers(0, 60), min_size=1, max_size=5).filter(any)
sources = file_counts.map(Manifest.from_counts) | st.builds(
    in_blocks, file_counts, st.integers(1, 20), st.integers(1, 3), st.integers(1, 40)
)
weighted = st.lists(st.tuples(sources, st.sampled_from([0.1, 1 / 3, 1, 7])), min_size=2, max_size=4)
manifests = sources | weighted.map(lambda pairs: mixture(*pairs))
sizes = st.integers(3, 90)
ramps = st.builds(
    lambda first, later: [(0, first), *sorted(later.items())],
    sizes,
    st.dictionaries(st.integers(1, 40), sizes, max_size=4),
)

GOLDEN = {
    "tiny": (Manifest.from_counts([5]), 2, "2f8901a0f1cea7e2"),
    "small": (Manifest.from_counts([1000, 0, 9]), [(0, 5), (7, 33)], "c9ec5aacbcd931a5"),
    "target": (Manifest.from_counts(TARGET), 26_700, "0642e083ae53c6af"),
    "huge": (Manifest.from_counts([2**32, 2**40 + 1]), 100, "55d228b9da72d263"),
    "blocks": (in_blocks([105, 0, 902]), [(0, 5), (7, 33)], "3fb82501d485b0bc"),
    "target blocks": (in_blocks(TARGET, 1000, 2, 1024), 26_700, "b0e81e03f7feb19f"),
    "mixture": (
        mixture((Manifest.from_counts([70]), 0.7), (Manifest.from_counts([900]), 1 / 3)),
        64,
        "7cccd3f9296be81c",
    ),
    "block mixture": (
        mixture((in_blocks([500]), 1), (Manifest.from_counts([90]), 2), (in_blocks([7]), 0.5)),
        64,
        "e3399ef1df954988",
    ),
}
GOLDEN |= {
    "block phases": (
        Phases([(0, in_blocks([505, 400])), (15, in_blocks([505, 400])), (36, in_blocks([77]))]),
        [(0, 5), (15, 33), (30, 8)],
        "9ffbba0c851b9464",
    ),
    "more lanes": (
        Phases([(0, in_blocks([905])), (2, in_blocks([905], lanes=50))]),
        64,
        "2cf6db148084f80b",
    ),
    "target block mixture": (
        mixture((in_blocks(TARGET, 1000, 2, 4096), 0.7), (in_blocks([10**7], 500, 1, 128), 0.3)),
        [(0, 256), (35, 26_700)],
        "313bcdb7f28ac064",
    ),
}
CHANGED_IN_2 = {
    "block mixture": "7f1e87b3baa1f57a",
    "block phases": "624e5e2e416fb25f",
    "more lanes": "89a5fee6946851d2",
    "target block mixture": "8cf152d8d6006ccf",
}


def golden_digest(manifest, batch, version):
    order = Order(manifest, seed=7, global_batch=batch, version=version)
    ids = [order.ids(step, 0, 1) for step in (0, 1, 2, 15, 35, 36, 119_850, 10**6)]
    return sha256(np.concatenate(ids).astype("<i8").tobytes()).hexdigest()[:16]


@pytest.mark.parametrize("case", GOLDEN)
def test_golden_order(case):
    """If this fails, saved runs would resume on other data: undo it or raise the version."""
    manifest, batch, digest = GOLDEN[case]
    assert golden_digest(manifest, batch, 1) == digest
    assert (ORDER_VERSION, golden_digest(manifest, batch, 2)) == (2, CHANGED_IN_2.get(case, digest))


def reference(value, tweak, size, key):
    """The permutation in plain integers, which no compiler or CPU can change."""

    def mix(z):
        z = z * 0xBF58476D1CE4E5B9 % 2**64
        return (z ^ z >> 32) * 0x94D049BB133111EB % 2**64

    rows = isqrt(size - 1) + 1
    sides = rows, -(-size // rows)
    key = mix(tweak + key)
    key = mix(key ^ key >> 32)
    while True:
        halves = list(divmod(value, sides[1]))
        for turn in range(8 if size > 2**16 else 24):
            own = turn % 2
            noise = mix(halves[1 - own] + key + turn * 0x9E3779B97F4A7C15)
            halves[own] = (halves[own] + ((noise >> 32) * sides[own] >> 32)) % sides[own]
        if (value := halves[0] * sides[1] + halves[1]) < size:
            return value


@pytest.mark.parametrize("bits", [1, 2, 3, 8, 16, 17, 31, 32, 48])
@pytest.mark.parametrize("nudge", [-1, 0, 1])
def test_the_permutation_is_the_reference_and_can_be_undone(bits, nudge):
    size, key = 2**bits + nudge, 2**64 - 12345
    values, tweaks = np.linspace(0, size - 1, 21).astype(np.int64), np.arange(21) << 30
    moved = permute(values, tweaks, size, key)
    pairs = zip(values.tolist(), tweaks.tolist(), strict=True)
    assert moved.tolist() == [reference(*pair, size, key) for pair in pairs]
    assert (permute(moved, tweaks, size, key, inverse=True) == values).all()
    if bits < 20:
        everyone = np.arange(size)
        assert (np.sort(permute(everyone, everyone * 0, size, key)) == everyone).all()


@seeded
@given(sources, ramps, st.integers(0, 3), st.integers())
def test_an_epoch_holds_every_record_once(manifest, batch, epoch, seed):
    order = Order(manifest, seed=seed, global_batch=batch)
    assert sorted(np.concatenate(whole_steps(order, epoch))) == list(range(manifest.records))


@seeded
@given(st.integers(1, 200), ramps)
def test_steps_and_epochs_are_those_of_walking_through_them(records, batch):
    order = Order(Manifest.from_counts([records]), seed=0, global_batch=batch)
    epoch, left = 0, records
    for step in range(70):
        if left == records:
            assert order.steps_in(epoch) == step
        size = min(left, next(size for first, size in reversed(batch) if first <= step))
        assert (order.epoch(step), len(order.ids(step, 0, 1))) == (epoch, size)
        epoch, left = (epoch + 1, records) if left == size else (epoch, left - size)


@seeded
@given(manifests, ramps, st.integers(0, 99), st.integers(1, 20), st.none() | st.integers(1, 20))
def test_a_step_is_the_same_however_it_is_cut(manifest, batch, step, world_size, slots):
    order = Order(manifest, seed=1, global_batch=batch, slots=slots)
    whole = Order(manifest, seed=1, global_batch=batch).ids(step, 0, 1).tolist()
    slots = slots or world_size
    by_slot = [order.slot_ids(step, slot, slots).tolist() for slot in range(slots)]
    assert by_slot == [[whole[at] for at in cut(len(whole), slots, n)] for n in range(slots)]
    for rank in range(world_size):
        held = [id for slot in cut(slots, world_size, rank) for id in by_slot[slot]]
        assert order.ids(step, rank, world_size).tolist() == held


@seeded
@given(manifests, ramps, st.integers(0, 99), st.integers(1, 30))
def test_steps_computed_together_are_those_computed_alone(manifest, batch, step, steps):
    order = Order(manifest, seed=1, global_batch=batch)
    rows = order.ahead(step, steps, range(1, 2), 3)
    assert 1 <= len(rows) <= steps
    assert rows.tolist() == [order.slot_ids(step + n, 1, 3).tolist() for n in range(len(rows))]


@seeded
@given(manifests, ramps, st.integers(0, 3), st.data())
def test_a_record_is_found_wherever_it_was_read(manifest, batch, epoch, data):
    order = Order(manifest, seed=2, global_batch=batch)
    record = data.draw(st.integers(0, manifest.records - 1))

    def slots_at(step):
        return 1 + step % 3

    seen = [
        (step, slot)
        for step in range(order.steps_in(epoch), order.steps_in(epoch + 1))
        for slot in range(slots_at(step))
        for id in order.slot_ids(step, slot, slots_at(step))
        if id == record
    ]
    assert order.occurrences(record, epoch, slots_at) == seen


def test_a_mixture_keeps_its_shares_and_finishes_a_pass_before_the_next():
    counts, weights = [13, 500, 97, 2, 40], [3, 1, 1 / 3, 0.05, 2]
    parts = [Manifest.from_counts([count]) for count in counts]
    manifest = mixture(*zip(parts, weights, strict=True))
    ids = np.concatenate(whole_steps(Order(manifest, seed=3, global_batch=50), 0, epochs=12))
    for first, count, weight in zip(manifest.first_ids, counts, weights, strict=True):
        own = (first <= ids) & (ids < first + count)
        exact = np.arange(1, len(ids) + 1) * weight / sum(weights)
        assert np.abs(np.cumsum(own) - exact).max() < 3
        passes = ids[own][: own.sum() // count * count].reshape(-1, count)
        assert (np.sort(passes) == np.arange(first, first + count)).all()
        assert len(np.unique(passes, axis=0)) > 1


@seeded
@given(weighted, ramps, st.integers(1, 3))
def test_at_an_epochs_end_a_sources_records_were_read_equally_often(pairs, batch, epochs):
    manifest = mixture(*pairs)
    order = Order(manifest, seed=4, global_batch=batch)
    reads = Counter(np.concatenate(whole_steps(order, 0, epochs)).tolist())
    for first, (source, _) in zip(manifest.first_ids, pairs, strict=True):
        assert np.ptp([reads[first + record] for record in range(source.records)]) <= 1


@pytest.mark.parametrize("case", ["target", "target blocks"])
def test_a_late_step_of_billions_of_records_takes_a_few_megabytes(case):
    manifest = GOLDEN[case][0]
    tracemalloc.start()
    order = Order(manifest, seed=7, global_batch=26_700)
    shares = [order.ids(119_999, rank, 512) for rank in range(512)]
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 8e6
    assert {len(share) for share in shares} == {52, 53}
    assert len(np.unique(np.concatenate(shares))) == 26_700


def test_equal_batches_have_one_spelling():
    for batch in (8, np.int32(8), [(0, 8)], [[0, 8], [5, 8]]):
        assert Order(Manifest.from_counts([9]), seed=0, global_batch=batch).batches == ((0, 8),)


@pytest.mark.parametrize(
    ("wrong", "complaint"),
    [
        ({"global_batch": 0}, "global_batch must be at least 1"),
        ({"global_batch": 4.0}, "global_batch must be a whole number"),
        ({"global_batch": True}, "global_batch must be a whole number"),
        ({"global_batch": []}, "begin at step 0"),
        ({"global_batch": [(1, 4)]}, "begin at step 0"),
        ({"global_batch": [(0, 4), (0, 8)]}, "must rise"),
        ({"global_batch": [4, 8]}, "pairs"),
        ({"seed": None}, "seed must be a whole number"),
        ({"slots": 0}, "slots must be at least 1"),
        ({"manifest": Manifest.from_counts([0])}, "no records"),
        ({"manifest": "corpus.json"}, "Manifest.load"),
    ],
)
def test_bad_settings_are_refused_by_name(wrong, complaint):
    with pytest.raises(UsageError, match=complaint):
        Order(**{"manifest": Manifest.from_counts([9]), "seed": 0, "global_batch": 4, **wrong})


@pytest.mark.parametrize(
    "arguments", [(-1, 0, 1), (0, 2, 2), (0, -1, 2), (0, 0, 0), (10**30, 0, 1)]
)
def test_a_step_or_rank_out_of_range_is_refused(arguments):
    with pytest.raises(UsageError):
        Order(Manifest.from_counts([9]), seed=0, global_batch=4).ids(*arguments)


@pytest.mark.parametrize("case", ["target", "target blocks", "target block mixture"])
def test_numpy_integers_give_what_pythons_do(case):
    manifest, batch, _ = GOLDEN[case]
    order = Order(manifest, seed=7, global_batch=batch)

    def answers(kind):
        ids = order.ids(kind(600_000), kind(200), kind(250))
        epoch = kind(order.epoch(kind(600_000)))
        return [
            ids.tolist(),
            order.slot_ids(kind(600_000), kind(200), kind(250)).tolist(),
            order.ahead(kind(600_000), kind(2), range(200, 201), kind(250)).tolist(),
            order.steps_in(kind(30_000)),
            order.occurrences(kind(5), epoch, lambda _step: kind(250)),
        ]

    assert answers(np.int32) == answers(np.uint32) == answers(int)

"""The block order keeps the full shuffle's promises, at any sizes, weights, batches and phases."""

import random
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from samestep.core.order.order import Order
from samestep.core.order.shuffle import Blocks
from samestep.data import blocks
from samestep.data.feed import Feed
from samestep.data.index import build
from samestep.data.manifest import Manifest, Source
from samestep.data.phases import Phases

RELEASED = Path(__file__).parent / "released"
STEPS = 60


def random_job(seed):
    """Phases of random mixtures. A source may come back with other lanes, or with none."""
    rng = random.Random(seed)

    def some_blocks():
        lanes = rng.choice([1, 2, 3, 7, 16, 128, 4096, rng.randint(1, 50)])
        return Blocks(rows=rng.randint(1, 30), window=rng.randint(1, 2), lanes=lanes)

    sources = [
        Source(
            name=name,
            counts=[rng.randint(1, rng.choice([5, 200, 2000])) for _ in range(rng.randint(1, 3))],
            blocks=some_blocks() if rng.random() < 0.8 else None,
        )
        for name in "abcd"
    ]

    def mixture():
        chosen = rng.sample(sources, rng.choice([1, 1, 2, 2, 3, 4]))
        if rng.random() < 0.2:
            chosen[0] = replace(chosen[0], blocks=rng.choice([None, some_blocks()]))
        weights = [0.7, 0.3, 0.5, 1, 0.01, rng.random() + 0.01]
        return Manifest(replace(each, weight=rng.choice(weights)) for each in chosen)

    def firsts(most):
        return [0, *sorted(rng.sample(range(1, STEPS), rng.randint(0, most)))]

    batch = [(step, rng.choice([1, 10, 64, 256, rng.randint(1, 300)])) for step in firsts(4)]
    return [(step, mixture()) for step in firsts(3)], batch


def named_records(corpus, order, step):
    ids = order.slot_ids(step, 0, 1)
    firsts = corpus.first_ids[corpus.first_ids.searchsorted(ids, "right") - 1]
    return list(zip(corpus.source_names(ids, step).tolist(), (ids - firsts).tolist(), strict=True))


@pytest.mark.parametrize("seed", range(80))
def test_shares_and_passes_are_those_of_the_full_shuffle(seed):
    plan, batch = random_job(seed)
    corpus = Phases(plan)
    order = Order(corpus, seed=seed, global_batch=batch)
    reads = {source.name: np.zeros(sum(source.counts), int) for source in corpus.sources}
    for step in range(STEPS):
        records = named_records(corpus, order, step)
        sources = next(each for first, each in reversed(plan) if first <= step).sources
        drawn = Counter(name for name, _ in records)
        for source in sources:
            share = source.weight / sum(each.weight for each in sources)
            assert abs(drawn[source.name] - share * len(records)) < 2.001
        for name, record in records:
            reads[name][record] += 1
        assert all(np.ptp(counts) <= 1 for counts in reads.values())


@pytest.mark.parametrize("seed", range(30))
def test_every_record_leads_back_to_its_steps(seed):
    plan, batch = random_job(seed)
    order = Order(Phases(plan), seed=seed, global_batch=batch)
    epoch = order.epoch(random.Random(seed).randrange(STEPS))
    steps = range(order.steps_in(epoch), min(order.steps_in(epoch + 1), STEPS))
    held = {step: order.slot_ids(step, 0, 1).tolist() for step in steps}
    for record in {ids[len(ids) // 2] for ids in list(held.values())[::5]} | {0}:
        expected = [(step, 0) for step, ids in held.items() for each in ids if each == record]
        found = order.occurrences(record, epoch, lambda _step: 1)
        assert [each for each in found if each[0] < STEPS] == expected


@pytest.mark.parametrize("seed", range(30))
def test_a_later_plan_changes_no_earlier_step_of_a_mixture_or_a_later_phase(seed):
    plan, batch = random_job(seed)
    cursor = random.Random(seed).randrange(1, STEPS)
    if len(plan[0][1].sources) == 1:  # Its lanes are laid out for all its batch sizes.
        plan = [(0, plan[0][1]), *((step + 1, each) for step, each in plan)]
        cursor += 1
    past = [[each for each in changes if each[0] < cursor] for changes in (plan, batch)]
    whole = Order(Phases(plan), seed=seed, global_batch=batch)
    cut_short = Order(Phases(past[0]), seed=seed, global_batch=past[1])
    for step in range(cursor):
        assert whole.slot_ids(step, 0, 1).tolist() == cut_short.slot_ids(step, 0, 1).tolist()


def test_a_phase_names_its_own_sources():
    web = Manifest.from_counts([50]).sources[0]
    files = Manifest.load(RELEASED / "lines.json").sources[0]
    first = Manifest([replace(files, name="corpus")])
    corpus = Phases([(0, first), (3, Manifest([replace(files, name="web"), web]))])
    feed = Feed(corpus, Order(corpus, seed=0, global_batch=10))
    assert set(feed.sources(2, 0, 1)) == {"corpus"}
    assert set(feed.sources(3, 0, 1)) == {"web", "ids"}


@pytest.mark.parametrize("world_size", [1, 4])
def test_a_mixture_in_blocks_is_still_read_locally(tmp_path, monkeypatch, world_size):
    monkeypatch.setattr(blocks, "SPARE_BYTES", 0)
    parts = {}
    for name, rows, weight in ("web", 14_000, 0.7), ("code", 6_000, 0.3):
        pq.write_table(pa.table({"id": range(rows)}), tmp_path / name, row_group_size=40)
        made = build([tmp_path / name], tmp_path / f"{name}.json", format="parquet", lanes=32)
        parts[name] = made, weight
    mix, decoded = Manifest.mix(parts), 0
    order = Order(mix, seed=1, global_batch=150)
    for rank in range(world_size):
        feed = Feed(mix, order)
        for step in range(order.steps_in(1)):
            feed.expect(step, range(rank, rank + 1), world_size)
            feed.records(step, rank, world_size)
        decoded += feed.reader.decoded_bytes
        feed.close()
    assert 1 <= decoded / (8 * mix.records) < 2

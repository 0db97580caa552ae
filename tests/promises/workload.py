"""The job under test, as pure functions that both the workers and the reference call.

Every contribution depends on the state and the slot's records, and every result reaches the
state. So one wrong record or bit at any step changes the final model.
"""

import functools
import random
from typing import NamedTuple

import ml_dtypes
import msgspec
import numpy as np
import xxhash

RECORDS = 4999  # A prime, so that every epoch ends in a short step.
WEIGHTS = 1021
HELD_OUT, HELD_OUT_BATCH = 211, 10
# A few reductions of every kind, a model's many arrays, as little as a step can do, or buckets.
MIXES = "varied", "layers", "brief", "buckets"
INTEGERS = [np.bool_, np.int8, np.uint8, np.int32, np.uint32, np.int64, np.uint64]
_SPECIALS = [np.nan, -np.nan, np.inf, -np.inf, -0.0, 0.0, -0.0, 1e-40, -3e-45, 6e-8, 3e38]


class Spec(msgspec.Struct, frozen=True):
    seed: int
    slots: int | None
    large: int  # The most elements in a large vector.
    mix: str = "varied"
    ballast: int = 0  # Further floats in the state, which make it too large to digest in one step.
    name_every: int = 0  # Steps between calls of `job.checkpoint`, or 0 for none.
    balance: bool = False
    metrics: bool = False  # Every pass puts `metric` into `step.metrics`.
    prepare: bool = False  # Records reach the body through `prepare=`.
    origin: bool = False  # The job runs under `--recover origin`.
    copies: int = 0  # Of each piece of a pool's state, or 0 if that is not sharded.
    round_sums: bool = False
    scale: int = 1  # A factor on the lengths of a pool's flat tensors.
    keepers: int = 0  # How many of a pool's first ranks carry data of their own outside `state`.
    audited: bool = False  # The job has `--audit`.

    def evaluates_after(self, step):
        return step % (300 if self.mix == "brief" else 6) == 0

    def name_after(self, step):
        """Every other name is given again and again, and the rest are given once."""
        if not self.name_every or step % self.name_every != 1:
            return None
        return "best" if step // self.name_every % 2 else f"after-{step}"


class Reduction(NamedTuple):
    key: str
    op: str
    group: str | None
    members: tuple[int, ...]
    dtype: type
    shape: tuple[int, ...]
    root: int = 0
    needs: tuple[str, ...] = ()  # Results that go into it, at the slots that get them.

    @property
    def name(self):
        return f"{self.group or 'all'}/{self.key}"


def file_counts(spec):
    cuts = sorted(random.Random(spec.seed).sample(range(1, RECORDS), 16))
    return np.diff([0, *cuts, RECORDS]).tolist()


def batch_ramp(spec):
    """(first step, size) pairs. The first size leaves slots empty."""
    return [(0, 5), (7, 61), (40, 98)] if spec.seed % 3 == 0 else [(0, 98)]


def initial_state(spec):
    state = {"weights": _noise(spec.seed, WEIGHTS).copy(), "chain": 0, "records": 0}
    return state | ({"ballast": np.ones(spec.ballast, np.float32)} if spec.ballast else {})


def plan(spec, step, slots):
    """A step's reductions, in three waves. Each needs results of earlier waves only."""
    rng = random.Random(f"{spec.seed} {step}")
    everyone = tuple(range(slots))
    first = [
        Reduction("grad", "sum", None, everyone, np.float32, (WEIGHTS,)),
        Reduction("count", "sum", None, everyone, np.int64, ()),
    ]
    if spec.mix == "brief":
        return [first]
    first.append(_any_reduction(rng, "x", None, everyone))
    second = []
    for group in ("red", "green", "blue")[: rng.randrange(4)]:
        members = tuple(sorted(rng.sample(everyone, rng.randint(1, slots))))
        first.append(_any_reduction(rng, "x", group, members))
        if rng.random() < 0.5:
            second.append(_any_reduction(rng, "y", group, members)._replace(needs=(f"{group}/x",)))
    if spec.mix == "buckets":
        first += _buckets(spec, step, everyone)
    elif rng.random() < 0.15:
        like = rng.choice(first)
        op, size = rng.choice(["sum", "mean"]), rng.randint(spec.large // 3, spec.large)
        first.append(Reduction("large", op, like.group, like.members, np.float32, (size,)))
    if rng.random() < 0.02:
        first += [_any_reduction(rng, f"tiny{i}", None, everyone) for i in range(40)]
    if spec.mix == "layers":
        layers = _layers(spec, step, everyone)
        first += [r for r in layers if not r.needs]
        second += [r for r in layers if r.needs]
    # Only members see a group's result, so it reaches the state through this sum.
    grouped = tuple(r.name for r in first + second if r.group)
    return [first, second, [Reduction("seal", "sum", None, everyone, np.int64, (), needs=grouped)]]


def _buckets(spec, step, everyone):
    """Large vectors, which stay the same for long enough that the job tries other schedules."""
    rng = random.Random(f"{spec.seed} buckets {step // 60}")
    count, buckets = rng.choice([1, 1, 2, 3]), []
    for number in range(count):
        op, size = rng.choice(["sum", "mean"]), rng.randint(spec.large, 2 * spec.large) // count
        buckets.append(Reduction(f"bucket{number}", op, None, everyone, np.float32, (size,)))
    return buckets


def _layers(spec, step, everyone):
    """Keys on both sides of the size that is packed, often more than one pack holds.

    They stay the same for ten steps, which is long enough for the machines' slices to change.
    """
    rng = random.Random(f"{spec.seed} layers {step // 10}")
    usual = rng.choice([np.float32, np.float32, np.float64, ml_dtypes.bfloat16])
    layers = []
    for number in range(rng.randint(10, 60)):
        layer = _any_reduction(rng, f"layer{number}", None, everyone)
        layers.append(layer._replace(op="sum", dtype=usual) if rng.random() < 0.7 else layer)
    edge = (2 << 20) // np.dtype(usual).itemsize
    for number in range(rng.randint(1, 4)):
        size = rng.choice([edge - 1, edge, edge + 1, *rng.sample(range(edge // 2, edge), 3)])
        layers.append(Reduction(f"wide{number}", "sum", None, everyone, usual, (size,)))
    for group in "even", "odd":  # The same keys again, as other shapes.
        members = everyone[group == "odd" :: 2]
        count = rng.randrange(5) if members else 0
        layers += [_any_reduction(rng, f"layer{i}", group, members) for i in range(count)]
    rng.shuffle(layers)
    cut = rng.choice([len(layers), rng.randint(1, len(layers))])
    return layers[:cut] + [r._replace(needs=(rng.choice(layers[:cut]).name,)) for r in layers[cut:]]


def _any_reduction(rng, key, group, members):
    op = rng.choice(["sum", "sum", "mean", "min", "max", "broadcast", "gather", "barrier"])
    floats = [np.float64, np.float32, np.float16, ml_dtypes.bfloat16]
    dtype = rng.choice(floats if rng.random() < 0.65 else INTEGERS)
    shape = rng.choice([(), (0,), (1,), (37,), (3, 5), (129, 33), (rng.randint(2, 20_000),)])
    return Reduction(key, op, group, members, dtype, shape, root=rng.choice(members))


def slot_key(state, step, slot, ids):
    return _hash(f"{state['chain']} {state['weights'][:4].tobytes()} {step} {slot} {list(ids)}")


def contribution(reduction, key, count, needed):
    """What one slot sends. `needed` holds the fingerprints of the results that it depends on."""
    if reduction.key == "count":
        return np.array(count, np.int64)
    key = _hash(f"{key} {reduction.name} {needed}")
    size = int(np.prod(reduction.shape))
    values = _noise(key, size)
    if reduction.dtype is np.bool_:
        values = values > 0
    elif np.issubdtype(reduction.dtype, np.integer):
        # Sums of these overflow 32 bits, and do not fit a float64 exactly.
        bits = values.view(np.int32).astype(reduction.dtype)
        values = bits * 1_000_003 + key % 1009 if bits.itemsize == 8 else bits
    elif reduction.dtype is np.float64:
        values = values.astype(np.float64) / 3
    else:
        values = values.copy()
    is_float = values.dtype.kind == "f"
    if is_float and reduction.key != "grad" and size > 30:
        values[:24] = random.Random(key).choices(_SPECIALS, k=24)
        values[24:27] = -0.0, 1e-42, 1e-7
    if reduction.dtype is np.float32 and size > 100_000:
        _roughen(values, random.Random(reduction.name + str(size)))
    with np.errstate(over="ignore", invalid="ignore"):
        return values.astype(reduction.dtype, copy=False).reshape(reduction.shape)


def _roughen(values, rng):
    """Stretches that compress unlike the rest: zeros, bfloat16's values, and any bits at all."""
    starts = rng.sample(range(27, len(values)), 3)
    zeros, short, wild = (values.view(np.uint32)[n : n + rng.randrange(200_000)] for n in starts)
    zeros[:] = 0
    short &= 0xFFFF0000
    wild *= 2654435761


def update(state, results, results_fingerprint):
    state["weights"] -= np.float32(1e-3) * results["all/grad"]
    state["records"] += int(results["all/count"])
    state["chain"] = _hash(f"{state['chain']} {results_fingerprint}")
    if "ballast" in state:
        state["ballast"][state["chain"] % 1009 :: 1009] += results["all/grad"][0]


def metric(state):
    return state["chain"] % 100_000


def measure(state, ids):
    """One part's share of an evaluation."""
    key = slot_key(state, "held out", 0, ids)
    return {"loss": _noise(key, 50).copy(), "count": np.array(len(ids))}


def _hash(text):
    return xxhash.xxh3_64_intdigest(text.encode()) >> 2


def _noise(key, size):
    table = _table(max(16, size.bit_length() + 1))
    start = key % (len(table) - size)
    return table[start : start + size]


@functools.cache
def _table(bits):
    """Nonzero values of many magnitudes, so that another order of addition gives other bits."""
    rng = np.random.default_rng(bits)
    values = rng.uniform(1, 2, 1 << bits) * rng.choice([-1, 1], 1 << bits)
    return np.ldexp(values, rng.integers(-8, 8, 1 << bits)).astype(np.float32)

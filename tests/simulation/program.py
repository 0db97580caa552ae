"""The user's program, and what it must compute: a plain serial sum, with no product code in it.

A step has four reductions. `seen` counts record ids, `grad` is a vector whose bits depend on the
order of addition, `odd/mix` belongs to the odd slots and needs `grad`, and `back` needs `odd/mix`.
"""

from dataclasses import dataclass
from functools import cache

import numpy as np

from samestep.core.entries import Settings, Start
from samestep.core.listing import ALL
from samestep.core.order.order import Order
from samestep.core.reduce import packing
from samestep.core.reduce.spec import Spec, runs
from samestep.data.manifest import Manifest
from samestep.state import safetensors_file

RECORDS, BATCH, WIDTH = 53, 12, 256
STEPS_PER_EPOCH = -(-RECORDS // BATCH)
_ORDER = Order(Manifest.from_counts([7, 46]), seed=3, global_batch=BATCH)
# Where a vector is cut to travel as two keys. It is no multiple of the grain, so a pack has a gap.
CUTS = {"grad": 100, "mix": 1}
CALLS = [
    [("head", "tail")],
    [("tail", "head")],
    [("head",), ("tail",)],
    [("tail",), ("head",)],
]
_random = np.random.default_rng(0)
_FEATURES = np.float32(
    _random.normal(size=(RECORDS, WIDTH)) * 10 ** _random.uniform(-3, 0, (RECORDS, 1))
)


def start(steps, slots, stateless):
    settings = Settings("corpus", 3, ((0, BATCH),), slots, 1, stateless)
    return Start(settings, steps, "", ("train.py",), "", {}, code={"train.py": 1})


@dataclass
class Habits:
    """How the program behaves, besides its arithmetic."""

    period: int = 1  # The steps between checks of its state.
    breaks_at: int | None = None  # It leaves its loop on the way to this step,
    names_at: int | None = None  # and asks for a checkpoint of this one. Both unless `replayed`.
    shares_update: bool = False  # A machine's workers each write a share of its one state.
    knows_rank: bool = False  # It computes other bits when it stands in for another rank.
    strays_at: int | None = None  # An edit has changed the update that leads to this step.
    has_callback: bool = False  # It sets metrics in each pass, and calls `job.on_metrics`.
    forgets: str = ""  # A restored worker's "compute" or "update" gives other bits.


def initial_state(salt):
    return _FEATURES[salt % RECORDS]


def arrays_of(state):
    """A real file also has a layer that never changes."""
    return {"frozen": _FEATURES[0], "w": state}


def snapshot(state, share=ALL):
    arrays = arrays_of(state)
    return safetensors_file.write(arrays, {}, lambda size: np.empty(size, np.uint8), share=share)


def updated(state, results, settings):
    if settings.stateless:
        return state
    return state - np.float32(0.01) * results["grad"] - np.float32(1e-4) * results["back"]


@cache
def specs(slots):
    odd = runs(range(1, slots, 2))
    found = [
        Spec("", "seen", "sum", "int64", (RECORDS,), False, (), 0, slots),
        Spec("", "grad", "sum", "float32", (WIDTH,), False, (), 0, slots),
        Spec("odd", "mix", "sum", "float32", (2,), False, odd, 0, len(odd)),
        Spec("", "back", "sum", "float32", (), False, (), 0, slots),
    ]
    return {spec.key: spec for spec in found if spec.leaves}


def in_two_keys(spec, whole, calls):
    """The spec, vector and listing of each pack that carries a vector as its head and its tail.

    `calls` has the halves that each pack holds, in order.
    """
    parts = dict(zip(halves(spec.key), np.split(whole, [CUTS[spec.key]]), strict=True))
    found, pack, kind = [], None, (packing.series_of(spec), spec.op, spec.dtype)
    for call in calls:
        keys = [f"{spec.key} {half}" for half in call]
        pack = packing.following(pack, kind, tuple((key, parts[key].shape, False) for key in keys))
        vector = np.zeros(pack.spec.shape, np.float32)
        for each, start, stop in pack.places.values():
            vector[start:stop] = parts[each.key]
        found.append((pack.spec, vector, pack.listing))
    return found


def halves(key):
    return f"{key} head", f"{key} tail"


def leaf(key, state, results, step, slot, slots):
    """What one slot contributes, given the results that it depends on."""
    seen, features = _batch(step, slot, slots)
    match key:
        case "seen":
            return seen
        case "grad":
            return features * state + features
        case "mix":
            return results["grad"][:2] * np.float32(slot)
        case "back":
            return results["mix"][:1] if slot % 2 else features[:1]


def expected_results(state, step, slots):
    results = {}
    for key in specs(slots):
        members = range(1, slots, 2) if key == "mix" else range(slots)
        values = [leaf(key, state, results, step, slot, slots) for slot in members]
        while len(values) > 1:
            pairs = [values[at : at + 2] for at in range(0, len(values), 2)]
            values = [pair[0] + pair[1] if pair[1:] else pair[0] for pair in pairs]
        results[key] = values[0]
    return results


@cache
def _batch(step, slot, slots):
    ids = _ORDER.slot_ids(step, slot, slots)
    return np.bincount(ids, minlength=RECORDS), _FEATURES[ids].sum(axis=0)

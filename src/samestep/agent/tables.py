"""A plan's routes and recipes as tables of integers, which is how the data threads read them.

A route says which machines a chunk comes from and goes to, and a recipe says how its inputs are
added. Two agents have several connections, one for each data thread, which are called stripes.

`_engine.h` names the columns. This file only converts a plan, and makes no choices of its own.
"""

from collections import Counter
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from samestep.core.entries import digest_of
from samestep.core.reduce import arithmetic
from samestep.core.reduce.tree import Spans
from samestep.protocol.member.plans import Plan

_COPY = _NOBODY = -1
Table = NDArray[np.int64]


@dataclass(frozen=True, slots=True)
class Tables:
    key: int  # Names the spec on the wire.
    settings: tuple[int, int, int, int, int]
    rows: tuple[int, Table, Table, Table, Table]
    links: set[tuple[int, int]]  # Each connection that it sends on: the peer's index, and a stripe.
    sent_bytes: Counter[int]  # By the peer's index.


def make_tables(plan: Plan, own: Spans, stripes: int) -> Tables:
    spec, itemsize, codes = plan.spec, plan.combiner.itemsize, arithmetic.DTYPE_CODES
    routes: list[tuple[int, ...]] = []
    folds: list[tuple[int, ...]] = []
    inputs: list[tuple[int, ...]] = []
    places: list[int] = []
    links: set[tuple[int, int]] = set()
    sent_bytes: Counter[int] = Counter()
    for route in plan.routes:
        recipe, stripe = plan.combiner.recipe(route, own), route.stripe % stripes
        parent = _NOBODY if route.parent is None else route.parent
        routes.append(
            (
                *(route.start * itemsize, (route.stop - route.start) * itemsize * plan.receives),
                *(stripe, parent, bool(route.subtrees), len(route.sources), recipe.output_bytes),
                *(len(places), len(route.children), len(folds), len(recipe.folds)),
            )
        )
        places += route.children
        for child, subtrees in route.sources:
            places += child, plan.combiner.payload_bytes(route, subtrees)
        for child in route.children:
            links.add((child, stripe))
            sent_bytes[child] += (route.stop - route.start) * itemsize
        if route.parent is not None and route.subtrees:
            links.add((route.parent, stripe))
            sent_bytes[route.parent] += recipe.output_bytes
        for fold in recipe.folds:
            folds.append((fold.offset, fold.length, len(inputs), len(fold.inputs)))
            inputs += (
                (holder, offset, codes[dtype], merges)
                for (holder, offset, dtype), merges in zip(fold.inputs, fold.merges, strict=True)
            )
    op = _COPY if spec.copies else arithmetic.OPS.index(spec.op)
    partial = arithmetic.partial_dtype(arithmetic.DTYPES[spec.dtype])
    divisor = spec.leaves if spec.op == "mean" else 0
    return Tables(
        digest_of(spec),
        (op, codes[partial], codes[spec.result_dtype], divisor, stripes),
        (len(routes), _table(routes), _table(folds), _table(inputs), _table(places)),
        links,
        sent_bytes,
    )


def _table(rows: list[tuple[int, ...]] | list[int]) -> Table:
    return np.array(rows, np.int64)

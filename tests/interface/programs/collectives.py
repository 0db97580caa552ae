"""Every op and dtype, overlapping groups in a different order on each rank, and the copies."""

import random

import numpy as np
from reference import BFLOAT16, assert_same, reduce, values

import samestep
from samestep import Group

SLOTS = 11
GROUPS = [None, Group("odd", range(1, SLOTS, 2)), Group("few", [0, 9, 10]), Group("one", [4])]
DTYPES = "float64", "float32", "float16", BFLOAT16, "int8", "uint32", "int64", "bool"
CASES = [
    (f"{op} {np.dtype(dtype)} {shape}", op, dtype, shape, group)
    for op in ("sum", "mean", "min", "max")
    for dtype in DTYPES
    for shape, group in zip([(), (0, 3), (7, 3), (13,)], GROUPS, strict=True)
] + [
    (f"large {np.dtype(dtype)}", "mean", dtype, (333, 1001), group)
    for dtype, group in zip(("float32", BFLOAT16), GROUPS, strict=False)
]


def body(step):
    def of(slot, shape, dtype):
        return values(step.number, slot, shape, dtype)

    def slots_of(group):
        return group.slots if group else range(SLOTS)

    todo = [(part, case) for part in step.parts for case in CASES if part.slot in slots_of(case[4])]
    random.Random(step.rank).shuffle(todo)
    for part, (key, op, dtype, shape, group) in todo:
        array = of(part.slot, shape, dtype)
        part.contribute(key, array.T.copy().T, op=op, group=group)  # Not contiguous.
    for part in step.parts:
        part.broadcast("news", of(7, 50_001, "float32") if part.slot == 7 else None, root=7)
        part.gather("all", of(part.slot, (9_001, 3), "int8"))
        part.barrier("together")
        if part.slot in GROUPS[1]:
            part.gather("all", np.float32(part.slot), group=GROUPS[1])
            part.broadcast("news", part.slot, root=9, group=GROUPS[1])

    for key, op, dtype, shape, group in CASES:
        if group is None or any(part.slot in group for part in step.parts):
            wanted = reduce([of(slot, shape, dtype) for slot in slots_of(group)], op)
            assert_same(step.result(key, group=group), wanted, key)
    assert_same(step.result("news"), of(7, 50_001, "float32"), "news")
    assert_same(
        step.result("all"), np.stack([of(s, (9_001, 3), "int8") for s in range(SLOTS)]), "all"
    )
    step.result("together")
    if any(part.slot in GROUPS[1] for part in step.parts):
        assert step.result("all", group=GROUPS[1]).tolist() == [1, 3, 5, 7, 9]
        assert step.result("news", group=GROUPS[1]) == 9

    for part in step.parts:  # A reduction that depends on another.
        part.contribute("second", step.result("all")[part.slot].sum(dtype=np.int64))
    assert step.result("second") == step.result("all").sum(dtype=np.int64)


manifest = samestep.Manifest.from_counts([10])
with samestep.join(manifest, seed=1, global_batch=5, state=None, slots=SLOTS) as job:
    assert [step.number for step, _ in job.steps(body)] == [0, 1]

"""The further sums that a loss function returns, such as the loss by source.

Slots may return different names, so a plain sum of vectors will not do. The slots gather each
other's names and values, while the gradients are still on their way.
"""

from collections import defaultdict

import msgspec
import numpy as np

from samestep.core.errors import UsageError
from samestep.worker.metrics import as_metrics
from samestep.worker.step import Step

LOSS, GRAD_NORM = "loss", "grad_norm"
"""The metrics that the loops give by themselves."""

_END = b"."  # It ends a slot's bytes, so that the zeros that pad them can be stripped.
_decode = msgspec.msgpack.Decoder(dict[str, float]).decode


def encoded(sums: dict[str, object]) -> bytes:
    if taken := sorted(sums.keys() & {LOSS, GRAD_NORM}):
        raise UsageError(f"the loop gives {taken[0]!r} itself, so give that sum another name")
    numbers = as_metrics(sums, "the loss function's sums")
    return msgspec.msgpack.encode(numbers, order="sorted") + _END  # They enter the digest.


def add_up(step: Step, prefix: str, slots: dict[int, bytes]) -> dict[str, float]:
    """The sums over all slots, by rising slot. `slots` has what `encoded` gave for this rank's."""
    for part in step.parts:
        part.contribute(prefix + "length", np.array([len(slots[part.slot])]), op="max")
    [length] = step.result(prefix + "length")
    for part in step.parts:
        part.gather(prefix + "all", np.frombuffer(slots[part.slot].ljust(length, b"\0"), np.uint8))
    totals: defaultdict[str, float] = defaultdict(float)
    for row in step.result(prefix + "all"):
        for name, value in _decode(row.tobytes().rstrip(b"\0").removesuffix(_END)).items():
            totals[name] += value
    return dict(sorted(totals.items()))

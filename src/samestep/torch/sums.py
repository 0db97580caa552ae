"""The further sums that a loss function returns, such as the loss by source.

Slots may return different names, so a plain sum of vectors will not do. The slots gather each
other's names and values, while the gradients are still on their way. The forms of the tensors that
they reduce go along.
"""

from collections import defaultdict

import msgspec
import numpy as np

from samestep.core.errors import UsageError
from samestep.torch.reductions import Forms, unite
from samestep.worker.metrics import as_metrics
from samestep.worker.step import Step

LOSS, GRAD_NORM = "loss", "grad_norm"
"""The metrics that the loops give by themselves."""

_END = b"."  # It ends a slot's bytes, so that the zeros that pad them can be stripped.
_decode = msgspec.msgpack.Decoder(dict[str, float] | tuple[dict[str, float], Forms]).decode


def encoded(sums: dict[str, object], forms: Forms) -> bytes:
    if taken := sorted(sums.keys() & {LOSS, GRAD_NORM}):
        raise UsageError(f"the loop gives {taken[0]!r} itself, so give that sum another name")
    numbers = as_metrics(sums, "the loss function's sums")
    row = (numbers, forms) if forms else numbers
    return msgspec.msgpack.encode(row, order="sorted") + _END  # It enters the digest.


def add_up(step: Step, prefix: str, slots: dict[int, bytes]) -> tuple[dict[str, float], Forms]:
    """The sums over all slots, by rising slot, and all their forms.

    `slots` has what `encoded` gave for this rank's.
    """
    for part in step.parts:
        part.contribute(prefix + "length", np.array([len(slots[part.slot])]), op="max")
    [length] = step.result(prefix + "length")
    for part in step.parts:
        part.gather(prefix + "all", np.frombuffer(slots[part.slot].ljust(length, b"\0"), np.uint8))
    totals: defaultdict[str, float] = defaultdict(float)
    all_forms: Forms = {}
    for data in step.result(prefix + "all"):
        row = _decode(data.tobytes().rstrip(b"\0").removesuffix(_END))
        numbers, forms = row if isinstance(row, tuple) else (row, {})
        unite(all_forms, forms)
        for name, value in numbers.items():
            totals[name] += value
    return dict(sorted(totals.items())), all_forms

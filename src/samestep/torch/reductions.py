"""Tensors that a loss function reduces over a step's slots, such as each expert's tokens.

A slot may give any names, or none. So the slots first tell each other their forms, along with their
further sums. Then each contributes one vector for each operation and dtype, in which a name that
it did not give has the operation's neutral value.

The two public functions take neither a part nor a step. They are called from layers, hooks and a
Trainer's callbacks, which have neither.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

import torch
from torch import Tensor

from samestep.core.errors import UsageError
from samestep.core.reduce.arithmetic import OPS
from samestep.device import cuda
from samestep.worker.metrics import as_text, check_name
from samestep.worker.step import Step

Op = Literal["sum", "mean", "max", "min"]

_MAX_NAME_LENGTH = 200
_REQUIRED: Any = object()
_COMBINE: Any = {"sum": torch.add, "mean": torch.add, "max": torch.maximum, "min": torch.minimum}


class Form(NamedTuple):
    """What all slots must agree on for one name."""

    op: Op
    shape: tuple[int, ...]
    dtype: str  # The result's.
    is_on_device: bool

    @property
    def wide(self) -> torch.dtype:
        """The dtype of the arithmetic. A count in float32 would stop at 2**24."""
        return torch.float64 if getattr(torch, self.dtype).is_floating_point else torch.int64

    def __str__(self) -> str:
        place = cuda.PLACE if self.is_on_device else "cpu"
        return f"the {self.op} of shape {list(self.shape)}, as {self.dtype} on {place}"


Forms = dict[str, Form]


@dataclass
class SlotTensors:
    """What one slot has given to `reduce`."""

    forms: Forms = field(default_factory=dict)
    weight: float = 0.0
    _totals: dict[str, Tensor] = field(default_factory=dict)
    _calls: dict[str, int] = field(default_factory=dict)
    _of_forward: set[str] = field(default_factory=set)

    def add(self, name: str, form: Form, tensor: Tensor) -> None:
        if torch._C._current_graph_task_id() < 0:
            self._of_forward.add(name)
        elif name in self._of_forward:  # Activation checkpointing runs a layer again in backward.
            return
        unite(self.forms, {name: form})
        value = tensor.detach().to_dense().to(form.wide, copy=True)
        earlier = self._totals.get(name)
        self._totals[name] = value if earlier is None else _COMBINE[form.op](earlier, value)
        self._calls[name] = self._calls.get(name, 0) + 1

    def share(self, name: str, form: Form) -> Tensor:
        """This slot's values as a vector. A mean's are weighted, and the weight follows them."""
        size, total = math.prod(form.shape), self._totals.get(name)
        if total is None or (form.op == "mean" and not self.weight):
            length = size + (form.op == "mean")
            return torch.full((length,), _neutral(form), dtype=form.wide, device="cpu")
        vector = total.cpu().flatten()
        if form.op != "mean":
            return vector
        return torch.cat([vector / self._calls[name], vector.new_ones(1)]) * self.weight


class _Now:
    slot: SlotTensors | None = None  # Not a thread's, since autograd has threads of its own.
    results: dict[str, Tensor] | None = None


@torch.compiler.disable  # type: ignore[untyped-decorator]
def reduce(name: str, tensor: Tensor, op: Op = "sum") -> None:
    """Gives a tensor to be reduced over the step's slots. The pass gets it from `reduced(name)`.

    Call it in the loss function of `train` or `backward`, or in a layer that this runs. Anywhere
    else, as in an evaluation, it does nothing. A slot may give a name several times, or never. In
    a mean each slot that gave the name counts as it does in the loss.
    """
    check_name(name, "the name that `reduce` takes first", _MAX_NAME_LENGTH)
    if op not in OPS:
        raise UsageError(f"reduce({name!r}): op must be one of {', '.join(OPS)}, not {op!r}")
    if not isinstance(tensor, Tensor) or tensor.is_complex():
        kind = tensor.dtype if isinstance(tensor, Tensor) else type(tensor).__name__
        raise UsageError(f"reduce({name!r}) takes a tensor of real numbers, not {kind}")
    if _Now.slot is not None:
        dtype = tensor.dtype
        if not dtype.is_floating_point:
            dtype = {"sum": torch.int64, "mean": torch.get_default_dtype()}.get(op, dtype)
        form = Form(op, tuple(tensor.shape), str(dtype).removeprefix("torch."), cuda.holds(tensor))
        _Now.slot.add(as_text(name, "a name"), form, tensor)


def reduced(name: str, default: Any = _REQUIRED) -> Any:
    """In a pass, the reduction of what the step's slots gave to `reduce`, as the rank's own tensor.

    `default` is returned if no slot gave that name.
    """
    if _Now.results is None:
        raise UsageError(
            f"reduced({name!r}) belongs in a pass of `samestep.torch.train` or `backward`, since "
            "only then have all slots run. For a later step, copy the result into a buffer"
        )
    if name in _Now.results:
        return _Now.results[name].clone()
    if default is _REQUIRED:
        raise UsageError(
            f"no slot of this step called reduce({name!r}, ...) in its loss function. If that may "
            "happen, pass a default to `reduced`"
        )
    return default


@contextmanager
def taking(slot: SlotTensors) -> Iterator[None]:
    """Around a slot's forward and backward pass."""
    results, _Now.slot, _Now.results = _Now.results, slot, None
    try:
        yield
    finally:
        _Now.slot, _Now.results = None, results


@contextmanager
def offering(results: dict[str, Tensor]) -> Iterator[None]:
    """Around a pass."""
    _Now.results = results
    try:
        yield
    finally:
        _Now.results = None


def unite(forms: Forms, more: Forms) -> None:
    for name, form in more.items():
        if forms.setdefault(name, form) != form:
            raise UsageError(
                f"in one step, reduce({name!r}) was asked both for {forms[name]}, and for {form}. "
                "Give each its own name"
            )


def exchange(
    step: Step, prefix: str, forms: Forms, slots: dict[int, SlotTensors]
) -> dict[str, Tensor]:
    """`forms` are those of all slots, and `slots` has this rank's. Keys begin with `prefix`."""
    vectors: defaultdict[tuple[str, Op], Forms] = defaultdict(dict)
    for name, form in sorted(forms.items()):
        op: Op = "sum" if form.op == "mean" else form.op
        vectors[f"{prefix}{op}.{form.wide}", op][name] = form
    for (key, op), members in vectors.items():
        for part in step.parts:
            shares = [slots[part.slot].share(*each) for each in members.items()]
            part.contribute(key, torch.cat(shares), op=op)
    results = {}
    for (key, _), members in vectors.items():
        lengths = [math.prod(form.shape) + (form.op == "mean") for form in members.values()]
        totals = step.result(key).split(lengths)
        for (name, form), total in zip(members.items(), totals, strict=True):
            values = total[:-1] / total[-1] if form.op == "mean" else total
            place = cuda.PLACE if form.is_on_device else "cpu"
            results[name] = values.view(form.shape).to(place, getattr(torch, form.dtype))
    return results


def _neutral(form: Form) -> float:
    whole = torch.iinfo(torch.int64)
    least, most = (whole.min, whole.max) if form.wide is torch.int64 else (-math.inf, math.inf)
    return {"max": least, "min": most}.get(form.op, 0)

"""Lists the parameters that a machine's workers could share, each with its optimizer's state."""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

import torch
from torch import Tensor, nn

from samestep.state.tensors import ALIGNMENT
from samestep.torch.shared.rules import Rule, State

WEIGHT = ""
"""The key of the parameter itself, in a dict that also has its optimizer's state."""


class Entry(NamedTuple):
    """A parameter, with the optimizer's rule and state for it."""

    parameter: Tensor
    rule: Rule | None  # None if the optimizer will not change it.
    state: State  # Empty before its first update.

    @property
    def tensors(self) -> dict[str, Tensor]:
        keys = self.rule.keys if self.rule and self.state else ()
        return {WEIGHT: self.parameter} | {key: self.state[key] for key in keys}

    @property
    def form(self) -> "Form":
        own, keys = self.parameter, self.rule.keys if self.rule else ()
        return Form(tuple(own.shape), own.stride(), own.dtype, own.data_ptr() % ALIGNMENT, keys)


class Form(NamedTuple):
    """Everything that decides how an entry's tensors are laid out in shared memory."""

    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: torch.dtype
    # Weights that were mapped from a file are not aligned, and that can change a product's bits.
    misalignment: int
    keys: tuple[str, ...]


def list_entries(
    parameters: list[Tensor], rules: list[Rule], states: Mapping[Tensor, State]
) -> list[Entry]:
    """An entry for each parameter that its rule can update in pieces, and for each frozen one."""
    entries = {each: Entry(each, None, {}) for each in parameters if not each.requires_grad}
    listed = Counter(each for rule in rules for each in rule.parameters)
    for rule in rules:
        for each in rule.parameters:
            state = states.get(each, {})
            is_trained = each.requires_grad or state
            if is_trained and listed[each] == 1 and _is_plain(each) and rule.covers(each, state):
                entries[each] = Entry(each, rule, state)
    return [entry for each, entry in entries.items() if entry.rule or _is_plain(each)]


def _is_plain(tensor: Tensor) -> bool:
    """Whether it is ordinary memory, with no gaps and no repeats."""
    if type(tensor) not in (nn.Parameter, Tensor) or tensor.layout is not torch.strided:
        return False
    if not tensor.is_cpu or tensor.is_quantized or tensor.is_conj() or not tensor.numel():
        return False
    return tensor.is_contiguous() or (
        tensor.stride() == torch.empty_like(tensor, device="meta").stride()
    )

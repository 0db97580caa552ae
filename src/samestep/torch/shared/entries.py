"""Lists the parameters that a machine's workers could share, each with its optimizer's state."""

from typing import NamedTuple

import torch
from torch import Tensor, nn

from samestep.state.addresses import overlapping
from samestep.torch.buckets import gradient_dtype
from samestep.torch.shared.rules import Group, State

WEIGHT = ""
"""The key of the parameter itself, in a dict that also has its optimizer's state."""


class Entry(NamedTuple):
    """A parameter, with the optimizer's group and state for it."""

    parameter: Tensor
    group: Group
    state: State  # Empty before its first update.
    tensors: dict[str, Tensor]  # The parameter, and the state's tensors of its shape.

    @property
    def form(self) -> "Form":
        own = self.parameter
        return Form(tuple(own.shape), own.stride(), own.dtype, self.group.rule.keys)


class Form(NamedTuple):
    """Everything that decides how an entry's tensors are laid out in shared memory."""

    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: torch.dtype
    keys: tuple[str, ...]


def list_entries(groups: list[Group], states: dict[Tensor, State]) -> list[Entry]:
    """An entry for each parameter that can be updated in pieces."""
    entries = {}
    listed = [(each, group, states.get(each, {})) for group in groups for each in group.parameters]
    entangled = _overlapping([[each, *state.values()] for each, _, state in listed])
    for index, (each, group, state) in enumerate(listed):
        is_trained, is_apart = each.requires_grad or state, index not in entangled
        if is_trained and is_apart and _is_plain(each) and group.covers(each, state):
            tensors = {key: state[key] for key in group.rule.keys} if state else {}
            entries[each] = Entry(each, group, state, {WEIGHT: each} | tensors)
    return list(entries.values())


def _overlapping(lists: list[list[object]]) -> set[int]:
    """The lists with a tensor that may share memory with another. Their updates have an order."""
    tensors = {
        (index, place): each
        for index, values in enumerate(lists)
        for place, each in enumerate(values)
        if isinstance(each, Tensor) and each.layout is torch.strided
    }
    return {index for group in overlapping(tensors, _bounds) if group[1:] for index, _ in group}


def _bounds(tensor: Tensor) -> tuple[int, int]:
    start = tensor.data_ptr()
    if tensor.is_contiguous():
        return start, start + tensor.nbytes
    steps = zip(tensor.shape, tensor.stride(), strict=True)
    return start, start + (1 + sum((size - 1) * stride for size, stride in steps)) * tensor.itemsize


def _is_plain(tensor: Tensor) -> bool:
    """Whether it is ordinary memory, with no gaps and no repeats."""
    if type(tensor) not in (nn.Parameter, Tensor) or tensor.layout is not torch.strided:
        return False
    if not tensor.is_cpu or tensor.is_quantized or tensor.is_conj() or not tensor.numel():
        return False
    if gradient_dtype(tensor) != tensor.dtype:
        return False
    return tensor.is_contiguous() or (
        tensor.stride() == torch.empty_like(tensor, device="meta").stride()
    )

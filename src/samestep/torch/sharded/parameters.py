"""The parameters whose state is sharded: those of the model that the optimizer has.

Frozen ones count too, since the cut must not depend on anything that training can change. But they
get their state only when they are thawed.
"""

from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim import Optimizer

from samestep.core.errors import UsageError
from samestep.core.shards.cut import SHORTEST
from samestep.state.state import State
from samestep.state.tensors import parameters_of, tensor_view, view_of
from samestep.torch.buckets import gradient_dtype
from samestep.torch.inventory import Names
from samestep.torch.shared import aliases
from samestep.worker.sharded.pages import paged_copy

_DTYPES = torch.float32, torch.bfloat16, torch.float64


def sharded_parameters(model: nn.Module, optimizer: Optimizer) -> Names:
    own = set(listed := parameters_of(optimizer))
    if len(own) < len(listed):
        raise UsageError("with shard=True, the optimizer must list each parameter once")
    return {each: name for name, each in model.named_parameters() if each in own and each.numel()}


def weights_of(parameter: Tensor, name: str) -> NDArray[Any]:
    """Its memory in C order. So a transposed parameter has its axes in another order."""
    if fault := _fault(parameter):
        raise UsageError(f"shard=True cannot train the parameter {name!r}, since it {fault}")
    return view_of(parameter.detach().permute(_slowest_first(parameter)))


def in_memory_order(tensor: Tensor, parameter: Tensor) -> Tensor:
    """The tensor's elements, in the order that the parameter's have. A view, if it can be."""
    return tensor.permute(_slowest_first(parameter)).reshape(-1)


def move_to_pages(parameter: Tensor, name: str, state: State) -> None:
    """Lets a machine's workers share a large parameter, unless anything else views its memory."""
    is_apart = not _fault(parameter) and not parameter.storage_offset()
    if parameter.numel() >= SHORTEST and is_apart and aliases.is_alone(parameter):
        old, flat = parameter.data, tensor_view(paged_copy(weights_of(parameter, name)))
        parameter.data = flat.as_strided(parameter.shape, parameter.stride())
        state.memory.moved(old.data_ptr(), parameter)


def _slowest_first(parameter: Tensor) -> list[int]:
    axes = list(range(parameter.ndim))
    return axes if parameter.is_contiguous() else sorted(axes, key=parameter.stride, reverse=True)


def _fault(parameter: Tensor) -> str | None:
    if type(parameter.data) is not Tensor or parameter.layout is not torch.strided:
        return "is not a plain dense tensor"
    if parameter.dtype not in _DTYPES:
        return f"is {parameter.dtype}. Use bfloat16, float32 or float64"
    if gradient_dtype(parameter) != parameter.dtype:
        return "has another dtype than its gradient"
    if not parameter.detach().permute(_slowest_first(parameter)).is_contiguous():
        return "has gaps or repeats in its memory. Make it contiguous"
    return None

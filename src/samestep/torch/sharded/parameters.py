"""The parameters whose state is sharded: those of the model that the optimizers have.

Frozen ones count too, since the cut must not depend on anything that training can change. But they
get their state only when they are thawed.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim import Optimizer

from samestep.core.errors import UsageError
from samestep.device import cuda
from samestep.state.tensors import parameters_of, view_of
from samestep.torch.buckets import gradient_dtype
from samestep.torch.inventory import Names

_DTYPES = torch.float32, torch.bfloat16, torch.float64


class Parameters(Mapping[str, NDArray[Any]]):
    """Each one's memory, wherever the program has put it by now.

    Make it of the job's first state, since training may rename or thaw them.
    """

    def __init__(self, model: nn.Module, optimizers: Sequence[Optimizer]) -> None:
        self.names = sharded_parameters(model, optimizers)
        self.frozen = [name for each, name in self.names.items() if not each.requires_grad]
        self._by_name = {name: each for each, name in self.names.items()}

    def __getitem__(self, name: str) -> NDArray[Any]:
        return _weights_of(self._by_name[name], name)

    def __iter__(self) -> Iterator[str]:
        return iter(self._by_name)

    def __len__(self) -> int:
        return len(self._by_name)

    def axes(self) -> dict[str, list[int]]:
        """For those that are not in C order, their axes from the slowest to the fastest."""
        return {name: _slowest_first(x) for x, name in self.names.items() if not x.is_contiguous()}


def sharded_parameters(model: nn.Module, optimizers: Sequence[Optimizer]) -> Names:
    counts = Counter(each for optimizer in optimizers for each in parameters_of(optimizer))
    names: Names = {x: name for name, x in model.named_parameters() if counts[x] and x.numel()}
    if twice := [name for each, name in names.items() if counts[each] > 1]:
        raise UsageError(
            f"{twice[0]!r} is listed twice among the optimizers' parameters. With shard=True, give "
            "each parameter to one optimizer, once"
        )
    return names


def working_dtype(parameter: Tensor) -> torch.dtype:
    """That in which its optimizer sees it."""
    return torch.promote_types(parameter.dtype, torch.float32)


def _weights_of(parameter: Tensor, name: str) -> NDArray[Any]:
    """Its memory in C order. So a transposed parameter has its axes in another order."""
    if fault := _fault(parameter):
        raise UsageError(f"shard=True cannot train the parameter {name!r}, since it {fault}")
    return view_of(parameter.detach().permute(_slowest_first(parameter)))


def in_memory_order(tensor: Tensor, parameter: Tensor) -> Tensor:
    """The tensor's elements, in the order that the parameter's have. A view, if it can be."""
    return tensor.permute(_slowest_first(parameter)).reshape(-1)


def from_memory_order(values: Tensor, parameter: Tensor) -> Tensor:
    """A view with the parameter's shape and strides."""
    axes = _slowest_first(parameter)
    stored = values.view([parameter.shape[axis] for axis in axes])
    return stored.permute([axes.index(axis) for axis in range(len(axes))])


def _slowest_first(parameter: Tensor) -> list[int]:
    axes = list(range(parameter.ndim))
    return axes if parameter.is_contiguous() else sorted(axes, key=parameter.stride, reverse=True)


def _fault(parameter: Tensor) -> str | None:
    if type(parameter.data) is not Tensor or parameter.layout is not torch.strided:
        return "is not a plain dense tensor"
    if not (parameter.is_cpu or cuda.holds(parameter)):
        return f"is on {parameter.device}, and not in CUDA or CPU memory"
    if parameter.dtype not in _DTYPES:
        return f"is {parameter.dtype}. Use bfloat16, float32 or float64"
    if gradient_dtype(parameter) != parameter.dtype:
        return "has another dtype than its gradient"
    if not parameter.detach().permute(_slowest_first(parameter)).is_contiguous():
        return "has gaps or repeats in its memory. Make it contiguous"
    return None

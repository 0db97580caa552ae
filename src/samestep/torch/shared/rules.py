"""An optimizer's rule for one group of parameters, applied to pieces of tensors.

The arithmetic is torch's own: a second optimizer of the same class is given the pieces. That gives
the whole tensor's bits if each element's update depends on that element alone, and if the cuts are
at multiples of `CUT` elements, so that a kernel handles the same elements with vector instructions,
and the same last few one by one.
"""

import inspect
import sys
from collections import defaultdict
from typing import Any

import torch
from torch import Tensor, optim

CUT = 64
STEP = "step"
"""The one key of a parameter's state that is a single number. It grows by 1 with each update."""

State = dict[str, Any]

_ELEMENTWISE = (
    *(optim.SGD, optim.Adam, optim.AdamW, optim.Adamax, optim.RAdam),
    *(optim.RMSprop, optim.Adagrad, optim.Adadelta, optim.Rprop),
)
_DTYPES = torch.float32, torch.float64, torch.bfloat16, torch.float16
_TORCH = sys.modules["torch.optim.optimizer"]


def is_elementwise(optimizer: optim.Optimizer) -> bool:
    """Whether `optimizer.step()` would run a known rule, and none of the program's own code."""
    hooks = (
        *(optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks),
        *(_TORCH._global_optimizer_pre_hooks, _TORCH._global_optimizer_post_hooks),
    )
    if type(optimizer) not in _ELEMENTWISE or any(hooks):
        return False
    if any(each.get("differentiable") or each.get("capturable") for each in optimizer.param_groups):
        return False
    step: Any = vars(optimizer).get("step", type(optimizer).step)
    # A scheduler wraps `step`, but only to note that it was called.
    if _defined_in(step) == "torch.optim.lr_scheduler":
        step = step.__wrapped__
    return step is type(optimizer).step and _defined_in(step) == _TORCH.__name__


def _defined_in(function: Any) -> object:
    # Not `__module__`, which `functools.wraps` copies from the wrapped function.
    return getattr(function, "__globals__", {}).get("__name__")


class Rule:
    """The update of one group, with its settings as they are now. Make a new one for each step."""

    def __init__(self, optimizer: optim.Optimizer, group: dict[str, Any]) -> None:
        sample = torch.zeros(2, dtype=torch.float32, device="cpu")
        sample.grad = torch.zeros_like(sample)
        self.parameters: list[Tensor] = group["params"]
        kind: Any = type(optimizer)
        self._optimizer: Any = kind([sample])
        self._optimizer.defaults = optimizer.defaults
        self._group = self._optimizer.param_groups[0]
        own = [_plain(group.get(key)) for key in self._group if key != "params"]
        self.settings = kind.__name__, own
        self._group.update(group)
        self._step = inspect.unwrap(kind.step)  # Without the profiler's marks, which take time.
        self.first_state: State = {}
        """The optimizer's state after a first update of a sample tensor with two elements."""
        self.apply({sample: self.first_state})
        self.keys = tuple(key for key in self.first_state if key != STEP)
        """The keys of the state's tensors that have the parameter's shape."""

    def covers(self, parameter: Tensor, state: State) -> bool:
        """Whether updating this parameter in pieces gives the same bits as updating it whole."""
        group, dtype = self._group, parameter.dtype
        if dtype not in _DTYPES:
            return False
        if group.get("fused") and type(self._optimizer) is optim.SGD and dtype.itemsize == 2:
            return False  # This kernel's bits have been seen to depend on the cuts.
        if not state:
            return True
        own = Tensor, dtype, parameter.shape, parameter.stride()
        return (
            state.keys() == self.first_state.keys()
            and (STEP not in state or type(state[STEP]) is Tensor)
            and all(_form(state[key]) == own for key in self.keys)
        )

    @torch.no_grad()
    def apply(self, pieces: dict[Tensor, State]) -> None:
        """Updates the pieces from their `.grad`. An empty state is filled with new tensors."""
        self._group["params"] = list(pieces)
        self._optimizer.state = defaultdict(dict, pieces)
        self._step(self._optimizer)


def _form(value: Any) -> object:
    is_dense = isinstance(value, Tensor) and value.layout is torch.strided
    return (type(value), value.dtype, value.shape, value.stride()) if is_dense else None


def _plain(value: Any) -> object:
    """A value whose `repr` shows all its bits."""
    if isinstance(value, list | tuple):
        return list(map(_plain, value))
    return (value.dtype, value.tolist()) if isinstance(value, Tensor) else value

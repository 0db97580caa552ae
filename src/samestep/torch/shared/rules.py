"""An optimizer's rule for one group of parameters, applied to pieces of tensors.

The arithmetic is torch's own: a second optimizer of the same class is given the pieces. That gives
the whole tensor's bits if each element's update depends on that element alone, and if the cuts are
at multiples of `CUT` elements, so that a kernel handles the same elements with vector instructions,
and the same last few one by one.
"""

import inspect
import sys
from collections import defaultdict
from contextlib import suppress
from functools import cache
from typing import Any

import torch
from torch import Tensor, optim

from samestep.torch.shared.trials import passes, same_bits, sample

CUT = 64
STEP = "step"
"""The one key of a parameter's state that is a single number. It grows by 1 with each update."""

State = dict[str, Any]

ELEMENTWISE = (
    *(optim.SGD, optim.Adam, optim.AdamW, optim.Adamax, optim.RAdam),
    *(optim.RMSprop, optim.Adagrad, optim.Adadelta, optim.Rprop),
)
_DTYPES = torch.float32, torch.float64, torch.bfloat16, torch.float16
_PLAIN = frozenset([bool, int, float, type(None)])
_TORCH = sys.modules["torch.optim.optimizer"]


def is_elementwise(optimizer: optim.Optimizer) -> bool:
    """Whether `optimizer.step()` would run a known rule, and none of the program's own code."""
    kind = type(optimizer)
    return kind in ELEMENTWISE and _defined_in(kind.step) == _TORCH.__name__ and is_bare(optimizer)


def torchs_step(kind: Any) -> Any:
    """The function inside torch's wrappers of the class's `step`. None if that is not torch's."""
    step = inspect.unwrap(kind.step, stop=lambda x: not str(_defined_in(x)).startswith("torch."))
    return step if str(_defined_in(step)).startswith("torch.optim.") else None


def is_bare(optimizer: optim.Optimizer) -> bool:
    """Whether nothing has been added to the `step` of its class."""
    hooks = (
        *(optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks),
        *(_TORCH._global_optimizer_pre_hooks, _TORCH._global_optimizer_post_hooks),
    )
    if any(hooks):
        return False
    if any(each.get("differentiable") or each.get("capturable") for each in optimizer.param_groups):
        return False
    step: Any = vars(optimizer).get("step", type(optimizer).step)
    # A scheduler wraps `step`, but only to note that it was called. In torch 2.4 the wrapper has
    # no `__wrapped__`.
    if _defined_in(step) == "torch.optim.lr_scheduler":
        step = inspect.getclosurevars(step).nonlocals.get("func")
    return step is type(optimizer).step


def _defined_in(function: Any) -> object:
    # Not `__module__`, which `functools.wraps` copies from the wrapped function.
    return getattr(function, "__globals__", {}).get("__name__")


class Group:
    """One of the optimizer's groups, with its settings as they are in this step."""

    def __init__(self, optimizer: optim.Optimizer, group: dict[str, Any]) -> None:
        kind: Any = type(optimizer)
        self.parameters: list[Tensor] = group["params"]
        self.options = group
        values = map(group.get, _option_names(kind))
        self.settings = [each if type(each) in _PLAIN else _plain(each) for each in values]
        """The options that torch reads, in values whose `repr` shows all their bits."""
        # A rate changes at every step. Which state there is depends only on what is switched on.
        variant = kind, torch.get_default_dtype(), *map(bool, self.settings)
        if variant not in _rules:
            _rules[variant] = Rule(optimizer, group)
        self.rule = _rules[variant]

    def covers(self, parameter: Tensor, state: State) -> bool:
        """Whether updating this parameter in pieces gives the same bits as updating it whole."""
        rule = self.rule
        if not rule.is_exact(parameter.dtype):
            return False
        if not state:
            return True
        if state.keys() != rule.first_state.keys() or set(map(type, state.values())) != {Tensor}:
            return False
        return {_form(state[key]) for key in rule.keys} <= {_form(parameter)}


class Rule:
    """The update of all groups that have the same options switched on."""

    def __init__(self, optimizer: optim.Optimizer, options: dict[str, Any]) -> None:
        self._kind: Any = type(optimizer)
        self._options: dict[str, Any] = dict(options, params=[])
        self._step = inspect.unwrap(self._kind.step)  # Without the profiler's slow marks.
        self._optimizer = self._new_optimizer(tensor := _matrix())
        self._exact: dict[torch.dtype, bool] = {}
        self.first_state: State = {}
        """The optimizer's state after a first update of a small tensor."""
        tensor.grad = torch.zeros_like(tensor)
        with suppress(Exception):  # Its trials then fail too, and torch's own `step` has its say.
            self.apply(optimizer.defaults, [(options, {tensor: self.first_state})])
        self.keys = tuple(key for key in self.first_state if key != STEP)
        """The keys of the state's tensors that have the parameter's shape."""

    def apply(
        self, defaults: dict[str, Any], groups: list[tuple[dict[str, Any], dict[Tensor, State]]]
    ) -> None:
        """Updates each group's pieces from their `.grad`. An empty state gets new tensors.

        Several threads may call it at once.
        """
        optimizer = object.__new__(self._kind)
        vars(optimizer).update(vars(self._optimizer), defaults=defaults)
        optimizer.param_groups = [dict(options, params=list(own)) for options, own in groups]
        optimizer.state = defaultdict(dict, [pair for _, own in groups for pair in own.items()])
        with torch.no_grad():
            self._step(optimizer)

    def is_exact(self, dtype: torch.dtype) -> bool:
        if dtype not in self._exact:
            # This kernel's bits depend on the cuts, though a small trial need not show it.
            is_fused_sgd = self._kind is optim.SGD and self._options.get("fused")
            is_uneven = is_fused_sgd and dtype.itemsize == 2
            self._exact[dtype] = dtype in _DTYPES and not is_uneven and passes(self._try, dtype)
        return self._exact[dtype]

    def _try(self, dtype: torch.dtype) -> bool:
        """Whether two updates in pieces give what this version of torch gives for the whole."""
        whole, cut = sample(3 * CUT + 7, dtype), sample(3 * CUT + 7, dtype)
        optimizer = self._new_optimizer(whole)
        pieces: dict[Tensor, State] = {cut[:CUT]: {}, cut[CUT:]: {}}
        for gradient in whole.flip(0), whole.roll(5):
            whole.grad = gradient.clone()
            optimizer.step()
            for piece, own in zip(pieces, gradient.tensor_split([CUT]), strict=True):
                piece.grad = own
            self.apply(optimizer.defaults, [(self._options, pieces)])
        state, joined = optimizer.state[whole], [cut]
        joined += [torch.cat([each[key] for each in pieces.values()]) for key in self.keys]
        same = map(same_bits, [whole, *(state[key] for key in self.keys)], joined)
        return all(same) and state.keys() == self.first_state.keys() and state.get(STEP, 2) == 2

    def _new_optimizer(self, parameter: Tensor) -> Any:
        optimizer = self._kind([parameter])
        optimizer.param_groups[0].update(self._options, params=[parameter])
        optimizer.state.clear()
        optimizer.samestep_scratch = True
        return optimizer


_rules: dict[object, Rule] = {}


@cache
def _option_names(kind: Any) -> list[str]:
    return list(kind([_matrix()]).defaults)


def _matrix() -> Tensor:
    """Muon takes nothing else."""
    return sample(4, torch.float32).view(2, 2)


def _form(tensor: Tensor) -> object:
    return tensor.layout is torch.strided and (tensor.dtype, tensor.shape, tensor.stride())


def _plain(value: Any) -> object:
    if isinstance(value, list | tuple):
        return list(map(_plain, value))
    return (value.dtype, value.tolist()) if isinstance(value, Tensor) else value

"""Stand-ins for gradients that the loop must not use. Each stops the job if its values are used.

With None in their place, a call such as `clip_grad_norm_` would do nothing and say nothing.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from traceback import walk_stack
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.utils.hooks import RemovableHandle, unserializable_hook

from samestep.core.errors import UsageError

# What `zero_grad`, `Module.to` and `deepcopy` call. Each changes nothing, and gives it back.
_IGNORED = {"zero_", "_foreach_zero_", "detach_", "requires_grad_", "share_memory_", "__deepcopy__"}
_IGNORED |= {"to", "type", "cpu", "cuda", "float", "double", "half", "bfloat16"}
# These read no value. `__get__` is the getter of each property, such as `shape`.
_DESCRIBING = {"__get__", "dim", "size", "numel", "element_size", "is_floating_point"}
_DESCRIBING |= {"is_complex", "_has_compatible_shallow_copy_type"}


class Placeholder(Tensor):
    complaint: Callable[[], str]

    @classmethod
    def on(cls, memory: Tensor, complaint: Callable[[], str]) -> "Placeholder":
        placeholder = memory.as_subclass(cls)
        placeholder.complaint = complaint
        return placeholder

    @classmethod
    def __torch_function__(
        cls, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        name, kwargs = getattr(func, "__name__", ""), kwargs or {}
        is_traced = _is_being_traced()
        if is_traced or name in _DESCRIBING:
            with torch._C.DisableTorchFunctionSubclass():
                result = func(*args, **kwargs)
            # A property such as `data` must not give a plain tensor that could be used.
            return args[0] if isinstance(result, Tensor) and not is_traced else result
        if name in _IGNORED or (name == "__set__" and type(args[1]) is not Tensor):
            return args[0]
        values = [*args, *kwargs.values()]
        for value in values:
            if isinstance(value, list | tuple):
                values += value
        raise UsageError(next(x for x in values if isinstance(x, Placeholder)).complaint())


def _is_being_traced() -> bool:
    """`torch.compile` and `torch.export` make an empty twin of each parameter and its gradient."""
    modules = (frame.f_globals.get("__name__") for frame, _ in walk_stack(sys._getframe()))
    return "torch._subclasses.meta_utils" in modules


class _Hidden(NamedTuple):
    form: object
    placeholder: Placeholder
    hook: RemovableHandle


class AppliedGradients:
    """The placeholders for the gradients that `train` has applied before the loop's pass."""

    def __init__(self) -> None:
        self._last: dict[Tensor, _Hidden] = {}  # Kept, since making them takes 20 us each.

    @contextmanager
    def hidden(self, names: dict[Tensor, str]) -> Iterator[None]:
        for each, old in list(self._last.items()):
            if each not in names or old.form != _form(each):
                self._last.pop(each).hook.remove()
        for each, name in names.items():
            if each not in self._last:
                self._last[each] = _hide(each, name)
            each.grad = self._last[each].placeholder
        try:
            yield
        finally:
            for each in names:
                _drop(each)


def _form(parameter: Tensor) -> object:
    return parameter.shape, parameter.dtype, parameter.device


def _hide(parameter: Tensor, name: str) -> _Hidden:
    # A backward pass of the loop's own begins with no gradient.
    hook = parameter.register_hook(unserializable_hook(lambda _: _drop(parameter)))  # type: ignore[no-untyped-call]
    nothing = torch.zeros((), dtype=parameter.dtype, device=parameter.device)
    placeholder = Placeholder.on(nothing.expand(parameter.shape), partial(_too_late, name))
    return _Hidden(_form(parameter), placeholder, hook)


def _drop(parameter: Tensor) -> None:
    if isinstance(parameter.grad, Placeholder):
        parameter.grad = None


def _too_late(name: str) -> str:
    return (
        f"the loop uses the gradient of {name!r}, but `train` has already applied and dropped it. "
        "Remove optimizer.step() from the loop. To clip, pass clip= to `train`, and read "
        "step.metrics['grad_norm']. To read or change gradients before the update, loop over "
        "`samestep.torch.backward`"
    )

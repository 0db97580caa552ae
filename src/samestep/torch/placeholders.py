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
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle, unserializable_hook

from samestep.core.errors import UsageError
from samestep.torch.buckets import gradient_dtype
from samestep.torch.inventory import held_by

# What `zero_grad`, `Module.to` and `deepcopy` call. Each changes nothing, and gives it back.
_ZEROING = {"zero_", "_foreach_zero_"}
_IGNORED = {*_ZEROING, "detach_", "requires_grad_", "share_memory_", "__deepcopy__"}
_IGNORED |= {"to", "type", "cpu", "cuda", "float", "double", "half", "bfloat16"}
# These read no value. `__get__` is the getter of each property, such as `shape`.
_DESCRIBING = {"__get__", "dim", "size", "numel", "element_size", "is_floating_point"}
_DESCRIBING |= {"is_complex", "_has_compatible_shallow_copy_type"}


class Placeholder(Tensor):
    complaint: Callable[[], str]
    was_zeroed = False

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
        if name in _ZEROING:
            zeroed: Any = [args[0]] if isinstance(args[0], Tensor) else args[0]
            for each in zeroed:
                each.was_zeroed = True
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

    def __init__(self, optimizers: Callable[[], list[Optimizer]]) -> None:
        self._optimizers = optimizers
        self._last: dict[Tensor, _Hidden] = {}  # Kept, since making them takes 20 us each.
        self._has_own_backward = False

    @contextmanager
    def hidden(self, trained: dict[Tensor, str], in_model: list[Tensor]) -> Iterator[None]:
        own = held_by(self._optimizers())
        names = {each: name for each, name in trained.items() if each in own and each.requires_grad}
        for each, old in list(self._last.items()):
            if each not in names or old.form != _form(each):
                self._last.pop(each).hook.remove()
        for each, name in names.items():
            if each not in self._last:
                self._last[each] = self._hide(each, name)
            each.grad = self._last[each].placeholder
            self._last[each].placeholder.was_zeroed = False
        self._has_own_backward = False
        try:
            yield
            if not self._has_own_backward:
                self._refuse_to_hold_layers_still(names, set(in_model))
        finally:
            for each in names:
                _drop(each)

    def _refuse_to_hold_layers_still(self, names: dict[Tensor, str], in_model: set[Tensor]) -> None:
        """Clearing only some gradients is meant to keep them from the update, which has been made.

        The `zero_grad` of an optimizer or of the model is harmless. So is clearing the gradient of
        a parameter that the pass has frozen, resized or taken out of the optimizer.
        """
        is_cleared = {
            each: each.grad is None or hidden.placeholder.was_zeroed
            for each, hidden in self._last.items()
        }
        if not any(is_cleared.values()):
            return
        own = held_by(optimizers := self._optimizers())
        live = {x for x in own & names.keys() if x.requires_grad and self._last[x].form == _form(x)}
        cleared = {each for each in live if is_cleared[each]}
        wholes = [live & in_model, *(live & held_by([each]) for each in optimizers)]
        if some := cleared.difference(*(each for each in wholes if each <= cleared)):
            name = next(name for each, name in names.items() if each in some)
            raise UsageError(
                f"the loop clears the gradient of {name!r} and not all others, but `train` has "
                "already applied it. To hold a layer still, set its requires_grad to False, or "
                "loop over `samestep.torch.backward`"
            )

    def _hide(self, parameter: Tensor, name: str) -> _Hidden:
        def begin_afresh(_: Tensor) -> None:  # In a backward pass of the loop's own.
            self._has_own_backward = True
            _drop(parameter)

        hook = parameter.register_hook(unserializable_hook(begin_afresh))  # type: ignore[no-untyped-call]
        nothing = torch.zeros((), dtype=gradient_dtype(parameter), device=parameter.device)
        placeholder = Placeholder.on(nothing.expand(parameter.shape), partial(_too_late, name))
        return _Hidden(_form(parameter), placeholder, hook)


def _form(parameter: Tensor) -> object:
    return parameter.shape, gradient_dtype(parameter), parameter.device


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
